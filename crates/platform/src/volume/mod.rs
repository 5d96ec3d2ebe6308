//! A file system over a pool of nameless files, for a platform that can open or rename a file only asynchronously.
//!
//! The names are in a [table](table), which is changed in memory, and saved at a sync of any directory or of a new file.
//! That is all that POSIX promises. A file of the pool is emptied, and later used again, only when no name leads to it in
//! memory or in any table that a crash could bring back, and nobody has it open. So no name ever leads to another file's bytes.

mod pool;
mod table;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use self::pool::Pool;
use self::table::Table;

/// A file of the pool. A crash keeps what was flushed, and any part of the rest.
pub trait Handle {
    fn bytes(&self) -> io::Result<u64>;
    fn read(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize>;
    fn write(&self, bytes: &[u8], offset: u64) -> io::Result<()>;
    fn set_bytes(&self, bytes: u64) -> io::Result<()>;
    fn flush(&self) -> io::Result<()>;
}

/// A file or a directory, whatever it is called.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Node {
    /// Its place in the pool, or none for a directory.
    pub place: Option<usize>,
    pub inode: u64,
    pub created_unix_ms: u64,
}

const ROOT: Node = Node { place: None, inode: 0, created_unix_ms: 0 };

/// Paths are relative to its root, which has the empty path.
pub struct Volume<H> {
    names: BTreeMap<PathBuf, Node>,
    table: Table<H>,
    has_changed: bool,
    pool: Pool<H>,
    /// By place in the pool.
    uses: Vec<Use>,
}

#[derive(Default)]
struct Use {
    opens: usize,
    /// Whether a table that a crash could bring back may name it.
    may_be_named: bool,
    /// Whether every such table does.
    is_name_saved: bool,
}

impl<H: Handle> Volume<H> {
    /// The first two handles keep the table, and the rest are the pool.
    pub fn open(mut handles: Vec<H>) -> io::Result<Self> {
        let pooled = handles.split_off(2);
        let (table, names) = Table::open(handles)?;
        let is_new = names.is_none();
        let names: BTreeMap<_, _> = names.unwrap_or_else(|| [(PathBuf::new(), ROOT)].into());
        let mut volume = Self { names, table, has_changed: is_new, pool: Pool::new(), uses: Vec::new() };
        pooled.into_iter().try_for_each(|handle| volume.extend(handle))?;
        // A new volume saves its table before any file is written.
        let is_lost = is_new && volume.used_bytes() > 0;
        if is_lost || volume.named().last().is_some_and(|last| *last >= volume.uses.len()) {
            return Err(io::Error::new(ErrorKind::InvalidData, "the browser has lost some of its files"));
        }
        volume.sync_names()?;
        volume.note_saved();
        Ok(volume)
    }

    /// Adds an empty file to the pool.
    pub fn extend(&mut self, handle: H) -> io::Result<()> {
        self.pool.push(handle)?;
        self.uses.push(Use::default());
        Ok(())
    }

    pub fn handles(&self) -> usize {
        2 + self.uses.len()
    }

    /// How many more files it can create.
    pub fn spare(&self) -> usize {
        self.free().count()
    }

    /// Whether a spare file can take some bytes now. With none to try, it says yes.
    pub fn has_room(&mut self, bytes: usize) -> bool {
        let Some(place) = self.free().next() else { return true };
        let has_room = self.write(place, &vec![0; bytes], self.bytes(place)).is_ok();
        self.empty_free_files();
        has_room
    }

    pub fn used_bytes(&self) -> u64 {
        self.pool.used_bytes()
    }

    pub fn find(&self, path: &Path) -> io::Result<Node> {
        self.names.get(path).copied().ok_or(ErrorKind::NotFound.into())
    }

    pub fn path_of(&self, node: Node) -> io::Result<PathBuf> {
        let name = self.names.iter().find(|(_, named)| **named == node);
        name.map(|(path, _)| path.clone()).ok_or(ErrorKind::NotFound.into())
    }

    pub fn children(&self, directory: &Path) -> Vec<PathBuf> {
        self.names.keys().filter(|path| path.parent() == Some(directory)).cloned().collect()
    }

    pub fn create_file(&mut self, path: &Path, now_unix_ms: u64) -> io::Result<Node> {
        self.check_new_name(path)?;
        // The pool grows in the background, so this passes as a disk that is full for now.
        let place = self.free().next().ok_or(ErrorKind::StorageFull)?;
        // Or a crash could bring back its last bytes under the new name.
        self.set_bytes(place, 0)?;
        self.pool.flush(place)?;
        Ok(self.insert(path, Some(place), now_unix_ms))
    }

