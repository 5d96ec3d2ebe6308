//! Local secondary indexes.
//!
//! An index is the consumer of a live query. A query already hears of all that can change the view: the device's
//! own groups, cuts, staged switches, dropped shapes. So an index cannot miss one, and a device with no index
//! does no work for them. It is in memory only, because its function is the app's code and may differ next run.
//!
//! It catches up when it is asked, in bounded steps. It is read only straight after a step that left nothing to
//! take in, while the replica is still borrowed, so what it finds is exactly the view of that instant.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use seamline_core::{Scope, Shape};

use super::Replica;
use crate::storage::Storage;
use crate::{Entry, Error, QueryId, QueryStep, View};

/// Few enough that a sale which arrives during a step hardly notices, even if the function is in Python.
const STEP_ROWS: usize = 256;

type KeysOf = Box<dyn Fn(&Entry) -> Vec<String> + Send>;

/// The state of one index. Apps use [`crate::Index`].
pub struct Indexer {
    shape: Shape,
    query: QueryId,
    keys_of: KeysOf,
    /// Rows that the query has delivered and that are not filed yet.
    unfiled: Vec<Entry>,
    /// Each index key, paired with each row's key that has it.
    filed: BTreeSet<(String, String)>,
    /// By row, the index keys that it is filed under.
    keys_by_row: BTreeMap<String, Vec<String>>,
}

/// An index and the view, both at one state.
pub struct Lookup<'a> {
    /// All that the device holds, to read whatever goes with the rows that are found.
    pub view: View<'a>,
    scope: Scope,
    filed: &'a BTreeSet<(String, String)>,
}

impl Indexer {
    /// Declares an index over the rows of a shape. End it by removing its [`Self::query`].
    pub fn new<S: Storage>(
        replica: &mut Replica<S>,
        shape: Shape,
        keys_of: impl Fn(&Entry) -> Vec<String> + Send + 'static,
    ) -> Self {
        Self {
            query: replica.add_query(vec![shape.clone()]),
            shape,
            keys_of: Box::new(keys_of),
            unfiled: Vec::new(),
            filed: BTreeSet::new(),
            keys_by_row: BTreeMap::new(),
        }
    }

    /// The live query that it follows.
    pub fn query(&self) -> QueryId {
        self.query
    }

    /// Does a bounded amount of catching up. None if there is more to do.
    pub fn step<'a, S: Storage>(
        &'a mut self,
        replica: &'a mut Replica<S>,
    ) -> Result<Option<Lookup<'a>>, Error> {
        let scope = self.shape.scope;
        if !replica.view().holds(scope, &self.shape.prefix) {
            self.clear();
            return Err(Error::NotHeld { scope, key: self.shape.prefix.clone() });
        }
        // If rows were left over from an earlier step, the view may have moved on since they were delivered.
        let is_current = self.unfiled.is_empty() && self.take_delivery(replica.step_query(self.query)?);
        self.file_some();
        let is_ready = is_current && self.unfiled.is_empty();
        Ok(is_ready.then(|| Lookup { view: replica.view(), scope, filed: &self.filed }))
    }

    /// Returns whether the query has nothing more to deliver.
    fn take_delivery(&mut self, step: QueryStep) -> bool {
        let QueryStep::Ready(changes) = step else { return step == QueryStep::Idle };
        if changes.reset {
            self.clear();
        }
        self.unfiled = changes.entries;
        true
    }

    fn file_some(&mut self) {
        for _ in 0..STEP_ROWS {
            // The row stays unfiled until the function has returned, so a panic in it loses nothing.
            let Some(entry) = self.unfiled.last() else { break };
            let keys = if entry.is_removed() { Vec::new() } else { (self.keys_of)(entry) };
            for old in self.keys_by_row.remove(&entry.key).unwrap_or_default() {
                self.filed.remove(&(old, entry.key.clone()));
            }
            self.filed.extend(keys.iter().map(|key| (key.clone(), entry.key.clone())));
            if !keys.is_empty() {
                self.keys_by_row.insert(entry.key.clone(), keys);
            }
            self.unfiled.pop();
        }
    }

    fn clear(&mut self) {
        self.unfiled.clear();
        self.filed.clear();
        self.keys_by_row.clear();
    }
}

impl Lookup<'_> {
    /// The rows that have an index key, in order of their own keys.
    pub fn find(&self, key: &str) -> Result<Vec<Entry>, Error> {
        self.rows_while(key, |filed| filed == key)
    }

    /// The rows that have an index key with a prefix, in order of those. A row with several comes once.
    pub fn find_prefix(&self, prefix: &str) -> Result<Vec<Entry>, Error> {
        self.rows_while(prefix, |filed| filed.starts_with(prefix))
    }

    fn rows_while(&self, first: &str, matches: impl Fn(&str) -> bool) -> Result<Vec<Entry>, Error> {
        let pairs = self.filed.range((first.to_owned(), String::new())..).take_while(|(key, _)| matches(key));
        let mut seen = BTreeSet::new();
        let rows = pairs.map(|(_, row)| row).filter(|row| seen.insert(*row));
        rows.filter_map(|row| self.view.entry(self.scope, row).transpose()).collect()
    }
}

impl fmt::Debug for Indexer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Indexer").field("shape", &self.shape).field("rows", &self.keys_by_row.len()).finish()
    }
}
