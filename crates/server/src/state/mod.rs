//! The rows of the scopes that this server hosts, as of its latest cut.
//!
//! Each step of the lane is one atomic write, so the state is always exactly some cut, also after a crash.
//! A group may come by twice, when its device uploaded it through two servers. Each scope keeps a *mark* for
//! each writer and skips what is at or below it, which works because a writer's groups always arrive in order.

mod graveyard;
mod history;
mod layout;

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::ControlFlow;
use std::sync::Arc;

use foldhash::HashMap;
pub(crate) use history::Stamp;
use seamline_core::protocol::{Bookmark, KeyedRow};
use seamline_core::rights::{CLOSED_PREFIX, OPEN_PREFIX, RETURN_PREFIX};
use seamline_core::{Dot, Edit, Group, Op, Position, Row, Scope, ServerId, Topology, WriterId, codec, key};
use serde::de::DeserializeOwned;

use self::graveyard::Graveyard;
use self::history::History;
use self::layout::Changes;
use crate::disk::{DiskError, Result, Store, Volume};
use crate::lanes::{Frontier, Step};

const CACHED_MARKS_MAX: usize = 1 << 18;

/// The seam's own books come and go all the time. Nobody may watch them, so they leave no tombstones.
pub(crate) const UNWATCHABLE_PREFIXES: [&str; 3] = [OPEN_PREFIX, CLOSED_PREFIX, RETURN_PREFIX];

/// What changed from one cut to the next.
#[derive(Default)]
pub(crate) struct Applied {
    /// The rows' new values, in order of scope and key.
    pub rows: Vec<(Scope, KeyedRow)>,
    /// The marks that advanced in their writers' homes.
    pub marks: Vec<Dot>,
    pub groups: u64,
    pub double_spends: u64,
}

pub(crate) struct State {
    store: Box<dyn Store>,
    hosted: BTreeMap<Scope, Graveyard>,
    history: History,
    frontier: Frontier,
    /// None until the first batch of this run's lane is applied.
    position: Option<Position>,
    cached_marks: HashMap<(Scope, WriterId), u64>,
    tombstones: u64,
}

impl State {
    pub fn open(
        mut store: Box<dyn Store>,
        me: ServerId,
        topology: &Topology,
        tombstones: u64,
    ) -> Result<Self> {
        let version = layout::load(&*store, layout::VERSION)?.unwrap_or(layout::FORMAT_VERSION);
        if version != layout::FORMAT_VERSION {
            return Err(DiskError::UnknownVersion(Volume::State, version));
        }
        let mut history: History = layout::load(&*store, layout::CUT)?.unwrap_or_default();
        let mut frontier: Frontier = layout::load(&*store, layout::EARLIER)?.unwrap_or_default();
        frontier.extend(std::mem::take(&mut history.advanced).positions());
        store.write(vec![
            (layout::VERSION.into(), Some(codec::encode(&version))),
            (layout::EARLIER.into(), Some(codec::encode(&frontier))),
        ])?;
        let mut hosted = BTreeMap::new();
        for &scope in topology.scopes.keys().filter(|&&scope| topology.is_host(me, scope)) {
            hosted.insert(scope, layout::load(&*store, &layout::graveyard(scope))?.unwrap_or_default());
        }
        Ok(Self {
            store,
            hosted,
            history,
            frontier,
            position: None,
            cached_marks: HashMap::default(),
            tombstones,
        })
    }

    /// Moves to the next cut.
    pub fn apply(&mut self, step: Step) -> Result<Applied> {
        let mut applied = Applied::default();
        let mut rows = BTreeMap::new();
        let mut marks = BTreeMap::new();
        for group in step.groups {
            let scopes = self.advance_marks(&group, &mut marks)?;
            if scopes.contains(&group.home) {
                applied.marks.push(group.dot);
            }
            applied.groups += u64::from(!scopes.is_empty());
            for edit in group.edits.into_iter().filter(|edit| scopes.contains(&edit.scope)) {
                applied.double_spends += u64::from(self.merge(group.dot, edit, &mut rows)?);
            }
        }
        applied.rows = rows.into_iter().map(|((scope, key), row)| (scope, Arc::new((key, row)))).collect();

        self.history.step(step.position, &step.causes);
        self.frontier.extend(step.causes.into_iter().chain([step.position]));
        self.position = Some(step.position);

        let mut changes = self.row_changes(&applied.rows)?;
        for (&(scope, writer), mark) in &marks {
            changes.push((layout::mark(scope, writer), Some(codec::encode(mark))));
        }
        changes.push((layout::CUT.into(), Some(codec::encode(&self.history))));
        self.store.write(changes)?;
        if self.cached_marks.len() > CACHED_MARKS_MAX {
            self.cached_marks.clear();
        }
        self.cached_marks.extend(marks);
        Ok(applied)
    }

