//! A sale on a right that the servers lack is booked if a seal proves it. Without one, it takes no more than a claim could.

mod forged_seals;
mod replaced_servers;

use seamline_core::protocol::{Goodbye, Hello, ShapeId, ToDevice, ToServer, Upload, Watched};
use seamline_core::rights::{Claim, ClaimId, Grant, Return, Right, SealedRight, SeatPrint, Want};
use seamline_core::{Edit, HolderId, Incarnation, LifeId, Op, Scope, Shape, Units};
use seamline_link::DeviceKey;
use serde_json::json;

use crate::harness::*;
use crate::restoring::{back_up, restore};
use crate::revocation::until_quarantined;

const CUPS: u64 = 1_000_000;

/// A cluster with the shipped roles, the arena, and a million cups.
async fn shop() -> (Cluster, Staff) {
    let cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let mut office = Staff::open_shop(&cluster, "office", north()).await;
    office
        .until(json!({ "op": "create_items", "items": [{ "item": "cup", "count": CUPS }] }), json!({}))
        .await;
    (cluster, office)
}

fn made_up(thief: &RawDevice, item: &str, number: u64) -> Grant {
    let (scope, holder) = (north(), HolderId::of_life(thief.id, LifeId(1)));
    let (claim, incarnation) = (ClaimId(number.saturating_add(1000)), Incarnation::FIRST);
    Grant { scope, item: item.into(), lender: scope, number, holder, claim, incarnation }
}

fn sale_of(grant: &Grant, units: impl Into<Units>, seats: &[&str]) -> Edit {
    let prints = seats.iter().map(|seat| SeatPrint::of(seat)).collect();
    Edit { scope: north(), key: grant.right_key(), op: Op::Spend(units.into(), prints) }
}

/// Uploads consecutive groups of a late run on one connection, which it returns once all have receipts.
async fn upload_late(
    cluster: &Cluster,
    raw: &RawDevice,
    first: u64,
    groups: Vec<Vec<Edit>>,
) -> Result<RawSession<ToServer>, String> {
    upload_late_at(cluster, 1, raw, first, groups).await
}

async fn upload_late_at(
    cluster: &Cluster,
    server: u16,
    raw: &RawDevice,
    first: u64,
    groups: Vec<Vec<Edit>>,
) -> Result<RawSession<ToServer>, String> {
    let sequences = first..first + groups.len() as u64;
    let late = Hello { late_runs: vec![sequences.clone()], ..hello(vec![RUN]) };
    let upload = ToServer::Upload(Upload { run: RUN, first, groups });
    loop {
        let (mut session, _) = raw.greeted_with(cluster, server, &late).await;
        session.sender.send(&upload).await.unwrap();
        match session
            .answer(|it| matches!(it, ToDevice::Receipt(dot) if dot.sequence + 1 == sequences.end))
            .await
        {
            Ok(_) => return Ok(session),
            Err(Goodbye::Rejected(reason)) => return Err(reason),
            Err(_) => {}
        }
    }
}

/// Claims some units as a library does, and returns their right with the seal that came before its cut.
async fn claim(cluster: &Cluster, raw: &RawDevice, item: &str, want: Want) -> SealedRight {
    claim_at(cluster, (1, north()), raw, item, want).await
}

async fn claim_at(
    cluster: &Cluster,
    (server, home): (u16, Scope),
    raw: &RawDevice,
    item: &str,
    want: Want,
) -> SealedRight {
    let shape = Shape::new(home, Right::prefix_of_device(raw.id));
    let watched = Watched { id: ShapeId(1), shape, interval: Default::default(), held: false, staged: None };
    let greeting = Hello { shapes: vec![watched], ..hello(vec![RUN]) };
    let (mut session, _) = raw.greeted_with(cluster, server, &greeting).await;
    session.answer(|it| matches!(it, ToDevice::Cut(_))).await.unwrap();
    let claims = ToServer::Claims(vec![Claim::new(ClaimId(1), home, item, want)]);
    let is_answer = |it: &ToDevice| matches!(it, ToDevice::Seals(_) | ToDevice::Refused(_));
    let seal = in_time("a seal", async {
        loop {
            if let ToDevice::Seals(seal) = session.ask(claims.clone(), is_answer).await {
                return Some(seal);
            }
        }
    })
    .await;
    let Ok(ToDevice::Cut(cut)) = session.answer(|_| true).await else { panic!("no cut follows the seal") };
    let rows = cut.shapes.iter().flat_map(|(_, rows)| rows);
    SealedRight { seal, ..SealedRight::among(rows, raw.id, cut.bookmark.position).remove(0) }
}

