//! Rows that are too large to be rewritten whole.
//!
//! Devices choose how large a row gets, since every concurrent write is kept. So once a row's versions are more than
//! a few, or large, they *spill*: the row keeps only a [`Tally`] of them, and each lies under keys of its own.
//!
//! | entry | found by | used to |
//! | --- | --- | --- |
//! | its [`Stub`] | writer | remove the version without reading it |
//! | its place | the first bytes of its value, greatest first | list the versions without reading them |
//! | its value | writer | read it |
//!
//! A row has at most one version by each writer, so an edit costs one lookup for its own writer and one for each dot
//! that it names, whatever the row holds. Copies and backups take the entries a page at a time, like any others.
//!
//! Nothing is dropped, so merging is just that of [`Row::merge`], and commutes as that does. Whether a row is spilled
//! depends only on the versions that it has now, so hosts that have merged the same groups store the same bytes.
//! The bound is on what is *shown*: the first versions by place, up to [`ROW_VERSIONS_SHOWN_MAX`] and
//! [`ROW_BYTES_SHOWN_MAX`]. That too depends only on the versions. Removing some brings the next into view.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::ControlFlow;

use seamline_core::limits::{ROW_BYTES_SHOWN_MAX, ROW_VERSIONS_SHOWN_MAX};
use seamline_core::rights::RETURN_PREFIX;
use seamline_core::{Dot, Op, Row, Scope, Version, WriterId, codec, key};
use serde::{Deserialize, Serialize};

use super::digest::Sum;
use super::layout::{self, Changes, Part};
use crate::disk::{DiskError, Result, Snapshot, Volume};

/// The most that an edit has to rewrite, however small it is.
const INLINE_BYTES_MAX: u64 = 2 << 10;
/// The most that an edit has to move, when it takes a row across the line in either direction.
const INLINE_VERSIONS_MAX: u64 = 4;
/// Reading a spilled version takes a lookup, which costs about as much as copying this many bytes.
const LOOKUP_BYTES: usize = 1 << 10;
/// How much of a value decides its place.
const RANK_BYTES: usize = 32;

/// How many versions a row has, and the size of their values.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Tally {
    versions: u64,
    bytes: u64,
}

/// All that it takes to remove a spilled version.
#[derive(Serialize, Deserialize)]
struct Stub {
    sequence: u64,
    rank: [u8; RANK_BYTES],
    value_bytes: u64,
    /// What the value's entry counts for in the digest.
    value_sum: Sum,
}

/// The spilled versions of one row on one disk.
#[derive(Clone, Copy)]
pub(super) struct Shelf<'a> {
    pub store: &'a dyn Snapshot,
    pub scope: Scope,
    pub key: &'a str,
}

/// What one merge does to a row's spilled versions.
#[derive(Default)]
pub(super) struct Spill {
    /// Of those that are left, old and new.
    tally: Tally,
    has_stored: bool,
    added: BTreeMap<WriterId, Version>,
    dropped: BTreeMap<WriterId, Stub>,
}

/// Whether devices write a key's versions. The rest are written by servers, which bound them and read them whole.
pub(super) fn may_spill(key: &str) -> bool {
    !key::is_system(key) || key.starts_with(RETURN_PREFIX)
}

/// Whether the versions that are in a row itself are too heavy to stay there.
pub(super) fn overflows(row: &Row) -> bool {
    !Tally::default().with(&row.versions).fits_inline()
}

impl Tally {
    fn with(self, versions: &[Version]) -> Self {
        let bytes: usize = versions.iter().map(|version| version.value.len()).sum();
        Self { versions: self.versions + versions.len() as u64, bytes: self.bytes + bytes as u64 }
    }

    fn fits_inline(self) -> bool {
        self.bytes <= INLINE_BYTES_MAX && self.versions <= INLINE_VERSIONS_MAX
    }

    /// About what it costs to read the versions that are shown.
    pub fn shown_bytes(self) -> usize {
        let lookups = self.versions.min(ROW_VERSIONS_SHOWN_MAX as u64) as usize;
        self.bytes.min(ROW_BYTES_SHOWN_MAX as u64) as usize + lookups * LOOKUP_BYTES
    }
}

