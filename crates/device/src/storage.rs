//! Where a replica keeps each thing in its [`Storage`].

use std::ops::Range;

use seamline_core::codec;
pub use seamline_device_store::{Record, Storage, StorageError, WriteBatch};
use serde::de::DeserializeOwned;

/// The first byte of every key. Those that one commit or cut writes are neighbours, to share a page.
#[derive(Debug, Clone, Copy)]
#[repr(u8)]
pub(crate) enum Table {
    /// The tally of erasures that the files are rid of.
    Erasures = b'E',
    /// The latest format that the cluster has shown.
    Format = b'F',
    /// Present for good once the database has been restored or salvaged, and so may lack groups that the device made.
    Gap = b'G',
    /// A cut that has those groups, once the device has been shown one.
    Healed = b'H',
    /// The latest stock requests that the device has sent.
    SentRequests = b'I',
    /// Present if a move has replaced the device.
    Moved = b'J',
    /// The key with which a move has applied for its new certificate.
    NextKey = b'K',
    /// The declared tables, and the keys that have changed since they were last brought up to date.
    Trail = b'L',
    /// What the device can neither bring back nor list. Only a database of an earlier release lacks it.
    Blanks = b'M',
    /// The last count of enrolments that a server has told, with its incarnation.
    Enrolments = b'N',
    Reservations = b'R',
    /// The seal of each right that the device holds, or that one of its groups uses.
    Seals = b'S',
    /// How many of the covered groups a backup has. Only earlier releases write or read it.
    BackedUp = b'T',
    /// For some of the device's groups, the rows that they rest on.
    Causes = b'U',
    /// The last covered group that is no longer kept.
    Dropped = b'V',
    /// The groups that last went back into the outbox, and the incarnation that had covered them.
    Requeued = b'W',
    /// The servers' addresses before the last server to send a topology changed them.
    Whereabouts = b'X',
    Credentials = b'a',
    Topology = b'b',
    Shapes = b'c',
    Plan = b'd',
    ShiftEnd = b'e',
    Pending = b'f',
    Rows = b'g',
    ResumeToken = b'h',
    HolderEpoch = b'i',
    /// The device's own groups: the outbox, and before it the last that have left it.
    Outbox = b'j',
    LateRuns = b'k',
    /// The last group that a salvage kept.
    Salvaged = b'l',
    Memos = b'm',
    /// For each register and member that the device has written, the group that last did.
    OwnWrites = b'n',
    /// The last group that a lost cut has put back, if any stand-in was among those.
    LeftOut = b'o',
    /// Cuts that format 33 had written, and not yet put in the rows.
    Arrived = b'q',
    /// Which groups have left the outbox, and are kept.
    Recent = b'r',
    /// The last of those that have gone back into it, until a cut replaces the rows that include them.
    Repeated = b't',
    /// The scopes and editions that the device has known, and the cluster has lost.
    Lost = b'x',
    /// A copy for a salvage, which is in another block if the database is large. A device's own files have a third.
    SpareCredentials = b'y',
    Certificate = b'z',
}

impl Table {
    /// The key of a table that has one record.
    pub fn key(self) -> Vec<u8> {
        vec![self as u8]
    }

    /// A key that sorts by `number`, then by `name`.
    pub fn key_at(self, number: u64, name: &str) -> Vec<u8> {
        [&[self as u8][..], &number.to_be_bytes(), name.as_bytes()].concat()
    }

    /// The number and the name in a key made by [`Self::key_at`].
    pub fn split(key: &[u8]) -> Result<(u64, &str), StorageError> {
        let parts = key.get(1..).and_then(<[u8]>::split_first_chunk);
        parts
            .and_then(|(number, name)| Some((u64::from_be_bytes(*number), str::from_utf8(name).ok()?)))
            .ok_or_else(|| StorageError::Damaged("a key is malformed".into()))
    }
}

/// Reads and decodes one record.
pub(crate) fn load<T: DeserializeOwned>(
    storage: &dyn Storage,
    key: &[u8],
) -> Result<Option<T>, StorageError> {
    Ok(storage.get(key)?.map(|bytes| codec::decode(&bytes)).transpose()?)
}

/// Visits a table's records with numbers in a range, holding only a few in memory at once.
pub(crate) fn for_each<T: DeserializeOwned>(
    storage: &dyn Storage,
    table: Table,
    numbers: Range<u64>,
    mut visit: impl FnMut(u64, T),
) -> Result<(), StorageError> {
    let keys = table.key_at(numbers.start, "")..table.key_at(numbers.end, "");
    for_each_record(storage, keys, |(key, value)| {
        visit(Table::split(&key)?.0, codec::decode(&value)?);
        Ok(())
    })
}

/// The same for the records with keys in a range, as they are stored.
pub(crate) fn for_each_record(
    storage: &dyn Storage,
    Range { start: mut from, end }: Range<Vec<u8>>,
    mut visit: impl FnMut(Record) -> Result<(), StorageError>,
) -> Result<(), StorageError> {
    const PAGE_RECORDS: usize = 128;
    while from < end {
        let page = storage.scan(&from..&end, PAGE_RECORDS)?;
        let next = page.get(PAGE_RECORDS - 1).map(|(last, _)| [last, &[0][..]].concat());
        page.into_iter().try_for_each(&mut visit)?;
        let Some(next) = next else { break };
        from = next;
    }
    Ok(())
}
