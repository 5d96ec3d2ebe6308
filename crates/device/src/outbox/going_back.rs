//! Giving up the groups that came after a backup, and keeping those that it has.
//!
//! The backup may be lost in its turn, so its groups stay among the [`Recent`] ones. Those are numbered without a gap up to
//! the outbox. So stand-ins take the places of the groups that are given up, and a later upload leaves them out.

use std::ops::Range;

use seamline_core::protocol::OwnGroup;
use seamline_core::{Dot, WriterId, codec};

use super::{Causes, GroupNumber, Outbox, Queued, Recent, Requeued};
use crate::storage::{self, Storage, StorageError, Table, WriteBatch};

impl Outbox {
    /// The numbers of the groups after `backed_up`, up to `last`.
    pub fn numbers_after(&self, backed_up: Option<OwnGroup>, last: GroupNumber) -> Range<u64> {
        let dot = |OwnGroup { run, sequence }| Dot { writer: WriterId::of_run(self.device, run), sequence };
        let kept = backed_up.and_then(|group| self.number_of(dot(group))).unwrap_or(self.covered());
        kept.min(last).0 + 1..last.0 + 1
    }

    /// Has a batch give those groups up, on purpose, so that no server takes them for a gap.
    pub fn give_up(
        &self,
        storage: &dyn Storage,
        backed_up: Option<OwnGroup>,
        last: GroupNumber,
        batch: &mut WriteBatch,
    ) -> Result<Requeued, StorageError> {
        let given_up = self.numbers_after(backed_up, last);
        let kept = self.covered().0 + 1..given_up.start;
        let mut recent = Recent::load(storage)?;
        if kept.is_empty() {
            recent.keep_none_before(given_up.end);
            match backed_up {
                Some(group) => batch.put(Table::Dropped.key(), &group),
                None => batch.delete(Table::Dropped.key()),
            }
        } else {
            let mut bytes = put_stand_ins(storage, given_up.clone(), batch)?;
            storage::for_each(storage, Table::Outbox, kept.clone(), |_, group: Queued| {
                bytes += Recent::bytes_of(codec::encoded_len(&group));
            })?;
            recent.add(kept.start..given_up.end, bytes);
        }
        self.begin_after(storage, &recent, batch)
    }
}

/// Of each run, only the first and the last need a record. Returns what those count for.
fn put_stand_ins(
    storage: &dyn Storage,
    numbers: Range<u64>,
    batch: &mut WriteBatch,
) -> Result<u64, StorageError> {
    let (mut stand_ins, mut bytes) = (Vec::new(), 0);
    storage::for_each(storage, Table::Outbox, numbers, |number, group: Queued| {
        stand_ins.push((GroupNumber(number), Queued { edits: Vec::new(), ..group }));
    })?;
    for run in stand_ins.chunk_by(|(_, one), (_, other)| one.run == other.run) {
        for (place, (number, stand_in)) in run.iter().enumerate() {
            Causes::delete(storage, stand_in.dot, batch)?;
            if place == 0 || place + 1 == run.len() {
                batch.put(Queued::key(*number), stand_in);
                bytes += Recent::bytes_of(codec::encoded_len(stand_in));
            } else {
                batch.delete(Queued::key(*number));
            }
        }
    }
    Ok(bytes)
}
