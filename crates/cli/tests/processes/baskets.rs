//! No basket is refused for seats that its own lines, or its own till, are in the way of.

use serde_json::{Value, json};

use crate::harness::*;

fn together(count: u64) -> Value {
    json!({ "item": "hall", "together": count, "price": 1 })
}

async fn box_office(cluster: &Cluster, rows: Value) -> Staff {
    let mut till = Staff::join(cluster, "till", north()).await;
    till.until(json!({ "op": "create_items", "items": [{ "item": "hall", "seats": rows }] }), json!({}))
        .await;
    till
}

async fn hold(till: &mut Staff, seat: &str) {
    till.until(json!({ "op": "hold", "item": "hall", "seats": [seat] }), json!({ "outcome": "held" })).await;
}

/// One try, with all the time that a busy machine may need.
async fn sell_once(till: &mut Staff, lines: &[Value]) -> Value {
    till.ask(json!({ "op": "sell", "sale": sale("s"), "lines": lines, "wait_ms": 60_000 })).await
}

#[tokio::test]
async fn no_line_takes_the_seats_that_a_choosier_one_needs() {
    let cluster = Cluster::start(3).await;
    let mut till = box_office(&cluster, json!([["A", "B", "C", "D"], ["E", "F"], ["G"]])).await;
    let any = json!({ "item": "hall", "count": 1, "price": 1 });
    let named = json!({ "item": "hall", "seats": ["A"], "price": 1 });
    let answer = sell_once(&mut till, &[any, together(2), together(3), named]).await;
    let seats = [json!(["G"]), json!(["E", "F"]), json!(["B", "C", "D"]), json!(["A"])];
    assert_has(
        &answer,
        json!({ "outcome": "confirmed", "lines": seats.map(|seats| json!({ "seats": seats })) }),
    );
}

#[tokio::test]
async fn nor_is_a_pending_sale_declined_for_that() {
    let cluster = Cluster::start(3).await;
    let mut till = box_office(&cluster, json!([["A", "B", "C", "D"]])).await;
    till.go_offline(&cluster).await;
    let lines = [together(2), json!({ "item": "hall", "seats": ["A"], "price": 1 })];
    let answer = till.ask(json!({ "op": "sell", "sale": sale("s"), "lines": lines, "pending": true })).await;
    assert_eq!(answer["outcome"], "pending");
    till.go_online(&cluster, &[1, 2, 3]).await;
    assert_has(&till.event(json!({ "event": "settled" })).await, json!({ "outcome": "confirmed" }));
}

#[tokio::test]
async fn neighbours_that_were_held_one_by_one_are_sold_together_offline() {
    let cluster = Cluster::start(3).await;
    let mut till = box_office(&cluster, json!([["A"], ["B", "C", "D"]])).await;
    for seat in ["C", "A", "B"] {
        hold(&mut till, seat).await;
    }
    till.go_offline(&cluster).await;
    assert_has(&sell_once(&mut till, &[together(3)]).await, json!({ "reason": "offline" }));
    let answer = sell_once(&mut till, &[together(2)]).await;
    assert_has(&answer, json!({ "outcome": "confirmed", "lines": [{ "seats": ["B", "C"] }] }));
}

/// A known bug, trade-1.
#[tokio::test]
#[should_panic(expected = "the parties would have fitted")]
async fn three_parties_of_one_basket_are_seated_however_they_fit() {
    let cluster = Cluster::start(3).await;
    let mut till = box_office(&cluster, json!([["A", "B", "C", "D"], ["E", "F", "G"]])).await;
    let answer = sell_once(&mut till, &[3, 2, 2].map(together)).await;
    assert_eq!(answer["outcome"], "confirmed", "the parties would have fitted");
}

/// A known bug, trade-2.
#[tokio::test]
#[should_panic(expected = "one seat is its own, and the other is free")]
async fn a_held_seat_is_sold_together_with_a_free_neighbour() {
    let cluster = Cluster::start(3).await;
    let mut till = box_office(&cluster, json!([["A", "B"]])).await;
    hold(&mut till, "A").await;
    let answer = sell_once(&mut till, &[together(2)]).await;
    assert_eq!(answer["outcome"], "confirmed", "one seat is its own, and the other is free");
}
