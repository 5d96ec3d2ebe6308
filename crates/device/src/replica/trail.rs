//! The keys that each sync changes under the declared tables, so that those need not be built again after a restart.
//!
//! The tables' file is closed before the device's own, so it can be behind those. It says at which [`Mark`] of the
//! trail it is, and the records after that say what it lacks. A record is written just before its sync begins, and so
//! costs no sync of its own. The tables read only what is shown, so they are never ahead of the device's own files.
//!
//! Rows can change with no record: under an earlier release, in a salvage, or if a write fails. So the trail's head has a
//! [`Stamp`] of the view that it leads to, and an open believes the trail only if that is the view which it finds.

use std::collections::{BTreeMap, BTreeSet};

use seamline_core::WriterId;
use seamline_core::protocol::{Bookmark, ShapeId};
use serde::{Deserialize, Serialize};

use crate::io::Io;
use crate::storage::{self, Storage, StorageError, Table, WriteBatch};
use crate::view::Place;

/// With more keys than this that the tables lack, building them again is hardly slower.
const KEYS_MAX: usize = 50_000;

/// A place on the trail. The run sets it apart from that of the same number in a copy of the device.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Mark {
    run: WriterId,
    number: u64,
}

/// All that decides what the view has under the declared tables.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Stamp {
    pub cut: Option<Bookmark>,
    /// The outbox's groups that are covered, repeated and committed.
    pub groups: [u64; 3],
    /// For each of the tables' shapes, the one that holds it.
    pub holders: Vec<Option<ShapeId>>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Head {
    stamp: Stamp,
    last: Mark,
    /// The number of the first record that is kept.
    first: u64,
}

/// The mark before it, and its keys.
type Record = (Mark, Vec<Place>);

#[derive(Default)]
pub(super) struct Trail {
    head: Option<Head>,
    /// Whether the head leads to the view as it was when the last sync began.
    is_whole: bool,
    /// How many keys the records have that the tables lack, by number.
    unfiled: BTreeMap<u64, usize>,
    /// The records that the open has found, until the tables have been told of them.
    inherited: Option<(Mark, Vec<Record>)>,
}

impl Trail {
    /// The trail that leads to the view with this stamp, if any does.
    pub fn load(storage: &dyn Storage, stamp: Option<Stamp>) -> Result<Self, StorageError> {
        let Some(head) = storage::load::<Head>(storage, &head_key())? else { return Ok(Self::default()) };
        let is_whole = Some(&head.stamp) == stamp.as_ref();
        let (mut records, mut unfiled) = (Vec::new(), BTreeMap::new());
        storage::for_each(storage, Table::Trail, head.first..u64::MAX, |number, record: Record| {
            unfiled.insert(number, record.1.len());
            records.push(record);
        })?;
        Ok(Self { inherited: is_whole.then_some((head.last, records)), head: Some(head), is_whole, unfiled })
    }

    /// Where the view that is shown is.
    pub fn shown_mark(io: &Io<impl Storage>) -> Result<Option<Mark>, StorageError> {
        Ok(storage::load::<Head>(io.saved_storage(), &head_key())?.map(|head| head.last))
    }

    /// The keys that had changed since a mark when this run began, if they are known. Only the first call can know.
    pub fn take_inherited(&mut self, since: Option<Mark>) -> Option<BTreeSet<Place>> {
        let ((last, records), since) = self.inherited.take().zip(since)?;
        let first = records.iter().position(|(before, _)| *before == since);
        let first = first.or((last == since).then_some(records.len()))?;
        Some(records.into_iter().skip(first).flat_map(|(_, keys)| keys).collect())
    }

    /// Has no earlier mark lead past the next sync.
    pub fn cut(&mut self) {
        self.is_whole = false;
    }

    /// Writes what the next sync changes: these keys, or with none perhaps any. The tables have come to `filed`.
    pub fn extend(
        &mut self,
        io: &mut Io<impl Storage>,
        run: WriterId,
        (stamp, keys): (Stamp, Option<Vec<Place>>),
        filed: Option<Mark>,
    ) {
        let old = self.head.as_ref();
        let (first, number) = old.map_or((1, 1), |head| (head.first, head.last.number + 1));
        let mut kept_from = filed.map_or(first, |mark| (mark.number + 1).clamp(first, number));
        let lacking: usize = self.unfiled.range(kept_from..).map(|(_, count)| count).sum();
        let old = old.filter(|head| self.is_whole && head.stamp.holders == stamp.holders);
        let (mut batch, mut last) = (WriteBatch::default(), Mark { run, number });
        match old.zip(keys.filter(|keys| lacking + keys.len() <= KEYS_MAX)) {
            Some((old, keys)) if keys.is_empty() && old.stamp == stamp && kept_from == first => return,
            Some((old, keys)) if keys.is_empty() => last = old.last,
            Some((old, keys)) => {
                self.unfiled.insert(number, keys.len());
                batch.put(record_key(number), &(old.last, keys));
            }
            None => kept_from = number + 1,
        }
        self.unfiled.range(..kept_from).for_each(|(number, _)| batch.delete(record_key(*number)));
        let head = Head { stamp, last, first: kept_from };
        batch.put(head_key(), &head);
        self.is_whole = io.take(batch).is_ok();
        if self.is_whole {
            self.unfiled = self.unfiled.split_off(&kept_from);
            self.head = Some(head);
        }
    }

    /// Whether it has anything to take off the disk once no table is declared.
    pub fn has_keys(&self) -> bool {
        !self.unfiled.is_empty()
    }
}

fn head_key() -> Vec<u8> {
    Table::Trail.key_at(0, "head")
}

fn record_key(number: u64) -> Vec<u8> {
    Table::Trail.key_at(number, "")
}
