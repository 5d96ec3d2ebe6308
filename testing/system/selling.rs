//! The answers at the till, through `seamline device --json`.

use std::fs;

use seamline_device::{Device, Options};
use serde_json::{Value, json};

use crate::harness::*;

const ALL: &[u16] = &[1, 2, 3];

fn sell(id: &str, lines: &[Value]) -> Value {
    json!({ "op": "sell", "sale": sale(id), "lines": lines })
}

fn sell_or_pend(id: &str, seat: &str) -> Value {
    json!({ "op": "sell", "sale": sale(id), "lines": [line(seat, 100)], "pending": true })
}

fn shirts(count: u64) -> Value {
    json!({ "scope": "tour", "item": "shirt", "count": count, "price": 15 })
}

fn refused(reason: &str) -> Value {
    json!({ "outcome": "refused", "reason": reason })
}

/// Copies a stopped device's files. Its witness is elsewhere.
pub fn copy_directory(cluster: &Cluster, from: &str, to: &str) {
    fs::remove_dir_all(cluster.path(to)).ok();
    fs::create_dir(cluster.path(to)).unwrap();
    for file in fs::read_dir(cluster.path(from)).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), cluster.path(to).join(file.file_name())).unwrap();
    }
}

fn shirt_for_ticket() -> Value {
    let mut shirt = shirts(1);
    shirt["admits"] = false.into();
    shirt
}

#[tokio::test]
async fn a_basket_across_two_seams_has_one_outcome() {
    let cluster = Cluster::start(3).await;
    let mut till = Staff::open_shop(&cluster, "till", north()).await;
    till.until(sell("s", &[line("1A", 100), shirts(11)]), json!({ "reason": "none_now", "index": 1 })).await;
    till.until_stock("north", "arena", json!({ "free": 8 })).await;
    assert_eq!(till.error(json!({ "op": "order", "sale": sale("s") })).await, "not_found");

    let sold = till.sell("s", &[json!({ "item": "arena", "together": 4, "price": 100 }), shirts(2)]).await;
    assert_has(
        &sold,
        json!({ "total": 430, "lines": [{ "line": "1", "count": 4 }, { "line": "2", "scope": "tour", "count": 2 }] }),
    );
    till.sync().await;
    till.event(json!({ "event": "received" })).await;
    let audit = till.until(json!({ "op": "audit", "day": "fri", "detached": true }), json!({})).await;
    let book = json!({ "lines": [{ "seats": sold["lines"][0]["seats"] }, { "item": "shirt" }] });
    assert_has(
        &audit["sales"],
        json!([{ "order": book, "stock": book, "gate": book, "ledger": { "balance": 430 } }]),
    );

    let refund = json!({ "op": "refund", "sale": sale("s"), "lines": ["2"] });
    assert_has(&till.ask(refund.clone()).await, json!({ "total": 30 }));
    assert_eq!(till.error(refund).await, "conflict");
    till.until_stock("tour", "shirt", json!({ "stock": 10, "sold": 0 })).await;
    till.until_stock("north", "arena", json!({ "stock": 8, "sold": 4 })).await;
}

#[tokio::test]
async fn a_sale_says_whether_it_waited_for_a_grant() {
    let cluster = Cluster::start(3).await;
    let mut till = Staff::open_shop(&cluster, "till", north()).await;
    till.until(json!({ "op": "hold", "item": "arena", "seats": ["1A"] }), json!({ "outcome": "held" })).await;
    assert_has(&till.sell("held", &[line("1A", 100)]).await, json!({ "claimed": false }));
    assert_has(&till.sell("claimed", &[line("1B", 100)]).await, json!({ "claimed": true }));
}

#[tokio::test]
async fn only_a_valid_line_that_admits_gets_its_holder_in() {
    let cluster = Cluster::start(3).await;
    let mut till = Staff::open_shop(&cluster, "till", north()).await;
    till.until(json!({ "op": "create_items", "items": [{ "item": "pass", "count": 10 }] }), json!({})).await;
    let pass = json!({ "item": "pass", "price": 100, "admits": true });
    till.sell("shirt", &[shirts(1)]).await;
    till.sell("seat", &[line("1A", 100), shirts(1)]).await;
    for id in ["pass", "refunded", "exchanged"] {
        till.sell(id, &[pass.clone(), shirts(1)]).await;
    }
    till.ask(json!({ "op": "refund", "sale": sale("refunded"), "lines": ["1"] })).await;
    let exchange =
        json!({ "op": "upgrade", "sale": sale("exchanged"), "line": "1", "to": shirt_for_ticket() });
    till.until(exchange, json!({ "outcome": "confirmed" })).await;

    for (ids, verdict) in [(&["seat", "pass"][..], "admitted"), (&["shirt", "refunded", "exchanged"], "void")]
    {
        for id in ids {
            assert_eq!(till.ask(json!({ "op": "scan", "sale": sale(id) })).await["verdict"], verdict, "{id}");
        }
    }
}

