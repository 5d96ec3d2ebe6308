//! Finding a server, and leaving one.

use std::collections::BTreeMap;
use std::time::Duration;

use seamline_core::protocol::{Goodbye, Page, ToDevice, ToServer};
use seamline_core::rights::StockChange;
use seamline_core::{Format, Moment, ServerId, ServerInfo};
use seamline_device::*;

use crate::bench::*;

#[test]
fn a_silent_server_is_left_after_a_second_and_no_longer_heard() {
    let mut bench = Bench::online();
    bench.wait_ms(900);
    assert!(bench.is_connected());
    bench.wait_ms(100);
    assert!(!bench.is_connected());
    assert_ne!(bench.dialled[0].1, bench.dialled[1].1);

    bench.cut(&[], vec![(FIRST_SHAPE, vec![register("late", "x")])]);
    assert!(bench.shown().is_empty());
}

#[test]
fn a_goodbye_is_acted_on_at_once() {
    let mut bench = Bench::online();
    bench.receive(ToDevice::Goodbye(Goodbye::Isolated));
    assert_eq!(bench.dialled.len(), 2);
    assert!(bench.replica.status(bench.now).last_error.unwrap().contains("no other server"));
}

#[test]
fn a_server_that_only_talks_is_left_too() {
    let mut bench = Bench::online();
    bench.idle_ms(5000);
    assert!(bench.is_connected());
    bench.commit(|tx| tx.add(home(), "n", 1)).unwrap();
    bench.idle_ms(1300);
    assert!(!bench.is_connected(), "it gave no receipt");

    bench.accept();
    bench.idle_ms(1500);
    assert!(!bench.is_connected(), "it gave no welcome");
}

#[test]
fn a_device_that_is_slow_to_store_its_cuts_does_not_blame_its_server_for_that_time() {
    let store_slowly = |is_noted: bool| {
        let (mut bench, time) = (Bench::online(), Duration::from_secs(2));
        bench.commit(|tx| tx.add(home(), "n", 1)).unwrap();
        for page in 0..8 {
            bench.cut(&[], vec![(FIRST_SHAPE, vec![register(&format!("row{page}"), "x")])]);
            bench.now = bench.now + time;
            if is_noted {
                bench.replica.note_time_storing(bench.now, time);
            }
        }
        bench
    };
    assert!(!store_slowly(false).is_connected());
    let mut bench = store_slowly(true);
    bench.idle_ms(400);
    assert!(bench.is_connected());
    bench.idle_ms(900);
    assert!(!bench.is_connected(), "it gave no receipt");
}

#[test]
fn a_busy_server_is_waited_for_as_long_as_it_says_so() {
    let mut bench = Bench::online();
    bench.commit(|tx| tx.add(home(), "n", 1)).unwrap();
    for _ in 0..10 {
        bench.idle_ms(400);
        bench.receive(ToDevice::Credit(16));
    }
    assert!(bench.is_connected());
    bench.idle_ms(1300);
    assert!(!bench.is_connected());
}

#[test]
fn a_device_is_as_patient_as_all_its_hosts_are_slow_and_not_offline_meanwhile() {
    let mut bench = Bench::online();
    bench.receive(ToDevice::AllSlow(4));
    bench.wait_ms(3900);
    assert!(bench.is_connected());
    bench.wait_ms(100);
    assert!(!bench.is_connected());
    bench.accept();
    bench.idle_ms(5000);
    assert!(bench.is_connected() && !bench.replica.is_offline(bench.now));
}

#[test]
fn patience_ends_once_a_server_no_longer_says_that_all_are_slow() {
    let mut bench = Bench::online();
    bench.receive(ToDevice::AllSlow(u8::MAX));
    bench.idle_ms(1600);
    bench.receive(ToDevice::Heartbeat);
    bench.wait_ms(1000);
    assert!(!bench.is_connected());
}

#[test]
fn a_device_that_was_asleep_does_not_blame_its_server() {
    let mut bench = Bench::online();
    bench.now = bench.now + Duration::from_secs(5);
    bench.poll();
    assert!(bench.is_connected());
    bench.wait_ms(400);
    assert!(!bench.is_connected());
}

