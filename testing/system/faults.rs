//! Servers that are killed, paused or cut off cost time, and nothing else.

use std::fs;

use nix::sys::signal::Signal;
use seamline_core::ServerId;
use seamline_core::protocol::Goodbye;
use seamline_device::{Commit, Device};

use crate::harness::*;

/// Commits groups without waiting. Each adds one to a counter in two scopes, and writes a row of its own.
pub fn sell(device: &Device, sales: usize) -> Vec<Commit> {
    let sale = |_| {
        device.commit(|tx| {
            let dot = tx.dot();
            tx.put(north(), &format!("order/{dot}"), rand::random::<[u8; 512]>().to_vec())?;
            tx.add(north(), "sold", 1)?;
            tx.add(tour(), "sold", 1)
        })
    };
    (0..sales).map(sale).collect::<Result<_, _>>().unwrap()
}

/// How many sales a device shows, having checked that each is whole.
pub fn whole_sales(device: &Device) -> usize {
    device
        .read(|view| {
            let orders = view.scan(north(), "order/")?.len();
            assert_eq!([view.count(north(), "sold")?, view.count(tour(), "sold")?], [orders as i64; 2]);
            Ok::<_, seamline_device::Error>(orders)
        })
        .unwrap()
}

pub async fn until_sales(device: &Device, sales: usize) {
    eventually(&format!("{device:?} to show {sales} sales"), async || whole_sales(device) >= sales).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn killing_a_server_just_after_its_receipt_and_deleting_the_author_loses_nothing() {
    let mut cluster = Cluster::start(3).await;
    let (author, reader) =
        tokio::join!(cluster.device_at("author", north(), 1), cluster.device_at("reader", north(), 3));
    // The second copy is then on server 2 alone, and the reader's server must get it from there.
    cluster.set_linked(&[1], &[3], false);

    receipt(&sell(&author, 2000)[999]).await;
    cluster.kill(1).await;
    let received = 2000 - author.status().unwrap().unreceived_groups as usize;
    author.close().await;
    fs::remove_dir_all(cluster.path("author")).unwrap();
    fs::remove_dir_all(cluster.path("data-1")).unwrap();
    until_sales(&reader, received).await;

    // With an empty disk, the server catches up before it answers.
    cluster.set_linked(&[1], &[3], true);
    cluster.restart(1);
    cluster.move_to(&reader, 1).await;
    in_time("a cut from the restarted server", reader.sync()).await.unwrap();
    assert!(whole_sales(&reader) >= received);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn killing_every_server_at_once_loses_nothing() {
    let mut cluster = Cluster::start(3).await;
    let author = cluster.device("author", north()).await;
    let sales = sell(&author, 2000);
    receipt(&sales[999]).await;
    for server in 1..=3 {
        cluster.kill(server).await;
    }
    for server in 1..=3 {
        cluster.restart(server);
    }
    receipt(&sales[1999]).await;
    let reader = cluster.device("reader", north()).await;
    until_sales(&reader, 2000).await;
    assert_eq!(whole_sales(&reader), 2000);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_server_that_can_reach_no_peer_sends_its_devices_away() {
    let cluster = Cluster::start(3).await;
    let device = cluster.device_at("till", north(), 1).await;
    cluster.let_reach(&device, &[1, 2]);
    let mut listener = RawDevice::join(&cluster, north()).await.welcomed(&cluster, 1).await;

    cluster.set_linked(&[1], &[2, 3], false);
    assert_eq!(listener.goodbye().await, Goodbye::Isolated);
    receipt(&bump(&device, north(), "sold").await).await;
    assert_ne!(device.status().unwrap().server, Some(ServerId(1)));

    // The old links stay dead, so the servers must notice that and dial again.
    cluster.set_linked(&[1], &[2, 3], true);
    let reader = cluster.device_at("reader", north(), 1).await;
    in_time("a cut from the mended server", reader.sync()).await.unwrap();
    until_count(&reader, north(), "sold", 1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_paused_server_holds_up_nobody_and_catches_up() {
    let cluster = Cluster::start(3).await;
    let (author, reader) =
        tokio::join!(cluster.device_at("author", north(), 1), cluster.device_at("reader", north(), 1));
    cluster.let_reach(&author, &[1, 2, 3]);

    // More than its peers will queue for it, so it must pull what they dropped.
    let sales = sell(&author, 20_000);
    receipt(&sales[0]).await;
    cluster.signal(1, Signal::SIGSTOP);
    receipt(&sales[19_999]).await;
    cluster.signal(1, Signal::SIGCONT);

    until_sales(&reader, 20_000).await;
    assert_eq!(whole_sales(&reader), 20_000);
}
