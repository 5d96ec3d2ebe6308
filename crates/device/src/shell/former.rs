//! The devices that this one was before it [moved](super::moving).
//!
//! After a restore those groups may have no other copy, and only the device that made them can offer them, to its own home. So a
//! move leaves that device in a folder, with its key and its kept groups and nothing else. Its successor [runs](running) it, and
//! it starts over and follows erasures as any device does. A folder is deleted only for lack of room, and the oldest goes first.

mod running;

use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use seamline_core::DeviceId;
use seamline_core::roll::MOVED_PREFIX;
use seamline_device_store::{Disk, Store};
use seamline_link::AddressBook;
use seamline_platform::fs::{self, File};
use seamline_platform::timer::timeout;

pub(super) use self::running::Formers;
use super::open::sync;
use super::{Device, Options};
use crate::storage::{self, Table, WriteBatch};
use crate::{Error, Storage, StorageError};

/// A folder's name, before its device's id.
const PREFIX: &str = "former-";
/// In place of that id, while the folder is being deleted.
const DELETED: &str = "deleted";
/// The name of an empty file in a folder, before the number of its move.
const MOVE_PREFIX: &str = "move-";
/// An earlier release numbered no move, but put this file in its older folders.
const BACKED_UP_NAME: &str = "backed-up";
/// All that it takes to offer the kept groups, and to answer a roll.
const TABLES: [Table; 21] = [
    Table::Credentials,
    Table::SpareCredentials,
    Table::Certificate,
    Table::Topology,
    Table::Whereabouts,
    Table::Format,
    Table::Lost,
    Table::ResumeToken,
    Table::Erasures,
    Table::Outbox,
    Table::Recent,
    Table::Dropped,
    Table::LeftOut,
    Table::LateRuns,
    Table::Seals,
    Table::Causes,
    Table::Gap,
    Table::Healed,
    Table::SentRequests,
    Table::Enrolments,
    Table::Blanks,
];
const BATCH_RECORDS: usize = 128;
/// What is not synced is in memory, and a device may keep gigabytes.
const UNSYNCED_BYTES_MAX: usize = 2 << 20;
/// The move has just synced with the same hosts.
const ANNOUNCING_TIME: Duration = Duration::from_secs(10);
const ANNOUNCING_LOOK_INTERVAL: Duration = Duration::from_millis(20);

/// Makes the folder of a device that is about to be replaced. One that keeps no group must still answer a roll.
pub(super) fn leave_behind(store: &Store, directory: &Path, device: DeviceId) -> Result<(), Error> {
    let options = options_of(directory, device);
    let (mut copy, disk, _) = Disk::open(&options.directory, &options.witness_path())?;
    number_move(directory, &options.directory)?;
    let (mut batch, mut unsynced_bytes) = (WriteBatch::default(), 0);
    batch.put(Table::Moved.key(), &true);
    for table in TABLES {
        storage::for_each_record(store, table.key()..vec![table as u8 + 1], |(key, value)| {
            unsynced_bytes += key.len() + value.len();
            batch.changes.push((key, Some(value)));
            if batch.changes.len() == BATCH_RECORDS {
                copy.write(&std::mem::take(&mut batch))?;
                if unsynced_bytes > UNSYNCED_BYTES_MAX {
                    sync(&disk, None)?;
                    unsynced_bytes = 0;
                }
            }
            Ok(())
        })?;
    }
    copy.write(&batch)?;
    Ok(sync(&disk, None)?)
}

fn number_move(directory: &Path, folder: &Path) -> Result<(), StorageError> {
    let last = folders(directory, None)?.iter().filter_map(|it| number_of_move(it)).max().unwrap_or(0);
    File::create(folder.join(format!("{MOVE_PREFIX}{}", last.saturating_add(1))))?;
    Ok(File::open(folder)?.sync_all()?)
}

fn number_of_move(folder: &Path) -> Option<u64> {
    files_in(folder).find_map(|file| file.file_name().to_str()?.strip_prefix(MOVE_PREFIX)?.parse().ok())
}

