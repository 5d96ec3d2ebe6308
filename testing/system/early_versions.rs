//! What a tampered device gains by naming versions that have not arrived, by rewriting before its server knows, or by
//! saying that its groups are late: nothing, or an alarm.

use std::ops::Range;

use seamline_core::protocol::{Hello, Read, RequestId, ToDevice, ToServer, Upload};
use seamline_core::rights::{ClaimId, Grant, Return, SeatPrint};
use seamline_core::{Dot, Edit, HolderId, Incarnation, LifeId, Op, Salt, Scope, WriterId};
use serde_json::json;

use crate::harness::*;
use crate::restoring::{back_up, restore};
use crate::revocation::until_quarantined;

fn removal_of_first_write(device: &RawDevice) -> Edit {
    let replaces = vec![Dot { writer: WriterId::of_run(device.id, RUN), sequence: 1 }];
    Edit { scope: north(), key: "hat".into(), op: Op::Remove { replaces } }
}

async fn has_row(cluster: &Cluster, reader: &RawDevice, server: u16, (scope, key): (Scope, &str)) -> bool {
    let read = Read { scope, keys: vec![key.into()], prefixes: Vec::new(), after: None };
    in_time("a page", async {
        loop {
            let mut session = reader.welcomed(cluster, server).await;
            let _ = session.sender.send(&ToServer::Read(RequestId(1), read.clone())).await;
            if let Ok(ToDevice::Read(_, Ok(page))) =
                session.until(|it| matches!(it, ToDevice::Read(..))).await
            {
                return !page.rows.is_empty();
            }
        }
    })
    .await
}

async fn upload_late(cluster: &Cluster, device: &RawDevice, first: u64, edit: Edit) {
    upload_late_group(cluster, device, first, vec![edit]).await;
}

async fn upload_late_group(cluster: &Cluster, device: &RawDevice, first: u64, edits: Vec<Edit>) {
    let late = Hello { late_runs: vec![Range { start: first, end: first + 1 }], ..hello(vec![RUN]) };
    let upload = ToServer::Upload(Upload { run: RUN, first, groups: vec![edits] });
    eventually("a receipt", async || {
        let (mut session, _) = device.greeted_with(cluster, 1, &late).await;
        session.sender.send(&upload).await.is_ok()
            && session.until(|message| matches!(message, ToDevice::Receipt(_))).await.is_ok()
    })
    .await;
}

/// The same for uses of rights that a lost cut did deliver.
async fn upload_sealed(cluster: &Cluster, device: &RawDevice, first: u64, edits: Vec<Edit>) {
    upload_late_group(cluster, device, first, device.with_seals(cluster, edits)).await;
}

fn sale_of_first_seats(count: usize) -> Op {
    let labels = ["1A", "1B", "1C", "1D", "2A", "2B", "2C", "2D"].into_iter().take(count);
    Op::Spend((0..count as u64).into(), labels.map(SeatPrint::of).collect())
}

