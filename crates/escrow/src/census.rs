//! Reading an item's loans for an audit, a few in each decision.
//!
//! A till can make up any number of loans, and to read thousands in one turn would hold up the server. So the leader first
//! gathers what is out on each in memory, as a *census*. Decisions go on meanwhile. Each loan that one writes is put into
//! the census at once, and nothing that is read later replaces it. Any other loan is as the cut has it, whenever it is read.
//!
//! That rests on this leader being the loans' only writer. So a seam that was forced takes one only if no overruled decision has
//! come since it last put the item's loans straight. A row says when that was, so that a later leader knows too.

use std::collections::BTreeMap;

use seamline_core::rights::{Loan, Slice};
use seamline_core::{Bytes, Units, codec};

use super::book::decided_value;
use super::{Booked, Draft, Rows};

/// A decision stops reading once it has read so many loans, or so many bytes of them.
const LOANS_MAX: usize = 256;
const BYTES_MAX: usize = 256 << 10;
const SCAN_ROWS: usize = 16;
/// While so many are under way, other items wait.
const CENSUSES_MAX: usize = 64;

/// With an item's name after it, the row that says up to which of the other writers' decisions its loans are reconciled.
const RECONCILED_PREFIX: &str = "$reconciled/";

/// By item. Each is used for one audit.
pub(super) type Censuses = BTreeMap<String, Census>;

pub(super) struct Census {
    /// What its loans' keys start with, and how many of those have been read to their end.
    prefixes: [String; 3],
    prefixes_read: usize,
    /// The last key that was read under the next.
    after: Option<String>,
    /// By key. A loan that was removed stays, with no units, if the cut may yet be read for it.
    out: BTreeMap<String, Units>,
}

impl Census {
    fn is_complete(&self) -> bool {
        self.prefixes_read == self.prefixes.len()
    }

    fn read_on(&mut self, cut: &dyn Rows) {
        let (mut loans, mut bytes) = (0, 0);
        while !self.is_complete() && loans < LOANS_MAX && bytes < BYTES_MAX {
            let rows = cut.scan_after(&self.prefixes[self.prefixes_read], self.after.as_deref(), SCAN_ROWS);
            self.after = rows.get(SCAN_ROWS - 1).map(|(key, _)| key.clone());
            self.prefixes_read += usize::from(self.after.is_none());
            loans += rows.len();
            for (key, row) in rows {
                let value = decided_value(&row);
                bytes += value.map_or(0, Bytes::len);
                self.out.entry(key).or_insert_with_key(|key| places_out(cut, key, value));
            }
        }
    }
}

fn places_out(cut: &dyn Rows, key: &str, value: Option<&Bytes>) -> Units {
    value.and_then(|value| Loan::decode_in(cut, key, value)).map(|loan| loan.places_out()).unwrap_or_default()
}

impl Draft<'_> {
    pub(super) fn has_census(&self, name: &str) -> bool {
        self.book.censuses.get(name).is_some_and(Census::is_complete) && self.is_reconciled(name)
    }

    /// What an item's row under [`RECONCILED_PREFIX`] would say if its loans were reconciled now.
    fn reconciled_now(&self) -> Option<Bytes> {
        let others = self.cut.decided_by_others(self.writer()).filter(|_| !self.book.is_restoring)?;
        Some(codec::encode(&(self.writer(), others)).into())
    }

    /// Whether each of an item's loans has just one version, which only this leader has changed since it was checked.
    pub(super) fn is_reconciled(&self, name: &str) -> bool {
        let is_noted = |now| self.value(&[RECONCILED_PREFIX, name].concat()) == Some(now);
        !self.was_forced() || self.reconciled_now().is_some_and(is_noted)
    }

    /// Must follow the reading of all of an item's loans, in every version.
    pub(super) fn note_reconciled(&mut self, name: &str) {
        if !self.is_reconciled(name)
            && let Some(now) = self.reconciled_now()
        {
            // It may have been begun before the other writers' last decisions.
            self.book.censuses.remove(name);
            self.put(self.scope(), [RECONCILED_PREFIX, name].concat(), Some(now));
        }
    }

    /// Reads some more of an item's loans. Returns whether its audit can now be made.
    pub(super) fn advance_census(&mut self, name: &str) -> bool {
        if !self.is_reconciled(name) || self.has_census(name) {
            return true;
        } else if self.has_read_enough_loans || !self.begin_census(name) {
            return false;
        }
        let census = self.book.censuses.get_mut(name).expect("it has begun");
        census.read_on(self.cut);
        self.has_read_enough_loans = !census.is_complete();
        census.is_complete()
    }

    /// Returns whether there is one now.
    fn begin_census(&mut self, name: &str) -> bool {
        if self.book.censuses.contains_key(name) {
            return true;
        }
        if self.book.censuses.len() >= CENSUSES_MAX {
            self.book.censuses.retain(|_, census| !census.is_complete());
        }
        if self.book.censuses.len() >= CENSUSES_MAX {
            return false;
        }
        let of_ended_slices = Loan::closed_prefix(&Slice::name(self.scope(), name));
        let prefixes = [Loan::open_prefix(name), Loan::closed_prefix(name), of_ended_slices];
        let mut out = BTreeMap::new();
        for (key, value) in prefixes.iter().flat_map(|prefix| self.pending_values(prefix)) {
            let units = places_out(self.cut, &key, value.as_ref());
            out.insert(key, units);
        }
        self.book.censuses.insert(name.to_owned(), Census { prefixes, prefixes_read: 0, after: None, out });
        true
    }

    /// Must be told of each of this scope's rows that is written or removed.
    pub(super) fn amend_censuses(&mut self, key: &str, value: Option<&Bytes>) {
        for census in self.book.censuses.values_mut() {
            if value.is_none() && census.is_complete() {
                census.out.remove(key);
            } else if census.prefixes.iter().any(|prefix| key.starts_with(prefix)) {
                census.out.insert(key.to_owned(), places_out(self.cut, key, value));
            }
        }
    }

    /// What is out on each of an item's loans, if its census is complete.
    pub(super) fn take_census(&mut self, name: &str) -> Option<Vec<Units>> {
        let census = self.has_census(name).then(|| self.book.censuses.remove(name))??;
        Some(census.out.into_values().collect())
    }
}