fn files_in(folder: &Path) -> impl Iterator<Item = fs::DirEntry> + use<> {
    fs::read_dir(folder).into_iter().flatten().flatten()
}

fn bytes_in(folder: &Path) -> u64 {
    files_in(folder).filter_map(|file| Some(file.metadata().ok()?.len())).sum()
}

fn id_of(folder: &Path) -> &str {
    folder.file_name().and_then(|name| name.to_str()?.strip_prefix(PREFIX)).unwrap_or_default()
}

fn delete(folder: &Path) -> io::Result<()> {
    let deleted = folder.with_file_name(format!("{PREFIX}{DELETED}"));
    fs::rename(folder, &deleted)?;
    fs::remove_dir_all(deleted)
}

fn options_of(directory: &Path, device: DeviceId) -> Options {
    Options::new(directory.join(format!("{PREFIX}{device}")))
}

/// Has a device that was just replaced tell its home so. The next backup then excuses it from the roll, and `revoke` spares it.
pub(super) async fn announce_move(successor: &Options, device: DeviceId) -> Result<(), Error> {
    let options = Options { proxy: successor.proxy.clone(), ..options_of(&successor.directory, device) };
    let book = AddressBook::open(&options.directory);
    if book.set_web_url(AddressBook::open(&successor.directory).web_url().as_ref()) {
        book.save().map_err(StorageError::from)?;
    }
    let former = Device::open_alone(options).await?;
    let announced = timeout(ANNOUNCING_TIME, until_move_is_shown(&former)).await;
    former.close_alone().await;
    announced.unwrap_or(Err(Error::TimedOut))
}

/// The row is the host's own group, so no sync of the device covers it.
async fn until_move_is_shown(former: &Device) -> Result<(), Error> {
    let key = format!("{MOVED_PREFIX}{}", former.identity().device);
    loop {
        former.sync().await?;
        match former.fetch(former.root(), &[&key], &[]).await {
            Ok(fetched) if fetched.entries.iter().any(|entry| entry.row.is_written()) => return Ok(()),
            Ok(_) | Err(Error::Offline | Error::TimedOut | Error::Read(_)) => {}
            Err(error) => return Err(error),
        }
        former.pause(ANNOUNCING_LOOK_INTERVAL).await;
    }
}

/// The folders to open, oldest first. It deletes what an interrupted move or deletion has left.
pub(super) fn folders(directory: &Path, own: Option<DeviceId>) -> Result<Vec<PathBuf>, StorageError> {
    let mut folders = Vec::new();
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        match entry.file_name().to_str().and_then(|name| name.strip_prefix(PREFIX)) {
            Some(id) if id == DELETED || own.is_some_and(|own| id == own.to_string()) => {
                fs::remove_dir_all(entry.path())?
            }
            Some(id) if id.parse::<DeviceId>().is_ok() => folders.push(entry.path()),
            _ => {}
        }
    }
    folders.sort_by_cached_key(|folder| {
        let backed_up_at = fs::metadata(folder.join(BACKED_UP_NAME)).and_then(|file| file.modified()).ok();
        (number_of_move(folder), backed_up_at.is_none(), backed_up_at)
    });
    Ok(folders)
}

/// Gives each the addresses of the successor's latest token, which may be the only ones at which servers still answer.
fn prepared_folders(directory: &Path, own: DeviceId) -> Result<Vec<PathBuf>, Error> {
    let (folders, latest) = (folders(directory, Some(own))?, AddressBook::open(directory));
    let hosts = latest.introduced();
    for book in folders.iter().map(|folder| AddressBook::open(folder)) {
        if !hosts.is_empty()
            && book.suggest(&hosts) | book.set_web_url(latest.web_url().as_ref())
            && let Err(error) = book.save()
        {
            tracing::warn!(%error, "could not give a former device the token's addresses");
        }
    }
    Ok(folders)
}
