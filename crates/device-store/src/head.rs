//! The bytes of a [witness](super::witness)'s file, and what they testify to.
//!
//! Its first sector, the *head*, has the witness. A power cut leaves either the old head or the new one. The sectors after
//! the head have the [frame](super::sector) that the journal is about to get, and one sync saves both. So no copy of the
//! journal has a sale that the witness does not know of, and a journal that a crash has left behind can be completed.
//!
//! If a sector of that frame is intact and older than the head, the write was torn. Nobody was told of it, so the file
//! testifies to the witness before, which the head has too. Damage never does that: an older witness would vouch for a
//! backup that still has the rights which were sold since.

use std::io;

use seamline_core::{Bytes, codec};
use seamline_platform::fs::FileExt;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::Witness;
use super::format_34::Unsettled;
use super::marker::Mark;
use super::sector::{self, SECTOR_BYTES, SectorFile};

pub(super) const FORMAT_VERSION: u8 = 3;
/// The head has a version, a witness and a fingerprint, padded to this size, and then their checksum.
const BODY_BYTES: usize = 28;
/// After those, format 33 names its journal's latest history.
pub(super) const HISTORY_OFFSET: usize = BODY_BYTES + 4;
/// And then the marker's [`Mark`], padded and checked as the body is. Format 33 has zeros here, and never writes here.
const MARK_OFFSET: usize = HISTORY_OFFSET + 8;
/// Then, in the same way, format 34's [`Unsettled`], or else zeros.
pub(super) const UNSETTLED_OFFSET: usize = MARK_OFFSET + BODY_BYTES + 4;
/// Then its [`Frame`], and the witness before.
pub(super) const FRAME_OFFSET: usize = UNSETTLED_OFFSET + BODY_BYTES + 4;
const PREVIOUS_OFFSET: usize = FRAME_OFFSET + BODY_BYTES + 4;
/// And last, unless an earlier format has used this file, word that none has.
pub(super) const ORIGIN_OFFSET: usize = PREVIOUS_OFFSET + BODY_BYTES + 4;
/// The frame follows the head.
pub(super) const FRAME_SECTOR: usize = 1;

/// What a head says of its frame.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Frame {
    /// Drawn for each write, so that the sectors of two torn writes never make one frame.
    pub id: u32,
    /// The id of the last frame that was written whole.
    pub follows: u32,
    pub sectors: u32,
}

/// What a witness file says.
#[derive(Debug, Default)]
pub(super) struct Testimony {
    pub witness: Option<Witness>,
    /// The records that were saved with it, as far as they can be read.
    pub frame: Bytes,
    pub frame_id: u32,
    /// That of the file in which it was written.
    pub fingerprint: u32,
    pub mark: Option<Mark>,
    pub unsettled: Option<Unsettled>,
    /// Whether it was read from the marker.
    pub is_borne: bool,
    /// It needs no checksum, since a damaged one names no journal.
    pub history: Option<u64>,
}

impl Frame {
    pub fn tag(self) -> u64 {
        u64::from(self.follows) << 32 | u64::from(self.id)
    }

    /// Writes its records to a file, and then its head. The file's next sync saves both.
    pub fn write(self, sectors: &mut SectorFile, head: &[u8], records: &[u8]) -> io::Result<()> {
        if !records.is_empty() {
            // Blanks may replace a damaged part of the last frame, which must not then look torn.
            sectors.blank = Frame { id: 0, ..self }.tag();
            sectors.write(FRAME_SECTOR, self.tag(), records)?;
        }
        sectors.file.write_all_at(head, 0)
    }

    /// The tags of the intact sectors that are in its place in a file, and belong to other frames.
    fn strangers(self, file: &[u8]) -> Vec<u64> {
        let tags = sector::tags(file).skip(FRAME_SECTOR).take(self.sectors as usize).flatten();
        tags.filter(|tag| *tag != self.tag()).collect()
    }

    /// Whether a file shows that the write after this frame's was begun.
    fn is_followed(self, file: &[u8]) -> bool {
        sector::tags(file).skip(FRAME_SECTOR).flatten().any(|tag| tag >> 32 == u64::from(self.id))
    }

    /// Its records in a file, as far as they can be read. None if the frame was torn.
    fn read(self, file: &[u8]) -> Option<Bytes> {
        let strangers = self.strangers(file);
        if strangers.is_empty() {
            let sectors = file.get(FRAME_SECTOR * SECTOR_BYTES..).unwrap_or_default();
            let bytes = sectors.len().min((self.sectors as usize).saturating_mul(SECTOR_BYTES));
            return Some(sector::bodies(&sectors[..bytes]).into());
        }
        // The next frame begins to overwrite this one only when the journal has all of it.
        strangers.iter().any(|tag| tag >> 32 == u64::from(self.id)).then(Bytes::new)
    }
}

impl Testimony {
    /// Whether it was written after the witness that has this mark.
    pub fn follows(&self, mark: Mark) -> bool {
        self.mark.is_some_and(|own| own.number > mark.number)
    }

    /// A new or damaged file says nothing.
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let (version, witness, fingerprint): (u8, Witness, u32) = checked(bytes)?;
        let mark = bytes
            .get(MARK_OFFSET..)
            .and_then(checked)
            .map(|(number, fingerprint)| Mark { number, fingerprint });
        let frame: Frame = bytes.get(FRAME_OFFSET..).and_then(checked).unwrap_or_default();
        // A write that was cut short accounts for a later `ctime`.
        let unsettled = bytes.get(UNSETTLED_OFFSET..).and_then(checked).filter(|_| !frame.is_followed(bytes));
        let (witness, frame_id, frame) = match frame.read(bytes) {
            Some(records) => (Some(witness), frame.id, records),
            None => (checked(&bytes[PREVIOUS_OFFSET..])?, frame.follows, Bytes::new()),
        };
        let testimony = Self { witness, frame, frame_id, fingerprint, mark, unsettled, ..Self::default() };
        (version == FORMAT_VERSION).then_some(testimony)
    }
}

pub(super) fn with_checksum(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = codec::encode(value);
    bytes.resize(BODY_BYTES, 0);
    bytes.extend(crc32c::crc32c(&bytes).to_le_bytes());
    bytes
}

/// The value that some bytes begin with, unless it is damaged.
pub(super) fn checked<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let (body, rest) = bytes.split_at_checked(BODY_BYTES)?;
    let is_intact = u32::from_le_bytes(*rest.first_chunk()?) == crc32c::crc32c(body);
    codec::decode_front(body).ok().filter(|_| is_intact).map(|(value, _)| value)
}
