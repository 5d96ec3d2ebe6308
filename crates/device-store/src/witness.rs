//! The witness, as a file of its own, which also saves a sale its second sync.
//!
//! The witness must never be durable before the records that it vouches for. Syncing the journal and then the witness
//! would see to that. Instead each witness is appended here in one frame *with* the journal's unsynced records, and
//! only this file is synced. After a power cut, it supplies the records that the journal lost.
//!
//! When the file is full the journal is synced after all, and the file starts over with a head: a bare witness. That
//! is less than a sector, so it needs no new space and is not torn. Frames are salted with their head, so those from
//! before it are not read.
//!
//! Damage must never read as an older witness, which would vouch for a database that lacks the latest sales. So every
//! write ends with an empty frame, which the next one overwrites, and frames that do not lead to it give no witness at
//! all. The device then takes itself for a restored copy, which strands units but sells none twice. A write that a
//! power cut tears may cost the same, since it looks just like a damaged one.
//!
//! The head also has a *fingerprint* of the file itself, which no copy of the file shares. That gives away a witness
//! that was backed up together with its database.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use seamline_core::{Bytes, RunId, codec};
use serde::{Deserialize, Serialize};

use super::journal::{HEADER_BYTES, frames, header_of};
use super::open_private;

const FORMAT_VERSION: u8 = 2;
/// A head is a version, a witness and a fingerprint, padded to this size, and then their checksum.
const HEAD_BODY_BYTES: usize = 28;
const HEAD_BYTES: usize = HEAD_BODY_BYTES + size_of::<u32>();
const FILE_BYTES_MAX: usize = 64 << 10;
/// More than this is cheaper to sync where it is.
pub(super) const TAIL_BYTES_MAX: usize = 16 << 10;

/// How far a device is known to have come. It must be kept where a backup of the database doesn't reach.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Witness {
    /// The device's latest run.
    pub run: RunId,
    /// How many groups that run has committed which a restore must not forget.
    pub groups: u64,
}

#[derive(Debug)]
pub(super) struct WitnessFile {
    file: File,
    fingerprint: u32,
    /// Where the next frame goes, and its salt. None until this run has written a head, and after a failure.
    end: Option<(usize, u32)>,
}

/// What a witness file says.
#[derive(Debug, Default)]
pub(super) struct Testimony {
    pub witness: Option<Witness>,
    /// That of the file in which it was written.
    fingerprint: u32,
    /// Journal records, framed as they are there.
    pub records: Bytes,
}

impl WitnessFile {
    pub fn open(path: &Path) -> io::Result<(Self, Testimony)> {
        let (file, mut bytes) = (open_private(path)?, Vec::new());
        // A killed run's last word may not be on the disk yet. If a power cut took it back after this run had
        // inherited it, the device would take itself for a restored copy.
        file.sync_data()?;
        (&file).take(FILE_BYTES_MAX as u64).read_to_end(&mut bytes)?;
        // In one piece and at its full size, so that a sync has only its own page to write. It works without, too.
        file.write_all_at(&vec![0; FILE_BYTES_MAX - bytes.len()], bytes.len() as u64).ok();
        let metadata = file.metadata()?;
        let fingerprint = crc32c::crc32c(&codec::encode(&(metadata.ino(), metadata.created().ok())));
        Ok((Self { file, fingerprint, end: None }, Testimony::parse(&bytes)))
    }

    /// Whether a testimony was written in this very file, and not copied into it.
    pub fn is_origin_of(&self, testimony: &Testimony) -> bool {
        self.fingerprint == testimony.fingerprint
    }

    /// Makes a witness durable together with some records. If it cannot, the file must start over.
    pub fn append(&mut self, witness: Witness, records: &[u8]) -> bool {
        let Some((end, salt)) = self.end.take() else { return false };
        let body = [&codec::encode(&witness), records].concat();
        let frame = [&header_of(&body, salt), &body[..]].concat();
        end + frame.len() + HEADER_BYTES <= FILE_BYTES_MAX && self.write(&frame, end, salt).is_ok()
    }

    /// Makes a witness durable, and drops all records. The journal must have been synced.
    pub fn start_over(&mut self, witness: Witness) -> io::Result<()> {
        self.end = None;
        let mut head = codec::encode(&(FORMAT_VERSION, witness, self.fingerprint));
        head.resize(HEAD_BODY_BYTES, 0);
        let checksum = crc32c::crc32c(&head);
        head.extend(checksum.to_le_bytes());
        self.write(&head, 0, checksum)
    }

    /// Makes some bytes the last in the file.
    fn write(&mut self, bytes: &[u8], offset: usize, salt: u32) -> io::Result<()> {
        self.file.write_all_at(&[bytes, &header_of(&[], salt)].concat(), offset as u64)?;
        self.file.sync_data()?;
        self.end = Some((offset + bytes.len(), salt));
        Ok(())
    }
}

impl Testimony {
    /// A damaged file has no witness, but the records before the damage are still good.
    pub fn parse(bytes: &[u8]) -> Self {
        let Some((mut latest, fingerprint, salt)) = parse_head(bytes) else { return Self::default() };
        let mut records = Vec::new();
        for body in frames(&bytes[HEAD_BYTES..], salt) {
            if body.is_empty() {
                return Self { witness: Some(latest), fingerprint, records: records.into() };
            }
            let Ok((witness, tail)) = codec::decode_front(body) else { break };
            latest = witness;
            records.extend(tail);
        }
        Self { witness: None, fingerprint, records: records.into() }
    }
}

/// The head's witness and fingerprint, and the salt of the frames that follow it.
fn parse_head(bytes: &[u8]) -> Option<(Witness, u32, u32)> {
    let (head, rest) = bytes.split_at_checked(HEAD_BODY_BYTES)?;
    let checksum = u32::from_le_bytes(*rest.first_chunk()?);
    let ((version, witness, fingerprint), _): ((u8, Witness, u32), _) = codec::decode_front(head).ok()?;
    (version == FORMAT_VERSION && checksum == crc32c::crc32c(head)).then_some((
        witness,
        fingerprint,
        checksum,
    ))
}
