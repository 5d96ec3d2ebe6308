//! Rows that are too large to be rewritten whole.
//!
//! Devices choose how large a row gets, since every concurrent write is kept. So once a row's versions are more than
//! a few, or large, they *spill*: the row keeps only a [`Tally`] of them, and each lies under keys of its own.
//!
//! | entry | found by | used to |
//! | --- | --- | --- |
//! | its [`Stub`] | writer | remove the version without reading it |
//! | its place | the first bytes of its value, greatest first | list the versions without reading them. A short value is here whole |
//! | its value, unless that is short | writer | read it |
//!
//! A row has at most one version by each writer, so an edit costs one lookup for its own writer and one for each dot
//! that it names, whatever the row holds. One that names thousands has them [doomed](super::doomed) instead.
//! Copies and backups take the entries a page at a time, like any others.
//!
//! Nothing is dropped, so merging is just that of [`Row::merge`], and commutes as that does. Whether a row is spilled
//! depends only on the versions that it has now, so hosts that have merged the same groups, and deleted what those
//! have doomed, store the same bytes.
//! The bound is on what is *shown*: the first versions by place, up to [`ROW_VERSIONS_SHOWN_MAX`], with their values up to
//! [`ROW_BYTES_SHOWN_MAX`]. The row says what is [`Hidden`]. That too depends only on the versions.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use seamline_core::erasure::RECORD_PREFIX;
use seamline_core::limits::{GROUP_EDITS_MAX, ROW_BYTES_SHOWN_MAX, ROW_VERSIONS_SHOWN_MAX};
use seamline_core::rights::RETURN_PREFIX;
use seamline_core::{Bytes, Dot, Hidden, Op, Rank, Row, Scope, Version, WriterId, codec, key, rank_of};
use serde::{Deserialize, Serialize};

use super::digest::Sum;
use super::doomed::{Doomed, Dooms};
use super::layout::{self, Changes, Part};
use crate::disk::{DiskError, Result, Snapshot, Volume};

/// The most that an edit has to rewrite, however small it is.
const INLINE_BYTES_MAX: u64 = 2 << 10;
/// The most that an edit has to move, when it takes a row across the line in either direction.
const INLINE_VERSIONS_MAX: u64 = 4;
/// Reading a spilled version takes a lookup, which costs about as much as copying this many bytes.
const LOOKUP_BYTES: usize = 1 << 10;
/// Reading only its place costs about this much.
const PLACE_BYTES: usize = 256;
/// A value up to this size lies in its place, so that a crowd of them is read by one scan.
const SHORT_BYTES_MAX: usize = 256;
/// A seam reads a return in every step that changes it. It takes so many versions and bytes at a time, and removes those.
const RETURNS_SHOWN_MAX: (usize, usize) = (1024, 1 << 20);

/// How many versions a row has, and the size of their values. Both count any that are doomed.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Tally {
    versions: u64,
    bytes: u64,
    doomed: Doomed,
}

/// All that it takes to remove a spilled version.
#[derive(Serialize, Deserialize)]
struct Stub {
    sequence: u64,
    rank: Rank,
    value_bytes: u64,
    /// What its other entries count for in the digest.
    sum: Sum,
}

/// A version as its place has it.
pub(super) struct Place<'a> {
    pub dot: Dot,
    rank: Rank,
    value_bytes: usize,
    /// Its value, if that is short.
    short: Option<&'a [u8]>,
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
    dooms: Dooms,
    /// How many dots this merge has doomed.
    put_off: usize,
}

/// Whether devices write a key's versions. The rest are written by servers, which bound them and read them whole.
pub(super) fn may_spill(key: &str) -> bool {
    !key::is_system(key) || key.starts_with(RETURN_PREFIX) || key.starts_with(RECORD_PREFIX)
}

/// Whether a row with just this value would stay as it is.
pub(super) fn fits_alone(value: &[u8]) -> bool {
    value.len() as u64 <= INLINE_BYTES_MAX
}

