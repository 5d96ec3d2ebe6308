//! An append-only log of checksummed records, in numbered files.
//!
//! Recovery keeps the longest prefix that is intact and drops the rest. A torn tail is the usual reason, and
//! costs nothing that was synced. A flipped bit further back makes the disk look older than it is, which
//! every user of this log must survive anyway.
//!
//! A record is its length, a CRC of that length and the body, and the body. Each file opens with a record that
//! gives the format version and the length of the file before it, so that a file which lost its tail exactly
//! at a record's end is noticed too.

use std::collections::VecDeque;
use std::ops::Range;

use seamline_core::codec::FORMAT;

use crate::Action;
use crate::disk::{DiskError, Files, Result, Volume};

const FRAME_BYTES: usize = 8;

/// Where a record is. Later records have greater places.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Place {
    pub file: u64,
    offset: u32,
    length: u32,
}

/// A stretch of the log that is still to be checked. Its ends are each a file and an offset.
pub(crate) struct Unchecked(Range<(u64, u64)>);

pub(crate) struct Records {
    volume: Volume,
    files: Box<dyn Files>,
    /// The number and length of each file, oldest first.
    lengths: VecDeque<(u64, u64)>,
    /// How many records were appended since the start; how many of those are durable, or will be once the
    /// sync under way ends.
    appended: u64,
    durable: u64,
    syncing: Option<u64>,
}

impl Records {
    /// Replays every intact record. Nothing counts as durable until the first sync.
    ///
    /// It goes on in the last file, so that a server which keeps failing to start leaves no trail of files.
    pub fn open(
        volume: Volume,
        mut files: Box<dyn Files>,
        mut replay: impl FnMut(Place, &[u8]) -> Result<()>,
    ) -> Result<Self> {
        let mut lengths = VecDeque::new();
        let numbers = files.list()?;
        let mut torn_at = None;
        for &file in &numbers {
            let bytes = files.read(file, 0, usize::MAX)?;
            let intact = replay_file(volume, file, &bytes, lengths.back().copied(), &mut replay)?;
            if intact > 0 {
                lengths.push_back((file, intact as u64));
            }
            if intact == 0 || intact < bytes.len() {
                tracing::warn!(%volume, file, intact, "dropping the log from a torn or damaged record on");
                torn_at = (intact > 0).then_some((file, intact as u64));
                break;
            }
        }
        for &file in numbers[lengths.len()..].iter().rev() {
            files.remove(file)?;
        }
        if let Some((file, length)) = torn_at {
            files.truncate(file, length)?;
        }
        let mut records = Self { volume, files, lengths, appended: 0, durable: 0, syncing: None };
        if records.lengths.is_empty() {
            records.start_file()?;
        }
        Ok(records)
    }

    /// Goes on in a new file, and returns its number.
    pub fn start_file(&mut self) -> Result<u64> {
        let (file, previous_length) =
            self.lengths.back().map_or((1, 0), |&(file, length)| (file + 1, length));
        self.files.create(file)?;
        self.lengths.push_back((file, 0));
        self.append(&[&FORMAT.to_le_bytes()[..], &previous_length.to_le_bytes()].concat())?;
        Ok(file)
    }

    pub fn append(&mut self, body: &[u8]) -> Result<Place> {
        let (file, file_length) = self.lengths.back_mut().expect("there is always a current file");
        let length = u32::try_from(body.len()).expect("records are far smaller than 4 GiB");
        let offset = u32::try_from(*file_length).expect("files are far smaller than 4 GiB");
        let framed = [&length.to_le_bytes(), &checksum(length, body).to_le_bytes(), body].concat();
        self.files.append(*file, &framed)?;
        *file_length += framed.len() as u64;
        self.appended += 1;
        Ok(Place { file: *file, offset, length })
    }

    pub fn read(&self, place: Place) -> Result<Vec<u8>> {
        let mut bytes =
            self.files.read(place.file, place.offset.into(), FRAME_BYTES + place.length as usize)?;
        if unframe(&bytes).is_none_or(|body| body.len() != place.length as usize) {
            return Err(DiskError::Damaged(self.volume, format!("bad checksum at {place:?}")));
        }
        bytes.drain(..FRAME_BYTES);
        Ok(bytes)
    }

