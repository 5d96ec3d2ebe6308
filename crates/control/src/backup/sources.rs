//! Where backups are read from: files, pipes, and standard input, whose name is `-`.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, IsTerminal};
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};

use seamline_store::Digest;

use super::contents::{Content, damaged};
use super::stream::Reader;
use super::{BackupError, Label, Piece};

type Result<T> = std::result::Result<T, BackupError>;

/// One backup, whose label has been read.
pub(super) struct Source<'a> {
    name: &'a Path,
    /// Where it can be read again.
    path: PathBuf,
    /// A pipe can be read only once, so the first reading goes on from the label.
    unread: RefCell<Option<Reader<File>>>,
}

impl<'a> Source<'a> {
    /// With a `spool`, a pipe is first copied to that file, so that it can be read several times.
    pub fn open(name: &'a Path, spool: Option<PathBuf>) -> Result<(Self, Label)> {
        let open = || {
            let (mut file, mut path) = (open_file(name)?, name.to_owned());
            let is_file = name != Path::new("-") && file.metadata()?.is_file();
            if let Some(spool) = spool.filter(|_| !is_file) {
                io::copy(&mut file, &mut File::create_new(&spool)?)?;
                (file, path) = (File::open(&spool)?, spool);
            }
            let (reader, label) = Reader::open(file)?;
            Ok((Self { name, path, unread: Some(reader).into() }, label))
        };
        open().map_err(in_file(name))
    }

    /// Its pieces, from the first.
    pub fn pieces(&self) -> Result<impl Iterator<Item = Result<Piece>>> {
        let reopen = || Ok(Reader::open(File::open(&self.path)?)?.0);
        let reader = self.unread.take().map_or_else(reopen, Ok).map_err(in_file(self.name))?;
        Ok(reader.pieces().map(|piece| piece.map_err(in_file(self.name))))
    }
}

/// Reads a backup to its end, and fails unless every checksum holds and each scope adds up to the digest that its host had.
/// It tells `show` how many bytes of rows it has read, and how many there are.
pub fn verify_backup(name: &Path, show: &dyn Fn(u64, u64)) -> Result<Label> {
    let (source, label) = Source::open(name, None)?;
    let mut digests = BTreeMap::from_iter(label.digests.keys().map(|&scope| (scope, Digest::default())));
    let mut read_bytes = 0;
    let failure = |reason: String| in_file(name)(damaged(reason));
    for piece in source.pieces()? {
        let piece = piece?;
        read_bytes += piece.live_bytes();
        show(read_bytes, label.live_bytes());
        match piece.0 {
            Content::Rows(scope, _) | Content::Groups(scope, _) if !digests.contains_key(&scope) => {
                return Err(failure(format!("scope {scope} is not on its label")));
            }
            Content::Rows(scope, entries) => {
                digests.entry(scope).or_default().add_entries(scope, &entries)?
            }
            Content::Groups(..) | Content::Log(_) | Content::Contacts(_) => {}
            Content::End => break,
        }
    }
    match digests.iter().find(|(scope, digest)| label.digests[scope] != **digest) {
        Some((scope, _)) => Err(failure(format!("scope {scope} does not add up to its digest"))),
        None => Ok(label),
    }
}

fn open_file(name: &Path) -> io::Result<File> {
    if name != Path::new("-") {
        File::open(name)
    } else if io::stdin().is_terminal() {
        Err(io::Error::other("standard input is a terminal: pipe a backup in, or name a file"))
    } else {
        Ok(io::stdin().as_fd().try_clone_to_owned()?.into())
    }
}

fn in_file(path: &Path) -> impl Fn(BackupError) -> BackupError {
    let name = if path == Path::new("-") { Path::new("standard input") } else { path };
    move |error| BackupError::InFile(name.to_owned(), error.into())
}
