//! After a restore, devices bring back what they had delivered since the backup.

mod false_servers;
mod last_copies;

use std::time::Duration;

use seamline_core::protocol::{ToDevice, ToServer};
use seamline_device::Device;
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::harness::*;
use crate::recovery::{accept_losing, until_recovery};
use crate::restoring::{back_up, found, restore_with};

/// Restores the three servers as an operator does who gives no flag.
async fn recover(cluster: &mut Cluster, old: &str) {
    restore_with(cluster, 3, old, "").await;
    found(cluster, &[1, 2, 3]).await;
}

async fn set_offline(staff: &mut Staff, is_offline: bool) {
    staff.ask(json!({ "op": "set_offline", "offline": is_offline })).await;
}

async fn order_keys(staff: &mut Staff) -> Vec<String> {
    let rows = staff.ask(json!({ "op": "fetch", "prefixes": ["order/"] })).await;
    rows["rows"].as_array().unwrap().iter().map(|row| row["key"].as_str().unwrap().to_owned()).collect()
}

async fn assert_no_alarm(cluster: &Cluster) {
    let listed = cluster.alarms().await;
    assert!(listed.starts_with("Alarms: 0\n"), "{listed}");
}

/// What a device that has never seen the lost history reads.
pub async fn fresh_count(cluster: &Cluster, name: &str) -> i64 {
    let reader = cluster.device(name, north()).await;
    in_time("every host", reader.sync_with_every_host()).await.unwrap();
    count(&reader, north(), "sold")
}

pub async fn deliver_one(till: &Device) {
    bump(till, north(), "sold").await;
    in_time("a sync", till.sync()).await.unwrap();
}

