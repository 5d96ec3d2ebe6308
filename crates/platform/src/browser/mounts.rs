//! The volumes that this worker has open. A path's first part names one.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::io::{self, ErrorKind};
use std::path::{Component, Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use futures::future::join_all;
use wasm_bindgen_futures::spawn_local;
use web_sys::FileSystemDirectoryHandle;

use super::opfs::{self, OpfsFile};
use super::time::Instant;
use crate::volume::Volume;

/// More than a first open, a move or a salvage creates without returning to the event loop.
const SPARE_FILES: usize = 24;
/// If Chromium finds no room for a new file's name, it finds none of the origin's files until there is some.
const ROOM_FOR_A_NAME_BYTES: usize = 64 << 10;
const ESTIMATE_LIFETIME: Duration = Duration::from_secs(1);

thread_local!(static MOUNTS: RefCell<BTreeMap<OsString, Mount>> = RefCell::default());

/// Clones are the same.
#[derive(Clone)]
pub(super) struct Mount(Arc<Mutex<Mounted>>);

pub(super) struct Mounted {
    pub volume: Volume<OpfsFile>,
    /// The inodes of the files that are locked.
    pub locked: BTreeSet<u64>,
    folder: FileSystemDirectoryHandle,
    /// How large the volume could become, when the browser was last asked.
    capacity_bytes: Option<u64>,
    estimated_at: Instant,
    is_growing: bool,
}

/// Puts the volume in a folder at `/NAME`. It fails with `ResourceBusy` while another worker has any of its files.
pub async fn mount(name: &str, folder: FileSystemDirectoryHandle) -> io::Result<()> {
    let count = opfs::count_files(&folder).await?.max(2 + SPARE_FILES);
    // The first goes alone, or two workers could each take some. All are waited for, or one would stay open after a failure.
    let first = OpfsFile::open(&folder, 0).await?;
    let others = join_all((1..count).map(|number| OpfsFile::open(&folder, number))).await;
    let volume = Volume::open([Ok(first)].into_iter().chain(others).collect::<io::Result<_>>()?)?;
    let mount = Mount(Arc::new(Mutex::new(Mounted {
        volume,
        locked: BTreeSet::new(),
        folder,
        capacity_bytes: None,
        estimated_at: Instant::now(),
        is_growing: true,
    })));
    mount.clone().grow().await;
    mount.clone().estimate().await;
    MOUNTS.with_borrow_mut(|mounts| mounts.insert(name.into(), mount));
    Ok(())
}

/// Saves a volume's names. Another worker can open it once the last of its files has been dropped.
pub fn unmount(name: &str) {
    if let Some(mount) = MOUNTS.with_borrow_mut(|mounts| mounts.remove(&OsString::from(name))) {
        mount.lock().volume.sync_names().ok();
    }
}

/// The volume that has a path, and the path within that. The root of all stands for the root of any.
pub(super) fn resolve(path: &Path) -> io::Result<(Mount, PathBuf)> {
    let mut parts = path.components().filter(|part| !matches!(part, Component::RootDir | Component::CurDir));
    let mount = MOUNTS.with_borrow(|mounts| match parts.next() {
        Some(name) => mounts.get(name.as_os_str()).cloned(),
        None => mounts.values().next().cloned(),
    });
    Ok((mount.ok_or(ErrorKind::NotFound)?, parts.collect()))
}

impl Mount {
    pub fn lock(&self) -> MutexGuard<'_, Mounted> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn is(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    /// Only an estimate, which may be a second old.
    pub fn room_bytes(&self) -> Option<u64> {
        let mut mounted = self.lock();
        if mounted.estimated_at.elapsed() > ESTIMATE_LIFETIME {
            mounted.estimated_at = Instant::now();
            spawn_local(self.clone().estimate());
        }
        Some(mounted.capacity_bytes?.saturating_sub(mounted.volume.used_bytes()))
    }

    pub fn keep_spare_files(&self) {
        if !std::mem::replace(&mut self.lock().is_growing, true) {
            spawn_local(self.clone().grow());
        }
    }

    async fn estimate(self) {
        let used_bytes = self.lock().volume.used_bytes();
        let room_bytes = opfs::estimate_room_bytes().await;
        self.lock().capacity_bytes = room_bytes.map(|room_bytes| room_bytes + used_bytes);
    }

    /// After a failure, as on a full disk, the next file that is created tries again.
    async fn grow(self) {
        let folder = self.lock().folder.clone();
        while self.lock().volume.spare() < SPARE_FILES {
            if !self.lock().volume.has_room(ROOM_FOR_A_NAME_BYTES) {
                break;
            }
            let number = self.lock().volume.handles();
            let Ok(file) = OpfsFile::open(&folder, number).await else { break };
            if self.lock().volume.extend(file).is_err() {
                break;
            }
        }
        self.lock().is_growing = false;
    }
}
