//! Rows that a device has shown, and that its view has lost although nobody removed them.
//!
//! The first cut after starting over may lack rows of the last one before it. Reads must follow that cut, or replicas would
//! differ. But a gate must not admit a ticket that it has shown as void, nor a desk pay a refund again. So such rows are
//! *remembered* beside the view, for the decisions that ask for them.
//!
//! | rows | are remembered |
//! | --- | --- |
//! | of a held shape | from that first cut, whose write keeps the old layers. Tidying then files the rows that the view lacks. |
//! | that the app has fetched, and [noted](Memory::note_fetched) | once the device has started over. Until then a fetch is the whole truth. |
//! | of the device's own, in a shape that has yet to arrive | from the cut that takes their group out of the outbox |
//!
//! All is forgotten if an operator chooses to go back. A row is forgotten when a server says that it was
//! removed. No erasure would find a remembered row, so only those that [none could change](erasable) are kept.

use std::collections::BTreeMap;
use std::ops::Bound;

use seamline_core::erasure::erasable;
use seamline_core::{Incarnation, Row, Scope, Shape, Units, codec, key};
use serde::{Deserialize, Serialize};

use super::shapes::Layer;
use super::{Entry, View};
use crate::Error;
use crate::storage::{self, Storage, StorageError, Table, WriteBatch};

const DROPPED_MEMO_PREFIX: &str = "$dropped-list/";
const ERAS_MEMO: &str = "$eras";

#[derive(Debug, Clone, Default)]
pub(crate) struct Memory {
    eras: Eras,
    /// The layers that have yet to be filed, the bottom one first.
    former: Vec<(Scope, Layer)>,
}

/// An era lasts from one first cut to the next.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
struct Eras {
    current: u64,
    /// An operator has undone all before this one.
    first: u64,
    /// From starting over until the next cut: the incarnation of the last one.
    ended_in: Option<Incarnation>,
}

#[derive(Serialize, Deserialize)]
struct Remembered {
    row: Row,
    era: u64,
    is_fetched: bool,
}

impl Memory {
    pub(super) fn load(storage: &dyn Storage) -> Result<Self, StorageError> {
        Ok(Self {
            eras: storage::load(storage, &Table::Memos.key_at(0, ERAS_MEMO))?.unwrap_or_default(),
            former: storage::load(storage, &former_key())?.unwrap_or_default(),
        })
    }

    /// The name of a remembered row's memo, or what those under a prefix begin with.
    pub fn memo_name(scope: Scope, key: &str) -> String {
        format!("$remembered/{scope}:{key}")
    }

    /// The incarnation whose rows the view still has, if the device has started over and has had no cut since.
    pub fn ended_in(&self) -> Option<Incarnation> {
        self.eras.ended_in
    }

    pub(super) fn start_over(&mut self, from: Incarnation, batch: &mut WriteBatch) {
        self.eras.ended_in.get_or_insert(from);
        self.save(batch);
    }

    pub(super) fn begin_era(&mut self, former: Vec<(Scope, Layer)>, batch: &mut WriteBatch) {
        self.eras.ended_in = None;
        self.eras.current += 1;
        self.former.extend(former);
        self.save(batch);
    }

    /// Whether no first cut has been noted. An earlier release may then have started over without a word.
    pub(super) fn is_blank(&self) -> bool {
        self.eras.current == 0
    }

    /// Notes that a held shape is dropped, if it had a whole gate list.
    pub fn note_dropped(Shape { scope, prefix }: &Shape, batch: &mut WriteBatch) {
        if "gate/".starts_with(prefix) || prefix.starts_with("gate/") && prefix.matches('/').count() <= 2 {
            batch.put(Table::Memos.key_at(0, &format!("{DROPPED_MEMO_PREFIX}{scope}:{prefix}")), &());
        }
    }

    /// Returns the layers that it no longer needs.
    pub(super) fn undo_era(&mut self, batch: &mut WriteBatch) -> Vec<Layer> {
        self.eras.first = self.eras.current + 1;
        let former = std::mem::take(&mut self.former);
        self.begin_era(Vec::new(), batch);
        former.into_iter().map(|(_, layer)| layer).collect()
    }

    pub(super) fn next_to_file(&self) -> Option<(Scope, Layer)> {
        self.former.first().copied()
    }

    pub(super) fn note_filed(&mut self, batch: &mut WriteBatch) {
        self.former.remove(0);
        self.save(batch);
    }

