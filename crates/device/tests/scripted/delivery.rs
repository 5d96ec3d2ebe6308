//! Whatever is saved can be delivered, and what could not be is not saved.

use std::collections::VecDeque;
use std::sync::Arc;

use seamline_core::limits::{
    DEVICE_RECORD_BYTES_MAX, GROUP_BYTES_MAX, RUNS_MAX, SCATTER_MAX, SEATS_MAX, UPLOAD_GROUPS_UNASKED,
    VALUE_BYTES_MAX,
};
use seamline_core::protocol::{Page, ToDevice, ToServer};
use seamline_core::{EditionId, Format, Op, Permissions, codec};
use seamline_device::*;

use crate::bench::*;

/// How long groups of these sizes take over a thin uplink. The server sees them a TLS record at a time.
fn seconds_at(kbit_per_s: usize, group_bytes: &[usize]) -> Option<u64> {
    const STEP_MS: u64 = 100;
    let mut bench = Bench::online();
    bench.go_offline();
    for (group, &bytes) in group_bytes.iter().enumerate() {
        let write = |tx: &mut Transaction<'_>| {
            let values = vec![0; bytes];
            let mut values = values.chunks(VALUE_BYTES_MAX).enumerate();
            values.try_for_each(|(part, value)| {
                tx.put_greatest(home(), &format!("{group}/{part}"), value.to_vec())
            })
        };
        bench.commit(write).unwrap();
    }
    let (mut frames, mut carried, mut reported) = (VecDeque::new(), 0, 0);
    for step in 0..600_000 / STEP_MS {
        if !bench.is_connected() {
            (frames, carried, reported) = (VecDeque::new(), 0, 0);
            bench.connect();
        }
        frames.extend(bench.sent.drain(..));
        carried = if frames.is_empty() { 0 } else { carried + kbit_per_s * STEP_MS as usize / 8 };
        while let Some(bytes) = frames.front().map(codec::encoded_len).filter(|&bytes| bytes <= carried) {
            (carried, reported) = (carried - bytes, 0);
            if let Some(ToServer::Upload(upload)) = frames.pop_front() {
                let sequence = upload.first + upload.groups.len() as u64 - 1;
                assert!(
                    upload.groups.len() == 1 || bytes < 128 << 10,
                    "a broken connection would cost {bytes} bytes"
                );
                bench.receive(ToDevice::Receipt(Dot { writer: bench.replica.writer(), sequence }));
            }
        }
        if carried >= reported + DEVICE_RECORD_BYTES_MAX {
            reported = carried;
            bench.receive(ToDevice::Credit(UPLOAD_GROUPS_UNASKED));
        }
        if bench.replica.status(bench.now).unreceived_groups == 0 {
            return Some(step * STEP_MS / 1000);
        }
        bench.idle_ms(STEP_MS);
    }
    None
}

#[test]
fn the_largest_group_and_a_backlog_of_large_ones_get_through_a_thin_uplink() {
    // The link needs 66 and 120 s.
    for (group_bytes, seconds_max) in [(vec![GROUP_BYTES_MAX - 100], 80), (vec![60_000; 16], 140)] {
        let seconds = seconds_at(64, &group_bytes);
        assert!(seconds.is_some_and(|seconds| seconds <= seconds_max), "{seconds:?}");
    }
}

/// The link needs 80 s.
#[test]
fn a_large_group_gets_through_the_thinnest_uplink() {
    seconds_at(2, &[20_000]).expect("the group never arrives");
}

/// Gives receipts until the device has no more to upload, and returns how many groups it has uploaded.
fn receive_all(bench: &mut Bench) -> usize {
    std::iter::repeat_with(|| bench.receipt().len()).take_while(|&edits| edits > 0).sum()
}

/// A device with an edit from each of more runs than a greeting names, which has greeted a server.
fn greeted_with_too_many_runs() -> (Bench, Dot) {
    let (mut bench, mut last) = (Bench::online(), None);
    for _ in 0..RUNS_MAX + 6 {
        last = Some(bench.commit(|tx| tx.add(home(), "runs", 1)).unwrap());
        bench.restart();
    }
    bench.connection = bench.dialled[0].0;
    bench.replica.connected(bench.now, bench.connection, Format::LATEST);
    bench.poll();
    assert!(
        matches!(&bench.sent[..], [ToServer::MoreRuns, ToServer::Hello(it)] if it.runs.len() == RUNS_MAX)
    );
    bench.sent.clear();
    (bench, last.unwrap())
}

#[test]
fn an_expired_device_delivers_more_runs_than_a_greeting_names() {
    let (mut bench, _) = greeted_with_too_many_runs();
    for expected in [RUNS_MAX, 6] {
        bench.receive(ToDevice::Barred(Bar::Expired));
        assert_eq!(receive_all(&mut bench), expected);
    }
    assert_eq!(bench.replica.status(bench.now).unreceived_groups, 0);
}

