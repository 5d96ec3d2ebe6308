//! Whatever an honest library saves, servers take. `journal/decisions/what-servers-refuse.md` lists every refusal, and its test.

use std::fs;
use std::ops::Range;
use std::time::{Duration, Instant};

use seamline_core::limits::{
    GRANT_RUNS_MAX, MERGE_USED_RUNS_MAX, RUNS_MAX, SCATTER_MAX, SEATS_MAX, UPLOAD_GROUPS_UNASKED,
};
use seamline_core::protocol::{Goodbye, Hello, Read, RequestId, ToDevice, ToServer, Upload};
use seamline_core::rights::{Grant, Return, Right, Scatter};
use seamline_core::{Dot, Edit, RunId, Usage, WriterId};
use seamline_device::{Basket, Device, Error, Need, Outcome, SeatMap, Supply};
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy};
use tokio::net::{TcpListener, TcpStream};

use crate::harness::*;
use crate::placement::{FORCE, change};
use crate::restoring::{back_up, restore};
use crate::tampering::{hand_back, right_to_all, scattered_sale};

pub async fn set_clerk(cluster: &Cluster, terms: &str) {
    fs::write(cluster.path("roles.toml"), format!("[role.clerk]\n{terms}")).unwrap();
    cluster.order("set-roles roles.toml").await;
}

/// Saves a write to each key, in one group, as soon as the device has heard that it may.
pub async fn write(device: &Device, keys: &[&str]) {
    let write = async || {
        let written =
            device.transact(|tx| keys.iter().try_for_each(|key| tx.put_greatest(north(), key, "x")));
        written.await.inspect_err(|it| assert!(matches!(it, Error::Forbidden(_)))).is_ok()
    };
    eventually("leave to write", write).await;
}

/// Waits until a device has delivered its outbox, and fails as soon as a server rejects any of it.
pub async fn deliver(cluster: &Cluster, device: &Device) {
    cluster.let_reach(device, &[1, 2, 3]);
    eventually("the outbox to be delivered", async || {
        let status = device.status().unwrap();
        assert!(!status.last_error.as_ref().is_some_and(|why| why.contains("rejected")), "{status:?}");
        status.is_synced()
    })
    .await;
}

#[tokio::test]
async fn a_key_that_many_have_created_takes_one_more_and_still_lets_nobody_replace_their_own() {
    let cluster = Cluster::start_with(3, "[role.clerk]\ncreate = [\"@home:\"]\n").await;
    let (crowd, thief) = tokio::join!(
        RawDevice::join_as(&cluster, north(), "clerk"),
        RawDevice::join_as(&cluster, north(), "clerk")
    );
    let visit = |value: &str| vec![blind_write(north(), "visit", value.into())];
    crowd.upload_from_runs(&cluster, 0..40, |_| visit("greater than the thief's")).await;
    let clerk = cluster.device_as("clerk", north(), "clerk").await;
    // The others may not have the crowd's versions yet.
    cluster.move_to(&clerk, 1).await;
    receipt(&clerk.transact(|tx| tx.put(north(), "visit", "x")).await.unwrap()).await;
    eventually("the alarm", async || cluster.alarms().await.contains("Second Creation")).await;

    thief.upload(&cluster, 1, visit("a")).await.unwrap();
    let reason = thief.upload_at(&cluster, 1, 2, visit("b")).await.unwrap_err();
    assert!(reason.contains("may only create"), "{reason}");
}

