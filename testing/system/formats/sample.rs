//! A small festival, stopped in the middle of its day and kept as files, which this build must be able to go on with.

use serde_json::{Value, json};

use super::golden;
use crate::harness::*;

fn caps(count: u64) -> Value {
    json!({ "scope": "tour", "item": "cap", "count": count, "price": 5 })
}

#[tokio::test]
async fn this_build_goes_on_from_the_files_of_format_33() {
    let mut cluster = Cluster::unpack(&golden("33/cluster.tar.gz")).await;
    seamline_device_store::pass_for_original(&cluster.path("till.witness")).unwrap();
    output_of(&mut cluster.command("restore", "backup.bin --cluster . --into restored")).await;

    cluster.let_name_reach("till", &[]);
    let mut till = Staff::reopen(&cluster, "till").await;
    assert_has(&till.ask(json!({ "op": "status" })).await, json!({ "outbox_groups": 2, "pending": 1 }));
    check_orders(&mut till).await;
    till.sell("held", &[line("2B", 10)]).await;

    for server in 1..=3 {
        let listen = cluster.address(server).to_string();
        cluster.spawn(server, cluster.server_command(server).args(["--raise-format", "--listen", &listen]));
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
