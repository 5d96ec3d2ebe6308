//! A read that is going well is not given up for taking long.

use std::fs;
use std::time::Duration;

use reqwest::Method;
use seamline_core::rights::StockChange;
use seamline_device::{Device, Error, Options, Supply};
use serde_json::json;

use crate::harness::*;

/// The report has over 700 kB to read, which takes this budget longer than any default timeout. A slow machine only
/// makes it take longer.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stock_report_ends_however_long_its_pages_take() {
    let cluster = Cluster::start_tuned(3, "device_bytes_per_s = 20000\npage_bytes = 2000").await;
    let mut office = Staff::join(&cluster, "office", south()).await;
    let create = async |part| {
        let token = cluster.token_as(&format!("loader-{part}"), north(), "operator").await;
        let loader = cluster.bare_device(&format!("loader-{part}"), token).await;
        let item = |number| (format!("{part}-{number:0>100}"), StockChange::Create(Supply::Count(1)));
        let changes = Vec::from_iter((0..700).map(item));
        eventually("the items", async || loader.change_stock(north(), changes.clone()).await.is_ok()).await;
    };
    futures::future::join_all((0..7).map(create)).await;
    // The loaders' servers have the items, but the office's may be a cut behind those.
    for part in 0..7 {
        office.until_stock("north", &format!("{part}-{:0>100}", 0), json!({ "stock": 1 })).await;
    }
    let report = office.ask(json!({ "op": "stock", "scope": "north" })).await;
    assert_eq!(report["items"].as_array().unwrap().len(), 4900);
}

/// Between them the reports have 500 kB to read, so the last ends after some 25 s.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_gateways_reports_end_however_long_their_pages_take() {
    take_ten_slow_reports(false).await;
}

/// They are more than a host holds cuts for, since all are one device's.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_gateways_reports_take_turns_while_their_rows_change() {
    take_ten_slow_reports(true).await;
}

