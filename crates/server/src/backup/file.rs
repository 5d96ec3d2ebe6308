//! A backup's file: a line that names the format, and then one checksummed zstd stream of pieces.
//!
//! It is written under another name and renamed when whole. Nothing that is read from it is used until the stream's
//! checksum has held, and each scope has added up to the digest that its host had.

use std::fs::{self, File};
use std::io::{self, BufReader, Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use seamline_core::limits::FRAME_BYTES_MAX;
use seamline_core::{ServerId, Topology, codec};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::contents::{Content, damaged};
use super::{Backup, BackupError, Label, Piece};
use crate::disk::{self, Store};
use crate::storage::{self, Database, Syncer};

const FORMAT: &[u8] = b"seamline backup, format 1\n";
const OWNER_ONLY: u32 = 0o600;

pub(super) struct Writer {
    stream: zstd::Encoder<'static, File>,
    draft: PathBuf,
    path: PathBuf,
}

struct Reader(zstd::Decoder<'static, BufReader<File>>);

impl Writer {
    pub fn create(path: &Path, label: &Label) -> io::Result<Self> {
        let (path, mut draft) = (std::path::absolute(path)?, path.as_os_str().to_owned());
        draft.push(".partial");
        let mut file =
            File::options().write(true).create(true).truncate(true).mode(OWNER_ONLY).open(&draft)?;
        file.write_all(FORMAT)?;
        let mut stream = zstd::Encoder::new(file, zstd::DEFAULT_COMPRESSION_LEVEL)?;
        stream.include_checksum(true)?;
        let mut writer = Self { stream, draft: draft.into(), path };
        writer.write(label).map(|()| writer)
    }

    pub fn write(&mut self, value: &impl Serialize) -> io::Result<()> {
        let bytes = codec::encode(value);
        self.stream.write_all(&(bytes.len() as u64).to_le_bytes())?;
        self.stream.write_all(&bytes)
    }

    pub fn finish(self) -> io::Result<()> {
        self.stream.finish()?.sync_all()?;
        fs::rename(self.draft, &self.path)?;
        self.path.parent().map_or(Ok(()), |directory| File::open(directory)?.sync_all())
    }
}

impl Reader {
    pub fn open(path: &Path) -> Result<(Self, Label), BackupError> {
        let (mut file, mut format) = (File::open(path)?, Vec::new());
        (&mut file).take(FORMAT.len() as u64).read_to_end(&mut format)?;
        if format != FORMAT {
            return Err(BackupError::UnknownFormat);
        }
        let mut reader = Self(zstd::Decoder::new(file)?);
        reader.read().map(|label| (reader, label))
    }

    /// The next piece. Before it returns the last, it verifies the checksum.
    pub fn next(&mut self) -> Result<Piece, BackupError> {
        let piece: Piece = self.read()?;
        if matches!(piece.0, Content::End) && self.0.read(&mut [0]).map_err(damaged)? > 0 {
            return Err(damaged("it goes on after its end"));
        }
        Ok(piece)
    }

    fn read<T: DeserializeOwned>(&mut self) -> Result<T, BackupError> {
        let (mut length, mut bytes) = ([0; 8], Vec::new());
        self.0.read_exact(&mut length).map_err(damaged)?;
        // A piece came in one frame. Without a limit, a small damaged file could decompress to fill the memory.
        let length = u64::from_le_bytes(length);
        if length > FRAME_BYTES_MAX as u64 {
            return Err(damaged(format!("it claims to have a piece of {length} bytes")));
        }
        (&mut self.0).take(length).read_to_end(&mut bytes).map_err(damaged)?;
        codec::decode(&bytes).map_err(damaged)
    }
}

impl Backup {
    /// Loads a backup into a scratch directory, which must be empty, and is the caller's to delete.
    pub fn load(path: &Path, scratch: &Path) -> Result<Self, BackupError> {
        // Merging takes its input on trust, so the checksum is verified first.
        let (mut reader, _) = Reader::open(path)?;
        while !matches!(reader.next()?.0, Content::End) {}

        let (mut reader, label) = Reader::open(path)?;
        Self::assemble(label, std::iter::repeat_with(|| reader.next()), open_store(scratch)?.0)
    }

    /// Like [`Self::restore_onto`], and makes each server's data directory.
    pub fn restore<P: AsRef<Path>>(
        self,
        topology: &Topology,
        directory_of: impl Fn(ServerId) -> P,
    ) -> Result<u64, BackupError> {
        self.restore_onto(topology, |server| open_store(directory_of(server).as_ref()))
    }
}

fn open_store(directory: &Path) -> disk::Result<(Box<dyn Store>, Syncer)> {
    let database = Database::open(&directory.join(storage::STATE_FOLDER))?;
    let sync = database.syncer();
    Ok((Box::new(database), sync))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use seamline_core::Incarnation;

    use super::*;
    use crate::backup::genesis;

    /// Loads a file with a label of no scopes, and then whatever `write` adds.
    fn reason_for_refusing(write: impl FnOnce(&mut Writer) -> io::Result<()>) -> String {
        let directory = tempfile::tempdir().unwrap();
        let topology = Topology {
            incarnation: Incarnation::FIRST,
            version: 1,
            root: "tour".parse().unwrap(),
            servers: BTreeMap::new(),
            scopes: BTreeMap::new(),
            roles: Default::default(),
        };
        let label = Label { cut: genesis(Incarnation::FIRST), topology, digests: BTreeMap::new() };
        let path = directory.path().join("backup");
        let mut writer = Writer::create(&path, &label).unwrap();
        write(&mut writer).unwrap();
        writer.write(&Piece(Content::End)).unwrap();
        writer.finish().unwrap();
        let Err(BackupError::Damaged(reason)) = Backup::load(&path, directory.path()) else {
            panic!("it is not found damaged");
        };
        reason
    }

    #[test]
    fn a_piece_of_a_scope_that_is_not_on_the_label_is_refused() {
        let scope = "north".parse().unwrap();
        for content in [Content::Rows(scope, Vec::new()), Content::Groups(scope, Vec::new())] {
            assert!(reason_for_refusing(|writer| writer.write(&Piece(content))).contains("not on its label"));
        }
    }

    #[test]
    fn a_piece_that_is_too_long_is_refused_unread() {
        let reason = reason_for_refusing(|writer| writer.stream.write_all(&u64::MAX.to_le_bytes()));
        assert!(reason.contains("claims to have a piece"));
    }
}
