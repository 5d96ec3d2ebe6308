//! The books are audited while only a monitor is looking.

use std::time::Duration;

use tokio::time::{sleep, timeout};

use crate::harness::*;

const RAISED: &str = "seamline_alarms{kind=\"ticket_without_stock\"} 1\n";

async fn metrics(cluster: &Cluster, server: u16) -> String {
    let request = cluster.get(server, "/metrics").bearer_auth(cluster.secret("monitor.token"));
    request.send().await.unwrap().error_for_status().unwrap().text().await.unwrap()
}

/// The series that has the alarm's id.
async fn named_flaw(cluster: &Cluster, server: u16) -> String {
    let is_its =
        |line: &&str| line.starts_with("seamline_alarm_raised{id=") && line.contains("ticket_without_stock");
    metrics(cluster, server).await.lines().find(is_its).unwrap().to_owned()
}

/// A patrol starts late and rests long, so this outlasts the harness's usual patience.
async fn until_raised(cluster: &Cluster, server: u16) {
    let raised = async {
        while !metrics(cluster, server).await.contains(RAISED) {
            sleep(Duration::from_millis(500)).await;
        }
    };
    timeout(Duration::from_secs(120), raised).await.expect("the alarm reaches the metrics");
}

#[tokio::test]
async fn one_server_counts_an_oversold_item_in_its_metrics_and_another_takes_over_when_it_dies() {
    let mut cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let _office = Staff::open_shop_with(&cluster, "office", north(), false).await;
    let mut till = Staff::join_as(&cluster, "till", north(), "till").await;
    till.sell_arena_as_unlimited("1", true).await;
    till.sync().await;

    until_raised(&cluster, 3).await;
    assert!(metrics(&cluster, 3).await.contains("seamline_audit_age_seconds "));
    for server in [1, 2] {
        assert!(!metrics(&cluster, server).await.contains("seamline_audit_age_seconds"));
    }
    let flaw = named_flaw(&cluster, 3).await;
    cluster.kill(3).await;
    until_raised(&cluster, 2).await;
    assert_eq!(named_flaw(&cluster, 2).await, flaw);
}
