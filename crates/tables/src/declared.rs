//! An app's table: one row for each row under a prefix, with columns from its JSON value.

use std::collections::BTreeMap;

use seamline_core::{Entry, Scope, Shape};
use serde::Deserialize;
use serde_bytes::{ByteBuf, Bytes};
use serde_json::value::RawValue;

use crate::{Derive, Error, Recipe, Schema, Source, Type, Value};

const FROM_BYTES_MAX: usize = 256;
const OWN_FIELDS: [&str; 4] = ["$value", "$count", "$set", "$member"];

/// An app's table. Besides its own columns it has `key`, each row's whole key.
#[derive(Debug, Clone, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Table {
    /// As SQL knows it.
    pub name: String,
    /// By default, the device's home.
    pub scope: Option<Scope>,
    /// A watched shape must cover it.
    pub prefix: String,
    /// By name.
    pub columns: BTreeMap<String, Column>,
    /// The columns of each index. `key` has one already.
    #[serde(default)]
    pub indexes: Vec<Vec<String>>,
}

/// One column. It is null in a row that lacks its field, or whose value is not JSON.
#[derive(Debug, Clone, PartialEq, Eq, Deserialize)]
#[serde(from = "Spelling")]
pub struct Column {
    /// Its affinity.
    pub kind: Type,
    /// A field, or a path such as `address.city` or `tags.0`. By default, the column's name. `$value` is a register's
    /// whole text, `$count` a counter's sum, and `$set` and `$member` a set's key and one member.
    pub from: Option<String>,
}

#[derive(Deserialize)]
#[serde(untagged, deny_unknown_fields)]
#[serde(
    expecting = "a column is \"text\", \"integer\" or \"real\", or has one of those as `type` and a field as `from`"
)]
enum Spelling {
    Short(Type),
    Long { r#type: Type, from: Option<String> },
}

impl From<Spelling> for Column {
    fn from(spelling: Spelling) -> Self {
        match spelling {
            Spelling::Short(kind) => Self { kind, from: None },
            Spelling::Long { r#type, from } => Self { kind: r#type, from },
        }
    }
}

impl Table {
    /// A table over a shape, so far with only `key`.
    pub fn new(name: impl Into<String>, Shape { scope, prefix }: Shape) -> Self {
        Self { name: name.into(), scope: Some(scope), prefix, columns: BTreeMap::new(), indexes: Vec::new() }
    }

    /// With a column from the field of the same name.
    pub fn column(self, name: &str, kind: Type) -> Self {
        self.column_from(name, kind, name)
    }

    /// With a column [from](Column::from) something else.
    pub fn column_from(mut self, name: &str, kind: Type, from: &str) -> Self {
        self.columns.insert(name.into(), Column { kind, from: Some(from.into()) });
        self
    }

    /// With an index on some columns.
    pub fn index<'a>(mut self, columns: impl IntoIterator<Item = &'a str>) -> Self {
        self.indexes.push(columns.into_iter().map(String::from).collect());
        self
    }

    /// What it comes to on a device with this home.
    pub fn into_source(self, home: Scope) -> Result<Source, Error> {
        let (mut columns, mut fields) = (vec![("key".to_owned(), Type::Text)], Vec::new());
        for (name, Column { kind, from }) in self.columns {
            let from = from.unwrap_or_else(|| name.clone());
            let is_path = !from.starts_with('$') && !from.split('.').any(str::is_empty);
            if from.len() > FROM_BYTES_MAX || !(is_path || OWN_FIELDS.contains(&from.as_str())) {
                return Err(Error::Refused(format!(
                    "a column is from a field, a path such as address.city of up to {FROM_BYTES_MAX} bytes, \
                     or one of {OWN_FIELDS:?}"
                )));
            }
            columns.push((name, kind));
            fields.push(from);
        }
        Ok(Source {
            shapes: vec![Shape::new(self.scope.unwrap_or(home), self.prefix)],
            tables: vec![Schema { name: self.name, columns, indexes: self.indexes }],
            recipe: Recipe::Fields(fields),
        })
    }
}

/// The fields of a [`Recipe::Fields`].
impl Derive for Vec<String> {
    fn rows(&self, entries: &[Entry]) -> Vec<(usize, Vec<Value>)> {
        let row = |entry: &Entry| {
            let text = entry.value().and_then(|value| str::from_utf8(value).ok());
            let parts = text.map(parts_of).unwrap_or_default();
            let column = |from: &String| match from.as_str() {
                "$value" => text.into(),
                "$count" => entry.count().into(),
                "$set" => entry.member().map(|(set, _)| set).into(),
                "$member" => entry.member().map(|(_, member)| member).into(),
                path => at_path(&parts, path).map(value_of).into(),
            };
            (0, self.iter().map(column).collect())
        };
        entries.iter().map(row).collect()
    }
}

/// An object's fields or an array's items. They are left as text, so that an odd one spoils no other.
type Parts<'a> = BTreeMap<ByteBuf, &'a RawValue>;

fn parts_of(json: &str) -> Parts<'_> {
    serde_json::from_str(json).unwrap_or_else(|_| {
        let items: Vec<&RawValue> = serde_json::from_str(json).unwrap_or_default();
        items.into_iter().enumerate().map(|(index, item)| (ByteBuf::from(index.to_string()), item)).collect()
    })
}

fn at_path<'a>(parts: &Parts<'a>, path: &str) -> Option<&'a str> {
    let part = |name: &str| parts.get(Bytes::new(name.as_bytes())).map(|part| part.get());
    match path.split_once('.') {
        Some((name, rest)) => at_path(&parts_of(part(name)?), rest),
        None => part(path),
    }
}

/// A number that SQLite cannot hold stays as its text, and half of a surrogate pair becomes U+FFFD.
fn value_of(json: &str) -> Value {
    let text =
        || String::from_utf8_lossy(&serde_json::from_str::<ByteBuf>(json).unwrap_or_default()).into_owned();
    let real = || json.parse().ok().filter(|real: &f64| real.is_finite() && json.contains(['.', 'e', 'E']));
    match json {
        "null" => Value::Null,
        "true" | "false" => (json == "true").into(),
        _ if json.starts_with('"') => text().into(),
        _ => json
            .parse()
            .ok()
            .map(Value::Integer)
            .or_else(|| real().map(Value::Real))
            .unwrap_or_else(|| json.into()),
    }
}
