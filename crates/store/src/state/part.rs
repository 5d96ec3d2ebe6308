//! Merging edits into rows, for one part of a step's keys.
//!
//! An edit reads and changes only rows whose keys have the same [stem](stem_of) as its own, and all of those are in one part. A part
//! reads the store, writes nothing, and returns what it has worked out. So the parts of a step can be merged in any order, or at once.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::hint::black_box;

use foldhash::fast::RandomState;
use indexmap::IndexMap;
use indexmap::map::raw_entry_v1::{RawEntryApiV1, RawEntryMut};
use seamline_core::rights::{RELEASED_PREFIX, Right, TRUSTED_PREFIX, TWICE_PREFIX};
use seamline_core::{DeviceId, Dot, Edit, Incarnation, Op, Row, Scope, codec, fail_point, invariant};
use xxhash_rust::xxh3::xxh3_64;

use super::created::Created;
use super::digest::Sum;
use super::large::{Settled, Spills};
use super::layout::{self, Changes};
use super::{EncodedRows, Stamp, StoredRow, is_watchable, uses};
use crate::disk::{Result, Snapshot};

/// So many edits and their rows stay in a processor's own cache until they are merged.
const PREFETCHED_EDITS: usize = 96;
const CACHE_LINE_BYTES: usize = 64;

/// When something would happen if the whole step were one part. The parts' results are put together in that order.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Order(u64);

impl Order {
    const MERGING: u64 = 1 << 31;
    const FINISHING: u64 = 1 << 63;

    /// The opening of an edit's row. Groups are counted from 1, since doomed versions are deleted before any.
    pub fn of(group: u32, edit: u32) -> Self {
        Self(u64::from(group) << u32::BITS | u64::from(edit))
    }

    pub fn group(self) -> u64 {
        self.0 >> u32::BITS
    }

    /// A group's rows are all opened before any is merged.
    fn merging(self) -> Self {
        Self(self.0 | Self::MERGING)
    }

    /// The rows that were opened are encoded once all are merged.
    fn finishing(self) -> Self {
        Self(self.0 | Self::FINISHING)
    }
}

pub(super) type Listed<T> = Vec<(Order, T)>;

/// Puts the parts' lists together. Each is in order already.
pub(super) fn interleave<T>(mut lists: Vec<Listed<T>>) -> Listed<T> {
    lists.retain(|list| !list.is_empty());
    if lists.len() <= 1 {
        return lists.pop().unwrap_or_default();
    }
    let turns =
        lists.iter().enumerate().flat_map(|(index, list)| list.iter().map(move |&(order, _)| (order, index)));
    let mut turns = Vec::from_iter(turns);
    turns.sort_by_key(|&(order, _)| order);
    let mut lists = Vec::from_iter(lists.into_iter().map(Vec::into_iter));
    turns.into_iter().map(|(_, index)| lists[index].next().expect("each item has one turn")).collect()
}

/// An edit that is new to its scope.
pub(super) struct Admitted {
    pub order: Order,
    /// What its version is called.
    pub name: Dot,
    /// Its device, if that may only create the row.
    pub creator: Option<DeviceId>,
    pub edit: Edit,
}

/// What one part has to do.
#[derive(Default)]
pub(super) struct Assignment {
    /// Lists of [doomed](super::doomed) versions to delete, each with its row.
    pub doomed: Vec<(Order, (Scope, String), Vec<u8>)>,
    pub edits: Vec<Admitted>,
}

/// What all parts of a step are told.
pub(super) struct Terms {
    pub stamp: Stamp,
    pub incarnation: Incarnation,
    pub step_dots: usize,
    /// The scopes whose changes devices may have to be told of.
    pub shown: Vec<Scope>,
}

/// What a part has worked out.
#[derive(Default)]
pub(super) struct Merged {
    pub rows: Listed<(Scope, (String, Row))>,
    pub encoded: EncodedRows,
    pub changes: Changes,
    /// What each scope's digest gains, in its rows and in its lists of doomed versions.
    pub sums: BTreeMap<Scope, (Sum, Sum)>,
    pub settled: Vec<Settled>,
    pub recreated: Listed<(DeviceId, Scope, String)>,
    pub double_spends: u64,
    pub out_twice: Listed<(Scope, String, Row)>,
}

