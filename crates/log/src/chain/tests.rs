use std::path::Path;

use seamline_cluster::{ClusterMap, Floor, Tuning};
use seamline_core::{Dot, Group, Moment, ServerId, ServerInfo, WriterId};
use seamline_store::State;
use seamline_store::storage::{Database, Folder};

use super::*;
use crate::{Context, Lanes, StoreSummary};

const LANE: LaneId = LaneId { server: ServerId(1), nonce: 1 };
const SEGMENT_BYTES: u64 = 2048;
const BATCHES: u64 = 400;

fn at(number: u64) -> Position {
    Position { lane: LANE, number }
}

fn until(number: u64) -> Frontier {
    Frontier::from_iter([at(number)])
}

/// Every fifth batch is empty.
fn plain(number: u64) -> Option<Vec<u8>> {
    (!number.is_multiple_of(5)).then(|| format!("the sale that has the number {number}").into())
}

fn lane() -> Vec<Arc<Batch>> {
    let mut writer = ChainWriter::new(SEGMENT_BYTES);
    let batch = |number| {
        let contents = plain(number).map(|plain| {
            let body = writer.compress(&plain, at(number), &Frontier::default()).into();
            Contents { shares: Vec::new(), groups: 1, bytes: plain.len() as u32, body }
        });
        Arc::new(Batch { position: at(number), after: Vec::new(), contents: contents.unwrap_or_default() })
    };
    (1..=BATCHES).map(batch).collect()
}

fn open(path: &Path) -> Result<LaneLog> {
    LaneLog::open(Box::new(Folder::open(path.into())?), SEGMENT_BYTES, |_| {})
}

fn filled(path: &Path) -> Result<LaneLog> {
    let mut log = open(path)?;
    lane().iter().try_for_each(|batch| log.append(batch))?;
    log.start_sync();
    log.on_synced();
    Ok(log)
}

fn assert_reads(log: &LaneLog, numbers: impl IntoIterator<Item = u64>) -> Result<()> {
    let mut readers = ChainReaders::default();
    for number in numbers {
        assert_eq!(readers.read(&*log.read(at(number))?, log)?, plain(number), "batch {number}");
    }
    Ok(())
}

#[test]
fn batches_can_be_read_in_any_order() -> Result<()> {
    let directory = tempfile::tempdir().unwrap();
    let (forwards, scattered) = (1..=BATCHES, (0..BATCHES).map(|turn| 1 + turn * 137 % BATCHES));
    assert_reads(&filled(directory.path())?, forwards.clone().chain(forwards.rev()).chain(scattered))
}

#[test]
fn all_beyond_the_bound_can_be_read_after_pruning_and_after_a_restart() -> Result<()> {
    for bound in 100..180 {
        let directory = tempfile::tempdir().unwrap();
        drop(filled(directory.path())?);
        // Each start deletes one file at most.
        for _ in 0..6 {
            let mut log = open(directory.path())?;
            log.start_sync();
            log.on_synced();
            log.prune(&until(bound), 0)?;
            assert!(until(bound).covers(&log.base()));
            assert_reads(&log, log.base().number(LANE) + 1..=BATCHES)?;
        }
        assert!(open(directory.path())?.base().number(LANE) + 100 > bound, "too little is pruned");
    }
    Ok(())
}

#[test]
fn a_log_that_begins_within_a_chain_takes_a_link_only_as_a_head() -> Result<()> {
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (source, mut log, lane) = (filled(directories[0].path())?, open(directories[1].path())?, lane());
    log.skip_to(&until(20))?;
    assert!(!log.admits(&lane[20]) && log.headless().contains(&LANE));
    log.append(&with_lead_in(&source.lead_in(at(21), 0)?, &lane[20]))?;
    assert!(log.headless().is_empty());
    lane[21..].iter().try_for_each(|batch| log.append(batch))?;
    drop(log);
    assert_reads(&open(directories[1].path())?, (21..=BATCHES).rev())
}

#[test]
fn one_bad_bit_costs_one_batch_and_not_the_rest_of_its_chain() -> Result<()> {
    for lost in [1, 2, 23] {
        let (directory, lost) = (tempfile::tempdir().unwrap(), &lane()[lost - 1]);
        drop(filled(directory.path())?);
        let (path, record) = (directory.path().join("0000000001.log"), codec::encode(lost));
        let mut bytes = std::fs::read(&path).unwrap();
        let offset = bytes.windows(record.len()).position(|window| *window == record).unwrap();
        bytes[offset + record.len() - 1] ^= 1;
        std::fs::write(&path, bytes).unwrap();

        let mut log = open(directory.path())?;
        log.append(lost)?;
        while let Some(batch) = log.next_stranded()? {
            log.append(&batch)?;
        }
        assert_reads(&log, 1..=BATCHES)?;
    }
    Ok(())
}

/// A server that has set the root aside knows no floor.
#[test]
fn a_lane_whose_chain_was_pruned_begins_another_although_the_floor_is_forgotten() -> Result<()> {
    let (directory, me, now) = (tempfile::tempdir().unwrap(), ServerId(2), Moment::default());
    let state = State::open(Box::new(Database::open(&directory.path().join("state"))?), 1)?;
    let (incarnation, version, roles, revoked, distrust, sealed_scopes, stock_scopes) = Default::default();
    let info = ServerInfo { address: "server".into(), region: String::new() };
    let (root, servers) = ("root".parse().unwrap(), (1..=6).map(|id| (ServerId(id), info.clone())).collect());
    let site = "site".parse().unwrap();
    let scopes = [(root, vec![me]), (site, vec![me])].into();
    let topology = Topology {
        incarnation,
        version,
        roles,
        revoked,
        distrust,
        sealed_scopes,
        stock_scopes,
        root,
        servers,
        scopes,
    };
    let (topology, cluster_map) = (&topology, &Arc::new(ClusterMap::seed(topology.clone())));
    let summary = StoreSummary::new(&state, cluster_map.clone(), &Floor::default(), &Default::default());
    let files = Box::new(Folder::open(directory.path().join("lanes"))?);
    let tuning = Tuning { segment_bytes: SEGMENT_BYTES, ..Tuning::default() };
    let own = LaneId { server: me, nonce: 2 };
    let mut lanes = Lanes::open(own, files, &summary, (state.copies(), Vec::new()), tuning, now)?;
    let (actions, output) = (&mut Vec::new(), &mut Default::default());
    let context = &mut Context { now, me, cluster_map, topology, state: &summary, actions, output };
    let dot = Dot { writer: WriterId([1; 10]), sequence: 1 };
    let groups = vec![Group { dot, home: site, edits: Vec::new() }];

    let first = lanes.seal(groups.clone(), &Floor::default(), context)?;
    lane().iter().try_for_each(|batch| lanes.log.append(batch))?;
    lanes.log.start_sync();
    lanes.log.on_synced();
    lanes.log.prune(&lanes.log.held().clone(), 0)?;
    assert!(lanes.log.base().includes(first));
    let second = lanes.seal(groups, &Floor::default(), context)?;
    assert!(lanes.readers.read(&*lanes.log.read(second)?, &lanes.log)?.is_some());
    Ok(())
}