    pub(super) fn keep(&self, scope: Scope, key: &str, row: Row, batch: &mut WriteBatch) {
        if row.is_empty() {
            batch.delete(memo_key(scope, key));
        } else if is_indelible(key, &row) {
            batch.put(memo_key(scope, key), &Remembered { row, era: self.eras.current, is_fetched: false });
        }
    }

    pub fn note_fetched(
        &self,
        storage: &dyn Storage,
        Entry { scope, key, row }: &Entry,
        batch: &mut WriteBatch,
    ) -> Result<(), StorageError> {
        let known: Option<Remembered> = storage::load(storage, &memo_key(*scope, key))?;
        if is_indelible(key, row) && known.is_none_or(|known| known.era < self.eras.first) {
            batch.put(
                memo_key(*scope, key),
                &Remembered { row: row.clone(), era: self.eras.current, is_fetched: true },
            );
        }
        Ok(())
    }

    /// Takes a row as a server has sent it.
    pub(super) fn forget_if_removed(&self, scope: Scope, key: &str, row: &Row, batch: &mut WriteBatch) {
        if row.is_empty() && !key::is_system(key) {
            batch.delete(memo_key(scope, key));
            let layers = self.former.iter().filter(|(its_scope, _)| *its_scope == scope);
            layers.for_each(|(_, layer)| batch.delete(layer.key(key)));
        }
    }

    fn counts(&self, &Remembered { era, is_fetched, .. }: &Remembered) -> bool {
        era >= self.eras.first && (!is_fetched || era < self.eras.current)
    }

    fn save(&self, batch: &mut WriteBatch) {
        batch.put(Table::Memos.key_at(0, ERAS_MEMO), &self.eras);
        if self.former.is_empty() {
            batch.delete(former_key())
        } else {
            batch.put(former_key(), &self.former)
        }
    }
}

impl View<'_> {
    /// Whether the device once held a gate list, and dropped it by unwatching or in a salvage.
    pub fn has_dropped_list(&self, scope: Scope, prefix: &str) -> Result<bool, Error> {
        let name = format!("{DROPPED_MEMO_PREFIX}{scope}:{prefix}");
        Ok(self.memos(DROPPED_MEMO_PREFIX, usize::MAX)?.iter().any(|(dropped, _)| name.starts_with(dropped)))
    }

    /// The rows of the ticket books under a prefix that the device knows of, and that [`Self::scan`] may not give. A restore
    /// has lost them, or the device wrote them before their shape arrived. The prefix need not be held.
    ///
    /// Other replicas may never have these, so show none of them. Let a row of the view win over one of the same key.
    pub fn remembered(&self, scope: Scope, prefix: &str) -> Result<Vec<Entry>, Error> {
        let (memory, mut rows) = (self.shapes.memory(), BTreeMap::new());
        let key_starts_at = Memory::memo_name(scope, "").len();
        for (mut name, value) in self.memos(&Memory::memo_name(scope, prefix), usize::MAX)? {
            let remembered = codec::decode(&value)?;
            if memory.counts(&remembered) {
                rows.insert(name.split_off(key_starts_at), remembered.row);
            }
        }
        for (_, layer) in memory.former.iter().filter(|(its_scope, _)| *its_scope == scope) {
            for (key, value) in layer.records(self.storage, prefix, None, usize::MAX)? {
                rows.insert(Table::split(&key)?.1.to_owned(), codec::decode(&value)?);
            }
        }
        for overlay in self.overlays().filter(|_| !self.holds(scope, prefix)) {
            for key in overlay.keys(scope, Bound::Included(prefix)).take_while(|key| key.starts_with(prefix))
            {
                rows.insert(key.clone(), self.row_as_known(scope, key)?);
            }
        }
        rows.retain(|key, row| is_indelible(key, row));
        Ok(rows.into_iter().map(|(key, row)| Entry { scope, key, row }).collect())
    }
}

fn memo_key(scope: Scope, key: &str) -> Vec<u8> {
    Table::Memos.key_at(0, &Memory::memo_name(scope, key))
}

/// No layer has the number 0. The list is among the rows so that a salvage drops both.
fn former_key() -> Vec<u8> {
    Table::Rows.key_at(0, "")
}

fn is_indelible(key: &str, row: &Row) -> bool {
    let is_fixed = |value: &[u8]| erasable(key, value, &Units::from(0..value.len() as u64)).is_empty();
    row.is_written() && !key::is_system(key) && row.versions.iter().all(|version| is_fixed(&version.value))
}
