//! Whatever cut, topology or certificate two stolen server keys make up, the till's groups arrive once it reaches a true server.

use std::time::SystemTime;

use seamline_core::protocol::{Bookmark, Cut, Goodbye, Hello, ToDevice, ToServer, Upload};
use seamline_core::rights::Grant;
use seamline_core::{Edit, Incarnation, Op, Position, ServerId, Topology, codec};
use seamline_link::{Acceptor, Caller, DeviceCertificate};

use super::{deliver_one, fresh_count};
use crate::harness::*;
use crate::removed_servers::identity_of;
use crate::revocation::until_quarantined;
use crate::stolen_servers::pose;
use crate::tampering::right_to_all;

/// What a thief knows once a till has greeted it.
struct Call<'a> {
    cluster: &'a Cluster,
    certificate: DeviceCertificate,
    hello: Hello,
    topology: Topology,
}

/// A till has one group delivered and one unsent. A thief at server 3's address answers its greeting with a `lie`, and
/// waits for the till to hang up or to store a cut. Both groups must then arrive, by way of the other servers.
async fn outlasts(lie: impl FnOnce(Call) -> Vec<ToDevice>) {
    outlasts_in(Cluster::start(3).await, lie).await;
}

async fn outlasts_in(mut cluster: Cluster, lie: impl FnOnce(Call) -> Vec<ToDevice>) {
    let till = cluster.device_at("till", north(), 1).await;
    deliver_one(&till).await;
    till.set_offline(true).unwrap();
    bump(&till, north(), "sold").await;
    cluster.kill(3).await;
    let listener = crate::harness::take_over(cluster.address(3)).await;
    let acceptor = Acceptor::new(&identity_of(&cluster, 3)).unwrap();
    cluster.let_reach(&till, &[3]);
    till.set_offline(false).unwrap();

    let posing = async {
        let (certificate, (mut sender, mut receiver)) = loop {
            if let Ok((Caller::Device(certificate), link)) =
                acceptor.accept(listener.accept().await.unwrap().0).await
            {
                break (*certificate, pose(link, &identity_of(&cluster, 2)).await);
            }
        };
        let hello = loop {
            if let ToServer::Hello(hello) = receiver.receive().await.unwrap() {
                break hello;
            }
        };
        for message in lie(Call { cluster: &cluster, certificate, hello, topology: till.topology().unwrap() })
        {
            sender.send(&message).await.unwrap();
        }
        while receiver.receive().await.is_ok_and(|message| !matches!(message, ToServer::Applied(_))) {}
    };
    in_time("the thief's call", posing).await;
    drop(listener);
    // A process that another test is starting may still have a copy of that socket.
    in_time("a free address", async {
        while tokio::net::TcpStream::connect(cluster.address(3)).await.is_ok() {
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        }
    })
    .await;

    cluster.restart(3);
    cluster.let_reach(&till, &[1, 2]);
    in_time("a true server", till.sync()).await.unwrap();
    assert_eq!(fresh_count(&cluster, "reader").await, 2);
}