    pub fn create_directory(&mut self, path: &Path, now_unix_ms: u64) -> io::Result<()> {
        self.check_new_name(path)?;
        self.insert(path, None, now_unix_ms);
        Ok(())
    }

    /// Removes a file, or a directory with all that is in it.
    pub fn remove(&mut self, path: &Path) -> io::Result<()> {
        if self.find(path)? == ROOT {
            return Err(ErrorKind::PermissionDenied.into());
        }
        self.names.retain(|name, _| !name.starts_with(path));
        self.has_changed = true;
        // Only this gives the room back. If it fails, the next sync does so.
        self.sync_names().ok();
        Ok(())
    }

    pub fn rename(&mut self, from: &Path, to: &Path) -> io::Result<()> {
        let moved = self.find(from)?;
        match self.find(to) {
            _ if from == to => return Ok(()),
            _ if to.starts_with(from) => return Err(ErrorKind::InvalidInput.into()),
            Ok(_) if !self.children(to).is_empty() => return Err(ErrorKind::DirectoryNotEmpty.into()),
            Ok(old) if old.place.is_some() != moved.place.is_some() => {
                return Err(ErrorKind::InvalidInput.into());
            }
            Ok(_) => {}
            Err(_) => self.check_new_name(to)?,
        }
        let within = Vec::from_iter(self.names.keys().filter(|name| name.starts_with(from)).cloned());
        for name in within {
            let renamed = to.components().chain(name.components().skip(from.components().count()));
            let node = self.names.remove(&name).expect("it was just listed");
            self.names.insert(renamed.collect(), node);
        }
        self.has_changed = true;
        Ok(())
    }

    /// Makes every name durable.
    pub fn sync_names(&mut self) -> io::Result<()> {
        if self.has_changed {
            self.pool.write_out()?;
            // A save that fails may yet have reached the disk.
            for place in self.named() {
                self.uses[place].may_be_named = true;
            }
            self.table.save(&self.names)?;
            self.has_changed = false;
            self.note_saved();
        }
        Ok(())
    }

    /// Keeps a file's bytes until it is [released](Self::release), even if it loses its name.
    pub fn retain(&mut self, place: usize) {
        self.uses[place].opens += 1;
    }

    pub fn release(&mut self, place: usize) {
        self.uses[place].opens -= 1;
        self.pool.write_out().ok();
        if !self.uses[place].may_be_named {
            self.empty_free_files();
        }
    }

    pub fn bytes(&self, place: usize) -> u64 {
        self.pool.bytes(place)
    }

    pub fn read(&mut self, place: usize, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        self.pool.read(place, buffer, offset)
    }

    pub fn write(&mut self, place: usize, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.pool.write(place, bytes, offset)
    }

    pub fn set_bytes(&mut self, place: usize, bytes: u64) -> io::Result<()> {
        self.pool.set_bytes(place, bytes)
    }

    /// Makes a file's bytes durable, and if it is new its name too.
    pub fn sync(&mut self, place: usize) -> io::Result<()> {
        self.pool.flush(place)?;
        if self.uses[place].is_name_saved { Ok(()) } else { self.sync_names() }
    }

    fn check_new_name(&self, path: &Path) -> io::Result<()> {
        if self.names.contains_key(path) {
            return Err(ErrorKind::AlreadyExists.into());
        }
        match self.find(path.parent().unwrap_or(path))?.place {
            Some(_) => Err(ErrorKind::NotADirectory.into()),
            None => Ok(()),
        }
    }

    fn insert(&mut self, path: &Path, place: Option<usize>, created_unix_ms: u64) -> Node {
        let node = Node { place, inode: rand::random(), created_unix_ms };
        self.names.insert(path.to_owned(), node);
        self.has_changed = true;
        node
    }

    fn named(&self) -> BTreeSet<usize> {
        self.names.values().filter_map(|node| node.place).collect()
    }

    fn free(&self) -> impl Iterator<Item = usize> {
        let named = self.named();
        let unused = self.uses.iter().enumerate().filter(|(_, file)| file.opens == 0 && !file.may_be_named);
        unused.map(|(place, _)| place).filter(move |place| !named.contains(place))
    }

    fn note_saved(&mut self) {
        let named = self.named();
        for (place, file) in self.uses.iter_mut().enumerate() {
            file.is_name_saved = named.contains(&place);
            file.may_be_named = file.is_name_saved;
        }
        self.empty_free_files();
    }

    /// A failure only keeps the room until the next try.
    fn empty_free_files(&mut self) {
        for place in Vec::from_iter(self.free().filter(|place| self.bytes(*place) > 0)) {
            self.set_bytes(place, 0).ok();
        }
    }
}
