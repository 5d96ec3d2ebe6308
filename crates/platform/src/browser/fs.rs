//! What `std::fs` does by path, on the [mounted](super::mount) volumes. There are no links and no permissions.

use std::ffi::{OsStr, OsString};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;

pub use self::metadata as symlink_metadata;
use super::file::now_unix_ms;
pub use super::file::{File, FileExt, Metadata, MetadataExt, OpenOptions, Permissions};
use super::mounts::resolve;

pub fn absolute(path: impl AsRef<Path>) -> io::Result<PathBuf> {
    Ok(Path::new("/").join(path).components().collect())
}

pub fn canonicalize(path: impl AsRef<Path>) -> io::Result<PathBuf> {
    metadata(&path).and_then(|_| absolute(path))
}

pub fn metadata(path: impl AsRef<Path>) -> io::Result<Metadata> {
    let (mount, path) = resolve(path.as_ref())?;
    let node = mount.lock().volume.find(&path)?;
    Ok(Metadata::of(&mount, node))
}

pub fn exists(path: impl AsRef<Path>) -> io::Result<bool> {
    Ok(is_there(path))
}

pub fn is_there(path: impl AsRef<Path>) -> bool {
    metadata(path).is_ok()
}

pub fn read(path: impl AsRef<Path>) -> io::Result<Vec<u8>> {
    let file = File::open(path)?;
    let mut bytes = vec![0; usize::try_from(file.metadata()?.len()).map_err(io::Error::other)?];
    file.read_exact_at(&mut bytes, 0).map(|()| bytes)
}

pub fn read_to_string(path: impl AsRef<Path>) -> io::Result<String> {
    String::from_utf8(read(path)?).map_err(io::Error::other)
}

pub fn write(path: impl AsRef<Path>, bytes: impl AsRef<[u8]>) -> io::Result<()> {
    File::create(path)?.write_all_at(bytes.as_ref(), 0)
}

pub fn replace(path: &Path, text: &str) -> io::Result<()> {
    let draft_path = path.with_extension("draft");
    let draft = File::create(&draft_path)?;
    draft.write_all_at(text.as_bytes(), 0)?;
    draft.sync_all()?;
    rename(draft_path, path)?;
    draft.0.mount.lock().volume.sync_names()
}

pub fn rename(from: impl AsRef<Path>, to: impl AsRef<Path>) -> io::Result<()> {
    let ((mount, from), (other, to)) = (resolve(from.as_ref())?, resolve(to.as_ref())?);
    if mount.is(&other) {
        mount.lock().volume.rename(&from, &to)
    } else {
        Err(ErrorKind::CrossesDevices.into())
    }
}

pub fn rename_in(directory: &File, from: &OsStr, to: &OsStr) -> io::Result<()> {
    let volume = &mut directory.0.mount.lock().volume;
    let path = volume.path_of(directory.0.node)?;
    volume.rename(&path.join(from), &path.join(to))
}

pub fn remove_in(directory: &File, name: &OsStr) -> io::Result<()> {
    let volume = &mut directory.0.mount.lock().volume;
    volume.remove(&volume.path_of(directory.0.node)?.join(name))
}

pub fn remove_file(path: impl AsRef<Path>) -> io::Result<()> {
    if metadata(&path)?.is_dir() { Err(ErrorKind::IsADirectory.into()) } else { remove_dir_all(path) }
}

pub fn remove_dir(path: impl AsRef<Path>) -> io::Result<()> {
    if read_dir(&path)?.next().is_some() {
        Err(ErrorKind::DirectoryNotEmpty.into())
    } else {
        remove_dir_all(path)
    }
}

pub fn remove_dir_all(path: impl AsRef<Path>) -> io::Result<()> {
    let (mount, path) = resolve(path.as_ref())?;
    mount.lock().volume.remove(&path)
}

pub fn read_dir(path: impl AsRef<Path>) -> io::Result<std::vec::IntoIter<io::Result<DirEntry>>> {
    if !metadata(&path)?.is_dir() {
        return Err(ErrorKind::NotADirectory.into());
    }
    let (mount, within) = resolve(path.as_ref())?;
    let children = mount.lock().volume.children(&within);
    let names = children.iter().filter_map(|child| child.file_name());
    Ok(Vec::from_iter(names.map(|name| Ok(DirEntry(path.as_ref().join(name))))).into_iter())
}

/// Setting a length would take quota, but no room on the disk. After a failure the file is as long as it was.
pub fn allocate(file: &File, offset: u64, bytes: u64) -> io::Result<()> {
    const STEP_BYTES: u64 = 1 << 20;
    let (had_bytes, end) = (file.length(), offset + bytes);
    let zeros = vec![0; end.saturating_sub(had_bytes).min(STEP_BYTES) as usize];
    let write = |at: u64| file.write_all_at(&zeros[..(end - at).min(STEP_BYTES) as usize], at);
    let taken = (had_bytes..end).step_by(STEP_BYTES as usize).try_for_each(write);
    taken.inspect_err(|_| drop(file.set_len(had_bytes)))
}

pub fn room_bytes(file: &File) -> io::Result<u64> {
    file.0.mount.room_bytes().ok_or(ErrorKind::Unsupported.into())
}

pub fn try_lock(file: &File) -> io::Result<bool> {
    let is_new = file.0.mount.lock().locked.insert(file.0.node.inode);
    Ok(file.0.has_lock.fetch_or(is_new, Relaxed) || is_new)
}

pub fn unlock(file: &File) -> io::Result<()> {
    file.0.unlock();
    Ok(())
}

pub fn set_permissions(_: impl AsRef<Path>, _: Permissions) -> io::Result<()> {
    Ok(())
}

pub struct DirEntry(PathBuf);

impl DirEntry {
    pub fn path(&self) -> PathBuf {
        self.0.clone()
    }

    pub fn file_name(&self) -> OsString {
        self.0.file_name().unwrap_or_default().to_owned()
    }

    pub fn metadata(&self) -> io::Result<Metadata> {
        metadata(&self.0)
    }

    pub fn file_type(&self) -> io::Result<Metadata> {
        self.metadata()
    }
}

#[derive(Default)]
pub struct DirBuilder {
    is_recursive: bool,
}

impl DirBuilder {
    pub fn new() -> Self {
        Self::default()
    }

    pub fn recursive(&mut self, is_recursive: bool) -> &mut Self {
        self.is_recursive = is_recursive;
        self
    }

    pub fn create(&self, path: impl AsRef<Path>) -> io::Result<()> {
        let path = path.as_ref();
        if self.is_recursive {
            if metadata(path).is_ok_and(|found| found.is_dir()) {
                return Ok(());
            }
            path.parent().map_or(Ok(()), |parent| self.create(parent))?;
        }
        let (mount, path) = resolve(path)?;
        mount.lock().volume.create_directory(&path, now_unix_ms())
    }
}

pub trait DirBuilderExt {
    fn mode(&mut self, _: u32) -> &mut Self {
        self
    }
}

pub trait OpenOptionsExt {
    fn mode(&mut self, _: u32) -> &mut Self {
        self
    }
}

pub trait PermissionsExt {
    fn from_mode(_: u32) -> Permissions {
        Permissions
    }

    fn mode(&self) -> u32 {
        0o600
    }
}

impl DirBuilderExt for DirBuilder {}
impl OpenOptionsExt for OpenOptions {}
impl PermissionsExt for Permissions {}