/// Returns the sealed right to some cups, once it is retired.
async fn claim_and_hand_back(cluster: &Cluster, raw: &RawDevice, count: u64) -> SealedRight {
    let right = claim(cluster, raw, "cup", Want::Count(count)).await;
    let (grant, units) = (grant_of(&right), right.units.clone());
    let hand_back = Edit { scope: north(), key: right.key.clone(), op: Op::HandBack(units.clone()) };
    raw.upload(cluster, 1, vec![Return::new(grant.clone(), units.clone(), true).edit(), hand_back])
        .await
        .unwrap();
    let is_retired = |it: ToDevice| matches!(it, ToDevice::SealedRights(rights) if rights.is_empty());
    eventually("its retirement", async || {
        let (mut session, ask) =
            (raw.welcomed(cluster, 1).await, ToServer::AskForSeals(vec![right.key.clone()]));
        is_retired(session.ask(ask, |it| matches!(it, ToDevice::SealedRights(_))).await)
    })
    .await;
    right
}

fn grant_of(right: &SealedRight) -> Grant {
    Grant::of_right_key(&right.key).unwrap()
}

/// Waits until the seam has acted on all that was uploaded before, by having it book one more sale.
async fn until_booked(cluster: &Cluster, office: &mut Staff) {
    office.until(json!({ "op": "create_items", "items": [{ "item": "flag", "count": 1 }] }), json!({})).await;
    let token = cluster.token_as("other", north(), "till").await;
    let other = RawDevice::with(&RawDevice::enrol(&token, &DeviceKey::generate()).await.unwrap().credentials);
    let incarnation = Incarnation(u32::MAX);
    let sale = sale_of(&Grant { incarnation, ..made_up(&other, "flag", u64::MAX) }, 0..1 << 62, &[]);
    upload_late(cluster, &other, 1, vec![other.with_seals(cluster, vec![sale])]).await.unwrap();
    office.until_stock("north", "flag", json!({ "sold": 1 })).await;
}

