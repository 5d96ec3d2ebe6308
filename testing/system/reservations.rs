//! Reserving a basket while its card is charged. All under the shipped roles.

use std::fs;
use std::process::Command;

use nix::sys::signal::Signal;
use seamline_api::show::merged;
use serde_json::{Value, json};

use crate::harness::*;

async fn shop() -> (Cluster, Staff, Staff) {
    let cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let office = Staff::open_shop(&cluster, "office", north()).await;
    let till = Staff::join_as(&cluster, "till", north(), "till").await;
    (cluster, office, till)
}

fn about(op: &str, id: &str) -> Value {
    json!({ "op": op, "sale": sale(id) })
}

fn with_seat(op: &str, id: &str, seat: &str) -> Value {
    merged(about(op, id), json!({ "lines": [line(seat, 50)] }))
}

async fn reserve(till: &mut Staff, id: &str, seat: &str) -> Value {
    till.until(with_seat("reserve", id, seat), json!({ "outcome": "reserved", "total": 50 })).await
}

#[tokio::test]
async fn a_reserved_seat_goes_to_nobody_else_and_is_confirmed_once_despite_kills_and_a_closing() {
    let (cluster, mut office, mut till) = shop().await;
    let reserved = reserve(&mut till, "1", "1A").await;
    let mut till = till.restart(&cluster, || {}).await;
    till.sync().await;
    assert_eq!(till.ask(with_seat("reserve", "1", "1A")).await, reserved);
    for request in [with_seat("reserve", "1", "1B"), with_seat("sell", "1", "1A")] {
        assert_eq!(till.whole_error(request).await["state"], "reserved");
    }
    for staff in [&mut till, &mut office] {
        staff.until(with_seat("sell", "2", "1A"), json!({ "reason": "none_now" })).await;
    }
    assert_eq!(till.error(about("order", "1")).await, "not_found");

    office.ask(json!({ "op": "set_item", "item": "arena", "price": 99, "closed": true })).await;
    fs::write(cluster.path("roles.toml"), "[role.till]\nread = [\"*:catalog/\"]").unwrap();
    cluster.order("set-roles roles.toml").await;
    till.until(json!({ "op": "catalog", "scope": "north" }), json!({ "items": [{ "closed": true }] })).await;
    eventually("the narrow role", async || till.error(about("order", "1")).await == "rejected").await;
    till.go_offline(&cluster).await;
    let confirm = merged(about("confirm", "1"), json!({ "tender": "card", "customer": { "name": "Ada" } }));
    assert_eq!(
        till.error(merged(confirm.clone(), json!({ "cashier": "x".repeat(65) }))).await,
        "bad_request"
    );
    let receipt = till.ask(confirm.clone()).await;
    assert_has(
        &receipt,
        json!({ "outcome": "confirmed", "sale": reserved["sale"], "lines": reserved["lines"] }),
    );
    let mut till = till.restart(&cluster, || {}).await;
    assert_eq!(till.ask(confirm).await, receipt);
    assert_eq!(till.whole_error(about("cancel", "1")).await["state"], "confirmed");
    till.go_online(&cluster, &[1, 2, 3]).await;
    let takings = json!({ "takings": [{ "tender": "card", "payments": 1, "total": 50 }] });
    office.until(json!({ "op": "takings", "site": "north", "day": "fri" }), takings).await;
    assert_eq!(office.ask(about("order", "1")).await["order"]["customer"]["name"], "Ada");
    assert!(cluster.alarms().await.starts_with("Alarms: 0"));
}

#[tokio::test]
async fn a_reservation_that_is_cancelled_or_expires_leaves_nothing() {
    let (_cluster, mut office, mut till) = shop().await;
    let first = reserve(&mut till, "1", "1A").await;
    assert_eq!(till.ask(about("cancel", "1")).await["cancelled"], true);
    assert_eq!(till.ask(about("cancel", "1")).await["cancelled"], false);
    // The whole name of the first names no later reservation under its id.
    reserve(&mut till, "1", "1B").await;
    assert_eq!(till.whole_error(json!({ "op": "confirm", "sale": first["sale"] })).await["state"], "ended");
    assert_eq!(till.ask(json!({ "op": "cancel", "sale": first["sale"] })).await["cancelled"], false);
    assert_eq!(till.ask(about("cancel", "1")).await["cancelled"], true);

    let lasting = |lasts_ms: u32| merged(with_seat("reserve", "2", "1C"), json!({ "lasts_ms": lasts_ms }));
    for request in [lasting(0), lasting(u32::MAX), merged(lasting(5), json!({ "pending": true }))] {
        assert_eq!(till.error(request).await, "bad_request");
    }
    till.until(lasting(300), json!({ "outcome": "reserved" })).await;
    for seat in ["1A", "1B", "1C"] {
        office.hold(seat).await;
    }
    assert_eq!(till.whole_error(about("confirm", "2")).await["state"], "ended");
    assert_eq!(till.ask(json!({ "op": "reservations" })).await["reservations"], json!([]));
    assert_eq!(
        office.ask(json!({ "op": "audit", "day": "fri", "detached": true })).await["sales"],
        json!([])
    );
}

