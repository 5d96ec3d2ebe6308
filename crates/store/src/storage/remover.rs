//! The thread that deletes a folder's discarded files, so that no part of a server waits for that.
//!
//! Each deletion is durable before the next begins. So a crash leaves the folder as if only the first few had been asked for.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::thread::{self, JoinHandle};

/// Has at most one list of files being deleted.
#[derive(Default)]
pub(super) struct Remover(Option<JoinHandle<io::Result<()>>>);

impl Remover {
    /// Waits for the last list, if that is not done.
    pub fn start(&mut self, folder: PathBuf, files: Vec<PathBuf>) -> io::Result<()> {
        self.finish()?;
        let remove_all = move || files.iter().try_for_each(|file| remove(&folder, file));
        self.0 = Some(thread::Builder::new().name("remove log".into()).spawn(remove_all)?);
        Ok(())
    }

    /// Fails if the last list could not be deleted.
    pub fn is_busy(&mut self) -> io::Result<bool> {
        if self.0.as_ref().is_some_and(|thread| !thread.is_finished()) {
            return Ok(true);
        }
        self.finish().map(|()| false)
    }

    fn finish(&mut self) -> io::Result<()> {
        self.0.take().map_or(Ok(()), |thread| thread.join().expect("removing does not panic"))
    }
}

/// The folder may be opened again at once, and no file must vanish while it is being read.
impl Drop for Remover {
    fn drop(&mut self) {
        self.finish().ok();
    }
}

/// Deletes a file durably.
pub(super) fn remove(folder: &Path, file: &Path) -> io::Result<()> {
    fs::remove_file(file)?;
    sync_names(folder)
}

/// Makes durable which files a folder has.
pub(super) fn sync_names(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()
}
