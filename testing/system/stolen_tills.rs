//! A stolen till takes stock off sale, or tries to keep the audit from naming it.

use std::time::Duration;

use seamline_core::rights::{ClaimId, Grant, Return, Right, SeatMap, Supply};
use seamline_core::{Edit, Op};
use seamline_device::Device;
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::console::until_shown;
use crate::forged_books::{forge, sell};
use crate::harness::*;

pub async fn spend_on_nothing(till: &mut Staff, need: Value) {
    till.until(json!({ "op": "spend", "needs": [need], "edits": [] }), json!({ "outcome": "confirmed" }))
        .await;
    till.sync().await;
}

pub async fn until_alarms(cluster: &Cluster, count: usize, text: &str) {
    eventually(&format!("{count} alarms"), async || {
        let shown = cluster.alarms().await;
        shown.contains(text)
            && shown.starts_with(&format!("Alarms: {count}\n"))
            && !shown.contains("Not searched")
    })
    .await;
}

#[tokio::test]
async fn units_spent_with_no_order_raise_an_alarm_and_only_those_are_released() {
    let cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let mut office = Staff::open_shop(&cluster, "office", north()).await;
    let mut thief = Staff::join_as(&cluster, "thief", north(), "till").await;
    let shirts = |count| json!({ "scope": "tour", "item": "shirt", "count": count });
    // One grant has both a real sale and the theft.
    thief
        .until(
            json!({ "op": "hold", "scope": "tour", "item": "shirt", "count": 9 }),
            json!({ "outcome": "held" }),
        )
        .await;
    thief
        .sell("real", &[line("1A", 100), json!({ "scope": "tour", "item": "shirt", "count": 2, "price": 5 })])
        .await;
    spend_on_nothing(&mut thief, shirts(6)).await;
    spend_on_nothing(&mut thief, json!({ "item": "arena", "seats": ["1B", "1C"] })).await;
    // An app with a role of its own may keep its sales anywhere.
    spend_on_nothing(&mut office, json!({ "item": "arena", "seats": ["1D"] })).await;
    until_alarms(&cluster, 1, "Stock Without Order: thief. It spent 8 units").await;

    let release = |device: &str, flags: &str| {
        cluster.command("cluster", &format!("release {device} --cluster . --unordered {flags}"))
    };
    cluster.order("revoke thief").await;
    assert_fails(&mut release("thief", "--accept-selling-twice"), "discard it first").await;
    cluster.order("discard thief").await;
    assert_fails(&mut release("thief", "--no-wait"), "SOLD TWICE").await;
    let said = output_of(&mut release("thief", "--accept-selling-twice")).await;
    assert!(
        said.contains("6 tour:shirt, spent with no order")
            && said.contains("2 north:arena, spent with no order"),
        "{said}"
    );
    office.until_stock("tour", "shirt", json!({ "free": 8, "sold": 2, "alarms": [] })).await;

    // A second release does not take a seat from its new buyer.
    office.sell("again", &[line("1B", 100)]).await;
    eventually("nothing to be left", async || {
        output_of(&mut release("thief", "--accept-selling-twice")).await.contains("Released 0 units")
    })
    .await;
    office.until_stock("north", "arena", json!({ "sold": 3, "alarms": [] })).await;
    until_alarms(&cluster, 0, "").await;

    cluster.order("revoke office").await;
    cluster.order("discard office").await;
    assert_fails(&mut release("office", "--accept-selling-twice"), "not for ticketing alone").await;
}

/// Its rights are at its home, and the line that it added is in the other site's order.
#[tokio::test]
async fn an_upgrade_of_another_sites_order_is_never_taken_for_a_theft() {
    let mut cluster = Cluster::start_with(6, SHIPPED_ROLES).await;
    let mut office = Staff::open_shop(&cluster, "office", north()).await;
    office.sell("real", &[line("1A", 100)]).await;
    office.sync().await;
    let mut away = Staff::join_as(&cluster, "away", south(), "supervisor").await;
    let to = json!({ "scope": "tour", "item": "shirt", "price": 200, "admits": false });
    away.until(json!({ "op": "upgrade", "sale": sale("real"), "to": to }), json!({ "outcome": "confirmed" }))
        .await;
    away.sync().await;
    until_alarms(&cluster, 0, "").await;

    cluster.order("revoke away").await;
    cluster.order("discard away").await;
    let release = |cluster: &Cluster| {
        cluster.command("cluster", "release away --cluster . --unordered --accept-selling-twice")
    };
    assert!(!output_of(&mut release(&cluster)).await.contains("no order"));
    for server in [1, 2, 3] {
        cluster.kill(server).await;
    }
    let shown = cluster.alarms().await;
    assert!(shown.contains("Not searched") && !shown.contains("Stock Without Order"), "{shown}");
}

