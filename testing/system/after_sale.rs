//! What follows a sale: finding its order, transferring a ticket, and voiding it. All under the shipped roles.

use seamline_api::show::merged;
use seamline_core::rights::{Return, Spend};
use seamline_core::{HolderId, LifeId, codec};
use serde_json::{Value, json};

use crate::harness::*;
use crate::stolen_tills::until_alarms;

struct Festival {
    cluster: Cluster,
    office: Staff,
    desk: Staff,
    /// Those of sale 1, for 1A and 1B.
    codes: Value,
}

async fn festival() -> Festival {
    let cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let mut office = Staff::open_shop(&cluster, "office", north()).await;
    let mut till = Staff::join_as(&cluster, "till", north(), "till").await;
    let lines = json!([{ "item": "arena", "seats": ["1A", "1B"], "price": 50 }, { "scope": "tour", "item": "shirt", "price": 7 }]);
    let customer = json!({ "name": "Zoë Müller", "email": "U7.7@example.com" });
    let request =
        json!({ "op": "sell", "sale": sale("1"), "lines": lines, "customer": customer, "codes": true });
    let codes = till.until(request, json!({ "outcome": "confirmed" })).await["codes"].take();
    till.sync().await;
    let mut desk = Staff::join_as(&cluster, "desk", north(), "supervisor").await;
    desk.ask(json!({ "op": "watch_orders", "day": "fri" })).await;
    meet([&mut office, &mut desk]).await;
    Festival { cluster, office, desk, codes }
}

/// Until each has all that the others have done.
async fn meet<const N: usize>(mut all: [&mut Staff; N]) {
    for every_host in [false, true] {
        for staff in &mut all {
            staff.until(json!({ "op": "sync", "every_host": every_host }), json!({})).await;
        }
    }
}

fn about(op: &str, more: Value) -> Value {
    merged(json!({ "op": op, "sale": sale("1") }), more)
}

fn transfer(place: u64, name: &str) -> Value {
    about("transfer", json!({ "places": [place], "to": { "name": name }, "new_line": name, "codes": true }))
}

async fn verdict(gate: &mut Staff, code: &Value) -> Value {
    gate.ask(json!({ "op": "scan", "day": "fri", "code": code["code"] })).await["verdict"].take()
}

async fn ledger(office: &mut Staff) -> Value {
    office.ask(json!({ "op": "audit", "day": "fri", "detached": true })).await["sales"][0]["ledger"].take()
}

#[tokio::test]
async fn a_sale_takes_no_more_transfers_than_an_old_gate_can_be_told_of() {
    let Festival { cluster, mut desk, .. } = festival().await;
    desk.go_offline(&cluster).await;
    for _ in 0..500 {
        desk.ask(about("transfer", json!({ "places": [2], "to": {} }))).await;
    }
    assert_eq!(desk.error(transfer(2, "Grace")).await, "bad_request");
    assert_has(&desk.ask(about("refund", json!({}))).await, json!({ "total": 107 }));
}

