//! Rewriting RocksDB's files, so that what was erased or archived leaves them.
//!
//! Tiers may otherwise keep an old value for months. A merge asks for this by changing the key [`RECLAIM`], in the same write
//! as the rows, so a crash loses the request only with its cause. Tiers can only be rewritten whole. So a request waits in
//! proportion to the store's size, and all that come meanwhile share the work.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use nix::sys::statvfs::statvfs;
use rocksdb::{BottommostLevelCompaction, CompactOptions, DB, WriteOptions, properties};

use crate::state::layout::{RECLAIM, RECLAIMED};

/// However many requests there are, rewriting takes no more than this on average.
const BYTES_PER_S: u64 = 4 << 20;
const LOOK_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct Reclaimer {
    database: Arc<DB>,
    is_compacting: Arc<AtomicBool>,
    /// The thread ends when the sender is dropped.
    thread: Option<(Sender<()>, JoinHandle<()>)>,
}

struct Worker {
    database: Arc<DB>,
    is_compacting: Arc<AtomicBool>,
    stop: Receiver<()>,
}

impl Reclaimer {
    pub fn start(database: Arc<DB>) -> io::Result<Self> {
        let ((sender, stop), is_compacting) = (mpsc::channel(), Arc::<AtomicBool>::default());
        let worker = Worker { database: database.clone(), is_compacting: is_compacting.clone(), stop };
        let work = move || while worker.serve_a_request().is_some() {};
        let thread = thread::Builder::new().name("reclaim".into()).spawn(work)?;
        Ok(Self { database, is_compacting, thread: Some((sender, thread)) })
    }
}

impl Drop for Reclaimer {
    fn drop(&mut self) {
        let Some((sender, thread)) = self.thread.take() else { return };
        drop(sender);
        if self.is_compacting.load(Ordering::SeqCst) {
            self.database.cancel_all_background_work(false);
        }
        thread.join().ok();
    }
}

impl Worker {
    /// Returns none once the thread must end.
    fn serve_a_request(&self) -> Option<()> {
        self.wait_until(|| self.value(RECLAIM) != self.value(RECLAIMED))?;
        self.sleep(Duration::from_secs(self.bytes() / BYTES_PER_S))?;
        if !self.has_room() {
            tracing::warn!(
                "erased and archived rows stay in the state's files until the disk has room to rewrite those"
            );
            self.wait_until(|| self.has_room())?;
        }
        let (request, sequence) = (self.value(RECLAIM), self.database.latest_sequence_number());
        // A compaction keeps whatever an older snapshot can read.
        self.wait_until(|| !(1..sequence).contains(&self.property("rocksdb.oldest-snapshot-sequence")))?;
        self.is_compacting.store(true, Ordering::SeqCst);
        self.sleep(Duration::ZERO)?;
        let (mut options, bytes_before) = (CompactOptions::default(), self.bytes());
        options.set_bottommost_level_compaction(BottommostLevelCompaction::ForceOptimized);
        self.database.compact_range_opt(None::<&[u8]>, None::<&[u8]>, &options);
        self.is_compacting.store(false, Ordering::SeqCst);
        // A compaction that was cancelled ends here. One that has failed makes the database refuse the write.
        self.sleep(Duration::ZERO)?;
        let mut unlogged = WriteOptions::default();
        unlogged.disable_wal(true);
        if self.database.put_opt(RECLAIMED, request, &unlogged).is_ok() {
            tracing::info!(
                bytes_before,
                bytes = self.bytes(),
                "erased and archived rows have left the state's files"
            );
        }
        self.sleep(LOOK_INTERVAL)
    }

    fn has_room(&self) -> bool {
        statvfs(self.database.path()).is_ok_and(|disk| {
            u128::from(disk.blocks_available()) * u128::from(disk.fragment_size())
                > u128::from(self.bytes()) * 3 / 2
        })
    }

    fn value(&self, key: &[u8]) -> Vec<u8> {
        self.database.get(key).ok().flatten().unwrap_or_default()
    }

    fn bytes(&self) -> u64 {
        self.property(properties::LIVE_SST_FILES_SIZE.as_str())
    }

    fn property(&self, name: &str) -> u64 {
        self.database.property_int_value(name).ok().flatten().unwrap_or(0)
    }

    fn wait_until(&self, condition: impl Fn() -> bool) -> Option<()> {
        while !condition() {
            self.sleep(LOOK_INTERVAL)?;
        }
        Some(())
    }

    fn sleep(&self, time: Duration) -> Option<()> {
        (self.stop.recv_timeout(time) == Err(RecvTimeoutError::Timeout)).then_some(())
    }
}
