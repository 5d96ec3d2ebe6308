//! Erasing the rows that come after a [lasting erasure](seamline_core::lasting_erasure) of their sale.
//!
//! A host goes round all such erasures for ever, so it does not matter by what way a row has come, or which of the two came
//! first, and a restart loses nothing. Every host makes the same group for one version, which is therefore merged once.

use std::time::Duration;

use seamline_cluster::Current;
use seamline_core::erasure::Erasure;
use seamline_core::lasting_erasure::{LastingErasure, RECORDS_PREFIX};
use seamline_core::{Edit, Moment, Op, Row};
use seamline_store::disk::Result;

use super::Clerk;

/// A tick reads no more rows once it has read so much. Each counts for at least [`ROW_BYTES_MIN`].
const TICK_BYTES: usize = 256 << 10;
const ROW_BYTES_MIN: usize = 2 << 10;
/// The pause between two rounds.
const ROUND_INTERVAL: Duration = Duration::from_secs(1);

/// Where a host is in its round.
#[derive(Default)]
pub(crate) struct Sweeper {
    last_record: Option<String>,
    /// The erasure in that record, until all its sale's rows have been read.
    erasure: Option<LastingErasure>,
    last_row: Option<String>,
    resume_at: Moment,
}

impl Sweeper {
    pub fn tick(&mut self, clerk: &mut Clerk, current: &Current) -> Result<()> {
        if !clerk.accepted.is_empty() || clerk.accepted_under_way > 0 {
            return Ok(());
        }
        let mut read_bytes = 0;
        while read_bytes < TICK_BYTES && self.resume_at <= current.now {
            read_bytes += self.read_a_row(clerk, current)?.max(ROW_BYTES_MIN);
        }
        Ok(())
    }

    /// Reads the next row of the sale in hand, or else the next record. Returns the size of a sale's row.
    fn read_a_row(&mut self, clerk: &mut Clerk, current: &Current) -> Result<usize> {
        let (state, root) = (current.state, current.topology.root);
        let last_row = self.last_row.take();
        let is_first_row = last_row.is_none();
        if let Some(lasting) = self.erasure.as_ref().filter(|it| state.hosts(it.scope))
            && let Some((key, row)) =
                state.rows(lasting.scope, lasting.rows_prefix(), last_row.as_deref(), 1)?.pop()
        {
            // Not every eraser has written the dateline. A sale whose rows are all in an archive gets none.
            if is_first_row && !row.versions.is_empty() {
                let dateline = lasting.dateline();
                clerk.accepted.extend((!is_recorded(&dateline, current)?).then(|| dateline.group(root)));
            }
            for version in &row.versions {
                let Some(bytes) = lasting.bytes_in((lasting.scope, &key), &version.value) else { continue };
                let erasure = Erasure { scope: lasting.scope, key: key.clone(), version: version.dot, bytes };
                clerk.accepted.extend((!is_recorded(&erasure, current)?).then(|| erasure.group(root)));
            }
            self.last_row = Some(key);
            return Ok(row.versions.iter().map(|version| version.value.len()).sum());
        }
        match state.rows(root, RECORDS_PREFIX, self.last_record.take().as_deref(), 1)?.pop() {
            Some((key, record)) => {
                self.last_record = Some(key);
                self.erasure = lasting_in(&record);
            }
            None => *self = Self { resume_at: current.now + ROUND_INTERVAL, ..Self::default() },
        }
        Ok(0)
    }
}

pub(crate) fn is_recorded(erasure: &Erasure, current: &Current) -> Result<bool> {
    Ok(!current.state.dots(current.topology.root, &erasure.record_key(), 1)?.is_empty())
}

/// Whether an edit writes details that a lasting erasure binds.
pub(super) fn is_bound(Edit { scope, key, op }: &Edit, current: &Current) -> Result<bool> {
    let Op::Write { value, .. } = op else { return Ok(false) };
    if !key.starts_with("order/") {
        return Ok(false);
    }
    let (records, mut last) = (LastingErasure::records_for(*scope, key), None::<String>);
    while let Some((record_key, record)) =
        current.state.rows(current.topology.root, &records, last.as_deref(), 1)?.pop()
    {
        let bytes = lasting_in(&record).and_then(|lasting| lasting.bytes_in((*scope, key), value));
        if bytes.is_some_and(|bytes| !bytes.is_empty()) {
            return Ok(true);
        }
        last = Some(record_key);
    }
    Ok(false)
}

fn lasting_in(record: &Row) -> Option<LastingErasure> {
    LastingErasure::of(&Erasure::of_record(record)?)
}
