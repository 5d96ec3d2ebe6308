//! Two Unicode spellings of an item, a seat or a cashier are one name.

use serde_json::{Value, json};

use crate::harness::*;

fn composed(name: &str) -> String {
    name.to_owned()
}

fn decomposed(name: &str) -> String {
    name.replace('ü', "u\u{308}")
}

type Spell = fn(&str) -> String;

/// The spelling that a name is created with, and the one that it is then asked for by.
const CLASHES: [[Spell; 2]; 2] = [[composed, decomposed], [decomposed, composed]];

fn sell(id: &str, line: Value) -> Value {
    json!({ "op": "sell", "sale": sale(id), "lines": [line], "wait_ms": 30_000 })
}

#[tokio::test]
async fn another_spelling_makes_no_second_item_or_seat() {
    for [first, second] in CLASHES {
        let cluster = Cluster::start(3).await;
        let mut office = Staff::join(&cluster, "office", north()).await;
        let change = |op: &str, item: String, label: String| json!({ "op": op, "items": [{ "item": item, "seats": [[label]] }] });
        office.until(change("create_items", first("bühne"), first("Süd-1")), json!({})).await;
        office.ask(change("create_items", second("bühne"), second("Süd-1"))).await;

        let error = office.whole_error(change("create_items", second("bühne"), "A1".into())).await;
        assert!(error.to_string().contains("already exists"), "{error}");
        let error = office.whole_error(change("add_stock", second("bühne"), second("Süd-1"))).await;
        assert!(error.to_string().contains("two seats labelled"), "{error}");
        let twins = json!([{ "item": first("hüte"), "count": 1 }, { "item": second("hüte"), "count": 2 }]);
        let error = office.whole_error(json!({ "op": "create_items", "items": twins })).await;
        assert!(error.to_string().contains("already exists"), "{error}");

        office.ask(change("add_stock", second("bühne"), second("Süd-2"))).await;
        office.until_stock("north", &second("bühne"), json!({ "item": first("bühne"), "stock": 2 })).await;
        let both = json!({ "item": second("bühne"), "seats": [second("Süd-1"), first("Süd-2")], "price": 1 });
        assert_has(&office.ask(sell("both", both)).await, json!({ "outcome": "confirmed" }));
        let again = json!({ "item": first("bühne"), "seats": [first("Süd-1")], "price": 1 });
        assert_has(&office.ask(sell("again", again)).await, json!({ "outcome": "refused" }));
    }
}

#[tokio::test]
async fn a_till_holds_prepares_and_sells_offline_in_its_own_spelling() {
    for [stored, typed] in CLASHES {
        let cluster = Cluster::start(3).await;
        let mut till = Staff::join(&cluster, "till", north()).await;
        let items = json!([
            { "item": stored("bühne"), "seats": [[stored("Süd-1"), stored("Süd-2")]] },
            { "item": stored("hüte"), "count": 100 },
            { "item": stored("tüte"), "count": 100 },
        ]);
        till.until(json!({ "op": "create_items", "items": items }), json!({})).await;
        let (stage, label) = (typed("bühne"), typed("Süd-1"));
        let hold = json!({ "op": "hold", "item": stage, "seats": [label], "wait_ms": 30_000 });
        assert_has(&till.ask(hold).await, json!({ "outcome": "held" }));
        till.ask(json!({ "op": "prepare", "items": [{ "item": typed("hüte"), "per_hour": 2 }], "hours": 1 }))
            .await;

        till.ask(json!({ "op": "set_offline", "offline": true })).await;
        let seat = json!({ "item": stage, "seats": [label], "price": 5 });
        for (id, line) in [("seat", seat), ("hat", json!({ "item": typed("hüte"), "price": 2 }))] {
            assert_has(&till.ask(sell(id, line)).await, json!({ "outcome": "confirmed" }));
        }
        till.ask(json!({ "op": "hand_back", "item": typed("hüte") })).await;
        assert_has(&till.ask(json!({ "op": "holdings" })).await, json!({ "rights": [] }));

        let mut request = sell("bag", json!({ "item": typed("tüte"), "price": 1 }));
        request["pending"] = true.into();
        assert_has(&till.ask(request).await, json!({ "outcome": "pending" }));
        till.ask(json!({ "op": "set_offline", "offline": false })).await;
        assert_has(&till.event(json!({ "event": "settled" })).await, json!({ "outcome": "confirmed" }));
    }
}

#[tokio::test]
async fn a_cashier_has_one_line_in_the_takings() {
    let cluster = Cluster::start(3).await;
    let mut till = Staff::join(&cluster, "till", north()).await;
    for (id, spell) in ["first", "second"].into_iter().zip(CLASHES[0]) {
        let mut request = sell(id, json!({ "item": "beer", "price": 5, "unlimited": true }));
        request["cashier"] = spell("Jürgen").into();
        till.ask(request).await;
    }
    till.sync().await;
    let one_line = json!({ "takings": [{ "cashier": "Jürgen", "total": 10 }] });
    till.until(json!({ "op": "takings", "day": "fri" }), one_line.clone()).await;
    till.until(json!({ "op": "takings", "day": "fri", "site": "north" }), one_line).await;
}

#[tokio::test]
async fn a_basket_in_both_spellings_is_sold_admitted_and_refunded() {
    for [stored, typed] in CLASHES {
        let cluster = Cluster::start(4).await;
        cluster.order("add-scope shelf --hosts 2,3,4 --stock").await;
        let mut till = Staff::join(&cluster, "till", north()).await;
        let seats = json!([[stored("Süd-1"), stored("Süd-2"), stored("Süd-3"), stored("Süd-4")]]);
        let items =
            json!([{ "item": stored("bühne"), "seats": seats }, { "item": stored("hüte"), "count": 3 }]);
        till.until(json!({ "op": "create_items", "scope": "tour", "items": items }), json!({})).await;
        let lines = json!([
            { "scope": "tour", "item": typed("bühne"), "together": 2, "price": 1 },
            { "scope": "tour", "item": stored("bühne"), "seats": [typed("Süd-1")], "price": 1 },
            { "scope": "tour", "item": typed("bühne"), "seats": [stored("Süd-2")], "price": 1 },
            { "scope": "tour", "item": typed("hüte"), "count": 2, "price": 1 },
            { "scope": "tour", "item": stored("hüte"), "price": 1 },
        ]);
        let request =
            json!({ "op": "sell", "sale": sale("all"), "lines": lines, "codes": true, "wait_ms": 30_000 });
        let sold = till.ask(request).await;
        assert_has(&sold, json!({ "outcome": "confirmed" }));
        for item in ["bühne", "hüte"] {
            let more = sell(
                &format!("more-{}", item.len()),
                json!({ "scope": "tour", "item": typed(item), "price": 1 }),
            );
            assert_has(&till.ask(more).await, json!({ "outcome": "refused" }));
        }
        for (index, spell) in [stored, typed].into_iter().enumerate() {
            let code = &sold["codes"][index]["code"];
            let scan = json!({ "op": "scan", "code": code, "day": "fri", "items": [spell("bühne")] });
            assert_has(&till.ask(scan).await, json!({ "verdict": "admitted" }));
        }
        till.ask(json!({ "op": "refund", "sale": sold["sale"] })).await;
        till.until_stock("tour", &typed("hüte"), json!({ "sold": 0 })).await;
        assert_eq!(cluster.alarms().await.matches("Without").count(), 0);
    }
}