async fn take_ten_slow_reports(do_rows_change: bool) {
    let cluster = Cluster::start_tuned(3, "device_bytes_per_s = 20000\npage_bytes = 2000").await;
    let mut office = Staff::join(&cluster, "office", south()).await;
    let row = |number| json!({ "set": format!("ledger/fri/{number}"), "value": "x".repeat(1000) });
    office.ask(json!({ "op": "commit", "edits": Vec::from_iter((0..50).map(row)) })).await;
    office.sync().await;
    let (_gateway, shop) = Gateway::start(&cluster).await;
    let roles = fs::read_to_string(cluster.path("roles.toml")).unwrap();
    let roles = roles.replace(r#""@home:account/","#, r#""@sites:ledger/", "@home:account/","#);
    fs::write(cluster.path("roles.toml"), roles).unwrap();
    cluster.order("set-roles roles.toml").await;
    let is_there = async || shop.get("/v1/rows?scope=south&prefix=ledger/").await.body["next"].is_string();
    eventually("the ledger", is_there).await;

    let report = |_| Answer::to(shop.request(Method::GET, "/v1/takings?site=south&day=fri"));
    let trade = async {
        let edits = [11, 2, 3].map(|number| json!({ "set": format!("ledger/fri/{number}"), "value": "y" }));
        loop {
            if do_rows_change {
                office.ask(json!({ "op": "commit", "edits": edits })).await;
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    let answers = tokio::select! {
        answers = futures::future::join_all((0..10).map(report)) => answers,
        () = trade => unreachable!("trade goes on"),
    };
    for answer in answers {
        assert_has(&answer.unwrap().body, json!({ "total": 0 }));
    }
}

/// At 56 kbit/s the first page takes 37 s, and the second changes meanwhile.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_full_page_gets_through_a_thin_downlink() {
    let cluster = Cluster::start(3).await;
    let office = cluster.device("office", north()).await;
    let write = async |number: u32| {
        let value = Vec::from_iter((0..1000).map(|_| rand::random::<u8>()));
        office.transact(|tx| tx.put(north(), &format!("far/{number:03}"), value)).await.unwrap()
    };
    futures::future::join_all((0..265).map(write)).await;
    in_time("the rows", office.sync()).await.unwrap();
    // A change of server between two pages makes the read begin again, which would double the test's time.
    cluster.let_name_reach("till", &[1]);
    cluster.limit_downlink("till", 7000);
    let till = cluster.device_as("till", north(), "member").await;
    eventually("the rows", async || {
        till.fetch(north(), &["far/264"], &[]).await.is_ok_and(|it| it.entries.len() == 1)
    })
    .await;

    let trade = async {
        loop {
            write(264).await;
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    };
    let fetch = async {
        loop {
            // It leaves a few connections before its timeout suits the link.
            match till.fetch(north(), &[], &["far/"]).await {
                Err(Error::Offline) => tokio::time::sleep(Duration::from_millis(100)).await,
                answer => return answer.unwrap(),
            }
        }
    };
    let fetched = tokio::select! {
        fetched = in_time("both pages", fetch) => fetched,
        () = trade => unreachable!("trade goes on"),
    };
    assert_eq!((fetched.entries.len(), fetched.pages), (265, 2));
}

/// At 64 kbit/s the page takes 15 s.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_gateway_waits_for_a_page_that_is_arriving() {
    let cluster = Cluster::start(3).await;
    let office = cluster.device("office", south()).await;
    let value = String::from_iter((0..120_000).map(|_| rand::random_range('A'..='Z')));
    office.transact(|tx| tx.put(south(), "far/large", value.into_bytes())).await.unwrap();
    in_time("the row", office.sync()).await.unwrap();
    cluster.limit_downlink("web", 8000);
    let (_gateway, shop) = Gateway::start(&cluster).await;
    let roles = fs::read_to_string(cluster.path("roles.toml")).unwrap();
    let roles = roles.replace(r#""@home:account/","#, r#""@sites:far/", "@home:account/","#);
    fs::write(cluster.path("roles.toml"), roles).unwrap();
    cluster.order("set-roles roles.toml").await;
    eventually("the page", async || {
        shop.get("/v1/rows?scope=south&prefix=far/").await.body["rows"][0].is_object()
    })
    .await;
}

/// At 64 kbit/s the answer takes some 6 s.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_operator_waits_for_an_answer_that_is_arriving() {
    show_a_large_placement_at(8000).await;
}

/// A known bug, foreign-3. The command calls all three servers at once, so each has a third of 64 kbit/s.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "no server that has scope tour is serving")]
async fn an_operator_gets_an_answer_although_its_calls_share_a_thin_link() {
    show_a_large_placement_at(8000 / 3).await;
}

async fn show_a_large_placement_at(bytes_per_s: u32) {
    let cluster = Cluster::start(3).await;
    let role = |role| {
        let prefixes = Vec::from_iter((0..20).map(|number| format!("@home:{number:0>60}/")));
        format!("[role.wide{role}]\nread = {prefixes:?}\n")
    };
    fs::write(cluster.path("roles.toml"), String::from_iter((0..32).map(role))).unwrap();
    cluster.order("set-roles roles.toml").await;
    cluster.limit_downlink("operator", bytes_per_s);
    cluster.order(&format!("--proxy {} show", cluster.proxy_for("operator"))).await;
}

/// A known bug, foreign-5. At 64 kbit/s the group takes 64 s.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "the move gave up: Offline")]
async fn a_move_waits_for_a_group_that_is_on_its_way() {
    let cluster = Cluster::start(3).await;
    let till = cluster.device_as("till", north(), "member").await;
    till.set_offline(true).unwrap();
    let value = || Vec::from_iter((0..128_000).map(|_| rand::random::<u8>()));
    let keys = ["a", "b", "c", "d"];
    till.transact(|tx| keys.iter().try_for_each(|key| tx.put(north(), key, value()))).await.unwrap();
    till.close().await;
    cluster.limit_uplink("till", 8000);
    let proxy = Some(cluster.proxy_for("till").parse().unwrap());
    let options = Options::new(cluster.path("till")).token(cluster.token("till", south()).await);
    Device::move_to(&Options { proxy, ..options }).await.expect("the move gave up");
}
