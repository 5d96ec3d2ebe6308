//! A plain restore shows nothing until every device is back, or an operator gives the rest up.

use std::fs;

use seamline_device::{Device, Options};
use serde_json::{Value, json};

use crate::harness::*;
use crate::restoring::{back_up, found, restore_with};

async fn restore(cluster: &mut Cluster, old: &str) {
    restore_with(cluster, 3, old, "").await;
    found(cluster, &[1, 2, 3]).await;
}

/// Waits for a stage, with just these missing, each as `SUBJECT: REASON`.
pub async fn until_recovery(cluster: &Cluster, stage: &str, expected: &[&str]) {
    eventually(&format!("the recovery to be {stage}, and to lack {expected:?}"), async || {
        let shown: Value = serde_json::from_str(&cluster.order("recovery --json").await).unwrap();
        let entry =
            |it: &Value| format!("{}: {}", it["subject"].as_str().unwrap(), it["reason"].as_str().unwrap());
        let missing = Vec::from_iter(shown["missing"].as_array().unwrap().iter().map(entry));
        eprintln!("{}: {missing:?}", shown["stage"]);
        shown["stage"] == stage && missing == expected
    })
    .await;
}

/// Gives up just these.
pub async fn accept_losing(cluster: &Cluster, expected: &[&str]) {
    until_recovery(cluster, "open", expected).await;
    cluster.order("recovery --accept-losing-edits").await;
}

/// Waits until all that a device has saved has a receipt from a cluster that is recovering.
async fn until_delivered(staff: &mut Staff) {
    let waiting = json!({ "unreceived_groups": 0, "waiting_for": "the cluster's recovery from a restore" });
    staff.until(json!({ "op": "status" }), waiting).await;
}

fn beer() -> Value {
    json!({ "item": "beer", "price": 5, "unlimited": true })
}

fn fetch_orders() -> Value {
    json!({ "op": "fetch", "prefixes": ["order/"] })
}

/// A till sells, and is switched off. A desk refunds that sale.
async fn sell_and_refund(cluster: &Cluster) -> Staff {
    let mut till = Staff::join(cluster, "till", north()).await;
    let mut desk = Staff::join(cluster, "desk", north()).await;
    till.sell("s", &[beer()]).await;
    till.sync().await;
    till.stop().await;
    desk.until(json!({ "op": "order", "sale": sale("s") }), json!({})).await;
    desk.ask(json!({ "op": "refund", "sale": sale("s") })).await;
    desk.sync().await;
    desk
}

