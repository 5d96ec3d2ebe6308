//! An archive's file: a title, and then one zstd frame with a checksum, which holds a [`Label`] and the lots.
//!
//! Each of those has its length in front, and an empty lot ends the file. A file gets its name only once it is whole and
//! durable, and never takes the place of another archive.

use std::fs::File;
use std::io::{BufReader, Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use seamline_core::{Incarnation, codec};
use seamline_device::{Entry, Row, Scope};
use seamline_tickets::Roster;
use seamline_tickets::archive::Archive;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tempfile::{NamedTempFile, PersistError};

/// Its number is that of the file's layout.
const TITLE: &[u8; 19] = b"Seamline archive 1\n";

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
    path: PathBuf,
    encoder: zstd::Encoder<'static, NamedTempFile>,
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
    pub fn create(path: &Path, label: &Label) -> Result<Self> {
        let path = std::path::absolute(path)?;
        // The draft has customers' details, so a run that follows a kill must find it and take it over.
        let mut name = path.file_name().context("the archive needs a file's name")?.to_owned();
        name.push(".draft");
        let mut builder = tempfile::Builder::new();
        let mut draft = builder.prefix(&name).rand_bytes(0).make_in(path.with_file_name(""), open_draft)?;
        draft.write_all(TITLE)?;
        let mut writer = Self { path, encoder: zstd::Encoder::new(draft, zstd::DEFAULT_COMPRESSION_LEVEL)? };
        writer.encoder.include_checksum(true)?;
        writer.write(label).map(|()| writer)
    }

    pub fn add_lot(&mut self, lot: &[Entry]) -> Result<()> {
        self.write(&Vec::from_iter(lot.iter().map(|Entry { scope, key, row }| (scope, key, row))))
    }

    pub fn finish(self) -> Result<()> {
        self.finish_by(|draft, path| draft.persist_noclobber(path))
    }

    /// For the same archive with somebody erased.
    pub fn replace(self) -> Result<()> {
        self.finish_by(|draft, path| draft.persist(path))
    }

    fn finish_by(mut self, name: fn(NamedTempFile, &Path) -> Result<File, PersistError>) -> Result<()> {
        self.add_lot(&[])?;
        let draft = self.encoder.finish()?;
        draft.as_file().sync_all()?;
        name(draft, &self.path)?;
        make_durable(&self.path)
    }

    fn write(&mut self, record: &impl Serialize) -> Result<()> {
        let bytes = codec::encode(record);
        self.encoder.write_all(&u32::try_from(bytes.len())?.to_le_bytes())?;
        Ok(self.encoder.write_all(&bytes)?)
    }
}

fn open_draft(path: &Path) -> std::io::Result<File> {
    let file = File::options().write(true).create(true).truncate(false).mode(0o600).open(path)?;
    file.try_lock().map_err(|_| std::io::Error::other("another run is writing this archive"))?;
    file.set_len(0).map(|()| file)
}

/// Syncs a file and its name. A run may have been killed before it had, or the file may be a fresh copy.
pub fn make_durable(path: &Path) -> Result<()> {
    File::open(path)?.sync_all()?;
    Ok(File::open(std::path::absolute(path)?.with_file_name(""))?.sync_all()?)
}

impl Reader {
    pub fn open(path: &Path) -> Result<Self> {
        let (mut file, mut title) =
            (File::open(path).with_context(|| format!("cannot read {}", path.display()))?, *TITLE);
        let is_archive = file.read_exact(&mut title).is_ok() && title == *TITLE;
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