    pub fn unchecked(&self) -> Unchecked {
        Unchecked((0, 0)..self.current_file())
    }

    /// Verifies about `bytes_max` of a stretch, and shortens it. Returns whether nothing was left of it.
    pub fn check(&self, Unchecked(rest): &mut Unchecked, bytes_max: usize) -> Result<bool> {
        let next = self.lengths.iter().find(|&&end| end > rest.start);
        let next = next.map(|&(file, _)| rest.start.max((file, 0))).filter(|next| rest.contains(next));
        let Some((file, offset)) = next else { return Ok(true) };
        let frame = self.files.read(file, offset, FRAME_BYTES)?;
        let first_bytes = frame.first_chunk().map_or(0, |length| u32::from_le_bytes(*length) as usize);
        let bytes = self.files.read(file, offset, bytes_max.max(FRAME_BYTES + first_bytes))?;
        // A later record may merely have been cut short by the read. It is judged when it comes first.
        let mut intact = 0;
        while let Some(body) = unframe(&bytes[intact..]) {
            intact += FRAME_BYTES + body.len();
        }
        if intact == 0 {
            return Err(DiskError::Damaged(self.volume, format!("bad checksum in file {file} at {offset}")));
        }
        rest.start = (file, offset + intact as u64);
        Ok(false)
    }

    /// Deletes the files before `file`, oldest first, so that what is left is always unbroken.
    pub fn remove_before(&mut self, file: u64) -> Result<()> {
        while self.lengths.len() > 1 && self.lengths[0].0 < file {
            self.files.remove(self.lengths[0].0)?;
            self.lengths.pop_front();
        }
        Ok(())
    }

    /// The number and length of the file being appended to.
    pub fn current_file(&self) -> (u64, u64) {
        *self.lengths.back().expect("there is always a current file")
    }

    /// The size of the files from `file` on.
    pub fn bytes_from(&self, file: u64) -> u64 {
        self.lengths.iter().filter(|(number, _)| *number >= file).map(|(_, length)| length).sum()
    }

    /// A count that [`Self::durable`] reaches once all that was appended so far is synced.
    pub fn appended(&self) -> u64 {
        self.appended
    }

    pub fn durable(&self) -> u64 {
        self.durable
    }

    /// The action that starts a sync, unless one is under way or none is needed.
    pub fn start_sync(&mut self) -> Option<Action> {
        (self.syncing.is_none() && self.durable < self.appended).then(|| {
            self.syncing = Some(self.appended);
            Action::Sync(self.volume)
        })
    }

    pub fn on_synced(&mut self) {
        self.durable = self.syncing.take().expect("a sync was asked for");
    }
}

/// Returns how many bytes of the file are intact: none if it does not follow on from `previous`.
fn replay_file(
    volume: Volume,
    file: u64,
    bytes: &[u8],
    previous: Option<(u64, u64)>,
    replay: &mut impl FnMut(Place, &[u8]) -> Result<()>,
) -> Result<usize> {
    let Some((version, previous_length)) = unframe(bytes).and_then(<[u8]>::split_first_chunk) else {
        return Ok(0);
    };
    if u32::from_le_bytes(*version) != FORMAT {
        return Err(DiskError::UnknownVersion(volume, u32::from_le_bytes(*version)));
    }
    if previous.is_some_and(|(number, length)| number + 1 != file || previous_length != length.to_le_bytes())
    {
        return Ok(0);
    }
    let mut offset = FRAME_BYTES + version.len() + previous_length.len();
    while let Some(body) = unframe(&bytes[offset..]) {
        replay(Place { file, offset: offset as u32, length: body.len() as u32 }, body)?;
        offset += FRAME_BYTES + body.len();
    }
    Ok(offset)
}

