//! Passes for several days, gates for some items, and catalogs, as their documents promise them.

use std::fs;

use serde_json::{Value, json};

use crate::harness::*;

const DAYS: [&str; 3] = ["fri", "sat", "sun"];

fn pass(days: Value) -> Value {
    json!({ "item": "pass", "count": 1, "price": 10, "admits": true, "unlimited": true, "days": days })
}

async fn verdict(gate: &mut Staff, code: &Value, day: &str, items: &[&str]) -> Value {
    let items = (!items.is_empty()).then_some(items);
    gate.ask(without_nulls(json!({ "op": "scan", "code": code["code"], "day": day, "items": items }))).await["verdict"]
        .take()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_pass_admits_afresh_each_day_until_it_is_refunded_and_only_at_gates_for_its_item() {
    let mut cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let mut desk = Staff::join_as(&cluster, "desk", north(), "supervisor").await;
    let mut gate = Staff::join_as(&cluster, "gate", north(), "gate").await;
    for day in ["fri", "sat", "sun", "mon"] {
        gate.ask(json!({ "op": "watch_gate", "day": day, "events": false })).await;
    }
    let parking = json!({ "item": "parking", "count": 1, "price": 5, "admits": true, "unlimited": true });
    let lines = [pass(json!(DAYS)), pass(json!(DAYS)), parking];
    gate.ask(json!({ "op": "set_offline", "offline": true })).await;
    let sold = desk.ask(json!({ "op": "sell", "sale": sale("s"), "lines": lines, "codes": true })).await;
    let [first, second, car] = [0, 1, 2].map(|place| &sold["codes"][place]);
    let to_nothing = json!({ "op": "scan", "code": first["code"], "day": "fri", "items": [] });
    assert_eq!(gate.error(to_nothing).await, "bad_request");

    // The gate goes by the signatures, and then by its lists.
    for (code, is_listed) in [(first, false), (second, true)] {
        if is_listed {
            gate.ask(json!({ "op": "set_offline", "offline": false })).await;
            gate.until(json!({ "op": "ticket", "sale": sale("s") }), json!({ "ticket": { "listed": true } }))
                .await;
        }
        for day in DAYS {
            assert_eq!(verdict(&mut gate, code, day, &["parking"]).await, "wrong_item");
            assert_eq!(verdict(&mut gate, code, day, &["pass"]).await, "admitted");
            assert_eq!(verdict(&mut gate, code, day, &[]).await, "duplicate");
        }
        assert_eq!(verdict(&mut gate, code, "mon", &[]).await, "refused");
        assert_eq!(verdict(&mut gate, car, "sat", &[]).await, "refused");
        assert_eq!(verdict(&mut gate, car, "fri", &["pass"]).await, "wrong_item");
    }

    cluster.kill(1).await;
    desk.until(json!({ "op": "refund", "sale": sale("s"), "lines": ["1"] }), json!({})).await;
    let ended = json!({ "ticket": { "lines": [{ "ended": true }, {}, {}] } });
    gate.until(json!({ "op": "ticket", "sale": sale("s"), "day": "sun" }), ended).await;
    for day in DAYS {
        assert_eq!(verdict(&mut gate, first, day, &[]).await, "void");
        assert_eq!(verdict(&mut gate, second, day, &[]).await, "duplicate");
    }
    assert_eq!(verdict(&mut gate, car, "fri", &["parking"]).await, "admitted");
}

#[tokio::test]
async fn a_sale_that_upgrades_have_put_on_many_days_can_be_refunded_at_once() {
    let cluster = Cluster::start(3).await;
    let mut desk = Staff::join(&cluster, "desk", north()).await;
    desk.ask(json!({ "op": "watch_gate", "day": "d127", "events": false })).await;
    desk.sell("s", &vec![pass(json!(["fri"])); 8]).await;
    for month in 0..4 {
        let days = Value::from_iter((0..32).map(|day| format!("d{}", 32 * month + day)));
        let line = (month + 1).to_string();
        desk.ask(json!({ "op": "upgrade", "sale": sale("s"), "line": line, "to": pass(days) })).await;
    }
    assert_eq!(desk.ask(json!({ "op": "refund", "sale": sale("s") })).await["total"], 80);
    let ticket = desk.ask(json!({ "op": "ticket", "sale": sale("s"), "day": "d127" })).await;
    let lines = ticket["ticket"]["lines"].as_array().unwrap();
    assert!(!lines.is_empty() && lines.iter().all(|line| line["ended"] == true), "{ticket}");
}

/// Upgrades a line to 32 days that no other has.
fn upgrade_to_own_days(line: usize) -> Value {
    let days = Value::from_iter((0..32).map(|day| format!("d{line}-{day}")));
    json!({ "op": "upgrade", "sale": sale("s"), "line": line.to_string(), "to": pass(days) })
}

#[tokio::test]
async fn the_largest_sale_can_be_refunded_at_once_although_it_is_on_hundreds_of_days() {
    let cluster = Cluster::start(3).await;
    let mut desk = Staff::join(&cluster, "desk", north()).await;
    desk.sell("s", &vec![pass(json!(["fri", "sat"])); 256]).await;
    for line in 1..=14 {
        desk.ask(upgrade_to_own_days(line)).await;
    }
    assert_eq!(desk.ask(json!({ "op": "refund", "sale": sale("s") })).await["total"], 2560);
    for day in ["fri", "sat", "d1-0", "d14-31"] {
        desk.ask(json!({ "op": "watch_gate", "day": day, "events": false })).await;
        let ticket = desk.ask(json!({ "op": "ticket", "sale": sale("s"), "day": day })).await;
        let lines = ticket["ticket"]["lines"].as_array().unwrap();
        assert!(!lines.is_empty() && lines.iter().all(|line| line["ended"] == true), "{ticket}");
    }
}

#[tokio::test]
async fn a_sale_whose_lines_each_draw_on_several_grants_can_be_refunded_at_once() {
    let cluster = Cluster::start(3).await;
    let mut desk = Staff::join(&cluster, "desk", north()).await;
    let seat = |row: usize, number: usize| format!("{row}-{number}");
    let rows = Vec::from_iter((0..5).map(|row| Vec::from_iter((0..256).map(|number| seat(row, number)))));
    desk.until(json!({ "op": "create_items", "items": [{ "item": "arena", "seats": rows }] }), json!({}))
        .await;
    for row in &rows {
        desk.until(json!({ "op": "hold", "item": "arena", "seats": row }), json!({ "outcome": "held" }))
            .await;
    }
    let column = |number| Vec::from_iter((0..5).map(|row| seat(row, number)));
    let lines = (0..256).map(|number| json!({ "item": "arena", "seats": column(number), "price": 1 }));
    desk.sell("s", &Vec::from_iter(lines)).await;
    desk.until_stock("north", "arena", json!({ "sold": 1280 })).await;
    assert_eq!(desk.ask(json!({ "op": "refund", "sale": sale("s") })).await["total"], 1280);
    desk.until_stock("north", "arena", json!({ "sold": 0 })).await;
}

#[tokio::test]
async fn no_upgrade_makes_an_order_too_large_to_refund_at_once() {
    let cluster = Cluster::start(3).await;
    let mut desk = Staff::join(&cluster, "desk", north()).await;
    desk.sell("s", &vec![pass(json!(["fri"])); 40]).await;
    let mut last = Value::Null;
    for line in 1..=40 {
        last = desk.whole_error(upgrade_to_own_days(line)).await;
    }
    assert_eq!(desk.ask(json!({ "op": "refund", "sale": sale("s") })).await["total"], 400);
    assert!(last["message"].as_str().unwrap().contains("too large to refund"), "{last}");
}

/// A known bug, answers-4.
#[tokio::test]
#[should_panic(expected = "only line by line")]
async fn an_order_that_two_tills_have_upgraded_unseen_can_be_refunded_at_once() {
    let cluster = Cluster::start(3).await;
    let mut desk = Staff::join(&cluster, "desk", north()).await;
    let mut rival = Staff::join(&cluster, "rival", north()).await;
    desk.sell("s", &vec![pass(json!(["fri"])); 40]).await;
    desk.sync().await;
    rival.sync().await;
    rival.until(json!({ "op": "order", "sale": sale("s") }), json!({})).await;
    rival.ask(json!({ "op": "set_offline", "offline": true })).await;
    for line in 1..=20 {
        desk.ask(upgrade_to_own_days(line)).await;
        rival.ask(upgrade_to_own_days(20 + line)).await;
    }
    desk.sync().await;
    rival.ask(json!({ "op": "set_offline", "offline": false })).await;
    let count_lines = async || {
        let order = rival.ask(json!({ "op": "order", "sale": sale("s") })).await;
        order["order"]["lines"].as_array().unwrap().len() == 80
    };
    eventually("all the upgrades", count_lines).await;
    let one = json!({ "op": "refund", "sale": sale("s"), "places": [1] });
    assert_eq!(rival.ask(one).await["total"], 10);
    assert!(rival.error(json!({ "op": "refund", "sale": sale("s") })).await.is_null(), "only line by line");
}

#[tokio::test]
async fn a_bad_line_at_the_end_of_a_long_catalog_creates_nothing_in_any_scope() {
    let cluster = Cluster::start(3).await;
    let mut office = Staff::join(&cluster, "office", north()).await;
    let path = cluster.path("catalog.csv");
    let import = |lines: &str| {
        fs::write(&path, format!("scope,item,stock,seats\n{lines}")).unwrap();
        json!({ "op": "import", "path": path, "goods": true })
    };
    office.ask(import("south,zebra,5,\ntour,zebra,5,\n")).await;
    let good = String::from_iter(
        ["north", "south", "tour"]
            .iter()
            .flat_map(|scope| (0..2100).map(move |number| format!("{scope},item-{number},3,\n"))),
    );
    let long_name = format!("north,{},1,", "z".repeat(600));
    let bad_lines = [
        "south,zebra,6,",
        "tour,zebra,,1A",
        "north,zoo,,1A 1A",
        "nowhere,zoo,1,",
        "north,zoo,18446744073709551615,",
        "north,,1,",
        &long_name,
    ];
    for bad in bad_lines {
        let error = office.whole_error(import(&format!("{good}{bad}\n"))).await;
        assert!(error["message"].as_str().unwrap().contains("line 6302"), "{bad}: {error}");
    }
    office.sync().await;
    for scope in ["north", "south", "tour"] {
        assert_eq!(
            office.error(json!({ "op": "stock", "scope": scope, "item": "item-0" })).await,
            "not_found"
        );
    }
    for _ in 0..2 {
        office.ask(import(&good)).await;
        for scope in ["north", "south", "tour"] {
            office.until_stock(scope, "item-2099", json!({ "stock": 3, "sold": 0 })).await;
        }
    }
}
