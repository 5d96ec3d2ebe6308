//! The console's sales, takings and timings are those of the tills, and a quarantined sale is shown as one.

use std::time::Duration;

use seamline_core::Histogram;
use seamline_core::protocol::ToServer;
use serde_json::{Value, json};

use crate::console::until_shown;
use crate::forged_books::{forge, sell};
use crate::harness::*;

const ALL: &[u16] = &[1, 2, 3];

fn beer(name: &str, count: u64, tender: &str) -> Value {
    let beer = json!({ "item": "beer", "count": count, "price": 600, "unlimited": true });
    json!({ "op": "sell", "sale": name, "lines": [beer], "cashier": "Ada", "tender": tender })
}

fn share(name: &str, sales: u64, takings: i64) -> Value {
    json!({ "name": name, "sales": sales, "takings": takings })
}

async fn id_of(cluster: &Cluster, name: &str) -> String {
    let page =
        until_shown(cluster, 1, &format!("/api/devices?search={name}"), json!({ "matching": 1 })).await;
    page["devices"][0]["id"].as_str().unwrap().to_owned()
}

#[tokio::test]
async fn takings_add_up_by_time_site_till_tender_and_day() {
    let cluster = Cluster::start(3).await;
    let mut office = Staff::open_shop(&cluster, "office", north()).await;
    let mut tent = Staff::join(&cluster, "tent", south()).await;
    office.sell("seat", &[line("1A", 4500)]).await;
    office.ask(beer("north/sat/main/1", 1, "cash")).await;
    office.sync().await;
    // Another site's till pays out, so the payment is in two ledgers, and must count once.
    tent.until(
        json!({ "op": "refund", "sale": "north/sat/main/1", "tender": "cash" }),
        json!({ "total": 600 }),
    )
    .await;
    tent.sync().await;
    tent.go_offline(&cluster).await;
    tent.ask(beer("south/fri/main/1", 3, "card")).await;
    until_shown(
        &cluster,
        2,
        "/api/trade",
        json!({ "total": { "sales": 2, "exchanges": 1, "takings": 4500 } }),
    )
    .await;

    tent.go_online(&cluster, ALL).await;
    let expected = json!({
        "total": { "sales": 3, "exchanges": 1, "takings": 6300 },
        "sites": [share("north", 2, 5100), share("south", 1, 1200)],
        "tills": [share("office", 2, 5100), share("tent", 1, 1200)],
        "tenders": [share("", 1, 4500), share("card", 1, 1800), share("cash", 1, 0)],
        "days": [share("fri", 2, 6300), share("sat", 1, 0)],
    });
    for span in ["minutes", "hours", "day"] {
        let shown = until_shown(&cluster, 2, &format!("/api/trade?span={span}"), expected.clone()).await;
        let points = shown["points"].as_array().unwrap();
        assert_eq!(points.iter().map(|point| point["takings"].as_i64().unwrap()).sum::<i64>(), 6300);
        assert!(points[..points.len() / 2].iter().all(|point| point["sales"] == 0));
    }
    until_shown(&cluster, 3, "/api/trade?site=south", json!({ "total": { "takings": 1200 } })).await;
    let latest =
        json!([{ "sale": "south/fri/main/1", "amount": 1800, "cashier": "Ada" }, { "amount": -600 }]);
    let of_tent = format!("/api/trade?device={}", id_of(&cluster, "tent").await);
    until_shown(&cluster, 3, &of_tent, json!({ "total": { "takings": 1200 }, "latest": latest })).await;
}

#[tokio::test]
async fn tap_to_gate_is_what_tills_report_and_what_their_gates_add() {
    let cluster = Cluster::start(3).await;
    let raw = RawDevice::join(&cluster, south()).await;
    let (mut session, mut times) = (raw.welcomed(&cluster, 1).await, Histogram::default());
    (0..100).for_each(|sale| times.record(Duration::from_millis(if sale < 98 { 12 } else { 511 })));
    session.sender.send(&ToServer::Timings(times)).await.unwrap();
    let south = json!({ "site": "south", "timed": 100, "p50_ms": 12, "p99_ms": 511, "gates_p99_ms": null });
    let shown = until_shown(&cluster, 2, "/api/tap-to-gate", json!({ "sites": [south] })).await;
    let points = shown["points"].as_array().unwrap().iter().filter(|point| !point.is_null());
    assert_eq!(Vec::from_iter(points), [&south]);

    // This till watches the gate list too, so it is a gate.
    let (mut till, mut sales) = (Staff::join(&cluster, "till", north()).await, 0);
    eventually("a real till's timings", async || {
        sales += 1;
        till.ask(beer(&sale(&sales.to_string()), 1, "cash")).await;
        let shown = until_shown(&cluster, 2, "/api/tap-to-gate?site=north&span=day", json!({})).await;
        let north = &shown["sites"][0];
        assert!(north["timed"].as_u64().unwrap_or(0) <= sales);
        north["gates_p99_ms"].is_u64()
    })
    .await;
}