/// Whether the versions that are in a row itself are too heavy to stay there.
pub(super) fn overflows(row: &Row) -> bool {
    !Tally::default().with(&row.versions).fits_inline()
}

impl Tally {
    fn with(self, versions: &[Version]) -> Self {
        let bytes: usize = versions.iter().map(|version| version.value.len()).sum();
        Self { versions: self.versions + versions.len() as u64, bytes: self.bytes + bytes as u64, ..self }
    }

    fn fits_inline(self) -> bool {
        self.bytes <= INLINE_BYTES_MAX && self.versions <= INLINE_VERSIONS_MAX && self.doomed.is_empty()
    }

    /// About what it costs to read the versions that are shown.
    pub fn shown_bytes(self, key: &str) -> usize {
        let (versions_max, bytes_max) = shown_max(key);
        let places = self.versions.min(versions_max as u64) as usize;
        let bytes = self.bytes.min(bytes_max as u64) as usize;
        let lookups = places.min(bytes / SHORT_BYTES_MAX);
        bytes + lookups * LOOKUP_BYTES + (places - lookups + self.doomed.dots as usize) * PLACE_BYTES
    }
}

/// How many of a key's versions are shown, and how much of their values.
fn shown_max(key: &str) -> (usize, usize) {
    if key::is_system(key) { RETURNS_SHOWN_MAX } else { (ROW_VERSIONS_SHOWN_MAX, ROW_BYTES_SHOWN_MAX) }
}

