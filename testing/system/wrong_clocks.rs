//! What a device had seen counts for more than its clock.

use serde_json::{Value, json};

use crate::harness::*;

/// The exit is scanned first, so its clock is behind the entry's, as a slow one would be.
#[tokio::test]
async fn a_guest_whose_exit_is_dated_before_the_entry_comes_in_again_and_just_once() {
    let cluster = Cluster::start(3).await;
    let (mut entrance, mut way_out) =
        tokio::join!(Staff::join(&cluster, "entrance", north()), Staff::join(&cluster, "exit", north()));
    let party = json!({ "item": "pass", "count": 2, "price": 1, "admits": true, "unlimited": true });
    let sold =
        entrance.ask(json!({ "op": "sell", "sale": sale("s"), "lines": [party], "codes": true })).await;
    let scan = |person: usize| json!({ "op": "scan", "code": sold["codes"][person]["code"], "day": "fri" });
    let ticket = json!({ "op": "ticket", "sale": sale("s") });
    way_out.until(ticket.clone(), json!({ "ticket": { "listed": true } })).await;

    way_out.go_offline(&cluster).await;
    assert_eq!(way_out.ask(json!({ "op": "scan", "sale": sale("s"), "exit": true })).await["count"], 2);
    tokio::time::sleep(std::time::Duration::from_millis(5)).await;
    for person in 0..2 {
        assert_eq!(entrance.ask(scan(person)).await["verdict"], "admitted");
    }
    way_out.go_online(&cluster, &[1, 2, 3]).await;
    let shown = entrance.until(ticket.clone(), json!({ "ticket": { "scans": [{}, {}, {}] } })).await;
    assert_eq!(shown["ticket"]["inside"], json!([]));

    for verdict in ["admitted", "duplicate"] {
        assert_eq!(entrance.ask(scan(1)).await["verdict"], verdict);
    }
    let scans: Value = ["admitted", "admitted", "left", "admitted", "duplicate"]
        .map(|verdict| json!({ "verdict": verdict, "flagged": verdict == "duplicate" }))
        .into();
    way_out.until(ticket, json!({ "ticket": { "scans": scans, "inside": [[2, 1]] } })).await;
}
