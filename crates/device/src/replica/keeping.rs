//! When a device may forget a group that a cut has covered: once a backup has it, or the disk has no room for it.
//!
//! The device sets a *checkpoint*: its last covered group, and the cut that it then shows. It asks its server about that cut
//! from time to time. Once a backup has the cut, the groups up to the checkpoint may go, and the device sets the next.
//! The checkpoint is on the disk, since a till may never run from one backup to the next.
//!
//! A device with only a few megabytes of [`Recent`] groups keeps them all, and asks nothing.

use std::time::Duration;

use seamline_core::protocol::ToServer;
use seamline_core::{Format, Moment, Position};
use serde::{Deserialize, Serialize};

use super::Replica;
use crate::outbox::Recent;
use crate::storage::{self, Storage, Table, WriteBatch};
use crate::{Error, GroupNumber};

/// Backups are hours apart, and an answer only frees room.
const ASK_INTERVAL: Duration = Duration::from_secs(10);
/// Other programs may fill the disk while no cut comes, and an offline till needs the room for its sales.
const LOOK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Keeping {
    /// Whether there may be something to drop.
    pub is_due: bool,
    ask_at: Moment,
    look_at: Moment,
}

#[derive(Default, Serialize, Deserialize)]
struct Progress {
    /// The last group that a backup is known to have.
    backed_up: u64,
    checkpoint: Option<(u64, Position)>,
}

impl<S: Storage> Replica<S> {
    /// Drops some of the oldest covered groups, or asks whether it may.
    pub(super) fn drop_old_groups(&mut self, now: Moment) -> Result<(), Error> {
        if !self.keeping.is_due && now < self.keeping.look_at {
            return Ok(());
        }
        let mut recent = Recent::load(self.io.storage())?;
        let progress = self.backup_progress()?;
        if let Some(batch) = recent.trim(self.io.storage(), GroupNumber(progress.backed_up))? {
            return self.io.write(&batch);
        }
        if self.keeping.is_due && recent.has_surplus() {
            self.ask_about_backup(now, progress)?;
        }
        self.keeping.is_due = false;
        self.keeping.look_at = now + LOOK_INTERVAL;
        Ok(())
    }

    /// Takes a server's word that a backup has a cut.
    pub(super) fn note_backed_up(&mut self, cut: Position) -> Result<(), Error> {
        let checkpoint = self.backup_progress()?.checkpoint.filter(|(_, asked)| *asked == cut);
        let Some((backed_up, _)) = checkpoint else { return Ok(()) };
        self.keeping.is_due = true;
        self.store_backup_progress(&Progress { backed_up, checkpoint: None })
    }

    fn ask_about_backup(&mut self, now: Moment, mut progress: Progress) -> Result<(), Error> {
        if progress.checkpoint.is_none()
            && let Some(shown) = self.view.resume_token()
        {
            progress.checkpoint = Some((self.outbox.covered().0, shown.position));
            self.store_backup_progress(&progress)?;
        }
        let can_ask = self.uplink.is_welcome() && self.uplink.format() >= Some(Format::V34);
        if let Some((_, cut)) = progress.checkpoint.filter(|_| can_ask && self.keeping.ask_at <= now) {
            self.keeping.ask_at = now + ASK_INTERVAL;
            self.uplink.send(now, &mut self.io, ToServer::IsBackedUp(cut));
        }
        Ok(())
    }

    fn backup_progress(&self) -> Result<Progress, Error> {
        Ok(storage::load(self.io.storage(), &Table::BackedUp.key())?.unwrap_or_default())
    }

    fn store_backup_progress(&mut self, progress: &Progress) -> Result<(), Error> {
        let mut batch = WriteBatch::default();
        batch.put(Table::BackedUp.key(), progress);
        self.io.write(&batch)
    }
}