#[tokio::test]
async fn a_transfer_voids_the_old_code_and_never_puts_the_seat_on_sale() {
    let Festival { cluster, mut office, mut desk, codes } = festival().await;
    desk.go_offline(&cluster).await;
    let first = desk.ask(transfer(2, "Grace")).await;
    assert_has(&first, json!({ "total": 0, "codes": [{ "seat": "1B", "place": 2 }] }));
    assert_eq!(desk.error(transfer(2, "Grace")).await, "conflict");
    assert_eq!(desk.error(transfer(3, "Shirt")).await, "bad_request");
    assert_eq!(desk.error(about("transfer", json!({ "to": {} }))).await, "bad_request", "two lines admit");
    let second = desk.ask(transfer(2, "Alan")).await;
    assert_has(&desk.ask(about("codes", json!({}))).await, json!({ "codes": [{ "seat": "1A" }] }));
    assert_has(
        &desk.ask(about("codes", json!({ "line": "Alan" }))).await,
        json!({ "codes": [{ "seat": "1B" }] }),
    );
    desk.go_online(&cluster, &[1, 2, 3]).await;
    meet([&mut office]).await;

    for (code, expected) in [
        (&codes[1], "void"),
        (&first["codes"][0], "void"),
        (&second["codes"][0], "admitted"),
        (&codes[0], "admitted"),
    ] {
        assert_eq!(verdict(&mut office, code).await, expected);
    }
    let rival = json!({ "op": "sell", "sale": sale("2"), "lines": [line("1B", 1)] });
    office.until(rival, json!({ "reason": "seat_taken" })).await;
    let alarms = cluster.alarms().await;
    assert!(alarms.starts_with("Alarms: 0"), "{alarms}");

    assert_eq!(office.ask(about("refund", json!({}))).await["total"], 107);
    office.until_stock("north", "arena", json!({ "free": 8 })).await;
    assert_has(&ledger(&mut office).await, json!({ "balance": 0, "overpaid": 0, "payments": [{}, {}] }));
    let alarms = cluster.alarms().await;
    assert!(alarms.starts_with("Alarms: 0"), "{alarms}");
}

#[tokio::test]
async fn a_refund_that_crosses_a_transfer_voids_the_new_code_too_before_the_seat_sells_again() {
    let Festival { cluster, mut office, mut desk, .. } = festival().await;
    desk.go_offline(&cluster).await;
    let moved = desk.ask(transfer(2, "Grace")).await;
    desk.ask(transfer(1, "Alan")).await;
    desk.ask(about("refund", json!({ "lines": ["Alan"] }))).await;
    office.ask(about("refund", json!({ "lines": ["1"] }))).await;
    office.sell("2", &[line("1B", 60)]).await;
    desk.go_online(&cluster, &[1, 2, 3]).await;
    meet([&mut office]).await;
    assert_eq!(verdict(&mut office, &moved["codes"][0]).await, "void");
    assert_has(&ledger(&mut office).await, json!({ "balance": -43, "overpaid": 50 }));
    until_alarms(&cluster, 1, "credited 0.50 too much").await;
}

#[tokio::test]
async fn of_two_transfers_that_cross_one_stands() {
    let Festival { cluster, mut office, mut desk, .. } = festival().await;
    desk.go_offline(&cluster).await;
    let (lesser, greater) = (desk.ask(transfer(2, "Alan")).await, office.ask(transfer(2, "Grace")).await);
    desk.go_online(&cluster, &[1, 2, 3]).await;
    meet([&mut office, &mut desk]).await;
    assert_eq!(verdict(&mut office, &greater["codes"][0]).await, "void");
    assert_eq!(verdict(&mut office, &lesser["codes"][0]).await, "admitted");
    assert_eq!(office.ask(about("order", json!({}))).await, desk.ask(about("order", json!({}))).await);
    until_alarms(&cluster, 1, "Nothing was paid twice").await;
}

