//! A scope whose entries reach the store in bulk, as sorted files, and not through a [`State`].

use std::ops::Range;

use seamline_core::{Row, Scope, codec};

use super::kept::Kept;
use super::{Digest, Readiness, Stamp, State, layout};
use crate::disk::{Changes, DiskError, Result, Volume};

/// Turns one scope's [`Entries`](super::Entries) into what the store has, and adds them up.
pub(crate) struct Intake {
    pub scope: Scope,
    pub digest: Digest,
    tombstone: Vec<u8>,
    /// Used again for each value.
    stored: Vec<u8>,
}

/// The keys under which the store has a scope's entries.
pub fn keys_of_scope(scope: Scope) -> Range<Vec<u8>> {
    let (start, end) = layout::marks_and_rows(scope);
    start..end
}

/// The keys under which the store has a scope's rows with a prefix.
pub fn keys_of_rows(scope: Scope, prefix: &str) -> Range<Vec<u8>> {
    layout::row(scope, prefix)..layout::rows_end(scope, prefix)
}

impl Intake {
    pub fn new(scope: Scope) -> Self {
        Self {
            scope,
            digest: Digest::default(),
            tombstone: codec::encode(&Row::default()),
            stored: Vec::new(),
        }
    }

    /// Counts an entry, and returns the value to store.
    pub fn take<'a>(&'a mut self, key: &[u8], value: &'a [u8]) -> Result<&'a [u8]> {
        let is_row = self.is_row(key)?;
        self.digest.add(self.scope, key, value);
        if !is_row {
            return Ok(value);
        }
        self.stored.clear();
        self.stored = codec::encode_onto(std::mem::take(&mut self.stored), &Stamp::default());
        self.stored.extend_from_slice(value);
        Ok(&self.stored)
    }

    /// The entry's value for one that is stored; nothing for a tombstone.
    pub fn without_stamp<'a>(&self, key: &[u8], stored: &'a [u8]) -> Result<Option<&'a [u8]>> {
        if !self.is_row(key)? {
            return Ok(Some(stored));
        }
        let (_, row) = codec::decode_front::<Stamp>(stored).map_err(Volume::State.damaged())?;
        Ok(Some(row).filter(|row| *row != self.tombstone))
    }

    fn is_row(&self, key: &[u8]) -> Result<bool> {
        if !layout::is_mark_or_row(self.scope, key) {
            return Err(DiskError::Damaged(
                Volume::State,
                format!("an entry is not of scope {}", self.scope),
            ));
        }
        Ok(layout::is_row(self.scope, key))
    }
}

impl Digest {
    /// Counts a page of a scope, without storing it.
    pub fn add_entries(&mut self, scope: Scope, entries: &super::Entries) -> Result<()> {
        let mut intake = Intake { digest: *self, ..Intake::new(scope) };
        entries.iter().try_for_each(|(key, value)| intake.take(key, value).map(drop))?;
        *self = intake.digest;
        Ok(())
    }
}

impl State {
    /// Keeps a scope whose entries are in the store already, and add up to `digest`.
    pub fn adopt_scope(&mut self, scope: Scope, digest: Digest, readiness: Readiness) -> Result<()> {
        self.cached_marks.clear();
        self.scopes.insert(scope, Kept { digest, ..Kept::empty(readiness) });
        self.store.write(Changes::from_iter([self.kept_change(scope)]))
    }
}