pub(super) struct Part<'a> {
    pub store: &'a dyn Snapshot,
    pub terms: &'a Terms,
    /// The rows that it is changing, in the order in which they were opened, and when that was.
    pub rows: IndexMap<(Scope, String), Row, RandomState>,
    opened_at: Vec<Order>,
    /// The rest.
    pub created: Created,
    pub spills: Spills,
    /// How many spilled versions it may yet look up.
    pub lookups_left: usize,
    pub now: Order,
    pub key_buffer: Vec<u8>,
    pub merged: Merged,
}

/// A right's key, for each of the rows that are kept beside a right. Any other key is its own stem.
fn stem_of(mut key: &str) -> &str {
    let prefixes = [uses::LATE_USES_PREFIX, TRUSTED_PREFIX, RELEASED_PREFIX];
    while let Some(rest) = prefixes.iter().find_map(|prefix| key.strip_prefix(prefix)) {
        key = rest;
    }
    key
}

/// The part that a key belongs to.
pub(super) fn of<'a>(key: &str, parts: &'a mut [Assignment]) -> &'a mut Assignment {
    let count = parts.len() as u64;
    let index = if count > 1 { xxh3_64(stem_of(key).as_bytes()) % count } else { 0 };
    &mut parts[index as usize]
}

impl Terms {
    pub fn may_be_watched(&self, scope: Scope, key: &str) -> bool {
        self.shown.contains(&scope) && is_watchable(key)
    }
}

impl Assignment {
    pub fn merge(self, store: &dyn Snapshot, terms: &Terms) -> Result<Merged> {
        let count = self.edits.len();
        let (changes, encoded) = (Changes::with_capacity(count), EncodedRows::with_capacity(count));
        let mut part = Part {
            store,
            terms,
            rows: IndexMap::with_capacity_and_hasher(count / 2, RandomState::default()),
            opened_at: Vec::with_capacity(count / 2),
            created: Created::with_capacity(count),
            spills: Spills::new(),
            lookups_left: 2 * terms.step_dots,
            now: Order::default(),
            key_buffer: Vec::with_capacity(128),
            merged: Merged { changes, encoded, ..Merged::default() },
        };
        for (order, place, list) in self.doomed {
            part.now = order;
            part.delete_doomed(place, list)?;
        }
        let (mut edits, mut opened, mut prefetched) = (self.edits.into_iter(), Vec::new(), 0);
        while let Some(group) =
            edits.as_slice().chunk_by(|one, other| one.order.group() == other.order.group()).next()
        {
            let count = group.len();
            if prefetched < count {
                prefetched = edits.len().min(PREFETCHED_EDITS).max(count);
                part.prefetch(&edits.as_slice()[..prefetched]);
            }
            prefetched -= count;
            part.merge_group(edits.by_ref().take(count), &mut opened)?;
        }
        part.finish()
    }
}