async fn assert_stock(office: &mut Staff, item: &str, expected: serde_json::Value) {
    assert_has(&office.ask(json!({ "op": "stock", "item": item })).await["items"][0], expected);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_large_sale_with_no_seal_waits_in_quarantine_with_what_follows_it_until_it_is_accepted() {
    let (cluster, mut office) = shop().await;
    let raw = RawDevice::join_as(&cluster, north(), "till").await;
    let sales = [(1, 0..1), (2, 1..CUPS - 1), (3, CUPS - 1..CUPS)];
    let groups = sales.map(|(number, units)| vec![sale_of(&made_up(&raw, "cup", number), units, &[])]);
    let mut session = upload_late(&cluster, &raw, 1, groups.into()).await.unwrap();
    until_quarantined(&cluster, "raw", 2).await;
    eventually("the alarm", async || cluster.alarms().await.contains("Quarantined Upload: raw.")).await;
    // A stand-in brings a group out of quarantine only if that group could have been uploaded.
    upload_late(&cluster, &raw, 2, vec![Vec::new()]).await.unwrap();
    until_booked(&cluster, &mut office).await;
    assert_stock(&mut office, "cup", json!({ "sold": 1 })).await;

    cluster.order("accept raw").await;
    office.until_stock("north", "cup", json!({ "sold": CUPS })).await;
    assert_eq!(session.goodbye().await, Goodbye::TermsChanged);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn small_sales_with_no_seal_add_up_to_no_more_than_their_role_may_hold() {
    let (cluster, mut office) = shop().await;
    let raw = RawDevice::join_as(&cluster, north(), "till").await;
    for number in 1..=3 {
        let sale = sale_of(&made_up(&raw, "cup", number), 2000 * number..2000 * (number + 1), &[]);
        upload_late(&cluster, &raw, number, vec![vec![sale]]).await.unwrap();
    }
    until_quarantined(&cluster, "raw", 1).await;
    until_booked(&cluster, &mut office).await;
    assert_stock(&mut office, "cup", json!({ "sold": 4000 })).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_till_whose_certificate_has_expired_sells_nothing_without_a_seal() {
    let (cluster, _) = shop().await;
    let raw = RawDevice::join_as(&cluster, north(), "till").await;
    cluster.order("certificate-life 10").await;
    tokio::time::sleep(std::time::Duration::from_secs(12)).await;
    upload_late(&cluster, &raw, 1, vec![vec![sale_of(&made_up(&raw, "cup", 1), 0..1, &[])]]).await.unwrap();
    until_quarantined(&cluster, "raw", 1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_sale_with_no_seal_takes_no_seat_that_another_till_holds_firmly() {
    let (cluster, mut office) = shop().await;
    office.hold("1A").await;
    let raw = RawDevice::join_as(&cluster, north(), "till").await;
    let sale = sale_of(&made_up(&raw, "arena", 1), 0..2, &["1A", "1B"]);
    upload_late(&cluster, &raw, 1, vec![vec![sale]]).await.unwrap();
    until_booked(&cluster, &mut office).await;
    assert_stock(&mut office, "arena", json!({ "sold": 1, "free": 6 })).await;
    office.sell("held", &[line("1A", 10)]).await;
}

/// It could otherwise freeze released seats, by a made-up sale and its refund.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn after_a_restore_no_sale_without_a_seal_is_taken_from_a_till_that_had_seals_or_was_not_there() {
    let (mut cluster, mut office) = shop().await;
    let raw = RawDevice::join_as(&cluster, north(), "supervisor").await;
    let cup = claim(&cluster, &raw, "cup", Want::Count(1)).await;
    raw.upload(&cluster, 1, vec![sale_of(&grant_of(&cup), cup.units.clone(), &[])]).await.unwrap();
    office.until_stock("north", "cup", json!({ "sold": 1 })).await;
    back_up(&cluster).await;
    restore(&mut cluster, 3, "old").await;
    output_of(&mut cluster.command("release-frozen", "--cluster . --accept-selling-twice")).await;
    let newcomer = RawDevice::join_as(&cluster, north(), "supervisor").await;

    for thief in [raw, newcomer] {
        let grant = made_up(&thief, "arena", 1 << 60);
        let edits =
            vec![sale_of(&grant, 0..1, &["1A"]), Return::new(grant, (0..1).into(), false).refund_edit()];
        upload_late(&cluster, &thief, 2, vec![edits]).await.unwrap();
        until_quarantined(&cluster, &thief.id.to_string(), 1).await;
    }
    office.sell("unsold", &[line("1A", 10)]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_seal_from_a_cut_that_the_servers_have_takes_no_more_off_sale_than_the_allowance() {
    let (cluster, mut office) = shop().await;
    let raw = RawDevice::join_as(&cluster, north(), "till").await;
    let right = claim_and_hand_back(&cluster, &raw, 5000).await;
    let (grant, units) = (grant_of(&right), right.units.clone());
    upload_late(&cluster, &raw, 2, vec![vec![sale_of(&grant, units, &[]), right.edit(north())]])
        .await
        .unwrap();
    eventually("the alarm", async || cluster.alarms().await.contains("Double Spend: raw.")).await;
    // An old copy of an honest till makes just that sale. It has used up the allowance.
    let another = sale_of(&made_up(&raw, "cup", 1), 5000..5001, &[]);
    raw.upload_from_runs(&cluster, RUN.0 + 1..RUN.0 + 2, |_| vec![another.clone()]).await;
    until_quarantined(&cluster, "raw", 1).await;
    until_booked(&cluster, &mut office).await;
    assert_stock(&mut office, "cup", json!({ "free": CUPS - 5000 })).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_true_seal_proves_no_other_seat_no_more_units_and_no_other_devices_sale() {
    let (mut cluster, mut office) = shop().await;
    let raw = RawDevice::join_as(&cluster, north(), "till").await;
    back_up(&cluster).await;
    let right = claim(&cluster, &raw, "arena", Want::Seats(vec!["1B".into()])).await;
    restore(&mut cluster, 3, "old").await;
    let sealed = |right: &SealedRight, units: Units, seats| {
        vec![vec![sale_of(&grant_of(right), units, seats), right.edit(north())]]
    };

    let reason =
        upload_late(&cluster, &raw, 1, sealed(&right, right.units.clone(), &["2A"])).await.err().unwrap();
    assert!(reason.contains("never granted"), "{reason}");
    let other = RawDevice::join_as(&cluster, north(), "till").await;
    assert!(upload_late(&cluster, &other, 1, sealed(&right, right.units.clone(), &["1B"])).await.is_err());
    let widened = SealedRight { units: (0..CUPS).into(), ..right.clone() };
    upload_late(&cluster, &raw, 2, sealed(&right, (0..CUPS).into(), &[])).await.unwrap();
    upload_late(&cluster, &raw, 3, sealed(&widened, (0..CUPS).into(), &[])).await.unwrap();
    until_quarantined(&cluster, &raw.id.to_string(), 2).await;

    upload_late(&cluster, &raw, 1, sealed(&right, right.units.clone(), &["1B"])).await.unwrap();
    office.until_stock("north", "arena", json!({ "sold": 1, "frozen": 7 })).await;
}

/// The till's role has no limit, so without its seal it could have sold only 10,000.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_library_proves_a_large_sale_on_a_right_that_a_restore_has_lost() {
    let (mut cluster, mut office) = shop().await;
    let mut till = Staff::join(&cluster, "till", north()).await;
    back_up(&cluster).await;
    till.until(json!({ "op": "hold", "item": "cup", "count": 50_000 }), json!({ "outcome": "held" })).await;
    till.go_offline(&cluster).await;
    let spend = json!({ "op": "spend", "needs": [{ "item": "cup", "count": 50_000 }], "edits": [] });
    till.until(spend, json!({ "outcome": "confirmed" })).await;
    restore(&mut cluster, 3, "old").await;
    let mut till = till.restart(&cluster, || ()).await;
    till.go_online(&cluster, &[1, 2, 3]).await;
    office.until_stock("north", "cup", json!({ "sold": 50_000 })).await;
}

/// The first of the two sales is within what the till may sell with no seal at all.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_seal_of_a_right_that_was_retired_before_the_backup_proves_nothing_after_the_restore() {
    let (mut cluster, _) = shop().await;
    let raw = RawDevice::join_as(&cluster, north(), "till").await;
    let right = claim_and_hand_back(&cluster, &raw, 5000).await;
    back_up(&cluster).await;
    restore(&mut cluster, 3, "old").await;
    let sale = vec![sale_of(&grant_of(&right), right.units.clone(), &[]), right.edit(north())];
    upload_late(&cluster, &raw, 2, vec![sale; 2]).await.unwrap();
    until_quarantined(&cluster, "raw", 1).await;
}

/// Sells 3,000 cups with no seal, of the 5,000 that a till may.
async fn sell_unsealed(cluster: &Cluster, server: u16, raw: &RawDevice, number: u64) {
    let sale = sale_of(&made_up(raw, "cup", number), 3000 * number..3000 * (number + 1), &[]);
    upload_late_at(cluster, server, raw, number, vec![vec![sale]]).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn neither_another_host_nor_a_restart_gives_a_till_a_second_allowance() {
    let (mut cluster, mut office) = shop().await;
    let raw = RawDevice::join_as(&cluster, north(), "till").await;
    sell_unsealed(&cluster, 1, &raw, 1).await;
    office.go_offline(&cluster).await;
    office.go_online(&cluster, &[2]).await;
    office.until_stock("north", "cup", json!({ "sold": 3000 })).await;
    sell_unsealed(&cluster, 2, &raw, 2).await;
    until_quarantined(&cluster, "raw", 1).await;

    cluster.kill(1).await;
    cluster.restart(1);
    cluster.until_all_serve().await;
    sell_unsealed(&cluster, 1, &raw, 3).await;
    until_quarantined(&cluster, "raw", 2).await;
    until_booked(&cluster, &mut office).await;
    assert_stock(&mut office, "cup", json!({ "sold": 3000 })).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_till_that_uploads_to_every_host_at_once_takes_one_allowance_at_most() {
    let (cluster, mut office) = shop().await;
    let raw = RawDevice::join_as(&cluster, north(), "till").await;
    let mut sessions = Vec::new();
    for server in 1..=3 {
        let late = Hello { late_runs: std::iter::once(1..4).collect(), ..hello(vec![RUN]) };
        sessions.push(raw.greeted_with(&cluster, server, &late).await.0);
    }
    for (session, first) in sessions.iter_mut().zip(1..) {
        let sale = sale_of(&made_up(&raw, "cup", first), 3000 * first..3000 * (first + 1), &[]);
        let upload = Upload { run: RUN, first, groups: vec![vec![sale]] };
        session.sender.send(&ToServer::Upload(upload)).await.unwrap();
    }
    for (session, number) in sessions.iter_mut().zip(1..) {
        if session.answer(|it| matches!(it, ToDevice::Receipt(_))).await.is_err() {
            sell_unsealed(&cluster, number, &raw, number.into()).await;
        }
    }
    until_booked(&cluster, &mut office).await;
    let stock = office.ask(json!({ "op": "stock", "item": "cup" })).await;
    assert!(stock["items"][0]["sold"].as_u64().unwrap() <= 5000, "{stock}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_sale_with_no_seal_takes_no_seat_that_is_held_firmly_after_a_restore() {
    let (mut cluster, mut office) = shop().await;
    let raw = RawDevice::join_as(&cluster, north(), "till").await;
    back_up(&cluster).await;
    restore(&mut cluster, 3, "old").await;
    output_of(&mut cluster.command("release-frozen", "--cluster . --accept-selling-twice")).await;
    office.hold("1A").await;
    let sale = sale_of(&made_up(&raw, "arena", 1 << 60), 0..2, &["1A", "1B"]);
    upload_late(&cluster, &raw, 1, vec![vec![sale]]).await.unwrap();
    until_booked(&cluster, &mut office).await;
    assert_stock(&mut office, "arena", json!({ "sold": 1, "free": 6 })).await;
    office.sync().await;
    office.go_offline(&cluster).await;
    office.sell("held", &[line("1A", 10)]).await;
}

/// The sale may be an honest old till's.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_seat_that_was_sold_with_no_seal_stays_off_sale_when_its_firm_holder_gives_it_up() {
    let (cluster, mut office) = shop().await;
    office.hold("1A").await;
    let raw = RawDevice::join_as(&cluster, north(), "till").await;
    let sale = sale_of(&made_up(&raw, "arena", 1), 0..1, &["1A"]);
    upload_late(&cluster, &raw, 1, vec![vec![sale]]).await.unwrap();
    until_booked(&cluster, &mut office).await;
    office.ask(json!({ "op": "hand_back", "item": "arena" })).await;
    office.until_stock("north", "arena", json!({ "held": 0 })).await;
    assert_stock(&mut office, "arena", json!({ "sold": 1, "free": 7 })).await;
}

/// K44.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "a made-up sale has taken stock off sale")]
async fn a_till_that_has_had_no_seal_makes_up_no_sale() {
    let (cluster, mut office) = shop().await;
    let raw = RawDevice::join_as(&cluster, north(), "till").await;
    upload_late(&cluster, &raw, 1, vec![vec![sale_of(&made_up(&raw, "cup", 1), 0..2000, &[])]])
        .await
        .unwrap();
    until_booked(&cluster, &mut office).await;
    let stock = office.ask(json!({ "op": "stock", "item": "cup" })).await;
    assert_eq!(stock["items"][0]["sold"].as_u64().unwrap(), 0, "a made-up sale has taken stock off sale");
}
