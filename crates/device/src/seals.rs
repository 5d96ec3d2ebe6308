//! The [seals](SealedRight) of the device's rights, from their arrival until no group that the device keeps can need them.
//!
//! A seal is written before the cut that brings its right, so the sync that saves that cut saves the seal. It is in a table
//! of its own, and stays when the device gives up its rights, since that is when the groups that spent them are offered again.
//!
//! A sweep goes round the table. It notes the device's last group beside each seal whose right is no longer held, and deletes
//! the seal once that group has been dropped.

use seamline_core::protocol::ToDevice;
use seamline_core::rights::{Seal, SealedRight, ShownSeals};
use seamline_core::{Bytes, DeviceId, Distrust, Edit, Op, codec};
use serde::{Deserialize, Serialize};

use crate::storage::{self, Storage, StorageError, Table, WriteBatch};

/// The sweep looks at so many seals for each that is stored. Each needs two looks, so the rest keeps dead ones a minority.
const LOOKS_PER_SEAL: usize = 4;
/// How many it looks at in one step.
const STEP_SEALS: usize = 32;
/// A salvage numbers the groups again, from more than this above their old numbers.
const RENUMBERED_DISTANCE: u64 = 1 << 31;
/// With so many bytes of seals, the largest group still fits a frame.
const SHOWN_BYTES_MAX: usize = 1 << 20;

#[derive(Serialize, Deserialize)]
struct Stored {
    right: SealedRight,
    /// No later group than this one uses the right. None until the sweep has found the right gone.
    last_group: Option<u64>,
}

/// What the device has yet to do about its seals.
#[derive(Default)]
pub(crate) struct Seals {
    /// The one for the message that comes next.
    announced: Option<Seal>,
    /// The last that a server has sent. Each connection's first seal brings its own.
    commission: Bytes,
    looks_due: usize,
}

fn key_of(right_key: &str) -> Vec<u8> {
    [&Table::Seals.key(), right_key.as_bytes()].concat()
}

/// Whether a right has a seal that servers would believe.
pub(crate) fn has_seal(
    storage: &dyn Storage,
    right_key: &str,
    distrust: &Distrust,
) -> Result<bool, StorageError> {
    let stored: Option<Stored> = storage::load(storage, &key_of(right_key))?;
    Ok(stored.is_some_and(|stored| stored.right.is_believed(distrust)))
}

/// Adds to a group that is being uploaded the seals that its connection lacks. Returns their size.
pub(crate) fn show(
    edits: &mut Vec<Edit>,
    shown: &mut ShownSeals<()>,
    storage: &dyn Storage,
) -> Result<usize, StorageError> {
    let (mut added, mut bytes) = (Vec::new(), 0);
    for edit in edits.iter().filter(|edit| matches!(edit.op, Op::Spend(..) | Op::HandBack(_))) {
        if shown.get(&edit.key).is_none()
            && let Some(Stored { right, .. }) = storage::load(storage, &key_of(&edit.key))?
        {
            let seal = right.edit(edit.scope);
            if bytes + codec::encoded_len(&seal) <= SHOWN_BYTES_MAX {
                bytes += codec::encoded_len(&seal);
                added.push(seal);
                shown.add(right.key, ());
            }
        }
    }
    shown.forget_oldest();
    edits.extend(added);
    Ok(bytes)
}

impl Seals {
    /// The batch that stores the seals which a server's message brings or completes, if there are any.
    pub fn take(&mut self, message: &ToDevice, device: DeviceId) -> Option<WriteBatch> {
        if let ToDevice::Seals(seal) = message {
            if !seal.commission.is_empty() {
                self.commission = seal.commission.clone();
            }
            self.announced = Some(Seal { commission: self.commission.clone(), ..*seal });
            return None;
        }
        let seal = self.announced.take()?;
        let mut rights = match message {
            ToDevice::SealedRights(rights) => rights.clone(),
            ToDevice::Cut(cut) => {
                let rows = cut.shapes.iter().flat_map(|(_, rows)| rows);
                SealedRight::among(rows, device, cut.bookmark.position)
            }
            ToDevice::Stage(stage) => SealedRight::among(stage.rows.iter(), device, stage.progress.latest),
            _ => return None,
        };
        SealedRight::add_paths(&mut rights, device);
        self.looks_due += LOOKS_PER_SEAL * rights.len();
        let mut batch = WriteBatch::default();
        for right in rights {
            let right = SealedRight { seal: Some(seal.clone()), ..right };
            batch.put(key_of(&right.key), &Stored { right, last_group: None });
        }
        Some(batch)
    }

    pub fn is_sweep_due(&self) -> bool {
        self.looks_due >= STEP_SEALS
    }

    /// The batch for one step of the sweep. The device keeps the groups from `first_kept` to `last_committed`.
    pub fn sweep(
        &mut self,
        storage: &dyn Storage,
        (first_kept, last_committed): (u64, u64),
        may_yet_be_used: impl Fn(&SealedRight) -> bool,
    ) -> Result<WriteBatch, StorageError> {
        self.looks_due -= STEP_SEALS;
        // The table's first record is the key of the last right that the sweep has looked at.
        let after: String = storage::load(storage, &Table::Seals.key())?.unwrap_or_default();
        let (from, end) = ([key_of(&after), vec![0]].concat(), vec![Table::Seals as u8 + 1]);
        let records = storage.scan(&from..&end, STEP_SEALS)?;
        let (mut batch, mut reached) = (WriteBatch::default(), String::new());
        for (key, value) in &records {
            let Stored { right, last_group } = codec::decode(value)?;
            let is_current =
                |&last: &u64| last <= last_committed && first_kept.saturating_sub(last) < RENUMBERED_DISTANCE;
            reached.clone_from(&right.key);
            let due =
                (!may_yet_be_used(&right)).then(|| last_group.filter(is_current).unwrap_or(last_committed));
            if due.is_some_and(|last| last < first_kept) {
                batch.delete(key.clone());
            } else if due != last_group {
                batch.put(key.clone(), &Stored { right, last_group: due });
            }
        }
        batch.put(Table::Seals.key(), &if records.len() < STEP_SEALS { String::new() } else { reached });
        Ok(batch)
    }
}
