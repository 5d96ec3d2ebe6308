//! Runs of neighbouring records, compressed together. The database keeps these in place of single records.
//!
//! Neighbours share most of their key, their writer, and the shape of their value, so a block is a fraction of their
//! size. And new rows cost the disk about that much wherever they land, where in a B-tree they would cost several pages.
//!
//! Damage must never read as absence: a sale that is missing from the outbox would free its units. So the records have
//! a checksum, and so has each block's [`Span`]. The spans cover all keys, with no gap, so whatever key is looked up,
//! one block must answer for it. If SQLite finds another block or none, the database is damaged.

use itertools::{EitherOrBoth, Itertools};
use seamline_core::codec;
use serde_bytes::Bytes as Blob;

use crate::StorageError;

/// Before compression. Reading one record costs unpacking this much.
#[cfg(not(test))]
const BLOCK_BYTES: usize = 8 << 10;
#[cfg(test)]
const BLOCK_BYTES: usize = 64;
/// LZ4 cannot do better, so a block that claims more is damaged.
const RATIO_MAX: usize = 255;

/// A key and its value.
pub(super) type Pair<'a> = (&'a [u8], &'a [u8]);

/// A block that has been decompressed.
pub(super) struct Block(Vec<u8>);

/// The keys that a block answers for: those from `from` through `last`. None before `first` has a record.
#[derive(Clone, Copy)]
pub(super) struct Span<'a> {
    pub from: &'a [u8],
    pub first: &'a [u8],
    pub last: &'a [u8],
}

/// A block as it is stored, with the first and the last of its keys.
pub(super) struct Packed<'a> {
    pub first: &'a [u8],
    pub last: &'a [u8],
    pub bytes: Vec<u8>,
}

impl Span<'_> {
    pub fn checksum(self) -> u32 {
        let add = |checksum, key: &[u8]| {
            crc32c::crc32c_append(crc32c::crc32c_append(checksum, &(key.len() as u64).to_le_bytes()), key)
        };
        [self.from, self.first, self.last].into_iter().fold(0, add)
    }
}

/// The very next key.
pub(super) fn after(key: &[u8]) -> Vec<u8> {
    [key, &[0]].concat()
}

impl Block {
    pub fn unpack(bytes: &[u8]) -> Result<Self, StorageError> {
        match bytes.split_last_chunk() {
            Some((packed, checksum)) if *checksum == checksum_of(packed) => decompress(packed).map(Self),
            _ => Err(StorageError::Damaged("some records do not match their checksum".into())),
        }
    }

    /// Its records, in key order.
    pub fn pairs(&self) -> Result<Vec<Pair<'_>>, StorageError> {
        Ok(codec::decode(&self.0)?)
    }
}

/// Some records with changes made to them. Both come in key order.
pub(super) fn merge<'a, 'b: 'a>(
    pairs: Vec<Pair<'a>>,
    changes: impl Iterator<Item = (&'b [u8], Option<&'b [u8]>)>,
) -> Vec<Pair<'a>> {
    let merged = pairs.into_iter().merge_join_by(changes, |(key, _), (changed, _)| key.cmp(changed));
    let latest = |either| match either {
        EitherOrBoth::Left(pair) => Some(pair),
        EitherOrBoth::Right((key, value)) | EitherOrBoth::Both(_, (key, value)) => Some(key).zip(value),
    };
    merged.filter_map(latest).collect()
}

/// Packs records into blocks of even size, so that one which has just overflowed does not leave a sliver.
pub(super) fn pack<'a>(mut pairs: &[Pair<'a>]) -> impl Iterator<Item = Packed<'a>> {
    let bytes_of = |(key, value): &Pair| key.len() + value.len();
    let total_bytes: usize = pairs.iter().map(bytes_of).sum();
    let share_bytes = total_bytes.div_ceil(total_bytes.div_ceil(BLOCK_BYTES).max(1));
    std::iter::from_fn(move || {
        let mut bytes = 0;
        let fills = |pair| {
            bytes += bytes_of(pair);
            bytes >= share_bytes
        };
        let run;
        (run, pairs) = pairs.split_at(pairs.iter().position(fills).map_or(pairs.len(), |last| last + 1));
        let blobs: Vec<_> = run.iter().map(|(key, value)| (Blob::new(key), Blob::new(value))).collect();
        let (first, last) = (run.first()?.0, run.last()?.0);
        let mut bytes = compress(&codec::encode(&blobs));
        bytes.extend(checksum_of(&bytes));
        Some(Packed { first, last, bytes })
    })
}

/// SQLite has none, and a flipped bit in a right would sell another's unit.
fn checksum_of(packed: &[u8]) -> [u8; 4] {
    crc32c::crc32c(packed).to_le_bytes()
}

pub(super) fn compress(bytes: &[u8]) -> Vec<u8> {
    lz4_flex::block::compress_prepend_size(bytes)
}

pub(super) fn decompress(bytes: &[u8]) -> Result<Vec<u8>, StorageError> {
    let damaged = || StorageError::Damaged("some records cannot be decompressed".into());
    let (size, compressed) = lz4_flex::block::uncompressed_size(bytes).map_err(|_| damaged())?;
    if size > compressed.len() * RATIO_MAX {
        return Err(damaged());
    }
    lz4_flex::block::decompress(compressed, size).map_err(|_| damaged())
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn damage_is_an_error(at: prop::sample::Index, flipped in 1..=u8::MAX) {
            let mut bytes = pack(&[(b"key/1", b"value"), (b"key/2", b"value")]).next().unwrap().bytes;
            *at.get_mut(&mut bytes) ^= flipped;
            prop_assert!(Block::unpack(&bytes).is_err());
        }
    }
}
