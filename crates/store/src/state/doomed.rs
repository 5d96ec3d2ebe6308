//! Removals that name more [spilled](super::spill) versions than one step can look up and delete.
//!
//! Such an edit only writes down the dots that it names. Those versions are *doomed*: no reader is shown them, and each later
//! step deletes some. To delete a version by its dot commutes with every other edit, and none can come again, so it does not
//! matter when each host does that. But until it has, its rows are not what another's are, so its [digest](super::Digest::shared)
//! compares with none.
//!
//! A row's lists are a stack in a [`Drawer`], so they are copied, backed up and scrubbed with it.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use seamline_core::limits::GROUP_DOTS_MAX;
use seamline_core::{Dot, Scope, codec};
use serde::{Deserialize, Serialize};

use super::State;
use super::digest::Sum;
use super::layout::{self, Changes, Drawer};
use super::part::Part;
use super::spill::Shelf;
use crate::disk::{DiskError, Result, Volume};

/// How many doomed versions a step deletes, which takes under 10 ms. It looks up twice as many for its own edits.
pub(super) const STEP_DOTS: usize = 2048;
/// Every read of a row loads all its lists. Its removals beyond these are made at once.
const ROW_DOTS_MAX: u64 = 4 * GROUP_DOTS_MAX as u64;
const ROW_LISTS_MAX: u16 = 64;

/// How many lists a row has, and how many dots are on them.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Doomed {
    lists: u16,
    pub dots: u64,
}

/// What one merge does to a row's lists: each that it has taken off or put on, with its place in the stack.
#[derive(Default)]
pub(super) struct Dooms {
    taken: Vec<(u16, Vec<u8>)>,
    put: Vec<(u16, Vec<u8>)>,
}

impl Doomed {
    pub fn is_empty(self) -> bool {
        self.lists == 0
    }

    pub fn has_room(self, dots: usize) -> bool {
        self.lists < ROW_LISTS_MAX && self.dots + dots as u64 <= ROW_DOTS_MAX
    }

    /// All the dots on a row's lists.
    pub fn load(self, shelf: Shelf) -> Result<BTreeSet<Dot>> {
        let mut dots = Vec::new();
        for place in 0..self.lists {
            let list = layout::load::<Vec<Dot>>(shelf.store, &list_key(shelf, place))?;
            dots.extend(list.ok_or_else(|| malformed(shelf.scope))?);
        }
        Ok(BTreeSet::from_iter(dots))
    }
}

impl Dooms {
    pub fn put(&mut self, doomed: &mut Doomed, dots: &[Dot]) {
        self.put.push((doomed.lists, codec::encode(dots)));
        doomed.lists += 1;
        doomed.dots += dots.len() as u64;
    }

    /// Takes the row's top list, which is stored as this, and returns its dots.
    pub fn take(&mut self, doomed: &mut Doomed, list: Vec<u8>, scope: Scope) -> Result<Vec<Dot>> {
        let dots: Vec<Dot> = codec::decode(&list).map_err(Volume::State.damaged())?;
        doomed.lists = doomed.lists.checked_sub(1).ok_or_else(|| malformed(scope))?;
        doomed.dots = doomed.dots.saturating_sub(dots.len() as u64);
        self.taken.push((doomed.lists, list));
        Ok(dots)
    }

    pub fn write(self, shelf: Shelf, sum: &mut Sum, changes: &mut Changes) {
        for (place, list) in self.taken {
            sum.subtract(&list_key(shelf, place), &list);
            changes.push((list_key(shelf, place), None));
        }
        for (place, list) in self.put {
            sum.add(&list_key(shelf, place), &list);
            changes.push((list_key(shelf, place), Some(list)));
        }
    }
}

/// No byte of a row's key is `0xff`. Its top list sorts first.
fn list_key(Shelf { scope, key, .. }: Shelf, place: u16) -> Vec<u8> {
    Drawer::Doomed.key(scope, &[key.as_bytes(), &[0xff], &(!place).to_be_bytes()].concat())
}

fn malformed(scope: Scope) -> DiskError {
    DiskError::Damaged(Volume::State, format!("{scope} has a wrong list of removed versions"))
}

impl State {
    /// Whether a hosted scope has doomed versions. Only steps delete those, so it needs some even if they are empty.
    pub fn has_doomed_versions(&self) -> bool {
        self.kept().any(|(_, kept)| kept.is_hosted() && kept.digest.has_doomed_versions())
    }

    /// The lists of a scope's doomed versions that the next step deletes, each with its row's key.
    pub(super) fn next_doomed(&self, scope: Scope) -> Result<Vec<(String, Vec<u8>)>> {
        let (from, mut lists, mut dots) = (Drawer::Doomed.key(scope, &[]), Vec::new(), 0);
        self.store.scan(&from, &Drawer::Doomed.end(scope), &mut |stored, list| {
            let key = stored[from.len()..].split(|&byte| byte == 0xff).next().unwrap_or_default();
            lists.push((String::from_utf8_lossy(key).into_owned(), list.to_vec()));
            // An encoded list begins with its length.
            dots += codec::decode_front::<usize>(list).map_or(0, |(count, _)| count);
            if dots < self.step_dots { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        Ok(lists)
    }
}

impl Part<'_> {
    /// It must come before a merge's own edits.
    pub(super) fn delete_doomed(&mut self, place: (Scope, String), list: Vec<u8>) -> Result<()> {
        self.open_row(place.clone())?;
        let (spill, _) = self.spills.get_mut(&place).ok_or_else(|| malformed(place.0))?;
        spill.delete_doomed(list, Shelf { store: self.store, scope: place.0, key: &place.1 })
    }
}