/// The body of the record at the front of `bytes`, if it is whole and its checksum holds.
fn unframe(bytes: &[u8]) -> Option<&[u8]> {
    let (length, rest) = bytes.split_first_chunk()?;
    let (expected, rest) = rest.split_first_chunk()?;
    let length = u32::from_le_bytes(*length);
    rest.get(..length as usize).filter(|body| checksum(length, body) == u32::from_le_bytes(*expected))
}

fn checksum(length: u32, body: &[u8]) -> u32 {
    crc32c::crc32c_append(crc32c::crc32c(&length.to_le_bytes()), body)
}

#[cfg(test)]
#[cfg(feature = "shell")]
mod tests {
    use std::fs;
    use std::path::{Path, PathBuf};

    use super::*;
    use crate::storage::Folder;

    fn open(path: &Path) -> Result<(Records, Vec<u8>)> {
        let mut replayed = Vec::new();
        let files = Box::new(Folder::open(path.into())?);
        let records = Records::open(Volume::Lanes, files, |_, body| {
            replayed.push(body[0]);
            Ok(())
        })?;
        Ok((records, replayed))
    }

    /// Writes records 0, 1 and 2 to one file and 3 to the next, and returns the first file.
    fn write_two_files(path: &Path) -> Result<PathBuf> {
        let (mut records, _) = open(path)?;
        (0..3).try_for_each(|byte| records.append(&[byte; 4]).map(drop))?;
        records.start_file()?;
        records.append(&[3; 4])?;
        Ok(fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path()).min().unwrap())
    }

    #[test]
    fn whatever_byte_is_flipped_or_cut_off_a_prefix_survives_and_the_log_goes_on() -> Result<()> {
        const HEADER_BYTES: usize = FRAME_BYTES + 12;
        const RECORD_BYTES: usize = FRAME_BYTES + 4;
        for (at, is_cut) in (0..HEADER_BYTES + 3 * RECORD_BYTES).flat_map(|at| [(at, false), (at, true)]) {
            let directory = tempfile::tempdir().unwrap();
            let first = write_two_files(directory.path())?;
            let mut bytes = fs::read(&first).unwrap();
            bytes[at] ^= 0x10;
            fs::write(first, if is_cut { &bytes[..at] } else { &bytes }).unwrap();

            let mut expected: Vec<u8> = (0..(at.saturating_sub(HEADER_BYTES) / RECORD_BYTES) as u8).collect();
            let (mut records, replayed) = open(directory.path())?;
            assert_eq!(replayed, expected);
            records.append(&[9])?;
            drop(records);
            expected.push(9);
            assert_eq!(open(directory.path())?.1, expected);
        }
        Ok(())
    }

    #[test]
    fn a_check_finds_any_byte_that_is_flipped_or_cut_off_while_the_log_is_open() -> Result<()> {
        let directory = tempfile::tempdir().unwrap();
        let first = write_two_files(directory.path())?;
        let (records, intact) = (open(directory.path())?.0, fs::read(&first).unwrap());
        let check = |bytes: &[u8]| {
            fs::write(&first, bytes).unwrap();
            let mut unchecked = records.unchecked();
            while !records.check(&mut unchecked, 30)? {}
            Ok::<_, DiskError>(())
        };
        for at in 0..intact.len() {
            let mut flipped = intact.clone();
            flipped[at] ^= 0x10;
            assert!(matches!(check(&flipped), Err(DiskError::Damaged(..))));
            assert!(matches!(check(&intact[..at]), Err(DiskError::Damaged(..))));
        }
        check(&intact)
    }

    #[test]
    fn a_file_from_a_later_release_is_refused_and_left_alone() -> Result<()> {
        let directory = tempfile::tempdir().unwrap();
        let first = write_two_files(directory.path())?;
        let version = 2u32.to_le_bytes();
        let header = [4u32.to_le_bytes(), checksum(4, &version).to_le_bytes(), version].concat();
        fs::write(&first, &header).unwrap();
        assert_eq!(open(directory.path()).err(), Some(DiskError::UnknownVersion(Volume::Lanes, 2)));
        assert_eq!(fs::read(first).unwrap(), header);
        Ok(())
    }
}
