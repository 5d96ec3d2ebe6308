//! The bytes of a log's files.
//!
//! A file opens with a header, which gives the format version and the length of the file before it, so that a file which
//! lost its tail exactly at a record's end is noticed too. The header's layout is the same in every version.
//!
//! A record is a frame and a body. The frame has the body's length and CRC, and a CRC of those and of where the record
//! is. So a bad body can be stepped over, the record after a bad frame can be searched for in linear time, and a copy of
//! a record in some body is not taken for one.

use crc32c::{crc32c, crc32c_append};

/// The version of this layout.
pub(super) const VERSION: u32 = 33;
pub(super) const HEADER_BYTES: usize = 20;
pub(super) const FRAME_BYTES: usize = 12;

/// A file, and an offset in it.
pub type Spot = (u64, u64);

/// What is at the front of some bytes.
pub(super) enum Found<'a> {
    Intact(&'a [u8]),
    /// The bytes end before the record does.
    CutShort,
    /// A record of this size in all, whose body is bad.
    BadBody(usize),
    BadFrame,
}

pub(super) fn header(previous_length: u64) -> Vec<u8> {
    let body = [&VERSION.to_le_bytes()[..], &previous_length.to_le_bytes()].concat();
    let length = (body.len() as u32).to_le_bytes();
    [&length[..], &crc32c_append(crc32c(&length), &body).to_le_bytes(), &body].concat()
}

/// The version in an intact header, and what follows it there.
pub(super) fn read_header(bytes: &[u8]) -> Option<(u32, &[u8])> {
    let (length, rest) = bytes.split_first_chunk()?;
    let (checksum, rest) = rest.split_first_chunk()?;
    let body = rest.get(..u32::from_le_bytes(*length) as usize)?;
    let (version, rest) = body.split_first_chunk()?;
    let version = u32::from_le_bytes(*version);
    let is_whole = version != VERSION || rest.len() == size_of::<u64>();
    (is_whole && crc32c_append(crc32c(length), body).to_le_bytes() == *checksum).then_some((version, rest))
}

pub(super) fn record(spot: Spot, body: &[u8]) -> Vec<u8> {
    let length = u32::try_from(body.len()).expect("records are far smaller than 4 GiB");
    let facts = [length.to_le_bytes(), crc32c(body).to_le_bytes()];
    [facts.as_flattened(), &seal(spot, facts.as_flattened()), body].concat()
}

pub(super) fn read_record(spot: Spot, bytes: &[u8]) -> Found<'_> {
    let Some((frame, rest)) = bytes.split_first_chunk::<FRAME_BYTES>() else { return Found::CutShort };
    let (facts, found_seal) = frame.split_at(8);
    if found_seal != seal(spot, facts) {
        return Found::BadFrame;
    }
    match rest.get(..body_bytes(frame)) {
        None => Found::CutShort,
        Some(body) if crc32c(body).to_le_bytes() == facts[4..] => Found::Intact(body),
        Some(body) => Found::BadBody(FRAME_BYTES + body.len()),
    }
}

/// The length that a frame gives, unchecked.
pub(super) fn body_bytes(frame: &[u8]) -> usize {
    frame.first_chunk().map_or(0, |length| u32::from_le_bytes(*length) as usize)
}

fn seal((file, offset): Spot, facts: &[u8]) -> [u8; 4] {
    crc32c_append(crc32c([file.to_le_bytes(), offset.to_le_bytes()].as_flattened()), facts).to_le_bytes()
}
