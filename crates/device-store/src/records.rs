//! The journal's records: one batch each, with a number and a checksum.
//!
//! The database says which number it needs next. So a record counts only if it is the very next one, wherever it is found,
//! and nothing is ever erased. Each open starts counting from a random number, so no two *histories* of a device share one.

use std::collections::BTreeMap;
use std::iter;

use seamline_core::Bytes;

/// A record whose number is further on than this is of another history.
pub(super) const RECORDS_MAX: u64 = 1 << 32;
/// A record begins with the length and the checksum of the rest, which is its number and its contents.
const HEADER_BYTES: usize = 8;

/// Some records' contents. Each is known by its distance from some number.
pub(super) type Records = BTreeMap<u64, Bytes>;

/// How far a number is after `first`, unless it is before that or of another history.
pub(super) fn distance(first: u64, number: u64) -> Option<u64> {
    Some(number.wrapping_sub(first)).filter(|distance| *distance < RECORDS_MAX)
}

pub(super) fn encode_onto(bytes: &mut Vec<u8>, number: u64, contents: &[u8]) {
    let start = bytes.len();
    bytes.extend([0; HEADER_BYTES]);
    bytes.extend(number.to_le_bytes());
    bytes.extend(contents);
    let (header, rest) = bytes[start..].split_at_mut(HEADER_BYTES);
    header.copy_from_slice(&header_of(rest));
}

/// Every intact record from number `first` on, wherever it starts: its distance from `first`, and its contents.
pub(super) fn find(source: &Bytes, first: u64) -> impl Iterator<Item = (u64, Bytes)> {
    let record_at = move |offset: usize| {
        // The number comes first, since it rules out nearly every offset without the cost of a checksum.
        let number = source.get(offset + HEADER_BYTES..)?.first_chunk()?;
        let distance = distance(first, u64::from_le_bytes(*number))?;
        let rest = checked(&source[offset..])?;
        Some((offset + HEADER_BYTES + rest.len(), (distance, source.slice_ref(rest.get(number.len()..)?))))
    };
    let mut offset = 0;
    iter::from_fn(move || {
        let record;
        (offset, record) = (offset..source.len()).find_map(record_at)?;
        Some(record)
    })
}

fn header_of(rest: &[u8]) -> [u8; HEADER_BYTES] {
    let length = u32::try_from(rest.len()).expect("a batch is far smaller than 4 GiB");
    let checksum = crc32c::crc32c_append(crc32c::crc32c(&length.to_le_bytes()), rest);
    (u64::from(checksum) << 32 | u64::from(length)).to_le_bytes()
}

/// What follows the header that some bytes begin with, if the two match.
pub(super) fn checked(bytes: &[u8]) -> Option<&[u8]> {
    let (header, rest) = bytes.split_first_chunk::<HEADER_BYTES>()?;
    let rest = rest.get(..u64::from_le_bytes(*header) as u32 as usize)?;
    (*header == header_of(rest)).then_some(rest)
}
