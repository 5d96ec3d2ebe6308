//! An upgrade costs nobody a ticket or a day that it was not told to take.

use serde_json::{Value, json};

use crate::harness::*;

const DAYS: [&str; 3] = ["fri", "sat", "sun"];

fn offer(item: &str, price: i64, more: Value) -> Value {
    seamline_api::show::merged(json!({ "item": item, "price": price, "unlimited": true }), more)
}

fn upgrade(to: Value, places: Value) -> Value {
    without_nulls(json!({ "op": "upgrade", "sale": sale("s"), "to": to, "places": places, "codes": true }))
}

/// A desk that is a gate too, and the codes of the one line that it has sold.
async fn desk_with_sale(cluster: &Cluster, line: Value) -> (Staff, Value) {
    let mut desk = Staff::join(cluster, "desk", north()).await;
    for day in DAYS {
        desk.ask(json!({ "op": "watch_gate", "day": day, "events": false })).await;
    }
    let mut sold = desk.ask(json!({ "op": "sell", "sale": sale("s"), "lines": [line], "codes": true })).await;
    (desk, sold["codes"].take())
}

async fn verdicts(gate: &mut Staff, codes: &Value, day: &str) -> Vec<Value> {
    let mut verdicts = Vec::new();
    for code in codes.as_array().unwrap() {
        verdicts.push(
            gate.ask(json!({ "op": "scan", "code": code["code"], "day": day })).await["verdict"].take(),
        );
    }
    verdicts
}

async fn assert_asks_for(desk: &mut Staff, request: Value, words: &str) {
    let error = desk.whole_error(request.clone()).await;
    assert_eq!(error["code"], "bad_request", "{request}");
    assert!(error["message"].as_str().unwrap().contains(words), "{error}");
}

#[tokio::test]
async fn a_pass_loses_no_day_unless_the_upgrade_says_so() {
    let cluster = Cluster::start(3).await;
    let (mut desk, old) = desk_with_sale(&cluster, offer("weekend", 100, json!({ "days": DAYS }))).await;
    for unsaid in [json!({}), json!({ "admits": true })] {
        let request = upgrade(offer("vip", 300, unsaid), Value::Null);
        assert_asks_for(&mut desk, request, "admits on fri, sat, sun").await;
    }
    assert_eq!(desk.ask(json!({ "op": "takings", "day": "fri" })).await["total"], 100);

    let new = desk.ask(upgrade(offer("vip", 300, json!({ "days": DAYS })), Value::Null)).await;
    assert_eq!(new["total"], 200);
    for day in DAYS {
        assert_eq!(verdicts(&mut desk, &old, day).await, ["void"]);
        assert_eq!(verdicts(&mut desk, &new["codes"], day).await, ["admitted"]);
    }
}

#[tokio::test]
async fn a_ticket_becomes_merchandise_only_if_the_upgrade_says_so() {
    let cluster = Cluster::start(3).await;
    let (mut desk, old) = desk_with_sale(&cluster, offer("day", 100, json!({ "admits": true }))).await;
    assert_asks_for(&mut desk, upgrade(offer("hoodie", 100, json!({})), Value::Null), "`admits`").await;
    let exchange = upgrade(offer("hoodie", 100, json!({ "admits": false })), Value::Null);
    assert_has(&desk.ask(exchange).await, json!({ "total": 0, "codes": [] }));
    assert_eq!(verdicts(&mut desk, &old, "fri").await, ["void"]);
}

#[tokio::test]
async fn one_of_a_party_is_upgraded_and_the_others_keep_their_tickets() {
    let cluster = Cluster::start(3).await;
    let (mut desk, old) =
        desk_with_sale(&cluster, offer("weekend", 100, json!({ "count": 4, "days": DAYS }))).await;
    let vip = || offer("vip", 300, json!({ "days": DAYS }));
    assert_asks_for(&mut desk, upgrade(vip(), Value::Null), "which `places`").await;
    assert_asks_for(&mut desk, upgrade(vip(), json!([2, 3])), "void 2 tickets and issue 1").await;
    assert_asks_for(&mut desk, upgrade(vip(), json!([])), "nobody").await;
    assert_eq!(desk.error(upgrade(vip(), json!([5]))).await, "conflict");

    let new = desk.ask(upgrade(vip(), json!([3]))).await;
    assert_has(&new, json!({ "total": 200, "codes": [{ "place": 3 }], "ended": [{ "places": [[3, 1]] }] }));
    for day in DAYS {
        assert_eq!(verdicts(&mut desk, &old, day).await, ["admitted", "admitted", "void", "admitted"]);
        assert_eq!(verdicts(&mut desk, &new["codes"], day).await, ["admitted"]);
    }
    assert_asks_for(&mut desk, upgrade(vip(), json!([2, 3])), "several lines").await;

    assert_eq!(desk.ask(json!({ "op": "refund", "sale": sale("s") })).await["total"], 600);
    desk.sync().await;
    let audit = json!({ "op": "audit", "day": "fri", "stall": "main", "detached": true });
    desk.until(audit, json!({ "sales": [{ "ledger": { "balance": 0, "overpaid": 0 } }] })).await;
}

#[tokio::test]
async fn only_the_upgraded_seat_of_a_party_goes_back_on_sale() {
    let cluster = Cluster::start(3).await;
    let mut desk = Staff::open_shop(&cluster, "desk", north()).await;
    desk.sell("s", &[json!({ "item": "arena", "seats": ["1A", "1B", "1C"], "price": 100 })]).await;
    let expected = json!({ "outcome": "confirmed", "total": 50, "ended": [{ "seats": ["1B"] }] });
    desk.until(upgrade(line("2A", 150), json!([2])), expected).await;
    desk.sell("next", &[line("1B", 100)]).await;
    desk.until_stock("north", "arena", json!({ "sold": 4 })).await;
}

#[tokio::test]
async fn a_ticket_that_got_in_once_and_was_refunded_did_not_get_in_twice() {
    let cluster = Cluster::start(3).await;
    let (mut desk, codes) = desk_with_sale(&cluster, offer("day", 100, json!({ "admits": true }))).await;
    assert_eq!(verdicts(&mut desk, &codes, "fri").await, ["admitted"]);
    assert_eq!(verdicts(&mut desk, &codes, "fri").await, ["duplicate"]);
    desk.ask(json!({ "op": "refund", "sale": sale("s") })).await;
    let scans = json!([{ "flagged": true, "repeats": false }, { "flagged": true, "repeats": true }]);
    let ticket = desk.ask(json!({ "op": "ticket", "sale": sale("s") })).await;
    assert_has(&ticket, json!({ "ticket": { "scans": scans } }));
}