#[tokio::test]
async fn a_revoked_till_says_that_it_cannot_confirm() {
    let (cluster, _office, mut till) = shop().await;
    reserve(&mut till, "1", "1A").await;
    cluster.order("revoke till").await;
    till.until(json!({ "op": "status" }), json!({ "barred": "revoked" })).await;
    let error = till.whole_error(about("confirm", "1")).await;
    assert!(error["code"] == "rejected" && error["message"].as_str().unwrap().contains("revoked"), "{error}");
    assert_eq!(till.ask(about("cancel", "1")).await["cancelled"], true);
}

#[tokio::test]
async fn the_gateways_reservations_outlive_its_restart_and_each_seat_goes_to_one_of_a_crowd() {
    let (cluster, mut office, _till) = shop().await;
    let (gateway, shop) = Gateway::start(&cluster).await;
    let try_one = async |id: u32| {
        let basket = json!({ "sale": sale(&id.to_string()), "lines": [{ "item": "arena", "price": 50 }] });
        shop.post("/v1/reservations", "-", &basket).await
    };
    let mut winners = Vec::new();
    eventually("all eight seats", async || {
        winners = futures::future::join_all((0..30).map(&try_one)).await;
        winners.retain(|answer| answer.status == 201);
        winners.len() >= 8
    })
    .await;
    let _gateway = gateway.restart(&cluster, Signal::SIGTERM, async {}).await;
    eventually("the gateway", async || {
        shop.get("/v1/reservations").await.body["reservations"].as_array().unwrap().len() == 8
    })
    .await;
    for (index, winner) in winners.iter().enumerate() {
        let name = json!({ "sale": winner.body["sale"] });
        if index < 3 {
            assert_eq!(shop.post("/v1/reservations/cancellations", "-", &name).await.body["cancelled"], true);
        }
        let first = shop.post("/v1/reservations/confirmations", &format!("a{index}"), &name).await;
        let second = shop.post("/v1/reservations/confirmations", &format!("b{index}"), &name).await;
        assert_eq!(first.body, second.body);
        let ended = json!({ "error": { "code": "conflict", "state": "ended" } });
        assert_has(&first.body, if index < 3 { ended } else { json!({ "lines": winner.body["lines"] }) });
    }
    office.until_stock("north", "arena", json!({ "sold": 5, "free": 3 })).await;
}

#[tokio::test]
async fn a_till_that_has_forgotten_the_day_never_says_that_its_sale_has_ended() {
    let (_cluster, _office, mut till) = shop().await;
    reserve(&mut till, "1", "1A").await;
    till.ask(about("confirm", "1")).await;
    till.until(json!({ "op": "sync", "every_host": true }), json!({})).await;
    till.ask(json!({ "op": "forget_day", "day": "fri" })).await;
    assert_eq!(till.whole_error(about("confirm", "1")).await["state"], "confirmed");

    till.ask(json!({ "op": "set_offline", "offline": true })).await;
    till.until(json!({ "op": "status" }), json!({ "server": null })).await;
    for op in ["confirm", "cancel"] {
        assert_eq!(till.error(about(op, "1")).await, "unavailable");
    }
}

#[tokio::test]
async fn a_restored_till_never_says_that_a_sale_which_stands_has_ended() {
    let (mut cluster, _office, mut till) = shop().await;
    let (data, copy) = (cluster.path("till"), cluster.path("copy"));
    reserve(&mut till, "1", "1A").await;
    let back_up = || assert!(Command::new("cp").arg("-r").args([&data, &copy]).status().unwrap().success());
    let mut till = till.restart(&cluster, back_up).await;
    reserve(&mut till, "2", "1B").await;
    let confirm_unsold = json!({ "op": "confirm", "sale": reserve(&mut till, "3", "1C").await["sale"] });
    for id in ["1", "2"] {
        till.ask(about("confirm", id)).await;
    }
    till.until(json!({ "op": "sync", "every_host": true }), json!({})).await;
    let restore = || {
        fs::remove_dir_all(&data).unwrap();
        fs::rename(&copy, &data).unwrap();
    };
    let mut till = till.restart(&cluster, restore).await;
    let requests = [about("confirm", "1"), about("confirm", "2"), about("cancel", "1"), about("cancel", "2")];

    // Only the first run finds the restore, and the second must not be any surer for that.
    for (is_first_run, state_of_unsold) in [(true, "lost"), (false, "ended")] {
        till.ask(json!({ "op": "set_offline", "offline": true })).await;
        till.until(json!({ "op": "status" }), json!({ "server": null })).await;
        assert_eq!(till.event(json!({ "event": "ready" })).await["restored"], is_first_run);
        for request in &requests {
            assert_eq!(till.error(request.clone()).await, "unavailable");
        }
        till.ask(json!({ "op": "set_offline", "offline": false })).await;
        till.until(json!({ "op": "sync", "every_host": true }), json!({})).await;
        for request in &requests {
            assert_eq!(till.whole_error(request.clone()).await["state"], "confirmed");
        }
        assert_eq!(till.whole_error(confirm_unsold.clone()).await["state"], state_of_unsold);
        // Its role cannot tell whether it has a namesake, whose reservation this may be.
        assert_eq!(till.whole_error(about("confirm", "3")).await["state"], "in_doubt");
        till = till.restart(&cluster, || {}).await;
    }

    // The host that is down may be the only one to have a sale.
    cluster.kill(2).await;
    till.sync().await;
    assert_eq!(till.whole_error(about("confirm", "2")).await["state"], "confirmed");
    assert_eq!(till.error(confirm_unsold).await, "unavailable");
}
