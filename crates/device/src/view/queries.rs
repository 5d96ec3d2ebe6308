//! Live queries.
//!
//! A change to the view only notes which keys are stale. The rows are read when the consumer asks, so a
//! slow consumer gets fewer, larger deliveries and costs a bounded amount of memory. They are read a few at
//! a time, with commits and cuts running in between and making more keys stale. A delivery is handed over
//! at the first instant when none is, so it is exactly the view of that instant: never half a group.
//!
//! A consumer that is too far behind starts over. That takes longer the more rows there are, and keys go stale meanwhile.
//! So each row that it reads in starting over lets it be one more key behind, until it has caught up.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::sync::Arc;

use seamline_core::protocol::{KeyedRow, ShapeId, Stage};
use seamline_core::{Row, Scope, Shape, codec};

use super::{Entry, Place, Shapes, View};
use crate::Error;

/// With more stale keys than this and its slack, a query forgets them and delivers all its rows again.
const STALE_KEYS_MAX: usize = 50_000;
/// A consumer whose delivery is no larger than this has caught up.
const CAUGHT_UP_ROWS_MAX: usize = STALE_KEYS_MAX / 4;
const STEP_ROWS: usize = 512;
const PART_ROWS_MIN: usize = 4096;
/// A query keeps a step's worth of rows up to this size as a cut brought them, and need not read those back.
const KEPT_ROW_BYTES_MAX: usize = 1024;

/// Names a live query.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct QueryId(u64);

/// How a live query's rows differ from its last delivery.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Changes {
    /// Whether `entries` is all its rows, to be taken in place of what came before. The first delivery is
    /// like this, and so is one after a very large change.
    pub reset: bool,
    /// The rows that changed, in order of scope and key. See [`Entry::is_removed`].
    pub entries: Vec<Entry>,
}

/// What one step of a live query came to.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum QueryStep {
    /// Nothing to deliver until its next [`crate::Signal::Changed`].
    Idle,
    /// A large delivery is being gathered: take another step.
    Gathering,
    /// A delivery.
    Ready(Changes),
}

#[derive(Debug, Default)]
pub(super) struct Queries {
    queries: BTreeMap<QueryId, Query>,
    made: u64,
    /// The queries whose consumers are yet to be told that there is something to ask for.
    news: BTreeSet<QueryId>,
    /// For each shape with a catch-up under way, the keys that it will change, if all are known.
    staged: BTreeMap<ShapeId, BTreeSet<String>>,
    /// The slack of every passive query. Their tables share one writer, so all wait while one is built.
    tables_slack: usize,
}

#[derive(Debug, Default)]
struct Query {
    shapes: Vec<Shape>,
    stale: BTreeSet<Place>,
    reset: bool,
    /// During a reset, the shapes still to be scanned, each with the last key that was.
    unscanned: Vec<(Shape, Option<String>)>,
    gathered: BTreeMap<Place, Row>,
    /// How many rows its last reset has read, or none once it has caught up.
    slack: usize,
    /// How many rows it has read for the delivery under way.
    rows_read: usize,
    /// Whether it is a declared table's. Nobody is waiting for its changes, so they hasten no sync.
    is_passive: bool,
}

impl Queries {
    pub fn add(&mut self, shapes: Vec<Shape>) -> QueryId {
        self.made += 1;
        let mut query = Query { shapes, ..Query::default() };
        query.start_over();
        self.queries.insert(QueryId(self.made), query);
        QueryId(self.made)
    }

    pub fn add_passive(&mut self, shapes: Vec<Shape>) -> QueryId {
        let id = self.add(shapes);
        self.queries.entry(id).and_modify(|query| query.is_passive = true);
        id
    }

    pub fn is_passive(&self, id: QueryId) -> bool {
        self.queries.get(&id).is_some_and(|query| query.is_passive)
    }