#[tokio::test]
async fn each_refusal_says_why() {
    let cluster = Cluster::start(3).await;
    let (mut ada, mut ben) =
        tokio::join!(Staff::open_shop(&cluster, "ada", north()), Staff::join(&cluster, "ben", north()));
    ada.sell("s", &[line("1A", 100), shirts(10)]).await;
    ada.hold("1B").await;
    ada.sync().await;
    ada.go_offline(&cluster).await;

    let cases = [
        (shirts(1), "sold_out"),
        (line("1A", 100), "seat_taken"),
        (line("1B", 100), "none_now"),
        (line("9Z", 100), "unknown_seat"),
        (json!({ "item": "cap", "price": 1 }), "unknown_item"),
    ];
    for (line, reason) in cases {
        ben.until(sell("t", &[line]), refused(reason)).await;
    }
    assert_has(&ada.ask(sell("t", &[line("1C", 100)])).await, refused("offline"));
    ben.until_stock(
        "north",
        "arena",
        json!({ "free": 6, "held": 1, "sold": 1, "holders": [{ "name": "ada" }] }),
    )
    .await;

    // An upgrade that is refused leaves the old seat.
    ben.until(json!({ "op": "upgrade", "sale": sale("s"), "to": line("1B", 200) }), refused("none_now"))
        .await;
    let order = ben.ask(json!({ "op": "order", "sale": sale("s") })).await;
    assert_has(&order["order"]["lines"], json!([{ "ended": false }, { "ended": false }]));
}

#[tokio::test]
async fn a_doomed_basket_claims_nothing_else_and_its_till_is_told_when_to_offer_the_line_again() {
    let cluster = Cluster::start(3).await;
    let (mut ada, mut ben) =
        tokio::join!(Staff::open_shop(&cluster, "ada", north()), Staff::join(&cluster, "ben", north()));
    // A till offers everything again when it changes server, as Ben would when the lead host settles.
    ben.go_online(&cluster, &[1]).await;
    ada.sell("s", &[line("1A", 100)]).await;
    ada.sync().await;
    ben.until_stock("north", "arena", json!({ "sold": 1 })).await;

    // Ben's server has not refused this item yet, so the first time it goes by its cut.
    for _ in 0..2 {
        let answer = ben.ask(sell("t", &[shirts(1), line("1A", 100)])).await;
        assert_has(&answer, json!({ "outcome": "refused", "index": 1 }));
    }
    let seat = json!({ "scope": "north", "item": "arena", "seats": ["1A"] });
    assert_eq!(ben.ask(json!({ "op": "shortages" })).await["shortages"], json!([seat]));
    ben.sync().await;
    assert_eq!(ben.events_like(&json!({ "event": "received" })), 0, "it had a shirt to hand back");

    ada.ask(json!({ "op": "refund", "sale": sale("s") })).await;
    ben.event(json!({ "event": "offer_again", "item": "arena", "seats": ["1A"] })).await;
    assert_has(&ben.ask(sell("t", &[shirts(1), line("1A", 100)])).await, json!({ "outcome": "confirmed" }));
}

#[tokio::test]
async fn a_name_sells_once_even_in_a_stall_that_is_not_watched() {
    let cluster = Cluster::start(3).await;
    let mut till = Staff::open_shop(&cluster, "till", north()).await;
    let requests = ["north/fri/main/s", "north/fri/web/s"]
        .map(|sale| json!({ "op": "sell", "sale": sale, "lines": [shirts(1)] }));
    for request in &requests {
        till.until(request.clone(), json!({ "outcome": "confirmed" })).await;
    }
    till.sync().await;
    let mut till = till.restart(&cluster, || ()).await;
    for request in requests {
        assert_eq!(till.error(request).await, "conflict");
    }
    till.ask(json!({ "op": "forget_day", "day": "fri" })).await;
    assert_eq!(
        till.error(json!({ "op": "read", "prefixes": [{ "prefix": "order/fri/main/" }] })).await,
        "not_held"
    );
}