#[tokio::test]
async fn a_hand_back_that_no_lender_is_told_of_is_refused() {
    let cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let office = cluster.operator("office", north()).await;
    stock_up(&office, north()).await;
    let thief = RawDevice::join_as(&cluster, north(), "till").await;
    let Right { grant, units, .. } = thief.right_to_shirts(&cluster, &office, 10).await;
    let hand_back = Edit { scope: north(), key: grant.right_key(), op: Op::HandBack(units.clone()) };
    let elsewhere = Grant { claim: ClaimId(77), ..grant.clone() };
    let returned = |grant| Return::new(grant, units.clone(), true);
    for before in [vec![], vec![returned(elsewhere).edit()]] {
        let refusal = thief.upload(&cluster, 1, [before, vec![hand_back.clone()]].concat()).await;
        assert!(refusal.unwrap_err().contains("cannot be edited that way"));
    }
    thief.upload(&cluster, 1, vec![returned(grant).edit(), hand_back]).await.unwrap();
}

/// A cluster whose walks take one row at each step, and a till that has forged the sale `forged`.
async fn slow_books_with_a_forgery() -> (Cluster, Device) {
    let cluster = Cluster::start_with(3, &format!("[tuning]\npage_bytes = 1\n{SHIPPED_ROLES}")).await;
    let office = cluster.operator("office", north()).await;
    let seats = Supply::Seats(SeatMap(vec![vec!["1A".into()]]));
    office.create_item(north(), "arena", seats).await.unwrap();
    let real = sell(&cluster.device_as("honest", north(), "till").await, "real", "1A").await;
    let thief = cluster.device_as("thief", north(), "till").await;
    forge(&thief, "forged", real).await;
    (cluster, thief)
}

/// Writes notes in the order book, under names that sort after all others.
pub async fn fill(thief: &Device, numbers: std::ops::Range<u64>) {
    let tag = thief.identity().device.tag();
    let write = thief.transact(|tx| {
        let mut keys =
            numbers.map(|number| format!("order/fri/zz/{number:09}~0000001{tag}/note/n~0000001{tag}"));
        keys.try_for_each(|key| tx.put_greatest(north(), &key, "x"))
    });
    receipt(&write.await.unwrap()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_till_that_writes_faster_than_the_audit_reads_does_not_keep_it_from_ending() {
    let (cluster, thief) = slow_books_with_a_forgery().await;
    fill(&thief, 0..100).await;
    // The audit pauses 20 ms for each row.
    let filler = async {
        for round in 1.. {
            fill(&thief, 100 * round..100 * (round + 1)).await;
            sleep(Duration::from_secs(1)).await;
        }
    };
    let shown = tokio::select! {
        () = filler => unreachable!(),
        shown = in_time("the audit to end", cluster.alarms()) => shown,
    };
    assert!(shown.contains("Ticket Without Stock: thief."), "{shown}");
}

#[tokio::test]
async fn an_audit_that_has_not_ended_shows_what_it_has_found_and_never_a_count_of_none() {
    let (cluster, thief) = slow_books_with_a_forgery().await;
    // Reading these takes over three minutes.
    for thousand in 0..10 {
        fill(&thief, 1000 * thousand..1000 * (thousand + 1)).await;
    }
    let summary = output_of(&mut cluster.command("status", "--cluster .")).await;
    assert!(summary.contains("Alarms: not known yet") || summary.contains(" so far\n"), "{summary}");
    let shown =
        until_shown(&cluster, 1, "/api/attention", json!({ "alarms": [{ "subject": "thief" }] })).await;
    assert_ne!(shown["coverage"]["searching"], json!([]));
}
