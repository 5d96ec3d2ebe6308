//! `seamline gateway` lets in only its callers, and carries out each of their requests once.

use std::collections::BTreeSet;
use std::fs;

use futures::future::join_all;
use nix::sys::signal::Signal;
use reqwest::Method;
use serde_json::{Value, json};

use crate::harness::*;

fn seat(id: &str, seat: &str) -> Value {
    json!({ "sale": sale(id), "lines": [line(seat, 4500)] })
}

fn shirt(id: &str) -> Value {
    json!({ "sale": sale(id), "lines": [{ "scope": "tour", "item": "shirt", "price": 2000 }] })
}

#[tokio::test]
async fn a_stranger_or_a_bad_request_gets_a_clear_error_and_changes_nothing() {
    let cluster = Cluster::start(3).await;
    let mut staff = Staff::open_shop(&cluster, "manager", north()).await;
    let (_gateway, shop) = Gateway::start(&cluster).await;
    shop.post("/v1/sales", "first", &seat("s1", "1A")).await;
    eventually("the sale to be read", async || shop.get("/v1/rows").await.body["rows"] != json!([])).await;
    let before = shop.get("/v1/rows").await.body;

    let description = Answer::to(shop.stranger(Method::GET, "/openapi.json")).await.unwrap().body;
    for (path, methods) in description["paths"].as_object().unwrap() {
        let method = if methods["post"].is_object() { Method::POST } else { Method::GET };
        let body = if path == "/v1/refunds" { json!({ "sale": sale("s1") }) } else { seat("s2", "1B") };
        let request = || Shop::keyed(shop.stranger(method.clone(), path), "second", &body);
        for (request, advice) in
            [(request(), "Authorization"), (request().bearer_auth("guess"), "not one of")]
        {
            let answer = Answer::to(request).await.unwrap();
            assert_eq!(answer.error(), (401, "unauthorized"), "{path}");
            assert!(answer.body["error"]["message"].as_str().unwrap().contains(advice));
        }
    }

    let with = |field: &str, value: Value| {
        let mut body = seat("s2", "1B");
        body[field] = value;
        body.to_string()
    };
    for (key, body, status) in [
        ("", with("wait_ms", json!(0)), 400),
        ("second", "{".to_owned(), 400),
        ("second", with("colour", json!("red")), 400),
        ("second", with("pending", json!(true)), 400),
        ("second", with("sale", json!("south/fri/main/s2")), 400),
        ("second", with("sale", json!(sale("s1"))), 409),
        ("second", with("customer", json!({ "name": "x".repeat(64 << 10) })), 413),
    ] {
        assert_eq!(shop.post_once("/v1/sales", key, &body).await.status, status, "{body:.200}");
    }
    assert_eq!(shop.get("/v1/orders/north/fri/main/s2").await.error(), (404, "not_found"));
    assert_eq!(shop.get("/v1/rows").await.body, before);
    staff.until_stock("north", "arena", json!({ "sold": 1, "free": 7 })).await;
    assert_has(&shop.get("/v1/stock?item=arena").await.body, json!({ "items": [{ "stock": 8 }] }));
}

#[tokio::test]
async fn a_key_has_one_answer_whatever_happens_to_the_gateway() {
    let cluster = Cluster::start(3).await;
    let mut staff = Staff::open_shop(&cluster, "manager", north()).await;
    let (mut gateway, shop) = Gateway::start(&cluster).await;

    let body = shirt("s1");
    let answers = join_all((0..20).map(|_| shop.post("/v1/sales", "shirt", &body))).await;
    let sold = answers[0].body.clone();
    assert_has(&sold, json!({ "outcome": "confirmed", "total": 2000 }));
    assert!(answers.iter().all(|answer| answer.body == sold));
    assert!(answers.iter().filter(|answer| !answer.is_replay).count() <= 1);

    // A refusal stands too, although the seat is free again by the time of the retry.
    staff.sell("other", &[line("1A", 4500)]).await;
    staff.sync().await;
    let refused = shop.post("/v1/sales", "seat", &seat("s2", "1A")).await.body;
    assert_has(&refused, json!({ "outcome": "refused" }));
    staff.ask(json!({ "op": "refund", "sale": sale("other") })).await;
    staff.until_stock("north", "arena", json!({ "free": 8 })).await;

    // With an empty disk it learns its keys from whichever server it reaches.
    for server in 1..=3 {
        staff.go_offline(&cluster).await;
        staff.go_online(&cluster, &[server]).await;
        let keys = ["gateway/web/seat", "gateway/web/shirt"];
        staff.until(json!({ "op": "fetch", "keys": keys }), json!({ "rows": [{}, {}] })).await;
    }
    for (signal, loses_its_disk) in
        [(Signal::SIGTERM, false), (Signal::SIGKILL, false), (Signal::SIGKILL, true)]
    {
        let meanwhile = async {
            if loses_its_disk {
                fs::remove_dir_all(cluster.path("web")).unwrap();
            }
        };
        gateway = gateway.restart(&cluster, signal, meanwhile).await;
        let again = shop.post("/v1/sales", "shirt", &body).await;
        assert!(again.is_replay && again.body == sold, "{again:?}");
        assert_eq!(shop.post("/v1/sales", "seat", &seat("s2", "1A")).await.body, refused);
        assert_eq!(shop.post("/v1/sales", "shirt", &shirt("s3")).await.error(), (422, "key_reused"));
        let refund = json!({ "sale": sale("s1") });
        assert_eq!(shop.post("/v1/refunds", "shirt", &refund).await.error(), (422, "key_reused"));
    }
    staff.until_stock("tour", "shirt", json!({ "sold": 1 })).await;
    staff.until_stock("north", "arena", json!({ "sold": 0 })).await;
}

