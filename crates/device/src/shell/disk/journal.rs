//! The journal: each batch that the database may not have yet, appended whole.
//!
//! It is two files that take turns, and are overwritten from the start. Records are numbered, and the database says
//! which number it needs next. So a record counts only if it is the very next one, wherever it is found, and nothing
//! is ever erased. Each open starts counting from a random number, so no two histories of a device share one.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::{iter, mem};

use seamline_core::Bytes;

use super::{open_private, witness};

const FILE_NAMES: [&str; 2] = ["device.journal-0", "device.journal-1"];
/// A frame begins with its body's length and checksum.
pub(super) const HEADER_BYTES: usize = 8;

/// Appends records. It never waits for the disk.
#[derive(Debug)]
pub(super) struct Journal {
    files: Arc<Files>,
    /// The file whose turn it is, and how much of it has been written in this turn.
    turn: usize,
    bytes: usize,
    pub next: u64,
}

/// The part that is shared with whoever syncs.
#[derive(Debug)]
pub(super) struct Files {
    files: [File; 2],
    unsynced: Mutex<Unsynced>,
}

#[derive(Debug, Default)]
struct Unsynced {
    files: [bool; 2],
    /// The records that are durable nowhere, unless they are too many for the witness file.
    tail: Option<Vec<u8>>,
}

impl Journal {
    /// Opens the files, and returns what is in them. The database must have all of that before the first append.
    pub fn open(directory: &Path, next: u64) -> io::Result<(Self, [Bytes; 2])> {
        let [first, second] = FILE_NAMES.map(|name| open_private(&directory.join(name)));
        let files = [first?, second?];
        let read = |mut file: &File| {
            let mut bytes = Vec::new();
            file.read_to_end(&mut bytes).map(|_| Bytes::from(bytes))
        };
        let contents = [read(&files[0])?, read(&files[1])?];
        let files = Arc::new(Files { files, unsynced: Mutex::default() });
        Ok((Self { files, turn: 0, bytes: 0, next }, contents))
    }

    pub fn files(&self) -> Arc<Files> {
        self.files.clone()
    }

    pub fn append(&mut self, contents: &[u8]) -> io::Result<()> {
        let mut record = [&[0; HEADER_BYTES][..], &self.next.to_le_bytes(), contents].concat();
        let (header, body) = record.split_at_mut(HEADER_BYTES);
        header.copy_from_slice(&header_of(body, 0));
        self.files.files[self.turn].write_all_at(&record, self.bytes as u64)?;
        (self.bytes, self.next) = (self.bytes + record.len(), self.next.wrapping_add(1));

        let mut unsynced = self.files.unsynced();
        unsynced.files[self.turn] = true;
        unsynced.tail.take_if(|tail| tail.len() + record.len() > witness::TAIL_BYTES_MAX);
        unsynced.tail.iter_mut().for_each(|tail| tail.extend(&record));
        Ok(())
    }

    /// Goes on in the other file, all of whose records must be in the database, and synced there.
    pub fn change_files(&mut self) {
        (self.turn, self.bytes) = (1 - self.turn, 0);
    }
}

impl Files {
    /// Waits until every record that has been appended is on the disk.
    pub fn sync(&self) -> io::Result<()> {
        let unsynced =
            mem::replace(&mut *self.unsynced(), Unsynced { files: [false; 2], tail: Some(Vec::new()) });
        iter::zip(&self.files, unsynced.files)
            .filter(|(_, is_due)| *is_due)
            .try_for_each(|(file, _)| file.sync_data())
    }

    /// The records since the last call or sync, if they are few. The caller must make them durable, or else sync.
    pub fn take_tail(&self) -> Option<Vec<u8>> {
        self.unsynced().tail.as_mut().map(mem::take)
    }

    #[cfg(test)]
    pub fn is_synced(&self) -> bool {
        self.unsynced().files == [false; 2]
    }

    fn unsynced(&self) -> MutexGuard<'_, Unsynced> {
        self.unsynced.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// The contents of the records from number `next` on, for as long as one of the `sources` has the next one.
pub(super) fn recover(sources: &[Bytes], mut next: u64) -> Vec<Bytes> {
    let mut numbered = BTreeMap::new();
    for source in sources {
        let records = frames(source, 0).map_while(<[u8]>::split_first_chunk);
        numbered.extend(
            records.map(|(number, contents)| (u64::from_le_bytes(*number), source.slice_ref(contents))),
        );
    }
    iter::from_fn(|| numbered.remove(&next).inspect(|_| next = next.wrapping_add(1))).collect()
}

/// What goes before a body to frame it. Only the same `salt` reads it back.
pub(super) fn header_of(body: &[u8], salt: u32) -> [u8; HEADER_BYTES] {
    let length = u32::try_from(body.len()).expect("a batch is far smaller than 4 GiB");
    let checksum = crc32c::crc32c_append(crc32c::crc32c_append(salt, &length.to_le_bytes()), body);
    (u64::from(checksum) << 32 | u64::from(length)).to_le_bytes()
}

/// The bodies of the frames that some bytes begin with, up to the first that is torn or stale.
pub(super) fn frames(mut bytes: &[u8], salt: u32) -> impl Iterator<Item = &[u8]> {
    iter::from_fn(move || {
        let (header, rest) = bytes.split_first_chunk::<HEADER_BYTES>()?;
        let body;
        (body, bytes) = rest.split_at_checked(u64::from_le_bytes(*header) as u32 as usize)?;
        (*header == header_of(body, salt)).then_some(body)
    })
}