#[tokio::test]
async fn a_pass_for_another_site_is_admitted_upgraded_and_refunded_there() {
    let cluster = Cluster::start(6).await;
    let (mut north, mut south) =
        tokio::join!(Staff::open_shop(&cluster, "ada", north()), Staff::join(&cluster, "ben", south()));
    let pass = json!({ "op": "sell", "sale": sale("s"), "lines": [line("1A", 100)], "gate_site": "south", "customer": { "name": "Cleo" } });
    north.until(pass, json!({ "outcome": "confirmed" })).await;
    south.event(json!({ "event": "gate", "sold": [sale("s")] })).await;
    let scan = json!({ "op": "scan", "sale": sale("s") });
    assert_has(&north.ask(scan.clone()).await, json!({ "verdict": "unknown" }));
    assert_has(&south.ask(scan).await, json!({ "verdict": "admitted" }));

    south
        .until(
            json!({ "op": "upgrade", "sale": sale("s"), "to": shirt_for_ticket(), "new_line": "u" }),
            json!({ "total": -85 }),
        )
        .await;
    south
        .until(
            json!({ "op": "refund", "sale": sale("s") }),
            json!({ "total": 15, "lines": [{ "line": "u" }] }),
        )
        .await;
    let order = json!({ "customer": { "name": "Cleo" }, "lines": [{ "ended": true }, { "ended": true }] });
    north.until(json!({ "op": "order", "sale": sale("s") }), json!({ "order": order })).await;
    north.until_stock("north", "arena", json!({ "free": 8 })).await;
    north.until_stock("tour", "shirt", json!({ "sold": 0 })).await;
}

#[tokio::test]
async fn pending_sales_survive_a_restart_and_settle_once() {
    let cluster = Cluster::start(3).await;
    let (mut ada, mut ben) =
        tokio::join!(Staff::open_shop(&cluster, "ada", north()), Staff::join(&cluster, "ben", north()));
    ben.sell("taken", &[line("1B", 100)]).await;
    ada.go_offline(&cluster).await;
    for (id, seat) in [("won", "1A"), ("lost", "1B")] {
        assert_has(&ada.ask(sell_or_pend(id, seat)).await, json!({ "outcome": "pending" }));
    }
    let mut ada = ada.restart(&cluster, || ()).await;
    assert_has(
        &ada.ask(json!({ "op": "order", "sale": sale("won") })).await,
        json!({ "order": { "state": "pending" } }),
    );
    assert_has(&ada.ask(json!({ "op": "scan", "sale": sale("won") })).await, json!({ "verdict": "unknown" }));
    assert_eq!(ada.error(json!({ "op": "refund", "sale": sale("won") })).await, "conflict");

    ada.go_online(&cluster, ALL).await;
    ada.event(json!({ "event": "settled", "sale": sale("won"), "outcome": "confirmed", "total": 100 })).await;
    ada.event(json!({ "event": "settled", "sale": sale("lost"), "outcome": "declined" })).await;
    let mut ada = ada.restart(&cluster, || ()).await;
    ada.sync().await;
    assert_has(&ada.ask(json!({ "op": "status" })).await, json!({ "pending": 0 }));
    assert_eq!(ada.events_like(&json!({ "event": "settled" })), 0);
    ben.until(json!({ "op": "order", "sale": sale("lost") }), json!({ "order": { "state": "declined" } }))
        .await;
    ben.until(json!({ "op": "scan", "sale": sale("won") }), json!({ "verdict": "admitted" })).await;
    ben.until_stock("north", "arena", json!({ "free": 6, "sold": 2 })).await;
}

