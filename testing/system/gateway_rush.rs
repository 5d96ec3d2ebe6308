//! A crowd at a gateway is turned away cheaply, and nobody is told anything that is untrue.

use std::convert::Infallible;
use std::sync::atomic::{AtomicU64, Ordering};

use futures::future::{join_all, select_all};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::sys::signal::Signal;
use reqwest::Method;
use serde_json::{Value, json};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

use crate::harness::*;

const RESERVE: &str = "/v1/reservations";
const CONFIRM: &str = "/v1/reservations/confirmations";
const CANCEL: &str = "/v1/reservations/cancellations";

fn seats(id: &str, count: u64) -> Value {
    json!({ "sale": sale(id), "lines": [{ "item": "arena", "count": count, "price": 4500 }] })
}

fn named(id: &str) -> Value {
    json!({ "sale": sale(id) })
}

async fn refused_at_once(shop: &Shop) -> u64 {
    let metrics = shop.request(Method::GET, "/metrics").send().await.unwrap().text().await.unwrap();
    let count = metrics.lines().find_map(|line| line.strip_prefix("seamline_gateway_refused_at_once_total "));
    count.unwrap().parse().unwrap()
}

/// Does something while a crowd asks for more seats than there ever are, once the gateway refuses it by a lease.
async fn amid_a_crowd<T>(shop: &Shop, work: impl Future<Output = T>) -> T {
    static CUSTOMERS: AtomicU64 = AtomicU64::new(0);
    let ask = async || -> Infallible {
        loop {
            let id = format!("crowd{}", CUSTOMERS.fetch_add(1, Ordering::Relaxed));
            assert_eq!(shop.post(RESERVE, "", &seats(&id, 99)).await.body["outcome"], "refused");
        }
    };
    let before = refused_at_once(shop).await;
    let working = async {
        eventually("a lease", async || refused_at_once(shop).await > before + 100).await;
        work.await
    };
    tokio::select! {
        (never, ..) = select_all((0..16).map(|_| Box::pin(ask()))) => match never {},
        outcome = working => outcome,
    }
}

#[tokio::test]
async fn amid_a_crowd_a_repeat_hears_of_its_first_try_and_a_bad_request_of_its_fault() {
    let cluster = Cluster::start(3).await;
    let _staff = Staff::open_shop(&cluster, "manager", north()).await;
    let (_gateway, shop) = Gateway::start(&cluster).await;
    let reserved = shop.post(RESERVE, "", &seats("kept", 4)).await;
    shop.post(RESERVE, "", &seats("paid", 4)).await;
    assert_eq!(shop.post(CONFIRM, "paid", &named("paid")).await.body["outcome"], "confirmed");

    let mut too_long = seats("long", 1);
    too_long["lasts_ms"] = u32::MAX.into();
    let mut elsewhere = seats("far", 1);
    elsewhere["sale"] = "south/fri/main/far".into();
    amid_a_crowd(&shop, async {
        for _ in 0..20 {
            assert_eq!(shop.post(RESERVE, "", &seats("kept", 4)).await.body, reserved.body);
            assert_eq!(shop.post(RESERVE, "", &seats("kept", 5)).await.error(), (409, "conflict"));
            assert_eq!(shop.post(RESERVE, "", &seats("paid", 4)).await.error(), (409, "conflict"));
            assert_eq!(shop.post("/v1/sales", "again", &seats("paid", 4)).await.error(), (409, "conflict"));
            for bad in [&too_long, &elsewhere] {
                assert_eq!(shop.post(RESERVE, "", bad).await.error(), (400, "bad_request"));
            }
            assert_eq!(shop.post(RESERVE, "", &seats("late", 1)).await.body["reason"], "none_now");
        }
    })
    .await;

    // The gateway knows a name that it has refused for its own, although it has written nothing.
    cluster.let_name_reach("web", &[]);
    assert_eq!(shop.post_once(CANCEL, "", &named("late")).await.body, json!({ "cancelled": false }));
}

#[tokio::test]
async fn amid_a_crowd_nobody_hears_sold_out_once_new_stock_is_answered() {
    let cluster = Cluster::start(3).await;
    let mut staff = Staff::open_shop(&cluster, "manager", north()).await;
    let (_gateway, shop) = Gateway::start(&cluster).await;
    shop.post("/v1/sales", "all", &seats("all", 8)).await;
    for round in 0..5 {
        let (id, seat) = (format!("new{round}"), format!("3{round}"));
        let reason = async || shop.post(RESERVE, "", &seats("probe", 99)).await.body["reason"].take();
        eventually("the seats to be sold out", async || reason().await == "sold_out").await;
        amid_a_crowd(&shop, async {
            staff.ask(json!({ "op": "add_stock", "items": [{ "item": "arena", "seats": [[seat]] }] })).await;
            assert_eq!(reason().await, "none_now");
            let is_reserved = async || shop.post(RESERVE, "", &seats(&id, 1)).await.status == 201;
            eventually("the new seat to be had", is_reserved).await;
            assert_eq!(shop.post(CONFIRM, &id, &named(&id)).await.body["outcome"], "confirmed");
        })
        .await;
    }
}

