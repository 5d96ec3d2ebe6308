//! The JSON requests change no number, drop no event, and give no old or surprising answer.

mod spellings;

use std::fs;
use std::pin::pin;
use std::process::Stdio;

use futures::future::poll_immediate;
use seamline_api::commands::Commands;
use seamline_device::Error;
use serde_json::{Value, json};
use tokio::io::AsyncWriteExt;

use crate::harness::*;

fn beer() -> Value {
    json!({ "item": "beer", "price": 5, "unlimited": true, "admits": true })
}

#[tokio::test]
async fn numbers_are_stored_as_they_were_sent() {
    const FLOAT: &str = "94.95886283158103";
    const HUGE: &str = r#"{"id":1000000000000000000000000000001,"text":"\\"}"#;
    const QUOTED: &str = r#"["\"1000000000000000000000000000001",18446744073709551615]"#;
    let cluster = Cluster::start(3).await;
    let token = cluster.token("till", north()).await.to_string();
    let mut command = cluster.device_command("till");
    command.args(["--token", &token, "--json"]).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut process = command.spawn().unwrap();
    let edits =
        format!(r#"{{"set":"a","json":{FLOAT}}},{{"set":"b","json":{HUGE}}},{{"set":"c","json":{QUOTED}}}"#);
    let request = format!("{{\"id\":1,\"op\":\"commit\",\"edits\":[{edits}]}}\n");
    process.stdin.take().unwrap().write_all(request.as_bytes()).await.unwrap();
    assert!(in_time("the device to exit", process.wait_with_output()).await.unwrap().status.success());

    let mut till = Staff::reopen(&cluster, "till").await;
    let read = json!({ "op": "fetch", "keys": ["a", "b", "c"] });
    let rows = till.until(read, json!({ "rows": [{}, {}, {}] })).await["rows"].take();
    assert_has(&rows, json!([{ "value": FLOAT }, { "value": HUGE, "json": null }, { "value": QUOTED }]));
    assert_eq!([0, 2].map(|index| rows[index]["json"].to_string()), [FLOAT, QUOTED]);
}

#[tokio::test]
async fn each_of_many_refused_seats_is_offered_again() {
    let seats = Vec::from_iter((0..400).map(|number| format!("s{number}")));
    let cluster = Cluster::start(3).await;
    let mut office = Staff::join(&cluster, "office", north()).await;
    office
        .until(json!({ "op": "create_items", "items": [{ "item": "hall", "seats": [seats] }] }), json!({}))
        .await;
    office.sell("all", &[json!({ "item": "hall", "seats": seats, "price": 1 })]).await;
    office.sync().await;
    let mut till = Staff::join(&cluster, "till", north()).await;
    let spend = |seat| json!({ "op": "spend", "needs": [{ "item": "hall", "seats": [seat] }] });
    eventually("every seat to be refused", async || {
        for some in seats.chunks(40) {
            for seat in &some[1..] {
                till.send(spend(seat)).await;
            }
            till.ask(spend(&some[0])).await;
        }
        till.ask(json!({ "op": "shortages" })).await["shortages"].as_array().unwrap().len() == seats.len()
    })
    .await;

    till.ask(json!({ "op": "set_offline", "offline": true })).await;
    till.event(json!({ "event": "connection", "server": null })).await;
    for seat in &seats {
        till.event(json!({ "event": "offer_again", "seats": [seat] })).await;
    }
}

/// If it waited for a later group, its own group's receipt could be announced first.
#[tokio::test]
async fn a_sale_with_codes_is_answered_as_soon_as_it_is_saved() {
    let cluster = Cluster::start(3).await;
    let device = cluster.device("till", north()).await;
    disconnect(&device).await;
    let commands = Commands::new(device.clone());
    let sell =
        serde_json::from_value(json!({ "sale": sale("s"), "lines": [beer()], "codes": true })).unwrap();
    let mut selling = pin!(commands.sell(sell, |_, _| Ok(())));
    assert!(poll_immediate(&mut selling).await.is_none());
    device.transact(|_| Ok::<_, Error>(())).await.unwrap();

    // The test has one thread, so this group is still unsaved at the next poll.
    device.commit(|tx| tx.add(north(), "later", 1)).unwrap();
    let answer = poll_immediate(&mut selling).await.expect("it waits for a later group").unwrap();
    assert_has(&answer, json!({ "outcome": "confirmed", "codes": [{}] }));
}

#[tokio::test]
async fn a_sites_takings_need_a_server_even_where_its_ledger_is_watched() {
    let cluster = Cluster::start(3).await;
    let mut till = Staff::join(&cluster, "till", north()).await;
    let (_gateway, shop) = Gateway::start(&cluster).await;
    till.ask(json!({ "op": "watch", "prefix": "ledger/" })).await;
    till.sell("s", &[beer()]).await;
    let (takings, path) = (json!({ "op": "takings", "day": "fri", "site": "north" }), "/v1/takings?day=fri");
    till.until(takings.clone(), json!({ "total": 5 })).await;
    eventually("the gateway's takings", async || shop.get(path).await.body["total"] == 5).await;

    till.ask(json!({ "op": "set_offline", "offline": true })).await;
    assert_eq!(till.error(takings).await, "unavailable");
    cluster.let_name_reach("web", &[]);
    eventually("the gateway to notice", async || shop.get("/v1/status").await.body["server"].is_null()).await;
    let answer = Answer::to(shop.request(reqwest::Method::GET, path)).await.unwrap();
    assert_eq!(answer.error(), (503, "unavailable"));
}

#[tokio::test]
async fn a_refund_of_no_lines_refunds_nothing() {
    let cluster = Cluster::start(3).await;
    let mut till = Staff::join(&cluster, "till", north()).await;
    till.sell("s", &[beer(), beer()]).await;
    assert_eq!(till.error(json!({ "op": "refund", "sale": sale("s"), "lines": [] })).await, "bad_request");
    assert_eq!(till.ask(json!({ "op": "refund", "sale": sale("s") })).await["total"], 10);
}

#[tokio::test]
async fn the_largest_sale_can_be_refunded_at_once() {
    const LINES: usize = 256;
    let cluster = Cluster::start(3).await;
    let mut till = Staff::join(&cluster, "till", north()).await;
    let mut rival = Staff::join(&cluster, "rival", north()).await;
    till.until(json!({ "op": "create_items", "items": [{ "item": "pass", "count": 1000 }] }), json!({}))
        .await;
    till.until(json!({ "op": "hold", "item": "pass", "count": 2 * LINES }), json!({ "outcome": "held" }))
        .await;
    till.ask(json!({ "op": "watch_gate", "day": "mon", "events": false })).await;
    let pass = json!({ "item": "pass", "count": 2, "price": 1, "days": ["fri", "sat", "sun", "mon"] });
    let name = till.sell("s", &vec![pass; LINES]).await["sale"].take();
    rival.until(json!({ "op": "order", "sale": name }), json!({})).await;
    rival.ask(json!({ "op": "set_offline", "offline": true })).await;

    let places = Vec::from_iter(1..2 * LINES);
    assert_eq!(
        till.ask(json!({ "op": "refund", "sale": name, "places": places })).await["total"],
        places.len()
    );
    let ended = Vec::from_iter((1..=LINES).map(|line| json!({ "ended": line < LINES })));
    assert_has(&till.ask(json!({ "op": "order", "sale": name })).await["order"], json!({ "lines": ended }));
    let ticket = till.ask(json!({ "op": "ticket", "sale": name, "day": "mon" })).await;
    assert_has(&ticket["ticket"], json!({ "lines": ended }));
    till.until_stock("north", "pass", json!({ "sold": 1 })).await;
    rival.ask(json!({ "op": "refund", "sale": name, "lines": ["77"] })).await;

    rival.ask(json!({ "op": "set_offline", "offline": false })).await;
    let last_place = json!([name, LINES.to_string(), [[2 * LINES - 1, 1]]]);
    let event = rival.event(json!({ "event": "gate", "ended_places": [last_place] })).await;
    assert!(event["ended"].as_array().unwrap().len() >= LINES - 1);
    eventually("the line that was ended twice", async || {
        let alarms = cluster.alarms().await;
        assert!(!alarms.contains("Ticket Without Stock"), "{alarms}");
        alarms.contains("Ended Twice")
    })
    .await;
}

#[tokio::test]
async fn a_catalog_can_be_imported_again_after_a_restock() {
    let cluster = Cluster::start(3).await;
    let mut office = Staff::join(&cluster, "office", north()).await;
    let import = |lines: &str| {
        fs::write(cluster.path("catalog.csv"), format!("scope,item,stock,seats\n{lines}")).unwrap();
        cluster.command("import", "catalog.csv --goods --cluster .")
    };
    let first = "north,mug,10,\nnorth,hall,,1A 1B|2A\n";
    output_of(&mut import(first)).await;
    let more = json!([{ "item": "mug", "count": 5 }, { "item": "hall", "seats": [["3A"]] }]);
    office.until(json!({ "op": "add_stock", "items": more, "key": "more" }), json!({})).await;

    output_of(&mut import(&format!("{first}north,cap,3,\n"))).await;
    for (item, stock) in [("mug", 15), ("hall", 4), ("cap", 3)] {
        office.until_stock("north", item, json!({ "stock": stock })).await;
    }
    for other in ["north,mug,12,", "north,hall,,1A 1B", "north,hall,,1A 1B|2B"] {
        assert_fails(&mut import(other), "already exists with other stock").await;
    }
}

/// Each row is a page, and loans come and go all the time, but nothing is ever sold.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_item_whose_loans_never_hold_still_is_not_reported_as_sold() {
    let cluster = Cluster::start_tuned(3, "page_bytes = 1").await;
    let office = cluster.operator("office", north()).await;
    stock_up(&office, north()).await;
    let mut churning = tokio::task::JoinSet::new();
    for number in 0..8 {
        let till = cluster.device(&format!("till-{number}"), north()).await;
        churning.spawn(async move {
            loop {
                let need = seamline_device::Need::count(north(), "shirt", 1 << number);
                till.hold(need, std::time::Duration::from_secs(5)).await.unwrap().ok();
                till.hand_back(north(), "shirt").await.unwrap();
            }
        });
    }
    for _ in 0..30 {
        let report = in_time("a report", office.item_report(north(), "shirt")).await.unwrap().unwrap();
        assert_eq!(report.sold, 0, "by a device");
        let path = "/api/item?scope=north&item=shirt";
        assert_eq!(
            crate::console::until_shown(&cluster, 1, path, json!({ "item": "shirt" })).await["sold"],
            0
        );
    }
}