#[tokio::test]
async fn a_restored_database_sells_nothing_twice_and_revokes_nothing() {
    let cluster = Cluster::start(3).await;
    let mut till = Staff::open_shop(&cluster, "till", north()).await;
    till.hold("1A").await;
    till.go_offline(&cluster).await;
    till.ask(sell_or_pend("waiting", "1B")).await;
    let mut till = till.restart(&cluster, || copy_directory(&cluster, "till", "backup")).await;

    till.sell("s", &[line("1A", 100)]).await;
    till.go_online(&cluster, ALL).await;
    till.event(json!({ "event": "settled", "outcome": "confirmed" })).await;
    till.sync().await;
    till.go_offline(&cluster).await;

    let mut till = till.restart(&cluster, || copy_directory(&cluster, "backup", "till")).await;
    till.event(json!({ "event": "ready", "restored": true })).await;
    assert_has(&till.ask(sell("t", &[line("1A", 100)])).await, json!({ "outcome": "refused" }));
    till.go_online(&cluster, ALL).await;
    till.until(json!({ "op": "status" }), json!({ "pending": 0, "synced": true })).await;
    assert_has(
        &till.ask(json!({ "op": "order", "sale": sale("waiting") })).await,
        json!({ "order": { "state": "confirmed" } }),
    );
    till.until_stock("north", "arena", json!({ "free": 6, "sold": 2, "alarms": [] })).await;
}

#[tokio::test]
async fn with_a_seam_down_held_rights_sell_and_edits_spread_wherever_two_servers_meet() {
    // `tour`'s voters are 1, 2 and 3, and so are `north`'s. Server 4 is the only other one.
    let mut cluster = Cluster::start(4).await;
    let (mut till, mut gate) =
        tokio::join!(Staff::open_shop(&cluster, "till", north()), Staff::join(&cluster, "gate", south()));
    till.hold("1A").await;
    cluster.kill(2).await;
    cluster.kill(3).await;
    tokio::join!(till.go_online(&cluster, &[1]), gate.go_online(&cluster, &[4]));

    let pass = |id, seat| json!({ "op": "sell", "sale": sale(id), "lines": [line(seat, 100)], "gate_site": "south", "wait_ms": 300, "pending": true });
    assert_has(&till.ask(pass("held", "1A")).await, json!({ "outcome": "confirmed" }));
    assert_has(&till.ask(pass("waiting", "1B")).await, json!({ "outcome": "pending" }));
    till.until(
        json!({ "op": "sell", "sale": sale("t"), "lines": [shirts(1)], "wait_ms": 300 }),
        refused("unavailable"),
    )
    .await;
    gate.event(json!({ "event": "gate", "sold": [sale("held")] })).await;
    gate.ask(json!({ "op": "note", "sale": sale("held"), "note": "n", "text": "arrived" })).await;
    till.event(json!({ "event": "orders", "notes": [[sale("held"), "n"]] })).await;

    cluster.restart(2);
    cluster.restart(3);
    gate.event(json!({ "event": "gate", "sold": [sale("waiting")] })).await;
}

/// Tests wait for a refusal with `until`, so it must not pass over a sale on the way.
#[tokio::test]
#[should_panic(expected = "and not")]
async fn the_harness_fails_on_a_sale_that_it_was_not_waiting_for() {
    let cluster = Cluster::start(3).await;
    let mut till = Staff::open_shop(&cluster, "till", north()).await;
    let spend = json!({ "op": "spend", "needs": [{ "scope": "tour", "item": "shirt", "count": 10 }] });
    till.until(spend, json!({ "reason": "sold_out" })).await;
}

#[tokio::test]
async fn a_pending_sale_that_cannot_be_written_ends_and_frees_its_seat() {
    let cluster = Cluster::start(3).await;
    let mut other = Staff::open_shop(&cluster, "other", north()).await;
    let mut till = Staff::join(&cluster, "till", north()).await;
    till.ask(json!({ "op": "watch", "prefix": "locker" })).await;
    till.go_offline(&cluster).await;
    let (needs, edits) =
        (json!([{ "item": "arena", "seats": ["1A"] }]), json!([{ "set": "locker/1", "value": "Ada" }]));
    let answer = till.ask(json!({ "op": "spend", "needs": needs, "edits": edits, "pending": true })).await;
    assert_eq!(answer["outcome"], "pending");
    other.ask(json!({ "op": "commit", "edits": [{ "add": "locker/1", "amount": 1 }] })).await;
    other.sync().await;

    till.go_online(&cluster, &[1, 2, 3]).await;
    till.event(json!({ "event": "settled", "outcome": "declined", "reason": "unwritable" })).await;
    other.sell("after", &[line("1A", 10)]).await;
}