#[tokio::test]
async fn a_devices_page_has_its_stock_and_tells_its_quarantine_as_sales() {
    let cluster = Cluster::start(3).await;
    let mut till = Staff::open_shop(&cluster, "stolen", north()).await;
    till.sell("before", &[line("2A", 3000)]).await;
    for seat in ["1A", "1B", "1C"] {
        till.hold(seat).await;
    }
    till.sync().await;
    till.go_offline(&cluster).await;
    cluster.order("revoke stolen").await;
    let seats = json!({ "item": "arena", "seats": ["1A", "1B"], "price": 4500 });
    till.ask(json!({ "op": "sell", "sale": sale("after"), "lines": [seats], "cashier": "\u{1b}[2J", "tender": "cash" }))
        .await;
    till.ask(json!({ "op": "refund", "sale": sale("before") })).await;
    till.ask(beer(&sale("beer"), 1, "cash")).await;
    // An empty order, with a key beside it that is no part of any sale.
    let order = json!({ "set": "order/fri/main/x~aaaaaa0bbbbbb/", "value": "", "greatest": true });
    let gate = json!({ "set": "gate/fri/north/fri/main/y~aaaaaa0bbbbbb/", "value": "", "greatest": true });
    till.ask(json!({ "op": "commit", "edits": [order, gate, { "add": "prices/beer", "amount": -5 }] })).await;
    cluster.let_name_reach("stolen", ALL);

    let id = id_of(&cluster, "stolen").await;
    let sold = json!({
        "kind": "sale", "sales": [sale("after")], "doubts": [], "other_edits": [],
        "lines": [{ "item": "arena", "count": 2, "seats": ["1A", "1B"], "cost": 9000 }],
        "payments": [{ "amount": 9000, "cashier": "\u{1b}[2J", "tender": "cash" }],
    });
    let refund = json!({
        "kind": "refund", "refunded": { "arena": 1 }, "payments": [{ "amount": -3000 }], "doubts": [], "other_edits": [],
    });
    let unlimited = json!({ "kind": "sale", "lines": [{ "item": "beer", "cost": 600 }], "doubts": [] });
    let forged = json!({ "doubts": ["It writes to more than one sale."], "other_edits": ["north \"prices/beer\": add -5"] });
    let expected = json!({
        "name": "stolen", "revoked": true, "holdings": [{ "item": "arena", "units": 3 }],
        "quarantined_count": 4, "quarantined": [sold, refund, unlimited, forged],
    });
    until_shown(&cluster, 2, &format!("/api/device?id={id}"), expected).await;
    until_shown(&cluster, 2, "/api/attention", json!({ "alarms": [{ "device": id }] })).await;
    let takings = |takings: i64| json!({ "total": { "takings": takings } });
    until_shown(&cluster, 2, "/api/trade", takings(3000)).await;
    let printed = cluster.order("quarantine stolen").await;
    assert!(printed.contains("sells 2 of arena 1A 1B for 9000") && !printed.contains('\x1b'), "{printed}");

    cluster.order("accept stolen").await;
    until_shown(&cluster, 2, &format!("/api/device?id={id}"), json!({ "quarantined": [] })).await;
    until_shown(&cluster, 2, "/api/trade", takings(9600)).await;
}

#[tokio::test]
async fn a_quarantined_sale_that_spends_nothing_is_shown_with_a_doubt() {
    let cluster = Cluster::start(3).await;
    let _office = Staff::open_shop(&cluster, "office", north()).await;
    let till = cluster.device("stolen", north()).await;
    let spend = sell(&till, "real", "1A").await;
    cluster.order("revoke stolen").await;
    eventually("the revocation", async || till.status().unwrap().barred.is_some()).await;
    forge(&till, "copy", spend).await;
    let copy = json!({ "sales": [sale("copy")], "doubts": ["The units that it spends are not those in its order."] });
    let page = format!("/api/device?id={}", till.identity().device);
    until_shown(&cluster, 2, &page, json!({ "quarantined": [copy] })).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn archived_totals_whose_counts_overflow_end_no_server_and_no_device() {
    let cluster = Cluster::start(3).await;
    let mut desk = Staff::open_shop(&cluster, "desk", north()).await;
    desk.sell("1", &[line("1A", 50)]).await;
    // A total of no money, with a count of over 2^63 whose bytes are also text.
    let total = format!("{}€€€\u{1}\u{1}", "\0".repeat(12));
    let edits = [0, 1]
        .map(|number| json!({ "set": format!("ledger/fri/~/archived/a.{number}.AAAAAA"), "value": total, "greatest": true }));
    desk.ask(json!({ "op": "commit", "edits": edits })).await;
    desk.until(json!({ "op": "sync", "every_host": true }), json!({})).await;
    let takings = desk.ask(json!({ "op": "takings", "day": "fri", "site": "north" })).await;
    assert_has(&takings, json!({ "total": 50 }));
    for server in 1..=3 {
        until_shown(&cluster, server, "/api/trade", json!({ "total": { "takings": 50 } })).await;
        assert!(!cluster.log(server).contains("panicked"));
    }
}
