//! An append-only log of checksummed records, in numbered files.
//!
//! Recovery cuts off a torn tail, which costs nothing that was synced. Damage further back is left where it is, as a
//! *gap*, and every intact record after it is replayed too: it may be the last copy. The log's user is told where
//! records are missing, and judges what it can make of those that follow.

mod frame;
mod survey;
#[cfg(test)]
#[cfg(feature = "rocksdb")]
mod tests;

use std::collections::VecDeque;
use std::ops::Range;

pub use frame::Spot;
use seamline_core::fail_point;

use self::frame::{FRAME_BYTES, Found, HEADER_BYTES};
use self::survey::Survey;
use crate::disk::{DiskError, Files, Result, Volume};

/// Where a record is. Later records have greater places.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place {
    pub file: u64,
    offset: u32,
    length: u32,
}

impl Place {
    /// Where the record begins.
    pub fn spot(self) -> Spot {
        (self.file, self.offset.into())
    }

    /// Whether the record is the first of its file.
    pub fn opens_file(self) -> bool {
        self.offset as usize == HEADER_BYTES
    }
}

/// An intact record that a start has found.
pub struct Replayed<'a> {
    pub place: Place,
    pub body: &'a [u8],
    /// Whether records may be missing just before it.
    pub is_after_loss: bool,
}

/// A stretch of the log that is still to be checked.
pub struct Unchecked(Range<Spot>);

pub struct Records {
    volume: Volume,
    files: Box<dyn Files>,
    /// The number and length of each file, oldest first.
    lengths: VecDeque<(u64, u64)>,
    /// The damage that the start found.
    gaps: Vec<Range<Spot>>,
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
        mut replay: impl FnMut(Replayed) -> Result<()>,
    ) -> Result<Self> {
        let mut survey = Survey::default();
        for file in files.list()? {
            survey.read_file((volume, file), &files.read(file, 0, usize::MAX)?, &mut replay)?;
        }
        let Survey { mut lengths, mut gaps, intact_until, ends_damaged, .. } = survey;
        if !ends_damaged && gaps.last().is_some_and(|gap| gap.start >= intact_until) {
            tracing::warn!(%volume, ?intact_until, "cutting off the log's torn tail");
            gaps.retain(|gap| gap.start < intact_until);
            while let Some((file, _)) = lengths.pop_if(|(file, _)| *file > intact_until.0) {
                files.remove(file)?;
            }
            if let Some(last) = lengths.last_mut() {
                *last = intact_until;
                files.truncate(last.0, last.1)?;
            }
        }
        let lengths = lengths.into();
        let mut records = Self { volume, files, lengths, gaps, appended: 0, durable: 0, syncing: None };
        if records.lengths.is_empty() || ends_damaged {
            records.start_file()?;
        }
        Ok(records)
    }

    /// Where each gap that the start found begins.
    pub fn gaps(&self) -> impl Iterator<Item = Spot> + '_ {
        self.gaps.iter().map(|gap| gap.start)
    }

    /// The error that describes damage at some spot.
    pub fn damage_at(&self, (file, offset): Spot) -> DiskError {
        DiskError::Damaged(self.volume, format!("bad checksum in file {file} at {offset}"))
    }

    /// Goes on in a new file, and returns its number.
    pub fn start_file(&mut self) -> Result<u64> {
        let (file, previous_length) =
            self.lengths.back().map_or((1, 0), |&(file, length)| (file + 1, length));
        self.files.create(file)?;
        self.lengths.push_back((file, 0));
        self.write(&frame::header(previous_length))?;
        Ok(file)
    }

    pub fn append(&mut self, body: &[u8]) -> Result<Place> {
        let (file, offset) = self.current_file();
        self.write(&frame::record((file, offset), body))?;
        let offset = u32::try_from(offset).expect("files are far smaller than 4 GiB");
        Ok(Place { file, offset, length: body.len() as u32 })
    }

    fn write(&mut self, bytes: &[u8]) -> Result<()> {
        let (file, length) = self.lengths.back_mut().expect("there is always a current file");
        self.files.append(*file, bytes)?;
        *length += bytes.len() as u64;
        self.appended += 1;
        Ok(())
    }

    pub fn read(&self, place: Place) -> Result<Vec<u8>> {
        let spot = place.spot();
        let mut bytes = self.files.read(spot.0, spot.1, FRAME_BYTES + place.length as usize)?;
        if !matches!(frame::read_record(spot, &bytes), Found::Intact(body) if body.len() == place.length as usize)
        {
            return Err(self.damage_at(spot));
        }
        bytes.drain(..FRAME_BYTES);
        Ok(bytes)
    }

    pub fn unchecked(&self) -> Unchecked {
        Unchecked((0, 0)..self.current_file())
    }

    /// Verifies about `bytes_max` of a stretch, and shortens it. Returns whether nothing was left of it.
    pub fn check(&self, Unchecked(rest): &mut Unchecked, bytes_max: usize) -> Result<bool> {
        let next = self.lengths.iter().find(|&&(file, length)| length > 0 && (file, length) > rest.start);
        let next = next.map(|&(file, _)| rest.start.max((file, 0))).filter(|next| rest.contains(next));
        let Some((file, offset)) = next else { return Ok(true) };
        if let Some(gap) = self.gaps.iter().find(|gap| gap.contains(&(file, offset))) {
            rest.start = gap.end;
            return Ok(false);
        }
        let first_bytes = FRAME_BYTES + frame::body_bytes(&self.files.read(file, offset, FRAME_BYTES)?);
        let bytes = self.files.read(file, offset, bytes_max.max(first_bytes))?;
        let mut intact = if offset == 0 && frame::read_header(&bytes).is_some() { HEADER_BYTES } else { 0 };
        // A later record may merely have been cut short by the read. It is judged when it comes first.
        while let Found::Intact(body) = frame::read_record((file, offset + intact as u64), &bytes[intact..]) {
            intact += FRAME_BYTES + body.len();
        }
        if intact == 0 {
            return Err(self.damage_at((file, offset)));
        }
        rest.start = (file, offset + intact as u64);
        Ok(false)
    }

    /// Begins to delete the files before `file`. The oldest goes last, so that a crash cannot leave the log beginning between them.
    ///
    /// It would wait for the disk while the log [is removing](Self::is_removing) others.
    pub fn remove_before(&mut self, file: u64) -> Result<()> {
        let count = self.lengths.partition_point(|&(number, _)| number < file).min(self.lengths.len() - 1);
        if count == 0 {
            return Ok(());
        }
        let mut numbers = self.lengths.drain(..count).rev().map(|(number, _)| number);
        if fail_point!("log-waits-for-deletions") {
            return numbers.try_for_each(|number| self.files.remove(number));
        }
        self.files.discard(numbers.collect())
    }

    /// Whether a restart could still find some of the files that were to be removed.
    pub fn is_removing(&mut self) -> Result<bool> {
        self.files.is_discarding()
    }

    pub fn oldest_file(&self) -> u64 {
        self.lengths[0].0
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

    /// The volume to sync, unless a sync is under way or none is needed.
    pub fn start_sync(&mut self) -> Option<Volume> {
        (self.syncing.is_none() && self.durable < self.appended).then(|| {
            self.syncing = Some(self.appended);
            self.volume
        })
    }

    pub fn on_synced(&mut self) {
        self.durable = self.syncing.take().expect("a sync was asked for");
    }
}
