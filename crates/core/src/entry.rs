//! A row, as an app reads it.

use derive_more::Display;
use serde::de::DeserializeOwned;

use crate::{Row, Scope, key, register};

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
#[derive(Debug, Clone, Copy, PartialEq, Eq, Display)]
#[display(rename_all = "lowercase")]
pub enum Kind {
    /// A value. Concurrent writes are all kept, and one of them wins.
    Register,
    /// A sum.
    Counter,
    /// Strings. If one is inserted and removed concurrently, it stays.
    Set,
}

/// A register's value that is not JSON, or not of the type that was asked for.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{key:?} does not hold JSON of that type ({reason}): give new fields defaults, or read it as bytes")]
pub struct WrongJson {
    /// The register's key.
    pub key: String,
    /// What is wrong, and where.
    pub reason: String,
}

impl Entry {
    /// As a register, its value: of concurrent writes, [the winner](crate::register).
    pub fn value(&self) -> Option<&[u8]> {
        self.values().next()
    }

    /// The same, read as JSON.
    pub fn json<T: DeserializeOwned>(&self) -> Result<Option<T>, WrongJson> {
        let wrong = |error: serde_json::Error| WrongJson { key: self.key.clone(), reason: error.to_string() };
        self.value().map(serde_json::from_slice).transpose().map_err(wrong)
    }

    /// How many concurrent writes [`Self::values`] lacks, since the key has too many to be shown. Nearly always 0.
    pub fn hidden(&self) -> u64 {
        self.row.hidden_count()
    }

    /// As a register, all its concurrent writes, the winner first, but for those that [`Self::hidden`] counts.
    pub fn values(&self) -> impl Iterator<Item = &[u8]> {
        self.row.versions.iter().map(|version| register::value_under(&self.key, &version.value))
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
