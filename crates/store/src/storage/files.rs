//! [`Files`] as a folder of real ones.
//!
//! A part's thread appends, and another syncs. Appends gather in a buffer, so that a batch from
//! each of many peers does not cost a system call each. An append puts its file on the list of the unsynced,
//! and a sync empties both the buffer and the list first, so it covers every append that returned before it
//! was asked for. A new file's name is synced in the same way, and old files are deleted by a [thread of their own](super::remover).

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::mem;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;

use super::remover::{Remover, remove, sync_names};
use super::{Syncer, create_private_directory, failed_at};
use crate::disk::{Files, Result};

const EXTENSION: &str = ".log";
const BUFFER_BYTES: usize = 128 << 10;

pub struct Folder {
    path: PathBuf,
    tail: SharedTail,
    remover: Remover,
    /// The older file that was read last. A catch-up reads thousands of records from each.
    last_read: RefCell<Option<(u64, Arc<File>)>>,
}

#[derive(Default)]
struct Tail {
    /// The file last appended to. Most reads are of it too.
    current: Option<(u64, BufWriter<Arc<File>>)>,
    unsynced: Unsynced,
}

#[derive(Default)]
struct Unsynced {
    files: BTreeMap<u64, Arc<File>>,
    has_new_name: bool,
}

impl Unsynced {
    /// Going on in a new file takes three syncs. They are made side by side, so that no receipt waits for three in a row.
    fn sync(&self, folder: &Path) -> io::Result<()> {
        if !self.has_new_name {
            return self.files.values().try_for_each(|file| file.sync_data());
        }
        thread::scope(|scope| {
            let syncs = self
                .files
                .values()
                .map(|file| thread::Builder::new().spawn_scoped(scope, || file.sync_data()));
            let syncs = syncs.collect::<io::Result<Vec<_>>>()?;
            sync_names(folder)?;
            syncs.into_iter().try_for_each(|sync| sync.join().expect("syncing does not panic"))
        })
    }
}

#[derive(Clone, Default)]
struct SharedTail(Arc<Mutex<Tail>>);

impl SharedTail {
    fn lock(&self) -> MutexGuard<'_, Tail> {
        self.0.lock().expect("nothing panics while it holds the tail")
    }
}

impl Tail {
    fn flush(&mut self) -> io::Result<()> {
        self.current.as_mut().map_or(Ok(()), |(_, writer)| writer.flush())
    }

    fn take_unsynced(&mut self) -> io::Result<Unsynced> {
        self.flush().map(|()| mem::take(&mut self.unsynced))
    }

    /// A file with all that was appended to it, if it is the current one.
    fn current_if(&mut self, number: u64) -> io::Result<Option<Arc<File>>> {
        let Some((_, writer)) = self.current.as_mut().filter(|(current, _)| *current == number) else {
            return Ok(None);
        };
        writer.flush().map(|()| Some(writer.get_ref().clone()))
    }
}

impl Folder {
    /// Opens a folder, and makes sure that whatever can be read from it is on the disk.
    pub fn open(path: PathBuf) -> Result<Self> {
        create_private_directory(&path).map_err(failed_at(&path))?;
        let (tail, remover, last_read) = Default::default();
        let folder = Self { path, tail, remover, last_read };
        for number in folder.list()? {
            let path = folder.path_of(number);
            File::open(&path).and_then(|file| settle(&file)).map_err(failed_at(&path))?;
        }
        sync_names(&folder.path).map_err(failed_at(&folder.path))?;
        Ok(folder)
    }

    pub fn syncer(&self) -> Syncer {
        let (path, tail) = (self.path.clone(), self.tail.clone());
        Box::new(move || {
            let unsynced = tail.lock().take_unsynced().map_err(failed_at(&path))?;
            unsynced.sync(&path).map_err(failed_at(&path))
        })
    }

    fn path_of(&self, number: u64) -> PathBuf {
        self.path.join(format!("{number:010}{EXTENSION}"))
    }

