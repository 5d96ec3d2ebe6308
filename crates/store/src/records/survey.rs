//! Reading a log through at a start, and telling a torn tail from damage.
//!
//! A crash tears only the end of a log: it is cut short, or has zeros where a write never landed. Whatever else is bad
//! was most likely good once.

use std::ops::Range;

use super::frame::{self, FRAME_BYTES, Found, HEADER_BYTES, Spot};
use super::{Place, Replayed};
use crate::disk::{DiskError, Result, Volume};

/// No record ends in so many zeros.
const TORN_ZEROS_MIN: usize = 16;

#[derive(Default)]
pub(super) struct Survey {
    /// The number and length of each file.
    pub lengths: Vec<(u64, u64)>,
    /// The stretches that are not intact, in order. One is empty if it stands for missing bytes.
    pub gaps: Vec<Range<Spot>>,
    /// The end of the last intact header or record.
    pub intact_until: Spot,
    /// Whether anything after that is worse than torn.
    pub ends_damaged: bool,
    /// Whether records may have been lost since the last intact one.
    is_after_loss: bool,
}

impl Survey {
    /// Replays the intact records of the next file.
    pub fn read_file(
        &mut self,
        (volume, file): (Volume, u64),
        bytes: &[u8],
        replay: &mut impl FnMut(Replayed) -> Result<()>,
    ) -> Result<()> {
        self.read_header((volume, file), bytes)?;
        self.lengths.push((file, bytes.len() as u64));
        let read = |offset: usize| frame::read_record((file, offset as u64), &bytes[offset..]);
        let mut offset = HEADER_BYTES;
        while offset < bytes.len() {
            let (end, is_torn) = match read(offset) {
                Found::Intact(body) => {
                    let place = Place { file, offset: offset as u32, length: body.len() as u32 };
                    replay(Replayed { place, body, is_after_loss: std::mem::take(&mut self.is_after_loss) })?;
                    offset += FRAME_BYTES + body.len();
                    self.note_intact((file, offset as u64));
                    continue;
                }
                Found::CutShort => (bytes.len(), true),
                Found::BadBody(size) => (offset + size, is_zeroed(&bytes[offset..])),
                Found::BadFrame => {
                    let next = (offset..bytes.len()).find(|&at| matches!(read(at), Found::Intact(_)));
                    (next.unwrap_or(bytes.len()), is_zeroed(&bytes[offset..]))
                }
            };
            self.note_gap(file, offset..end, is_torn);
            self.is_after_loss = true;
            offset = end;
        }
        Ok(())
    }

    fn read_header(&mut self, (volume, file): (Volume, u64), bytes: &[u8]) -> Result<()> {
        let Some((version, previous_length)) = frame::read_header(bytes) else {
            let is_torn = bytes.len() < HEADER_BYTES || is_zeroed(bytes);
            self.note_gap(file, 0..bytes.len().min(HEADER_BYTES), is_torn);
            // Nothing says now whether the file before it is whole.
            self.is_after_loss |= !self.lengths.is_empty() || bytes.len() < HEADER_BYTES;
            return Ok(());
        };
        if version != frame::VERSION {
            return Err(DiskError::UnknownVersion(volume, version));
        }
        let follows =
            |&(number, length): &(u64, u64)| number + 1 == file && previous_length == length.to_le_bytes();
        if !self.lengths.last().is_none_or(follows) {
            self.note_gap(file, 0..0, false);
            self.is_after_loss = true;
        }
        self.note_intact((file, HEADER_BYTES as u64));
        Ok(())
    }

    fn note_intact(&mut self, until: Spot) {
        self.intact_until = until;
        self.ends_damaged = false;
    }

    fn note_gap(&mut self, file: u64, offsets: Range<usize>, is_torn: bool) {
        self.gaps.push((file, offsets.start as u64)..(file, offsets.end as u64));
        self.ends_damaged |= !is_torn;
    }
}

/// Whether the rest of a file ends as a write that never landed leaves it.
fn is_zeroed(rest: &[u8]) -> bool {
    rest.iter().rev().take(TORN_ZEROS_MIN).all(|&byte| byte == 0)
}