#[test]
fn a_host_that_swallows_packets_does_not_hold_up_the_next() {
    let mut bench = Bench::new();
    bench.wait_ms(300);
    assert_eq!((bench.dialled.len(), bench.closed.len()), (2, 0));
    bench.accept();
    assert!(bench.closed.contains(&bench.dialled[0].0));
}

#[test]
fn a_host_that_has_only_refused_is_tried_before_a_paused_one_is_waited_for_again() {
    let mut bench = Bench::new();
    let refuser = bench.dialled[0].1;
    for _ in 0..100 {
        if let Some(index) = bench.dialled.iter().position(|&(_, server)| server == refuser) {
            bench.replica.disconnected(bench.now, bench.dialled.remove(index).0, "refused");
        }
        bench.wait_ms(10);
    }
    for _paused_host in 0..2 {
        bench.accept();
        bench.wait_ms(1000);
    }
    assert_eq!(bench.dialled.last().unwrap().1, refuser);
}

#[test]
fn a_host_that_has_timed_out_gets_another_turn_however_many_others_are_unreachable() {
    let mut bench = Bench::online();
    let mut topology = bench.replica.topology().clone();
    topology.version += 1;
    // Every server is a host of the root.
    topology.root = home();
    for id in (4..=15).map(ServerId) {
        topology.servers.insert(id, ServerInfo { address: format!("server-{id}"), region: String::new() });
    }
    bench.receive(ToDevice::Topology(topology));
    let reachable = bench.dialled.last().unwrap().1;
    bench.dialled.clear();
    for _ in 0..6000 {
        bench.wait_ms(10);
    }
    assert!(bench.dialled.iter().any(|&(_, server)| server == reachable), "{:?}", bench.dialled);
}

#[test]
fn a_slow_link_stops_flapping() {
    let mut bench = Bench::online();
    let mut reconnections = 0;
    for _ in 0..8 {
        bench.wait_ms(3000);
        if !bench.is_connected() {
            reconnections += 1;
            bench.connect();
        }
        bench.receive(ToDevice::Heartbeat);
    }
    assert_eq!(reconnections, 3, "patience goes 1, 1, 2 and then 4 seconds");
}

#[test]
fn attempts_back_off_but_never_stop() {
    let mut bench = Bench::new();
    let mut per_ten_seconds = Vec::new();
    for _ in 0..6 {
        let mut attempts = 0;
        for _ in 0..1000 {
            while let Some((connection, _)) = bench.dialled.pop() {
                bench.replica.disconnected(bench.now, connection, "refused");
                bench.poll();
                attempts += 1;
            }
            assert!(bench.replica.is_offline(bench.now), "every host has refused");
            bench.wait_ms(10);
        }
        per_ten_seconds.push(attempts);
    }
    assert!(per_ten_seconds[1..].iter().all(|attempts| (9..=21).contains(attempts)), "{per_ten_seconds:?}");
}

#[test]
fn devices_gather_at_one_host_and_spread_over_the_others_when_it_fails() {
    let mut counts = BTreeMap::<_, u32>::new();
    for device in 0..900 {
        let now = Moment::default();
        let mut replica =
            Replica::open(now, Disk::default().open(), setup(device, device, None, now)).unwrap();
        replica.poll(now);
        replica.synced(now, Ok(()));
        for attempt in 0..2 {
            for output in replica.poll(now) {
                if let Output::Connect { connection, server, .. } = output {
                    *counts.entry((attempt, server.0)).or_default() += 1;
                    replica.disconnected(now, connection, "refused");
                }
            }
        }
    }
    assert_eq!(counts.remove(&(0, 1)), Some(900));
    assert!(counts.len() == 2 && counts.values().all(|count| (400..500).contains(count)), "{counts:?}");
}

#[test]
fn a_new_topology_survives_a_restart() {
    let mut bench = Bench::online();
    let mut topology = bench.replica.topology().clone();
    topology.version += 1;
    bench.receive(ToDevice::Topology(topology));
    bench.cut_power();
    assert_eq!(bench.accept().topology_version, 2);
}

