//! A backup's file: a line that names the format, and then one checksummed zstd stream of pieces.
//!
//! It is written under another name and renamed when whole. Nothing that is read from it is used until the stream's
//! checksum has held, and each scope has added up to the digest that its host had.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufReader, Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use seamline_core::{Group, Position, Scope, ServerId, Topology, codec};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::disk::DiskError;
use crate::state::{Digest, Entries};

const FORMAT: &[u8] = b"seamline backup, format 1\n";
const OWNER_ONLY: u32 = 0o600;

/// Why a backup could not be taken or restored.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message is its variant's documentation")]
pub enum BackupError {
    #[error("no host of scope {0} is serving: start one, and try again")]
    NoHost(Scope),
    #[error("server {0} failed the backup ({1}): try again")]
    Interrupted(ServerId, String),
    #[error("this is no backup, or is one in a format that this release cannot read")]
    UnknownFormat,
    #[error("the backup is damaged or cut short ({0}): use another")]
    Damaged(String),
    #[error("the configuration must have the backup's root, and all its scopes: {0} is not as it was")]
    MissingScope(Scope),
    #[error(transparent)]
    Disk(#[from] DiskError),
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// What a backup is of.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Label {
    /// The cut.
    pub cut: Position,
    /// The cluster as it then was.
    pub topology: Topology,
    pub(super) digests: BTreeMap<Scope, Digest>,
}

/// What follows the label. Each scope's rows come before any of its groups.
#[derive(Serialize, Deserialize)]
pub(super) enum Piece {
    Rows(Scope, Entries),
    Groups(Scope, Vec<Group>),
    End,
}

pub(super) struct Writer {
    stream: zstd::Encoder<'static, File>,
    draft: PathBuf,
    path: PathBuf,
}

pub(super) struct Reader(zstd::Decoder<'static, BufReader<File>>);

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

    pub fn finish(mut self) -> io::Result<()> {
        self.write(&Piece::End)?;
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
        let piece = self.read()?;
        if matches!(piece, Piece::End) && self.0.read(&mut [0]).map_err(damaged)? > 0 {
            return Err(damaged("it goes on after its end"));
        }
        Ok(piece)
    }

    fn read<T: DeserializeOwned>(&mut self) -> Result<T, BackupError> {
        let (mut length, mut bytes) = ([0; 8], Vec::new());
        self.0.read_exact(&mut length).map_err(damaged)?;
        (&mut self.0).take(u64::from_le_bytes(length)).read_to_end(&mut bytes).map_err(damaged)?;
        codec::decode(&bytes).map_err(damaged)
    }
}

pub(super) fn damaged(reason: impl ToString) -> BackupError {
    BackupError::Damaged(reason.to_string())
}
