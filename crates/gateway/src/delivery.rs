//! One delivery of the gateway's live query. A large one waits in a scratch file until it is whole, and so takes little memory.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::Result;
use rusqlite::{Connection, params};
use seamline_core::codec;
use seamline_device::{Changes, Entry, Row, Scope};
use seamline_tickets::Books;

use super::feed::make_private;

/// Nothing reads the file after a crash. It is in order of sale, so that a page of the stream seldom splits one.
const SCHEMA: &str = "
    PRAGMA journal_mode = MEMORY;
    PRAGMA synchronous = OFF;
    CREATE TABLE rows (sale TEXT, key TEXT, row BLOB NOT NULL, PRIMARY KEY (sale, key)) WITHOUT ROWID;";

/// What leads from one state of the view to another.
pub trait Delivery {
    /// Whether it has all the rows that there are.
    fn is_reset(&self) -> bool;
    fn has(&self, key: &str) -> Result<bool>;
    fn for_each(&self, visit: impl FnMut(&Entry) -> Result<()>) -> Result<()>;
}

/// The parts of a delivery that have come so far.
pub struct Spool {
    database: Connection,
    path: PathBuf,
    scope: Scope,
    is_reset: bool,
}

impl Delivery for Changes {
    fn is_reset(&self) -> bool {
        self.reset
    }

    fn has(&self, key: &str) -> Result<bool> {
        Ok(self.entries.binary_search_by_key(&key, |entry| &entry.key).is_ok())
    }

    fn for_each(&self, visit: impl FnMut(&Entry) -> Result<()>) -> Result<()> {
        self.entries.iter().try_for_each(visit)
    }
}

impl Spool {
    pub fn beside(feed: &Path, scope: Scope) -> Result<Self> {
        Self::remove_beside(feed)?;
        let path = path_beside(feed);
        make_private(&path);
        let spool = Self { database: Connection::open(&path)?, path, scope, is_reset: false };
        spool.database.execute_batch(SCHEMA)?;
        Ok(spool)
    }

    /// A gateway that was killed may have left one, with details that have since been erased.
    pub fn remove_beside(feed: &Path) -> Result<()> {
        match fs::remove_file(path_beside(feed)) {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(error.into()),
            _ => Ok(()),
        }
    }

    /// If this fails, it may be repeated.
    pub fn add(&mut self, Changes { reset, entries }: &Changes) -> Result<()> {
        let transaction = self.database.transaction()?;
        if *reset {
            transaction.execute("DELETE FROM rows", [])?;
        }
        for entry in entries {
            let row = params![sale_of(entry), entry.key, &codec::encode(&entry.row)[..]];
            transaction.prepare_cached("REPLACE INTO rows VALUES (?1, ?2, ?3)")?.execute(row)?;
        }
        transaction.commit()?;
        self.is_reset |= reset;
        Ok(())
    }
}

impl Delivery for Spool {
    fn is_reset(&self) -> bool {
        self.is_reset
    }

    fn has(&self, key: &str) -> Result<bool> {
        let sale = sale_of(&Entry { scope: self.scope, key: key.to_owned(), row: Row::default() });
        let mut query = self.database.prepare_cached("SELECT 1 FROM rows WHERE sale = ?1 AND key = ?2")?;
        Ok(query.exists([&sale, key])?)
    }

    fn for_each(&self, mut visit: impl FnMut(&Entry) -> Result<()>) -> Result<()> {
        let mut query = self.database.prepare("SELECT key, row FROM rows ORDER BY sale, key")?;
        let mut rows = query.query([])?;
        while let Some(found) = rows.next()? {
            let row = codec::decode(found.get_ref(1)?.as_blob()?)?;
            visit(&Entry { scope: self.scope, key: found.get(0)?, row })?;
        }
        Ok(())
    }
}

impl Drop for Spool {
    fn drop(&mut self) {
        fs::remove_file(&self.path).ok();
    }
}

fn path_beside(feed: &Path) -> PathBuf {
    feed.with_extension("parts")
}

fn sale_of(entry: &Entry) -> String {
    Books::sale_of(entry).map(|sale| sale.to_string()).unwrap_or_default()
}