/// Delivers about so many megabytes, and counts each in `sold`.
pub async fn deliver_megabytes(till: &Device, megabytes: usize) {
    for _ in 0..megabytes {
        for _ in 0..10 {
            till.commit(|tx| tx.put(north(), "large", vec![7; 100_000])).unwrap();
        }
        deliver_one(till).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn received_sales_come_back_once_and_leave_no_seat_frozen() {
    let mut cluster = Cluster::start(3).await;
    let mut till = Staff::open_shop(&cluster, "till", north()).await;
    till.sell("before", &[line("1A", 10)]).await;
    till.hold("1B").await;
    till.sync().await;
    back_up(&cluster).await;
    till.sell("held", &[line("1B", 10)]).await;
    let mut till = till.restart(&cluster, || {}).await;
    till.until(json!({ "op": "hold", "item": "arena", "seats": ["1C"] }), json!({ "outcome": "held" })).await;
    till.sell("free", &[line("1C", 10)]).await;
    till.sync().await;

    let mut offices = Vec::new();
    for old in ["first", "second"] {
        recover(&mut cluster, old).await;
        let mut office = Staff::join(&cluster, old, north()).await;
        office.until_stock("north", "arena", json!({ "sold": 3, "frozen": 5, "alarms": [] })).await;
        office.until(json!({ "op": "takings", "day": "fri", "site": "north" }), json!({ "total": 30 })).await;
        assert_eq!(order_keys(&mut office).await.len(), 3);
        till.sync().await;
        assert_no_alarm(&cluster).await;
        offices.push(office);
    }
}

/// The desk has refunded the till's sale, and a third device has sold that seat again. All three are offline.
async fn resold_after_the_backup() -> (Cluster, [Staff; 3]) {
    let mut cluster = Cluster::start(3).await;
    let mut till = Staff::open_shop(&cluster, "till", north()).await;
    let mut desk = Staff::join(&cluster, "desk", north()).await;
    let mut other = Staff::join(&cluster, "other", north()).await;
    back_up(&cluster).await;
    till.sell("first", &[line("1A", 10)]).await;
    till.sync().await;
    desk.until(json!({ "op": "refund", "sale": sale("first") }), json!({})).await;
    desk.sync().await;
    other
        .until(json!({ "op": "hold", "item": "arena", "seats": ["1A"] }), json!({ "outcome": "held" }))
        .await;
    other.sell("second", &[line("1A", 25)]).await;
    other.sync().await;
    let mut staff = [till, desk, other];
    for staff in &mut staff {
        set_offline(staff, true).await;
    }
    recover(&mut cluster, "old").await;
    (cluster, staff)
}

async fn until_the_books_are_whole(cluster: &Cluster, office: &mut Staff) {
    let takings: Value = json!({ "op": "takings", "day": "fri", "site": "north" });
    office.until(takings, json!({ "total": 25 })).await;
    office.until_stock("north", "arena", json!({ "sold": 1, "frozen": 7, "alarms": [] })).await;
    eventually("the books to raise no alarm", async || !cluster.alarms().await.contains("Lost Sale")).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_resale_and_a_refund_whose_devices_are_back_first_wait_for_their_sale() {
    let (cluster, [mut till, mut desk, mut other]) = resold_after_the_backup().await;
    let mut office = Staff::join_as(&cluster, "office", north(), "operator").await;
    for (staff, absent) in
        [(&mut other, &["desk: absent", "till: absent"][..]), (&mut desk, &["till: absent"])]
    {
        set_offline(staff, false).await;
        until_recovery(&cluster, "open", absent).await;
        office.error(json!({ "op": "fetch", "prefixes": ["order/"] })).await;
    }

    set_offline(&mut till, false).await;
    until_the_books_are_whole(&cluster, &mut office).await;
    assert_no_alarm(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn until_an_operator_gives_that_up_and_the_books_heal_when_it_comes() {
    let (cluster, [mut till, mut desk, mut other]) = resold_after_the_backup().await;
    for staff in [&mut other, &mut desk] {
        set_offline(staff, false).await;
    }
    accept_losing(&cluster, &["till: absent"]).await;
    let mut office = Staff::join(&cluster, "office", north()).await;
    eventually("the alarm", async || cluster.alarms().await.contains("Lost Sale: desk")).await;
    set_offline(&mut till, false).await;
    until_the_books_are_whole(&cluster, &mut office).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_busy_device_keeps_all_that_no_backup_has() {
    let mut cluster = Cluster::start(3).await;
    let till = cluster.device("till", north()).await;
    back_up(&cluster).await;
    deliver_megabytes(&till, 10).await;
    recover(&mut cluster, "old").await;
    deliver_one(&till).await;
    assert_eq!(fresh_count(&cluster, "reader").await, 11);
    assert_no_alarm(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn it_keeps_what_a_backup_has_so_an_earlier_backup_leaves_no_gap() {
    let mut cluster = Cluster::start(3).await;
    let till = cluster.device("till", north()).await;
    back_up(&cluster).await;
    deliver_megabytes(&till, 10).await;
    output_of(&mut cluster.command("backup", "later.bin --cluster .")).await;
    // An earlier release asks about backups as it trades, and at most every ten seconds.
    sleep(Duration::from_secs(11)).await;
    deliver_one(&till).await;
    deliver_one(&till).await;

    recover(&mut cluster, "old").await;
    deliver_one(&till).await;
    assert_eq!(fresh_count(&cluster, "reader").await, 13);
    assert_no_alarm(&cluster).await;
}

/// No allowance for sales without seals would cover one of these.
async fn sell_many_cups(till: &mut Staff) {
    let spend = json!({ "op": "spend", "needs": [{ "item": "cup", "count": 20_000 }], "edits": [] });
    till.until(spend, json!({ "outcome": "confirmed" })).await;
    till.sync().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn sealed_sales_of_two_lost_incarnations_come_back_with_the_refund_of_one() {
    let mut cluster = Cluster::start(3).await;
    let mut till = Staff::open_shop(&cluster, "till", north()).await;
    let mut sleeper = Staff::join(&cluster, "sleeper", north()).await;
    let cups = json!({ "op": "create_items", "items": [{ "item": "cup", "count": 100_000 }] });
    till.until(cups, json!({})).await;
    back_up(&cluster).await;
    sell_many_cups(&mut till).await;
    sell_many_cups(&mut sleeper).await;
    sleeper.sell("refunded", &[line("1A", 10)]).await;
    sleeper.sync().await;
    set_offline(&mut sleeper, true).await;
    till.until(json!({ "op": "refund", "sale": sale("refunded") }), json!({})).await;
    till.sync().await;

    recover(&mut cluster, "first").await;
    accept_losing(&cluster, &["sleeper: absent"]).await;
    till.until_stock("north", "cup", json!({ "sold": 20_000 })).await;
    till.ask(json!({ "op": "add_stock", "items": [{ "item": "cup", "count": 20_000 }] })).await;
    back_up(&cluster).await;
    sell_many_cups(&mut till).await;
    recover(&mut cluster, "second").await;
    set_offline(&mut sleeper, false).await;

    let mut office = Staff::join(&cluster, "office", north()).await;
    office.until_stock("north", "cup", json!({ "sold": 60_000, "frozen": 60_000, "alarms": [] })).await;
    eventually("the sale and its refund", async || order_keys(&mut office).await.len() == 2).await;
    office.until_stock("north", "arena", json!({ "sold": 0, "frozen": 8, "alarms": [] })).await;
    assert!(!cluster.alarms().await.contains("Quarantined"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_revoked_till_brings_back_into_quarantine_just_the_sales_that_the_backup_lacks() {
    let mut cluster = Cluster::start(3).await;
    let mut till = Staff::open_shop(&cluster, "till", north()).await;
    till.sell("before", &[line("1A", 10)]).await;
    till.sync().await;
    back_up(&cluster).await;
    till.sell("after", &[line("1B", 10)]).await;
    till.sync().await;
    cluster.order("revoke till").await;
    recover(&mut cluster, "old").await;
    accept_losing(&cluster, &["till: barred"]).await;

    let mut office = Staff::join(&cluster, "office", north()).await;
    crate::revocation::until_quarantined(&cluster, "till", 1).await;
    assert_eq!(order_keys(&mut office).await.len(), 1);
    cluster.order("accept till").await;
    office.until_stock("north", "arena", json!({ "sold": 2, "frozen": 6, "alarms": [] })).await;
    assert_eq!(order_keys(&mut office).await.len(), 2);
}
