//! Stock counts every sale that servers have, also one whose right was released or lost.

use seamline_core::protocol::{Cut, Hello, ToDevice, ToServer};
use serde_json::{Value, json};

use crate::harness::*;
use crate::lost_disks::{copy_all_disks, until_withheld};
use crate::recovery::accept_losing;
use crate::restoring::{back_up, found, restore_with};

fn passes(count: u64) -> Value {
    json!({ "scope": "tour", "item": "pass", "count": count, "price": 5 })
}

fn supply(op: &str, count: u64) -> Value {
    json!({ "op": op, "scope": "tour", "items": [{ "item": "pass", "count": count }] })
}

async fn revoke_and_release(cluster: &Cluster, name: &str) {
    cluster.order(&format!("revoke {name}")).await;
    cluster.order(&format!("release {name} --accept-selling-twice")).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn released_units_come_off_sale_when_their_sale_arrives_and_go_back_with_its_refund() {
    let cluster = Cluster::start(3).await;
    let mut office = Staff::open_shop(&cluster, "office", north()).await;
    let mut lost = Staff::join(&cluster, "lost", north()).await;
    let shirts = |count| json!({ "scope": "tour", "item": "shirt", "count": count, "price": 5 });
    let hold = json!({ "op": "hold", "scope": "tour", "item": "shirt", "count": 10 });
    lost.until(hold, json!({ "outcome": "held" })).await;
    lost.hold("1A").await;
    lost.sync().await;
    lost.go_offline(&cluster).await;
    lost.sell("offline", &[line("1A", 10), shirts(3)]).await;
    revoke_and_release(&cluster, "lost").await;
    office.until_stock("north", "arena", json!({ "free": 8 })).await;
    office.until_stock("tour", "shirt", json!({ "free": 10 })).await;
    office.sell("meanwhile", &[shirts(2)]).await;

    cluster.order("reinstate lost").await;
    lost.go_online(&cluster, &[1]).await;
    office.until_stock("north", "arena", json!({ "free": 7, "sold": 1 })).await;
    office.until_stock("tour", "shirt", json!({ "sold": 5 })).await;
    let alarms = cluster.alarms().await;
    assert!(alarms.contains("Double Spend: lost") && !alarms.contains("Without"), "{alarms}");

    office.sync().await;
    office.ask(json!({ "op": "refund", "sale": sale("offline") })).await;
    office.until_stock("north", "arena", json!({ "free": 8, "sold": 0 })).await;
    office.until_stock("tour", "shirt", json!({ "sold": 2 })).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn counted_stock_that_is_added_again_after_a_restore_pays_for_the_sales_that_came_back() {
    let mut cluster = Cluster::start(3).await;
    let mut till = Staff::join(&cluster, "till", north()).await;
    till.until(supply("create_items", 10), json!({})).await;
    back_up(&cluster).await;
    till.ask(supply("add_stock", 10)).await;
    till.sell("early", &[passes(15)]).await;
    till.sync().await;

    restore_with(&mut cluster, 3, "old", "").await;
    found(&mut cluster, &[1, 2, 3]).await;
    accept_losing(&cluster, &["till: lost_stock"]).await;
    till.until_stock("tour", "pass", json!({ "stock": 10, "sold": 10 })).await;
    till.ask(supply("add_stock", 10)).await;
    till.until_stock("tour", "pass", json!({ "stock": 20, "sold": 15, "frozen": 0 })).await;
    let alarms = cluster.alarms().await;
    assert!(!alarms.contains("Without") && !alarms.contains("Double"), "{alarms}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_keeper_counts_a_sale_from_before_a_restore_although_the_seam_of_its_site_has_no_leader() {
    let mut cluster = Cluster::start(4).await;
    let mut office = Staff::join(&cluster, "office", north()).await;
    let mut till = Staff::join(&cluster, "till", south()).await;
    till.until(supply("create_items", 1000), json!({})).await;
    back_up(&cluster).await;
    let request = json!({ "op": "sell", "sale": "south/fri/main/early", "lines": [passes(50)] });
    till.until(request, json!({ "outcome": "confirmed" })).await;
    till.sync().await;

    restore_with(&mut cluster, 4, "old", "").await;
    found(&mut cluster, &[1, 2, 3]).await;
    office.until_stock("tour", "pass", json!({ "sold": 50, "frozen": 950 })).await;
}

/// The till is away, and has sold seat 1A on a grant that is lost. The office has just been refused that seat.
async fn with_a_lost_grant() -> (Cluster, Staff, Staff) {
    let mut cluster = Cluster::start(3).await;
    let mut office = Staff::open_shop(&cluster, "office", north()).await;
    let mut till = Staff::join(&cluster, "till", north()).await;
    copy_all_disks(&mut cluster, "data", "old").await;
    till.sell("lost", &[line("1A", 10)]).await;
    till.go_offline(&cluster).await;
    office.sell("witnessed", &[line("1B", 10)]).await;
    office.sync().await;
    copy_all_disks(&mut cluster, "old", "data").await;

    eventually("the alarm", async || cluster.alarms().await.contains("Lost History: office")).await;
    until_withheld(&mut office).await;
    let request = json!({ "op": "sell", "sale": sale("again"), "lines": [line("1A", 10)] });
    let answer = office.ask(request).await;
    assert_eq!((&answer["outcome"], &answer["reason"]), (&json!("refused"), &json!("offline")), "{answer}");
    (cluster, office, till)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_unit_of_a_lost_grant_is_sold_again_once_the_servers_have_heard_that_history_is_lost() {
    let (cluster, mut office, mut till) = with_a_lost_grant().await;
    cluster.let_name_reach("till", &[1, 2, 3]);
    until_withheld(&mut till).await;
    cluster.order("recovery --accept-selling-twice").await;
    office.hold("1C").await;
    let again = json!({ "op": "sell", "sale": sale("again"), "lines": [line("1A", 10)] });
    assert_eq!(office.ask(again).await["outcome"], "refused");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_operator_can_go_on_without_its_till() {
    let (cluster, mut office, _till) = with_a_lost_grant().await;
    assert!(cluster.alarms().await.contains("Recovering: all stock"));
    assert!(cluster.order("recovery --accept-selling-twice").await.starts_with("till ("));
    office.hold("1C").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_made_up_cut_puts_no_stock_in_doubt_and_a_true_one_does_so_only_once() {
    let mut cluster = Cluster::start(3).await;
    let thief = RawDevice::join(&cluster, north()).await;
    copy_all_disks(&mut cluster, "data", "old").await;
    let first_cut = thief.welcomed(&cluster, 1).await.answer(|it| matches!(it, ToDevice::Cut(_))).await;
    let Ok(ToDevice::Cut(Cut { bookmark, .. })) = first_cut else { panic!("no cut") };
    copy_all_disks(&mut cluster, "old", "data").await;
    let mut made_up = bookmark.clone();
    made_up.position.number += 1;

    for (shown, is_believed) in [(made_up, false), (bookmark.clone(), true), (bookmark, false)] {
        thief.welcomed(&cluster, 1).await;
        let opening = [ToServer::Hello(Hello { shown: Some(shown), ..hello(vec![RUN]) })];
        let is_answer = |it: &ToDevice| matches!(it, ToDevice::Waiting | ToDevice::StartOver(_));
        let (mut session, answer) = thief.open_with(&cluster, &opening, is_answer).await;
        let mut answer = answer.unwrap();
        while answer == ToDevice::Waiting {
            answer = session.ask(ToServer::Heartbeat, is_answer).await;
        }
        let said = cluster.order("recovery --accept-selling-twice").await;
        assert_eq!(said.contains("granted again"), is_believed, "{said}");
    }
}