    /// For a consumer that reads the rows itself: the keys that have changed since it last asked, or none if any may have.
    pub fn take_stale(&mut self, id: QueryId) -> Option<BTreeSet<Place>> {
        let query = self.queries.get_mut(&id)?;
        let mut stale = mem::take(&mut query.stale);
        stale.extend(mem::take(&mut query.gathered).into_keys());
        (!mem::take(&mut query.reset)).then_some(stale)
    }

    /// Notes that a table's build has read so many rows.
    pub fn note_rows_built(&mut self, rows: usize) {
        self.tables_slack = self.tables_slack.saturating_add(rows);
    }

    pub fn note_tables_caught_up(&mut self) {
        self.tables_slack = 0;
    }

    pub fn remove(&mut self, id: QueryId) {
        self.queries.remove(&id);
    }

    pub fn cover(&self, scope: Scope, key: &str) -> bool {
        self.queries.values().any(|query| !query.is_passive && query.covers(scope, key))
    }

    pub fn take_news(&mut self) -> BTreeSet<QueryId> {
        mem::take(&mut self.news)
    }

    pub fn row_changed(&mut self, scope: Scope, key: &str, mut row: Option<KeyedRow>) {
        for (id, query) in self.queries.iter_mut().filter(|(_, query)| query.covers(scope, key)) {
            let fits = |keyed: &mut KeyedRow| {
                !query.reset
                    && query.gathered.len() < STEP_ROWS
                    && codec::encoded_len(&keyed.1) <= KEPT_ROW_BYTES_MAX
            };
            if let Some((key, row)) = row.take_if(fits).map(Arc::unwrap_or_clone) {
                query.gathered.insert((scope, key), row);
            } else {
                query.stale.insert((scope, key.to_owned()));
            }
            let slack = if query.is_passive { self.tables_slack } else { query.slack };
            if query.stale.len().saturating_sub(slack) > STALE_KEYS_MAX {
                query.start_over();
            }
            self.news.insert(*id);
        }
    }

    /// Notes the keys of a stage, which is the first of its catch-up or continues one.
    pub fn rows_staged(&mut self, stage: &Stage, is_first: bool, is_repeat: impl Fn(&str, &Row) -> bool) {
        if is_first {
            self.staged.insert(stage.shape, BTreeSet::new());
        }
        let Some(keys) = self.staged.get_mut(&stage.shape) else { return };
        if stage.from_scratch || self.queries.is_empty() || keys.len() + stage.rows.len() > STALE_KEYS_MAX {
            self.staged.remove(&stage.shape);
        } else {
            let news = stage.rows.iter().filter(|keyed| !is_repeat(&keyed.0, &keyed.1));
            keys.extend(news.map(|keyed| keyed.0.clone()));
        }
    }

    /// Ends a shape's catch-up. Returns the keys that it changes, if all are known.
    pub fn take_staged(&mut self, shape: ShapeId) -> Option<BTreeSet<String>> {
        self.staged.remove(&shape)
    }

    /// Any row of a shape may have changed.
    pub fn shape_reloaded(&mut self, shape: &Shape) {
        let overlaps =
            |own: &Shape| own.covers(shape.scope, &shape.prefix) || shape.covers(own.scope, &own.prefix);
        for (id, query) in self.queries.iter_mut().filter(|(_, query)| query.shapes.iter().any(overlaps)) {
            query.start_over();
            self.news.insert(*id);
        }
    }

    /// A shape may have become held, or have been dropped.
    pub fn holding_changed(&mut self, view: &View<'_>) {
        for (id, query) in &mut self.queries {
            if !query.is_held(view) {
                query.start_over();
            }
            self.news.insert(*id);
        }
    }

    /// Hands over what a large delivery has gathered so far, if that is much. One row stays, so that a last part follows.
    pub fn take_part(&mut self, id: QueryId) -> Option<Changes> {
        let query = self.queries.get_mut(&id).filter(|query| query.gathered.len() > PART_ROWS_MIN)?;
        let kept = BTreeMap::from_iter(query.gathered.pop_last());
        let rows = mem::replace(&mut query.gathered, kept).into_iter();
        let entries = rows.map(|((scope, key), row)| Entry { scope, key, row }).collect();
        Some(Changes { reset: mem::take(&mut query.reset), entries })
    }

