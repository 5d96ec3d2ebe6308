//! A request that needs no network takes effect before the next starts, although the app waits for no answer.

use std::process::Stdio;

use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};

use crate::harness::*;

/// Such as `sell 1` for a beer, or `reserve 2 1A` for a seat.
fn request(words: &str) -> Value {
    let beer = json!({ "item": "beer", "price": 5, "unlimited": true });
    match words.split(' ').collect::<Vec<_>>()[..] {
        ["find_orders"] => json!({ "op": "find_orders", "text": "Ada", "days": ["fri"] }),
        [op] => json!({ "op": op, "day": "fri" }),
        [op @ ("sell" | "reserve"), id] => {
            json!({ "op": op, "sale": sale(id), "lines": [beer], "customer": { "name": id } })
        }
        [op, id] => json!({ "op": op, "sale": sale(id) }),
        [op, id, seat] => json!({ "op": op, "sale": sale(id), "lines": [line(seat, 50)] }),
        _ => panic!("{words}"),
    }
}

async fn check(till: &mut Staff, steps: &[(&str, Value)]) {
    let answers = till.pipeline(&Vec::from_iter(steps.iter().map(|step| request(step.0)))).await;
    for ((words, expected), answer) in steps.iter().zip(answers) {
        assert!(answer["error"].is_null() && has(&answer, expected), "{words} gave {answer} in {steps:?}");
    }
}

#[tokio::test]
async fn each_request_finds_what_those_before_it_did_and_nothing_of_those_after_it() {
    let cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let _office = Staff::open_shop(&cluster, "office", north()).await;
    let mut till = Staff::join_as(&cluster, "till", north(), "supervisor").await;
    till.hold("1A").await;
    till.hold("1B").await;
    let ok = |words| (words, json!({}));
    let sold = |words| (words, json!({ "outcome": "confirmed" }));
    let takings = |total: i64| ("takings", json!({ "total": total }));
    check(&mut till, &[sold("sell 0"), ok("forget_day"), sold("sell 1"), sold("sell 2")]).await;
    check(&mut till, &[takings(10), ok("forget_day"), takings(0)]).await;
    check(&mut till, &[sold("sell 3"), ok("void 3"), takings(0), sold("sell 4")]).await;
    check(&mut till, &[ok("reserve 5"), sold("confirm 5"), takings(10), ok("void 5"), takings(5)]).await;

    till.ask(request("watch_orders")).await;
    till.go_offline(&cluster).await;
    check(&mut till, &[ok("reserve 6 1A"), ok("reserve 6 1A"), ok("cancel 6"), sold("sell 7 1A")]).await;
    check(&mut till, &[("sell 8 2A", json!({ "reason": "offline" })), sold("sell 8 1B"), ok("refund 8")])
        .await;
    let one = ("find_orders", json!({ "orders": [{ "sale": sale("Ada1") }] }));
    check(&mut till, &[sold("sell Ada1"), one, sold("sell Ada2")]).await;
}

#[tokio::test]
async fn a_watch_of_held_rows_has_an_event_for_the_commit_behind_it() {
    let cluster = Cluster::start(3).await;
    let mut van = Staff::join(&cluster, "van", north()).await;
    van.ask(json!({ "op": "watch", "prefix": "job/" })).await;
    let put = |key| json!({ "op": "commit", "edits": [{ "set": key, "value": "x" }] });
    let watch = json!({ "op": "watch", "prefix": "job/", "events": true, "initial": false });
    van.pipeline(&[put("job/before"), watch, put("job/behind")]).await;
    van.ask(put("job/last")).await;
    assert_eq!(van.event(json!({ "event": "rows" })).await["rows"][0]["key"], "job/behind");
}

#[tokio::test]
async fn a_request_that_waits_for_a_server_holds_up_no_other() {
    let cluster = Cluster::start(3).await;
    let mut till = Staff::join(&cluster, "till", north()).await;
    till.go_offline(&cluster).await;
    till.send(json!({ "op": "watch", "prefix": "job/" })).await;
    till.send(json!({ "op": "unwatch", "prefix": "gate/fri/" })).await;
    till.send(request("watch_gate")).await;
    till.send(json!({ "op": "sync", "timeout_ms": 3_600_000 })).await;
    assert_eq!(till.ask(request("sell 1")).await["outcome"], "confirmed");
}

#[tokio::test]
async fn a_till_whose_input_ends_tells_of_every_pending_sale_that_it_settles() {
    let cluster = Cluster::start(3).await;
    let mut till = Staff::join(&cluster, "till", north()).await;
    till.until(json!({ "op": "create_items", "items": [{ "item": "pass", "count": 100_000 }] }), json!({}))
        .await;
    let pass = json!({ "item": "pass", "price": 5 });
    for id in ["a", "b", "c", "d"] {
        till.sell(id, std::slice::from_ref(&pass)).await;
    }
    till.go_offline(&cluster).await;
    let sell =
        |id: u32| json!({ "op": "sell", "sale": sale(&id.to_string()), "lines": [pass], "pending": true });
    till.pipeline(&Vec::from_iter((0..500).map(sell))).await;
    let pending =
        async |till: &mut Staff| till.ask(json!({ "op": "status" })).await["pending"].as_u64().unwrap();
    let before = pending(&mut till).await;
    till.stop().await;

    cluster.let_name_reach("till", &[1, 2, 3]);
    let mut process = cluster
        .device_command("till")
        .arg("--json")
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    // Ordinary sales make it stock up, and so stay online to hand that back as it closes.
    let sales =
        String::from_iter((500..504).map(|id| {
            format!("{}\n", json!({ "op": "sell", "sale": sale(&id.to_string()), "lines": [pass] }))
        }));
    process.stdin.as_mut().unwrap().write_all(sales.as_bytes()).await.unwrap();
    let (mut lines, mut told) = (BufReader::new(process.stdout.take().unwrap()).lines(), 0);
    while let Some(line) = in_time("a line", lines.next_line()).await.unwrap() {
        if line.contains(r#""event":"settled""#) {
            told += 1;
            process.stdin = None;
        }
    }
    assert!(process.wait().await.unwrap().success());
    cluster.let_name_reach("till", &[]);
    assert_eq!(told + pending(&mut Staff::reopen(&cluster, "till").await).await, before);
}
