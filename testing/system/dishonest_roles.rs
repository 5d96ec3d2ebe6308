//! What a tampered device can still do within its role. Each test is expected to fail, and docs/security.md lists them.

use seamline_core::protocol::{ToDevice, ToServer};
use seamline_core::rights::{Claim, ClaimId, Want};
use seamline_device::{Device, Error, Spend};
use serde_json::json;

use crate::delivery::set_clerk;
use crate::forged_books::sell;
use crate::harness::*;
use crate::stolen_servers::until_known;

/// Whether a server takes a group that only puts a sale's units back on sale.
async fn frees(device: &Device, sold: &Spend) -> bool {
    let refund = device.transact(|tx| {
        tx.refund(sold);
        Ok::<_, Error>(())
    });
    let Ok(commit) = refund.await else { return false };
    in_time("a verdict", commit.received()).await.is_ok()
}

/// K46.
#[tokio::test]
#[should_panic(expected = "the row was replaced")]
async fn a_device_replaces_no_row_of_its_own_in_a_scope_that_its_server_lacks() {
    let cluster = Cluster::start_with(4, "[role.clerk]\ncreate = [\"*:\"]\n").await;
    let raw = RawDevice::join_as(&cluster, north(), "clerk").await;
    raw.upload(&cluster, 1, vec![blind_write(south(), "ticket", "valid".into())]).await.unwrap();
    let again = raw.upload_at(&cluster, 1, 2, vec![blind_write(south(), "ticket", Vec::new())]).await;
    assert!(again.is_err(), "the row was replaced");
}

/// K47.
#[tokio::test]
#[should_panic(expected = "it has kept a permission")]
async fn a_device_loses_a_permission_that_its_role_has_lost() {
    let cluster = Cluster::start_with(3, "[role.clerk]\nwrite = [\"@home:\"]\n").await;
    let raw = RawDevice::join_as(&cluster, north(), "clerk").await;
    set_clerk(&cluster, "").await;
    until_known(&cluster, &[1]).await;
    assert!(raw.upload(&cluster, 1, vec![add(north(), "sold")]).await.is_err(), "it has kept a permission");
}

/// K48.
#[tokio::test]
#[should_panic(expected = "the seat is free and its ticket valid")]
async fn a_supervisor_frees_no_seat_without_ending_its_ticket() {
    let cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let _office = Staff::open_shop(&cluster, "office", north()).await;
    let sold = sell(&cluster.device_as("till", north(), "till").await, "1", "1A").await;
    let supervisor = cluster.device_as("supervisor", north(), "supervisor").await;
    assert!(!frees(&supervisor, &sold).await, "the seat is free and its ticket valid");
}

/// K49.
#[tokio::test]
#[should_panic(expected = "it has taken back an earlier sale")]
async fn a_cashier_takes_back_only_its_last_sale() {
    let cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let _office = Staff::open_shop(&cluster, "office", north()).await;
    let cashier = cluster.device_as("cashier", north(), "cashier").await;
    let earlier = sell(&cashier, "1", "1A").await;
    sell(&cashier, "2", "1B").await;
    assert!(!frees(&cashier, &earlier).await, "it has taken back an earlier sale");
}

/// K50.
#[tokio::test]
#[should_panic(expected = "it has spent a seat on nothing")]
async fn a_till_spends_nothing_without_an_order() {
    let cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let _office = Staff::open_shop(&cluster, "office", north()).await;
    let mut till = Staff::join_as(&cluster, "till", north(), "till").await;
    crate::stolen_tills::spend_on_nothing(&mut till, json!({ "item": "arena", "seats": ["1A"] })).await;
    let kept = cluster.order("quarantine till --json").await;
    assert_eq!(kept.lines().count(), 1, "it has spent a seat on nothing");
}

/// K52.
#[tokio::test]
#[should_panic(expected = "two groups of one name have receipts")]
async fn two_hosts_that_are_out_of_touch_do_not_both_take_a_group_of_one_name() {
    let cluster = Cluster::start(4).await;
    let raw = RawDevice::join(&cluster, north()).await;
    cluster.set_linked(&[1, 2], &[3, 4], false);
    raw.upload(&cluster, 1, vec![add(north(), "one")]).await.unwrap();
    let other = raw.upload(&cluster, 3, vec![add(north(), "other")]).await;
    assert!(other.is_err(), "two groups of one name have receipts");
}

