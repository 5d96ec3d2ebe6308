//! [`Files`] as a folder of real ones.
//!
//! The state machine's thread appends, and another syncs. They share only the list of files that have
//! unsynced bytes. An append puts its file on the list after writing, and a sync empties the list before
//! syncing, so a sync covers every append that returned before it was asked for.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::mem;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};

use super::{Syncer, create_directory, failed_at};
use crate::disk::{Files, Result};

const EXTENSION: &str = ".log";

pub(crate) struct Folder {
    path: PathBuf,
    /// The file last appended to. Most reads are of it too, and the rest can afford to open theirs.
    current: Option<(u64, Arc<File>)>,
    unsynced: Unsynced,
}

#[derive(Clone, Default)]
struct Unsynced(Arc<Mutex<BTreeMap<u64, Arc<File>>>>);

impl Unsynced {
    fn lock(&self) -> MutexGuard<'_, BTreeMap<u64, Arc<File>>> {
        self.0.lock().expect("nothing panics while it holds the list")
    }
}

impl Folder {
    /// Opens a folder, and makes sure that whatever can be read from it is on the disk.
    pub fn open(path: PathBuf) -> Result<Self> {
        create_directory(&path).map_err(failed_at(&path))?;
        let folder = Self { path, current: None, unsynced: Unsynced::default() };
        for number in folder.list()? {
            let path = folder.path_of(number);
            File::open(&path).and_then(|file| settle(&file)).map_err(failed_at(&path))?;
        }
        folder.sync_names()?;
        Ok(folder)
    }

    pub fn syncer(&self) -> Syncer {
        let (path, unsynced) = (self.path.clone(), self.unsynced.clone());
        Box::new(move || {
            let files = mem::take(&mut *unsynced.lock());
            files.values().try_for_each(|file| file.sync_data()).map_err(failed_at(&path))
        })
    }

    fn path_of(&self, number: u64) -> PathBuf {
        self.path.join(format!("{number:010}{EXTENSION}"))
    }

    fn sync_names(&self) -> Result<()> {
        File::open(&self.path).and_then(|folder| folder.sync_all()).map_err(failed_at(&self.path))
    }

    fn current_if(&self, number: u64) -> Option<&Arc<File>> {
        self.current.as_ref().filter(|(current, _)| *current == number).map(|(_, file)| file)
    }

    fn try_append(&mut self, number: u64, bytes: &[u8]) -> io::Result<()> {
        let file = match self.current_if(number) {
            Some(file) => file.clone(),
            None => Arc::new(File::options().read(true).append(true).open(self.path_of(number))?),
        };
        (&*file).write_all(bytes)?;
        self.unsynced.lock().insert(number, file.clone());
        self.current = Some((number, file));
        Ok(())
    }

    fn try_read(&self, number: u64, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let opened;
        let file = match self.current_if(number) {
            Some(file) => &**file,
            None => {
                opened = File::open(self.path_of(number))?;
                &opened
            }
        };
        let available = file.metadata()?.len().saturating_sub(offset);
        let mut bytes = vec![0; length.min(usize::try_from(available).unwrap_or(usize::MAX))];
        file.read_exact_at(&mut bytes, offset)?;
        Ok(bytes)
    }
}

impl Files for Folder {
    fn list(&self) -> Result<Vec<u64>> {
        let mut numbers = Vec::new();
        for entry in fs::read_dir(&self.path).map_err(failed_at(&self.path))? {
            let name = entry.map_err(failed_at(&self.path))?.file_name();
            numbers.extend(name.to_str().and_then(|name| name.strip_suffix(EXTENSION)?.parse::<u64>().ok()));
        }
        numbers.sort_unstable();
        Ok(numbers)
    }

    fn create(&mut self, file: u64) -> Result<()> {
        let path = self.path_of(file);
        File::create(&path).map_err(failed_at(&path))?;
        self.sync_names()
    }

    fn append(&mut self, file: u64, bytes: &[u8]) -> Result<()> {
        self.try_append(file, bytes).map_err(failed_at(&self.path))
    }

    fn read(&self, file: u64, offset: u64, length: usize) -> Result<Vec<u8>> {
        self.try_read(file, offset, length).map_err(failed_at(&self.path))
    }

    fn truncate(&mut self, file: u64, length: u64) -> Result<()> {
        let path = self.path_of(file);
        let shorten = |file: File| file.set_len(length).and_then(|()| file.sync_all());
        File::options().write(true).open(&path).and_then(shorten).map_err(failed_at(&path))
    }

    fn remove(&mut self, file: u64) -> Result<()> {
        self.current.take_if(|(current, _)| *current == file);
        let path = self.path_of(file);
        fs::remove_file(&path).map_err(failed_at(&path))?;
        self.sync_names()
    }
}

/// Syncs what an earlier process wrote. If that one stopped because a sync failed, Linux still has the bytes
/// in its cache, marked clean, and this sync succeeds without them. So the cache is dropped too.
fn settle(file: &File) -> io::Result<()> {
    file.sync_data()?;
    #[cfg(target_os = "linux")]
    nix::fcntl::posix_fadvise(file, 0, 0, nix::fcntl::PosixFadviseAdvice::POSIX_FADV_DONTNEED)?;
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn files_keep_what_was_done_to_them_across_a_reopening() -> Result<()> {
        let directory = tempfile::tempdir().unwrap();
        let mut folder = Folder::open(directory.path().join("log"))?;
        for file in [9, 10, 11] {
            folder.create(file)?;
            folder.append(file, b"torn tail")?;
        }
        folder.remove(9)?;
        folder.truncate(11, 4)?;
        folder.append(11, b" and mended")?;
        folder.syncer()()?;

        let folder = Folder::open(directory.path().join("log"))?;
        assert_eq!(folder.list()?, [10, 11]);
        assert_eq!(folder.read(11, 0, usize::MAX)?, b"torn and mended");
        assert_eq!(folder.read(10, 5, 2)?, b"ta");
        assert_eq!(folder.read(10, 50, 2)?, b"");
        Ok(())
    }
}
