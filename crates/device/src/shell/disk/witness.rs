//! The witness, as a file of its own, which also saves a sale its second sync.
//!
//! The witness must never be durable before the records that it vouches for. Syncing the journal and then the witness
//! would see to that. Instead each witness is appended here in one frame *with* the journal's unsynced records, and
//! only this file is synced. After a power cut, it supplies the records that the journal lost.
//!
//! When the file is full the journal is synced after all, and the file starts over with a head: a bare witness. That
//! is less than a sector, so it needs no new space and is not torn. If it is unreadable all the same, the device takes
//! itself for a restored copy, which strands units but sells none twice. Frames are salted with their head, so those
//! from before it are not read.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;

use seamline_core::{Bytes, codec};

use super::journal::{frames, header_of};
use super::open_private;
use crate::Witness;

const FORMAT_VERSION: u8 = 1;
/// A head is a version and a witness, padded to this size, and then their checksum.
const HEAD_BODY_BYTES: usize = 28;
const HEAD_BYTES: usize = HEAD_BODY_BYTES + size_of::<u32>();
const FILE_BYTES_MAX: usize = 64 << 10;
/// More than this is cheaper to sync where it is.
pub(super) const TAIL_BYTES_MAX: usize = 16 << 10;

#[derive(Debug)]
pub(super) struct WitnessFile {
    file: File,
    /// Where the next frame goes, and its salt. None until this run has written a head, and after a failure.
    end: Option<(usize, u32)>,
}

/// What a witness file says.
#[derive(Debug, Default)]
pub(super) struct Testimony {
    pub witness: Option<Witness>,
    /// Journal records, framed as they are there.
    pub records: Bytes,
}

impl WitnessFile {
    pub fn open(path: &Path) -> io::Result<(Self, Testimony)> {
        let (file, mut bytes) = (open_private(path)?, Vec::new());
        (&file).take(FILE_BYTES_MAX as u64).read_to_end(&mut bytes)?;
        // In one piece and at its full size, so that a sync has only its own page to write. It works without, too.
        file.write_all_at(&vec![0; FILE_BYTES_MAX - bytes.len()], bytes.len() as u64).ok();
        // A killed run's last word may not be on the disk yet. If a power cut took it back after this run had
        // inherited it, the device would take itself for a restored copy.
        file.sync_data().ok();
        Ok((Self { file, end: None }, parse(&bytes).unwrap_or_default()))
    }

    /// Makes a witness durable together with some records. If it cannot, the file must start over.
    pub fn append(&mut self, witness: Witness, records: &[u8]) -> bool {
        let Some((end, salt)) = self.end.take() else { return false };
        let body = [&codec::encode(&witness), records].concat();
        let frame = [&header_of(&body, salt), &body[..]].concat();
        if end + frame.len() <= FILE_BYTES_MAX && self.write(&frame, end).is_ok() {
            self.end = Some((end + frame.len(), salt));
        }
        self.end.is_some()
    }

    /// Makes a witness durable, and drops all records. The journal must have been synced.
    pub fn start_over(&mut self, witness: Witness) -> io::Result<()> {
        self.end = None;
        let mut head = codec::encode(&(FORMAT_VERSION, witness));
        head.resize(HEAD_BODY_BYTES, 0);
        let checksum = crc32c::crc32c(&head);
        head.extend(checksum.to_le_bytes());
        self.write(&head, 0)?;
        self.end = Some((HEAD_BYTES, checksum));
        Ok(())
    }

    fn write(&self, bytes: &[u8], offset: usize) -> io::Result<()> {
        self.file.write_all_at(bytes, offset as u64)?;
        self.file.sync_data()
    }
}

fn parse(bytes: &[u8]) -> Option<Testimony> {
    let (head, rest) = bytes.split_at_checked(HEAD_BODY_BYTES)?;
    let (checksum, rest) = rest.split_first_chunk().map(|(sum, rest)| (u32::from_le_bytes(*sum), rest))?;
    let ((version, mut witness), _): ((u8, Witness), _) = codec::decode_front(head).ok()?;
    if version != FORMAT_VERSION || checksum != crc32c::crc32c(head) {
        return None;
    }
    let mut all_records = Vec::new();
    for body in frames(rest, checksum) {
        let records;
        (witness, records) = codec::decode_front(body).ok()?;
        all_records.extend(records);
    }
    Some(Testimony { witness: Some(witness), records: all_records.into() })
}