async fn assert_has_both(staff: &mut Staff) {
    staff.sync().await;
    assert_eq!(staff.ask(fetch_orders()).await["rows"].as_array().unwrap().len(), 2);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_refund_has_its_receipt_and_is_shown_to_nobody_until_its_sales_till_is_back() {
    let mut cluster = Cluster::start(3).await;
    back_up(&cluster).await;
    let mut desk = sell_and_refund(&cluster).await;
    restore(&mut cluster, "old").await;
    until_delivered(&mut desk).await;
    // It now skips what the servers have, and must still learn that they have it.
    let mut desk = desk.restart(&cluster, || {}).await;
    until_delivered(&mut desk).await;
    until_recovery(&cluster, "open", &["till: absent"]).await;
    desk.stop().await;

    let mut office =
        Staff::with_token(&cluster, "office", &cluster.token("office", north()).await.to_string()).await;
    until_delivered(&mut office).await;
    office.error(fetch_orders()).await;
    assert_fails(&mut cluster.command("export", "north --cluster . --ledger -"), "seamline cluster recovery")
        .await;
    let alarms = cluster.alarms().await;
    assert!(alarms.contains("Recovering: till") && !alarms.contains("Lost"), "{alarms}");

    let _till = Staff::reopen(&cluster, "till").await;
    assert_has_both(&mut office).await;
    until_recovery(&cluster, "whole", &[]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_flag_ends_it_and_an_alarm_names_the_absent_till_until_that_returns() {
    let mut cluster = Cluster::start(3).await;
    back_up(&cluster).await;
    let mut desk = sell_and_refund(&cluster).await;
    restore(&mut cluster, "old").await;
    accept_losing(&cluster, &["till: absent"]).await;
    desk.sync().await;
    eventually("the alarm", async || cluster.alarms().await.contains("Lost History: till")).await;

    let _till = Staff::reopen(&cluster, "till").await;
    until_recovery(&cluster, "accepted", &[]).await;
    desk.until(fetch_orders(), json!({ "rows": [{}, {}] })).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_that_was_taken_during_a_recovery_still_waits_for_a_revoked_till() {
    let mut cluster = Cluster::start(3).await;
    back_up(&cluster).await;
    let _desk = sell_and_refund(&cluster).await;
    cluster.order("revoke till").await;
    restore(&mut cluster, "older").await;
    until_recovery(&cluster, "open", &["till: absent"]).await;
    // The next is short, and would not replace it.
    fs::remove_file(cluster.path("backup.bin")).unwrap();
    back_up(&cluster).await;
    restore(&mut cluster, "old").await;
    until_recovery(&cluster, "open", &["till: absent"]).await;

    let _till = Staff::reopen(&cluster, "till").await;
    until_recovery(&cluster, "open", &["till: barred"]).await;
    cluster.order("reinstate till").await;
    until_recovery(&cluster, "whole", &[]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn operators_changes_are_named_only_if_the_backup_lacks_them() {
    let mut cluster = Cluster::start(3).await;
    let mut office = Staff::open_shop(&cluster, "office", north()).await;
    let import = async |item: &str| {
        fs::write(cluster.path(&format!("{item}.csv")), format!("scope,item,stock\nnorth,{item},5\n"))
            .unwrap();
        output_of(&mut cluster.command("import", &format!("{item}.csv --goods --cluster ."))).await;
    };
    import("kept").await;
    cluster.order("remove-row north kept").await;
    back_up(&cluster).await;
    import("lost").await;
    cluster.order("remove-row north lost").await;
    office.ask(json!({ "op": "create_items", "items": [{ "item": "camping", "count": 9 }] })).await;
    office.error(json!({ "op": "create_items", "items": [{ "item": "kept", "count": 6 }] })).await;
    restore(&mut cluster, "old").await;

    let lost = [
        "office: lost_stock",
        "seamline cluster remove-row north lost: lost_change",
        "seamline import lost.csv: lost_change",
    ];
    accept_losing(&cluster, &lost).await;
    eventually("the alarm", async || cluster.alarms().await.contains("the stock of north:camping. ")).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_till_that_was_put_back_is_short_unless_the_backup_is_later() {
    let mut cluster = Cluster::start(3).await;
    let till = Staff::join(&cluster, "till", north()).await;
    back_up(&cluster).await;
    let mut till = crate::standings::back_up(&cluster, till).await;
    till.sell("s", &[beer()]).await;
    till.sync().await;
    let mut till = crate::standings::restore(&cluster, till).await;
    till.go_online(&cluster, &[1, 2, 3]).await;
    restore(&mut cluster, "older").await;
    accept_losing(&cluster, &["till: put_back"]).await;

    till.sync().await;
    // Its own census began before this one, so it has noted that cut by now.
    cluster.order("recovery").await;
    till.sync().await;
    back_up(&cluster).await;
    restore(&mut cluster, "old").await;
    until_recovery(&cluster, "whole", &["till: put_back"]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_device_that_no_list_has_shows_nothing_without_the_operators_word() {
    let mut cluster = Cluster::start(3).await;
    back_up(&cluster).await;
    sell_and_refund(&cluster).await.stop().await;
    fs::remove_file(cluster.path("ids")).unwrap();
    fs::remove_file(cluster.path("names")).unwrap();
    restore(&mut cluster, "old").await;
    until_recovery(&cluster, "whole", &[]).await;

    let mut office = Staff::join(&cluster, "office", north()).await;
    let mut desk = Staff::reopen(&cluster, "desk").await;
    eventually("the quarantine", async || cluster.alarms().await.contains("Quarantined Upload: desk")).await;
    until_recovery(&cluster, "whole", &["desk: unlisted"]).await;
    assert_eq!(office.ask(fetch_orders()).await["rows"], json!([]));
    cluster.order("recovery --accept-losing-edits").await;
    desk.sync().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_desk_that_has_heard_of_a_till_which_no_list_has_keeps_the_recovery_open() {
    let mut cluster = Cluster::start(3).await;
    let mut desk = Staff::join(&cluster, "desk", north()).await;
    back_up(&cluster).await;
    let [ids, names] = ["ids", "names"].map(|list| fs::read(cluster.path(list)).unwrap());
    let mut till = Staff::join(&cluster, "till", north()).await;
    till.sell("s", &[beer()]).await;
    desk.until(json!({ "op": "refund", "sale": sale("s") }), json!({})).await;
    till.stop().await;
    fs::write(cluster.path("ids"), ids).unwrap();
    fs::write(cluster.path("names"), names).unwrap();
    restore(&mut cluster, "old").await;
    until_recovery(&cluster, "open", &["desk: unlisted"]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_moved_device_answers_for_its_former_self_until_a_backup_has_the_move() {
    let mut cluster = Cluster::start(3).await;
    let options = Options::new(cluster.path("handheld"));
    let first = Device::open(options.clone().token(cluster.token("first", north()).await)).await.unwrap();
    back_up(&cluster).await;
    first.close().await;
    Device::move_to(&options.clone().token(cluster.token("second", south()).await)).await.unwrap();
    let second = Device::open(options.clone()).await.unwrap();
    restore(&mut cluster, "older").await;
    until_recovery(&cluster, "whole", &[]).await;

    let folder = options.directory.join(format!("former-{}", first.identity().device));
    in_time("a sync", second.sync()).await.unwrap();
    back_up(&cluster).await;
    second.close().await;
    std::fs::remove_dir_all(folder).unwrap();
    let _second = Device::open(options.clone()).await.unwrap();
    restore(&mut cluster, "old").await;
    until_recovery(&cluster, "whole", &[]).await;
}