#[tokio::test]
async fn an_order_is_found_by_part_of_a_name_with_or_without_an_index() {
    let Festival { cluster, mut office, mut desk, .. } = festival().await;
    for (id, name) in [("sat/main/1", "Ada Mullen"), ("sun/main/1", "Bo"), ("fri/bar/9", "Cy Mull")] {
        let beer = json!([{ "item": "beer", "price": 5, "unlimited": true }]);
        office.ask(json!({ "op": "sell", "sale": format!("north/{id}"), "lines": beer, "customer": { "name": name } })).await;
    }
    let mut far = Staff::join_as(&cluster, "far", south(), "supervisor").await;
    office.ask(json!({ "op": "watch", "prefix": "order/" })).await;
    let find = |text: &str, more| merged(json!({ "op": "find_orders", "text": text, "site": "north" }), more);
    assert_has(&office.ask(find("hopper", json!({}))).await, json!({ "orders": [] }));
    desk.ask(about("transfer", json!({ "to": { "name": "Grace Hopper" } }))).await;
    meet([&mut office, &mut desk, &mut far]).await;
    office.go_offline(&cluster).await;
    for staff in [&mut office, &mut desk, &mut far] {
        for (text, more, sales) in [
            ("MULL", json!({}), &["fri/bar/9", "fri/main/1", "sat/main/1"][..]),
            ("mull", json!({ "days": ["sun", "fri"] }), &["fri/bar/9", "fri/main/1"]),
            ("u7.7@ zoe", json!({}), &["fri/main/1"]),
            ("hopper", json!({}), &["fri/main/1"]),
            ("ada zoe", json!({}), &[]),
        ] {
            let orders = Value::from_iter(sales.iter().map(|id| json!({ "sale": format!("north/{id}") })));
            assert_has(&staff.ask(find(text, more)).await, json!({ "orders": orders, "more": false }));
        }
        assert_has(
            &staff.ask(find("mull", json!({ "limit": 2 }))).await,
            json!({ "orders": [{}, {}], "more": true }),
        );
        for request in
            [find(" ", json!({})), find("a", json!({ "limit": 0 })), find(&"a".repeat(257), json!({}))]
        {
            assert_eq!(staff.error(request).await, "bad_request");
        }
    }
    desk.go_offline(&cluster).await;
    assert_eq!(desk.error(find("mull", json!({}))).await, "unavailable", "it has only Friday's");
}

#[tokio::test]
async fn a_cashier_voids_only_its_own_last_sale_and_needs_no_network() {
    let Festival { cluster, mut office, .. } = festival().await;
    let mut cashier = Staff::join_as(&cluster, "cashier", north(), "cashier").await;
    let void = |id| json!({ "op": "void", "sale": sale(id) });
    cashier.sell("2", &[line("2A", 50)]).await;
    meet([&mut cashier, &mut office]).await;
    assert_eq!(cashier.error(json!({ "op": "refund", "sale": sale("2") })).await, "rejected");
    office.ask(json!({ "op": "refund", "sale": sale("2") })).await;
    meet([&mut office, &mut cashier]).await;
    assert_eq!(cashier.error(void("2")).await, "conflict");

    cashier.sell("3", &[line("2B", 50)]).await;
    cashier.hold("2C").await;
    cashier.go_offline(&cluster).await;
    cashier
        .ask(json!({ "op": "sell", "sale": sale("4"), "lines": [line("2C", 70)], "tender": "card" }))
        .await;
    let mut cashier = cashier.restart(&cluster, || {}).await;
    assert_eq!(cashier.ask(void("4")).await["total"], 70);
    for id in ["1", "3", "4"] {
        assert_eq!(cashier.error(void(id)).await, "conflict");
    }
    let sums = json!([{ "tender": "", "total": 100 }, { "tender": "card", "total": 0, "paid_out": 70 }]);
    assert_has(&cashier.ask(json!({ "op": "takings", "day": "fri" })).await, json!({ "takings": sums }));
    cashier.go_online(&cluster, &[1, 2, 3]).await;
    office.sell("5", &[line("2C", 70)]).await;
    assert!(cluster.alarms().await.starts_with("Alarms: 0"));

    let mut till = Staff::join_as(&cluster, "plain", north(), "till").await;
    till.sell("6", &[line("2D", 50)]).await;
    assert!(till.whole_error(void("6")).await["message"].as_str().unwrap().contains("`cashier`"));
}

