//! The same request made twice, and the same name chosen twice. Nothing is paid twice, and no sale takes another's place.

use seamline_tickets::{Error, Refund, Till};
use serde_json::{Value, json};

use crate::harness::*;
use crate::selling::copy_directory;

const ALL: &[u16] = &[1, 2, 3];

fn sell(id: &str, seat: &str, price: i64) -> Value {
    json!({ "op": "sell", "sale": sale(id), "lines": [line(seat, price)] })
}

/// All of the stall's sales, once this device's own have reached a server.
async fn sales(staff: &mut Staff) -> Value {
    staff.sync().await;
    staff.ask(json!({ "op": "audit", "day": "fri", "detached": true })).await["sales"].take()
}

/// Checks that all four books have a confirmed sale of one seat, as it was answered.
#[track_caller]
fn assert_stands(sales: &Value, sold: &Value) {
    let parts = sales.as_array().unwrap().iter().find(|parts| parts["sale"] == sold["sale"]).unwrap();
    let book = json!({ "lines": [{ "seats": sold["lines"][0]["seats"], "ended": false }] });
    let ledger = json!({ "balance": sold["total"] });
    assert_has(parts, json!({ "order": book, "stock": book, "gate": book, "ledger": ledger }));
}

#[tokio::test]
async fn a_double_tap_on_an_order_that_is_not_watched_does_its_work_once() {
    let cluster = Cluster::start(3).await;
    let mut ada = Staff::open_shop(&cluster, "ada", north()).await;
    ada.sell("refunded", &[line("1A", 5000)]).await;
    ada.sell("upgraded", &[line("1B", 5000)]).await;
    ada.sync().await;
    let mut ben = Staff::join_as(&cluster, "ben", north(), "operator").await;
    ben.hold("2A").await;
    ben.hold("2B").await;
    ben.until(json!({ "op": "order", "sale": sale("upgraded") }), json!({})).await;

    let refund = json!({ "op": "refund", "sale": sale("refunded") });
    let upgrade =
        |seat| json!({ "op": "upgrade", "sale": sale("upgraded"), "line": "1", "to": line(seat, 6000) });
    for (first, second) in [(refund.clone(), refund), (upgrade("2A"), upgrade("2B"))] {
        ben.send(first).await;
        // Either tap may be the one that wins. The ledger has a payment for each that did.
        let error = ben.error(second).await;
        assert!(error.is_null() || error == "conflict", "{error}");
    }
    let ledger = |later| json!({ "payments": [{ "amount": 5000, "till": "ada" }, { "amount": later, "till": "ben" }] });
    let gate = json!({ "lines": [{ "ended": true }, { "ended": false }] });
    assert_has(
        &sales(&mut ben).await,
        json!([{ "ledger": ledger(-5000) }, { "ledger": ledger(1000), "gate": gate }]),
    );
}

#[tokio::test]
async fn a_refund_that_a_broken_connection_held_up_is_not_paid_again() {
    let cluster = Cluster::start(4).await;
    let mut ada = Staff::open_shop(&cluster, "ada", north()).await;
    let sold = ada.sell("s", &[line("1A", 5000)]).await;
    let name = sold["sale"].as_str().unwrap().parse().unwrap();
    let device = cluster.operator("ben", south()).await;
    let till = Till::new(device.clone());
    let open = async || loop {
        match till.open(&name).await {
            Ok(order) => return order,
            Err(_) => tokio::time::sleep(std::time::Duration::from_millis(1)).await,
        }
    };

    let first = in_time("the order", open()).await;
    cluster.let_reach(&device, &[]);
    till.refund(&first, &Refund::default()).await.unwrap();
    // Server 4 does not host `north`, so it forwards the read while the refund is still on its way there.
    cluster.let_reach(&device, &[4]);
    let second = in_time("the order again", open()).await;
    for order in [second, first] {
        assert_eq!(till.refund(&order, &Refund::default()).await, Err(Error::Refunded(name.clone())));
    }
}

