//! What a device had seen counts for more than its clock.

use seamline_core::protocol::ToServer;
use serde_json::{Value, json};

use crate::console::until_shown;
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

#[tokio::test]
async fn a_server_names_a_device_whose_clock_is_far_off_until_it_is_set_right() {
    let cluster = Cluster::start(3).await;
    let _punctual = Staff::join(&cluster, "punctual", north()).await;
    let mut session = RawDevice::join(&cluster, north()).await.welcomed(&cluster, 1).await;
    for (slow_s, named) in [(3600, json!([{ "identity": { "name": "raw" } }])), (0, json!([]))] {
        let unix_s = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() - slow_s;
        session.sender.send(&ToServer::Clock(unix_s)).await.unwrap();
        until_shown(&cluster, 1, "/status", json!({ "wrong_clocks": named })).await;
        let is_raised = async || cluster.alarms().await.contains("Warning: Wrong Clock: raw");
        eventually("the warning to follow the clock", async || is_raised().await == (slow_s > 0)).await;
        assert!(cluster.alarms().await.starts_with("Alarms: 0"));
    }
}
