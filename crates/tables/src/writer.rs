//! Filing rows in tables.
//!
//! A commit is not synced, and a log is never recovered. So only a file that was closed may be opened again.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use rusqlite::config::DbConfig;
use rusqlite::{Connection, OpenFlags, OptionalExtension, params_from_iter};
use seamline_core::Entry;

use crate::{Derive, Error, Source, Step, Type, Value, pages};

/// Freed space is overwritten, and nothing goes to a temporary file, so what is erased can be in no place but the log.
/// An app's names have no space in them, so this table is not among them.
const SETTINGS: &str = r#"
    PRAGMA synchronous = NORMAL;
    PRAGMA wal_autocheckpoint = 0;
    PRAGMA secure_delete = ON;
    PRAGMA temp_store = MEMORY;
    PRAGMA cache_size = -4096;
    CREATE TABLE IF NOT EXISTS "the label" (label BLOB NOT NULL);
"#;
/// A file with less free room than this is not worth building again.
const FREE_PAGES_MIN: i64 = 2048;

/// The one connection that changes the tables. Dropping it takes back all since the last [`Self::commit`].
#[derive(Debug)]
pub struct Writer {
    connection: Connection,
    has_deleted: bool,
}

/// One source's tables in memory, for a library that asks them its own SQL.
#[derive(Debug)]
pub struct Scratch {
    writer: Writer,
    source: Source,
}

impl Writer {
    /// Opens a file of tables, or makes one of an empty file.
    pub fn open(path: &Path) -> Result<Self, Error> {
        let writer = Self::new(pages::open(path, OpenFlags::default())?)?;
        writer.connection.execute_batch(SETTINGS)?;
        // An earlier run may have left the log so.
        Ok(Self { has_deleted: true, ..writer })
    }

    pub(crate) fn in_memory() -> Result<Self, Error> {
        let writer = Self::new(Connection::open_in_memory()?)?;
        writer.connection.execute_batch("PRAGMA temp_store = MEMORY")?;
        Ok(writer)
    }

    fn new(connection: Connection) -> Result<Self, Error> {
        connection.set_db_config(DbConfig::SQLITE_DBCONFIG_DQS_DDL, false)?;
        connection.set_prepared_statement_cache_capacity(64);
        Ok(Self { connection, has_deleted: false })
    }