impl Shelf<'_> {
    /// Gives a row the versions that are shown, the winner first, and says what is hidden.
    pub fn show(self, tally: Tally, row: &mut Row) -> Result<()> {
        let (versions_max, bytes_max) = shown_max(self.key);
        let (mut shown, mut bytes, mut hidden) = (Vec::new(), 0, None::<Hidden>);
        let mut has_unnamed = false;
        self.list(tally, |Place { dot, rank, value_bytes, short }| {
            let has_room = shown.len() + hidden.as_ref().map_or(0, |it| it.dots.len()) < versions_max;
            if has_room && bytes < bytes_max {
                shown.push((dot, short.map(Bytes::copy_from_slice)));
                bytes += value_bytes;
                return true;
            } else if key::is_system(self.key) {
                // A seam must not remove a return that it has not read.
                return false;
            }
            let hidden = hidden.get_or_insert(Hidden { dots: Vec::new(), unnamed: 0, rank });
            hidden.dots.extend(has_room.then_some(dot));
            has_unnamed = !has_room;
            has_room
        })?;
        if let Some(hidden) = hidden.as_mut().filter(|_| has_unnamed) {
            // That is too few if a doomed version was gone already, until the step that finds that out shows the row again.
            let others = (shown.len() + hidden.dots.len()) as u64 + tally.doomed.dots;
            hidden.unnamed = tally.versions.saturating_sub(others).max(1);
        }
        row.hidden = hidden.map(Box::new);
        // In the order of their keys, which is the quickest to look up.
        shown.sort_by_key(|(dot, short)| short.is_none().then_some(dot.writer));
        row.versions =
            shown.into_iter().map(|(dot, short)| self.version(dot, short)).collect::<Result<_>>()?;
        put_in_order(&mut row.versions);
        Ok(())
    }

    /// Visits the versions by place, but for any that are doomed, for as long as `wants_more`.
    pub fn list(self, tally: Tally, mut wants_more: impl FnMut(Place) -> bool) -> Result<()> {
        let ((from, to), doomed) = (layout::places(self.scope, self.key), tally.doomed.load(self)?);
        let mut outcome = Ok(true);
        self.store.scan(&from, &to, &mut |key, entry| {
            let descending = &key[key.len().saturating_sub(size_of::<(Rank, WriterId)>())..];
            let rank = rank_of(descending).map(|byte| !byte);
            outcome = codec::decode_front(entry).map(|((dot, value_bytes), rest)| {
                let short = is_short(value_bytes).then_some(rest);
                doomed.contains(&dot) || wants_more(Place { dot, rank, value_bytes, short })
            });
            if outcome == Ok(true) { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        outcome.map(drop).map_err(Volume::State.damaged())
    }

    /// The version by one writer, if there is one.
    pub fn dot_of(self, tally: Tally, writer: WriterId) -> Result<Option<Dot>> {
        let Some(Stub { sequence, .. }) = self.stub(writer)? else { return Ok(None) };
        let dot = Dot { writer, sequence };
        Ok((!tally.doomed.load(self)?.contains(&dot)).then_some(dot))
    }

    fn stub(self, writer: WriterId) -> Result<Option<Stub>> {
        layout::load(self.store, &self.entry(Part::Stub, &writer.0))
    }

    fn version(self, dot: Dot, short: Option<Bytes>) -> Result<Version> {
        if let Some(value) = short {
            return Ok(Version { dot, value });
        }
        let value = self.store.get(&self.entry(Part::Value, &dot.writer.0))?;
        Ok(Version { dot, value: value.ok_or_else(|| self.lacks(dot))?.into() })
    }

    fn lacks(self, dot: Dot) -> DiskError {
        DiskError::Damaged(Volume::State, format!("{}:{:?} lacks its version {dot}", self.scope, self.key))
    }

    fn entry(self, part: Part, name: &[u8]) -> Vec<u8> {
        layout::part(self.scope, part, self.key, name)
    }

    fn place(self, writer: WriterId, rank: &Rank) -> Vec<u8> {
        let descending: Vec<u8> = rank.iter().chain(&writer.0).map(|byte| !byte).collect();
        self.entry(Part::Place, &descending)
    }

    fn put(self, Version { dot, value }: Version, sum: &mut Sum, changes: &mut Changes) {
        let (rank, value_bytes) = (rank_of(&value), value.len() as u64);
        let mut stub = Stub { sequence: dot.sequence, rank, value_bytes, sum: Sum::default() };
        let mut place = codec::encode(&(dot, value.len()));
        let long = if is_short(value.len()) {
            place.extend_from_slice(&value);
            None
        } else {
            Some((self.entry(Part::Value, &dot.writer.0), value.into()))
        };
        for (key, entry) in long.into_iter().chain([(self.place(dot.writer, &rank), place)]) {
            stub.sum.add(&key, &entry);
            changes.push((key, Some(entry)));
        }
        let (key, entry) = (self.entry(Part::Stub, &dot.writer.0), codec::encode(&stub));
        sum.add(&key, &entry);
        sum.add_sum(stub.sum);
        changes.push((key, Some(entry)));
    }

    fn delete(self, writer: WriterId, stub: &Stub, sum: &mut Sum, changes: &mut Changes) {
        let key = self.entry(Part::Stub, &writer.0);
        sum.subtract(&key, &codec::encode(stub));
        sum.subtract_sum(stub.sum);
        changes.push((key, None));
        changes.push((self.place(writer, &stub.rank), None));
        if !is_short(stub.value_bytes as usize) {
            changes.push((self.entry(Part::Value, &writer.0), None));
        }
    }
}

fn is_short(value_bytes: usize) -> bool {
    value_bytes <= SHORT_BYTES_MAX
}

impl Spill {
    /// For a row that was spilled before this merge.
    pub fn of_stored(tally: Tally) -> Self {
        Self { tally, has_stored: true, ..Self::default() }
    }

    /// Forgets the spilled versions that an edit replaces, or dooms them if they are many and the step has no more lookups
    /// left. [`Row::merge`] does the rest.
    pub fn merge(
        &mut self,
        by: Dot,
        op: &Op,
        shelf: Shelf,
        (lookups_left, step_dots): (&mut usize, usize),
    ) -> Result<()> {
        let (Op::Write { replaces, .. } | Op::Remove { replaces }) = op else { return Ok(()) };
        self.forget(by.writer, |_| true, shelf)?;
        // In the order of their keys, which is the quickest to look up.
        let mut replaces = Vec::from_iter(BTreeSet::from_iter(replaces.iter().copied()));
        // A group's edits may each name a few. Seamline's own versions have no notes, so a name does not rule one out for good.
        let may_wait = replaces.len() > (*lookups_left).max(2 * step_dots / GROUP_EDITS_MAX)
            && self.has_stored
            && self.tally.doomed.has_room(replaces.len())
            && !key::is_system(shelf.key);
        if may_wait {
            let is_stored = |dot: &mut Dot| dot.writer != by.writer && !self.added.contains_key(&dot.writer);
            let stored = Vec::from_iter(replaces.extract_if(.., is_stored));
            stored.chunks(step_dots).for_each(|dots| self.dooms.put(&mut self.tally.doomed, dots));
            self.put_off += stored.len();
        }
        *lookups_left = lookups_left.saturating_sub(replaces.len());
        self.forget_all(&replaces, shelf)
    }

    /// Forgets the versions on the row's top list of doomed ones, which is stored as this.
    pub fn delete_doomed(&mut self, list: Vec<u8>, shelf: Shelf) -> Result<()> {
        let dots = self.dooms.take(&mut self.tally.doomed, list, shelf.scope)?;
        self.forget_all(&dots, shelf)
    }

    /// The value of one of the versions that are left.
    pub fn value_of(&self, dot: Dot, shelf: Shelf) -> Result<Option<Bytes>> {
        if let Some(added) = self.added.get(&dot.writer) {
            return Ok((added.dot == dot).then(|| added.value.clone()));
        }
        let is_left = |stub: &Stub| stub.sequence == dot.sequence && !self.dropped.contains_key(&dot.writer);
        let Some(stub) = shelf.stub(dot.writer)?.filter(is_left) else { return Ok(None) };
        let mut short = None;
        if is_short(stub.value_bytes as usize) {
            let place =
                shelf.store.get(&shelf.place(dot.writer, &stub.rank))?.ok_or_else(|| shelf.lacks(dot))?;
            let (_, value) = codec::decode_front::<(Dot, usize)>(&place).map_err(Volume::State.damaged())?;
            short = Some(Bytes::copy_from_slice(value));
        }
        shelf.version(dot, short).map(|version| Some(version.value))
    }

    /// Whether the row has any versions, taking each doomed dot for one that it had.
    pub fn has_versions(&self) -> bool {
        self.tally.doomed.is_empty() || self.tally.versions > self.tally.doomed.dots || !self.added.is_empty()
    }

    /// How many entries later steps may have to delete for this merge: a stub and a place for each dot that it has doomed.
    pub fn put_off_entries(&self) -> usize {
        2 * self.put_off
    }

    fn forget_all(&mut self, dots: &[Dot], shelf: Shelf) -> Result<()> {
        dots.iter().try_for_each(|dot| self.forget(dot.writer, |it| it == dot.sequence, shelf))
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
        (sum, doomed_sum): (&mut Sum, &mut Sum),
        changes: &mut Changes,
    ) -> Result<Option<Tally>> {
        self.absorb(row);
        std::mem::take(&mut self.dooms).write(shelf, doomed_sum, changes);
        let fits_inline = self.tally.fits_inline();
        if fits_inline && self.tally.versions > self.added.len() as u64 {
            let mut left = Vec::new();
            shelf.list(self.tally, |Place { dot, short, .. }| {
                if !self.dropped.contains_key(&dot.writer) {
                    left.push((dot, short.map(Bytes::copy_from_slice)));
                }
                ((left.len() + self.added.len()) as u64) < self.tally.versions
            })?;
            for (dot, short) in left {
                row.versions.push(shelf.version(dot, short)?);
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
    versions.sort_by(|one, other| (&other.value, other.dot).cmp(&(&one.value, one.dot)));
}