#[tokio::test]
async fn another_till_can_close_the_pending_sales_of_a_lost_one_but_never_undo_a_confirmation() {
    let cluster = Cluster::start(3).await;
    let mut office = Staff::open_shop(&cluster, "office", north()).await;
    let token = cluster.token("lost", north()).await;
    let lost = cluster.bare_device("lost", token).await;
    cluster.let_reach(&lost, &[]);
    eventually("the till to be offline", async || lost.status().unwrap().server.is_none()).await;
    lost.close().await;
    let mut till = Staff::reopen(&cluster, "lost").await;
    till.ask(json!({ "op": "sell", "sale": sale("left"), "lines": [line("1A", 10)], "pending": true })).await;
    till.stop().await;
    // An app that uploads, and never settles.
    let lost =
        Device::open(Options::new(cluster.path("lost")).witness(cluster.path("lost.witness"))).await.unwrap();
    in_time("a sync", lost.sync()).await.unwrap();
    lost.close().await;

    let (order, abandon) =
        (json!({ "op": "order", "sale": sale("left") }), json!({ "op": "abandon", "sale": sale("left") }));
    office.until(order.clone(), json!({ "order": { "state": "pending" } })).await;
    office.ask(abandon.clone()).await;
    office.until(order.clone(), json!({ "order": { "state": "declined", "reason": "abandoned" } })).await;

    cluster.let_name_reach("lost", &[1, 2, 3]);
    let mut found = Staff::reopen(&cluster, "lost").await;
    assert_has(&found.event(json!({ "event": "settled" })).await, json!({ "outcome": "confirmed" }));
    office.until(order, json!({ "order": { "state": "confirmed" } })).await;
    assert_eq!(office.error(abandon).await, "bad_request");
}

/// A till that is offline, and restored from a copy with a pending sale. If `servers` are given, it settled that there.
async fn restored_with_a_pending_sale(cluster: &Cluster, mut till: Staff, servers: &[u16]) -> Staff {
    till.go_offline(cluster).await;
    assert_has(&till.ask(sell_or_pend("waiting", "1B")).await, json!({ "outcome": "pending" }));
    let mut till = till.restart(cluster, || copy_directory(cluster, "till", "backup")).await;
    assert_has(&till.ask(sell("s", &[line("1A", 100)])).await, json!({ "outcome": "confirmed" }));
    if !servers.is_empty() {
        till.go_online(cluster, servers).await;
        till.event(json!({ "event": "settled", "outcome": "confirmed" })).await;
        till.sync().await;
        till.go_offline(cluster).await;
    }
    let mut till = till.restart(cluster, || copy_directory(cluster, "backup", "till")).await;
    till.event(json!({ "event": "ready", "restored": true })).await;
    till
}

#[tokio::test]
async fn a_restored_copys_pending_sale_ends_once_a_dead_host_is_replaced() {
    let mut cluster = Cluster::start(4).await;
    let mut till = Staff::open_shop(&cluster, "till", north()).await;
    till.hold("1A").await;
    let mut till = restored_with_a_pending_sale(&cluster, till, &[]).await;
    cluster.kill(3).await;
    till.go_online(&cluster, &[1]).await;
    assert_has(&till.ask(json!({ "op": "status" })).await, json!({ "pending": 1 }));
    cluster.order("replace 3").await;
    till.event(json!({ "event": "settled", "outcome": "declined" })).await;
}

#[tokio::test]
async fn a_restored_copy_declines_nothing_that_was_confirmed_across_a_partition() {
    let cluster = Cluster::start(4).await;
    let mut till = Staff::open_shop(&cluster, "till", north()).await;
    till.hold("1A").await;
    till.go_offline(&cluster).await;
    // Either side must have all that the till has seen, or it would not serve it.
    let courier = cluster.device("courier", north()).await;
    for server in [1, 2, 3, 1, 2] {
        cluster.move_to(&courier, server).await;
        in_time("a sync", courier.sync()).await.unwrap();
    }
    cluster.set_linked(&[1, 4], &[2, 3], false);
    let mut till = restored_with_a_pending_sale(&cluster, till, &[2, 3]).await;
    till.go_online(&cluster, &[1]).await;
    cluster.set_linked(&[1, 4], &[2, 3], true);
    till.until(json!({ "op": "status" }), json!({ "pending": 0 })).await;
    assert_eq!(till.events_like(&json!({ "event": "settled" })), 0);
}