#[test]
fn a_detached_read_follows_a_failover_and_fails_offline() {
    let mut bench = Bench::online();
    let read = Read { scope: root(), keys: vec!["k".into()], prefixes: Vec::new(), after: None };
    let request = bench.replica.request_read(bench.now, read.clone()).unwrap();
    bench.wait_ms(1000);
    bench.connect();
    assert!(bench.sent.contains(&ToServer::Read(request, read.clone())));
    let page = Page {
        rows: vec![register("k", "x")],
        stopped_at: None,
        marks: Vec::new(),
        late: Default::default(),
        standing: None,
    };
    bench.receive(ToDevice::Read(request, Ok(page.clone())));
    assert_eq!(bench.replica.take_reply(request), Some(Ok(Reply::Page(page))));

    bench.go_offline();
    let request = bench.replica.request_read(bench.now, read).unwrap();
    bench.poll();
    assert_eq!(bench.replica.take_reply(request), Some(Err(Error::Offline)));
}

#[test]
fn reads_wait_their_turn_for_as_long_as_pages_come_and_a_lost_one_still_ends() {
    let mut bench = Bench::online();
    let read = Read { scope: root(), keys: vec!["k".into()], prefixes: Vec::new(), after: None };
    let page = Page {
        rows: vec![register("k", "x")],
        stopped_at: None,
        marks: Vec::new(),
        late: Default::default(),
        standing: None,
    };
    let mut ask = || {
        let request = bench.replica.request_read(bench.now, read.clone()).unwrap();
        bench.poll();
        request
    };
    let (lost, queued) = (ask(), [(); 12].map(|()| ask()));
    for request in queued {
        bench.idle_ms(5000);
        bench.receive(ToDevice::Read(request, Ok(page.clone())));
        assert_eq!(bench.replica.take_reply(request), Some(Ok(Reply::Page(page.clone()))));
    }
    assert_eq!(bench.replica.take_reply(lost), Some(Err(Error::TimedOut)));
}

#[test]
fn a_read_outlasts_a_hiccup_of_the_only_host_that_is_up() {
    let mut bench = Bench::online();
    let read = Read { scope: root(), keys: vec!["k".into()], prefixes: Vec::new(), after: None };
    let request = bench.replica.request_read(bench.now, read.clone()).unwrap();
    bench.wait_ms(1000);
    for other_host in 1..=2 {
        bench.replica.disconnected(bench.now, bench.dialled[other_host].0, "refused");
        bench.poll();
    }
    assert_eq!(bench.replica.take_reply(request), None);
    bench.wait_ms(100);
    bench.accept();
    bench.receive(ToDevice::Goodbye(Goodbye::CatchingUp));
    assert_eq!(bench.replica.take_reply(request), None);
    bench.wait_ms(200);
    bench.sent.clear();
    bench.connect();
    assert!(bench.sent.contains(&ToServer::Read(request, read)));
}

/// Its hosts may be cut off from the others, and would keep it waiting if it knew of a later topology than they do.
#[test]
fn a_server_that_was_only_asked_the_way_is_believed_only_if_it_names_other_hosts() {
    let mut bench = Bench::online();
    let mut topology = bench.replica.topology().clone();
    let (stranger, info) = (ServerId(4), topology.servers[&ServerId(1)].clone());
    topology.servers.insert(stranger, ServerInfo { address: "server-4".into(), ..info });
    topology.version = 2;
    bench.receive(ToDevice::Topology(topology.clone()));

    for (hosts, believed) in [([1, 2, 3], 2), ([1, 2, 5], 3)] {
        while bench
            .dialled
            .last()
            .is_none_or(|&(id, server)| server != stranger || bench.closed.contains(&id))
        {
            bench.wait_ms(10);
            assert!(bench.now.0 < Duration::from_secs(600), "it never asks another server the way");
        }
        bench.connection = bench.dialled.last().unwrap().0;
        bench.replica.connected(bench.now, bench.connection, Format::LATEST);
        bench.poll();
        topology.version = 3;
        topology
            .servers
            .insert(ServerId(5), ServerInfo { address: "server-5".into(), region: String::new() });
        topology.scopes.insert(home(), hosts.map(ServerId).into());
        bench.receive(ToDevice::Topology(topology.clone()));
        assert_eq!(bench.replica.topology().version, believed);
    }
}

