//! A row, as an app reads it.

use std::fmt;

use crate::{Bytes, Row, Scope, key};

/// One row and where it lives.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Entry {
    /// Its scope.
    pub scope: Scope,
    /// Its key.
    pub key: String,
    /// Its merged value.
    pub row: Row,
}

/// The three things that a key can be.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    /// A value. Concurrent writes are all kept, and one of them wins.
    Register,
    /// A sum.
    Counter,
    /// Strings. If one is inserted and removed concurrently, it stays.
    Set,
}

impl Entry {
    /// As a register, its value: of concurrent writes, the greatest as bytes.
    pub fn value(&self) -> Option<&Bytes> {
        self.row.value()
    }

    /// As a register, all its concurrent writes, the winner first.
    pub fn values(&self) -> impl Iterator<Item = &Bytes> {
        self.row.versions.iter().map(|version| &version.value)
    }

    /// As a counter, its sum.
    pub fn count(&self) -> i64 {
        self.row.count
    }

    /// If the row says that a set has a member, the set's key and the member.
    pub fn member(&self) -> Option<(&str, &str)> {
        key::as_member(&self.key)
    }

    /// Whether nothing is left of it. Only a live query reports such rows.
    pub fn is_removed(&self) -> bool {
        self.row.is_empty()
    }
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Register => "register",
            Self::Counter => "counter",
            Self::Set => "set",
        })
    }
}
