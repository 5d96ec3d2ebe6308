//! The shapes that connected devices watch, each with its latest changes.
//!
//! A change is kept once for its shape, however many devices watch it and however far behind each is. A device
//! itself costs only a stamp, so a slow one has no queue to grow.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use seamline_core::protocol::{KeyedRow, ShapeId};
use seamline_core::rights::{RIGHT_PREFIX, Right};
use seamline_core::{Row, Scope, Shape, codec, key};

use super::wake::Wake;
use crate::SessionId;
use crate::state::Stamp;

/// Changes are kept for this many cuts: several seconds on a busy server, enough for a device to fail over.
const RECENT_CUTS: u64 = 2048;

#[derive(Default)]
pub(super) struct Watches(BTreeMap<Scope, ScopeWatches>);

#[derive(Default)]
struct ScopeWatches {
    by_prefix: HashMap<String, Watch>,
    /// How many prefixes have each length. There are few lengths, so matching a key is a few lookups.
    lengths: BTreeMap<usize, usize>,
}

pub(super) struct Watch {
    /// Each with the least time between its cuts.
    watchers: BTreeMap<(SessionId, ShapeId), Duration>,
    /// Every change after the cut `complete_since`, oldest first.
    changes: VecDeque<Change>,
    complete_since: Stamp,
    bytes: usize,
}

struct Change {
    stamp: Stamp,
    row: KeyedRow,
    bytes: usize,
}

/// Some of a shape's changes.
pub(super) struct Recent {
    /// Each changed row once, in its latest version.
    pub rows: Vec<KeyedRow>,
    /// If there were too many, the cut at which they stop.
    pub stopped_at: Option<Stamp>,
}

impl Watches {
    pub fn add(&mut self, shape: &Shape, watcher: (SessionId, ShapeId), interval: Duration, now: Stamp) {
        let ScopeWatches { by_prefix, lengths } = self.0.entry(shape.scope).or_default();
        let watch = by_prefix.entry(shape.prefix.clone()).or_insert_with(|| {
            *lengths.entry(shape.prefix.len()).or_default() += 1;
            Watch { watchers: BTreeMap::new(), changes: VecDeque::new(), complete_since: now, bytes: 0 }
        });
        watch.watchers.insert(watcher, interval);
    }

    pub fn remove(&mut self, shape: &Shape, watcher: (SessionId, ShapeId)) {
        let ScopeWatches { by_prefix, lengths } = self.0.get_mut(&shape.scope).expect("the shape is watched");
        let watchers = &mut by_prefix.get_mut(&shape.prefix).expect("the shape is watched").watchers;
        watchers.remove(&watcher);
        if watchers.is_empty() {
            by_prefix.remove(&shape.prefix);
            lengths.entry(shape.prefix.len()).and_modify(|count| *count -= 1);
            lengths.retain(|_, count| *count > 0);
        }
    }

    pub fn get(&self, shape: &Shape) -> &Watch {
        &self.0[&shape.scope].by_prefix[&shape.prefix]
    }

    /// Makes a shape's changes reach back to a cut, if the wake still has those before the ones that it kept.
    pub fn reach_back(&mut self, shape: &Shape, since: Stamp, wake: &Wake) {
        let watch = self.0.get_mut(&shape.scope).and_then(|watches| watches.by_prefix.get_mut(&shape.prefix));
        let Some((watch, changes)) =
            watch.filter(|watch| !watch.reaches(since)).zip(wake.changes(shape, since))
        else {
            return;
        };
        // The cut at which it is complete may still be there in part.
        let partial = watch.changes.partition_point(|change| change.stamp <= watch.complete_since);
        watch.bytes -= watch.changes.drain(..partial).map(|change| change.bytes).sum::<usize>();
        for (stamp, row) in changes.filter(|(stamp, _)| *stamp <= watch.complete_since) {
            let change = Change::new(stamp, row);
            watch.bytes += change.bytes;
            watch.changes.push_front(change);
        }
        watch.complete_since = since;
    }