#[tokio::test]
async fn stock_is_changed_once_for_each_key_and_only_if_the_role_allows() {
    let cluster = Cluster::start(3).await;
    let mut staff = Staff::open_shop(&cluster, "manager", north()).await;
    let (gateway, shop) = Gateway::start(&cluster).await;
    staff.ask(json!({ "op": "create_items", "items": [{ "item": "mug", "count": 1 }] })).await;
    let add = |count| json!({ "items": [{ "item": "mug", "count": count }] });
    assert_eq!(shop.post("/v1/stock/additions", "early", &add(100)).await.error(), (422, "rejected"));

    let roles = fs::read_to_string(cluster.path("roles.toml")).unwrap();
    let roles = roles.replace("[role.gateway]", "[role.gateway]\nchange_stock = true");
    fs::write(cluster.path("roles.toml"), roles).unwrap();
    cluster.order("set-roles roles.toml").await;
    let is_added = async || shop.post("/v1/stock/additions", "note-17", &add(100)).await.status == 200;
    eventually("the new role to arrive", is_added).await;
    let _gateway = gateway.restart(&cluster, Signal::SIGKILL, async {}).await;
    eventually("the same answer", is_added).await;
    assert_eq!(shop.post("/v1/stock/additions", "note-17", &add(7)).await.error(), (422, "key_reused"));
    for _ in 0..2 {
        let broken = json!({ "item": "mug", "count": 3 });
        assert_eq!(shop.post("/v1/stock/withdrawals", "broken", &broken).await.status, 200);
    }
    assert_eq!(shop.post("/v1/stock/additions", "last", &add(1000)).await.status, 200);
    staff.until_stock("north", "mug", json!({ "stock": 1098 })).await;
}

