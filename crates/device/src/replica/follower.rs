//! Keeping some tables equal to the view.
//!
//! A follower consumes a live query. A query already hears of all that can change the view: the device's own groups,
//! cuts, staged switches, dropped shapes. So a follower cannot miss one.
//!
//! It reads a few rows at a time, and commits and cuts run in between. Each row that changes after it was read is read
//! again. So at any instant when it is not behind, the steps so far make the tables exactly the view of that instant.

use std::collections::{BTreeMap, BTreeSet, btree_map};

use seamline_core::Shape;
use seamline_tables::{Derive, Step, Unit};

use crate::io::Io;
use crate::view::{Place, ViewState};
use crate::{Entry, Error, QueryId, Storage, View};

/// A sale may wait for one step, so each takes well under a millisecond. A row that is read by itself costs a whole block.
const SCANNED_ROWS: usize = 256;
const STALE_UNITS: usize = 8;

pub(super) struct Follower {
    query: QueryId,
    shapes: Vec<Shape>,
    phase: Phase,
}

enum Phase {
    /// There are no tables, or none to go by.
    Unbuilt,
    /// The shapes still to be scanned, last first, each with the last key that was.
    Scanning(Vec<(Shape, Option<String>)>),
    /// The tables are right, but for these keys and those that the query has.
    Built(BTreeSet<Place>),
}

impl Follower {
    /// The query must be of these shapes, and have no other consumer.
    pub fn new(query: QueryId, shapes: Vec<Shape>) -> Self {
        Self { query, shapes, phase: Phase::Unbuilt }
    }

    pub fn query(&self) -> QueryId {
        self.query
    }

    pub fn is_built(&self) -> bool {
        matches!(self.phase, Phase::Built(_))
    }

    /// Has the tables built anew.
    pub fn forget(&mut self) {
        self.phase = Phase::Unbuilt;
    }

    /// Goes on with tables that were right when the query began, but for some keys.
    pub fn resume(&mut self, stale: BTreeSet<Place>) {
        self.phase = Phase::Built(stale);
    }

    /// Whether there is a step to take. It gives up tables whose rows are not held, or have changed and cannot be derived.
    pub fn is_behind(&mut self, state: &mut ViewState, io: &Io<impl Storage>, can_derive: bool) -> bool {
        let view = state.read_shown(io);
        let is_held = self.shapes.iter().all(|shape| view.holds(shape.scope, &shape.prefix));
        match &self.phase {
            Phase::Unbuilt => drop(state.take_stale(self.query)),
            Phase::Built(stale) if stale.is_empty() => {
                self.phase = state.take_stale(self.query).map_or(Phase::Unbuilt, Phase::Built)
            }
            Phase::Built(_) | Phase::Scanning(_) => {}
        }
        let is_current = matches!(&self.phase, Phase::Built(stale) if stale.is_empty());
        if !is_held || !(is_current || can_derive) {
            self.forget();
            return false;
        }
        !is_current
    }

    /// The view must be the one that it has just been found to be [behind](Self::is_behind).
    pub fn step(&mut self, view: &View<'_>, derive: &dyn Derive) -> Result<Step, Error> {
        Ok(match &mut self.phase {
            Phase::Unbuilt => {
                self.phase = Phase::Scanning(self.shapes.iter().rev().map(|it| (it.clone(), None)).collect());
                Step::Clear
            }
            Phase::Scanning(unscanned) => {
                let Some((shape, after)) = unscanned.last_mut() else {
                    self.phase = Phase::Built(BTreeSet::new());
                    return Ok(Step::Index);
                };
                let units = scan(view, shape, after, derive)?;
                unscanned.pop_if(|(_, after)| after.is_none());
                Step::Add(units)
            }
            Phase::Built(stale) => Step::Replace(read_again(view, stale, derive)?),
        })
    }
}

/// The next whole units of a shape. It leaves `after` as none at the end.
fn scan(
    view: &View<'_>,
    shape: &Shape,
    after: &mut Option<String>,
    derive: &dyn Derive,
) -> Result<Vec<(String, Vec<Entry>)>, Error> {
    let mut entries;
    (entries, *after) = view.page(shape.scope, &shape.prefix, after.as_deref(), SCANNED_ROWS)?;
    if let Some(last) = after
        && let Some(Unit { prefix: Some(prefix), .. }) = derive.unit(shape.scope, last)
    {
        entries.extend(view.scan_after(shape.scope, &prefix, Some(last), usize::MAX)?);
        // A key that the unit gains before the next step is stale, so the whole unit is filed again.
        if let Some(entry) = entries.last().filter(|entry| entry.key > *last) {
            last.clone_from(&entry.key);
        }
    }
    let mut units = Vec::<(String, Vec<Entry>)>::new();
    for entry in entries {
        let Some(Unit { owner, .. }) = derive.unit(entry.scope, &entry.key) else { continue };
        match units.last_mut() {
            Some((last, rows)) if *last == owner => rows.push(entry),
            _ => units.push((owner, vec![entry])),
        }
    }
    Ok(units)
}

/// The units of the first few stale keys.
fn read_again(
    view: &View<'_>,
    stale: &mut BTreeSet<Place>,
    derive: &dyn Derive,
) -> Result<Vec<(String, Vec<Entry>)>, Error> {
    let mut units = BTreeMap::new();
    while units.len() < STALE_UNITS
        && let Some((scope, key)) = stale.pop_first()
    {
        let Some(Unit { owner, prefix }) = derive.unit(scope, &key) else { continue };
        if let btree_map::Entry::Vacant(unit) = units.entry(owner) {
            let rows = match prefix {
                Some(prefix) => view.scan(scope, &prefix)?,
                None => Vec::from_iter(view.entry(scope, &key)?),
            };
            unit.insert(rows);
        }
    }
    Ok(units.into_iter().collect())
}