    /// Forgets a scope's changes up to a cut, so that every watcher needs a pass. Calls `notify` for each.
    pub fn forget(&mut self, scope: Scope, stamp: Stamp, notify: &mut impl FnMut(SessionId, Duration)) {
        for watch in self.0.get_mut(&scope).into_iter().flat_map(|watches| watches.by_prefix.values_mut()) {
            (watch.changes, watch.bytes, watch.complete_since) = (VecDeque::new(), 0, stamp);
            watch.watchers.keys().for_each(|&(session, _)| notify(session, Duration::ZERO));
        }
    }

    /// Files a changed row under every shape that covers it. Calls `notify` for each of their watchers, with
    /// how long after its last cut the row should be sent.
    pub fn record(
        &mut self,
        (scope, row): &(Scope, KeyedRow),
        stamp: Stamp,
        bytes_max: usize,
        notify: &mut impl FnMut(SessionId, Duration),
    ) {
        let Some(ScopeWatches { by_prefix, lengths }) = self.0.get_mut(scope) else { return };
        let key = &row.0;
        let prefixes = lengths.keys().filter_map(|&length| key.get(..length));
        for prefix in prefixes.filter(|prefix| key::has_prefix(key, prefix)) {
            let Some(watch) = by_prefix.get_mut(prefix) else { continue };
            let is_urgent = is_awaited(key, &row.1);
            if is_urgent || watch.changes.back().is_none_or(|last| last.stamp < stamp) {
                for (&(session, _), &interval) in &watch.watchers {
                    notify(session, if is_urgent { Duration::ZERO } else { interval });
                }
            }
            watch.push(Change::new(stamp, row), bytes_max);
        }
    }
}

impl Change {
    fn new(stamp: Stamp, row: &KeyedRow) -> Self {
        let row =
            if is_used_up(&row.0, &row.1) { Arc::new((row.0.clone(), Row::default())) } else { row.clone() };
        Self { stamp, bytes: codec::encoded_len(&row), row }
    }
}

impl Watch {
    fn push(&mut self, change: Change, bytes_max: usize) {
        let now = change.stamp;
        self.bytes += change.bytes;
        self.changes.push_back(change);
        while let Some(oldest) = self.changes.front()
            && (self.bytes > bytes_max || oldest.stamp.0 + RECENT_CUTS < now.0)
        {
            self.complete_since = oldest.stamp;
            self.bytes -= oldest.bytes;
            self.changes.pop_front();
        }
    }

    /// Whether all the changes after a cut are still here.
    pub fn reaches(&self, since: Stamp) -> bool {
        self.complete_since <= since
    }

    /// The changes after a cut, in whole cuts, up to about `bytes_max`.
    pub fn since(&self, since: Stamp, bytes_max: usize) -> Recent {
        assert!(self.reaches(since), "a cut with changes missing would show part of a group");
        let start = self.changes.partition_point(|change| change.stamp <= since);
        let (mut end, mut bytes) = (start, 0);
        while let Some(change) = self.changes.get(end)
            && (bytes <= bytes_max || change.stamp == self.changes[end - 1].stamp)
        {
            bytes += change.bytes;
            end += 1;
        }
        let mut seen = HashSet::default();
        let latest = self.changes.range(start..end).rev().filter(|change| seen.insert(&change.row.0));
        Recent {
            rows: latest.map(|change| change.row.clone()).collect(),
            stopped_at: (end < self.changes.len()).then(|| self.changes[end - 1].stamp),
        }
    }
}

/// A customer may be waiting for a new right, here, or for a recalled one, elsewhere.
fn is_awaited(key: &str, row: &Row) -> bool {
    let is_recalled = || Right::from_row(row).is_some_and(|(right, left)| right.recalled && !left.is_empty());
    key.starts_with(RIGHT_PREFIX) && !row.is_empty() && (row.usage.is_none() || is_recalled())
}

/// Servers keep a right after its last unit is used, to check refunds by. Its device has no need of it.
pub(super) fn is_used_up(key: &str, row: &Row) -> bool {
    key.starts_with(RIGHT_PREFIX)
        && row.usage.is_some()
        && Right::from_row(row).is_none_or(|(_, left)| left.is_empty())
}
