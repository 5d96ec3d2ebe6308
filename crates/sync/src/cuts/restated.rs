//! What a device of format 33 is sent in place of rows that it would misread. See [`Restater`].
//!
//! Whenever a message has one row of a set, it gets the restated rows of the whole set, as of the latest cut. The row that
//! completes a set must reach the device in some message, so the device never shows a set without its restatement.

use std::collections::btree_map::Entry as Slot;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::sync::Arc;

use seamline_cluster::{Action, Current, Restater};
use seamline_core::protocol::{KeyedRow, ToDevice};
use seamline_core::{Entry, Identity, Scope, Shape, codec};
use seamline_store::State;
use seamline_store::disk::Result;

use super::feed::Feed;

/// No more of one set is read. That is well over a thousand refunds and transfers of one sale.
const SET_BYTES_MAX: usize = 256 << 10;
/// No more is added to one message, so that it fits a frame whatever a forger has written.
const ADDED_BYTES_MAX: usize = 4 << 20;

pub(super) struct Restated {
    restater: Option<Restater>,
    /// The restated rows of each set at the latest cut, by its prefix. All of a site's gates need the same ones.
    sets: BTreeMap<(Scope, String), Vec<KeyedRow>>,
}

impl Restated {
    pub fn new(restater: Option<Restater>) -> Self {
        Self { restater, sets: BTreeMap::new() }
    }

    /// Call it before each poll.
    pub fn forget(&mut self) {
        self.sets.clear();
    }

    /// Whether a feed's link is at format 33, and its device would go wrong by what is left of a shape.
    pub fn is_closed(
        &self,
        feed: &Feed,
        identity: &Identity,
        shape: &Shape,
        current: &Current,
    ) -> Result<bool> {
        let Current { state, topology, .. } = current;
        let restater = self.restater.filter(|_| feed.sealed_for.is_none() && state.hosts(shape.scope));
        let Some(restater) = restater else { return Ok(false) };
        let Some(prefix) = (restater.closing_prefix)(&shape.prefix) else { return Ok(false) };
        let mut is_closed = false;
        state.scan(shape.scope, &prefix, None, |stored| {
            is_closed = (restater.closes)(stored.key, shape, topology, identity);
            Ok(if is_closed { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
        })?;
        Ok(is_closed)
    }

    /// Corrects what a feed has just said, if its link is at format 33.
    pub fn correct<Message>(
        &mut self,
        feed: &Feed,
        said: &mut [Action<Message>],
        state: &State,
    ) -> Result<()> {
        let Some(restater) = self.restater.filter(|_| feed.sealed_for.is_none()) else { return Ok(()) };
        for action in said {
            let shapes = match action {
                Action::Device(_, ToDevice::Stage(stage)) => vec![(stage.shape, &mut stage.rows)],
                Action::Device(_, ToDevice::Cut(cut)) => {
                    cut.shapes.iter_mut().map(|(id, rows)| (*id, rows)).collect()
                }
                Action::Device(_, ToDevice::Read(_, Ok(page))) => {
                    correct_page(restater, feed.home, &mut page.rows);
                    continue;
                }
                _ => continue,
            };
            let mut room_bytes = ADDED_BYTES_MAX;
            for (id, rows) in shapes {
                let restated = self.around(restater, &feed.followers[&id].shape, rows, state)?;
                replace(rows, restated, &mut room_bytes);
            }
        }
        Ok(())
    }

    /// The restated rows of each set that lies within a shape, and has one of these rows.
    fn around(
        &mut self,
        restater: Restater,
        shape: &Shape,
        rows: &[KeyedRow],
        state: &State,
    ) -> Result<Vec<KeyedRow>> {
        let (scope, mut restated) = (shape.scope, Vec::new());
        let prefixes = rows.iter().filter_map(|row| (restater.set_of)(scope, &row.0));
        for prefix in BTreeSet::from_iter(prefixes.filter(|prefix| shape.covers(scope, prefix))) {
            restated.extend_from_slice(match self.sets.entry((scope, prefix.to_owned())) {
                Slot::Occupied(slot) => slot.into_mut(),
                Slot::Vacant(slot) => slot.insert(restate(restater, &read_set(scope, prefix, state)?)),
            });
        }
        Ok(restated)
    }
}

/// A detached read may be of a scope that is not hosted here, so its sets are what the page has of them. A page does not
/// name its scope, and any will do for the rule.
fn correct_page(restater: Restater, scope: Scope, rows: &mut Vec<KeyedRow>) {
    let mut sets = BTreeMap::<_, Vec<_>>::new();
    for (key, row) in rows.iter().map(Arc::as_ref) {
        if let Some(prefix) = (restater.set_of)(scope, key) {
            sets.entry(prefix.to_owned()).or_default().push(Entry {
                scope,
                key: key.clone(),
                row: row.clone(),
            });
        }
    }
    let mut room_bytes = ADDED_BYTES_MAX;
    replace(rows, sets.values().flat_map(|set| restate(restater, set)), &mut room_bytes);
}

fn read_set(scope: Scope, prefix: &str, state: &State) -> Result<Vec<Entry>> {
    let (mut set, mut bytes) = (Vec::new(), 0);
    state.scan(scope, prefix, None, |stored| {
        set.push(Entry { scope, key: stored.key.to_owned(), row: stored.decode()? });
        bytes += stored.bytes();
        Ok(if bytes < SET_BYTES_MAX { ControlFlow::Continue(()) } else { ControlFlow::Break(()) })
    })?;
    Ok(set)
}

fn restate(restater: Restater, set: &[Entry]) -> Vec<KeyedRow> {
    (restater.restate)(set).into_iter().map(|Entry { key, row, .. }| Arc::new((key, row))).collect()
}

/// Puts each restated row in place of the row with its key, or else after the others.
fn replace(rows: &mut Vec<KeyedRow>, restated: impl IntoIterator<Item = KeyedRow>, room_bytes: &mut usize) {
    let mut by_key = BTreeMap::new();
    for row in restated {
        let Some(left_bytes) = room_bytes.checked_sub(codec::encoded_len(&row)) else { break };
        *room_bytes = left_bytes;
        by_key.insert(row.0.clone(), row);
    }
    for row in rows.iter_mut() {
        if let Some(restated) = by_key.remove(&row.0) {
            *row = restated;
        }
    }
    rows.extend(by_key.into_values());
}