/// A TLS record of 16 KiB comes every 3 s, and the page takes two minutes. A receipt waits behind it.
#[test]
fn nothing_starts_again_while_a_large_message_arrives_and_a_lost_read_still_ends() {
    let mut bench = Bench::online();
    for _ in 0..3 {
        while bench.is_connected() {
            bench.wait_ms(100);
        }
        bench.connect();
    }
    let (connection, read) =
        (bench.connection, Read { scope: root(), keys: vec!["k".into()], prefixes: Vec::new(), after: None });
    let [lost, slow] = [(); 2].map(|()| bench.replica.request_read(bench.now, read.clone()).unwrap());
    bench.replica.receive_part(bench.now, connection);
    bench.commit(|tx| tx.add(home(), "sold", 1)).unwrap();
    for _ in 0..40 {
        bench.wait_ms(3000);
        bench.replica.receive_part(bench.now, connection);
    }
    assert!(!bench.closed.contains(&connection), "{:?}", bench.replica.status(bench.now).last_error);
    let page =
        Page { rows: Vec::new(), stopped_at: None, marks: Vec::new(), late: [].into(), standing: None };
    bench.receive(ToDevice::Read(slow, Ok(page.clone())));
    assert_eq!(bench.replica.take_reply(slow), Some(Ok(Reply::Page(page))));
    bench.receipt();
    bench.wait_ms(3000);
    assert!(!bench.closed.contains(&connection), "the next large message starts again");
    bench.idle_ms(31_000);
    assert_eq!(bench.replica.take_reply(lost), Some(Err(Error::TimedOut)));
}

/// The app is suspended while a message arrives, and asks for something as soon as it wakes.
#[test]
fn a_request_is_not_given_the_time_that_a_message_took_before_it_was_made() {
    let mut bench = Bench::online();
    let read = Read { scope: root(), keys: vec!["k".into()], prefixes: Vec::new(), after: None };
    bench.replica.receive_part(bench.now, bench.connection);
    bench.now = bench.now + std::time::Duration::from_secs(3600);
    let lost = bench.replica.request_read(bench.now, read).unwrap();
    bench.wait_ms(1);
    bench.receive(ToDevice::Heartbeat);
    bench.idle_ms(31_000);
    assert_eq!(bench.replica.take_reply(lost), Some(Err(Error::TimedOut)));
}

/// The request takes two minutes to arrive, and the server says all the while that it is arriving.
#[test]
fn a_large_stock_request_is_neither_repeated_nor_given_up_while_it_is_on_its_way() {
    let mut bench = Bench::online();
    let item = |number| (format!("{number:0>100}"), StockChange::Create(Supply::Count(1)));
    let request =
        bench.replica.request_stock(bench.now, home(), (0..1000).map(item).collect(), false, None).unwrap();
    for _ in 0..300 {
        bench.idle_ms(400);
        bench.receive(ToDevice::Credit(16));
    }
    let copies = |bench: &Bench| bench.sent.iter().filter(|it| matches!(it, ToServer::Stock(_))).count();
    assert_eq!((copies(&bench), bench.replica.take_reply(request)), (1, None));

    // It has arrived, and is lost between servers.
    bench.receive(ToDevice::Pong);
    for _ in 0..100 {
        bench.idle_ms(400);
        bench.receive(ToDevice::Credit(16));
    }
    assert_eq!((copies(&bench), bench.replica.take_reply(request)), (2, Some(Err(Error::TimedOut))));
}

#[test]
fn a_device_moves_to_the_lead_only_once_its_large_group_is_through() {
    let mut bench = Bench::online();
    let dot = bench.commit(|tx| tx.put(home(), "large", vec![0; 20_000])).unwrap();
    bench.receive(ToDevice::Lead(ServerId(2)));
    for step in 0..60 {
        bench.idle_ms(400);
        bench.receive(if step == 50 { ToDevice::Receipt(dot) } else { ToDevice::Credit(16) });
        let is_dialling = bench.dialled[1..].iter().any(|(attempt, _)| !bench.closed.contains(attempt));
        assert!(!is_dialling, "the group would start again");
    }
    bench.cut(&[dot], Vec::new());
    assert!(matches!(bench.dialled.last(), Some((attempt, ServerId(2))) if !bench.closed.contains(attempt)));
}
