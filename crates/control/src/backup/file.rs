//! A backup's file, which holds a [`super::stream`]. It is written under another name and renamed when whole.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use seamline_core::{ServerId, Topology, codec};
use seamline_store::disk::{self, Store};
use seamline_store::storage::{self, Database, Syncer};
use serde::Serialize;

use super::stream::TITLE;
use super::{Backup, BackupError, Label};

const OWNER_ONLY: u32 = 0o600;

pub struct Writer {
    stream: zstd::Encoder<'static, File>,
    draft: PathBuf,
    path: PathBuf,
}

impl Writer {
    pub fn create(path: &Path, label: &Label) -> io::Result<Self> {
        let (path, mut draft) = (std::path::absolute(path)?, path.as_os_str().to_owned());
        draft.push(".partial");
        let mut file =
            File::options().write(true).create(true).truncate(true).mode(OWNER_ONLY).open(&draft)?;
        writeln!(file, "{TITLE}{}", codec::FORMAT)?;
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

impl Backup {
    /// Loads a backup into a scratch directory, which must be empty, and is the caller's to delete.
    pub fn load(path: &Path, scratch: &Path) -> Result<Self, BackupError> {
        Self::read(|| File::open(path), open_store(scratch)?.0)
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
    use crate::backup::contents::Content;
    use crate::backup::{Piece, genesis};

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
            revoked: Default::default(),
            stock_scopes: Default::default(),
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
