//! The audit blames no honest till, whatever the network or another device does.

use serde_json::json;

use crate::harness::*;

#[tokio::test]
async fn a_partition_blames_no_honest_till_and_hides_no_flaw_that_one_side_shows() {
    let cluster = Cluster::start(6).await;
    let mut desk = Staff::open_shop_with(&cluster, "desk", north(), false).await;
    let mut careless = Staff::join(&cluster, "careless", north()).await;
    let mut gate = Staff::join(&cluster, "gate", south()).await;
    let pass = json!({ "scope": "tour", "item": "shirt", "admits": true, "price": 100 });
    let sell = json!({ "op": "sell", "sale": sale("s"), "gate_site": "south", "lines": [pass] });
    desk.until(sell, json!({ "outcome": "confirmed" })).await;
    gate.until(json!({ "op": "ticket", "sale": sale("s") }), json!({})).await;

    cluster.set_linked(&[1, 2, 3], &[4, 5, 6], false);
    desk.ask(json!({ "op": "refund", "sale": sale("s") })).await;
    desk.sync().await;
    careless.sell_arena_as_unlimited("c", false).await;
    eventually("the true alarm", async || {
        let alarms = cluster.alarms().await;
        assert!(!alarms.contains("Stock: desk"), "{alarms}");
        alarms.contains("Ticket Without Stock: careless") && alarms.contains("Not searched")
    })
    .await;
}

#[tokio::test]
async fn a_forged_ticket_for_a_site_with_other_hosts_is_named() {
    let cluster = Cluster::start(6).await;
    let forger = cluster.operator("forger", south()).await;
    let key = format!("gate/fri/north/fri/main/free~0000001{}/", forger.identity().device.tag());
    let ticket = seamline_core::codec::encode(&vec![("pass", 1_u64, Vec::<String>::new(), true)]);
    receipt(&forger.transact(|tx| tx.put_greatest(south(), &key, ticket)).await.unwrap()).await;
    eventually("the alarm", async || cluster.alarms().await.contains("Ticket Without Stock: forger")).await;
}

#[tokio::test]
async fn a_sale_with_many_refunds_is_honest_and_one_that_is_flooded_names_the_flooder() {
    const REFUNDS: u64 = 1300;
    let cluster = Cluster::start(3).await;
    let mut desk = Staff::join_as(&cluster, "desk", north(), "operator").await;
    let [day, stall, id] = ["d", "s", "i"].map(|letter| letter.repeat(64));
    desk.ask(json!({ "op": "watch_orders", "day": day, "events": false })).await;
    desk.until(json!({ "op": "create_items", "items": [{ "item": "pass", "count": 2000 }] }), json!({}))
        .await;
    let lines = json!([{ "item": "pass", "count": REFUNDS + 1, "price": 1, "admits": true }]);
    let sell = json!({ "op": "sell", "sale": format!("north/{day}/{stall}/{id}"), "lines": lines });
    let name = desk.until(sell, json!({ "outcome": "confirmed" })).await["sale"].take();
    for place in 1..=REFUNDS {
        let refund = json!({ "op": "refund", "sale": name, "places": [place] });
        if place % 100 == 0 { drop(desk.ask(refund).await) } else { desk.send(refund).await }
    }
    desk.until_stock("north", "pass", json!({ "sold": 1 })).await;
    let alarms = cluster.alarms().await;
    assert!(!alarms.contains("Ticket Without Stock"), "{alarms}");

    let flooder = cluster.device_as("flooder", north(), "member").await;
    let (tag, order) =
        (flooder.identity().device.tag(), name.as_str().unwrap().replacen("north", "order", 1));
    for group in 0..6 {
        let flood = flooder.transact(|tx| {
            let key = |row| format!("{order}/add/{group}{row:06}{tag}");
            (0..400).try_for_each(|row| tx.put_greatest(north(), &key(row), vec![255; 700]))
        });
        receipt(&flood.await.unwrap()).await;
    }
    eventually("the alarm", async || {
        let alarms = cluster.alarms().await;
        assert!(!alarms.contains("Stock: desk"), "{alarms}");
        alarms.contains("Ticket Without Stock: flooder")
    })
    .await;
}
