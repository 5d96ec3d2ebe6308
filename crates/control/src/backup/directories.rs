//! A restore on a real disk: from backups' files to a scratch state, and from that to the servers' data directories.

use std::cell::Cell;
use std::fs::{self, DirBuilder};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::thread;

use seamline_core::{FingerprintKey, ServerId, Topology};
use seamline_store::disk::{self, Store};
use seamline_store::storage::{self, Database, STATE_FOLDER, Syncer};
use seamline_store::{Frontier, Readiness};

use super::assemble::Assembly;
use super::restore::{open_state, others_scopes};
use super::runs::Runs;
use super::sources::Source;
use super::{Backup, BackupError, Label, Piece, Stage, keep_own_scopes};

/// A backup that is loaded into a scratch directory.
pub struct Scratch {
    pub backup: Backup,
    folder: PathBuf,
    sync: Syncer,
}

impl Scratch {
    /// Loads one or more backups, of which `-` is standard input. The directory must be empty, and is the caller's to delete.
    pub fn load(
        paths: &[PathBuf],
        key: FingerprintKey,
        directory: &Path,
        show: &dyn Fn(Stage, u64, u64),
    ) -> Result<Self, BackupError> {
        // Only one of several is ever read again, for its log.
        let spool = |place| (paths.len() > 1).then(|| directory.join(format!("piped-{place}")));
        let opened = paths.iter().zip(0..).map(|(path, place)| Source::open(path, spool(place)));
        let (sources, labels): (Vec<_>, Vec<_>) = opened.collect::<Result<_, _>>()?;
        let all_bytes = labels.iter().map(Label::live_bytes).fold(0, u64::saturating_add);
        let read_bytes = &Cell::new(0);
        let pieces = |place: usize| {
            Ok(sources[place].pieces()?.inspect(move |piece| {
                read_bytes.set(read_bytes.get() + piece.as_ref().map_or(0, Piece::live_bytes));
                show(Stage::Reading, read_bytes.get().min(all_bytes), all_bytes);
            }))
        };
        let mut assembly = Assembly::new(&labels, pieces)?;

        let (folder, runs_folder) = (directory.join(STATE_FOLDER), directory.join("runs"));
        DirBuilder::new().recursive(true).mode(0o700).create(&runs_folder)?;
        let runs = thread::scope(|threads| {
            let mut runs = Runs::new(threads, &runs_folder);
            assembly.read_rows(|scope, page| runs.add(scope, page))?;
            runs.finish().map_err(BackupError::from)
        })?;
        let mut digests = storage::ingest(&folder, &runs)?;
        fs::remove_dir_all(runs_folder)?;

        let (store, sync) = open_store(&folder)?;
        let mut state = open_state(store)?;
        for scope in assembly.scopes() {
            let digest = digests.remove(&scope).unwrap_or_default();
            state.adopt_scope(scope, digest, Readiness::Replaying(Frontier::default()))?;
        }
        let backup = assembly.merge_groups(state, key)?;
        Ok(Self { backup, folder, sync })
    }

    /// [Refounds](Backup::refound) the cluster, and gives each server's data directory its share of the scratch state's files.
    /// Returns how many items there are.
    pub fn restore<P: AsRef<Path>>(
        self,
        topology: &Topology,
        directory_of: impl Fn(ServerId) -> P,
        show: &dyn Fn(Stage, u64, u64),
    ) -> Result<u64, BackupError> {
        let Self { backup, folder, sync } = self;
        let items = backup.refound(topology, show)?;
        sync()?;
        // That closes the database.
        drop(sync);
        let folder_of = |server| directory_of(server).as_ref().join(STATE_FOLDER);
        for &server in topology.servers.keys() {
            storage::link_state(&folder, &folder_of(server), others_scopes(server, topology))?;
            let (store, sync) = open_store(&folder_of(server))?;
            keep_own_scopes(server, topology, store)?;
            sync()?;
        }
        fs::remove_dir_all(folder)?;
        for (&server, done) in topology.servers.keys().zip(0..) {
            show(Stage::Copying, done, topology.servers.len() as u64);
            storage::unshare(&folder_of(server))?;
        }
        Ok(items)
    }
}

fn open_store(folder: &Path) -> disk::Result<(Box<dyn Store>, Syncer)> {
    let database = Database::open_briefly(folder)?;
    let sync = database.syncer();
    Ok((Box::new(database), sync))
}
