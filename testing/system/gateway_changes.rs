//! The gateway's stream of changes never splits a group, and resumes where it was or says that it cannot.

use std::collections::BTreeMap;
use std::fs;
use std::time::Duration;

use futures::future::join_all;
use nix::sys::signal::Signal;
use reqwest::Method;
use seamline_device::Error;
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::harness::*;

/// Applies events until a row has a count, and checks after each that the accounts add up to nothing.
async fn follow_until(
    events: &mut Events,
    accounts: &mut BTreeMap<String, i64>,
    key: &str,
    count: i64,
) -> Value {
    loop {
        let event = events.next().await.unwrap();
        assert_eq!(event["reset"], false);
        for row in event["rows"].as_array().unwrap() {
            accounts.insert(row["key"].as_str().unwrap().to_owned(), row["count"].as_i64().unwrap_or(0));
        }
        assert_eq!(accounts.values().sum::<i64>(), 0, "half a group: {event}");
        if accounts.get(key) == Some(&count) {
            return event["token"].clone();
        }
    }
}

#[tokio::test]
async fn no_event_splits_a_group_and_a_token_outlasts_a_kill() {
    let cluster = Cluster::start(3).await;
    let bank = cluster.device("bank", north()).await;
    let (gateway, shop) = Gateway::start(&cluster).await;
    let pay = async |from: &str, payees: i64| {
        let commit = bank.transact(|tx| {
            (0..payees).try_for_each(|payee| tx.add(north(), &format!("account/{from}/{payee}"), 1))?;
            tx.add(north(), &format!("account/{from}"), -payees)
        });
        commit.await.unwrap()
    };
    let (mut events, mut accounts) = (shop.follow("rows", None).await, BTreeMap::new());
    assert_has(&events.next().await.unwrap(), json!({ "reset": true, "rows": [] }));
    let paying = async {
        for _ in 0..100 {
            pay("early", 200).await;
        }
    };
    let (token, ()) =
        tokio::join!(follow_until(&mut events, &mut accounts, "account/early", -20_000), paying);

    let gateway =
        gateway.restart(&cluster, Signal::SIGKILL, async { receipt(&pay("late", 2).await).await }).await;
    let (mut events, mut news) = (shop.follow("rows", Some(&token)).await, BTreeMap::new());
    let token = follow_until(&mut events, &mut news, "account/late", -2).await;
    assert_eq!(Vec::from_iter(news.keys()), ["account/late", "account/late/0", "account/late/1"]);

    bank.transact(|tx| {
        tx.add(north(), "account/late/0", -1)?;
        tx.add(north(), "account/late", 1)?;
        Ok::<_, Error>(())
    })
    .await
    .unwrap();
    let gone = json!({ "rows": [{ "count": -1 }, { "key": "account/late/0", "gone": true }] });
    assert_has(&events.next().await.unwrap(), gone);

    let lose_the_feed = async {
        for name in ["changes.db", "changes.db-wal", "changes.db-shm"] {
            fs::remove_file(cluster.path("web").join(name)).ok();
        }
    };
    let _gateway = gateway.restart(&cluster, Signal::SIGTERM, lose_the_feed).await;
    let event = shop.follow("rows", Some(&token)).await.next().await.unwrap();
    assert_eq!((&event["reset"], event["rows"].as_array().unwrap().len()), (&json!(true), 201 + 2));
}

/// A feed trails its gateway by milliseconds. This one cannot be written for a while, which makes that gap wide.
#[tokio::test]
async fn a_first_event_has_all_that_was_answered_though_the_feed_is_behind() {
    let cluster = Cluster::start(3).await;
    let _manager = Staff::open_shop(&cluster, "manager", north()).await;
    let (_gateway, shop) = Gateway::start(&cluster).await;
    let feed = rusqlite::Connection::open(cluster.path("web").join("changes.db")).unwrap();
    let jam = "CREATE TRIGGER jam BEFORE INSERT ON runs BEGIN SELECT raise(FAIL, 'no room'); END";
    feed.execute_batch(jam).unwrap();
    // The recorder is stuck with the first sale, and has yet to take the second.
    for (id, seat) in [("s1", "1A"), ("s2", "1B")] {
        let request = json!({ "sale": sale(id), "lines": [line(seat, 10)] });
        assert_eq!(shop.post("/v1/sales", id, &request).await.body["outcome"], "confirmed");
    }
    let streams = join_all((0..8).map(|_| shop.follow("sales", None))).await;
    sleep(Duration::from_millis(200)).await;
    feed.execute_batch("DROP TRIGGER jam").unwrap();

    for mut events in streams {
        let both = json!({ "sales": [{ "sale": sale("s1") }, { "sale": sale("s2") }] });
        assert_has(&events.next().await.unwrap(), both);
    }
}

#[tokio::test]
async fn streams_are_limited_and_a_closed_one_frees_its_place() {
    let cluster = Cluster::start(3).await;
    let (_gateway, shop) = Gateway::start(&cluster).await;
    assert_eq!(shop.get("/v1/changes?after=nonsense").await.error(), (400, "bad_request"));
    let mut streams = join_all((0..32).map(|_| shop.follow("sales", None))).await;
    let another = || shop.request(Method::GET, "/v1/changes");
    assert_eq!(Answer::to(another()).await.unwrap().error(), (429, "busy"));
    assert_eq!(shop.get("/v1/status").await.status, 200);
    streams.pop();
    eventually("a place", async || another().send().await.unwrap().status() == 200).await;
}

/// Applies events until the stream has booked the sales to these tills, in the order of the sales' names.
async fn follow_tills(events: &mut Events, tills: &mut BTreeMap<String, Value>, expected: &[&str]) -> Value {
    loop {
        let event = events.next().await.unwrap();
        for sale in event["sales"].as_array().unwrap() {
            tills.insert(sale["sale"].to_string(), sale["ledger"]["payments"][0]["till"].clone());
        }
        if tills.len() == expected.len() {
            assert_eq!(json!(Vec::from_iter(tills.values())), json!(expected));
            return event["token"].clone();
        }
    }
}

#[tokio::test]
async fn tills_of_one_name_are_told_apart_as_in_takings_also_in_sales_that_were_sent_before() {
    let cluster = Cluster::start(3).await;
    let (gateway, shop) = Gateway::start(&cluster).await;
    let join = async |name: &str, folder: &str| {
        let token = cluster.token(name, north()).await;
        let tagged = format!("{name}~{}", token.identity().device.tag());
        (Staff::with_token(&cluster, folder, &token.to_string()).await, tagged)
    };
    let sell = async |name: &str, sale: &str| {
        let (mut till, tagged) = join(name, sale).await;
        till.sell(sale, &[json!({ "item": "beer", "price": 6, "unlimited": true })]).await;
        till.sync().await;
        tagged
    };
    let (mut events, mut tills) = (shop.follow("sales", None).await, BTreeMap::new());
    let old = sell("bar", "a").await;
    follow_tills(&mut events, &mut tills, &["bar"]).await;
    let new = sell("bar", "b").await;
    let token = follow_tills(&mut events, &mut tills, &[&old, &new]).await;

    join("tent", "idle").await.0.sync().await;
    let tent = sell("tent", "c").await;
    let _gateway = gateway.restart(&cluster, Signal::SIGKILL, async {}).await;
    follow_tills(&mut shop.follow("sales", Some(&token)).await, &mut tills, &[&old, &new, &tent]).await;
}
