//! The witness, as a file of its own.
//!
//! It is rewritten in place: less than a sector, so it needs no new space and is not torn by a power cut. If
//! it is unreadable all the same, the device takes itself for a restored copy, which strands units but
//! sells none twice.

use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::path::Path;

use seamline_core::codec;

use super::sqlite::sync_directory_of;
use crate::Witness;

const FORMAT_VERSION: u8 = 1;
/// A version and a witness, padded, and then their checksum.
const BODY_BYTES: usize = 28;

#[derive(Debug)]
pub(super) struct WitnessFile(File);

impl WitnessFile {
    pub fn open(path: &Path) -> io::Result<(Self, Option<Witness>)> {
        let mut file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        sync_directory_of(path)?;
        let mut bytes = Vec::new();
        (&mut file).take(BODY_BYTES as u64 + 4).read_to_end(&mut bytes)?;
        Ok((Self(file), parse(&bytes)))
    }

    pub fn write(&self, witness: Witness) -> io::Result<()> {
        let mut bytes = codec::encode(&(FORMAT_VERSION, witness));
        bytes.resize(BODY_BYTES, 0);
        bytes.extend(crc32c::crc32c(&bytes).to_le_bytes());
        let mut file = &self.0;
        file.rewind()?;
        file.write_all(&bytes)?;
        file.sync_data()
    }
}

fn parse(bytes: &[u8]) -> Option<Witness> {
    let (body, checksum) = bytes.split_at_checked(BODY_BYTES)?;
    let ((version, witness), _): ((u8, Witness), _) = codec::decode_front(body).ok()?;
    (version == FORMAT_VERSION && checksum == crc32c::crc32c(body).to_le_bytes()).then_some(witness)
}