    fn try_append(&mut self, number: u64, bytes: &[u8]) -> io::Result<()> {
        let tail = &mut *self.tail.lock();
        let writer = match &mut tail.current {
            Some((current, writer)) if *current == number => writer,
            _ => {
                tail.flush()?;
                let file = File::options().read(true).append(true).open(self.path_of(number))?;
                &mut tail.current.insert((number, BufWriter::with_capacity(BUFFER_BYTES, Arc::new(file)))).1
            }
        };
        tail.unsynced.files.entry(number).or_insert_with(|| writer.get_ref().clone());
        writer.write_all(bytes)
    }

    fn open_older(&self, number: u64) -> io::Result<Arc<File>> {
        let kept = self.last_read.take().filter(|(last, _)| *last == number);
        let file =
            kept.map_or_else(|| File::open(self.path_of(number)).map(Arc::new), |(_, file)| Ok(file))?;
        self.last_read.replace(Some((number, file.clone())));
        Ok(file)
    }

    fn try_read(&self, number: u64, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let current = self.tail.lock().current_if(number)?;
        let file = current.map_or_else(|| self.open_older(number), Ok)?;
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
        self.tail.lock().flush().map_err(failed_at(&path))?;
        File::create(&path).map_err(failed_at(&path))?;
        self.tail.lock().unsynced.has_new_name = true;
        Ok(())
    }

    fn append(&mut self, file: u64, bytes: &[u8]) -> Result<()> {
        self.try_append(file, bytes).map_err(failed_at(&self.path))
    }

    fn read(&self, file: u64, offset: u64, length: usize) -> Result<Vec<u8>> {
        self.try_read(file, offset, length).map_err(failed_at(&self.path))
    }

    fn truncate(&mut self, file: u64, length: u64) -> Result<()> {
        let path = self.path_of(file);
        self.tail.lock().flush().map_err(failed_at(&path))?;
        let shorten = |file: File| file.set_len(length).and_then(|()| file.sync_all());
        File::options().write(true).open(&path).and_then(shorten).map_err(failed_at(&path))
    }

    fn remove(&mut self, file: u64) -> Result<()> {
        self.last_read.take();
        self.tail.lock().current.take_if(|(current, _)| *current == file);
        let path = self.path_of(file);
        remove(&self.path, &path).map_err(failed_at(&path))
    }

    fn discard(&mut self, files: Vec<u64>) -> Result<()> {
        self.last_read.take();
        let paths = files.into_iter().map(|file| self.path_of(file)).collect();
        self.remover.start(self.path.clone(), paths).map_err(failed_at(&self.path))
    }

    fn is_discarding(&mut self) -> Result<bool> {
        self.remover.is_busy().map_err(failed_at(&self.path))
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
    fn discarding_stops_at_the_first_file_that_cannot_be_deleted_and_says_so() -> Result<()> {
        let directory = tempfile::tempdir().unwrap();
        let mut folder = Folder::open(directory.path().join("log"))?;
        [1, 3, 4].into_iter().try_for_each(|file| folder.create(file))?;
        folder.discard(vec![3, 2, 1])?;
        let outcome = std::iter::repeat_with(|| folder.is_discarding()).find(|it| *it != Ok(true));
        assert!(matches!(outcome, Some(Err(_))));
        assert_eq!(folder.list()?, [1, 4]);
        Ok(())
    }

    /// The folder is moved away, so that only a sync of its names fails.
    #[test]
    fn only_the_first_sync_after_a_file_is_made_syncs_the_folder() -> Result<()> {
        let directory = tempfile::tempdir().unwrap();
        let mut folder = Folder::open(directory.path().join("log"))?;
        folder.create(1)?;
        folder.append(1, b"first")?;
        fs::rename(&folder.path, directory.path().join("moved")).unwrap();
        assert!(folder.syncer()().is_err());
        folder.append(1, b"second")?;
        folder.syncer()()
    }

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
