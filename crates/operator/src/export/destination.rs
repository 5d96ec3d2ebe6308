//! Where one table of an export goes: into a stream, or into a file that replaces nothing but an earlier export.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufReader, Read, Write};
use std::os::fd::AsFd;
use std::path::Path;

use anyhow::{Result, ensure};
use seamline_output::{Inode, OutputFile};
use serde::de::IgnoredAny;

use super::table::Table;

/// Every release's tables begin with the same columns. Later ones have more.
const FIRST_COLUMNS: usize = 2;
const HEADER_BYTES_MAX: u64 = 4096;

pub enum Destination {
    /// Standard output, a pipe or the like.
    Stream(File),
    File(OutputFile),
}

impl Destination {
    pub fn open(path: &Path) -> Result<Self> {
        let standard = File::from(io::stdout().as_fd().try_clone_to_owned()?);
        Ok(match path.metadata() {
            _ if path == Path::new("-") => Self::Stream(standard),
            // Such as /dev/stdout, which the shell may have pointed at a file.
            Ok(found) if Inode::from(&found) == Inode::from(&standard.metadata()?) => Self::Stream(standard),
            Ok(found) if !found.is_file() => Self::Stream(File::options().write(true).open(path)?),
            _ => Self::File(OutputFile::create(path, check_is_export)?),
        })
    }

    pub fn into_file(self) -> Option<OutputFile> {
        if let Self::File(file) = self { Some(file) } else { None }
    }
}

impl Write for Destination {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match self {
            Self::Stream(stream) => stream.write(bytes),
            Self::File(file) => file.write(bytes),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn check_is_export(path: &Path) -> Result<()> {
    let mut table = csv::Reader::from_reader(File::open(path)?.take(HEADER_BYTES_MAX));
    let is_csv = table.headers().is_ok_and(|header| {
        let first = Vec::from_iter(header.iter().take(FIRST_COLUMNS));
        [Table::Rows, Table::Orders, Table::Accounts]
            .iter()
            .any(|table| first == table.columns()[..FIRST_COLUMNS])
    });
    let lines = serde_json::Deserializer::from_reader(BufReader::new(File::open(path)?));
    let first: BTreeMap<String, IgnoredAny> =
        lines.into_iter().next().and_then(Result::ok).unwrap_or_default();
    let is_jsonl = [["scope", "key"], ["sale", "state"], ["sale", "ledger"], ["sale", "broken"]]
        .iter()
        .any(|fields| fields.iter().all(|&field| first.contains_key(field)));
    ensure!(is_csv || is_jsonl, "that file is no export, and would be lost: name a new one");
    Ok(())
}
