//! Measures what causality costs for each group, to show that it does not grow with the number of writers.
//!
//! Every writer is a whole device with a connection of its own. However many there are, they make the same sales
//! at the same rate, in turn. The figures come from the encoded messages and from the bytes on the disks.

use std::collections::BTreeSet;
use std::fmt;
use std::time::Duration;

use seamline_core::codec::{decode_front, encoded_len};
use seamline_core::{Dot, Edit, Position, Row, RunId, Scope};
use seamline_device::{Error, Transaction};
use seamline_server::Counters;

use crate::dice::Dice;
use crate::plan::Plan;
use crate::story;
use crate::violation::{Rule, Verdict, Violation};
use crate::world::World;

const GROUPS: usize = 54_000;
/// 500 sales a second for each of the six servers.
const GROUP_INTERVAL: Duration = Duration::from_micros(333);

/// Named figures, in bytes.
#[derive(Debug, Clone, PartialEq)]
pub struct Metadata(pub Vec<(&'static str, f64)>);

impl fmt::Display for Metadata {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|(what, bytes)| writeln!(f, "{bytes:>8.2}  {what}"))
    }
}

/// Has so many devices make the same 54,000 four-row sales.
pub fn measure_metadata(writers: usize) -> Result<Metadata, Violation> {
    let mut world = World::new(Plan::calm(writers), Dice::new(0));
    story::found(&mut world)?;
    let (idle, idle_log_bytes) = (counters(&world), log_bytes(&world));
    world.links.take_traffic();

    let mut outbox_bytes = 0;
    for (number, device) in world.dice.shuffled(0..writers).into_iter().cycle().take(GROUPS).enumerate() {
        let home = world.handhelds[device].identity.home;
        world.with_app(device, |app| {
            let committed = app.run.replica.commit(app.now, |transaction| sell(transaction, home, number));
            committed.map(drop).map_err(|error| Rule::NeverRefused.broken(error.to_string()))
        })?;
        outbox_bytes += newest_outbox_metadata_bytes(&world, device);
        world.run_for(GROUP_INTERVAL)?;
    }
    let traffic = world.links.take_traffic();
    world.run_for(Duration::from_secs(2))?;

    let (busy, servers) = (counters(&world), world.hosts.len());
    let spent = |count: fn(&Counters) -> u64| {
        busy.iter().map(count).sum::<u64>() - idle.iter().map(count).sum::<u64>()
    };
    let greetings = idle.iter().map(|counters| counters.uploaded_metadata_bytes).sum();
    let dots = per(spent(|counters| counters.sealed_metadata_bytes), GROUPS);
    let (log, state) = (log_bytes(&world), state_bytes(&world));
    require_all_merged(&mut world)?;
    let copies = GROUPS * world.plan.topology.hosts(world.plan.homes[0]).len();
    Ok(Metadata(vec![
        (
            "a group, device to server: its run and number",
            per(spent(|counters| counters.uploaded_metadata_bytes), GROUPS),
        ),
        (
            "a group, server to server: its dot and its share of positions",
            dots + per(traffic.header_bytes, traffic.groups as usize),
        ),
        (
            "a group, in a lane log: its dot and its share of positions",
            dots + per(log.positions - idle_log_bytes.positions, GROUPS * servers),
        ),
        ("a group, in a host's state: the dots and stamps of its rows", per(state.rows, copies)),
        ("a group, in an outbox: its run and dot", per(outbox_bytes, GROUPS)),
        (
            "a group, server to server: everything, with gossip and Raft",
            per(traffic.total_bytes, traffic.groups as usize),
        ),
        (
            "a group, in a lane log: everything, compressed",
            per(log.total - idle_log_bytes.total, GROUPS * servers),
        ),
        (
            "a cut: its bookmark and marks",
            per(spent(|counters| counters.cut_metadata_bytes), spent(|counters| counters.cuts_sent) as usize),
        ),
        ("a first connection: its greeting", per(greetings, writers)),
        ("a writer, on each of its hosts: its mark", per(state.marks, copies / GROUPS * writers)),
    ]))
}

fn sell(transaction: &mut Transaction<'_>, home: Scope, number: usize) -> Result<(), Error> {
    transaction.put_unrecorded(
        home,
        &format!("order/{number:06}"),
        format!("one day pass for customer {number:06}"),
    )?;
    transaction.put_unrecorded(home, &format!("ledger/{number:06}"), "4500")?;
    transaction.put_unrecorded(home, &format!("gate/{number:06}"), "valid")?;
    transaction.add(home, "sold/day-pass", 1)
}