fn cut_far_ahead_of(position: Position) -> Vec<ToDevice> {
    let bookmark = Bookmark { position: Position { number: u64::MAX / 2, ..position }, includes: Vec::new() };
    vec![ToDevice::Welcome, ToDevice::Cut(Cut { bookmark, marks: Vec::new(), shapes: Vec::new() })]
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_cut_far_ahead_in_a_living_lane_does_not_keep_a_till_waiting() {
    outlasts(|Call { hello, .. }| {
        let position = hello.shown.unwrap().position;
        assert_eq!(position.lane.server, ServerId(1));
        cut_far_ahead_of(position)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_that_the_servers_certificate_does_not_show_is_not_believed() {
    outlasts(|Call { topology, .. }| {
        vec![ToDevice::Topology(Topology { incarnation: Incarnation(1), ..topology })]
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nor_does_a_cut_far_ahead_in_the_lane_of_a_server_that_is_no_host() {
    let cluster = Cluster::start(4).await;
    let mut session = RawDevice::join(&cluster, south()).await.welcomed(&cluster, 4).await;
    let Ok(ToDevice::Cut(cut)) = session.answer(|message| matches!(message, ToDevice::Cut(_))).await else {
        panic!("no cut")
    };
    assert_eq!(cut.bookmark.position.lane.server, ServerId(4));
    outlasts_in(cluster, |_| cut_far_ahead_of(cut.bookmark.position)).await;
}

/// The topology with every server at an address where nobody answers.
fn with_false_addresses(Call { cluster, mut topology, .. }: Call) -> Topology {
    for (server, info) in &mut topology.servers {
        info.address = cluster.address(server.0 + 3).to_string();
    }
    topology
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn false_addresses_do_not_keep_a_till_from_the_members() {
    outlasts(|call| {
        let topology = with_false_addresses(call);
        let lies = [2, u64::MAX].map(|version| ToDevice::Topology(Topology { version, ..topology.clone() }));
        [&lies[..], &[ToDevice::Goodbye(Goodbye::TermsChanged)]].concat()
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nor_does_a_topology_without_them_whatever_its_version() {
    let without_them = |call: Call| {
        let mut topology = call.topology;
        topology.servers.retain(|server, _| server.0 == 3);
        topology.scopes.values_mut().for_each(|voters| *voters = vec![ServerId(3)]);
        topology
    };
    let later = outlasts(|call| {
        let topology = without_them(call);
        let lies = [2, u64::MAX].map(|version| ToDevice::Topology(Topology { version, ..topology.clone() }));
        [&lies[..], &[ToDevice::Goodbye(Goodbye::TermsChanged)]].concat()
    });
    tokio::join!(later, outlasts(|call| vec![ToDevice::StartOver(without_them(call))]));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_renewed_certificate_that_no_member_would_take_is_not_used() {
    outlasts(|Call { cluster, certificate, .. }| {
        let renewal = identity_of(cluster, 3).renew(&certificate, SystemTime::now()).unwrap();
        let mut chain: Vec<Vec<u8>> = codec::decode(&renewal).unwrap();
        *chain[0].last_mut().unwrap() ^= 1;
        vec![ToDevice::Certificate(codec::encode(&chain).into()), ToDevice::Goodbye(Goodbye::TermsChanged)]
    })
    .await;
}

/// A thief has shown the till a right that was never granted, and a true one with more units than it has.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn sales_on_false_rights_reach_the_quarantine_once_a_server_has_been_removed() {
    let mut cluster = Cluster::start(4).await;
    let (office, raw) = (cluster.operator("office", north()).await, RawDevice::join(&cluster, north()).await);
    let right = right_to_all(&cluster, &office, &raw, north(), 1).await;
    let false_grant = Grant { number: right.grant.number + 1, ..right.grant.clone() };
    let sales = [false_grant, right.grant].map(|grant| {
        vec![Edit { scope: north(), key: grant.right_key(), op: Op::Spend((0..2).into(), Vec::new()) }]
    });
    for sale in &sales {
        assert!(raw.upload(&cluster, 1, sale.clone()).await.unwrap_err().contains("never granted"));
    }

    cluster.kill(3).await;
    cluster.order("replace 3").await;
    crate::stolen_servers::until_known(&cluster, &[1]).await;
    let other = RawDevice::join(&cluster, north()).await;
    assert!(other.upload(&cluster, 1, sales[1].clone()).await.is_err(), "another's right is used");
    let mut session = raw.welcomed(&cluster, 1).await;
    let upload = Upload { run: RUN, first: 1, groups: sales.into() };
    session.sender.send(&ToServer::Upload(upload)).await.unwrap();
    session.answer(|it| matches!(it, ToDevice::Receipt(dot) if dot.sequence == 2)).await.unwrap();
    until_quarantined(&cluster, &raw.id.to_string(), 2).await;
}
