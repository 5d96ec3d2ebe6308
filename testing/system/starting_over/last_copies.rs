//! Edits whose only copy is on a device that has moved or was reinstated, and losses that only one server has heard of.

use std::fs;

use seamline_core::protocol::{Hello, OwnGroup, Past, Upload};
use seamline_device::Options;

use super::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_device_that_was_reinstated_after_the_backup_brings_its_edits_back() {
    let mut cluster = Cluster::start(3).await;
    let till = cluster.device("till", north()).await;
    till.set_offline(true).unwrap();
    cluster.order("revoke till").await;
    cluster.order("discard till --accept-losing-edits").await;
    back_up(&cluster).await;
    cluster.order("reinstate till --accept-selling-twice").await;
    till.set_offline(false).unwrap();
    deliver_one(&till).await;

    recover(&mut cluster, "old").await;
    deliver_one(&till).await;
    assert_eq!(fresh_count(&cluster, "reader").await, 2);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_moved_device_offers_the_edits_of_its_revoked_id_and_keeps_them_once_a_backup_has_them() {
    let mut cluster = Cluster::start(3).await;
    let options = Options::new(cluster.path("handheld"));
    let till = Device::open(options.clone().token(cluster.token("till", north()).await)).await.unwrap();
    back_up(&cluster).await;
    let mut folders = Vec::new();
    let mut move_on = async |device: Device, cluster: &Cluster, name: &str| {
        deliver_one(&device).await;
        device.close().await;
        Device::move_to(&options.clone().token(cluster.token(name, north()).await)).await.unwrap();
        cluster.order(&format!("revoke {} --accept-refusing-tickets", device.identity().name)).await;
        folders.push(options.directory.join(format!("former-{}", device.identity().device)));
    };
    move_on(till, &cluster, "second").await;

    recover(&mut cluster, "old").await;
    let second = Device::open(options.clone()).await.unwrap();
    accept_losing(&cluster, &["till: barred"]).await;
    in_time("a sync", second.sync()).await.unwrap();
    second.close().await;
    crate::revocation::until_quarantined(&cluster, "till", 1).await;
    cluster.order("accept till").await;
    assert_eq!(fresh_count(&cluster, "reader").await, 1);

    move_on(Device::open(options.clone()).await.unwrap(), &cluster, "third").await;
    let third = Device::open(options.clone()).await.unwrap();
    in_time("a sync", third.sync()).await.unwrap();
    assert!(folders[1].exists());
    back_up(&cluster).await;
    in_time("a sync", third.sync()).await.unwrap();
    assert!(folders.iter().all(|folder| folder.exists()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_gap_is_still_named_once_the_server_that_heard_of_it_has_lost_its_disk() {
    let mut cluster = Cluster::start(3).await;
    let till = RawDevice::join(&cluster, north()).await;
    let past = Past { last_dropped: Some(OwnGroup { run: RUN, sequence: 7 }), ..Past::default() };
    let opening = [ToServer::Past(past), ToServer::Hello(hello(vec![RUN]))];
    let (_session, answer) = till.open_with(&cluster, &opening, |it| matches!(it, ToDevice::Welcome)).await;
    answer.unwrap();
    let office = cluster.operator("office", north()).await;
    cluster.move_to(&office, 2).await;
    eventually("the record", async || {
        office.fetch(office.root(), &[], &["$bereft/"]).await.is_ok_and(|it| !it.entries.is_empty())
    })
    .await;

    cluster.kill(1).await;
    fs::remove_dir_all(cluster.path("data-1")).unwrap();
    cluster.restart(1);
    cluster.until_all_serve().await;
    eventually("the alarm", async || cluster.alarms().await.contains("Lost History: raw")).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_device_with_too_many_runs_for_one_greeting_is_told_what_it_need_not_upload() {
    let cluster = Cluster::start(3).await;
    let till = RawDevice::join(&cluster, north()).await;
    let mut session = till.welcomed(&cluster, 1).await;
    let upload = Upload { run: RUN, first: 1, groups: vec![vec![add(north(), "count")]; 5] };
    let last = OwnGroup { run: RUN, sequence: 5 }.dot(till.id);
    session.ask(ToServer::Upload(upload), |it| *it == ToDevice::Receipt(last)).await;

    let mut session = till.connect(&cluster, 1).await;
    // As the first session has. A server of a new cluster may not have heard from all the others yet.
    session.sender.send(&ToServer::Insist).await.unwrap();
    session.sender.send(&ToServer::MoreRuns).await.unwrap();
    let greeting = Hello { late_runs: Vec::from_iter(Some(1..9)), ..hello(vec![RUN]) };
    let marks = session.ask(ToServer::Hello(greeting), |it| matches!(it, ToDevice::Marks(_))).await;
    assert_eq!(marks, ToDevice::Marks(vec![OwnGroup { run: RUN, sequence: 4 }.dot(till.id)]));
}
