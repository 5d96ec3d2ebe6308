//! A former device whose groups are all in a backup. It stays in case an earlier backup is restored.
//!
//! It must never cost its successor anything but a connection. So no `sync` waits for it, only the latest few are kept, and one
//! that cannot follow an erasure is deleted.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, SystemTime};
use std::{fs, io};

use tokio::time::sleep;

use super::{DELETED, PREFIX};
use crate::shell::open::unblocked;
use crate::shell::shared::Shared;
use crate::{Device, Error, StorageError};

/// An empty file in the folder. If a power cut takes it, the next backup brings it back.
const MARK_NAME: &str = "backed-up";
const SPARES_MAX: usize = 4;
const LOOK_INTERVAL: Duration = Duration::from_secs(1);
/// A round of erasures begins within four seconds.
const LOOKS_BEHIND_MAX: u32 = 45;

/// When a folder's device became a spare, if it is one.
pub(super) fn since(folder: &Path) -> Option<SystemTime> {
    fs::metadata(folder.join(MARK_NAME)).and_then(|mark| mark.modified()).ok()
}

/// Deletes the oldest spares, and returns the other folders.
pub(super) fn without_surplus(folders: Vec<PathBuf>) -> Vec<PathBuf> {
    let (mut spares, others): (Vec<_>, Vec<_>) = folders.into_iter().partition(|it| since(it).is_some());
    spares.sort_by_cached_key(|folder| since(folder));
    for folder in spares.drain(..spares.len().saturating_sub(SPARES_MAX)) {
        delete(&folder).unwrap_or_else(|error| tracing::warn!(%error, "a former device stays"));
    }
    [others, spares].concat()
}

/// Makes a former device a spare, and deletes it if it then keeps what was erased.
pub(super) async fn look_after(
    former: Device,
    folder: PathBuf,
    successor: Arc<Shared>,
    is_spare: Arc<AtomicBool>,
) -> Result<(), Error> {
    if !is_spare.load(Ordering::Relaxed) {
        until_backed_up(&former, &successor).await?;
        is_spare.store(true, Ordering::Relaxed);
        let mark = folder.join(MARK_NAME);
        if let Err(error) = unblocked(|| Ok(fs::write(mark, []).map_err(StorageError::from)?)).await {
            tracing::warn!(%error, "could not note that a backup has a former device's edits");
        }
    }
    until_left_behind(&former, &successor).await?;
    former.close_alone().await;
    unblocked(move || Ok(delete(&folder).map_err(StorageError::from)?)).await
}

/// The successor asks, since the former device has usually been revoked.
async fn until_backed_up(former: &Device, successor: &Shared) -> Result<(), Error> {
    loop {
        if let Some(cut) = former.shared().call(|replica, _| replica.cut_with_all_groups())?
            && successor.call(|replica, now| Ok::<_, Error>(replica.is_backed_up(now, cut)))?
        {
            return Ok(());
        }
        sleep(LOOK_INTERVAL).await;
    }
}

/// Waits until the successor has long been online, and has dealt with an erasure that the former device has not.
async fn until_left_behind(former: &Device, successor: &Shared) -> Result<(), Error> {
    let (mut cleared, mut looks_behind) = (None, 0);
    while looks_behind < LOOKS_BEHIND_MAX {
        sleep(LOOK_INTERVAL).await;
        let earlier = std::mem::replace(&mut cleared, former.shared().look(|it| it.cleared_erasures())?);
        let due =
            successor.look(|it| Ok::<_, Error>(it.cleared_erasures()?.filter(|_| it.is_caught_up())))?;
        if cleared != earlier || due == cleared {
            looks_behind = 0;
        } else if due.is_some() {
            looks_behind += 1;
        }
    }
    Ok(())
}

fn delete(folder: &Path) -> io::Result<()> {
    let deleted = folder.with_file_name(format!("{PREFIX}{DELETED}"));
    fs::rename(folder, &deleted)?;
    fs::remove_dir_all(deleted)
}
