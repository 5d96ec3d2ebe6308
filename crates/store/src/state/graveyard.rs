//! Tombstones, and when they go.
//!
//! Merging needs no tombstones, because groups arrive after their causes. They exist only to tell a returning
//! device what was removed. So each scope keeps a fixed number, in a ring: a new one pushes the oldest out, with
//! no scan, no clock, and no waiting for an absent device. One that missed more gets its shapes afresh.

use seamline_core::{Scope, codec};
use serde::{Deserialize, Serialize};

use super::Stamp;
use super::layout::{self, Changes};
use crate::disk::{Result, Snapshot, Volume};

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Graveyard {
    buried: u64,
    /// Removals up to this stamp may have been forgotten.
    pub horizon: Stamp,
}

impl Graveyard {
    /// Notes the keys that a cut removed, and collects as many of the oldest tombstones.
    ///
    /// `changes` must go on to write the cut's rows, so that one which comes back to life in this very cut stays.
    pub fn bury(
        &mut self,
        store: &dyn Snapshot,
        (scope, stamp): (Scope, Stamp),
        keys: &[&str],
        capacity: u64,
        changes: &mut Changes,
    ) -> Result<()> {
        // A cut with more removals than the ring holds has to overflow it, or it would overwrite its own.
        let capacity = capacity.max(keys.len() as u64);
        for key in keys {
            let slot = layout::grave(scope, self.buried % capacity);
            if let Some((removed_at, old_key)) = layout::load::<(Stamp, String)>(store, &slot)? {
                let row = layout::row(scope, &old_key);
                let stamp_of = |value: Vec<u8>| codec::decode_front(&value).map(|(stamp, _)| stamp);
                let changed_at = store.get(&row)?.map(stamp_of).transpose();
                if changed_at.map_err(Volume::State.damaged())? == Some(removed_at) {
                    self.horizon = self.horizon.max(removed_at);
                    changes.push((row, None));
                }
            }
            changes.push((slot, Some(codec::encode(&(stamp, key)))));
            self.buried += 1;
        }
        Ok(())
    }
}