    /// Returns the hosted scopes to which the group is new.
    fn advance_marks(
        &self,
        group: &Group,
        marks: &mut BTreeMap<(Scope, WriterId), u64>,
    ) -> Result<Vec<Scope>> {
        let Dot { writer, sequence } = group.dot;
        let mut fresh = Vec::new();
        for scope in group.scopes().into_iter().filter(|&scope| self.hosts(scope)) {
            let mark = marks.get(&(scope, writer)).copied().map_or_else(|| self.mark(scope, writer), Ok)?;
            if sequence > mark {
                marks.insert((scope, writer), sequence);
                fresh.push(scope);
            }
        }
        Ok(fresh)
    }

    /// Returns whether the edit used a unit of a right for a second time.
    fn merge(&self, dot: Dot, edit: Edit, rows: &mut BTreeMap<(Scope, String), Row>) -> Result<bool> {
        let row = match rows.entry((edit.scope, edit.key)) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let row = self.row(edit.scope, &entry.key().1)?;
                entry.insert(row)
            }
        };
        let twice = match (&edit.op, &row.usage) {
            (Op::Spend(units) | Op::HandBack(units), Some(usage)) => !(&usage.used() & units).is_empty(),
            _ => false,
        };
        if twice {
            tracing::error!(%dot, scope = %edit.scope, "alarm: a right was used twice; both uses are kept");
        }
        row.merge(dot, &edit.op);
        Ok(twice)
    }

    fn row_changes(&mut self, rows: &[(Scope, KeyedRow)]) -> Result<Changes> {
        let stamp = self.history.stamp;
        let is_watchable = |key: &str| !UNWATCHABLE_PREFIXES.iter().any(|prefix| key.starts_with(prefix));
        let mut changes = Changes::with_capacity(2 * rows.len() + 1);
        for rows in rows.chunk_by(|one, other| one.0 == other.0) {
            let scope = rows[0].0;
            let removed = rows.iter().filter(|(_, keyed)| keyed.1.is_empty() && is_watchable(&keyed.0));
            let removed: Vec<&str> = removed.map(|(_, keyed)| keyed.0.as_str()).collect();
            if !removed.is_empty() {
                let graveyard = self.hosted.get_mut(&scope).expect("only hosted scopes change");
                graveyard.bury(&*self.store, (scope, stamp), &removed, self.tombstones, &mut changes)?;
            }
        }
        for (scope, keyed) in rows {
            let (key, row) = &**keyed;
            let value = (!row.is_empty() || is_watchable(key)).then(|| codec::encode(&(stamp, row)));
            changes.push((layout::row(*scope, key), value));
        }
        Ok(changes)
    }

    pub fn hosts(&self, scope: Scope) -> bool {
        self.hosted.contains_key(&scope)
    }

    pub fn scopes(&self) -> impl Iterator<Item = Scope> + '_ {
        self.hosted.keys().copied()
    }

    /// The name of this cut. None until the server has applied a batch of its new lane.
    pub fn position(&self) -> Option<Position> {
        self.position
    }

    pub fn frontier(&self) -> &Frontier {
        &self.frontier
    }

    pub fn includes(&self, position: Position) -> bool {
        self.frontier.includes(position)
    }

    pub fn stamp(&self) -> Stamp {
        self.history.stamp
    }

    /// The name of this cut for a device of `home`.
    pub fn bookmark(&self, home: Scope, topology: &Topology) -> Bookmark {
        let position = self.position.expect("devices are served only once there is a cut");
        let others = topology.hosts(home).into_iter().filter(|&host| host != position.lane.server);
        let lanes = others.filter_map(|host| self.history.latest_lanes.get(&host));
        let includes = lanes.map(|&lane| Position { lane, number: self.frontier.number(lane) }).collect();
        Bookmark { position, includes }
    }

    /// The latest of this server's cuts that a bookmark, made by any server, is known to include.
    pub fn stamp_of(&self, bookmark: &Bookmark) -> Option<Stamp> {
        let positions = bookmark.includes.iter().chain([&bookmark.position]);
        positions.filter_map(|&position| self.history.stamp_of(position)).max()
    }

    /// Whether every row of a scope that was removed after `stamp` still has its tombstone.
    pub fn remembers_since(&self, scope: Scope, stamp: Stamp) -> bool {
        self.hosted.get(&scope).is_some_and(|graveyard| graveyard.horizon <= stamp)
    }

    /// The sequence number of the last of a writer's groups that touched a scope.
    pub fn mark(&self, scope: Scope, writer: WriterId) -> Result<u64> {
        match self.cached_marks.get(&(scope, writer)) {
            Some(&mark) => Ok(mark),
            None => Ok(layout::load(&*self.store, &layout::mark(scope, writer))?.unwrap_or(0)),
        }
    }

    /// A row; an empty one if there is none.
    pub fn row(&self, scope: Scope, key: &str) -> Result<Row> {
        let stored = layout::load::<(Stamp, Row)>(&*self.store, &layout::row(scope, key))?;
        Ok(stored.map(|(_, row)| row).unwrap_or_default())
    }

    /// The decoded value of a row that only a seam writes.
    pub fn system_value<T: DeserializeOwned>(&self, scope: Scope, key: &str) -> Result<Option<T>> {
        self.row(scope, key)?
            .value()
            .map(|bytes| codec::decode(bytes).map_err(Volume::State.damaged()))
            .transpose()
    }

    /// Visits the rows with a prefix that come after the key `after`, in order, tombstones included.
    pub fn scan(
        &self,
        scope: Scope,
        prefix: &str,
        after: Option<&str>,
        mut visit: impl FnMut(StoredRow) -> Result<ControlFlow<()>>,
    ) -> Result<()> {
        let from = after.map_or_else(String::new, |after| format!("{after}\0")).max(prefix.to_owned());
        let (from, to) = (layout::row(scope, &from), layout::rows_end(scope, prefix));
        // The empty prefix leaves out the system keys, which all sort between "$" and "%".
        let ranges = if prefix.is_empty() {
            let system = key::SYSTEM.to_string();
            vec![
                (from.clone(), layout::row(scope, &system)),
                (from.max(layout::rows_end(scope, &system)), to),
            ]
        } else {
            vec![(from, to)]
        };
        let mut outcome = Ok(ControlFlow::Continue(()));
        for (from, to) in ranges.into_iter().filter(|(from, to)| from < to) {
            if outcome == Ok(ControlFlow::Continue(())) {
                self.store.scan(&from, &to, &mut |key, value| {
                    outcome = StoredRow::parse(layout::row_key(scope, key), value).and_then(&mut visit);
                    *outcome.as_ref().unwrap_or(&ControlFlow::Break(()))
                })?;
            }
        }
        outcome.map(drop)
    }
}

/// A row met by a scan, not yet decoded.
pub(crate) struct StoredRow<'a> {
    pub key: &'a str,
    /// The cut that last changed it.
    pub stamp: Stamp,
    encoded: &'a [u8],
}

impl<'a> StoredRow<'a> {
    fn parse(key: &'a [u8], value: &'a [u8]) -> Result<Self> {
        let key =
            str::from_utf8(key).map_err(|error| DiskError::Damaged(Volume::State, error.to_string()))?;
        let (stamp, encoded) = codec::decode_front(value).map_err(Volume::State.damaged())?;
        Ok(Self { key, stamp, encoded })
    }

    pub fn decode(&self) -> Result<Row> {
        codec::decode(self.encoded).map_err(Volume::State.damaged())
    }

    pub fn bytes(&self) -> usize {
        self.key.len() + self.encoded.len()
    }
}