#[tokio::test]
async fn a_role_that_may_void_frees_no_other_devices_seat() {
    let Festival { cluster, mut office, .. } = festival().await;
    let request = json!({ "op": "spend", "needs": [{ "item": "arena", "seats": ["2A"] }] });
    let spent = office.until(request, json!({ "outcome": "confirmed" })).await;
    office.sync().await;
    let token = hex::decode(spent["spends"][0]["token"].as_str().unwrap()).unwrap();
    let Spend { mut grant, units, .. } = codec::decode(&token).unwrap();
    let raw = RawDevice::join_as(&cluster, north(), "cashier").await;
    let refusal =
        raw.upload(&cluster, 1, vec![Return::new(grant.clone(), units.clone(), false).refund_edit()]).await;
    assert!(refusal.unwrap_err().contains("may not refund"));

    grant.holder = HolderId::of_life(raw.id, LifeId(1));
    raw.upload(&cluster, 1, vec![Return::new(grant, units, false).refund_edit()]).await.unwrap();
    meet([&mut office]).await;
    // A seam that has acted on this later refund has seen the other.
    office.ask(about("refund", json!({}))).await;
    office.until_stock("north", "arena", json!({ "free": 7, "sold": 1 })).await;
}

#[tokio::test]
async fn the_gateway_finds_transfers_and_voids() {
    let Festival { cluster, mut office, codes, .. } = festival().await;
    let (_gateway, shop) = Gateway::start(&cluster).await;
    let found = shop.post("/v1/orders/search", "-", &json!({ "text": "u7.7@EXAMPLE" })).await.body;
    assert_has(&found, json!({ "orders": [{ "sale": sale("1") }], "more": false }));
    let request = json!({ "sale": sale("1"), "places": [1], "to": { "name": "Grace" } });
    let moved = shop.post("/v1/transfers", "1", &request).await.body;
    assert_eq!(shop.post("/v1/transfers", "1", &request).await.body, moved);
    let path = format!("/v1/orders/{}/codes?line={}", sale("1"), moved["lines"][0]["line"].as_str().unwrap());
    meet([&mut office]).await;
    assert_eq!(verdict(&mut office, &codes[0]).await, "void");
    assert_eq!(verdict(&mut office, &shop.get(&path).await.body["codes"][0]).await, "admitted");

    shop.post("/v1/sales", "2", &json!({ "sale": sale("2"), "lines": [line("2A", 50)] })).await;
    assert_eq!(shop.post("/v1/voids", "3", &json!({ "sale": sale("2") })).await.body["total"], 50);
    assert_eq!(shop.post("/v1/voids", "4", &json!({ "sale": sale("2") })).await.error(), (409, "conflict"));
}

#[tokio::test]
async fn a_pending_sale_is_the_last_until_another_is_made_however_late_it_settles() {
    let Festival { cluster, .. } = festival().await;
    let mut cashier = Staff::join_as(&cluster, "cashier", north(), "cashier").await;
    let ask = |op, id| json!({ "op": op, "sale": sale(id) });
    let beer =
        |id| merged(ask("sell", id), json!({ "lines": [{ "item": "beer", "price": 5, "unlimited": true }] }));
    let seat = |id, seat| merged(ask("sell", id), json!({ "lines": [line(seat, 50)], "pending": true }));
    let confirmed = json!({ "order": { "state": "confirmed" } });
    cashier.ask(json!({ "op": "watch_orders", "day": "fri" })).await;

    cashier.go_offline(&cluster).await;
    cashier.ask(beer("2")).await;
    assert_eq!(cashier.ask(seat("3", "2A")).await["outcome"], "pending");
    for id in ["2", "3"] {
        assert_eq!(cashier.error(ask("void", id)).await, "conflict");
    }
    cashier.go_online(&cluster, &[1, 2, 3]).await;
    cashier.until(ask("order", "3"), confirmed.clone()).await;
    assert_eq!(cashier.error(ask("void", "2")).await, "conflict");
    assert_eq!(cashier.ask(ask("void", "3")).await["total"], 50);

    cashier.go_offline(&cluster).await;
    assert_eq!(cashier.ask(seat("4", "2B")).await["outcome"], "pending");
    cashier.ask(beer("5")).await;
    cashier.go_online(&cluster, &[1, 2, 3]).await;
    cashier.until(ask("order", "4"), confirmed).await;
    assert_eq!(cashier.error(ask("void", "4")).await, "conflict");
    assert_eq!(cashier.ask(ask("void", "5")).await["total"], 5);
}