/// JavaScript writes NaN as `null`.
#[tokio::test]
async fn a_null_in_place_of_a_number_is_an_error_and_not_the_default() {
    let cluster = Cluster::start(3).await;
    let mut till = Staff::open_shop(&cluster, "till", north()).await;
    let (_gateway, shop) = Gateway::start(&cluster).await;
    till.sell("party", &[json!({ "item": "arena", "together": 2, "price": 1 })]).await;
    for field in ["count", "together"] {
        let line = json!({ "item": "arena", field: null, "price": 1 });
        let answer = shop.post("/v1/sales", field, &json!({ "sale": sale("s"), "lines": [line] })).await;
        assert_eq!(answer.error(), (400, "bad_request"));
        let units = json!({ "item": "arena", field: null });
        assert_eq!(shop.post("/v1/stock/withdrawals", field, &units).await.error(), (400, "bad_request"));
        for request in [
            json!({ "op": "sell", "sale": sale("s"), "lines": [line] }),
            json!({ "op": "upgrade", "sale": sale("party"), "to": line }),
            json!({ "op": "spend", "needs": [units] }),
            json!({ "op": "hold", "item": "arena", field: null }),
            json!({ "op": "withdraw", "item": "arena", field: null }),
            json!({ "op": "release", "item": "arena", field: null }),
            json!({ "op": "scan", "sale": sale("party"), "day": "fri", "count": null }),
            json!({ "op": "spend", "needs": [{ "item": "arena" }], "wait_ms": null }),
        ] {
            let error = till.whole_error(request.clone()).await;
            assert!(
                error["code"] == "bad_request" && error.to_string().contains("NaN"),
                "{request}: {error}"
            );
        }
    }
    till.until_stock("north", "arena", json!({ "stock": 8, "sold": 2 })).await;
}