#[tokio::test]
async fn a_key_from_when_it_could_be_rewritten_may_share_a_group_with_one_that_only_the_new_role_allows() {
    let cluster = Cluster::start_with(3, "[role.clerk]\nwrite = [\"@home:old\"]\n").await;
    let clerk = cluster.device_as("clerk", north(), "clerk").await;
    write(&clerk, &["old"]).await;
    deliver(&cluster, &clerk).await;
    set_clerk(&cluster, "create = [\"@home:old\", \"@home:new\"]").await;
    write(&clerk, &["old", "new"]).await;
    deliver(&cluster, &clerk).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_ticket_for_many_seat_maps_with_every_other_seat_sold_is_delivered() {
    const NIGHTS: usize = 14;
    let cluster = Cluster::start(3).await;
    let till = cluster.device_as("till", north(), "operator").await;
    let labels: Vec<_> = (0..SEATS_MAX).map(|seat| format!("{seat:x}")).collect();
    let sell = async |needs: Vec<Need>| {
        let outcome = till.spend(Basket::new(needs), |tx, _| tx.add(north(), "sold", 1)).await.unwrap();
        assert!(matches!(outcome, Outcome::Confirmed(_)), "{outcome:?}");
    };
    let nights: Vec<_> = (0..NIGHTS).map(|night| format!("night-{night}")).collect();
    for night in &nights {
        let map = || Supply::Seats(SeatMap(vec![labels.clone()]));
        eventually("a seat map", async || till.create_item(north(), night, map()).await.is_ok()).await;
        let hold = || till.hold(Need::count(north(), night, SEATS_MAX as u64), Duration::from_secs(30));
        eventually("its seats", async || hold().await.unwrap().is_ok()).await;
        for part in labels.chunks(1000) {
            sell(vec![Need::seats(north(), night, part.iter().step_by(2))]).await;
        }
        deliver(&cluster, &till).await;
    }
    sell(nights.iter().map(|night| Need::seats(north(), night, ["1"])).collect()).await;
    deliver(&cluster, &till).await;
}

/// As many sales as a right may have that was granted in 50,000 runs of units.
fn scattered_sales(right: &Right) -> impl Iterator<Item = (u64, Vec<Edit>)> {
    let key = right.grant.right_key();
    (1..=3).map(move |sequence| (sequence, vec![scattered_sale(&key, sequence << 16, SCATTER_MAX)]))
}

/// A sale of every other unit that passes the check which a copy's library makes, on all that it knows.
fn saved_by_copy(right: &Right, known: &mut Usage, first: u64, count: usize) -> Vec<Edit> {
    let (key, units) = (right.grant.right_key(), (first..).step_by(2).take(count).collect());
    let verdict = Scatter::default().add(&key, Some(right.allowed_runs()), known, &units);
    assert!(verdict.is_ok(), "the library would not save it");
    known.spent = &known.spent | &units;
    vec![scattered_sale(&key, first, count)]
}

/// A device, so many other copies of which have each scattered its right as far as a library would.
async fn scattered_by_copies(copies: u64) -> (Cluster, Device, RawDevice, Right) {
    let cluster = Cluster::start(3).await;
    let (office, raw) = (cluster.operator("office", north()).await, RawDevice::join(&cluster, north()).await);
    let right = right_to_all(&cluster, &office, &raw, north(), 1 << 20).await;
    for copy in 1..=copies {
        let sale = saved_by_copy(&right, &mut Usage::default(), copy << 16, SCATTER_MAX);
        raw.upload_from_runs(&cluster, 76 + copy..77 + copy, |_| sale.clone()).await;
    }
    (cluster, office, raw, right)
}

async fn until_spent(office: &Device, right: &Right, count: usize) {
    let is_spent = async || {
        let rows = office.fetch(north(), &[&right.grant.right_key()], &[]).await.unwrap().entries;
        rows[0].row.usage.as_ref().is_some_and(|it| it.spent.len() == count as u64 && it.twice.is_empty())
    };
    eventually("every sale to be in the right's row", is_spent).await;
}

#[tokio::test]
async fn a_right_that_two_copies_have_scattered_between_them_blocks_no_outbox() {
    let (cluster, office, raw, right) = scattered_by_copies(1).await;
    assert!(!cluster.alarms().await.contains("Scattered Rights"));
    let mut known = Usage::default();
    for sequence in 1..=3 {
        let sale = saved_by_copy(&right, &mut known, 2 * sequence, 1);
        raw.upload_at(&cluster, 1, sequence, sale).await.unwrap();
    }
    until_spent(&office, &right, SCATTER_MAX + 3).await;
    eventually("the alarm", async || cluster.alarms().await.contains("Scattered Rights")).await;
}

#[tokio::test]
async fn a_right_that_another_copy_has_had_retired_may_have_been_in_any_number_of_runs() {
    let (cluster, office, raw, right) = scattered_by_copies(0).await;
    raw.upload_from_runs(&cluster, 77..78, |_| hand_back(&right)).await;
    let has_retired = async || {
        !office.fetch(north(), &[&Right::retired_key(raw.id)], &[]).await.unwrap().entries.is_empty()
    };
    eventually("the right to be retired", has_retired).await;
    let sale = vec![scattered_sale(&right.grant.right_key(), 0, 2 * SCATTER_MAX)];
    // Server 1 may be a moment behind the office's.
    eventually("the sale to be taken", async || raw.upload(&cluster, 1, sale.clone()).await.is_ok()).await;
}

/// So many copies leave a right in more runs than one copy can, however it was granted.
const COPIES_TOO_MANY: u64 = (GRANT_RUNS_MAX / SCATTER_MAX + 2) as u64;

#[tokio::test]
async fn quarantine_takes_an_outbox_however_many_copies_have_scattered_its_right() {
    let (cluster, office, raw, right) = scattered_by_copies(COPIES_TOO_MANY).await;
    eventually("the alarm", async || cluster.alarms().await.contains("Scattered Rights")).await;
    cluster.order("revoke raw").await;
    eventually("the revocation", async || raw.greeted(&cluster, 1).await.1.is_some()).await;
    raw.upload(&cluster, 1, saved_by_copy(&right, &mut Usage::default(), 0, 1)).await.unwrap();
    eventually("the alarm", async || cluster.alarms().await.contains("It has 1 group to accept")).await;
    cluster.order("accept raw").await;
    until_spent(&office, &right, COPIES_TOO_MANY as usize * SCATTER_MAX + 1).await;
}

#[tokio::test]
async fn no_outbox_waits_for_an_operator_however_many_copies_have_scattered_its_right() {
    let (cluster, office, raw, right) = scattered_by_copies(COPIES_TOO_MANY).await;
    raw.upload(&cluster, 1, saved_by_copy(&right, &mut Usage::default(), 0, 1)).await.unwrap();
    until_spent(&office, &right, COPIES_TOO_MANY as usize * SCATTER_MAX + 1).await;
}

/// Has copies of a device scatter a right that another copy has handed back, up to the last sale that needs no write-off.
async fn scattered_once_retired() -> (Cluster, RawDevice, Vec<Edit>) {
    let cluster = Cluster::start(3).await;
    let (office, raw) = (cluster.operator("office", north()).await, RawDevice::join(&cluster, north()).await);
    cluster.move_to(&office, 1).await;
    let right = right_to_all(&cluster, &office, &raw, north(), 1 << 20).await;
    raw.upload_from_runs(&cluster, 76..77, |_| hand_back(&right)).await;
    let has_retired = async || {
        !office.fetch(north(), &[&Right::retired_key(raw.id)], &[]).await.unwrap().entries.is_empty()
    };
    eventually("the right to be retired", has_retired).await;
    for copy in 1..=COPIES_TOO_MANY {
        let sale = saved_by_copy(&right, &mut Usage::default(), copy << 16, SCATTER_MAX);
        raw.upload_from_runs(&cluster, 76 + copy..77 + copy, |_| sale.clone()).await;
    }
    (cluster, raw, saved_by_copy(&right, &mut Usage::default(), 0, 1))
}

#[tokio::test]
async fn a_retired_right_that_copies_have_scattered_is_written_off_and_blocks_no_outbox() {
    let (cluster, raw, sale) = scattered_once_retired().await;
    eventually("the sale to be taken", async || raw.upload(&cluster, 1, sale.clone()).await.is_ok()).await;
    eventually("the alarm", async || cluster.alarms().await.contains("is written off")).await;
}

#[tokio::test]
async fn a_use_of_more_units_than_any_retired_right_had_is_refused_and_not_written_off() {
    let cluster = Cluster::start(3).await;
    let (office, raw) = (cluster.operator("office", north()).await, RawDevice::join(&cluster, north()).await);
    let right = right_to_all(&cluster, &office, &raw, north(), 1).await;
    raw.upload(&cluster, 1, crate::tampering::hand_back(&right)).await.unwrap();
    let made_up = format!("{}0", right.grant.right_key());
    let is_taken = async || raw.upload_at(&cluster, 1, 2, vec![scattered_sale(&made_up, 0, 1)]).await.is_ok();
    eventually("the right to be retired", is_taken).await;
    for _ in 0..3 {
        let reason = raw.upload_at(&cluster, 1, 3, vec![scattered_sale(&made_up, 2, 2)]).await.unwrap_err();
        assert!(reason.contains("never granted") && !reason.contains("written off"), "{reason}");
    }
}

#[tokio::test]
async fn a_right_that_no_merge_could_rewrite_is_written_off_and_its_sales_are_taken_and_can_be_refunded() {
    let cluster = Cluster::start(3).await;
    let (office, raw) = (cluster.operator("office", north()).await, RawDevice::join(&cluster, north()).await);
    let right = right_to_all(&cluster, &office, &raw, north(), 1 << 22).await;
    let copies = (MERGE_USED_RUNS_MAX / SCATTER_MAX + 2) as u64;
    for copy in 0..copies {
        let mut sale = saved_by_copy(&right, &mut Usage::default(), copy << 16, SCATTER_MAX);
        sale.push(add(north(), "sales"));
        raw.upload_from_runs(&cluster, 77 + copy..78 + copy, |_| sale.clone()).await;
    }
    until_count(&office, north(), "sales", copies.cast_signed()).await;
    eventually("the alarm", async || cluster.alarms().await.contains("that right is written off")).await;
    let report = async || office.item_report(north(), "pass").await.unwrap().unwrap();
    assert_eq!((report().await.free, report().await.alarms[0].units.len()), (0, 1 << 22));

    let refund = Return::new(right.grant.clone(), (0..1).into(), false).refund_edit();
    raw.upload(&cluster, 1, vec![refund]).await.unwrap();
    eventually("the refund", async || report().await.free == 1).await;
}

#[tokio::test]
async fn a_right_that_was_released_may_have_been_in_any_number_of_runs() {
    let cluster = Cluster::start(3).await;
    let (office, raw) = (cluster.operator("office", north()).await, RawDevice::join(&cluster, north()).await);
    let right = right_to_all(&cluster, &office, &raw, north(), 1 << 20).await;
    cluster.order("revoke raw").await;
    let is_released = async || {
        cluster.order("release raw --accept-selling-twice").await;
        office.item_report(north(), "pass").await.unwrap().unwrap().free == 1 << 20
    };
    eventually("the right to be released", is_released).await;
    cluster.order("reinstate raw").await;
    eventually("the reinstatement", async || raw.greeted(&cluster, 1).await.1.is_none()).await;
    for (sequence, sale) in scattered_sales(&right) {
        // Server 1 may be a moment behind the office's.
        let is_taken = async || raw.upload_at(&cluster, 1, sequence, sale.clone()).await.is_ok();
        eventually("the sale to be taken", is_taken).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_right_that_a_restore_lost_may_have_been_in_any_number_of_runs() {
    let mut cluster = Cluster::start(3).await;
    let (office, raw) = (cluster.operator("office", north()).await, RawDevice::join(&cluster, north()).await);
    back_up(&cluster).await;
    let right = right_to_all(&cluster, &office, &raw, north(), 1 << 20).await;
    restore(&mut cluster, 3, "old").await;
    for (sequence, sale) in scattered_sales(&right) {
        raw.upload_at(&cluster, 1, sequence, raw.with_seals(&cluster, sale)).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_loses_no_edition_that_a_device_has_saved_under_and_lets_in_no_earlier_one() {
    let mut cluster = Cluster::start(3).await;
    let may_write = |key: &str| format!("write = [\"@home:{key}\"]");
    set_clerk(&cluster, &may_write("a")).await;
    back_up(&cluster).await;
    set_clerk(&cluster, &may_write("b")).await;
    set_clerk(&cluster, &may_write("c")).await;
    let is_known = async |server| cluster.report(server).await.is_some_and(|it| it.status.placement >= 4);
    eventually("the editions", async || is_known(1).await && is_known(2).await && is_known(3).await).await;
    let (clerk, raw) = tokio::join!(
        cluster.device_as("clerk", north(), "clerk"),
        RawDevice::join_as(&cluster, north(), "clerk")
    );
    cluster.let_reach(&clerk, &[]);
    write(&clerk, &["c"]).await;
    set_clerk(&cluster, &may_write("d")).await;

    restore(&mut cluster, 3, "old").await;
    deliver(&cluster, &clerk).await;
    let reason = raw.upload(&cluster, 1, vec![add(north(), "b")]).await.unwrap_err();
    assert!(reason.contains("may not write"), "{reason}");
    let placement = cluster.report(1).await.unwrap().status.placement;
    assert!(placement > 1, "a server that loses its disk would take the configuration for the whole truth");
}

/// The configuration is as old as the backup, so the editions since are really lost.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_device_that_enrolled_under_a_lost_edition_goes_by_all_that_were_made_since_the_restore() {
    let mut cluster = Cluster::start_with(3, "[role.clerk]\nwrite = [\"@home:a\"]\n").await;
    let may_write = |key: &str| format!("write = [\"@home:{key}\"]");
    back_up(&cluster).await;
    let config = fs::read(cluster.path("cluster.toml")).unwrap();
    set_clerk(&cluster, &may_write("b")).await;
    set_clerk(&cluster, &may_write("c")).await;
    let clerk = cluster.device_as("clerk", north(), "clerk").await;
    fs::write(cluster.path("cluster.toml"), config).unwrap();
    restore(&mut cluster, 3, "old").await;

    set_clerk(&cluster, &may_write("e")).await;
    write(&clerk, &["e"]).await;
    deliver(&cluster, &clerk).await;
    cluster.let_reach(&clerk, &[]);
    write(&clerk, &["e"]).await;
    set_clerk(&cluster, &may_write("f")).await;
    deliver(&cluster, &clerk).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_forced_root_loses_no_edition_that_a_device_has_saved_under() {
    let mut cluster = Cluster::start_with(5, "[role.clerk]\nwrite = [\"@home:a\"]\n").await;
    let clerk = RawDevice::join_as(&cluster, north(), "clerk").await;
    crate::placement::keep_orders_from_3_and_5(&cluster);
    for key in ["b", "c"] {
        fs::write(cluster.path("roles.toml"), format!("[role.clerk]\nwrite = [\"@home:{key}\"]")).unwrap();
        change(&cluster, "set-roles roles.toml").await;
    }
    crate::placement::lose_the_orders(&mut cluster).await;
    cluster.let_name_reach("operator", &[1, 2, 3, 4, 5]);
    change(&cluster, &format!("force-seam tour {FORCE}")).await;
    let is_taken = async || clerk.upload(&cluster, 3, vec![add(north(), "b")]).await.is_ok();
    eventually("the edit to be taken", is_taken).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_outbox_is_delivered_although_the_backup_and_the_configuration_both_lack_its_edition() {
    let mut cluster = Cluster::start_with(3, "[role.clerk]\nwrite = [\"@home:a\"]\n").await;
    back_up(&cluster).await;
    let config = fs::read(cluster.path("cluster.toml")).unwrap();
    let clerk = cluster.device_as("clerk", north(), "clerk").await;
    set_clerk(&cluster, "write = [\"@home:b\"]").await;
    write(&clerk, &["b"]).await;
    cluster.let_reach(&clerk, &[]);
    eventually("the clerk to be cut off", async || clerk.status().unwrap().server.is_none()).await;
    write(&clerk, &["b"]).await;
    fs::write(cluster.path("cluster.toml"), config).unwrap();
    restore(&mut cluster, 3, "old").await;

    cluster.let_reach(&clerk, &[1, 2, 3]);
    let mut was_refused = false;
    eventually("a verdict on the outbox", async || {
        let status = clerk.status().unwrap();
        was_refused = status.last_error.as_ref().is_some_and(|why| why.contains("may not write"));
        was_refused || status.is_synced()
    })
    .await;
    set_clerk(&cluster, "write = [\"@home:b\"]").await;
    eventually("the outbox to be delivered", async || clerk.status().unwrap().is_synced()).await;
    assert!(!was_refused, "the outbox had to wait for an operator");
}

/// Uploads some groups in one message, after a greeting and whatever is asked first, and waits for a verdict on the last.
async fn upload_after(
    (cluster, raw): (&Cluster, &RawDevice),
    (hello, is_salvaged): (&Hello, bool),
    first: u64,
    groups: Vec<Vec<Edit>>,
) -> Result<(), String> {
    let last = first + groups.len() as u64 - 1;
    let upload = ToServer::Upload(Upload { run: RUN, first, groups });
    let attempt = async || {
        let (mut session, _) = raw.greeted_with(cluster, 1, hello).await;
        if is_salvaged {
            session.sender.send(&ToServer::Canvass).await.ok();
            session.answer(|message| matches!(message, ToDevice::AllHeard)).await?;
        }
        session.sender.send(&upload).await.ok();
        session.answer(|message| matches!(message, ToDevice::Receipt(dot) if dot.sequence == last)).await
    };
    loop {
        match attempt().await {
            Ok(_) => return Ok(()),
            Err(Goodbye::Rejected(reason)) => return Err(reason),
            Err(_) => {}
        }
    }
}

/// A salvage may lose the name of the device's last cut. If servers have lost that cut, nobody tells it to start over.
#[tokio::test]
async fn a_salvaged_outbox_may_have_sold_from_a_right_that_was_lost_with_a_cut() {
    let cluster = Cluster::start(3).await;
    let (office, raw) = (cluster.operator("office", north()).await, RawDevice::join(&cluster, north()).await);
    let right = right_to_all(&cluster, &office, &raw, north(), 1).await;
    let lost = Grant { number: right.grant.number + 1, ..right.grant };
    let (hello, sale) =
        (hello(vec![RUN]), vec![raw.with_seals(&cluster, vec![scattered_sale(&lost.right_key(), 0, 1)])]);
    let reason = upload_after((&cluster, &raw), (&hello, false), 1, sale.clone()).await.unwrap_err();
    assert!(reason.contains("never granted"), "{reason}");
    upload_after((&cluster, &raw), (&hello, true), 1, sale).await.unwrap();
    eventually("the alarm", async || cluster.alarms().await.contains("Double Spend")).await;
}

/// Each of these groups is a few bytes, and rewrites 256,000 runs of units. A device's budget pays for eight a second.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn small_groups_that_rewrite_large_rights_are_paid_for_one_by_one() {
    const PART_RUNS: usize = 32_000;
    let cluster = Cluster::start(3).await;
    let (office, raw) = (cluster.operator("office", north()).await, RawDevice::join(&cluster, north()).await);
    let Right { grant, .. } = right_to_all(&cluster, &office, &raw, north(), 1).await;
    let keys = [1, 2, 3, 4, 5].map(|more| Grant { number: grant.number + more, ..grant.clone() }.right_key());
    let sales = |keys: &[String], first, runs| {
        raw.with_seals(&cluster, keys.iter().map(|key| scattered_sale(key, first, runs)).collect())
    };
    let late = Hello { late_runs: vec![Range { start: 1, end: 2 }], ..hello(vec![RUN]) };
    let upload = async |first, groups| upload_after((&cluster, &raw), (&late, false), first, groups).await;
    for sequence in 1..=4 {
        upload(sequence, vec![sales(&keys[..2], sequence << 16, PART_RUNS)]).await.unwrap();
    }
    let began = Instant::now();
    upload(5, vec![sales(&keys[..2], 0, 1); UPLOAD_GROUPS_UNASKED]).await.unwrap();
    assert!(began.elapsed() > Duration::from_millis(1500), "all were taken within {:?}", began.elapsed());

    for sequence in 21..=24 {
        upload(sequence, vec![sales(&keys[2..], (sequence - 20) << 16, PART_RUNS)]).await.unwrap();
    }
    let reason = upload(25, vec![sales(&keys, 0, 1)]).await.unwrap_err();
    assert!(reason.contains("the rights that one group uses"), "{reason}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_run_in_quarantine_raises_the_alarm_behind_any_number_that_have_been_merged() {
    let cluster = Cluster::start(3).await;
    let raw = RawDevice::join(&cluster, north()).await;
    let (runs, sale) = (1..RUNS_MAX as u64 + 2, |_| vec![add(north(), "sold")]);
    cluster.order("revoke raw").await;
    eventually("the revocation", async || raw.greeted(&cluster, 1).await.1.is_some()).await;
    raw.upload_from_runs(&cluster, runs.clone(), sale).await;
    cluster.order("reinstate raw").await;
    eventually("the reinstatement", async || raw.greeted(&cluster, 1).await.1.is_none()).await;
    let last = runs.clone().max_by_key(|&run| WriterId::of_run(raw.id, RunId(run))).unwrap();
    raw.upload_from_runs(&cluster, runs.start..last, sale).await;
    raw.upload_from_runs(&cluster, last + 1..runs.end, sale).await;
    eventually("the alarm", async || cluster.alarms().await.contains("It has 1 group to accept")).await;
}

/// Its run is late since a cut was lost, so its groups may skip. Those in quarantine were kept as on time.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_late_stand_in_hides_no_earlier_group_that_is_in_quarantine() {
    let cluster = Cluster::start(3).await;
    let (office, raw) = (cluster.operator("office", north()).await, RawDevice::join(&cluster, north()).await);
    cluster.order("revoke raw").await;
    eventually("the revocation", async || raw.greeted(&cluster, 1).await.1.is_some()).await;
    let (hello, sales) =
        (hello(vec![RUN]), [1, 2, 3].map(|sale| vec![add(north(), &format!("sale/{sale}"))]));
    upload_after((&cluster, &raw), (&hello, false), 1, sales.to_vec()).await.unwrap();
    cluster.order("reinstate raw").await;
    eventually("the reinstatement", async || raw.greeted(&cluster, 1).await.1.is_none()).await;
    let late = Hello { late_runs: vec![Range { start: 3, end: 4 }], ..hello.clone() };
    upload_after((&cluster, &raw), (&late, true), 3, vec![Vec::new()]).await.unwrap();
    upload_after((&cluster, &raw), (&hello, false), 1, sales[..2].to_vec()).await.unwrap();
    let sold = async || office.fetch(north(), &[], &["sale/"]).await.unwrap().entries.len();
    eventually("all three sales", async || sold().await == 3).await;
}

/// No heartbeat can pass a large group, and a thin link takes longer over one than either end waits in silence.
#[tokio::test]
async fn a_device_is_told_to_go_on_waiting_while_a_large_group_arrives() {
    until_told_to_go_on_waiting(40_000).await;
}

/// With the handshake, that is all that an uplink of 1 kbit/s carries in the 30 s for which a server waits.
#[tokio::test]
async fn a_device_is_told_to_go_on_waiting_once_a_little_of_a_large_group_has_arrived() {
    until_told_to_go_on_waiting(3750).await;
}

/// A handshake takes more than 10 s at 1 kbit/s.
#[tokio::test]
async fn a_device_connects_over_the_thinnest_uplink() {
    let cluster = Cluster::start(3).await;
    let raw = RawDevice::join(&cluster, north()).await;
    let (listener, server) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), cluster.address(1));
    let address = listener.local_addr().unwrap();
    tokio::spawn(async move {
        let ((mut caller, _), mut server) =
            (listener.accept().await.unwrap(), TcpStream::connect(server).await.unwrap());
        let ((mut up, mut to_caller), (mut down, mut to_server)) = (caller.split(), server.split());
        let trickle = async {
            let mut bytes = [0; 25];
            while let Ok(count @ 1..) = up.read(&mut bytes).await {
                to_server.write_all(&bytes[..count]).await.ok();
                tokio::time::sleep(Duration::from_millis(200)).await;
            }
        };
        tokio::select! { () = trickle => {}, _ = copy(&mut down, &mut to_caller) => {} }
    });
    let mut session = raw.connect_at(1, address).await;
    session.sender.send(&ToServer::Hello(hello(vec![RUN]))).await.ok();
    session.receiver.receive().await.expect("the server hangs up while bytes are arriving");
}

/// Uploads a large group over connections that carry only so many bytes to the server.
async fn until_told_to_go_on_waiting(bytes: u64) {
    let cluster = Cluster::start(3).await;
    let raw = RawDevice::join(&cluster, north()).await;
    let (listener, server) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), cluster.address(1));
    let address = listener.local_addr().unwrap();
    tokio::spawn(async move {
        while let Ok((mut caller, _)) = listener.accept().await {
            tokio::spawn(async move {
                let mut server = TcpStream::connect(server).await.unwrap();
                let ((up, mut to_caller), (mut down, mut to_server)) = (caller.split(), server.split());
                let mut first_part = up.take(bytes);
                tokio::join!(copy(&mut first_part, &mut to_server), copy(&mut down, &mut to_caller))
            });
        }
    });
    let groups = vec![vec![blind_write(north(), "photo", vec![0; 60_000])]];
    let upload = ToServer::Upload(Upload { run: RUN, first: 1, groups });
    let is_told = async || -> Result<_, Goodbye> {
        let mut session = raw.connect_at(1, address).await;
        session.sender.queue(&ToServer::Insist);
        session.sender.send(&ToServer::Hello(hello(vec![RUN]))).await.unwrap();
        session.answer(|message| matches!(message, ToDevice::Cut(_))).await?;
        // The greeting may have come in parts too, and parts are reported only so often.
        session.answer(|message| matches!(message, ToDevice::Heartbeat)).await?;
        session.answer(|message| matches!(message, ToDevice::Heartbeat)).await?;
        session.sender.send(&upload).await.unwrap();
        session.answer(|message| matches!(message, ToDevice::Credit(_))).await
    };
    eventually("word of the group's progress", async || is_told().await.is_ok()).await;
}

/// A copy of the device has brought its second group late. An older copy has the first too, and lays on top what is not marked.
async fn with_a_skipped_group() -> (Cluster, RawDevice) {
    let cluster = Cluster::start(5).await;
    let raw = RawDevice::join(&cluster, north()).await;
    let newer = Hello { late_runs: vec![Range { start: 2, end: 3 }], ..hello(vec![RUN]) };
    let edits = [north(), south()].map(|scope| add(scope, "sold")).into();
    upload_after((&cluster, &raw), (&newer, false), 2, vec![edits]).await.unwrap();
    (cluster, raw)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_page_of_any_scope_tells_an_older_copy_just_which_of_its_groups_came_late() {
    for scope in [north(), south()] {
        let (cluster, raw) = with_a_skipped_group().await;
        let read = Read { scope, keys: vec!["sold".into()], prefixes: Vec::new(), after: None };
        // A page follows a cut, which waits for the first group. That comes after the read, and edits another row.
        let upload =
            ToServer::Upload(Upload { run: RUN, first: 1, groups: vec![vec![add(north(), "other")]] });
        eventually("a page", async || {
            let older = Hello { run_ends: vec![3], ..hello(vec![RUN]) };
            let (mut session, _) = raw.greeted_with(&cluster, 1, &older).await;
            session.sender.queue(&ToServer::Read(RequestId(1), read.clone()));
            session.sender.send(&upload).await.ok();
            let Ok(ToDevice::Read(_, Ok(page))) = session.answer(|it| matches!(it, ToDevice::Read(..))).await
            else {
                return false;
            };
            assert_eq!(page.marks[0].sequence, 0, "it claims a group that was skipped");
            assert_eq!(
                (page.rows[0].1.count, Vec::from_iter(page.late.iter().map(|dot| dot.sequence))),
                (1, vec![2])
            );
            true
        })
        .await;
    }
}

/// The older copy uploads just the first group, so a cut must mark the second because it came late.
async fn assert_first_cut_marks_both_groups(late_runs: Vec<Range<u64>>) {
    let (cluster, raw) = with_a_skipped_group().await;
    let older = Hello { late_runs, run_ends: vec![3], ..hello(vec![RUN]) };
    let upload = ToServer::Upload(Upload { run: RUN, first: 1, groups: vec![vec![add(north(), "sold")]] });
    eventually("a cut", async || {
        let (mut session, _) = raw.greeted_with(&cluster, 1, &older).await;
        session.sender.send(&upload).await.ok();
        let Ok(ToDevice::Cut(cut)) = session.answer(|it| matches!(it, ToDevice::Cut(_))).await else {
            return false;
        };
        assert!(cut.marks.iter().any(|mark| mark.sequence == 2), "the second group is counted twice");
        true
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_cut_has_a_late_group_that_its_device_is_not_given_a_mark_for() {
    assert_first_cut_marks_both_groups(vec![Range { start: 1, end: 3 }]).await;
}

/// Its first group may be a stand-in, which it uploads only once it knows its marks.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_salvaged_copy_gets_its_marks_before_it_has_uploaded_a_skipped_group_and_a_cut_afterwards() {
    for late_runs in [vec![Range { start: 1, end: 3 }], Vec::new()] {
        let (cluster, raw) = with_a_skipped_group().await;
        let older = Hello { late_runs, run_ends: vec![3], ..hello(vec![RUN]) };
        let stand_in = ToServer::Upload(Upload { run: RUN, first: 1, groups: vec![Vec::new()] });
        let has_marks = |it: &ToDevice| matches!(it, ToDevice::Cut(_) | ToDevice::Marks(_));
        eventually("a cut", async || {
            let (mut session, _) = raw.greeted_with(&cluster, 1, &older).await;
            session.sender.send(&ToServer::Canvass).await.ok();
            let mut answer = session.answer(has_marks).await;
            if let Ok(ToDevice::Marks(marks)) = &answer {
                assert!(marks.iter().all(|mark| mark.sequence < 2));
                session.sender.send(&stand_in).await.ok();
                answer = session.answer(has_marks).await;
            }
            let Ok(ToDevice::Cut(cut)) = answer else { return false };
            assert!(cut.marks.iter().any(|mark| mark.sequence == 2), "the second group is counted twice");
            true
        })
        .await;
    }
}

/// Damage has taken its record of which runs are late, so it has a stand-in for the group that was skipped. But the mark
/// of its later run covers that, so it will never upload it.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_salvaged_device_gets_a_cut_if_a_later_runs_mark_covers_its_skipped_group() {
    let (cluster, raw) = with_a_skipped_group().await;
    let later = RunId(RUN.0 + 1);
    let upload = ToServer::Upload(Upload { run: later, first: 1, groups: vec![vec![add(north(), "sold")]] });
    let is_marked = |marks: &[Dot]| marks.iter().any(|mark| mark.sequence == 1);
    eventually("the later run's mark", async || {
        let (mut session, _) = raw.greeted_with(&cluster, 1, &hello(vec![later])).await;
        session.sender.send(&upload).await.ok();
        session.answer(|it| matches!(it, ToDevice::Cut(cut) if is_marked(&cut.marks))).await.is_ok()
    })
    .await;
    for (late_runs, run_ends) in [(Vec::new(), vec![3, 2]), (vec![Range { start: 1, end: 3 }], vec![2])] {
        let salvaged = Hello { late_runs, run_ends, ..hello(vec![RUN, later]) };
        eventually("a cut", async || {
            let (mut session, _) = raw.greeted_with(&cluster, 1, &salvaged).await;
            session.sender.send(&ToServer::Canvass).await.ok();
            match session.answer(|it| matches!(it, ToDevice::Cut(_) | ToDevice::Marks(_))).await {
                Ok(ToDevice::Cut(cut)) => is_marked(&cut.marks),
                Ok(_) => panic!("its cut waits for a group that the marks tell it to skip"),
                Err(_) => false,
            }
        })
        .await;
    }
}

/// This copy saw no lost cut.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_cut_has_an_unmarked_late_group_of_a_copy_that_has_not_started_over() {
    assert_first_cut_marks_both_groups(Vec::new()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_role_that_may_only_write_a_row_learns_whether_it_is_a_settlement_or_gone_and_nothing_else() {
    let cluster = Cluster::start_with(3, "[role.clerk]\nwrite = [\"@home:sale/\"]\n").await;
    let clerk = RawDevice::join_as(&cluster, north(), "clerk").await;
    let row = |state, intent: &'static str| {
        seamline_core::codec::encode(&seamline_device::PendingRow {
            state,
            needs: Vec::new(),
            intent: intent.into(),
        })
    };
    let confirmed = row(seamline_device::PendingState::Confirmed, "");
    let pending = row(seamline_device::PendingState::Pending, "for Ada");
    let rows = [("sale/1", confirmed.clone()), ("sale/2", pending), ("sale/3", b"secret".into())];
    clerk
        .upload(&cluster, 1, rows.map(|(key, value)| blind_write(north(), key, value)).into())
        .await
        .unwrap();
    let ask = async |key: &str| {
        let mut session = clerk.welcomed(&cluster, 1).await;
        let read = ToServer::ReadSettlement(RequestId(1), key.into());
        let ToDevice::Read(_, page) = session.ask(read, |it| matches!(it, ToDevice::Read(..))).await else {
            unreachable!()
        };
        page.ok().map(|page| Vec::from_iter(page.rows.iter().map(|it| it.1.value().map(|it| it.to_vec()))))
    };
    assert_eq!(ask("sale/1").await, Some(vec![Some(confirmed)]));
    assert_eq!(ask("sale/4").await, Some(vec![None]));
    for key in ["sale/2", "sale/3"] {
        assert_eq!(ask(key).await, Some(Vec::new()));
    }
    assert_eq!((ask("other").await, ask("$item/cap").await), (None, None));
}
