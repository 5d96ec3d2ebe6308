//! What goes into a query, and what comes out. All of it is what JSON can say, so every language sees the same.

use rusqlite::types::{Assign, ToSql, ValueRef};
use serde::{Deserialize, Serialize};
use serde_json::Value as Json;

/// One read-only statement, with a value for each of its parameters.
#[derive(Debug, Clone, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Sql {
    /// A `SELECT` in SQLite's dialect.
    pub sql: String,
    /// For each `?`, in order.
    #[serde(default)]
    pub params: Vec<Value>,
}

/// A query's whole answer.
#[derive(Debug, Clone, Default, PartialEq, Serialize)]
pub struct Rows {
    /// No two have one name.
    pub columns: Vec<String>,
    /// Each has a value for each column.
    pub rows: Vec<Vec<Value>>,
}

/// A parameter, or one column of one row.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(untagged, from = "Json")]
#[allow(missing_docs, reason = "these are SQLite's own")]
pub enum Value {
    Null,
    Integer(i64),
    Real(f64),
    Text(String),
}

impl Sql {
    /// A statement with no parameter bound yet.
    pub fn new(sql: impl Into<String>) -> Self {
        Self { sql: sql.into(), params: Vec::new() }
    }

    /// With a value for its next parameter.
    pub fn bind(mut self, value: impl Into<Value>) -> Self {
        self.params.push(value.into());
        self
    }
}

impl Value {
    /// If it is an integer.
    pub fn integer(&self) -> Option<i64> {
        if let Self::Integer(integer) = self { Some(*integer) } else { None }
    }

    /// If it is text.
    pub fn text(&self) -> Option<&str> {
        if let Self::Text(text) = self { Some(text) } else { None }
    }

    /// None for what JSON cannot say.
    pub(crate) fn read(value: ValueRef<'_>) -> Option<Self> {
        match value {
            ValueRef::Null => Some(Self::Null),
            ValueRef::Integer(integer) => Some(integer.into()),
            ValueRef::Real(real) => real.is_finite().then_some(real.into()),
            ValueRef::Text(text) => str::from_utf8(text).ok().map(Self::from),
            ValueRef::Blob(_) => None,
        }
    }
}

impl ToSql for Value {
    fn to_sql(&self, assign: Assign<'_>) -> rusqlite::Result<()> {
        let value = match self {
            Self::Null => ValueRef::Null,
            Self::Integer(integer) => ValueRef::Integer(*integer),
            Self::Real(real) => ValueRef::Real(*real),
            Self::Text(text) => ValueRef::Text(text.as_bytes()),
        };
        value.to_sql(assign)
    }
}

/// As SQLite's `->>` has it: true is 1, and an array or an object is its text.
impl From<Json> for Value {
    fn from(json: Json) -> Self {
        match json {
            Json::Null => Self::Null,
            Json::Bool(is_true) => is_true.into(),
            Json::Number(number) => number.as_i64().map_or_else(|| number.as_f64().into(), Self::Integer),
            Json::String(text) => Self::Text(text),
            nested => Self::Text(nested.to_string()),
        }
    }
}

impl From<bool> for Value {
    fn from(is_true: bool) -> Self {
        Self::Integer(is_true.into())
    }
}

impl From<i32> for Value {
    fn from(integer: i32) -> Self {
        Self::Integer(integer.into())
    }
}

impl From<i64> for Value {
    fn from(integer: i64) -> Self {
        Self::Integer(integer)
    }
}

/// One that is too large becomes the largest that SQLite has.
impl From<u64> for Value {
    fn from(integer: u64) -> Self {
        Self::Integer(integer.try_into().unwrap_or(i64::MAX))
    }
}

impl From<f64> for Value {
    fn from(real: f64) -> Self {
        Self::Real(real)
    }
}

impl From<&str> for Value {
    fn from(text: &str) -> Self {
        Self::Text(text.into())
    }
}

impl From<String> for Value {
    fn from(text: String) -> Self {
        Self::Text(text)
    }
}

impl<T: Into<Self>> From<Option<T>> for Value {
    fn from(value: Option<T>) -> Self {
        value.map_or(Self::Null, Into::into)
    }
}
