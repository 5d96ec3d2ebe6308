//! A backup as bytes: a line that names the format, and then pieces, in one or more checksummed zstd frames.
//!
//! Nothing that is read from it is used until every checksum has held, and each scope has added up to the
//! digest that its host had.

use std::io::{self, BufRead, BufReader, Read};

use seamline_core::limits::FRAME_BYTES_MAX;
use seamline_core::{FingerprintKey, Format, codec};
use seamline_store::disk::Store;
use serde::de::DeserializeOwned;

use super::contents::{Content, damaged};
use super::{Backup, BackupError, Label, Piece};

/// The first line, which ends with the format's number.
pub(super) const TITLE: &str = "seamline backup, format ";
const FIRST_LINE_BYTES_MAX: u64 = 64;
/// Backups are written with a window of at most 2 MiB. A damaged header could ask for 128.
const WINDOW_BITS_MAX: u32 = 24;

pub(super) struct Reader<R>(zstd::Decoder<'static, BufReader<R>>);

impl<R: Read> Reader<R> {
    pub fn open(file: R) -> Result<(Self, Label), BackupError> {
        let (mut file, mut line) = (BufReader::new(file), Vec::new());
        (&mut file).take(FIRST_LINE_BYTES_MAX).read_until(b'\n', &mut line)?;
        let line = String::from_utf8_lossy(&line);
        let number = line.strip_prefix(TITLE).and_then(|rest| rest.strip_suffix('\n')?.parse::<u32>().ok());
        let number = number.ok_or(BackupError::NoBackup)?;
        let format = Format::try_from(number).map_err(|_| BackupError::OtherFormat(number))?;
        let mut reader = Self(zstd::Decoder::with_buffer(file)?);
        reader.0.window_log_max(WINDOW_BITS_MAX)?;
        let mut label: Label = reader.read()?;
        if format >= Format::V34 {
            label.extent = reader.read()?;
        }
        Ok((reader, label))
    }

    pub fn pieces(mut self) -> impl Iterator<Item = Result<Piece, BackupError>> {
        std::iter::repeat_with(move || self.next())
    }

    /// The next piece. Before it returns the last, it verifies the checksum.
    fn next(&mut self) -> Result<Piece, BackupError> {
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
    /// Loads a backup into an empty store. `open` gives its bytes, each time from the first.
    pub fn read<R: Read>(
        open: impl Fn() -> io::Result<R>,
        key: FingerprintKey,
        store: Box<dyn Store>,
    ) -> Result<Self, BackupError> {
        let (_, label) = Reader::open(open()?)?;
        Self::assemble(&[label], |_| Ok(Reader::open(open()?)?.0.pieces()), key, store)
    }
}
