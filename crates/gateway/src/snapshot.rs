//! One state of the [feed](super::feed), which can be read while later ones are recorded.
//!
//! It is a read transaction of SQLite, on a connection of its own.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::Result;
use rusqlite::{Connection, OptionalExtension, Params, Transaction, params};
use seamline_core::codec;
use seamline_device::{Changes, Entry, Row, Scope};
use seamline_tickets::archive::day_of_sales;
use seamline_tickets::{Name, Roster};

use super::feed::Position;

pub struct Snapshot<'a> {
    database: Transaction<'a>,
    scope: Scope,
    pub position: Position,
    pub roster: Arc<Roster>,
}

impl<'a> Snapshot<'a> {
    /// The feed must be at that position until this returns.
    pub fn begin(
        reader: &'a mut Connection,
        scope: Scope,
        position: Position,
        roster: Arc<Roster>,
    ) -> Result<Self> {
        let snapshot = Self { database: reader.transaction()?, scope, position, roster };
        // A transaction's state is that of its first read.
        snapshot.row("")?;
        Ok(snapshot)
    }

    /// Whether it takes a reset, or more than so many rows, to get here from a position.
    pub fn is_far_from(&self, position: Option<Position>, rows: i64) -> Result<bool> {
        let query = "SELECT 1 FROM rows WHERE number > ?1 LIMIT 1 OFFSET ?2";
        match position {
            Some(position) if self.has_been_at(position)? => {
                Ok(self.database.prepare_cached(query)?.exists([position.number, rows])?)
            }
            _ => Ok(true),
        }
    }

    /// The days of the site that were archived with changes which a follower at some position has not had. `changes` are
    /// those after it.
    pub fn missed_after(&self, position: Position, changes: &Changes) -> Result<BTreeSet<Name>> {
        let mut missed = BTreeSet::new();
        let mut has_all =
            self.database.prepare_cached("SELECT 1 FROM forgotten WHERE marker = ?1 AND number <= ?2")?;
        for marker in changes.entries.iter().filter(|entry| !entry.is_removed()) {
            if let Some((site, day)) = day_of_sales(marker.scope, &marker.key)
                && site == self.scope
                && (changes.reset || !has_all.exists(params![marker.key, position.number])?)
            {
                missed.insert(day);
            }
        }
        Ok(missed)
    }

    /// What leads from a position to the present. Without one that this feed has been at, that is a reset.
    pub fn changes_after(&self, position: Option<Position>) -> Result<Changes> {
        match position {
            Some(position) if self.has_been_at(position)? => Ok(Changes {
                reset: false,
                entries: select(&self.database, self.scope, "number > ?1", [position.number])?,
            }),
            _ => Ok(Changes { reset: true, entries: self.scan("")? }),
        }
    }

    /// The rows that there are now under a prefix.
    pub fn scan(&self, prefix: &str) -> Result<Vec<Entry>> {
        // No UTF-8 has the byte FF, so this comes after every key with the prefix.
        let mut entries = select(&self.database, self.scope, "key >= ?1 AND key < ?1 || x'ff'", [prefix])?;
        entries.retain(|entry| !entry.is_removed());
        Ok(entries)
    }

    /// An empty one if there is none.
    pub fn row(&self, key: &str) -> Result<Row> {
        row(&self.database, self.scope, key)
    }

    fn has_been_at(&self, Position { run, number }: Position) -> Result<bool> {
        let query = "SELECT 1 FROM runs WHERE run = ?1 AND last_number >= ?2";
        Ok(self.database.prepare_cached(query)?.query_row([run, number], |_| Ok(())).optional()?.is_some())
    }
}

/// An empty one if there is none.
pub fn row(database: &Connection, scope: Scope, key: &str) -> Result<Row> {
    Ok(select(database, scope, "key = ?1", [key])?.pop().map(|entry| entry.row).unwrap_or_default())
}

fn select(
    database: &Connection,
    scope: Scope,
    condition: &str,
    parameters: impl Params,
) -> Result<Vec<Entry>> {
    let mut statement = database.prepare_cached(&format!("SELECT key, row FROM rows WHERE {condition}"))?;
    let entries = statement.query_and_then(parameters, |found| {
        Ok(Entry { scope, key: found.get(0)?, row: codec::decode(found.get_ref(1)?.as_blob()?)? })
    })?;
    let mut entries = entries.collect::<Result<Vec<_>>>()?;
    // Asked for this order, SQLite would walk every key instead of using the index of numbers.
    entries.sort_by(|one, other| one.key.cmp(&other.key));
    Ok(entries)
}