#[tokio::test]
async fn rows_are_written_once_for_each_key_and_only_where_callers_may() {
    let cluster = Cluster::start(3).await;
    let _staff = Staff::open_shop(&cluster, "manager", north()).await;
    let (_gateway, shop) = Gateway::start(&cluster).await;
    let roles = fs::read_to_string(cluster.path("roles.toml")).unwrap();
    let roles =
        roles.replace(r#"write = ["@home:gateway/""#, r#"write = ["@home:account/", "@home:gateway/""#);
    fs::write(cluster.path("roles.toml"), roles).unwrap();
    cluster.order("set-roles roles.toml").await;

    let ada = json!({ "tier": "gold", "visits": [1, 2] });
    let edits = json!({ "edits": [{ "set": "account/web/ada", "json": ada }, { "add": "account/web/total", "amount": 1 }] });
    eventually("the new role to arrive", async || {
        shop.post("/v1/commits", "ada", &edits).await.status == 200
    })
    .await;
    assert!(shop.post("/v1/commits", "ada", &edits).await.is_replay);
    // The role allows both of these.
    for key in ["account/ben", "gateway/web/ada"] {
        let outside = json!({ "edits": [{ "add": "account/web/total", "amount": 1 }, { "remove": key }] });
        assert_eq!(shop.post("/v1/commits", key, &outside).await.error(), (422, "rejected"));
    }
    assert_has(
        &shop.get("/v1/rows?prefix=account/").await.body,
        json!({ "rows": [{ "json": ada }, { "count": 1 }] }),
    );
}

#[tokio::test]
async fn cut_off_it_says_what_is_not_yet_safe_and_keeps_no_answer_that_no_seam_gave() {
    let cluster = Cluster::start(3).await;
    let mut staff = Staff::open_shop(&cluster, "manager", north()).await;
    let (_gateway, shop) = Gateway::start(&cluster).await;
    shop.post("/v1/sales", "first", &seat("s1", "1A")).await;

    cluster.let_name_reach("web", &[]);
    eventually("the gateway to notice", async || shop.get("/v1/status").await.body["server"].is_null()).await;
    assert_eq!(shop.post_once("/v1/sales", "second", &seat("s2", "1B")).await.error(), (503, "unavailable"));
    let refund = json!({ "sale": sale("s1") });
    let accepted = shop.post_once("/v1/refunds", "refund", &refund).await;
    assert_eq!(accepted.status, 202);

    cluster.let_name_reach("web", &[1, 2, 3]);
    let received = shop.post("/v1/refunds", "refund", &refund).await;
    assert_eq!((received.status, received.body), (200, accepted.body));
    assert_has(
        &shop.post("/v1/sales", "second", &seat("s2", "1B")).await.body,
        json!({ "outcome": "confirmed" }),
    );
    staff.until_stock("north", "arena", json!({ "sold": 1, "free": 7 })).await;
}

#[tokio::test]
async fn another_sites_order_is_refunded_and_paid_out_once() {
    let cluster = Cluster::start(4).await;
    let mut staff = Staff::open_shop(&cluster, "manager", south()).await;
    let (_gateway, shop) = Gateway::start(&cluster).await;
    let sell = json!({ "op": "sell", "sale": "south/fri/main/s1", "lines": [line("1A", 4500)] });
    staff.until(sell, json!({ "outcome": "confirmed" })).await;
    let order = "/v1/orders/south/fri/main/s1";
    eventually("the order to be found", async || shop.get(order).await.status == 200).await;

    let (refund, keys) = (json!({ "sale": "south/fri/main/s1" }), ["a", "b", "c", "d"]);
    let answers = join_all(keys.map(|key| shop.post("/v1/refunds", key, &refund))).await;
    let (paid, unpaid): (Vec<_>, Vec<_>) =
        keys.iter().zip(answers).partition(|(_, answer)| answer.status == 200);
    assert!(unpaid.iter().all(|(_, answer)| answer.error() == (409, "conflict")));
    let [(key, answer)] = &paid[..] else { panic!("paid out {paid:?}") };
    assert_has(&answer.body, json!({ "total": 4500 }));
    assert_eq!(shop.post("/v1/refunds", key, &refund).await.body, answer.body);
    assert_has(&shop.get(order).await.body, json!({ "order": { "lines": [{ "ended": true }] } }));
    staff.until_stock("south", "arena", json!({ "free": 8 })).await;
}

/// Each request is made by two customers at once, and the stream is followed all the while.
#[tokio::test]
async fn under_load_and_kills_each_key_sells_once_and_the_stream_misses_none() {
    const CUSTOMERS: usize = 16;
    const SALES: usize = 800;
    let mut cluster = Cluster::start(3).await;
    let mut staff = Staff::join(&cluster, "manager", north()).await;
    staff
        .until(
            json!({ "op": "create_items", "items": [{ "item": "pass", "count": 100 * SALES }] }),
            json!({}),
        )
        .await;
    let (mut gateway, shop) = Gateway::start(&cluster).await;

    let buy = async |customer: usize| {
        let mut answers = Vec::new();
        for id in (customer..SALES).step_by(CUSTOMERS).map(|number| number.to_string()) {
            let body = json!({ "sale": sale(&id), "lines": [{ "item": "pass", "price": 100 }] });
            let (one, other) =
                tokio::join!(shop.post("/v1/sales", &id, &body), shop.post("/v1/sales", &id, &body));
            assert_eq!(one.body, other.body);
            assert_has(&one.body, json!({ "outcome": "confirmed" }));
            answers.push(one.body["lines"][0]["units"].to_string());
        }
        answers
    };
    let (progress, mut seen) = tokio::sync::watch::channel(0);
    let following = async {
        let (mut token, mut sales) = (None, BTreeSet::new());
        while sales.len() < SALES {
            let mut events = shop.follow("sales", token.as_ref()).await;
            while sales.len() < SALES
                && let Some(event) = events.next().await
            {
                assert_eq!(event["reset"], token.replace(event["token"].clone()).is_none());
                for sale in event["sales"].as_array().unwrap() {
                    assert_has(
                        sale,
                        json!({ "order": { "lines": [{}] }, "stock": { "lines": [{}] }, "gate": { "lines": [{}] }, "ledger": { "balance": 100 } }),
                    );
                    assert!(sales.insert(sale["sale"].to_string()), "came twice: {sale}");
                }
                progress.send_replace(sales.len());
            }
        }
    };
    let failing = async {
        for round in 1..=6 {
            seen.wait_for(|&count| count >= round * SALES / 8).await.unwrap();
            gateway = gateway.restart(&cluster, Signal::SIGKILL, async {}).await;
            if round % 2 == 0 {
                let server = u16::try_from(round / 2).unwrap();
                cluster.kill(server).await;
                cluster.restart(server);
            }
        }
        gateway
    };
    let (units, (), _gateway) = tokio::join!(join_all((0..CUSTOMERS).map(buy)), following, failing);
    assert_eq!(BTreeSet::from_iter(units.concat()).len(), SALES);
    staff.until_stock("north", "pass", json!({ "sold": SALES, "alarms": [] })).await;
}
