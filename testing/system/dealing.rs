//! Stock of the root that is dealt out to sites.

use serde_json::{Value, json};

use crate::harness::*;

const STOCK: u64 = 1000;

fn spend(count: u64) -> Value {
    json!({ "op": "spend", "needs": [{ "scope": "tour", "item": "cap", "count": count }] })
}

fn confirmed() -> Value {
    json!({ "outcome": "confirmed" })
}

/// Servers 1 to 3 have the root's seam and `north`'s, and 4 to 6 have `south`'s.
async fn open_sites() -> (Cluster, Staff, Staff) {
    let cluster = Cluster::start(6).await;
    let (mut ada, mut ben) =
        tokio::join!(Staff::join(&cluster, "ada", north()), Staff::join(&cluster, "ben", south()));
    let items = json!([{ "item": "cap", "count": STOCK }]);
    ada.until(json!({ "op": "create_items", "scope": "tour", "items": items }), json!({})).await;
    ben.until_stock("tour", "cap", json!({ "stock": STOCK, "free": STOCK })).await;
    (cluster, ada, ben)
}

#[tokio::test]
async fn a_site_sells_its_slice_while_the_roots_seam_is_down() {
    let (mut cluster, _ada, mut ben) = open_sites().await;
    for server in 1..=3 {
        cluster.kill(server).await;
    }
    ben.until(spend(100), confirmed()).await;
    ben.until(spend(STOCK / 2), json!({ "reason": "unavailable" })).await;
}

#[tokio::test]
async fn a_site_whose_seam_is_down_strands_only_its_slice_and_only_until_it_is_back() {
    let (mut cluster, mut ada, _ben) = open_sites().await;
    for server in 4..=6 {
        cluster.kill(server).await;
    }
    ada.until(spend(STOCK), json!({ "reason": "none_now" })).await;
    ada.until(spend(STOCK * 3 / 4), confirmed()).await;
    (4..=6).for_each(|server| cluster.restart(server));
    ada.until(spend(STOCK / 4), confirmed()).await;
    ada.until(spend(1), json!({ "reason": "sold_out" })).await;
}

#[tokio::test]
async fn what_one_site_has_not_sold_can_be_withdrawn_or_sold_at_another() {
    let (_cluster, mut ada, mut ben) = open_sites().await;
    let caps = json!({ "scope": "tour", "item": "cap", "count": 10, "price": 5 });
    let order = "south/fri/main/s";
    ben.until(json!({ "op": "sell", "sale": order, "lines": [caps] }), confirmed()).await;
    ben.ask(json!({ "op": "hand_back" })).await;
    let forecast =
        json!({ "op": "prepare", "items": [{ "scope": "tour", "item": "cap", "per_hour": 1 }], "hours": 1 });
    ben.until(forecast, json!({ "items": [{ "held": 5 }] })).await;
    let report =
        json!({ "item": "cap", "free": STOCK - 15, "held": 5, "sold": 10, "holders": [{ "name": "ben" }] });
    ada.until(json!({ "op": "stock", "scope": "tour", "touched": true }), json!({ "items": [report] })).await;
    ada.until(json!({ "op": "stock", "scope": "south" }), json!({ "items": [] })).await;

    ada.until(json!({ "op": "withdraw", "scope": "tour", "item": "cap", "count": STOCK - 20 }), json!({}))
        .await;
    ada.until(spend(10), confirmed()).await;
    ada.until(spend(1), json!({ "reason": "sold_out" })).await;
    ben.ask(json!({ "op": "refund", "sale": order })).await;
    ada.until(spend(10), confirmed()).await;
    ben.until_stock("tour", "cap", json!({ "stock": 20, "free": 0, "held": 0, "sold": 20 })).await;
}
