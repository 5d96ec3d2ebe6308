//! `seamline device`, `import` and `demo` as programs: what they accept, and what they print.

use std::fs;
use std::process::Stdio;

use serde_json::{Value, json};
use tokio::io::AsyncWriteExt;
use tokio::process::Command;

use crate::harness::*;

/// Feeds a command all its input, and returns what it printed by the time that it exited by itself.
async fn feed(command: &mut Command, input: &[u8]) -> String {
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let mut stdin = child.stdin.take().unwrap();
    let write = async move { stdin.write_all(input).await.unwrap() };
    let ((), output) =
        in_time("the device to exit", async { tokio::join!(write, child.wait_with_output()) }).await;
    let output = output.unwrap();
    assert!(output.status.success());
    String::from_utf8(output.stdout).unwrap()
}

#[tokio::test]
async fn the_demo_tells_a_true_story() {
    assert!(output_of(seamline("demo").arg("--fast")).await.contains("Every ✓ was checked"));
}

#[tokio::test]
async fn bad_lines_get_errors_and_harm_nothing() {
    let cluster = Cluster::start(3).await;
    let too_long = vec![b'x'; 17 << 20];
    let bad: [&[u8]; 10] = [
        b"{",
        b"[1]",
        b"\xff\xfe",
        &too_long,
        br#"{"op":"dance"}"#,
        br#"{"op":"status","verbose":true}"#,
        br#"{"op":"commit","edits":[{"set":"k","amount":1}]}"#,
        br#"{"op":"sell","sale":"s","lines":[]}"#,
        br#"{"op":"sell","sale":"north/d/m/s","lines":[{"item":"x","price":1.5}]}"#,
        br#"{"op":"sell","sale":"north/d/m/s","lines":[{"item":"x","price":1,"cuont":2}]}"#,
    ];
    let input = [&bad.join(&b'\n')[..], b"\n\n", br#"{"id":"last","op":"status"}"#].concat();
    let token = cluster.token("till", north()).await.to_string();
    let output = feed(cluster.device_command("till").args(["--json", "--token", &token]), &input).await;
    let lines = output.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    let mut expected = vec![json!({ "error": { "code": "bad_request" } }); bad.len()];
    expected.push(json!({ "id": "last", "ok": { "outbox_groups": 0 } }));
    assert_has(&lines.filter(|line| line.get("event").is_none()).collect(), expected.into());
}

#[tokio::test]
async fn a_person_can_type_a_sale() {
    let cluster = Cluster::start(3).await;
    let mut till = Staff::open_shop(&cluster, "till", north()).await;
    till.hold("1A").await;
    till.hold("1B").await;
    let typed = b"help\nsell arena=1A\nsell arena=1A@4500 --id s --to 'Cleo Jones'\nupgrade s arena=1B@5000\norder s\nrefund s\n";
    till.stop().await;
    let printed = feed(cluster.device_command("till").args(["--day", "fri"]), typed).await;
    for text in [
        "Sell a basket",
        "give a price",
        "confirmed: 4500",
        "confirmed: 500 ",
        "Cleo Jones",
        "1A at 4500 (void)",
        "refunded: 5000",
    ] {
        assert!(printed.contains(text), "expected {text:?} in:\n{printed}");
    }
}

#[tokio::test]
async fn the_whole_store_can_be_driven_with_json() {
    let cluster = Cluster::start(3).await;
    let (mut ada, mut ben) =
        tokio::join!(Staff::open_shop(&cluster, "ada", north()), Staff::join(&cluster, "ben", north()));
    let read = json!({ "op": "read", "prefixes": [{ "prefix": "k/" }], "digest": true });
    assert_eq!(ben.error(read.clone()).await, "not_held");
    ben.ask(json!({ "op": "watch", "prefix": "k/", "events": true })).await;

    let edits = json!([{ "add": "k/count", "amount": -3 }, { "set": "k/name", "value": "x" }, { "insert": "k/set", "member": "m" }]);
    let spend = json!({ "op": "spend", "needs": [{ "scope": "tour", "item": "shirt", "count": 10 }], "edits": edits });
    let spent = ada.until(spend, json!({ "outcome": "confirmed" })).await;
    ben.event(json!({ "event": "rows", "rows": [{ "count": -3 }, { "value": "x" }, { "key": "k/set", "member": "m" }] })).await;
    let digest = ben.ask(read.clone()).await;
    ada.until(json!({ "op": "fetch", "prefixes": ["k/"], "digest": true }), digest).await;
    assert_eq!(
        ben.error(json!({ "op": "commit", "edits": [{ "add": "k/name", "amount": 1 }] })).await,
        "rejected"
    );

    let tokens = Vec::from_iter(spent["spends"].as_array().unwrap().iter().map(|spend| &spend["token"]));
    ben.ask(json!({ "op": "commit", "edits": [{ "remove": "k/name" }], "give_back": tokens })).await;
    ben.event(json!({ "rows": [{ "key": "k/name", "gone": true }] })).await;
    ben.until_stock("tour", "shirt", json!({ "free": 10 })).await;
    ben.ask(json!({ "op": "withdraw", "scope": "tour", "item": "shirt", "count": 4 })).await;
    ben.ask(json!({ "op": "add_stock", "scope": "tour", "items": [{ "item": "shirt", "count": 9000 }] }))
        .await;
    ben.ask(json!({ "op": "prepare", "hours": 2, "items": [{ "scope": "tour", "item": "shirt", "per_hour": 3 }] })).await;
    ben.until(json!({ "op": "holdings" }), json!({ "rights": [{ "item": "shirt" }] })).await;
    ben.ask(json!({ "op": "hand_back" })).await;
    ben.until_stock("tour", "shirt", json!({ "stock": 9006, "free": 9006 })).await;

    ben.ask(json!({ "op": "unwatch", "prefix": "k/" })).await;
    assert_eq!(ben.error(read).await, "not_held");
}

#[tokio::test]
async fn json_values_are_written_and_read_also_by_a_sale_that_was_left_pending_offline() {
    let cluster = Cluster::start(3).await;
    let mut ada = Staff::open_shop(&cluster, "ada", north()).await;
    let job = json!({ "state": "done", "parts": [1, 2] });
    ada.ask(json!({ "op": "set_offline", "offline": true })).await;
    let edits = json!([{ "set": "k/job", "json": job }, { "set": "k/none", "json": null }, { "set": "k/text", "value": "done" }]);
    let spend = json!({ "op": "spend", "needs": [{ "item": "arena" }], "edits": edits, "pending": true });
    assert_has(&ada.ask(spend).await, json!({ "outcome": "pending" }));
    ada.ask(json!({ "op": "set_offline", "offline": false })).await;
    ada.event(json!({ "event": "settled" })).await;

    let rows = json!([
        { "scope": "north", "key": "k/job", "value": job.to_string(), "json": job },
        { "scope": "north", "key": "k/none", "value": "null", "json": null },
        { "scope": "north", "key": "k/text", "value": "done" },
    ]);
    assert_eq!(ada.until(json!({ "op": "fetch", "prefixes": ["k/"] }), json!({})).await["rows"], rows);
    let both = json!({ "op": "commit", "edits": [{ "set": "k/job", "json": 1, "value": "1" }] });
    assert_eq!(ada.error(both).await, "bad_request");
}

#[tokio::test]
async fn a_catalog_is_imported_whole_or_not_at_all() {
    let cluster = Cluster::start(3).await;
    let mut office = Staff::open_shop(&cluster, "office", north()).await;
    let good: String =
        (0..5000).map(|number| format!("{},item-{number},7,\n", ["south", "tour"][number % 2])).collect();
    let import = |last_line: &str| {
        fs::write(cluster.path("catalog.csv"), format!("scope,item,stock,seats\n{good}{last_line}\n"))
            .unwrap();
        cluster.command("import", "catalog.csv --goods --cluster .")
    };
    for bad in ["tour,cap,some,", "tour,shirt,11,", "east,cap,1,", "tour,a cap,1,", "tour,box,,A A"] {
        assert_fails(&mut import(bad), "line 5002").await;
    }
    office.until(json!({ "op": "stock", "scope": "south" }), json!({ "items": [] })).await;

    for _ in 0..2 {
        assert!(output_of(&mut import("south,box,,A B|C")).await.starts_with("5001 items"));
    }
    office.until_stock("south", "box", json!({ "stock": 3 })).await;
    office.until_stock("tour", "item-4999", json!({ "stock": 7 })).await;
}

#[tokio::test]
async fn a_dry_run_shows_a_catalogs_seats_and_creates_nothing() {
    let cluster = Cluster::start(3).await;
    let mut office = Staff::join(&cluster, "office", north()).await;
    let import = |seats: &str, flags: &str| {
        fs::write(cluster.path("catalog.csv"), format!("Item;Scope;Seats\r\nhall;north;{seats}\r\n"))
            .unwrap();
        cluster.command("import", &format!("catalog.csv --cluster . {flags}"))
    };
    let said = output_of(&mut import("A1-A30", "--dry-run")).await;
    assert!(said.contains("with 30 seats") && said.contains(r#"a row of 30: "A1" to "A30""#), "{said}");
    let request = json!({ "op": "import", "path": cluster.path("catalog.csv"), "dry_run": true });
    assert_has(&office.ask(request).await, json!({ "items": 1, "seats": 30 }));

    // Either dry run would have left the item with other stock than this.
    assert!(output_of(&mut import("A1-A20|'Royal Box'", "")).await.contains("with 21 seats"));
    office.until_stock("north", "hall", json!({ "stock": 21 })).await;
    assert_fails(&mut import("A1-A30", "--dry-run"), "line 2: the item already exists").await;
}