#[tokio::test]
async fn refusals_share_groups_and_each_stands_after_a_kill_and_a_refund() {
    const CUSTOMERS: u64 = 200;
    let cluster = Cluster::start(3).await;
    let _staff = Staff::open_shop(&cluster, "manager", north()).await;
    let (gateway, shop) = Gateway::start(&cluster).await;
    shop.post("/v1/sales", "all", &seats("all", 8)).await;
    let rush = || {
        let ask = async |number| {
            shop.post("/v1/sales", &format!("k{number}"), &seats(&format!("s{number}"), 1)).await
        };
        join_all((0..CUSTOMERS).map(ask))
    };
    let first = rush().await;
    let refund = shop.post("/v1/refunds", "refund", &named("all")).await;
    let groups: u64 = refund.body["group"].as_str().unwrap().rsplit_once(':').unwrap().1.parse().unwrap();
    assert!(groups < CUSTOMERS, "{groups} groups");

    let _gateway = gateway.restart(&cluster, Signal::SIGKILL, async {}).await;
    for (first, again) in first.iter().zip(rush().await) {
        assert_eq!(first.body["outcome"], "refused");
        assert_eq!((&again.body, again.is_replay), (&first.body, true));
    }
    assert_eq!(shop.post("/v1/sales", "k0", &seats("other", 1)).await.error(), (422, "key_reused"));
}

#[tokio::test]
async fn only_refusals_expire_and_only_those_given_since_the_operator_set_a_time() {
    let cluster = Cluster::start(3).await;
    let _staff = Staff::open_shop(&cluster, "manager", north()).await;
    let (mut gateway, shop) = Gateway::start(&cluster).await;
    let sell = async |id, count| shop.post("/v1/sales", id, &seats(id, count)).await;
    assert_eq!(sell("before", 99).await.body["outcome"], "refused");
    gateway.options = "--forget-refusals-after 1";
    let _gateway = gateway.restart(&cluster, Signal::SIGTERM, async {}).await;
    assert_eq!(sell("all", 8).await.body["outcome"], "confirmed");
    assert_eq!(sell("after", 1).await.body["outcome"], "refused");
    shop.post("/v1/refunds", "refund", &named("all")).await;

    eventually("the key to sell", async || sell("after", 1).await.body["outcome"] == "confirmed").await;
    for (id, count) in [("before", 99), ("all", 8), ("after", 1)] {
        assert!(sell(id, count).await.is_replay, "{id}");
    }
}

#[tokio::test]
async fn a_request_that_finds_no_place_is_told_to_retry_and_keeps_out_no_customer() {
    let cluster = Cluster::start(3).await;
    let _staff = Staff::open_shop(&cluster, "manager", north()).await;
    let (_gateway, shop) = Gateway::start(&cluster).await;
    let (_, files_max) = getrlimit(Resource::RLIMIT_NOFILE).unwrap();
    setrlimit(Resource::RLIMIT_NOFILE, files_max, files_max).unwrap();
    // Each keeps its place while the gateway waits for its body.
    let head = format!(
        "POST /v1/refunds HTTP/1.1\r\nauthorization: Bearer {BEARER_TOKEN}\r\ncontent-type: application/json\r\n\
         content-length: 9\r\n\r\n"
    );
    let mut stalled = Vec::new();
    let busy = in_time("a full gateway", async {
        loop {
            let mut stream = TcpStream::connect(shop.address).await.unwrap();
            stream.write_all(head.as_bytes()).await.unwrap();
            stalled.push(stream);
            let status = shop.request(Method::GET, "/v1/status").send().await.unwrap();
            if status.status() != 200 {
                break status;
            }
        }
    })
    .await;
    assert_eq!((busy.status().as_u16(), busy.headers().contains_key("retry-after")), (503, true));
    assert_eq!(shop.post(RESERVE, "", &seats("s1", 1)).await.status, 201);
    assert_eq!(shop.post_once(CONFIRM, "s1", &named("s1")).await.body["outcome"], "confirmed");
}
