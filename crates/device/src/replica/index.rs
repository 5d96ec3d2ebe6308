//! Local secondary indexes.
//!
//! An index is a table of each row's key and its index keys, [followed](super::follower) like a declared one. That table is
//! in memory, because its function is the app's code and may differ next run.
//!
//! It catches up when it is asked, in bounded steps. It is read only straight after a step that left nothing to
//! take in, while the replica is still borrowed, so what it finds is exactly the view of that instant.

use std::collections::BTreeSet;
use std::{fmt, mem};

use seamline_core::{Scope, Shape};
use seamline_tables::{Derive, Recipe, Schema, Scratch, Source, Type, Value};

use super::Replica;
use super::follower::Follower;
use crate::storage::Storage;
use crate::{Entry, Error, QueryId, View};

/// Few enough that a sale which arrives during a step hardly notices, even if the function is in Python.
const STEP_ROWS: usize = 256;

const BY_KEY: &str = "SELECT key FROM filed WHERE under = ?1 ORDER BY key";
/// No UTF-8 has the byte 0xFF.
const BY_PREFIX: &str = "SELECT key FROM filed WHERE under >= ?1 AND under < ?1 || x'FF' ORDER BY under, key";

type Function = dyn Fn(&Entry) -> Vec<String> + Send;

struct KeysOf(Box<Function>);

/// The state of one index. Apps use [`crate::Index`].
pub struct Indexer {
    shape: Shape,
    follower: Follower,
    keys_of: KeysOf,
    /// None until the first lookup, and after a step that has failed or panicked.
    table: Option<Scratch>,
}

/// An index and the view, both at one state.
pub struct Lookup<'a> {
    /// All that the device holds, to read whatever goes with the rows that are found.
    pub view: View<'a>,
    scope: Scope,
    table: &'a Scratch,
}

impl Indexer {
    /// Declares an index over the rows of a shape. End it by removing its [`Self::query`].
    pub fn new<S: Storage>(
        replica: &mut Replica<S>,
        shape: Shape,
        keys_of: impl Fn(&Entry) -> Vec<String> + Send + 'static,
    ) -> Self {
        let follower = Follower::new(replica.add_query(vec![shape.clone()]), vec![shape.clone()]);
        Self { shape, follower, keys_of: KeysOf(Box::new(keys_of)), table: None }
    }

    /// The live query that it follows.
    pub fn query(&self) -> QueryId {
        self.follower.query()
    }

    /// Does a bounded amount of catching up. None if there is more to do.
    pub fn step<'a, S: Storage>(
        &'a mut self,
        replica: &'a mut Replica<S>,
    ) -> Result<Option<Lookup<'a>>, Error> {
        let (scope, table) = (self.shape.scope, mem::take(&mut self.table));
        if !replica.view().holds(scope, &self.shape.prefix) {
            return Err(Error::NotHeld { scope, key: self.shape.prefix.clone() });
        }
        let mut table = table.map_or_else(|| self.begin(), Ok)?;
        let mut rows = 0;
        while rows < STEP_ROWS && self.follower.is_behind(&mut replica.view, &replica.io, true) {
            let step = self.follower.step(&replica.view(), &self.keys_of)?;
            rows += step.entries();
            table.take(&self.keys_of, step)?;
        }
        let is_behind = self.follower.is_behind(&mut replica.view, &replica.io, true);
        let table = self.table.insert(table);
        Ok((!is_behind).then(|| Lookup { view: replica.view(), scope, table }))
    }

    fn begin(&mut self) -> Result<Scratch, Error> {
        self.follower.forget();
        let [key, under] = ["key", "under"].map(String::from);
        let columns = vec![(key.clone(), Type::Text), (under.clone(), Type::Text)];
        let table = Schema { name: "filed".into(), columns, indexes: vec![vec![under, key]] };
        let recipe = Recipe::Library("index".into());
        Ok(Scratch::new(Source { shapes: vec![self.shape.clone()], tables: vec![table], recipe })?)
    }
}

impl Derive for KeysOf {
    fn rows(&self, entries: &[Entry]) -> Vec<(usize, Vec<Value>)> {
        entries.iter().flat_map(&self.0).map(|key| (0, vec![key.into()])).collect()
    }
}

impl Lookup<'_> {
    /// The rows that have an index key, in order of their own keys.
    pub fn find(&self, key: &str) -> Result<Vec<Entry>, Error> {
        self.rows(BY_KEY, key)
    }

    /// The rows that have an index key with a prefix, in order of those. A row with several comes once.
    pub fn find_prefix(&self, prefix: &str) -> Result<Vec<Entry>, Error> {
        self.rows(BY_PREFIX, prefix)
    }

    fn rows(&self, sql: &str, wanted: &str) -> Result<Vec<Entry>, Error> {
        let (keys, mut seen) = (self.table.texts(sql, wanted)?, BTreeSet::new());
        let keys = keys.iter().filter(|key| seen.insert(*key));
        keys.filter_map(|key| self.view.entry(self.scope, key).transpose()).collect()
    }
}

impl fmt::Debug for Indexer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Indexer").field("shape", &self.shape).finish()
    }
}