#[test]
fn a_detached_read_counts_no_run_twice_that_the_last_greeting_left_out() {
    let (mut bench, last) = greeted_with_too_many_runs();
    let read = Read { scope: home(), keys: vec!["runs".into()], prefixes: Vec::new(), after: None };
    let mut rows = bench.replica.open_detached(&read).unwrap();
    bench.receive(ToDevice::Welcome);
    assert_eq!((receive_all(&mut bench), bench.replica.status(bench.now).server), (RUNS_MAX, None));
    let Some(ToServer::Hello(hello)) = bench.sent.pop() else { panic!("it does not greet again") };
    bench.receive(ToDevice::Welcome);
    assert_eq!(receive_all(&mut bench), 6);

    let count = RUNS_MAX as i64 + 6;
    let row = Arc::new(("runs".to_owned(), Row { count, ..Row::default() }));
    let marks = hello.runs.iter().map(|&run| Dot { writer: WriterId::of_run(DeviceId(7), run), sequence: 1 });
    rows.add_page(Page {
        rows: vec![row.clone()],
        stopped_at: None,
        marks: marks.collect(),
        late: Default::default(),
        standing: None,
    });
    assert_eq!(rows.entries()[0].row.count, count);
    bench.cut(&[last], vec![(FIRST_SHAPE, vec![row])]);
    assert_eq!(bench.replica.view().count(home(), "runs"), Ok(count));
}

#[test]
fn a_sale_that_servers_would_find_too_scattered_fails_at_commit() {
    let mut bench = Bench::online();
    let right = bench.stock_up("cap", 0..100_000);
    let (key, mut row) = (*register(&right.grant.right_key(), codec::encode(&right))).clone();
    let sold = (0..).step_by(2).take(SCATTER_MAX + 2).collect();
    row.merge(Dot { writer: WriterId([1; 10]), sequence: 1 }, &Op::Spend(sold, Vec::new()));
    bench.cut(&[], vec![(RIGHTS, vec![Arc::new((key, row))])]);
    let basket = bench.reserve(&[Need::count(home(), "cap", 1)]);
    assert!(bench.confirm(basket).unwrap_err().to_string().contains("too many runs"));
    assert_eq!(bench.uploads(), []);
}

/// Each has one seat left, so handing it back takes few bytes. But all its others are sold and handed back by turns.
#[test]
fn a_shift_ends_whatever_its_seat_maps_have_been_used_for() {
    let mut bench = Bench::online();
    let (mut right, seats) = (bench.stock_up("cap", 0..1), SEATS_MAX as u64);
    (right.units, right.firm) = ((0..seats).into(), true);
    right.seats = (0..seats).map(|seat| (seat.to_string(), 0)).collect();
    let nights = (0..60).map(|night| {
        right.grant.item = format!("night-{night}");
        right.grant.number += 1;
        let (key, mut row) = (*register(&right.grant.right_key(), codec::encode(&right))).clone();
        let dot = |sequence| Dot { writer: WriterId([1; 10]), sequence };
        row.merge(dot(1), &Op::Spend((1..seats).step_by(2).collect(), Vec::new()));
        row.merge(dot(2), &Op::HandBack((2..seats).step_by(2).collect()));
        Arc::new((key, row))
    });
    bench.cut(&[], vec![(RIGHTS, nights.collect())]);
    bench.replica.end_shift(bench.now).unwrap();
}

/// Gives the role `van` a new edition, and tells the device.
fn set_role(bench: &mut Bench, write: &[&str], create: &[&str]) {
    let areas = |texts: &[&str]| texts.iter().map(|text| text.parse().unwrap()).collect();
    let permissions = Permissions { write: areas(write), create: areas(create), ..Permissions::default() };
    let mut topology = bench.replica.topology().clone();
    let id = EditionId { incarnation: topology.incarnation, version: topology.version };
    topology.roles.define_as(bench.replica.identity().role, permissions, id).unwrap();
    topology.version += 1;
    bench.receive(ToDevice::Topology(topology));
}

fn van() -> Bench {
    let (mut bench, mut setup) = (Bench::new(), setup(7, 1, None, Default::default()));
    setup.identity.role = "van".parse().unwrap();
    bench.disk = Disk::default();
    bench.replica = Replica::open(bench.now, bench.disk.open(), setup).unwrap();
    bench.dialled.clear();
    bench.poll();
    bench.connect();
    bench
}

fn defer(bench: &mut Bench) -> Result<(), Error> {
    let needs = vec![Need::count(home(), "cap", 1)];
    let pending = Pending { key: "pending/1".into(), needs, intent: Bytes::new() };
    bench.replica.defer(bench.now, pending, |_| Ok(())).map(drop)
}

#[test]
fn a_pending_sale_is_settled_under_the_role_that_it_was_saved_under() {
    for is_granted in [true, false] {
        let mut bench = van();
        set_role(&mut bench, &["@home:pending/", "@home:job/"], &[]);
        defer(&mut bench).unwrap();
        set_role(&mut bench, &["@home:bill/"], &[]);
        let claim = bench.claim();
        if is_granted {
            bench.grant(&claim, 0..1);
        } else {
            bench.receive(ToDevice::Refused(vec![(claim.id, Refusal::SoldOut)]));
        }
        let settled = bench.replica.settle(bench.now, |tx, _, answer| {
            ["job/1", "bill/1"]
                .iter()
                .try_for_each(|key| tx.put(home(), key, "done"))
                .map(|()| answer.is_ok())
        });
        assert_eq!(settled.unwrap().value, is_granted);
        bench.poll();
        assert_eq!(bench.replica.pendings().unwrap(), []);
        assert!(matches!(bench.commit(|tx| tx.put(home(), "job/2", "new")), Err(Error::Forbidden(_))));
    }
}

#[test]
fn no_sale_is_left_pending_under_a_key_that_cannot_be_written_again() {
    let mut bench = van();
    set_role(&mut bench, &[], &["@home:pending/"]);
    assert!(matches!(defer(&mut bench), Err(Error::Forbidden(Forbidden::Change(..)))));
    assert_eq!(bench.replica.pendings().unwrap(), []);
}
