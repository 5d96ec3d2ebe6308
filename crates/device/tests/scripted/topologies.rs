//! What a device takes of a topology, whoever sends it and whatever the device waits for.

use std::time::Duration;

use seamline_core::protocol::{Bar, Goodbye, ToDevice};
use seamline_core::{Format, ServerId, ServerInfo, Topology};
use seamline_device::*;

use crate::bench::*;

pub const HOST: ServerId = ServerId(1);
pub const FAR_HOST: ServerId = ServerId(4);
const GUIDE: ServerId = ServerId(5);
const NEWCOMER: ServerId = ServerId(6);
const THIEF: DeviceId = DeviceId(99);

fn add_server(topology: &mut Topology, server: ServerId, region: &str) {
    topology
        .servers
        .insert(server, ServerInfo { address: format!("server-{server}"), region: region.into() });
}

/// An offline device that has stored version 2, in which its home has a far host.
pub fn two_regions() -> (Bench, Topology) {
    let mut bench = Bench::online();
    let mut topology = Topology { version: 2, ..bench.replica.topology().clone() };
    add_server(&mut topology, FAR_HOST, "c");
    add_server(&mut topology, GUIDE, "c");
    bench.receive(ToDevice::Topology(topology.clone()));
    bench.go_offline();
    (bench, topology)
}

/// Lets the next attempt on a server connect.
pub fn reach(bench: &mut Bench, server: ServerId) {
    let end = bench.now + Duration::from_secs(600);
    bench.connection = loop {
        match bench.dialled.iter().find(|(id, called)| *called == server && !bench.closed.contains(id)) {
            Some(&(connection, _)) => break connection,
            None => bench.wait_ms(10),
        }
        assert!(bench.now < end, "it never calls server {server}");
    };
    bench.replica.connected(bench.now, bench.connection, Format::LATEST);
    bench.poll();
}

#[test]
fn the_way_and_the_revocations_are_taken_from_anybody_and_the_version_from_a_host_that_lets_the_device_in() {
    let callees = [
        (HOST, Some(ToDevice::Welcome), true),
        (HOST, Some(ToDevice::Barred(Bar::Revoked)), true),
        (HOST, Some(ToDevice::Parking), true),
        (HOST, Some(ToDevice::Waiting), false),
        (HOST, None, false),
        (FAR_HOST, Some(ToDevice::Parking), false),
        (GUIDE, None, false),
    ];
    for (server, answer, is_let_in) in callees {
        for (has_moved, is_news_first) in [(false, false), (false, true), (true, false), (true, true)] {
            let case = format!("server {server}, {answer:?}, moved {has_moved}, news first {is_news_first}");
            let (mut bench, mut topology) = two_regions();
            topology.version = 3;
            topology.revoked.insert(THIEF);
            add_server(&mut topology, NEWCOMER, "b");
            if has_moved {
                topology.scopes.insert(home(), vec![HOST, ServerId(2), NEWCOMER]);
            }
            reach(&mut bench, server);
            let mut messages = Vec::from_iter(answer.clone());
            messages.insert(if is_news_first { 0 } else { messages.len() }, ToDevice::Topology(topology));
            messages.into_iter().for_each(|message| bench.receive(message));
            bench.receive(ToDevice::Goodbye(Goodbye::CatchingUp));
            reach(&mut bench, NEWCOMER);

            bench.cut_power();
            let stored = bench.replica.topology();
            assert!(stored.revoked.contains(&THIEF), "{case}");
            assert_eq!(stored.version, if is_let_in || has_moved { 3 } else { 2 }, "{case}");
        }
    }
}

#[test]
fn one_hosts_welcome_does_not_store_what_another_has_sent() {
    let (mut bench, topology) = two_regions();
    reach(&mut bench, HOST);
    bench.receive(ToDevice::Topology(Topology { version: 3, ..topology }));
    bench.go_offline();
    reach(&mut bench, ServerId(2));
    bench.receive(ToDevice::Welcome);
    assert_eq!(bench.replica.topology().version, 2);
}

/// The device may have been reinstated since.
#[test]
fn an_older_topology_revokes_nobody() {
    let (mut bench, topology) = two_regions();
    reach(&mut bench, GUIDE);
    bench.receive(ToDevice::Topology(Topology { version: 1, revoked: [THIEF].into(), ..topology }));
    assert!(bench.replica.topology().revoked.is_empty());
}

/// How long the device stays with a server that answers its greeting and then falls silent.
fn patience(bench: &mut Bench, server: ServerId, answer: ToDevice) -> Duration {
    reach(bench, server);
    bench.receive(answer);
    let began_at = bench.now;
    while bench.is_connected() {
        bench.wait_ms(100);
    }
    bench.now - began_at
}

#[test]
fn only_the_far_hosts_own_silences_make_a_parked_device_wait_longer() {
    let (mut bench, _) = two_regions();
    for _ in 0..6 {
        assert_eq!(patience(&mut bench, HOST, ToDevice::Welcome), Duration::from_secs(1));
        reach(&mut bench, FAR_HOST);
        bench.receive(ToDevice::Parking);
        bench.receive(ToDevice::Goodbye(Goodbye::NotAHost));
    }
    let waits_s = [(); 4].map(|()| patience(&mut bench, FAR_HOST, ToDevice::Parking).as_secs());
    assert_eq!(waits_s, [1, 1, 2, 4]);
}