    /// `watched` has the latest shapes, of which the view may not know yet.
    pub fn step(&mut self, id: QueryId, view: &View<'_>, watched: &Shapes) -> Result<QueryStep, Error> {
        self.queries.get_mut(&id).map_or(Ok(QueryStep::Idle), |query| query.step(view, watched))
    }
}

impl Query {
    fn covers(&self, scope: Scope, key: &str) -> bool {
        self.shapes.iter().any(|shape| shape.covers(scope, key))
    }

    fn is_held(&self, view: &View<'_>) -> bool {
        self.shapes.iter().all(|shape| view.holds(shape.scope, &shape.prefix))
    }

    fn start_over(&mut self) {
        let unscanned = self.shapes.iter().map(|shape| (shape.clone(), None)).collect();
        let (shapes, is_passive) = (mem::take(&mut self.shapes), self.is_passive);
        *self = Self { shapes, reset: true, unscanned, is_passive, ..Self::default() };
    }

    fn step(&mut self, view: &View<'_>, watched: &Shapes) -> Result<QueryStep, Error> {
        if let Some(shape) = self.shapes.iter().find(|shape| !watched.watches(shape.scope, &shape.prefix)) {
            return Err(Error::NotHeld { scope: shape.scope, key: shape.prefix.clone() });
        }
        if !self.is_held(view) {
            return Ok(QueryStep::Idle);
        }
        if let Some((shape, after)) = self.unscanned.last_mut() {
            let entries;
            (entries, *after) = view.page(shape.scope, &shape.prefix, after.as_deref(), STEP_ROWS)?;
            self.slack += entries.len();
            self.rows_read += entries.len();
            self.gathered.extend(entries.into_iter().map(|entry| ((entry.scope, entry.key), entry.row)));
            self.unscanned.pop_if(|(_, after)| after.is_none());
        }
        for _ in 0..STEP_ROWS {
            let Some((scope, key)) = self.stale.first() else { break };
            let row = view.row(*scope, key)?;
            self.rows_read += 1;
            self.gathered.extend(self.stale.pop_first().map(|place| (place, row)));
        }
        if !self.unscanned.is_empty() || !self.stale.is_empty() {
            return Ok(QueryStep::Gathering);
        }
        if mem::take(&mut self.rows_read) <= CAUGHT_UP_ROWS_MAX {
            self.slack = 0;
        }
        if !self.reset && self.gathered.is_empty() {
            return Ok(QueryStep::Idle);
        }
        let reset = mem::take(&mut self.reset);
        let rows = mem::take(&mut self.gathered).into_iter().filter(|(_, row)| !(reset && row.is_empty()));
        let entries = rows.map(|((scope, key), row)| Entry { scope, key, row }).collect();
        Ok(QueryStep::Ready(Changes { reset, entries }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether each of two tables can go on without a build, once so many keys have changed under both.
    fn go_on(queries: &mut Queries, tables: [QueryId; 2], keys: usize) -> [bool; 2] {
        (0..keys).for_each(|key| queries.row_changed("north".parse().unwrap(), &key.to_string(), None));
        tables.map(|table| queries.take_stale(table).is_some_and(|stale| stale.len() == keys))
    }

    #[test]
    fn no_table_starts_over_for_the_changes_that_come_while_one_is_built() {
        let mut queries = Queries::default();
        let tables = [(); 2].map(|()| queries.add_passive(vec![Shape::new("north".parse().unwrap(), "")]));
        assert_eq!(go_on(&mut queries, tables, 0), [false; 2]);
        queries.note_rows_built(20_000);
        assert_eq!(go_on(&mut queries, tables, STALE_KEYS_MAX + 20_000), [true; 2]);
        queries.note_tables_caught_up();
        assert_eq!(go_on(&mut queries, tables, STALE_KEYS_MAX + 1), [false; 2]);
    }
}
