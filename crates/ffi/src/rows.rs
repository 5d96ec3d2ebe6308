//! Rows, shapes and a device's status, as apps see them.

use std::time::Duration;

use seamline_core::{Bytes, Dot, Row, Scope, Shape, Version, codec};

use crate::error::{Result, invalid, signed};

crate::crosses_as_text!(Scope);

/// The keys of one scope that start with a prefix.
#[uniffi::remote(Record)]
pub struct Shape {
    pub scope: Scope,
    pub prefix: String,
}

/// One row and where it lives.
#[derive(uniffi::Record)]
pub struct Entry {
    pub scope: Scope,
    /// For a member of a set: the set's key, a NUL, and the member.
    pub key: String,
    /// As a register, its value: of concurrent writes, the winner.
    pub value: Option<Vec<u8>>,
    /// The concurrent writes that lost.
    pub conflicts: Vec<Vec<u8>>,
    /// How many more there are, if the key has too many to be shown. Nearly always 0.
    pub hidden: i64,
    /// As a counter, its sum.
    pub count: i64,
    /// Whether nothing is left of it. Only a live query reports such rows.
    pub is_removed: bool,
    /// Names the writes that are seen here, so that a transaction can replace just those.
    pub version: Vec<u8>,
}

/// What a detached read found.
#[derive(uniffi::Record)]
pub struct Fetched {
    /// The rows, in key order.
    pub entries: Vec<Entry>,
    /// How many answers it took. If that is 1, all the rows are from one cut.
    pub pages: i64,
}

/// How a device's syncing stands.
#[derive(uniffi::Record)]
pub struct Status {
    /// Whether it has nothing to send, and as far as it knows nothing to fetch.
    pub is_synced: bool,
    /// The server that it syncs through.
    pub server: Option<i32>,
    /// If it is not synced, the first thing in the way, in words.
    pub waiting_for: Option<String>,
    /// How many of its groups have not come back in a cut yet.
    pub outbox_groups: i64,
    /// Their size.
    pub outbox_bytes: i64,
    /// The age of the oldest.
    pub outbox_age: Option<Duration>,
    /// How many of them no server has given a receipt for. These would be lost with the device.
    pub unreceived_groups: i64,
    /// How many limited transactions are pending.
    pub pending: i64,
    /// The last thing that went wrong. It may be long past.
    pub last_error: Option<String>,
    /// Whether this run found the database to be a restored copy, and so gave up the rights in it.
    pub restored: bool,
    /// Whether it has been told that it is revoked. Its sales may then be discarded, so stop selling.
    pub revoked: bool,
    /// How many of its site's devices it is talking to directly, with the option `nearby`.
    pub neighbours: i64,
}

impl Entry {
    /// Enough of the row to replace it, which does not take its values.
    pub(crate) fn into_seen(self) -> Result<seamline_device::Entry> {
        let dots: Vec<Dot> =
            codec::decode(&self.version).map_err(|_| invalid("that entry was never read"))?;
        let versions = dots.into_iter().map(|dot| Version { dot, value: Bytes::new() }).collect();
        let row = Row { versions, count: self.count, ..Row::default() };
        Ok(seamline_device::Entry { scope: self.scope, key: self.key, row })
    }
}

impl From<seamline_device::Entry> for Entry {
    fn from(entry: seamline_device::Entry) -> Self {
        Self {
            value: entry.value().map(|value| value.to_vec()),
            conflicts: entry.values().skip(1).map(|value| value.to_vec()).collect(),
            hidden: signed(entry.hidden()),
            count: entry.count(),
            is_removed: entry.is_removed(),
            version: codec::encode(&entry.row.dots()),
            scope: entry.scope,
            key: entry.key,
        }
    }
}

pub(crate) fn entries(entries: Vec<seamline_device::Entry>) -> Vec<Entry> {
    entries.into_iter().map(Entry::from).collect()
}

impl From<seamline_device::Status> for Status {
    fn from(status: seamline_device::Status) -> Self {
        Self {
            is_synced: status.is_synced(),
            server: status.server.map(|server| server.0.into()),
            waiting_for: status.waiting_for.map(|reason| reason.to_string()),
            outbox_groups: signed(status.outbox_groups),
            outbox_bytes: signed(status.outbox_bytes),
            outbox_age: status.outbox_age,
            unreceived_groups: signed(status.unreceived_groups),
            pending: signed(status.pending),
            last_error: status.last_error,
            restored: status.restored,
            neighbours: signed(status.neighbours),
            revoked: status.barred == Some(seamline_device::Bar::Revoked),
        }
    }
}
