//! When a device looks whether its [`Recent`] groups still have room.

use std::time::Duration;

use seamline_core::Moment;

use super::Replica;
use crate::Error;
use crate::outbox::Recent;
use crate::storage::Storage;

/// Other programs may fill the disk while no cut comes, and an offline till needs the room for its sales.
const LOOK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Keeping {
    /// Whether there may be something to drop.
    pub is_due: bool,
    look_at: Moment,
}

impl<S: Storage> Replica<S> {
    /// Drops some of the oldest covered groups, if room is short.
    pub(super) fn drop_old_groups(&mut self, now: Moment) -> Result<(), Error> {
        if !self.keeping.is_due && now < self.keeping.look_at {
            return Ok(());
        }
        if let Some(batch) = Recent::load(self.io.storage())?.trim(self.io.storage())? {
            return self.io.write(&batch);
        }
        self.keeping.is_due = false;
        self.keeping.look_at = now + LOOK_INTERVAL;
        Ok(())
    }

    /// Whether its own groups and so many other bytes leave no room for any edit that is older than those.
    pub(crate) fn has_no_room_beyond(&self, other_bytes: u64) -> Result<bool, Error> {
        Ok(Recent::load(self.io.storage())?.fill_the_room(self.io.storage(), other_bytes))
    }
}
