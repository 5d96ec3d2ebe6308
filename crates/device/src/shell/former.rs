//! The devices that this one was before it [moved](super::moving).
//!
//! After a restore those groups may have no other copy, and only the device that made them can offer them, to its own home. So a
//! move leaves that device in a folder, with its key and its kept groups and nothing else. It is open whenever its successor
//! is, and starts over and follows erasures as any device does. Once a backup has all its groups, it is a [spare].

mod spare;

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use seamline_core::DeviceId;
use seamline_core::protocol::Goodbye;
use seamline_device_store::{Disk, Store};
use seamline_link::AddressBook;
use tokio::sync::Mutex;
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::open::{sync, unblocked};
use super::{Device, Options};
use crate::storage::{self, Table, WriteBatch};
use crate::{Error, Storage, StorageError};

/// A folder's name, before its device's id.
const PREFIX: &str = "former-";
/// In place of that id, while the folder is being deleted.
const DELETED: &str = "deleted";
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
/// The move has just synced with the same hosts.
const ANNOUNCING_TIME: Duration = Duration::from_secs(10);
const DELIVERY_LOOK_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct Formers {
    /// Each with whether it is a spare.
    devices: Vec<(Device, Arc<AtomicBool>)>,
    deletions: Mutex<JoinSet<()>>,
}

/// Makes the folder of a device that is about to be replaced. One that keeps no group must still answer a roll.
pub(super) fn leave_behind(store: &Store, directory: &Path, device: DeviceId) -> Result<(), Error> {
    let options = options_of(directory, device);
    let (mut copy, disk, _) = Disk::open(&options.directory, &options.witness_path())?;
    let mut batch = WriteBatch::default();
    batch.put(Table::Moved.key(), &true);
    for table in TABLES {
        storage::for_each_record(store, table.key()..vec![table as u8 + 1], |(key, value)| {
            batch.changes.push((key, Some(value)));
            if batch.changes.len() == BATCH_RECORDS {
                copy.write(&std::mem::take(&mut batch))?;
            }
            Ok(())
        })?;
    }
    copy.write(&batch)?;
    Ok(sync(&disk, None)?)
}

fn options_of(directory: &Path, device: DeviceId) -> Options {
    Options::new(directory.join(format!("{PREFIX}{device}")))
}

/// Has a device that was just replaced tell its home so. The next backup may be the end of its folder, and must excuse it from the roll.
pub(super) async fn announce_move(successor: &Options, device: DeviceId) -> Result<(), Error> {
    let options = Options { proxy: successor.proxy.clone(), ..options_of(&successor.directory, device) };
    let former = Device::open_alone(options).await?;
    let synced = timeout(ANNOUNCING_TIME, former.sync()).await;
    former.close_alone().await;
    synced.unwrap_or(Err(Error::TimedOut))
}

/// The folders to open. It deletes what an interrupted move or deletion has left.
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
    Ok(folders)
}

/// Gives each the addresses of the successor's latest token, which may be the only ones at which servers still answer.
fn prepared_folders(directory: &Path, own: DeviceId) -> Result<Vec<PathBuf>, Error> {
    let (folders, hosts) =
        (spare::without_surplus(folders(directory, Some(own))?), AddressBook::open(directory).introduced());
    for book in folders.iter().map(|folder| AddressBook::open(folder)) {
        if !hosts.is_empty()
            && book.suggest(&hosts)
            && let Err(error) = book.save()
        {
            tracing::warn!(%error, "could not give a former device the token's addresses");
        }
    }
    Ok(folders)
}

impl Formers {
    /// Opens those of a device that has just been opened. One that is damaged must not keep a till from selling.
    pub async fn open(successor: &Device, options: &Options) -> Result<Self, Error> {
        let (own, successor) = (successor.identity().device, successor.shared());
        let (mut formers, directory) = (Self::default(), options.directory.clone());
        for folder in unblocked(move || prepared_folders(&directory, own)).await? {
            let Options { proxy, is_offline, .. } = options.clone();
            match Device::open_alone(Options { proxy, is_offline, ..Options::new(&folder) }).await {
                Ok(former) => {
                    let is_spare = Arc::new(AtomicBool::new(spare::since(&folder).is_some()));
                    formers.devices.push((former.clone(), is_spare.clone()));
                    let deletion = spare::look_after(former, folder, successor.clone(), is_spare);
                    formers.deletions.get_mut().spawn(async {
                        deletion
                            .await
                            .unwrap_or_else(|error| tracing::warn!(%error, "a former device stays"));
                    });
                }
                Err(error) => tracing::error!(%error, ?folder, "cannot open the edits from before a move"),
            }
        }
        Ok(formers)
    }

    pub fn set_offline(&self, is_offline: bool) {
        for (former, _) in &self.devices {
            // One that has been deleted is closed.
            former.set_offline(is_offline).ok();
        }
    }

    /// Waits until each but a spare has heard of any restore that its successor has, and has delivered all that it then offers.
    pub async fn delivered(&self, successor: &Device) {
        while self.are_delivering(successor) {
            successor.pause(DELIVERY_LOOK_INTERVAL).await;
        }
    }

    pub fn are_delivering(&self, successor: &Device) -> bool {
        self.devices.iter().any(|(former, is_spare)| {
            !is_spare.load(Ordering::Relaxed) && is_delivering(former, successor).unwrap_or(false)
        })
    }

    pub async fn close(&self) {
        self.deletions.lock().await.shutdown().await;
        for (former, _) in &self.devices {
            former.close_alone().await;
        }
    }
}

fn is_delivering(former: &Device, successor: &Device) -> Result<bool, Error> {
    let has_heard = former.peek_topology()?.incarnation >= successor.peek_topology()?.incarnation;
    let status = former.status()?;
    let is_discarded = status.last_error.is_some_and(|it| it.ends_with(&Goodbye::Discarded.to_string()));
    Ok(!is_discarded && (!has_heard || status.unreceived_groups > 0))
}
