//! A second copy of the groups that no server has yet, so that damage to the journal or the database loses none of them.
//!
//! Nothing but a salvage goes by it, and that lays all other records over it. A group is copied only once it is saved, so
//! the copy has no sale that the device could lose. The copy itself is not synced: a power cut is no damage.
//!
//! Groups are appended to two files in turn, and a file is emptied once servers have all of its groups.

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::mem;
use std::path::{Path, PathBuf};

use seamline_core::{Bytes, codec};
use seamline_platform::fs::{self, File, OpenOptionsExt};

use super::block::{compress, decompress};
use super::{Record, StorageError, open_private, read_if_there, records};

pub(super) const FILE_NAMES: [&str; 2] = ["device.unsent-0", "device.unsent-1"];
/// A copy that is larger than this gives way once the disk has less room than this, since the journal needs that more.
const SPARED_BYTES: usize = 32 << 20;
/// Every entry has this number, by which a reader finds the next after some damage.
const ENTRY_NUMBER: u64 = u64::from_le_bytes(*b"unsent..");

/// A group's number, and the records that were written for it, or with no value deleted. The last is the group itself.
pub type CopiedGroup = (u64, Vec<(Vec<u8>, Option<Vec<u8>>)>);

/// The writer of a directory's second copy.
#[derive(Debug)]
pub struct SecondCopy {
    /// The one that is written to, and the other.
    parts: [Part; 2],
    unsaved: Vec<CopiedGroup>,
}

#[derive(Debug)]
struct Part {
    path: PathBuf,
    bytes: usize,
    last_group: u64,
}

impl SecondCopy {
    /// Takes up what earlier runs have left in an open directory. A file is emptied unless its last group `is_own`, since
    /// after a restore or a move the device will give its numbers to other groups. Also returns the numbers of the groups that
    /// it has.
    pub fn open(
        directory: &Path,
        is_own: impl Fn(u64, &Record) -> Result<bool, StorageError>,
    ) -> Result<(Self, BTreeSet<u64>), StorageError> {
        let mut copied = BTreeSet::new();
        let [first, second] = FILE_NAMES.map(|name| -> Result<Part, StorageError> {
            let mut part = Part { path: fs::absolute(directory.join(name))?, bytes: 0, last_group: 0 };
            if super::journal::has_bytes(&part.path) {
                let file = open_private(&part.path)?;
                // A copy that cannot be read is of no use, and must not keep the device from opening.
                let bytes = read_if_there(&part.path).unwrap_or_default();
                let mut numbers = BTreeSet::new();
                match groups_in(&bytes)
                    .inspect(|(number, _)| _ = numbers.insert(*number))
                    .last()
                    .and_then(|(number, mut records)| Some((number, records.pop()?)))
                {
                    Some((number, (key, Some(group)))) if is_own(number, &(key.clone(), group.clone()))? => {
                        part.bytes = bytes.len();
                        part.last_group = numbers.last().copied().unwrap_or(number);
                        copied.append(&mut numbers);
                    }
                    _ => file.set_len(0).and_then(|()| file.sync_all())?,
                }
            }
            Ok(part)
        });
        let mut parts = [first?, second?];
        parts.sort_by_key(|part| std::cmp::Reverse(part.last_group));
        Ok((Self { parts, unsaved: Vec::new() }, copied))
    }

    /// Takes groups that a sync is about to save.
    pub fn expect(&mut self, groups: Vec<CopiedGroup>) {
        self.unsaved.extend(groups);
    }

    /// Copies those groups, which are now saved, and drops what it can of the groups up to `received`.
    pub fn follow_sync(&mut self, received: u64) {
        if let Err(error) = self.write(received) {
            tracing::warn!(%error, "could not keep a second copy of the groups that no server has");
            // The disk may be full, and the journal needs the room more.
            self.parts.iter_mut().for_each(|part| drop(part.empty()));
        }
    }

    fn write(&mut self, received: u64) -> io::Result<()> {
        let groups = mem::take(&mut self.unsaved);
        self.parts.iter_mut().filter(|part| part.last_group <= received).try_for_each(Part::empty)?;
        let Some(&(last_group, _)) = groups.last() else { return Ok(()) };
        if self.parts[1].bytes == 0 {
            self.parts.swap(0, 1);
        }
        let (part, mut bytes) = (&mut self.parts[0], Vec::new());
        for group in &groups {
            records::encode_onto(&mut bytes, ENTRY_NUMBER, &compress(&codec::encode(group)));
        }
        part.bytes += bytes.len();
        part.last_group = part.last_group.max(last_group);
        let mut file = part.open()?;
        file.write_all(&bytes)?;
        let directory = part.path.with_file_name("");
        if self.parts.iter().map(|part| part.bytes).sum::<usize>() > SPARED_BYTES
            && super::table_files::room_without(&directory, || fs::room_bytes(&file).ok())
                < Some(SPARED_BYTES as u64)
        {
            return Err(io::ErrorKind::StorageFull.into());
        }
        Ok(())
    }
}

impl Part {
    fn open(&self) -> io::Result<File> {
        File::options().append(true).create(true).mode(0o600).open(&self.path)
    }

    fn empty(&mut self) -> io::Result<()> {
        if self.bytes > 0 {
            self.open()?.set_len(0)?;
            self.bytes = 0;
            self.last_group = 0;
        }
        Ok(())
    }
}

/// The intact groups in one of the files.
pub(super) fn groups_in(file: &Bytes) -> impl Iterator<Item = CopiedGroup> {
    records::find(file, ENTRY_NUMBER).filter_map(|(_, entry)| codec::decode(&decompress(&entry).ok()?).ok())
}
