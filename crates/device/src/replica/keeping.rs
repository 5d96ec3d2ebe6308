//! When a device may forget a group that a cut has covered: once a backup has it, or the disk has no room for it.
//!
//! The device sets a *checkpoint*: its last covered group, and the cut that it then shows. It asks its server about that cut
//! from time to time. Once a backup has the cut, the groups up to the checkpoint may go, and the device sets the next.
//! The checkpoint is on the disk, since a till may never run from one backup to the next.
//!
//! A device with only a few megabytes of [`Recent`] groups keeps them all, and asks nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use seamline_core::protocol::ToServer;
use seamline_core::{Format, LaneId, Moment, Position};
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
    /// The cuts of the devices that this one was before it moved, each with when to ask next. None once a backup has it.
    former_cuts: BTreeMap<(LaneId, u64), Option<Moment>>,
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
        self.keeping.former_cuts.entry((cut.lane, cut.number)).and_modify(|ask_at| *ask_at = None);
        let checkpoint = self.backup_progress()?.checkpoint.filter(|(_, asked)| *asked == cut);
        let Some((backed_up, _)) = checkpoint else { return Ok(()) };
        self.keeping.is_due = true;
        self.store_backup_progress(&Progress { backed_up, checkpoint: None })
    }

    /// For a device that commits no more: a cut that has all its groups. It stays the same until the device starts over.
    pub(crate) fn cut_with_all_groups(&mut self) -> Result<Option<Position>, Error> {
        if !self.outbox.is_empty() {
            return Ok(None);
        }
        let mut progress = self.backup_progress()?;
        progress.checkpoint.take_if(|(last, _)| *last < self.outbox.covered().0);
        self.checkpoint(progress)
    }

    /// Whether a backup is known to have another device's cut. If not, it asks from time to time.
    pub(crate) fn is_backed_up(&mut self, now: Moment, cut: Position) -> bool {
        let ask_at = *self.keeping.former_cuts.entry((cut.lane, cut.number)).or_insert(Some(now));
        if ask_at.is_some_and(|at| at <= now) && self.can_ask_about_backup() {
            self.keeping.former_cuts.insert((cut.lane, cut.number), Some(now + ASK_INTERVAL));
            self.uplink.send(now, &mut self.io, ToServer::IsBackedUp(cut));
        }
        ask_at.is_none()
    }

    fn ask_about_backup(&mut self, now: Moment, progress: Progress) -> Result<(), Error> {
        let is_due = self.can_ask_about_backup() && self.keeping.ask_at <= now;
        if let Some(cut) = self.checkpoint(progress)?.filter(|_| is_due) {
            self.keeping.ask_at = now + ASK_INTERVAL;
            self.uplink.send(now, &mut self.io, ToServer::IsBackedUp(cut));
        }
        Ok(())
    }

    fn can_ask_about_backup(&self) -> bool {
        self.uplink.is_welcome() && self.uplink.format() >= Some(Format::V34)
    }

    /// Sets a checkpoint if there is none, and returns its cut.
    fn checkpoint(&mut self, mut progress: Progress) -> Result<Option<Position>, Error> {
        if progress.checkpoint.is_none()
            && let Some(shown) = self.view.resume_token()
        {
            progress.checkpoint = Some((self.outbox.covered().0, shown.position));
            self.store_backup_progress(&progress)?;
        }
        Ok(progress.checkpoint.map(|(_, cut)| cut))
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
