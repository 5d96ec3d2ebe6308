//! SQLite tables that are computed from a device's rows, and the read-only SQL that asks them.
//!
//! The tables are a cache, so whoever meets an [`Error::Broken`] deletes them and builds them again. This crate knows
//! nothing of cuts or locks: the device decides which rows to file, and when the tables are at one state.
//!
//! | file | what is in it |
//! | --- | --- |
//! | `source` | some tables, and how they follow from the rows under some prefixes |
//! | `declared` | an app's table, whose columns are fields of JSON values |
//! | `writer` | filing rows |
//! | `reader` | running an app's SQL, and all that it may not do |
//! | `pages` | a checksum in each page |
//! | `heap` | the bound on a query's memory |
//! | `value` | what goes into a query, and what comes out |

mod declared;
mod heap;
mod pages;
mod reader;
mod source;
#[cfg(test)]
mod tests;
mod value;
mod writer;

pub use declared::{Column, Table};
pub use heap::meter_heap;
pub use reader::{QUERY_TIME_MAX, Reader};
use rusqlite::ErrorCode;
pub use source::{Derive, Recipe, Schema, Source, Step, Type, Unit};
pub use value::{Rows, Sql, Value};
pub use writer::{Scratch, Writer};

/// Why SQLite did not do as asked.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The app's SQL or declaration is at fault.
    #[error("{0}")]
    Refused(String),
    /// The query names a table that is not in the file.
    #[error("no such table: {0}")]
    NoTable(String),
    /// The query was told to stop.
    #[error("the query was stopped")]
    Stopped,
    /// The disk has no room for the tables.
    #[error("the disk is full")]
    Full,
    /// The tables cannot be trusted.
    #[error("the tables could not be used: {0}")]
    Broken(String),
}

impl From<rusqlite::Error> for Error {
    fn from(error: rusqlite::Error) -> Self {
        match error.sqlite_error_code() {
            Some(ErrorCode::DiskFull) => Self::Full,
            _ => Self::Broken(error.to_string()),
        }
    }
}