    /// The label of the last commit.
    pub fn label(&self) -> Result<Option<Vec<u8>>, Error> {
        Ok(self.connection.query_row(r#"SELECT label FROM "the label""#, [], |row| row.get(0)).optional()?)
    }

    /// Takes a step, which no reader sees until the next commit.
    pub fn take(&mut self, source: &Source, derive: Option<&dyn Derive>, step: Step) -> Result<(), Error> {
        self.begin()?;
        match step {
            Step::Clear => {
                source.tables.iter().try_for_each(|table| self.drop_table(&table.name))?;
                self.make_tables(source)?
            }
            Step::Index => self.make_indexes(source)?,
            Step::Add(units) => self.insert(source, derive, units)?,
            Step::Replace(units) => {
                self.delete(source, &units)?;
                self.insert(source, derive, units)?
            }
        }
        Ok(())
    }

    /// Shows readers all the steps so far. Only the tables of the sources that are `built` stay, so no others can be asked.
    pub fn commit(&mut self, label: &[u8], built: &[Arc<Source>]) -> Result<(), Error> {
        self.begin()?;
        let sql = "SELECT name FROM sqlite_schema WHERE type = 'table' AND name NOT LIKE '% %'";
        let mut names: Vec<String> = self
            .connection
            .prepare_cached(sql)?
            .query_map([], |row| row.get(0))?
            .collect::<Result<_, _>>()?;
        names.retain(|name| !built.iter().any(|source| source.has_table(name)));
        names.iter().try_for_each(|name| self.drop_table(name))?;
        let sql = r#"REPLACE INTO "the label" (rowid, label) VALUES (1, ?)"#;
        self.connection.prepare_cached(sql)?.execute([label])?;
        Ok(self.connection.execute_batch("COMMIT")?)
    }

    /// Whether the files may still have something that was deleted or replaced.
    pub fn has_deleted(&self) -> bool {
        self.has_deleted
    }

    /// Moves the log into the file and empties it, unless a reader needs the log for longer than `patience`.
    pub fn empty_log(&mut self, patience: Duration) -> Result<bool, Error> {
        self.connection.busy_timeout(patience)?;
        let is_busy: bool =
            self.connection.query_row("PRAGMA wal_checkpoint(TRUNCATE)", [], |row| row.get(0))?;
        self.has_deleted &= is_busy;
        Ok(!is_busy)
    }

    /// Whether a new file would be far smaller.
    pub fn is_mostly_free(&self) -> Result<bool, Error> {
        let pages = |pragma| self.connection.pragma_query_value(None, pragma, |row| row.get::<_, i64>(0));
        Ok(pages("freelist_count")? > FREE_PAGES_MIN.max(pages("page_count")? / 4 * 3))
    }

    fn begin(&self) -> Result<(), Error> {
        if self.connection.is_autocommit() {
            self.connection.execute_batch("BEGIN IMMEDIATE")?;
        }
        Ok(())
    }

    fn drop_table(&mut self, name: &str) -> Result<(), Error> {
        self.has_deleted = true;
        Ok(self.connection.execute_batch(&format!(r#"DROP TABLE IF EXISTS "{name}""#))?)
    }

    pub(crate) fn make_tables(&self, source: &Source) -> rusqlite::Result<()> {
        for table in &source.tables {
            let columns = table.columns.iter().map(|(name, kind)| match kind {
                Type::Text => format!(r#""{name}" TEXT"#),
                Type::Integer => format!(r#""{name}" INTEGER"#),
                Type::Real => format!(r#""{name}" REAL"#),
            });
            let columns = Vec::from_iter(columns).join(", ");
            self.connection.execute_batch(&format!(r#"CREATE TABLE "{}" ({columns})"#, table.name))?;
        }
        Ok(())
    }

    pub(crate) fn make_indexes(&self, source: &Source) -> rusqlite::Result<()> {
        for table in &source.tables {
            let (name, by_owner) = (&table.name, vec![table.columns[0].0.clone()]);
            for (number, columns) in [&by_owner].into_iter().chain(&table.indexes).enumerate() {
                let columns = columns.join(r#"", ""#);
                self.connection
                    .execute_batch(&format!(r#"CREATE INDEX "{name} {number}" ON "{name}" ("{columns}")"#))?;
            }
        }
        Ok(())
    }

    fn delete(&mut self, source: &Source, units: &[(String, Vec<Entry>)]) -> Result<(), Error> {
        for table in &source.tables {
            let sql = format!(r#"DELETE FROM "{}" WHERE "{}" = ?"#, table.name, table.columns[0].0);
            let mut delete = self.connection.prepare_cached(&sql)?;
            for (owner, _) in units {
                self.has_deleted |= delete.execute([owner])? > 0;
            }
        }
        Ok(())
    }

    fn insert(
        &self,
        source: &Source,
        derive: Option<&dyn Derive>,
        units: Vec<(String, Vec<Entry>)>,
    ) -> Result<(), Error> {
        let derive = derive.ok_or_else(|| Error::Broken("nothing derives their rows".into()))?;
        let inserts = source.tables.iter().map(|table| {
            let marks = vec!["?"; table.columns.len()].join(", ");
            self.connection.prepare_cached(&format!(r#"INSERT INTO "{}" VALUES ({marks})"#, table.name))
        });
        let mut inserts = inserts.collect::<Result<Vec<_>, _>>()?;
        for (owner, entries) in units.into_iter().filter(|(_, entries)| !entries.is_empty()) {
            let owner = Value::Text(owner);
            for (table, row) in derive.rows(&entries) {
                inserts[table].execute(params_from_iter([&owner].into_iter().chain(&row)))?;
            }
        }
        Ok(())
    }
}

impl Scratch {
    /// Its first step must be [`Step::Clear`].
    pub fn new(source: Source) -> Result<Self, Error> {
        Ok(Self { writer: Writer::in_memory()?, source })
    }

    /// Takes a step, which shows at once.
    pub fn take(&mut self, derive: &dyn Derive, step: Step) -> Result<(), Error> {
        self.writer.take(&self.source, Some(derive), step)?;
        Ok(self.writer.connection.execute_batch("COMMIT")?)
    }

    /// The answer to a query of one column of text.
    pub fn texts(&self, sql: &str, parameter: &str) -> Result<Vec<String>, Error> {
        let mut query = self.writer.connection.prepare_cached(sql)?;
        Ok(query.query_map([parameter], |row| row.get(0))?.collect::<Result<_, _>>()?)
    }
}
