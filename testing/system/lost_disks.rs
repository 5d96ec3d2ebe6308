//! Sales that were on no disk but those which have been rolled back, and their till's.

use std::fs;

use serde_json::json;
use tokio::process::Command;

use crate::harness::*;

pub async fn copy_all_disks(cluster: &mut Cluster, from: &str, to: &str) {
    for server in 1..=3 {
        cluster.stop(server).await;
    }
    for server in 1..=3 {
        let [from, to] = [from, to].map(|name| cluster.path(&format!("{name}-{server}")));
        fs::remove_dir_all(&to).ok();
        output_of(Command::new("cp").arg("-r").args([from, to])).await;
    }
    (1..=3).for_each(|server| cluster.restart(server));
    cluster.until_all_serve().await;
}

/// Waits until a device has delivered all that it has to a cluster that shows it nothing.
pub async fn until_withheld(device: &mut Staff) {
    let waiting = json!({ "unreceived_groups": 0, "waiting_for": "the cluster's recovery from a restore" });
    device.until(json!({ "op": "status" }), waiting).await;
}

#[tokio::test]
async fn a_till_brings_its_lost_sales_back_and_an_alarm_names_the_seat_that_was_sold_again() {
    let mut cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let mut office = Staff::open_shop(&cluster, "office", north()).await;
    let mut till = Staff::join_as(&cluster, "till", north(), "till").await;
    office.sync().await;
    office.go_offline(&cluster).await;
    copy_all_disks(&mut cluster, "data", "old").await;
    let shirt = json!({ "scope": "tour", "item": "shirt", "count": 1, "price": 5 });
    till.sell("lost", &[line("1A", 100), line("1B", 100), shirt]).await;
    till.sync().await;
    till.go_offline(&cluster).await;
    copy_all_disks(&mut cluster, "old", "data").await;

    office.go_online(&cluster, &[1]).await;
    office.sell("again", &[line("1B", 100)]).await;
    cluster.let_name_reach("till", &[1]);
    until_withheld(&mut till).await;
    cluster.order("recovery --accept-selling-twice").await;
    till.sync().await;
    office.until(json!({ "op": "order", "sale": sale("lost") }), json!({})).await;
    office.until_stock("tour", "shirt", json!({ "sold": 1, "alarms": [] })).await;
    let both = json!({ "items": [{ "sold": 2, "alarms": [{}, {}] }] });
    let report = office.until(json!({ "op": "stock", "item": "arena" }), both).await;
    let alarms = report["items"][0]["alarms"].as_array().unwrap();
    assert!(alarms.iter().any(|it| it["name"] == "office"), "{report}");
    assert!(alarms.iter().all(|it| it["units"] == json!([[1, 1]])), "{report}");
    let mut shown = String::new();
    eventually("a whole search", async || {
        shown = cluster.alarms().await;
        shown.contains("north:arena. 1 unit may have two buyers") && !shown.contains("Not searched")
    })
    .await;
    assert!(!shown.contains("Without"), "an honest till is accused: {shown}");
    assert!(!shown.contains("twice. Both uses"), "an honest till is said to have sold twice: {shown}");
    assert_eq!(shown.matches("Double Spend").count(), 1, "an honest till is accused: {shown}");
    assert!(shown.contains("Lost History: till. It has sold 3 units"), "{shown}");
}

/// No checkpoint has the grant, and the till stays away.
#[tokio::test]
async fn a_seam_goes_on_and_keeps_a_seat_sold_although_every_lane_log_is_lost_in_a_crash() {
    let tables = format!("[tuning]\ncheckpoint_interval_ms = 600000\n{SHIPPED_ROLES}");
    let mut cluster = Cluster::start_with(3, &tables).await;
    let mut office = Staff::open_shop(&cluster, "office", north()).await;
    let mut till = Staff::join_as(&cluster, "till", north(), "till").await;
    office.sync().await;
    office.go_offline(&cluster).await;
    till.sell("first", &[line("1A", 100)]).await;
    till.go_offline(&cluster).await;
    for server in 1..=3 {
        cluster.kill(server).await;
    }
    for server in 1..=3 {
        fs::remove_dir_all(cluster.path(&format!("data-{server}/lanes"))).unwrap();
        cluster.restart(server);
    }

    office.go_online(&cluster, &[1, 2, 3]).await;
    office.sell("second", &[line("1B", 100)]).await;
    let again = office.ask(json!({ "op": "sell", "sale": sale("again"), "lines": [line("1A", 100)] })).await;
    assert_eq!(again["outcome"], "refused", "{again}");
    till.go_online(&cluster, &[1, 2, 3]).await;
    office.until(json!({ "op": "order", "sale": sale("first") }), json!({})).await;
}
