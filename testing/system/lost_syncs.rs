//! What is told of a group whose last sync hangs, or never reaches the disk.

use std::fs;
use std::time::Duration;

use serde_json::json;
use tokio::process::Command;
use tokio::time::sleep;

use crate::harness::*;

/// Opens the till with `lost_syncs.c`.
async fn reopen(cluster: &Cluster) -> Staff {
    let (source, library) = (cluster.path("disk.c"), cluster.path("disk.so"));
    fs::write(&source, include_str!("lost_syncs.c")).unwrap();
    output_of(Command::new("cc").args(["-shared", "-fPIC", "-o"]).args([&library, &source])).await;
    let mut command = cluster.device_command("till");
    command.env("LD_PRELOAD", library);
    command.envs(["HANG_WHILE", "HUNG", "PASS_ONE", "ON_THE_DISK"].map(|name| (name, cluster.path(name))));
    Staff::of_command("till", &mut command).await
}

/// A power cut and the loss of the witness would take it from the till, and a retry would sell again.
#[tokio::test]
async fn a_sale_is_not_uploaded_before_its_last_sync() {
    let cluster = Cluster::start(3).await;
    let mut till = Staff::open_shop(&cluster, "till", north()).await;
    till.hold("1A").await;
    till.stop().await;
    let (office, mut till) = (cluster.device("office", north()).await, reopen(&cluster).await);
    till.sync().await;
    let is_uploaded = async || {
        in_time("a sync", office.sync_with_every_host()).await.unwrap();
        office.fetch(north(), &[], &["order/"]).await.is_ok_and(|found| !found.entries.is_empty())
    };

    fs::write(cluster.path("HANG_WHILE"), []).unwrap();
    till.send(json!({ "op": "sell", "sale": sale("a"), "lines": [line("1A", 10)] })).await;
    eventually("the sync to hang", async || cluster.path("HUNG").exists()).await;
    sleep(Duration::from_secs(1)).await;
    assert!(!is_uploaded().await, "the servers have a sale that its till may lose");
    fs::remove_file(cluster.path("HANG_WHILE")).unwrap();
    eventually("the upload", is_uploaded).await;
}

/// No later sync writes those sectors, so a journal that relied on them would be damaged by the next power cut.
#[tokio::test]
async fn an_open_goes_by_the_disk_and_not_by_what_a_failed_sync_has_left_in_the_cache() {
    let cluster = Cluster::start(3).await;
    let mut till = Staff::join(&cluster, "till", north()).await;
    till.sync().await;
    till.go_offline(&cluster).await;
    let edit = json!({ "op": "commit", "edits": [{ "add": "visits", "amount": 1 }] });
    till.ask(edit.clone()).await;
    fs::copy(cluster.path("till/device.journal-0"), cluster.path("ON_THE_DISK")).unwrap();
    till.ask(edit).await;
    till.stop().await;
    let status = reopen(&cluster).await.ask(json!({ "op": "status" })).await;
    assert_eq!(status["unreceived_groups"], 1);
}

#[tokio::test]
async fn the_app_hears_how_a_pending_sale_ended_although_the_till_was_killed_as_it_settled() {
    let cluster = Cluster::start(3).await;
    let mut till = Staff::open_shop(&cluster, "till", north()).await;
    till.sell("first", &[line("1B", 10)]).await;
    till.sync().await;
    till.go_offline(&cluster).await;
    till.ask(json!({ "op": "sell", "sale": sale("a"), "lines": [line("1A", 10)], "pending": true })).await;
    till.stop().await;
    let till = reopen(&cluster).await;
    let witness = || fs::read(cluster.path("till.witness")).unwrap();
    let before = witness();
    fs::write(cluster.path("HANG_WHILE"), []).unwrap();
    cluster.let_name_reach("till", &[1, 2, 3]);
    // Each sync is let through, up to the one whose witness has the settlement.
    eventually("the settlement's sync to hang", async || {
        let is_hung = !cluster.path("PASS_ONE").exists() && cluster.path("HUNG").exists();
        let is_settling = is_hung && witness() != before;
        if is_hung && !is_settling {
            fs::write(cluster.path("PASS_ONE"), []).unwrap();
        }
        is_settling
    })
    .await;
    let mut till = till.restart(&cluster, || {}).await;
    till.event(json!({ "event": "settled_earlier", "sale": sale("a"), "outcome": "confirmed" })).await;
}
