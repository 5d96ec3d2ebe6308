//! An open file or directory of a volume.

use std::fmt;
use std::io::{self, ErrorKind, Read, Write};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use super::mounts::{Mount, resolve};
use super::time::{SystemTime, UNIX_EPOCH};
use crate::volume::Node;

pub struct File(pub(super) Arc<Opened>);

pub(super) struct Opened {
    pub mount: Mount,
    pub node: Node,
    pub has_lock: AtomicBool,
    position: AtomicU64,
    appends: bool,
}

/// Every file can be read and written, and only by its origin.
#[derive(Default)]
pub struct OpenOptions {
    creates: bool,
    must_be_new: bool,
    truncates: bool,
    appends: bool,
}

#[derive(Debug, Clone)]
pub struct Metadata {
    node: Node,
    bytes: u64,
    is_named: bool,
}

pub struct Permissions;

impl OpenOptions {
    pub fn new() -> Self {
        Self::default()
    }

    pub fn read(&mut self, _: bool) -> &mut Self {
        self
    }

    pub fn write(&mut self, _: bool) -> &mut Self {
        self
    }

    pub fn append(&mut self, appends: bool) -> &mut Self {
        self.appends = appends;
        self
    }

    pub fn create(&mut self, creates: bool) -> &mut Self {
        self.creates = creates;
        self
    }

    pub fn create_new(&mut self, must_be_new: bool) -> &mut Self {
        self.must_be_new = must_be_new;
        self
    }

    pub fn truncate(&mut self, truncates: bool) -> &mut Self {
        self.truncates = truncates;
        self
    }

    pub fn open(&self, path: impl AsRef<Path>) -> io::Result<File> {
        let (mount, path) = resolve(path.as_ref())?;
        let found = mount.lock().volume.find(&path);
        let node = match found {
            Ok(_) if self.must_be_new => return Err(ErrorKind::AlreadyExists.into()),
            Err(_) if self.creates || self.must_be_new => {
                mount.keep_spare_files();
                mount.lock().volume.create_file(&path, now_unix_ms())?
            }
            found => found?,
        };
        node.place.inspect(|place| mount.lock().volume.retain(*place));
        let opened =
            Opened { mount, node, has_lock: false.into(), position: 0.into(), appends: self.appends };
        let file = File(Arc::new(opened));
        if self.truncates {
            file.set_len(0)?;
        }
        Ok(file)
    }
}

impl File {
    pub fn options() -> OpenOptions {
        OpenOptions::new()
    }

    pub fn open(path: impl AsRef<Path>) -> io::Result<Self> {
        Self::options().open(path)
    }

    pub fn create(path: impl AsRef<Path>) -> io::Result<Self> {
        Self::options().create(true).truncate(true).open(path)
    }

    pub fn try_clone(&self) -> io::Result<Self> {
        Ok(Self(self.0.clone()))
    }

    pub fn metadata(&self) -> io::Result<Metadata> {
        Ok(Metadata::of(&self.0.mount, self.0.node))
    }

    pub fn set_permissions(&self, _: Permissions) -> io::Result<()> {
        Ok(())
    }

    pub fn set_len(&self, bytes: u64) -> io::Result<()> {
        self.0.mount.lock().volume.set_bytes(self.place()?, bytes)
    }

    pub fn sync_data(&self) -> io::Result<()> {
        self.sync_all()
    }

    pub fn sync_all(&self) -> io::Result<()> {
        let volume = &mut self.0.mount.lock().volume;
        match self.0.node.place {
            Some(place) => volume.sync(place),
            None => volume.sync_names(),
        }
    }

    pub(super) fn length(&self) -> u64 {
        self.0.node.place.map_or(0, |place| self.0.mount.lock().volume.bytes(place))
    }

    fn place(&self) -> io::Result<usize> {
        self.0.node.place.ok_or(ErrorKind::IsADirectory.into())
    }
}

pub trait FileExt {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize>;
    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()>;

    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        if self.read_at(buffer, offset)? == buffer.len() {
            Ok(())
        } else {
            Err(ErrorKind::UnexpectedEof.into())
        }
    }
}

impl FileExt for File {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        self.0.mount.lock().volume.read(self.place()?, buffer, offset)
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.0.mount.lock().volume.write(self.place()?, bytes, offset)
    }
}

impl Read for &File {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.read_at(buffer, self.0.position.load(Relaxed))?;
        self.0.position.fetch_add(count as u64, Relaxed);
        Ok(count)
    }
}

impl Read for File {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        (&*self).read(buffer)
    }
}

impl Write for File {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let offset = if self.0.appends { self.length() } else { self.0.position.load(Relaxed) };
        self.write_all_at(bytes, offset)?;
        self.0.position.store(offset + bytes.len() as u64, Relaxed);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl fmt::Debug for File {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.node.fmt(formatter)
    }
}

impl Opened {
    pub fn unlock(&self) {
        if self.has_lock.swap(false, Relaxed) {
            self.mount.lock().locked.remove(&self.node.inode);
        }
    }
}

impl Drop for Opened {
    fn drop(&mut self) {
        self.unlock();
        self.node.place.inspect(|place| self.mount.lock().volume.release(*place));
    }
}

#[allow(clippy::len_without_is_empty, reason = "as in the standard library")]
impl Metadata {
    pub(super) fn of(mount: &Mount, node: Node) -> Self {
        let volume = &mount.lock().volume;
        let bytes = node.place.map_or(0, |place| volume.bytes(place));
        Self { node, bytes, is_named: volume.path_of(node).is_ok() }
    }

    pub fn len(&self) -> u64 {
        self.bytes
    }

    pub fn is_file(&self) -> bool {
        self.node.place.is_some()
    }

    pub fn is_dir(&self) -> bool {
        !self.is_file()
    }

    pub fn permissions(&self) -> Permissions {
        Permissions
    }

    pub fn created(&self) -> io::Result<std::time::SystemTime> {
        Ok(std::time::UNIX_EPOCH + Duration::from_millis(self.node.created_unix_ms))
    }

    /// Only the time of a file's creation is kept.
    pub fn modified(&self) -> io::Result<std::time::SystemTime> {
        self.created()
    }
}

/// A copy of the browser's profile has all the same numbers, so none of them tells a copy from the original.
pub trait MetadataExt {
    fn ino(&self) -> u64;
    fn nlink(&self) -> u64;

    fn dev(&self) -> u64 {
        0
    }

    fn ctime(&self) -> i64 {
        0
    }

    fn ctime_nsec(&self) -> i64 {
        0
    }
}

impl MetadataExt for Metadata {
    fn ino(&self) -> u64 {
        self.node.inode
    }

    fn nlink(&self) -> u64 {
        self.is_named.into()
    }
}

pub(super) fn now_unix_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |time| time.as_millis() as u64)
}
