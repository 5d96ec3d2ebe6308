//! One state of the [feed](super::feed), which can be read while later ones are recorded.
//!
//! It is a read transaction of SQLite, on a connection of its own.
//!
//! A follower walks the rows in the order of their numbers, and may take each page from another snapshot. A row that changes
//! meanwhile moves to the end of that order. So whoever reaches the end has all of that last snapshot, and a slow follower
//! keeps no old one open.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::Result;
use rusqlite::{Connection, OptionalExtension, Params, Transaction, params};
use seamline_core::codec;
use seamline_device::{Entry, Row, Scope};
use seamline_tickets::archive::day_of_sales;
use seamline_tickets::{Name, Roster};

use super::feed::Position;

/// SQLite seeks by both columns only in the first of these.
const ROWS_AFTER: &str = "
    SELECT number, rowid, key, row FROM rows WHERE number = ?1 AND rowid > ?2
    UNION ALL SELECT number, rowid, key, row FROM rows WHERE number > ?1 ORDER BY 1, 2";

/// How far a follower has come.
#[derive(Clone, Copy)]
pub struct Progress {
    /// Where it was last whole.
    pub after: Option<Position>,
    /// The feed's number when the reset began that it is taking.
    reset_at: Option<i64>,
    /// The number and the rowid at which its last page ended, unless that one was whole.
    last_sent: Option<(i64, i64)>,
}

#[derive(Default)]
pub struct Page {
    /// Whether it begins a reset.
    pub reset: bool,
    /// Whether it ends at the snapshot's position.
    pub is_whole: bool,
    pub entries: Vec<Entry>,
    /// The days of the site that were archived with changes which the follower may not have had.
    pub missed: BTreeSet<Name>,
    /// The days that ceased to be followed with changes which the follower had not had.
    pub unsent: Vec<Name>,
}

impl Progress {
    pub fn after(after: Option<Position>) -> Self {
        Self { after, reset_at: None, last_sent: None }
    }

    pub fn is_whole(&self) -> bool {
        self.last_sent.is_none()
    }
}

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

    /// The next rows on a follower's way to the present, up to about so many bytes. From no position that this feed has been
    /// at, that way is a reset.
    pub fn page(&self, progress: &mut Progress, bytes_max: usize) -> Result<Page> {
        let Progress { after, mut reset_at, last_sent } = *progress;
        let mut page = Page { is_whole: true, ..Page::default() };
        let mut last_sent = match (last_sent, after) {
            (Some(last_sent), _) => last_sent,
            (None, Some(after)) if self.has_been_at(after)? => {
                page.unsent = self.unfollowed_ahead_of(after)?;
                (after.number, i64::MAX)
            }
            (None, _) => {
                page.reset = true;
                reset_at = Some(self.position.number);
                (0, 0)
            }
        };
        let mut query = self.database.prepare_cached(ROWS_AFTER)?;
        let (mut rows, mut bytes) = (query.query([last_sent.0, last_sent.1])?, 0);
        while let Some(found) = rows.next()? {
            if bytes >= bytes_max {
                page.is_whole = false;
                break;
            }
            let (number, key, row): (i64, String, _) =
                (found.get(0)?, found.get(2)?, found.get_ref(3)?.as_blob()?);
            last_sent = (number, found.get(1)?);
            bytes += key.len() + row.len();
            let entry = Entry { scope: self.scope, key, row: codec::decode(row)? };
            let is_since_reset = reset_at.is_none_or(|reset_at| number > reset_at);
            if let Some((site, day)) = day_of_sales(entry.scope, &entry.key)
                && site == self.scope
                && !entry.is_removed()
            {
                let is_missed = match (after, reset_at) {
                    (Some(after), None) => !self.had_all_of_day(&entry.key, after)?,
                    (Some(_), Some(_)) => true,
                    (None, _) => is_since_reset,
                };
                page.missed.extend(is_missed.then_some(day));
            }
            if is_since_reset || !entry.is_removed() {
                page.entries.push(entry);
            }
        }
        page.entries.sort_by(|one, other| one.key.cmp(&other.key));
        *progress = if page.is_whole {
            Progress::after(Some(self.position))
        } else {
            Progress { after, reset_at, last_sent: Some(last_sent) }
        };
        Ok(page)
    }

    /// Whether a follower at some position had all the changes that went with a day's marker.
    fn had_all_of_day(&self, marker: &str, position: Position) -> Result<bool> {
        let query = "SELECT 1 FROM forgotten WHERE marker = ?1 AND number <= ?2";
        Ok(self.database.prepare_cached(query)?.exists(params![marker, position.number])?)
    }

    fn unfollowed_ahead_of(&self, position: Position) -> Result<Vec<Name>> {
        let mut query = self.database.prepare_cached("SELECT day FROM unfollowed WHERE number > ?1")?;
        query.query_and_then([position.number], |found| Ok(found.get_ref(0)?.as_str()?.parse()?))?.collect()
    }

    /// A removed row of the ledger, as it last was.
    pub fn lost_payment(&self, key: &str) -> Result<Option<Entry>> {
        let mut query = self.database.prepare_cached("SELECT row FROM lost_payments WHERE key = ?1")?;
        let row: Option<Vec<u8>> = query.query_row([key], |found| found.get(0)).optional()?;
        let row = row.map(|row| codec::decode(&row)).transpose()?;
        Ok(row.map(|row| Entry { scope: self.scope, key: key.to_owned(), row }))
    }

    /// The rows that there are now under a prefix.
    pub fn scan(&self, prefix: &str) -> Result<Vec<Entry>> {
        scan(&self.database, self.scope, prefix)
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

/// The rows that there are under a prefix.
pub fn scan(database: &Connection, scope: Scope, prefix: &str) -> Result<Vec<Entry>> {
    // No UTF-8 has the byte FF, so this comes after every key with the prefix.
    let mut entries = select(database, scope, "key >= ?1 AND key < ?1 || x'ff'", [prefix])?;
    entries.retain(|entry| !entry.is_removed());
    Ok(entries)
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
