//! What an operator is shown of devices that have been away.

use std::time::Duration;

use futures::StreamExt;
use serde_json::{Value, json};

use crate::harness::*;

async fn listed(cluster: &Cluster, name: &str) -> Value {
    let lines = cluster.order("devices --json").await;
    let mut devices = lines.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    devices.find(|device| device["name"] == name).unwrap_or_default()
}

/// One search may take longer than an alarm lasts, so the searches overlap.
async fn until_raised(cluster: &Cluster, alarm: &str) {
    let starts = futures::stream::repeat(Duration::from_millis(500)).then(tokio::time::sleep);
    let searches = starts.map(|()| cluster.alarms()).buffer_unordered(16);
    in_time(alarm, searches.any(|alarms| std::future::ready(alarms.contains(alarm)))).await;
}

#[tokio::test]
async fn a_device_in_its_box_is_listed_and_named_before_and_after_it_expires() {
    const LIFE_S: u64 = 40;
    let cluster = Cluster::start(3).await;
    let _online = cluster.device("online", north()).await;
    cluster.device("boxed", north()).await.close().await;
    cluster.order(&format!("certificate-life {LIFE_S}")).await;
    for (standing, alarm) in
        [("expiring", "Expiring Device: boxed, of"), ("expired", "Expired Device: boxed, of")]
    {
        let is_listed =
            eventually(standing, async || listed(&cluster, "boxed").await["standing"] == standing);
        tokio::join!(is_listed, until_raised(&cluster, alarm));
    }
    assert_eq!(listed(&cluster, "online").await["standing"], "enrolled");

    let expired_unix_s = listed(&cluster, "boxed").await["expires_unix_s"].as_u64().unwrap();
    cluster.order("reinstate boxed").await;
    let boxed = listed(&cluster, "boxed").await;
    assert_eq!(boxed["standing"], "reinstated");
    assert!(boxed["expires_unix_s"].as_u64().unwrap() >= expired_unix_s + LIFE_S);
    assert!(!cluster.alarms().await.contains("Expir"));
}

#[tokio::test]
async fn a_till_that_has_expired_voids_what_it_sells() {
    let cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let mut till = Staff::join_as(&cluster, "till", north(), "cashier").await;
    till.sync().await;
    till.stop().await;
    cluster.order("certificate-life 40").await;
    eventually("its expiry", async || listed(&cluster, "till").await["standing"] == "expired").await;
    let mut till = Staff::reopen(&cluster, "till").await;
    till.until(json!({ "op": "status" }), json!({ "barred": "expired" })).await;
    till.sell("1", &[json!({ "item": "beer", "price": 5, "unlimited": true })]).await;
    assert_eq!(till.ask(json!({ "op": "void", "sale": sale("1") })).await["total"], 5);
}
