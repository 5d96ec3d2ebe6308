//! Some tables, and how they follow from the rows under some prefixes.

use seamline_core::{Entry, Scope, Shape};
use serde::{Deserialize, Serialize};

use crate::{Error, Value, Writer};

const NAME_BYTES_MAX: usize = 64;
const COLUMNS_MAX: usize = 128;
const INDEXES_MAX: usize = 16;

/// A declaration. Tables that were built under any other are built again.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Source {
    /// They may not overlap. Its tables are held when all of these are.
    pub shapes: Vec<Shape>,
    /// The first gives the source its name.
    pub tables: Vec<Schema>,
    /// What makes the tables' rows.
    pub recipe: Recipe,
}

/// One table.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schema {
    /// As SQL knows it.
    pub name: String,
    /// The first has each row's [`Unit::owner`], and is always indexed.
    pub columns: Vec<(String, Type)>,
    /// The columns of each further index.
    pub indexes: Vec<Vec<String>>,
}

/// A column's affinity in SQLite. A value that cannot be converted without loss is kept as it is.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "these are SQLite's own")]
pub enum Type {
    Text,
    Integer,
    Real,
}

/// Names a source's [`Derive`], in a form that can be stored.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Recipe {
    /// The [`crate::Column::from`] of each column but the first.
    Fields(Vec<String>),
    /// One that a library provides in each run. A library that changes what it derives must choose a new name.
    Library(String),
}

/// Turns a device's rows into the rows of tables. What it returns must depend on nothing but its arguments.
pub trait Derive {
    /// The unit that a key is in, unless the tables have no use for that key.
    fn unit(&self, _scope: Scope, key: &str) -> Option<Unit> {
        Some(Unit { owner: key.to_owned(), prefix: None })
    }

    /// For all the rows of one unit, in key order: each table row without its first column, and the number of its table.
    fn rows(&self, entries: &[Entry]) -> Vec<(usize, Vec<Value>)>;
}

/// The rows that are read together, and filed again together when any of them changes.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Unit {
    /// Names it among the source's units.
    pub owner: String,
    /// All keys with this prefix are in it. With none, it is just one key.
    pub prefix: Option<String>,
}

/// One piece of bringing a source's tables up to date.
#[derive(Debug)]
pub enum Step {
    /// Makes them anew, with no rows and no indexes.
    Clear,
    /// Adds units that they lack, each with its owner.
    Add(Vec<(String, Vec<Entry>)>),
    /// Makes the indexes, which is quicker once all the rows are there.
    Index,
    /// Files units in place of whatever their owners had.
    Replace(Vec<(String, Vec<Entry>)>),
}

impl Source {
    /// That of its first table.
    pub fn name(&self) -> &str {
        self.tables.first().map_or("", |table| &table.name)
    }

    /// Whether it has a table of this name.
    pub fn has_table(&self, name: &str) -> bool {
        self.tables.iter().any(|table| table.name.eq_ignore_ascii_case(name))
    }

    /// Whether a key is under one of its prefixes.
    pub fn covers(&self, scope: Scope, key: &str) -> bool {
        self.shapes.iter().any(|shape| shape.covers(scope, key))
    }

    /// Fails, with the reason, if its tables could not be made.
    pub fn check(&self) -> Result<(), Error> {
        self.tables.iter().try_for_each(Schema::check)?;
        let trial = Writer::in_memory()?;
        trial.make_tables(self).and_then(|()| trial.make_indexes(self)).map_err(|error| {
            let (rusqlite::Error::SqlInputError { msg, .. } | rusqlite::Error::SqliteFailure(_, Some(msg))) =
                &error
            else {
                return error.into();
            };
            Error::Refused(format!("the table {} cannot be made: {msg}", self.name()))
        })
    }
}

impl Schema {
    fn check(&self) -> Result<(), Error> {
        if self.columns.len() > COLUMNS_MAX || self.indexes.len() > INDEXES_MAX {
            return Err(Error::Refused(format!(
                "a table has at most {COLUMNS_MAX} columns and {INDEXES_MAX} indexes: leave some out"
            )));
        }
        if self.indexes.iter().any(Vec::is_empty) {
            return Err(Error::Refused("an index has no column: name at least one".into()));
        }
        let columns = self.columns.iter().map(|(name, _)| name).chain(self.indexes.iter().flatten());
        columns.chain([&self.name]).try_for_each(|name| check_name(name))
    }
}

/// A name goes into SQL between double quotes, so it may have none.
fn check_name(name: &str) -> Result<(), Error> {
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || byte == b'_';
    if (1..=NAME_BYTES_MAX).contains(&name.len()) && name.bytes().all(is_allowed) {
        return Ok(());
    }
    let excerpt = String::from_iter(name.chars().take(NAME_BYTES_MAX));
    Err(Error::Refused(format!(
        "{excerpt:?} cannot name a table or a column: use 1 to {NAME_BYTES_MAX} ASCII letters, digits or '_'"
    )))
}

impl Step {
    /// How many of the device's rows it has.
    pub fn entries(&self) -> usize {
        match self {
            Self::Clear | Self::Index => 0,
            Self::Add(units) | Self::Replace(units) => units.iter().map(|(_, rows)| rows.len().max(1)).sum(),
        }
    }
}