/// A device that moves to its site's lead host may upload a group twice. Both uploads count towards that group's bytes.
/// So a count of the uploads could hide a group that is missing.
fn require_all_merged(world: &mut World) -> Verdict {
    let mut merged = 0;
    for home in BTreeSet::from_iter(world.plan.homes.clone()) {
        let rows = world.inspect(world.plan.topology.hosts(home)[0], home)?;
        merged += rows.get("sold/day-pass").map_or(0, |row| row.count);
    }
    Rule::Progress.require(merged == GROUPS as i64, || format!("{merged} of {GROUPS} groups were merged"))
}

fn per(bytes: u64, count: usize) -> f64 {
    bytes as f64 / count as f64
}

fn counters(world: &World) -> Vec<Counters> {
    world.hosts.values().filter_map(|host| Some(host.status(world.now)?.counters)).collect()
}

/// The outbox is the last table on a device's disk. A record is a run, a dot, a time and the edits.
fn newest_outbox_metadata_bytes(world: &World, device: usize) -> u64 {
    let disk = world.handhelds[device].memory.disk.borrow();
    let record = disk.records().values().next_back().expect("the outbox has a group");
    let ((run, dot, _, edits), _) =
        decode_front::<(RunId, Dot, u64, Vec<Edit>)>(record).expect("that is a group");
    encoded_len(&(run, dot)) as u64 + edits.iter().map(Edit::metadata_bytes).sum::<u64>()
}

#[derive(Default)]
struct LogBytes {
    positions: u64,
    total: u64,
}

/// A file is a header and then records. A record is a length, two checksums and an entry. A batch's entry opens with its
/// position and its causes.
fn log_bytes(world: &World) -> LogBytes {
    const HEADER_BYTES: usize = 20;
    const BATCH_TAG: u8 = 1;
    let mut bytes = LogBytes::default();
    for host in world.hosts.values() {
        for file in host.volumes.lanes.borrow().contents() {
            bytes.total += file.len() as u64;
            let mut file = &file[HEADER_BYTES..];
            while let Some((&[a, b, c, d, ..], rest)) = file.split_first_chunk::<12>() {
                let entry;
                (entry, file) = rest.split_at(u32::from_le_bytes([a, b, c, d]) as usize);
                if let Ok(((BATCH_TAG, header), _)) = decode_front::<(u8, (Position, Vec<Position>))>(entry) {
                    bytes.positions += encoded_len(&header) as u64;
                }
            }
        }
    }
    bytes
}

#[derive(Default)]
struct StateBytes {
    rows: u64,
    marks: u64,
}

/// A site's rows are under `/<site>/r`, each after its stamp, and its marks under `/<site>/m`.
fn state_bytes(world: &World) -> StateBytes {
    let (topology, mut bytes) = (&world.plan.topology, StateBytes::default());
    for site in topology.scopes.keys().filter(|&&scope| scope != topology.root) {
        let (rows, marks) = (format!("/{site}/r"), format!("/{site}/m"));
        for host in world.hosts.values() {
            for (key, value) in host.volumes.state.borrow().records() {
                if key.starts_with(rows.as_bytes()) {
                    let ((stamp, row), _) = decode_front::<(u64, Row)>(value).expect("that is a row");
                    bytes.rows +=
                        (encoded_len(&stamp) + row.dots().iter().map(encoded_len).sum::<usize>()) as u64;
                } else if key.starts_with(marks.as_bytes()) {
                    bytes.marks += (key.len() + value.len()) as u64;
                }
            }
        }
    }
    bytes
}

#[test]
fn the_disks_of_a_cluster_can_be_measured() -> Verdict {
    let mut world = World::new(Plan::calm(1), Dice::new(0));
    story::found(&mut world)?;
    world.with_app(0, |app| {
        let committed = app.run.replica.commit(app.now, |tx| sell(tx, crate::plan::scope("north"), 0));
        committed.map(drop).map_err(|error| Rule::NeverRefused.broken(error.to_string()))
    })?;
    assert!(newest_outbox_metadata_bytes(&world, 0) > 0);
    world.run_for(Duration::from_secs(1))?;
    let (log, state) = (log_bytes(&world), state_bytes(&world));
    assert!((1..log.total).contains(&log.positions) && state.rows > 0 && state.marks > 0);
    Ok(())
}
