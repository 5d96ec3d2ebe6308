//! Overwriting what a device's files have left of values that were deleted or replaced.
//!
//! SQLite erases what it frees. That leaves its log, the two rings and the witness's frame. So a purge ends two turns early.
//! The thread that files a turn then empties the log, and blanks the turn's ring and the frame. The database has all of
//! their records by then, and a blank sector is an intact one, so a power cut at any point loses nothing.

use std::io;
use std::sync::{Arc, Mutex};

use seamline_platform::fs::{File, FileExt};

use super::database::Database;
use super::journal::Journal;
use super::lock;
use super::sector::{self, SECTOR_BYTES};
use super::witness::WitnessFile;
use crate::StorageError;

/// One purge, as the store and its filing thread share it.
#[derive(Debug)]
pub(super) struct Purge {
    journal: Arc<Journal>,
    witness: Option<Arc<Mutex<WitnessFile>>>,
    /// For each ring, how the last try to blank it has ended.
    outcomes: Mutex<[Option<Result<(), StorageError>>; 2]>,
}

impl Purge {
    pub fn new(journal: Arc<Journal>, witness: Option<Arc<Mutex<WitnessFile>>>) -> Arc<Self> {
        Arc::new(Self { journal, witness, outcomes: Mutex::default() })
    }

    /// Call it once a turn is filed, and before the next may end.
    pub fn follow_flush(&self, database: &Database) {
        let ring = self.journal.idle_ring();
        let outcome = database.empty_log().and_then(|()| {
            self.journal.blank_ring(ring)?;
            Ok(self.witness.iter().try_for_each(|witness| lock(witness).blank_frame())?)
        });
        lock(&self.outcomes)[ring] = Some(outcome);
    }

    /// Whether both rings have been blanked. It reports each failure once.
    pub fn is_over(&self) -> Result<bool, StorageError> {
        let mut outcomes = lock(&self.outcomes);
        outcomes
            .iter_mut()
            .filter_map(|outcome| outcome.take_if(|it| it.is_err()))
            .collect::<Result<(), _>>()?;
        Ok(outcomes.iter().all(Option::is_some))
    }
}

/// As many zeros as make a frame that covers every used sector of a file, from the sector `first` on.
pub(super) fn zeros_over(file: &File, first: usize) -> io::Result<Vec<u8>> {
    let offset = (first * SECTOR_BYTES) as u64;
    let mut sectors = vec![0; file.metadata()?.len().saturating_sub(offset) as usize];
    file.read_exact_at(&mut sectors, offset)?;
    Ok(vec![0; sector::bodies(&sectors).iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1)])
}
