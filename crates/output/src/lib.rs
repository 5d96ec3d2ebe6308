//! The one way in which a command writes a file, which may be the only copy of what it holds.
//!
//! Bytes go only into a draft that this process has just made, so no file that exists is ever cut short or written over. The
//! draft gets its name once it is whole and synced, and the directory is then synced too. It takes the place of a file only
//! if its writer has judged that very file. A symbolic link is followed, and stays. It needs no more of a file system than a
//! plain rename.

mod draft;
mod swap;

use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind, Seek, SeekFrom, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use tempfile::NamedTempFile;

use self::draft::IfTaken;

/// As many as Linux follows.
const LINKS_MAX: usize = 40;

/// Who may read a file.
#[derive(Debug, Clone, Copy)]
pub enum Readers {
    /// For secrets, and customers' details.
    Owner = 0o600,
    /// Only its owner may write it.
    Anybody = 0o644,
}

/// A file that is being written. Dropping it leaves everything as it was.
pub struct OutputFile {
    draft: NamedTempFile,
    path: PathBuf,
    /// The file that it may replace.
    earlier: Option<Inode>,
}

/// Tells a file from any other that exists.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Inode {
    device: u64,
    number: u64,
}

impl From<&Metadata> for Inode {
    fn from(metadata: &Metadata) -> Self {
        Self { device: metadata.dev(), number: metadata.ino() }
    }
}

impl OutputFile {
    /// Begins a file. If one of that name has any bytes, `judge` must fail unless the new file supersedes it.
    ///
    /// It fails while another process is writing that file, and keeps the others out until it is finished or dropped.
    pub fn create<E: From<io::Error>>(
        path: &Path,
        judge: impl FnOnce(&Path) -> Result<(), E>,
    ) -> Result<Self, E> {
        Self::begin(path, Readers::Owner, IfTaken::Fail, judge)
    }

    fn begin<E: From<io::Error>>(
        path: &Path,
        readers: Readers,
        if_taken: IfTaken,
        judge: impl FnOnce(&Path) -> Result<(), E>,
    ) -> Result<Self, E> {
        if path == Path::new("-") {
            return Err(io::Error::other("this cannot go to standard output: name a file").into());
        }
        if metadata(path)?.is_some_and(|found| !found.is_file()) {
            return Err(io::Error::other("that is not a regular file: name one").into());
        }
        let path = follow_links(path)?;
        let draft = draft::take(&path, readers, if_taken)?;
        let earlier = metadata(&path)?;
        if earlier.as_ref().is_some_and(|earlier| earlier.len() > 0) {
            judge(&path)?;
        }
        Ok(Self { draft, path, earlier: earlier.as_ref().map(Inode::from) })
    }

    /// Syncs what has been written so far.
    pub fn sync(&self) -> io::Result<()> {
        self.draft.as_file().sync_all()
    }

    /// Gives the file its name, durably.
    pub fn finish(self) -> io::Result<()> {
        Self::finish_together(vec![self])
    }

    /// Finishes files that must agree. A failure leaves the earlier ones. A kill may leave some missing, but never a new one
    /// beside an earlier one.
    pub fn finish_together(files: Vec<Self>) -> io::Result<()> {
        for file in &files {
            file.sync()?;
            if metadata(&file.path)?.is_some_and(|found| Some(Inode::from(&found)) != file.earlier) {
                let path = file.path.display();
                return Err(io::Error::other(format!("another program has written {path} meanwhile")));
            }
        }
        swap::all(files)
    }
}

impl Write for OutputFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.draft.as_file_mut().write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Seek for OutputFile {
    fn seek(&mut self, position: SeekFrom) -> io::Result<u64> {
        self.draft.as_file_mut().seek(position)
    }
}

/// Writes a small file whose name is Seamline's own choice, such as one in a cluster's directory, in place of any earlier one.
pub fn write(path: &Path, text: &str, readers: Readers) -> io::Result<()> {
    update(path, readers, || Ok(text.to_owned()))
}

/// The same for a text that is made from the earlier file. No other command writes that from the call of `make` on.
pub fn update<E: From<io::Error>>(
    path: &Path,
    readers: Readers,
    make: impl FnOnce() -> Result<String, E>,
) -> Result<(), E> {
    let mut file = OutputFile::begin(path, readers, IfTaken::Wait, |_| io::Result::Ok(()))?;
    file.write_all(make()?.as_bytes())?;
    Ok(file.finish()?)
}

/// Removes a file durably, if there is one.
pub fn remove(path: &Path) -> io::Result<()> {
    unless_missing(fs::remove_file(path))?;
    sync_name(path)
}

/// Syncs the directory that a file is in.
pub fn sync_name(path: &Path) -> io::Result<()> {
    match File::open(follow_links(path)?.with_file_name("")) {
        // A folder that can be written and not listed cannot be opened.
        #[cfg(any(target_os = "linux", target_os = "android"))]
        Err(error) if error.kind() == ErrorKind::PermissionDenied && path.exists() => {
            Ok(rustix::fs::syncfs(File::open(path)?)?)
        }
        directory => directory?.sync_all(),
    }
}

/// Unlike [`fs::canonicalize`], it also follows a link to a file that has yet to be made.
fn follow_links(path: &Path) -> io::Result<PathBuf> {
    let mut path = std::path::absolute(path)?;
    for _ in 0..LINKS_MAX {
        if !path.is_symlink() {
            return Ok(path);
        }
        path = path.with_file_name("").join(path.read_link()?);
    }
    Err(io::Error::other("too many symbolic links"))
}

fn metadata(path: &Path) -> io::Result<Option<Metadata>> {
    unless_missing(fs::metadata(path))
}

fn unless_missing<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}

#[cfg(test)]
mod tests;
