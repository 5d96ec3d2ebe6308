//! The part of erasing a sale that binds the rows which its eraser has not seen.
//!
//! An [`Erasure`] names one version. But a till that is offline, or in quarantine, may have a note, a transfer or the sale's
//! confirmation. A lasting erasure names those by the sale and by the time. It is recorded as an erasure of no bytes of a
//! version that nobody writes, so roles, the directory's list and restores treat it as any other. Hosts then order ordinary
//! erasures of what it binds. Since format 35.
//!
//! It spares a note or a transfer whose device's clock was later than the eraser's, or that has no date. That depends on the row alone, so every
//! host judges alike, also after a restore or in an archive.
//!
//! A second record, its [dateline](LastingErasure::dateline), tells the date to the devices that write notes, so that they date
//! no later row of that sale earlier.

use crate::erasable::{erasable, written_at_ms};
use crate::erasure::{BLANK, Erasure, blanked};
use crate::id::fingerprint;
use crate::{Dot, Scope, Units, WriterId, codec};

/// What the keys of the records of all lasting erasures begin with.
pub const RECORDS_PREFIX: &str = "$erased/ffffffff";
/// The id of the blank note by which an eraser tells readers of its date.
pub const MARKER_ID: &str = "erased";
/// A length, a blank and a date.
const MARKER_BYTES_MAX: usize = 12;
/// The writer of the versions that all datelines name. Any role may watch one writer's records.
const DATELINES_WRITER: WriterId = WriterId([0xfe; 10]);
const WRITER_START: [u8; 4] = [0xff; 4];

/// What is to be erased from one sale, whenever it comes. The notes always are.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct LastingErasure {
    /// The site that made the sale.
    pub scope: Scope,
    /// The key of the sale's own row in the order book.
    pub key: String,
    /// The eraser's clock.
    pub clock_ms: u64,
    /// Whether the buyer is erased.
    pub has_buyer: bool,
    /// Whether everybody is erased whom a ticket was transferred to.
    pub has_holders: bool,
}

impl LastingErasure {
    /// The version that stands for it in an [`Erasure`] of its key.
    pub fn version(&self) -> Dot {
        let sequence = self.clock_ms << 2 | u64::from(self.has_buyer) << 1 | u64::from(self.has_holders);
        Dot { writer: writer_for(self.scope, &self.key), sequence }
    }

    /// The one that an erasure stands for, if any.
    pub fn of(Erasure { scope, key, version, .. }: &Erasure) -> Option<Self> {
        let is_of_sale =
            matches!(Vec::from_iter(key.split('/'))[..], ["order", _, _, id, ""] if id.contains('~'));
        (is_of_sale && version.writer == writer_for(*scope, key)).then(|| Self {
            scope: *scope,
            key: key.clone(),
            clock_ms: version.sequence >> 2,
            has_buyer: version.sequence & 2 != 0,
            has_holders: version.sequence & 1 != 0,
        })
    }

    /// An erasure of nothing, whose version has the date for its sequence number.
    pub fn dateline(&self) -> Erasure {
        let version = Dot { writer: DATELINES_WRITER, sequence: self.clock_ms };
        Erasure {
            scope: self.scope,
            key: Self::dateline_key(self.scope, &self.key),
            version,
            bytes: Units::default(),
        }
    }

    /// The key in the datelines of all that may bind a row. It is a hash, since devices of every site read it.
    pub fn dateline_key(scope: Scope, key: &str) -> String {
        format!("order/{}", writer_for(scope, key))
    }

    /// What the keys begin with of the records of all that may bind a row.
    pub fn records_for(scope: Scope, key: &str) -> String {
        Erasure::prefix_of(writer_for(scope, key))
    }

    /// What the keys begin with of all the rows that it may bind.
    pub fn rows_prefix(&self) -> &str {
        before_stamp(&self.key)
    }

    /// The bytes that it takes from a value, unless it spares that value or those are blank already.
    ///
    /// A settled `pending` row has none, but is erased all the same: its till keeps the write that it replaced.
    pub fn bytes_in(&self, (scope, key): (Scope, &str), value: &[u8]) -> Option<Units> {
        let loose_slot = || key.strip_prefix(self.rows_prefix())?.strip_prefix('/');
        let slot = key.strip_prefix(&self.key).or_else(loose_slot).filter(|_| scope == self.scope)?;
        let is_earlier = |kind| (1..self.clock_ms).contains(&written_at_ms(kind, value));
        let is_bound = match slot.split('/').next()? {
            "pending" if value.first() != Some(&0) => return self.has_buyer.then(Units::default),
            // Only a restore makes an erased sale pending again.
            "" | "pending" => self.has_buyer,
            kind @ "add" => self.has_holders && is_earlier(kind),
            kind => is_earlier(kind),
        };
        let bytes = erasable(key, value, &(0..value.len() as u64).into());
        (is_bound && blanked(value, &bytes) != value).then_some(bytes)
    }
}

/// What the keys of the records of all [datelines](LastingErasure::dateline) begin with.
pub fn datelines_prefix() -> String {
    Erasure::prefix_of(DATELINES_WRITER)
}

/// Whether a row is [such a note](MARKER_ID). Any role that may erase its sale may create it.
pub fn is_marker(key: &str, value: &[u8]) -> bool {
    let is_its_id = |id: &str| id.split_once('~').is_some_and(|(id, _)| id == MARKER_ID);
    value.starts_with(&[1, BLANK])
        && value.len() <= MARKER_BYTES_MAX
        && matches!(Vec::from_iter(key.split('/'))[..], ["order", _, _, _, "note", id] if is_its_id(id))
}

/// A sale shares this much of its keys with its loose notes, and with its namesakes.
fn before_stamp(key: &str) -> &str {
    key.split_inclusive('~').next().unwrap_or(key)
}

fn writer_for(scope: Scope, key: &str) -> WriterId {
    let mut writer = fingerprint(&[b"lasting erasure", &codec::encode(&(scope, before_stamp(key)))]);
    writer[..WRITER_START.len()].copy_from_slice(&WRITER_START);
    WriterId(writer)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_binds_the_earlier_notes_of_its_own_sale_and_no_others() {
        let (scope, key) = ("north".parse().unwrap(), "order/fri/main/17~abc/".to_owned());
        let lasting =
            LastingErasure { scope, key: key.clone(), clock_ms: 50, has_buyer: true, has_holders: false };
        let recorded = Erasure { scope, key, version: lasting.version(), bytes: Units::default() };
        assert_eq!(LastingErasure::of(&recorded).as_ref(), Some(&lasting));
        assert!(recorded.record_key().starts_with(RECORDS_PREFIX));
        let binds = |id: &str, clock_ms: u64| {
            let key = format!("order/fri/main/{id}/note/n~def");
            lasting.bytes_in((scope, &key), &codec::encode(&("ring Ada", clock_ms))) == Some((1..9).into())
        };
        assert!(binds("17~abc", 49) && !binds("17~abc", 0) && binds("17~", 49));
        assert!(!binds("17~abc", 51) && !binds("17~xyz", 49) && !binds("170~abc", 49));
    }
}
