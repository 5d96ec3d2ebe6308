//! A small festival, stopped in the middle of its day and kept as files, which this build must be able to go on with.

use std::time::Duration;

use serde_json::{Value, json};
use tokio::process::Command;
use tokio::time::sleep;

use super::{ADVICE, golden};
use crate::harness::*;

const CENTURY_S: u64 = 100 * 365 * 24 * 3600;

fn caps(count: u64) -> Value {
    json!({ "scope": "tour", "item": "cap", "count": count, "price": 5 })
}

#[tokio::test]
#[ignore = "scripts/new-format runs it"]
async fn write_golden_cluster() {
    let mut cluster = Cluster::start_tuned(3, "checkpoint_interval_ms = 300").await;
    cluster.order(&format!("certificate-life {CENTURY_S}")).await;
    let mut till = Staff::open_shop(&cluster, "till", north()).await;
    let create =
        json!({ "op": "create_items", "scope": "tour", "items": [{ "item": "cap", "count": 1000 }] });
    till.until(create, json!({})).await;
    till.sell("kept", &[line("1A", 10), caps(2)]).await;
    till.sell("refunded", &[line("1B", 10)]).await;
    till.ask(json!({ "op": "refund", "sale": sale("refunded") })).await;
    till.ask(json!({ "op": "scan", "sale": sale("kept") })).await;
    till.ask(json!({ "op": "note", "sale": sale("kept"), "note": "seat", "text": "aisle" })).await;
    till.until_stock("north", "arena", json!({ "sold": 1 })).await;
    till.hold("2A").await;
    till.hold("2B").await;
    till.sync().await;
    let stolen = cluster.device("stolen", north()).await;
    cluster.order("revoke stolen").await;
    receipt(&bump(&stolen, north(), "visits").await).await;
    output_of(&mut cluster.command("backup", "backup.bin --cluster .")).await;

    // Opening files the journal, so that the till has records in its database, its journal and its witness.
    till.go_offline(&cluster).await;
    let mut till = till.restart(&cluster, || {}).await;
    till.sell("offline", &[line("2A", 10)]).await;
    till.ask(json!({ "op": "sell", "sale": sale("pending"), "lines": [line("2C", 10)], "pending": true }))
        .await;
    till.stop().await;
    // Long enough for a checkpoint, so that the rows are in the state and not only in the log.
    sleep(Duration::from_secs(2)).await;
    for server in 1..=3 {
        cluster.stop(server).await;
    }

    let mut tar = Command::new("tar");
    tar.args(["--exclude=./?.log", "--exclude=./stolen", "--exclude=LOG*", "-czf"])
        .arg(golden("cluster.tar.gz"));
    output_of(tar.arg("-C").arg(cluster.path("")).arg(".")).await;
}

#[tokio::test]
async fn this_build_goes_on_from_the_files_that_its_format_began_with() {
    println!("{ADVICE}");
    let mut cluster = Cluster::unpack(&golden("cluster.tar.gz")).await;
    output_of(&mut cluster.command("restore", "backup.bin --cluster . --into restored")).await;

    cluster.let_name_reach("till", &[]);
    let mut till = Staff::reopen(&cluster, "till").await;
    assert_has(&till.ask(json!({ "op": "status" })).await, json!({ "outbox_groups": 2, "pending": 1 }));
    check_orders(&mut till).await;
    till.sell("held", &[line("2B", 10)]).await;

    for server in 1..=3 {
        let listen = cluster.address(server).to_string();
        cluster.spawn(server, cluster.server_command(server).args(["--listen", &listen]));
    }
    cluster.until_all_serve().await;
    till.go_online(&cluster, &[1, 2, 3]).await;
    till.event(json!({ "event": "settled", "outcome": "confirmed" })).await;
    till.sync().await;

    let mut office = Staff::join(&cluster, "office", north()).await;
    check_orders(&mut office).await;
    office.sell("new", &[line("1B", 10), caps(998)]).await;
    office.until_stock("north", "arena", json!({ "sold": 5, "alarms": [] })).await;
    office.until_stock("tour", "cap", json!({ "sold": 1000, "alarms": [] })).await;
    for server in 1..=3 {
        assert_eq!(cluster.report(server).await.unwrap().disk.failures, 0);
        assert!(!cluster.log(server).contains("damage"));
    }
}

async fn check_orders(staff: &mut Staff) {
    let expected = [
        (
            "kept",
            json!({ "lines": [{ "seats": ["1A"], "ended": false }, { "item": "cap" }], "notes": { "seat": "aisle" } }),
        ),
        ("refunded", json!({ "lines": [{ "ended": true }] })),
        ("offline", json!({ "state": "confirmed" })),
    ];
    for (id, order) in expected {
        assert_has(&staff.ask(json!({ "op": "order", "sale": sale(id) })).await["order"], order);
    }
    let ticket = staff.ask(json!({ "op": "ticket", "sale": sale("kept") })).await;
    assert_has(&ticket["ticket"], json!({ "scans": [{ "verdict": "admitted" }] }));
}