#[tokio::test]
async fn a_request_that_would_be_read_as_another_is_an_error() {
    const HUGE: &str = "1000000000000000000000000000001";
    let cluster = Cluster::start(3).await;
    let mut office = Staff::open_shop(&cluster, "office", north()).await;
    let (_gateway, shop) = Gateway::start(&cluster).await;
    let twice = r#"{"sale":"north/fri/main/s","lines":[{"item":"arena","count":1,"price":9,"price":1}]}"#;
    let (sold, expected) = (shop.post_once("/v1/sales", "twice", &twice).await, (400, "bad_request"));
    assert_eq!(sold.error(), expected);

    let edit = format!(r#"{{"set":"account/a","json":{HUGE}}}"#);
    let bodies = [
        format!(r#""edits":[],"edits":[{edit}]"#),
        format!(r#""edits":[{{"set":"account/a","json":0,"js\u006fn":{HUGE}}}]"#),
        format!(r#""edits":[{edit},[null,"account/b",null,null,null,null,null,0,false,null,null]]"#),
        r#""edits":[{"set":"account/a","json":[{"paid":1,"paid":2}]}]"#.to_owned(),
    ];
    let mut lines = format!("{{\"id\":{HUGE},\"op\":\"status\"}}\n");
    for (id, body) in bodies.iter().enumerate() {
        assert_eq!(shop.post_once("/v1/commits", "key", &format!("{{{body}}}")).await.error(), expected);
        lines += &format!("{{\"id\":{id},\"op\":\"commit\",{body}}}\n");
    }
    let token = cluster.token("till", north()).await.to_string();
    let mut command = cluster.device_command("till");
    command.args(["--token", &token, "--json"]).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut process = command.spawn().unwrap();
    process.stdin.take().unwrap().write_all(lines.as_bytes()).await.unwrap();
    let output = in_time("the device to exit", process.wait_with_output()).await.unwrap().stdout;
    let output = serde_json::Deserializer::from_slice(&output).into_iter::<Value>().map(Result::unwrap);
    let refused = output.filter(|line| line["error"]["code"] == "bad_request");
    let mut ids = Vec::from_iter(refused.map(|answer| answer["id"].to_string()));
    ids.sort();
    assert_eq!(ids, ["0", "1", "2", "3", "null"]);
    office.until_stock("north", "arena", json!({ "sold": 0 })).await;
}