impl Part<'_> {
    /// Brings some edits and their rows into the cache, in loops so short that the waits for memory overlap.
    fn prefetch(&self, admitted: &[Admitted]) {
        let touch = |bytes: &[u8]| {
            bytes.iter().step_by(CACHE_LINE_BYTES).chain(bytes.last()).fold(0, |all, it| all ^ it)
        };
        let mut edits = admitted.iter().map(|it| &it.edit);
        black_box(edits.clone().fold(0, |all, edit| match &edit.op {
            Op::Write { value, .. } => all ^ touch(edit.key.as_bytes()) ^ touch(value),
            _ => all ^ touch(edit.key.as_bytes()),
        }));
        self.store.prefetch(&mut |key| edits.next().map(|edit| layout::put_row(key, edit.scope, &edit.key)));
    }

    /// Merges this part's edits of one group. `opened` is only a buffer.
    fn merge_group(
        &mut self,
        edits: impl Iterator<Item = Admitted>,
        opened: &mut Vec<(Order, usize, Dot, Op)>,
    ) -> Result<()> {
        for Admitted { order, name, creator, edit } in edits {
            self.now = order;
            let (place, mut op) = ((edit.scope, edit.key), edit.op);
            if self.create_row(&place, name, &mut op)? {
                continue;
            }
            let index = self.open_row(place)?;
            if let Some(device) = creator {
                self.note_recreation((device, name), index);
            }
            opened.push((order, index, name, op));
        }
        for (order, index, version, op) in opened.drain(..) {
            self.now = order.merging();
            if self.merge_edit(version, index, op)? {
                let ((scope, key), row) = self.rows.get_index(index).expect("the row was just opened");
                self.merged.double_spends += 1;
                if key.starts_with(TWICE_PREFIX) {
                    self.merged.out_twice.push((self.now, (*scope, key.clone(), Row::clone(row))));
                }
            }
        }
        Ok(())
    }

    /// Notes a row that a device may only create, if it has another group's value. Its server may not have had that row.
    fn note_recreation(&mut self, (device, name): (DeviceId, Dot), index: usize) {
        let (place, row) = self.rows.get_index(index).expect("the row was just opened");
        let has_value = row.versions.iter().any(|version| version.dot != name)
            || self.spills.get(place).is_some_and(|(spill, _)| spill.has_versions());
        self.merged.recreated.extend(has_value.then(|| (self.now, (device, place.0, place.1.clone()))));
    }

    /// Returns whether the edit used a unit of a right for a second time, or says that one is out on two rights.
    fn merge_edit(&mut self, dot: Dot, index: usize, op: Op) -> Result<bool> {
        let ((scope, key), row) = self.rows.get_index(index).expect("the row was just opened");
        let (scope, mut is_on_trust) = (*scope, false);
        if uses::is_used_before_granted(key, row, &op) {
            let noted = self.coming_row(index, uses::late_uses_key(key))?.usage;
            uses::take_over(&mut self.rows[index], noted);
        } else if let Some(right_key) = key.strip_prefix(uses::LATE_USES_PREFIX) {
            let trusted = Right::trusted_key(right_key);
            return self.merge_noted_use(dot, &op, (index, trusted)).map(|()| false);
        } else if let (Some(right_key), Op::HandBack(units)) = (key.strip_prefix(RELEASED_PREFIX), &op) {
            // Whichever release of a unit comes first hands it back. A retirement that rests on any of them comes after that.
            let fresh = row.usage.as_ref().map_or_else(|| units.clone(), |it| units - &it.handed_back);
            if fresh.is_empty() {
                return Ok(false);
            }
            let place = self.beside(index, right_key.to_owned());
            let (right, hand_back) = (self.open_row(place)?, Op::HandBack(fresh));
            self.rows[index].merge(dot, &hand_back);
            return self.merge_edit(dot, right, hand_back);
        } else if key.starts_with(TRUSTED_PREFIX) {
            self.rows[index].merge(dot, &op);
            return Ok(false);
        } else if let Op::Spend(units, _) | Op::HandBack(units) = &op
            && row.versions.is_empty()
            && !fail_point!("use-of-lost-right-is-a-double-spend")
            && let Some(trusted) = self.coming_row(index, Right::trusted_key(key))?.usage
        {
            let is_first = row.usage.as_ref().is_none_or(|usage| (&usage.twice & units).is_empty());
            is_on_trust = is_first && units.is_subset(&trusted.used());
        }
        let (dot, op) = self.as_write(index, (dot, op))?;
        let (place, row) = self.rows.get_index_mut(index).expect("the row was just opened");
        let is_out_twice = place.1.starts_with(TWICE_PREFIX) && uses::lists_more_twice(row, &op);
        let may_be_lost = uses::may_be_lost(&place.1, self.terms.incarnation);
        let mut is_second = uses::merge(row, dot, &op, may_be_lost);
        self.merge_spilled(index, dot, &op)?;
        if is_second && let Op::HandBack(units) = &op {
            let ((_, key), row) = self.rows.get_index(index).expect("the row was just opened");
            let released = self.coming_row(index, Right::released_key(key))?;
            let again = row.usage.as_ref().map(|usage| &usage.twice & units).unwrap_or_default();
            is_second = !again.is_subset(&Right::released_unsold(row, Some(&released)));
        }
        if is_on_trust {
            tracing::warn!(%dot, %scope, "a use of a right that may be lost was taken on trust");
        } else if is_second {
            tracing::error!(%dot, %scope, "alarm: a right was used twice; both uses are kept");
        }
        Ok((is_second && !is_on_trust) || is_out_twice)
    }

    /// Merges the note of a use that was taken without its right. A unit that has two is not on trust, though one of them was.
    fn merge_noted_use(&mut self, dot: Dot, op: &Op, (index, trusted_key): (usize, String)) -> Result<()> {
        let row = &mut self.rows[index];
        row.merge(dot, op);
        let twice = row.usage.as_ref().map(|usage| usage.twice.clone()).filter(|twice| !twice.is_empty());
        if let Some(twice) = twice {
            let index = self.open_row(self.beside(index, trusted_key))?;
            let trusted = self.rows[index].usage.get_or_insert_default();
            trusted.twice = &trusted.twice | &twice;
        }
        Ok(())
    }

    /// The place of another row that an edit of this one needs. With another stem, it could be another part's.
    fn beside(&self, index: usize, other: String) -> (Scope, String) {
        let ((scope, key), _) = self.rows.get_index(index).expect("the row was just opened");
        invariant!(stem_of(key) == stem_of(&other), "an edit needs only the rows of its own stem");
        (*scope, other)
    }

    /// A row with no versions that is beside an open one, as it will be once this part is written.
    fn coming_row(&self, index: usize, key: String) -> Result<Row> {
        let place @ (scope, _) = &self.beside(index, key);
        if let Some(row) = self.rows.get(place) {
            return Ok(row.clone());
        }
        let Some(value) = self.store.get(&layout::row(*scope, &place.1))? else { return Ok(Row::default()) };
        StoredRow::parse(self.store, *scope, place.1.as_bytes(), &value)?.decode()
    }

    /// Returns where a row is among those that this part will write.
    pub(super) fn open_row(&mut self, place: (Scope, String)) -> Result<usize> {
        let hash = self.rows.hasher().hash_one(&place);
        if let Some(index) = self.rows.raw_entry_v1().index_from_hash(hash, |other| *other == place) {
            return Ok(index);
        }
        let row = match self.take_back_row(&place, hash) {
            Some(row) => row,
            None => self.take_out_row(place.0, &place.1)?,
        };
        self.opened_at.push(self.now);
        if let RawEntryMut::Vacant(entry) = self.rows.raw_entry_mut_v1().from_hash(hash, |_| false) {
            entry.insert_hashed_nocheck(hash, place, row);
        }
        Ok(self.rows.len() - 1)
    }

    /// Reads a row that is about to change, and takes it out of its scope's digest.
    fn take_out_row(&mut self, scope: Scope, key: &str) -> Result<Row> {
        layout::put_row(&mut self.key_buffer, scope, key);
        let Some(value) = self.store.get(&self.key_buffer)? else { return Ok(Row::default()) };
        let stored = StoredRow::parse(self.store, scope, key.as_bytes(), &value)?;
        let (row, tally) = stored.head()?;
        if !row.is_empty() || tally.is_some() {
            self.merged.sum_of_rows(scope).subtract(&self.key_buffer, stored.encoded);
        }
        if let Some(tally) = tally {
            self.open_spill(scope, key, tally);
        }
        Ok(row)
    }

    fn finish(mut self) -> Result<Merged> {
        let too_large = self.settle_spills()?;
        let Self { terms, rows, opened_at, created, mut key_buffer, mut merged, .. } = self;
        created.forget_taken_back(&mut merged.encoded);
        let mut value = codec::encode(&terms.stamp);
        let stamp_bytes = value.len();
        merged.rows.reserve(rows.len());
        for (index, (((scope, key), row), order)) in rows.into_iter().zip(opened_at).enumerate() {
            if too_large.contains(&index) {
                continue;
            }
            layout::put_row(&mut key_buffer, scope, &key);
            value.truncate(stamp_bytes);
            value = codec::encode_onto(value, &row);
            if !row.is_empty() {
                merged.sum_of_rows(scope).add(&key_buffer, &value[stamp_bytes..]);
            }
            let may_be_watched = terms.may_be_watched(scope, &key);
            if may_be_watched {
                merged.encoded.push_at(order.finishing(), (scope, &key), &value[stamp_bytes..]);
            }
            merged.changes.set(&key_buffer, (!row.is_empty() || may_be_watched).then_some(&value));
            merged.rows.push((order, (scope, (key, row))));
        }
        Ok(merged)
    }
}

impl Merged {
    pub fn sum_of_rows(&mut self, scope: Scope) -> &mut Sum {
        &mut self.sums.entry(scope).or_default().0
    }
}
