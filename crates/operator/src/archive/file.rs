//! An archive's file: a title, and then one zstd frame with a checksum, which holds a [`Label`] and the lots.
//!
//! Each of those has its length in front, and an empty lot ends the file. A file gets its name only once it is whole and
//! durable, and never takes the place of another archive.

use std::fs::File;
use std::io::{BufReader, Read, Seek, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use seamline_core::{Incarnation, codec};
use seamline_device::{Entry, Row, Scope};
use seamline_output::OutputFile;
use seamline_tickets::Roster;
use seamline_tickets::archive::{Archive, is_beyond_format_35};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// Its number is that of the file's layout.
const TITLE: &[u8; 19] = b"Seamline archive 1\n";
/// The same layout, with payments that a command of format 35 would add up wrongly. That command refuses this title.
const TITLE_BEYOND_35: &[u8; 19] = b"Seamline archive 2\n";

/// What a file is an archive of.
#[derive(Serialize, Deserialize)]
pub struct Label {
    pub cluster: String,
    pub incarnation: Incarnation,
    pub archive: Archive,
    /// The tag and the name of each of the site's devices.
    pub tills: Vec<(String, String)>,
}

pub struct Writer {
    encoder: zstd::Encoder<'static, OutputFile>,
    is_beyond_format_35: bool,
}

pub struct Reader {
    pub label: Label,
    path: PathBuf,
    decoder: zstd::Decoder<'static, BufReader<File>>,
}

impl Label {
    pub fn roster(&self) -> Roster {
        let mut roster = Roster::default();
        self.tills.iter().cloned().for_each(|(tag, name)| roster.add(tag, name));
        roster
    }
}

impl Writer {
    /// It replaces only the same archive, as when somebody is erased from that.
    pub fn create(path: &Path, label: &Label) -> Result<Self> {
        let mut draft = OutputFile::create(path, |earlier| {
            let is_same = Reader::open(earlier)?.label.archive.id == label.archive.id;
            ensure!(is_same, "another run has written that archive meanwhile: run this again");
            Ok(())
        })?;
        draft.write_all(TITLE)?;
        let encoder = zstd::Encoder::new(draft, zstd::DEFAULT_COMPRESSION_LEVEL)?;
        let mut writer = Self { encoder, is_beyond_format_35: false };
        writer.encoder.include_checksum(true)?;
        writer.write(label).map(|()| writer)
    }

    pub fn add_lot(&mut self, lot: &[Entry]) -> Result<()> {
        self.is_beyond_format_35 |= lot.iter().any(is_beyond_format_35);
        self.write(&Vec::from_iter(lot.iter().map(|Entry { scope, key, row }| (scope, key, row))))
    }

    pub fn finish(mut self) -> Result<()> {
        self.add_lot(&[])?;
        let mut draft = self.encoder.finish()?;
        if self.is_beyond_format_35 {
            draft.rewind()?;
            draft.write_all(TITLE_BEYOND_35)?;
        }
        Ok(draft.finish()?)
    }

    fn write(&mut self, record: &impl Serialize) -> Result<()> {
        let bytes = codec::encode(record);
        self.encoder.write_all(&u32::try_from(bytes.len())?.to_le_bytes())?;
        Ok(self.encoder.write_all(&bytes)?)
    }
}

/// Syncs a file and its name. A run may have been killed before it had, or the file may be a fresh copy.
pub fn make_durable(path: &Path) -> Result<()> {
    ensure!(path.is_file(), "{} is not a regular file: name one", path.display());
    File::open(path)?.sync_all()?;
    Ok(seamline_output::sync_name(path)?)
}

impl Reader {
    pub fn open(path: &Path) -> Result<Self> {
        let (mut file, mut title) =
            (File::open(path).with_context(|| format!("cannot read {}", path.display()))?, *TITLE);
        let is_archive = file.read_exact(&mut title).is_ok() && [TITLE, TITLE_BEYOND_35].contains(&&title);
        ensure!(is_archive, "{} is not an archive that this release can read", path.display());
        let mut decoder = zstd::Decoder::new(file)?;
        Ok(Self { label: read(&mut decoder).with_context(|| damaged(path))?, path: path.to_owned(), decoder })
    }

    /// The next lot's rows. Only the end, which is none, shows that the file is intact.
    pub fn next_lot(&mut self) -> Result<Option<Vec<Entry>>> {
        let rows: Vec<(Scope, String, Row)> = read(&mut self.decoder).with_context(|| damaged(&self.path))?;
        if rows.is_empty() {
            ensure!(self.decoder.read(&mut [0]).is_ok_and(|bytes| bytes == 0), damaged(&self.path));
            return Ok(None);
        }
        Ok(Some(rows.into_iter().map(|(scope, key, row)| Entry { scope, key, row }).collect()))
    }
}

fn read<T: DeserializeOwned>(source: &mut impl Read) -> Result<T> {
    let (mut length, mut bytes) = ([0; size_of::<u32>()], Vec::new());
    source.read_exact(&mut length)?;
    source.take(u32::from_le_bytes(length).into()).read_to_end(&mut bytes)?;
    Ok(codec::decode(&bytes)?)
}

fn damaged(path: &Path) -> String {
    format!("{} is damaged, or was cut short", path.display())
}
