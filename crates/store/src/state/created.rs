//! The rows that a merge creates with one write, as most of a sale's are.
//!
//! A step is far larger than a processor's cache, so each further pass over its rows waits for memory again. Such a row
//! needs no merge, so it is encoded, summed and listed for writing while its edit is at hand. If the same step edits it
//! again, it is taken back, and goes the way of any other row.

use std::hash::BuildHasher;

use hashbrown::HashTable;
use indexmap::map::raw_entry_v1::RawEntryApiV1;
use seamline_core::{Dot, Op, Row, Scope, Version, codec, key};

use super::part::Part;
use super::{EncodedRows, layout, spill};
use crate::disk::Result;

#[derive(Default)]
pub(super) struct Created {
    /// The hash of each one's scope and key, and its index among the encoded rows.
    indexes: HashTable<(u64, usize)>,
    taken_back: Vec<usize>,
    /// These two are used again for each.
    row: Row,
    value: Vec<u8>,
}

impl Created {
    pub fn with_capacity(count: usize) -> Self {
        Self { indexes: HashTable::with_capacity(count), ..Self::default() }
    }

    /// The merge must go on to write the rows that were taken back.
    pub fn forget_taken_back(mut self, encoded: &mut EncodedRows) {
        self.taken_back.sort_unstable();
        encoded.remove(&self.taken_back);
    }
}

impl Part<'_> {
    /// Creates a row if the edit writes a small value under an app's key that has none. Returns whether it has, and then
    /// it has taken the edit's value.
    pub(super) fn create_row(&mut self, place: &(Scope, String), dot: Dot, op: &mut Op) -> Result<bool> {
        let (scope, key) = (place.0, &place.1);
        let Op::Write { value, .. } = op else { return Ok(false) };
        if key::is_system(key) || !spill::fits_alone(value) {
            return Ok(false);
        }
        let (hash, created) = (self.rows.hasher().hash_one(place), &mut self.created);
        layout::put_row(&mut self.key_buffer, scope, key);
        if self.rows.raw_entry_v1().index_from_hash(hash, |other| other == place).is_some()
            || created.indexes.find(hash, |entry| entry.0 == hash).is_some()
            || self.store.get(&self.key_buffer)?.is_some()
        {
            return Ok(false);
        }
        let mut stored = std::mem::take(&mut created.value);
        stored.clear();
        stored = codec::encode_onto(stored, &self.terms.stamp);
        let stamp_bytes = stored.len();
        created.row.versions.push(Version { dot, value: std::mem::take(value) });
        stored = codec::encode_onto(stored, &created.row);
        created.row.versions.clear();

        let merged = &mut self.merged;
        merged.sum_of_rows(scope).add(&self.key_buffer, &stored[stamp_bytes..]);
        created.indexes.insert_unique(hash, (hash, merged.encoded.count()), |entry| entry.0);
        merged.encoded.push_at(self.now, (scope, key), &stored[stamp_bytes..]);
        merged.changes.set(&self.key_buffer, Some(&stored));
        created.value = stored;
        Ok(true)
    }

    /// Undoes [`Self::create_row`], and returns the row, if this merge has created it. `hash` is that of its place.
    pub(super) fn take_back_row(&mut self, (scope, key): &(Scope, String), hash: u64) -> Option<Row> {
        let (created, encoded) = (&mut self.created, &self.merged.encoded);
        let is_it = |entry: &(u64, usize)| entry.0 == hash && encoded.place(entry.1) == (*scope, key);
        let ((_, index), _) = created.indexes.find_entry(hash, is_it).ok()?.remove();
        created.taken_back.push(index);
        let (_, row) = encoded.decode(index);
        self.merged.sum_of_rows(*scope).subtract(&layout::row(*scope, key), &codec::encode(&row));
        Some(row)
    }
}
