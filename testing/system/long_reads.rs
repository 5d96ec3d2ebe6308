//! A read that is going well is not given up for taking long.

use std::fs;
use std::process::Stdio;
use std::time::Duration;

use reqwest::Method;
use seamline_core::ServerId;
use seamline_core::protocol::{Hold, Page, Read, RequestId, ToDevice, ToServer};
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

/// The command calls all three servers at once, so each has a third of 64 kbit/s.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_operator_gets_an_answer_although_its_calls_share_a_thin_link() {
    show_a_large_placement_at(8000 / 3).await;
}

/// At 64 kbit/s the order takes 6 s to arrive, and nothing comes back meanwhile.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_operator_waits_for_a_large_order_to_arrive() {
    let cluster = Cluster::start(3).await;
    write_wide_roles(&cluster);
    cluster.limit_uplink("operator", 8000);
    cluster.order(&format!("--proxy {} set-roles roles.toml", cluster.proxy_for("operator"))).await;
}

/// At 64 kbit/s the placement takes some 6 s.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_status_waits_for_an_answer_that_is_arriving() {
    let cluster = Cluster::start(3).await;
    write_wide_roles(&cluster);
    cluster.order("set-roles roles.toml").await;
    cluster.limit_downlink("operator", 8000);
    let arguments = format!("--cluster . --proxy {} devices", cluster.proxy_for("operator"));
    output_of(&mut cluster.command("status", &arguments)).await;
}

/// At 40 kbit/s the page takes 24 s.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_waits_for_a_page_that_is_arriving() {
    let cluster = Cluster::start(3).await;
    let office = cluster.device("office", south()).await;
    let value = Vec::from_iter((0..120_000).map(|_| rand::random::<u8>()));
    office.transact(|tx| tx.put(south(), "far/large", value)).await.unwrap();
    in_time("the row", office.sync()).await.unwrap();
    cluster.limit_downlink("operator", 5000);
    let arguments = format!("--cluster . --proxy {} all.backup", cluster.proxy_for("operator"));
    output_of(&mut cluster.command("backup", &arguments)).await;
}

/// The server's half of a handshake takes over 12 s, and comes in one packet.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_device_connects_over_the_thinnest_downlink() {
    let cluster = Cluster::start(3).await;
    cluster.device_as("till", north(), "member").await.close().await;
    cluster.limit_downlink("till", 50);
    let mut till = Staff::reopen(&cluster, "till").await;
    eventually("a handshake", async || {
        let status = till.ask(json!({ "op": "status" })).await;
        status["server"].is_number()
            || status["last_error"].as_str().is_some_and(|error| error.starts_with("left server"))
    })
    .await;
}

/// The answer has all the roles, which take some 15 s at 24 kbit/s.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_device_waits_for_an_enrolment_that_is_arriving() {
    let cluster = Cluster::start(3).await;
    write_wide_roles(&cluster);
    cluster.order("set-roles roles.toml").await;
    cluster.limit_downlink("till", 3000);
    let token = cluster.token("till", north()).await.to_string();
    output_of(cluster.device_command("till").args(["--token", &token]).stdin(Stdio::null())).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_read_keeps_its_cut_when_its_device_changes_host_and_goes_on_if_that_host_dies() {
    let mut cluster = Cluster::start_tuned(3, "page_bytes = 2000").await;
    let office = cluster.device("office", north()).await;
    let write = async |value: u8| {
        let keys = Vec::from_iter((0..10).map(|number| format!("far/{number}")));
        office
            .transact(|tx| keys.iter().try_for_each(|key| tx.put(north(), key, vec![value; 1000])))
            .await
            .unwrap();
        for host in 1..=3 {
            in_time("the rows", office.sync()).await.unwrap();
            eventually("a host", async || office.catch_up_with(ServerId(host)).await.is_ok()).await;
        }
    };
    write(1).await;
    let raw = RawDevice::join(&cluster, north()).await;
    let page_at = async |cluster: &Cluster, server, first: Option<&Page>| {
        let after = first.and_then(|first| first.stopped_at.clone());
        let read = Read { scope: north(), keys: Vec::new(), prefixes: vec!["far/".into()], after };
        let hold = Hold { name: 1, at: first.map(|first| first.standing.unwrap().at) };
        let mut session = raw.welcomed(cluster, server).await;
        session.sender.send(&ToServer::ReadHeld(RequestId(1), read, hold)).await.ok()?;
        match session.until(|message| matches!(message, ToDevice::Read(..))).await {
            Ok(ToDevice::Read(_, page)) => Some(page.unwrap()),
            _ => None,
        }
    };
    let mut first = None;
    eventually("a first page", async || {
        first = page_at(&cluster, 1, None).await.filter(|page| page.stopped_at.is_some());
        first.is_some()
    })
    .await;
    write(2).await;
    let (cut, first) = (|page: &Page| page.standing.unwrap().at, first.unwrap());
    // On a busy machine the first host may be late, and then the second answers for it.
    eventually("a page of the first one's cut", async || {
        page_at(&cluster, 2, Some(&first)).await.is_some_and(|page| cut(&page) == cut(&first))
    })
    .await;
    cluster.kill(1).await;
    eventually("a page of the second host's own", async || {
        page_at(&cluster, 2, Some(&first)).await.is_some_and(|page| cut(&page).lane.server == ServerId(2))
    })
    .await;
}

fn write_wide_roles(cluster: &Cluster) {
    let role = |role| {
        let prefixes = Vec::from_iter((0..20).map(|number| format!("@home:{number:0>60}/")));
        format!("[role.wide{role}]\nread = {prefixes:?}\n")
    };
    fs::write(cluster.path("roles.toml"), String::from_iter((0..32).map(role))).unwrap();
}

async fn show_a_large_placement_at(bytes_per_s: u32) {
    let cluster = Cluster::start(3).await;
    write_wide_roles(&cluster);
    cluster.order("set-roles roles.toml").await;
    cluster.limit_downlink("operator", bytes_per_s);
    cluster.order(&format!("--proxy {} show", cluster.proxy_for("operator"))).await;
}

/// At 64 kbit/s the group takes 64 s.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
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

/// With one voter dead and another restarted, no seam can end the shift. Meanwhile the till is sent a large cut every second.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_move_that_cannot_end_fails_although_news_keeps_coming() {
    let mut cluster = Cluster::start(3).await;
    let (office, till) = (cluster.device("office", north()).await, cluster.device("till", north()).await);
    till.close().await;
    let proxy = Some(cluster.proxy_for("till").parse().unwrap());
    let options = Options::new(cluster.path("till")).token(cluster.token("till", south()).await);
    cluster.kill(3).await;
    cluster.kill(2).await;
    cluster.restart(2);
    let trade = async {
        loop {
            let value = Vec::from_iter((0..20_000).map(|_| rand::random::<u8>()));
            office.transact(|tx| tx.put(north(), "news", value)).await.unwrap();
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    };
    let options = Options { proxy, ..options };
    // A move waits for a minute, and a slow start may earn it more.
    let outcome = tokio::select! {
        outcome = tokio::time::timeout(2 * PATIENCE, Device::move_to(&options)) => outcome,
        () = trade => unreachable!("trade goes on"),
    };
    assert_eq!(outcome.expect("the move waits for ever"), Err(Error::Offline));
}
