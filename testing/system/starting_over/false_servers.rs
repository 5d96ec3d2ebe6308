//! Whatever cut or restore a stolen server key makes up, the till's groups arrive once it reaches a true server.

use seamline_core::protocol::{Bookmark, Cut, Hello, ToDevice, ToServer};
use seamline_core::{Incarnation, ServerId, Topology};
use seamline_link::Acceptor;
use tokio::net::TcpListener;

use super::{deliver_one, fresh_count};
use crate::harness::*;
use crate::removed_servers::identity_of;

/// A till has one group delivered and one unsent. A thief at server 3's address answers its greeting with a `lie`, and
/// waits for the till to hang up or to store a cut. Both groups must then arrive.
async fn outlasts(lie: impl FnOnce(Hello, Topology) -> Vec<ToDevice>) {
    let mut cluster = Cluster::start(3).await;
    let till = cluster.device_at("till", north(), 1).await;
    deliver_one(&till).await;
    till.set_offline(true).unwrap();
    bump(&till, north(), "sold").await;
    cluster.kill(3).await;
    let listener = TcpListener::bind(cluster.address(3)).await.unwrap();
    let acceptor = Acceptor::new(&identity_of(&cluster, 3)).unwrap();
    cluster.let_reach(&till, &[3]);
    till.set_offline(false).unwrap();

    let posing = async {
        let (mut sender, mut receiver) = loop {
            if let Ok((seamline_link::Caller::Device(_), link)) =
                acceptor.accept(listener.accept().await.unwrap().0).await
            {
                break link.split::<ToDevice, ToServer>(1 << 20);
            }
        };
        let hello = loop {
            if let ToServer::Hello(hello) = receiver.receive().await.unwrap() {
                break hello;
            }
        };
        for message in lie(hello, till.topology().unwrap()) {
            sender.send(&message).await.unwrap();
        }
        while receiver.receive().await.is_ok_and(|message| !matches!(message, ToServer::Applied(_))) {}
    };
    in_time("the thief's call", posing).await;
    drop(listener);

    cluster.restart(3);
    cluster.let_reach(&till, &[1, 2, 3]);
    in_time("a true server", till.sync()).await.unwrap();
    assert_eq!(fresh_count(&cluster, "reader").await, 2);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_cut_far_ahead_in_a_living_lane_does_not_keep_a_till_waiting() {
    outlasts(|hello, _| {
        let mut position = hello.shown.unwrap().position;
        assert_eq!(position.lane.server, ServerId(1));
        position.number = u64::MAX / 2;
        let bookmark = Bookmark { position, includes: Vec::new() };
        vec![ToDevice::Welcome, ToDevice::Cut(Cut { bookmark, marks: Vec::new(), shapes: Vec::new() })]
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_that_the_servers_certificate_does_not_show_is_not_believed() {
    outlasts(|_, topology| vec![ToDevice::Topology(Topology { incarnation: Incarnation(1), ..topology })])
        .await;
}