#[tokio::test]
async fn a_name_stays_used_after_its_stall_is_unwatched_and_is_harmless_once_forgotten() {
    let cluster = Cluster::start(3).await;
    let mut till = Staff::open_shop(&cluster, "till", north()).await;
    let first = till.sell("s", &[line("1A", 4500)]).await;
    till.sync().await;
    till.ask(json!({ "op": "unwatch", "prefix": "order/fri/main/" })).await;
    assert_eq!(till.error(sell("s", "1B", 100)).await, "conflict");

    till.ask(json!({ "op": "forget_day", "day": "fri" })).await;
    let second = till.sell("s", &[line("1B", 100)]).await;
    let sales = sales(&mut till).await;
    assert_stands(&sales, &first);
    assert_stands(&sales, &second);
}

#[tokio::test]
async fn a_restored_till_whose_counter_went_back_erases_nothing() {
    let cluster = Cluster::start(3).await;
    let till = Staff::open_shop(&cluster, "till", north()).await;
    let mut till = till.restart(&cluster, || copy_directory(&cluster, "till", "backup")).await;
    let first = till.sell("17", &[line("1A", 4500)]).await;
    till.sync().await;
    till.go_offline(&cluster).await;

    let mut till = till.restart(&cluster, || copy_directory(&cluster, "backup", "till")).await;
    let again = json!({ "op": "sell", "sale": sale("17"), "lines": [line("1B", 100)], "pending": true });
    assert_has(&till.ask(again).await, json!({ "outcome": "pending" }));
    till.go_online(&cluster, ALL).await;
    let second = till.event(json!({ "event": "settled", "outcome": "confirmed" })).await;
    let sales = sales(&mut till).await;
    assert_stands(&sales, &first);
    assert_stands(&sales, &second);
}

#[tokio::test]
async fn two_offline_tills_that_choose_one_name_make_two_sales() {
    let cluster = Cluster::start(3).await;
    let (mut ada, mut ben) =
        tokio::join!(Staff::open_shop(&cluster, "ada", north()), Staff::join(&cluster, "ben", north()));
    ada.hold("1A").await;
    ben.hold("1B").await;
    tokio::join!(ada.go_offline(&cluster), ben.go_offline(&cluster));
    let (first, second) = (ada.ask(sell("17", "1A", 4500)).await, ben.ask(sell("17", "1B", 3000)).await);
    ben.go_online(&cluster, &[1]).await;
    ada.go_online(&cluster, &[1]).await;
    let sales = sales(&mut ada).await;
    assert_stands(&sales, &first);
    assert_stands(&sales, &second);

    for op in ["refund", "scan"] {
        assert_eq!(ada.error(json!({ "op": op, "sale": sale("17") })).await, "conflict");
    }
    assert_has(&ada.ask(json!({ "op": "refund", "sale": second["sale"] })).await, json!({ "total": 3000 }));
    for (sold, verdict) in [(first, "admitted"), (second, "void")] {
        assert_has(
            &ada.ask(json!({ "op": "scan", "sale": sold["sale"] })).await,
            json!({ "verdict": verdict }),
        );
    }
}

#[tokio::test]
async fn a_note_by_a_typed_name_is_saved_offline_and_finds_a_sale_that_its_writer_never_saw() {
    let cluster = Cluster::start(3).await;
    let (mut ada, mut ben) =
        tokio::join!(Staff::open_shop(&cluster, "ada", north()), Staff::join(&cluster, "ben", north()));
    ben.hold("1B").await;
    ben.go_offline(&cluster).await;
    let sold = ada.ask(sell("17", "1A", 100)).await;
    ada.ask(json!({ "op": "watch_audit", "day": "fri", "stall": "main" })).await;
    for (id, note) in [("17", "late"), ("18", "early")] {
        ben.ask(json!({ "op": "note", "sale": sale(id), "note": note, "text": "step-free" })).await;
    }
    // A note does not use a name up.
    let own = ben.ask(sell("18", "1B", 100)).await;
    ben.go_online(&cluster, ALL).await;

    let noted = |note: &str| json!({ "order": { "state": "confirmed", "notes": { note: "step-free" } } });
    assert_has(&sales(&mut ben).await, json!([noted("late"), noted("early")]));
    ben.ask(json!({ "op": "forget_day", "day": "fri" })).await;
    for staff in [&mut ada, &mut ben] {
        for (name, note) in [(&sold["sale"], "late"), (&json!(sale("17")), "late"), (&own["sale"], "early")] {
            staff.until(json!({ "op": "order", "sale": name }), noted(note)).await;
        }
    }
}