impl Shelf<'_> {
    /// The versions that are shown, the winner first.
    pub fn shown(self) -> Result<Vec<Version>> {
        let (mut dots, mut bytes) = (Vec::new(), 0);
        self.list(|dot, value_bytes| {
            dots.push(dot);
            bytes += value_bytes;
            dots.len() < ROW_VERSIONS_SHOWN_MAX && bytes < ROW_BYTES_SHOWN_MAX as u64
        })?;
        let mut versions = dots.into_iter().map(|dot| self.version(dot)).collect::<Result<Vec<_>>>()?;
        put_in_order(&mut versions);
        Ok(versions)
    }

    /// Visits each version's dot and size, by place, for as long as `wants_more`.
    pub fn list(self, mut wants_more: impl FnMut(Dot, u64) -> bool) -> Result<()> {
        let (from, to) = layout::places(self.scope, self.key);
        let mut outcome = Ok(true);
        self.store.scan(&from, &to, &mut |_, value| {
            outcome = codec::decode(value).map(|(dot, value_bytes)| wants_more(dot, value_bytes));
            if outcome == Ok(true) { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        outcome.map(drop).map_err(Volume::State.damaged())
    }

    /// The version by one writer, if there is one.
    pub fn dot_of(self, writer: WriterId) -> Result<Option<Dot>> {
        Ok(self.stub(writer)?.map(|stub| Dot { writer, sequence: stub.sequence }))
    }

    fn stub(self, writer: WriterId) -> Result<Option<Stub>> {
        layout::load(self.store, &self.entry(Part::Stub, &writer.0))
    }

    fn version(self, dot: Dot) -> Result<Version> {
        let value = self.store.get(&self.entry(Part::Value, &dot.writer.0))?;
        Ok(Version { dot, value: value.ok_or_else(|| self.lacks(dot))?.into() })
    }

    fn lacks(self, dot: Dot) -> DiskError {
        DiskError::Damaged(Volume::State, format!("{}:{:?} lacks its version {dot}", self.scope, self.key))
    }

    fn entry(self, part: Part, name: &[u8]) -> Vec<u8> {
        layout::part(self.scope, part, self.key, name)
    }

    /// The two small entries of a version: its stub and its place.
    fn small_entries(self, writer: WriterId, stub: &Stub) -> [(Vec<u8>, Vec<u8>); 2] {
        let descending: Vec<u8> = stub.rank.iter().chain(&writer.0).map(|byte| !byte).collect();
        let dot = Dot { writer, sequence: stub.sequence };
        [
            (self.entry(Part::Stub, &writer.0), codec::encode(stub)),
            (self.entry(Part::Place, &descending), codec::encode(&(dot, stub.value_bytes))),
        ]
    }

    fn put(self, Version { dot, value }: Version, sum: &mut Sum, changes: &mut Changes) {
        let (value_key, mut value_sum) = (self.entry(Part::Value, &dot.writer.0), Sum::default());
        value_sum.add(&value_key, &value);
        let rank = std::array::from_fn(|index| value.get(index).copied().unwrap_or(0));
        let stub = Stub { sequence: dot.sequence, rank, value_bytes: value.len() as u64, value_sum };
        for (key, entry) in self.small_entries(dot.writer, &stub) {
            sum.add(&key, &entry);
            changes.push((key, Some(entry)));
        }
        sum.add_sum(value_sum);
        changes.push((value_key, Some(value.into())));
    }

    fn delete(self, writer: WriterId, stub: &Stub, sum: &mut Sum, changes: &mut Changes) {
        for (key, entry) in self.small_entries(writer, stub) {
            sum.subtract(&key, &entry);
            changes.push((key, None));
        }
        sum.subtract_sum(stub.value_sum);
        changes.push((self.entry(Part::Value, &writer.0), None));
    }
}

impl Spill {
    /// For a row that was spilled before this merge.
    pub fn of_stored(tally: Tally) -> Self {
        Self { tally, has_stored: true, ..Self::default() }
    }

    /// Forgets the spilled versions that an edit replaces. [`Row::merge`] does the rest.
    pub fn merge(&mut self, by: Dot, op: &Op, shelf: Shelf) -> Result<()> {
        let (Op::Write { replaces, .. } | Op::Remove { replaces }) = op else { return Ok(()) };
        self.forget(by.writer, |_| true, shelf)?;
        replaces.iter().try_for_each(|dot| self.forget(dot.writer, |it| it == dot.sequence, shelf))
    }

    fn forget(&mut self, writer: WriterId, is_replaced: impl Fn(u64) -> bool, shelf: Shelf) -> Result<()> {
        let value_bytes = if let Some(version) = self.added.get(&writer) {
            if !is_replaced(version.dot.sequence) {
                return Ok(());
            }
            self.added.remove(&writer).map_or(0, |version| version.value.len() as u64)
        } else if self.has_stored
            && !self.dropped.contains_key(&writer)
            && let Some(stub) = shelf.stub(writer)?.filter(|stub| is_replaced(stub.sequence))
        {
            self.dropped.entry(writer).or_insert(stub).value_bytes
        } else {
            return Ok(());
        };
        self.tally.versions -= 1;
        self.tally.bytes -= value_bytes;
        Ok(())
    }

    /// Takes over the versions that are in the row itself.
    pub fn absorb(&mut self, row: &mut Row) {
        self.tally = self.tally.with(&row.versions);
        self.added.extend(row.versions.drain(..).map(|version| (version.dot.writer, version)));
    }

    /// What it costs to read the versions that this merge has brought.
    pub fn added_bytes(&self) -> usize {
        self.added.values().map(|version| version.value.len() + LOOKUP_BYTES).sum()
    }

    /// Ends the merge. If the versions fit the row again they are put back there. If not, this returns their tally.
    pub fn settle(
        mut self,
        row: &mut Row,
        shelf: Shelf,
        sum: &mut Sum,
        changes: &mut Changes,
    ) -> Result<Option<Tally>> {
        self.absorb(row);
        let fits_inline = self.tally.fits_inline();
        if fits_inline && self.tally.versions > self.added.len() as u64 {
            let mut left = Vec::new();
            shelf.list(|dot, _| {
                left.extend(Some(dot).filter(|dot| !self.dropped.contains_key(&dot.writer)));
                ((left.len() + self.added.len()) as u64) < self.tally.versions
            })?;
            for dot in left {
                row.versions.push(shelf.version(dot)?);
                self.dropped.insert(dot.writer, shelf.stub(dot.writer)?.ok_or_else(|| shelf.lacks(dot))?);
            }
        }
        self.dropped.iter().for_each(|(&writer, stub)| shelf.delete(writer, stub, sum, changes));
        if fits_inline {
            row.versions.extend(self.added.into_values());
            put_in_order(&mut row.versions);
            return Ok(None);
        }
        self.added.into_values().for_each(|version| shelf.put(version, sum, changes));
        Ok(Some(self.tally))
    }
}

/// The order that [`Row::merge`] keeps.
fn put_in_order(versions: &mut [Version]) {
    versions.sort_by_cached_key(|version| Reverse((version.value.clone(), version.dot)));
}