/// K59. The root's seam is out of reach and the site has no share, so no claim is answered before all have been made.
#[tokio::test]
#[should_panic(expected = "a second host has taken a claim beyond the limit")]
async fn a_device_has_one_limit_of_units_at_all_hosts_together() {
    let cluster = Cluster::start_with(6, "[role.clerk]\nsell = [\"*:\"]\nunits_max = 10\n").await;
    let raw = RawDevice::join_as(&cluster, south(), "clerk").await;
    cluster.set_linked(&[1, 2, 3], &[4, 5, 6], false);
    let claim = |id| Claim::new(ClaimId(id), tour(), "shirt", Want::Count(10));
    // Each host is sent one claim too many, so the first that it refuses shows whether it took any.
    let first_refused = async |server: u16, ids: [u64; 2]| {
        let mut session = raw.welcomed(&cluster, server).await;
        let answer = session
            .ask(ToServer::Claims(ids.map(claim).into()), |it| matches!(it, ToDevice::Refused(_)))
            .await;
        let ToDevice::Refused(refusals) = answer else { unreachable!("that is what was waited for") };
        refusals[0].0
    };
    assert_eq!(first_refused(4, [1, 2]).await, ClaimId(2));
    assert_eq!(
        first_refused(5, [3, 4]).await,
        ClaimId(3),
        "a second host has taken a claim beyond the limit"
    );
}

/// K60.
#[tokio::test]
#[should_panic(expected = "servers store all that it sends")]
async fn a_gate_cannot_store_a_thousand_times_what_its_scans_take() {
    let cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let raw = RawDevice::join_as(&cluster, north(), "gate").await;
    let mut taken = 0;
    for number in 1..=100 {
        let key = format!("gate/fri/north/fri/main/{number}/scan/x{}", raw.id.tag());
        let scan = blind_write(north(), &key, vec![b'x'; 60_000]);
        taken += u32::from(raw.upload_at(&cluster, 1, number, vec![scan]).await.is_ok());
    }
    assert!(taken < 100, "servers store all that it sends");
}

/// K61.
#[tokio::test]
#[should_panic(expected = "a false scan has kept the holder out")]
async fn a_gate_that_has_never_seen_a_code_cannot_use_its_ticket_up() {
    let cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let mut office = Staff::open_shop(&cluster, "office", north()).await;
    office.sell("1", &[line("1A", 100)]).await;
    office.sync().await;
    let mut verdicts = Vec::new();
    for name in ["stolen", "honest"] {
        let mut gate = Staff::join_as(&cluster, name, north(), "gate").await;
        gate.ask(json!({ "op": "watch_gate", "day": "fri" })).await;
        gate.until(json!({ "op": "sync", "every_host": true }), json!({})).await;
        verdicts.push(gate.ask(json!({ "op": "scan", "sale": sale("1") })).await["verdict"].take());
        gate.sync().await;
    }
    assert_eq!(verdicts[0], "admitted");
    assert_eq!(verdicts[1], "admitted", "a false scan has kept the holder out");
}

/// What is left of K45.
#[tokio::test]
#[should_panic(expected = "the sale is gone, and no archive has it")]
async fn an_operator_removes_no_sale_by_posing_as_an_archive() {
    let cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let mut till = Staff::join_as(&cluster, "till", north(), "till").await;
    till.sell("1", &[json!({ "item": "beer", "price": 6, "unlimited": true })]).await;
    till.sync().await;
    let operator = cluster.operator("office", north()).await;
    let payments = async || operator.fetch(north(), &[], &["ledger/"]).await.unwrap().entries;
    eventually("the payment", async || !payments().await.is_empty()).await;

    let rows = payments().await;
    let Ok(removal) = operator.transact(|tx| tx.put_away(&rows)).await else { return };
    in_time("a verdict", removal.received()).await.ok();
    in_time("a cut", operator.sync_with_every_host()).await.unwrap();
    let desk = cluster.device("desk", north()).await;
    let left = desk.fetch(north(), &[], &["ledger/"]).await.unwrap().entries;
    assert!(!left.is_empty(), "the sale is gone, and no archive has it");
}
