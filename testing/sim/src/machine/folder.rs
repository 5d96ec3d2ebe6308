//! A folder of append-only files that is as unkind as [`Files`] allows.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use atomic_refcell::AtomicRefCell;
use seamline_store::disk::{DiskError, Files, Result};

use crate::dice::Dice;

#[derive(Debug, Clone, Default)]
pub(crate) struct Folder {
    files: BTreeMap<u64, File>,
    /// How many more bytes fit, once the disk is nearly full.
    pub room_bytes: Option<usize>,
    /// How many files have been deleted, which is how a log is pruned.
    pub removed: u64,
    /// How many syncs have begun.
    pub syncs: u64,
    /// The files that are still to be deleted, in order, and since when the first has been.
    discarded: VecDeque<(u64, File)>,
    deleting_since: Option<Duration>,
}

#[derive(Debug, Clone, Default)]
struct File {
    bytes: Vec<u8>,
    /// How much of it is durable, and how much will be once the sync under way ends.
    synced: usize,
    syncing: usize,
}

impl Folder {
    /// A sync covers only what was written before it began.
    pub fn begin_sync(&mut self) {
        self.syncs += 1;
        self.files.values_mut().for_each(|file| file.syncing = file.bytes.len());
    }

    pub fn end_sync(&mut self) {
        self.files.values_mut().for_each(|file| file.synced = file.synced.max(file.syncing));
    }

    /// Deletes the next discarded file, once that has taken its time.
    pub fn go_on_deleting(&mut self, now: Duration, deletion_time: Duration) {
        if !self.discarded.is_empty() && now >= *self.deleting_since.get_or_insert(now) + deletion_time {
            self.discarded.pop_front();
            self.deleting_since = None;
            self.removed += 1;
        }
    }

    /// The next process finds the files that this one had yet to delete.
    pub fn end_process(&mut self) {
        self.files.extend(self.discarded.drain(..));
        self.deleting_since = None;
    }

    /// Keeps, drops, shortens or garbles each file's unsynced tail, and may lose a file that was never synced. Returns whether
    /// any was harmed.
    pub fn lose_power(&mut self, dice: &mut Dice) -> bool {
        let count = self.files.len();
        self.files.retain(|_, file| file.synced > 0 || dice.percent(50));
        let mut is_harmed = self.files.len() < count;
        for file in self.files.values_mut().filter(|file| file.synced < file.bytes.len()) {
            let at = dice.within(file.synced..file.bytes.len());
            let fate = dice.within(0..6);
            match fate {
                0 => {}
                1 => file.bytes.truncate(at),
                2 => file.bytes[at..].fill(0),
                3 => file.bytes[at] ^= 0xff,
                _ => file.bytes.truncate(file.synced),
            }
            is_harmed |= fate > 0;
            file.synced = file.bytes.len();
        }
        is_harmed
    }

    pub fn lose_unsynced(&mut self) {
        for file in self.files.values_mut() {
            file.bytes.truncate(file.synced);
            file.syncing = file.synced;
        }
    }

    /// How many bytes at the end of the last file are not durable.
    pub fn unsynced_bytes(&self) -> usize {
        self.files.values().last().map_or(0, |file| file.bytes.len() - file.synced)
    }

    /// A power cut that garbles one of those bytes, and keeps all else.
    pub fn garble_unsynced(&mut self, offset: usize) {
        if let Some(file) = self.files.values_mut().last() {
            file.bytes[file.synced + offset] ^= 0xff;
        }
        self.begin_sync();
        self.end_sync();
    }

    /// Flips one bit anywhere.
    pub fn flip_bit(&mut self, dice: &mut Dice) {
        let mut files: Vec<_> = self.files.values_mut().filter(|file| !file.bytes.is_empty()).collect();
        if !files.is_empty() {
            let index = dice.within(0..files.len());
            let bytes = &mut files[index].bytes;
            let at = dice.within(0..bytes.len());
            bytes[at] ^= 1 << dice.within(0..8);
        }
    }

    /// Flips one bit, so many bytes into the log.
    pub fn flip_bit_at(&mut self, offset: usize) {
        if let Some(byte) = self.files.values_mut().flat_map(|file| &mut file.bytes).nth(offset) {
            *byte ^= 1;
        }
    }

    /// Flips one bit in the older half of the log.
    pub fn flip_old_bit(&mut self, dice: &mut Dice) {
        let half = self.contents().map(<[u8]>::len).sum::<usize>() / 2;
        let at = dice.within(0..half.max(1));
        if let Some(byte) = self.files.values_mut().flat_map(|file| &mut file.bytes).nth(at) {
            *byte ^= 1 << dice.within(0..8);
        }
    }

    pub fn contents(&self) -> impl Iterator<Item = &[u8]> {
        self.files.values().map(|file| &file.bytes[..])
    }

    fn file(&mut self, file: u64) -> &mut File {
        self.files.get_mut(&file).unwrap_or_else(|| panic!("file {file} was used, but does not exist"))
    }
}

/// A server's handle on a folder, which outlives the server.
pub(crate) struct OpenFolder(pub Arc<AtomicRefCell<Folder>>);

impl Files for OpenFolder {
    fn list(&self) -> Result<Vec<u64>> {
        Ok(self.0.borrow().files.keys().copied().collect())
    }

    fn create(&mut self, file: u64) -> Result<()> {
        let replaced = self.0.borrow_mut().files.insert(file, File::default());
        assert!(replaced.is_none(), "file {file} was created twice");
        Ok(())
    }

    /// On a full disk, it writes what fits before it fails.
    fn append(&mut self, file: u64, bytes: &[u8]) -> Result<()> {
        let mut folder = self.0.borrow_mut();
        let fitting = folder.room_bytes.map_or(bytes.len(), |room| room.min(bytes.len()));
        folder.room_bytes = folder.room_bytes.map(|room| room - fitting);
        folder.file(file).bytes.extend_from_slice(&bytes[..fitting]);
        if fitting == bytes.len() { Ok(()) } else { Err(DiskError::Io("no space left".into())) }
    }

    fn read(&self, file: u64, offset: u64, length: usize) -> Result<Vec<u8>> {
        let mut folder = self.0.borrow_mut();
        let rest = folder.file(file).bytes.get(offset as usize..).unwrap_or_default();
        Ok(rest[..length.min(rest.len())].to_vec())
    }

    fn truncate(&mut self, file: u64, length: u64) -> Result<()> {
        let mut folder = self.0.borrow_mut();
        let (file, length) = (folder.file(file), length as usize);
        file.bytes.truncate(length);
        (file.synced, file.syncing) = (file.synced.min(length), file.syncing.min(length));
        Ok(())
    }

    fn remove(&mut self, file: u64) -> Result<()> {
        let mut folder = self.0.borrow_mut();
        folder.files.remove(&file).unwrap_or_else(|| panic!("file {file} was removed, but does not exist"));
        folder.removed += 1;
        Ok(())
    }

    fn discard(&mut self, files: Vec<u64>) -> Result<()> {
        let mut folder = self.0.borrow_mut();
        assert!(folder.discarded.is_empty(), "a part would wait for the disk");
        for file in files {
            let entry = folder.files.remove_entry(&file);
            folder
                .discarded
                .push_back(entry.unwrap_or_else(|| panic!("file {file} was discarded, but does not exist")));
        }
        Ok(())
    }

    fn is_discarding(&mut self) -> Result<bool> {
        Ok(!self.0.borrow().discarded.is_empty())
    }
}