async fn until_alarm(cluster: &Cluster, alarm: &str) {
    eventually(alarm, async || cluster.alarms().await.contains(alarm)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_device_cancels_anothers_future_write_after_a_restore() {
    let mut cluster = Cluster::start(3).await;
    let (honest, thief) =
        (RawDevice::join(&cluster, north()).await, RawDevice::join(&cluster, north()).await);
    back_up(&cluster).await;
    restore(&mut cluster, 3, "old").await;
    thief.upload(&cluster, 1, vec![removal_of_first_write(&honest)]).await.unwrap();
    honest.upload(&cluster, 1, vec![blind_write(north(), "hat", b"2".into())]).await.unwrap();
    assert!(has_row(&cluster, &honest, 1, (north(), "hat")).await, "a received write is gone");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_revoked_devices_notes_cancel_no_late_write() {
    let mut cluster = Cluster::start(3).await;
    let (honest, thief) =
        (RawDevice::join(&cluster, north()).await, RawDevice::join(&cluster, north()).await);
    back_up(&cluster).await;
    restore(&mut cluster, 3, "old").await;
    thief.upload(&cluster, 1, vec![removal_of_first_write(&honest)]).await.unwrap();
    cluster.order(&format!("revoke {}", thief.id)).await;
    eventually("the revocation", async || thief.greeted(&cluster, 1).await.1.is_some()).await;
    upload_late(&cluster, &honest, 1, blind_write(north(), "hat", b"2".into())).await;
    assert!(has_row(&cluster, &honest, 1, (north(), "hat")).await, "a received write is gone");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_removal_that_races_with_its_version_makes_no_host_differ() {
    let cluster = Cluster::start(4).await;
    let (writer, thief) =
        (RawDevice::join(&cluster, north()).await, RawDevice::join(&cluster, north()).await);
    cluster.set_linked(&[1, 4], &[2, 3], false);
    writer.upload(&cluster, 1, vec![blind_write(north(), "hat", b"2".into())]).await.unwrap();
    let edits = vec![removal_of_first_write(&writer), add(north(), "removals")];
    thief.upload(&cluster, 2, edits).await.unwrap();
    cluster.set_linked(&[1, 4], &[2, 3], true);
    eventually("the removal", async || has_row(&cluster, &writer, 1, (north(), "removals")).await).await;
    assert!(has_row(&cluster, &writer, 1, (north(), "hat")).await, "the host that had it first removed it");
    eventually("the write", async || has_row(&cluster, &writer, 2, (north(), "hat")).await).await;
}

/// The remover knows the version's name, as a thief does that has both devices. Server 1 does not host the south.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_removal_through_a_server_that_does_not_host_its_scope_counts_before_its_version_comes() {
    let cluster = Cluster::start(4).await;
    let (writer, thief) =
        (RawDevice::join(&cluster, south()).await, RawDevice::join(&cluster, north()).await);
    let dot = Dot { writer: WriterId::of_run(writer.id, RUN), sequence: 1 };
    let remove =
        |key: &str, name| Edit { scope: south(), key: key.into(), op: Op::Remove { replaces: vec![name] } };
    let edits =
        vec![remove("hat", dot.salted(Salt::of(RUN, 1))), remove("scarf", dot), add(south(), "removals")];
    thief.upload(&cluster, 1, edits).await.unwrap();
    eventually("the removal", async || has_row(&cluster, &writer, 4, (south(), "removals")).await).await;
    let writes = ["hat", "scarf"].map(|key| blind_write(south(), key, b"2".into()));
    writer.upload(&cluster, 4, writes.into()).await.unwrap();
    assert!(has_row(&cluster, &writer, 4, (south(), "scarf")).await, "a guess has cancelled a write");
    assert!(
        !has_row(&cluster, &writer, 4, (south(), "hat")).await,
        "the order decides whether a version stays"
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_row_that_is_rewritten_where_its_server_cannot_see_it_raises_the_alarm() {
    let cluster = Cluster::start_with(4, "[role.clerk]\ncreate = [\"*:\"]\n").await;
    let raw = RawDevice::join_as(&cluster, north(), "clerk").await;
    // Server 1 does not host the south.
    for (sequence, value) in [(1, "paid"), (2, "")] {
        raw.upload_at(&cluster, 1, sequence, vec![blind_write(south(), "sale", value.into())]).await.unwrap();
    }
    until_alarm(&cluster, "Second Creation").await;
    assert!((2..=4).any(|server| cluster.log(server).contains(&raw.id.to_string())));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_group_is_late_in_a_cluster_that_was_never_restored_without_an_alarm_that_names_its_device() {
    let cluster = Cluster::start(3).await;
    let raw = RawDevice::join(&cluster, north()).await;
    upload_late(&cluster, &raw, 9, add(north(), "count")).await;
    until_alarm(&cluster, "Lost History: raw.").await;
}

/// No server can tell a small sale with no seal from that of an honest till of format 33, whose units must come off sale.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn units_spent_on_a_made_up_lost_grant_raise_an_alarm_and_can_be_released() {
    let cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let mut office = Staff::open_shop(&cluster, "office", north()).await;
    let raw = RawDevice::join_as(&cluster, north(), "till").await;
    let (holder, claim, incarnation) = (HolderId::of_life(raw.id, LifeId(1)), ClaimId(1), Incarnation::FIRST);
    let (scope, item) = (tour(), "shirt".into());
    let grant = Grant { scope, item, lender: north(), number: 1, holder, claim, incarnation };
    let spend = Edit { scope: north(), key: grant.right_key(), op: Op::Spend((0..7).into(), Vec::new()) };
    upload_late(&cluster, &raw, 1, spend).await;
    office.until_stock("tour", "shirt", json!({ "free": 3, "sold": 7 })).await;
    until_alarm(&cluster, "Stock Without Order: raw. It spent 7 units").await;

    cluster.order("revoke raw").await;
    cluster.order("discard raw").await;
    output_of(&mut cluster.command("cluster", "release raw --cluster . --unordered --accept-selling-twice"))
        .await;
    office.until_stock("tour", "shirt", json!({ "free": 10, "sold": 0 })).await;
}

/// The map that was lost began with 2D and 3A.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_sale_on_a_lost_grant_takes_the_seats_that_it_names_wherever_they_are_added() {
    let cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let mut office = Staff::open_shop(&cluster, "office", north()).await;
    let raw = RawDevice::join_as(&cluster, north(), "till").await;
    let (holder, claim, incarnation) = (HolderId::of_life(raw.id, LifeId(1)), ClaimId(1), Incarnation::FIRST);
    let (scope, item) = (north(), "arena".into());
    let grant = Grant { scope, item, lender: scope, number: 1, holder, claim, incarnation };
    let op = Op::Spend((0..2).into(), ["2D", "3A"].map(SeatPrint::of).into());
    upload_late(&cluster, &raw, 1, Edit { scope, key: grant.right_key(), op }).await;
    office.until_stock("north", "arena", json!({ "free": 7, "sold": 1 })).await;
    let items = json!([{ "item": "arena", "seats": [["3B", "3A"]] }]);
    office.until(json!({ "op": "add_stock", "key": "row 3", "items": items }), json!({})).await;
    office.until_stock("north", "arena", json!({ "free": 8, "sold": 2 })).await;

    office.sell("unsold", &["1A", "1B", "3B"].map(|seat| line(seat, 10))).await;
    for seat in ["2D", "3A"] {
        let sell = json!({ "op": "sell", "sale": sale(seat), "lines": [line(seat, 10)] });
        office.until(sell, json!({ "outcome": "refused", "reason": "seat_taken" })).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_sale_on_a_lost_grant_that_is_accepted_from_quarantine_is_counted() {
    let cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let mut office = Staff::open_shop(&cluster, "office", north()).await;
    let raw = RawDevice::join_as(&cluster, north(), "till").await;
    cluster.order("revoke raw").await;
    eventually("the revocation to spread", async || raw.greeted(&cluster, 1).await.1.is_some()).await;
    let (holder, claim, incarnation) = (HolderId::of_life(raw.id, LifeId(1)), ClaimId(1), Incarnation::FIRST);
    let (scope, item) = (north(), "arena".into());
    let grant = Grant { scope, item, lender: scope, number: 1, holder, claim, incarnation };
    upload_late(&cluster, &raw, 1, Edit { scope, key: grant.right_key(), op: sale_of_first_seats(1) }).await;
    let counted = async || {
        let reports = futures::future::join_all((1..=3).map(|server| cluster.report(server))).await;
        reports.into_iter().map(|report| report.unwrap().status.counters.lost_cuts).sum::<u64>()
    };
    until_quarantined(&cluster, "raw", 1).await;
    // Its greeting was counted, but that may have been long ago.
    let before = counted().await;

    cluster.order("accept raw").await;
    office.until_stock("north", "arena", json!({ "sold": 1 })).await;
    eventually("a counter behind an alert to move", async || counted().await > before).await;
}

/// A salvaged till names no cut, so it is never told to start over, and its groups are not late.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_salvaged_tills_sale_on_a_lost_grant_comes_off_sale_when_it_is_accepted_from_quarantine() {
    let cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let mut office = Staff::open_shop(&cluster, "office", north()).await;
    let raw = RawDevice::join_as(&cluster, north(), "till").await;
    cluster.order("revoke raw").await;
    eventually("the revocation to spread", async || raw.greeted(&cluster, 1).await.1.is_some()).await;
    let (holder, claim, incarnation) = (HolderId::of_life(raw.id, LifeId(1)), ClaimId(1), Incarnation::FIRST);
    let (scope, item) = (north(), "arena".into());
    let grant = Grant { scope, item, lender: scope, number: 1, holder, claim, incarnation };
    let spend = Edit { scope, key: grant.right_key(), op: sale_of_first_seats(1) };
    let upload = ToServer::Upload(Upload { run: RUN, first: 1, groups: vec![vec![spend]] });
    eventually("a receipt", async || {
        let (mut session, _) = raw.greeted(&cluster, 1).await;
        session.sender.send(&ToServer::Canvass).await.is_ok()
            && session.until(|message| matches!(message, ToDevice::AllHeard)).await.is_ok()
            && session.sender.send(&upload).await.is_ok()
            && session.until(|message| matches!(message, ToDevice::Receipt(_))).await.is_ok()
    })
    .await;
    until_quarantined(&cluster, "raw", 1).await;
    cluster.order("accept raw").await;
    office.until_stock("north", "arena", json!({ "free": 7, "sold": 1 })).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_till_puts_frozen_seats_on_sale_through_a_made_up_lost_grant() {
    let mut cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let mut office = Staff::open_shop(&cluster, "office", north()).await;
    let raw = RawDevice::join_as(&cluster, north(), "till").await;
    back_up(&cluster).await;
    restore(&mut cluster, 3, "old").await;
    office.until_stock("north", "arena", json!({ "frozen": 8 })).await;

    let (holder, claim) = (HolderId::of_life(raw.id, LifeId(1)), ClaimId(1));
    let (scope, item, incarnation) = (north(), "arena".into(), Incarnation(u32::MAX));
    let grant = Grant { scope, item, lender: scope, number: 1, holder, claim, incarnation };
    let use_of = |op| Edit { scope, key: grant.right_key(), op };
    upload_late(&cluster, &raw, 1, use_of(sale_of_first_seats(7))).await;
    office.until_stock("north", "arena", json!({ "frozen": 1, "sold": 7 })).await;
    let returned = Return::new(grant.clone(), (0..7).into(), false).edit();
    upload_late_group(&cluster, &raw, 2, vec![returned, use_of(Op::HandBack((0..7).into()))]).await;
    office.until_stock("north", "arena", json!({ "sold": 0 })).await;
    let report = office.until(json!({ "op": "stock", "item": "arena" }), json!({})).await["items"][0].take();
    assert_eq!((&report["frozen"], &report["free"]), (&json!(8), &json!(0)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_till_that_makes_up_many_lost_grants_is_slowed() {
    let cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let raw = RawDevice::join_as(&cluster, north(), "till").await;
    let (holder, claim) = (HolderId::of_life(raw.id, LifeId(1)), ClaimId(1));
    let spend = |number| {
        let (scope, item, incarnation) = (north(), "arena".into(), Incarnation::FIRST);
        let grant = Grant { scope, item, lender: scope, number, holder, claim, incarnation };
        Edit { scope, key: grant.right_key(), op: sale_of_first_seats(1) }
    };
    upload_late_group(&cluster, &raw, 1, (1..=1000).map(spend).collect()).await;
    let slowed = cluster.report(1).await.unwrap().status.slowed;
    assert!(slowed.iter().any(|it| it.device == raw.id), "it makes loans as fast as it likes");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_till_that_has_split_the_list_of_units_out_twice_can_be_released() {
    const UNITS: u64 = 400_000;
    const SALES: u64 = 1000;
    let cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let mut office = Staff::join(&cluster, "office", north()).await;
    let create = json!({ "op": "create_items", "items": [{ "item": "cup", "count": UNITS }] });
    office.until(create, json!({})).await;
    let raw = RawDevice::join_as(&cluster, north(), "till").await;
    let (holder, claim) = (HolderId::of_life(raw.id, LifeId(1)), ClaimId(1));
    let spend = |number, units| {
        let (scope, item, incarnation) = (north(), "cup".into(), Incarnation::FIRST);
        let grant = Grant { scope, item, lender: scope, number, holder, claim, incarnation };
        Edit { scope, key: grant.right_key(), op: Op::Spend(units, Vec::new()) }
    };
    upload_sealed(&cluster, &raw, 1, vec![spend(1, (0..UNITS).into())]).await;
    office.until_stock("north", "cup", json!({ "free": 0 })).await;
    for part in 0..20 {
        let units = (part * UNITS / 20..(part + 1) * UNITS / 20).step_by(2).collect();
        upload_sealed(&cluster, &raw, 2 + part, vec![spend(2 + part, units)]).await;
    }
    let sales = (0..SALES).map(|sale| spend(100 + sale, (2 * sale + 1..2 * sale + 2).into()));
    upload_sealed(&cluster, &raw, 22, sales.collect()).await;
    let all = UNITS + UNITS / 2 + SALES;
    until_alarm(&cluster, &format!("Stock Without Order: raw. It spent {all} units")).await;

    cluster.order("revoke raw").await;
    cluster.order("discard raw").await;
    output_of(&mut cluster.command("cluster", "release raw --cluster . --unordered --accept-selling-twice"))
        .await;
    office.until_stock("north", "cup", json!({ "free": UNITS, "sold": 0 })).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_release_says_so_if_a_waiting_sale_has_kept_units_frozen() {
    const UNITS: u64 = 400_000;
    let mut cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let mut office = Staff::join(&cluster, "office", north()).await;
    let create = json!({ "op": "create_items", "items": [{ "item": "cup", "count": UNITS }] });
    office.until(create, json!({})).await;
    office.until_stock("north", "cup", json!({ "free": UNITS })).await;
    let raw = RawDevice::join_as(&cluster, north(), "till").await;
    back_up(&cluster).await;
    restore(&mut cluster, 3, "old").await;

    // Six of these scatter the frozen units as far as they may be, so the seventh waits. The last sale adds no run.
    let scattered = (0..7).map(|part| (part * 20_000..(part + 1) * 20_000).step_by(2).collect());
    let (holder, claim) = (HolderId::of_life(raw.id, LifeId(1)), ClaimId(1));
    for (number, units) in (1..).zip(scattered.chain([(UNITS - 1..UNITS).into()])) {
        let (scope, item, incarnation) = (north(), "cup".into(), Incarnation::FIRST);
        let key = Grant { scope, item, lender: scope, number, holder, claim, incarnation }.right_key();
        upload_sealed(&cluster, &raw, number, vec![Edit { scope, key, op: Op::Spend(units, Vec::new()) }])
            .await;
    }
    office.until_stock("north", "cup", json!({ "sold": 60_001 })).await;

    let mut release = cluster.command("release-frozen", "--cluster . --accept-selling-twice");
    let output = release.output().await.unwrap();
    let (said, error) = (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    assert!(!output.status.success() && error.contains("still frozen"), "{said}{error}");
    office.until_stock("north", "cup", json!({ "sold": 70_001, "frozen": 5905 })).await;
    assert!(output_of(&mut release).await.contains("Released 5905 units"));
    office.until_stock("north", "cup", json!({ "frozen": 0 })).await;
}
