//! Blanking a device's group that is about to be stored again, after its erasure.
//!
//! A till offers such a group after a restore, and a partial backup copies one from the log. It gets the [`Voucher`] that its
//! device would have been given, so it still counts as the original. Recorded erasures give the original the same rows.
//!
//! No record names the write that made a sale pending, since that had been replaced. It is blanked as its till would blank it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use seamline_core::erasure::{Erasure, Voucher, is_pending_key, pending_intent};
use seamline_core::lasting_erasure::LastingErasure;
use seamline_core::{Dot, Edit, FingerprintKey, Group, Op, Scope};

use super::{Remarks, State, StoredRow, fingerprints, remarks};
use crate::disk::Result;

/// Some erasures, by the groups that wrote their versions.
pub struct Blanker {
    key: FingerprintKey,
    erasures: BTreeMap<Dot, Vec<Erasure>>,
    /// The keys of the pending rows whose earlier writes are to lose their intents.
    replaced: BTreeSet<(Scope, String)>,
}

impl Blanker {
    pub fn new(state: &State) -> Self {
        Self { key: state.fingerprint_key, erasures: BTreeMap::new(), replaced: BTreeSet::new() }
    }

    /// Takes one row of a scan of the root's records.
    pub fn add_record(&mut self, record: &StoredRow) -> Result<ControlFlow<()>> {
        let Some(erasure) = Erasure::of_record(&record.decode()?) else {
            return Ok(ControlFlow::Continue(()));
        };
        if !erasure.bytes.is_empty() {
            self.erasures.entry(erasure.version.unsalted()).or_default().push(erasure);
        } else if is_pending_key(&erasure.key) {
            self.replaced.insert((erasure.scope, erasure.key));
        } else if LastingErasure::of(&erasure).is_some_and(|it| it.has_buyer) {
            self.replaced.insert((erasure.scope, erasure.key + "pending"));
        }
        Ok(ControlFlow::Continue(()))
    }

    /// The group must have its server's [`Remarks`], which name its versions. Returns the erasures that it has made up for
    /// pending writes. A lane needs those before the group, for any host that has the original.
    pub fn blank(&self, group: &mut Group) -> Vec<Erasure> {
        let recorded = self.erasures.get(&group.dot).map_or(&[][..], Vec::as_slice);
        let intent_in = |Edit { scope, key, op }: &Edit| {
            let Op::Write { value, .. } = op else { return None };
            let (bytes, place) = (pending_intent(key, value)?, (*scope, key.clone()));
            self.replaced.contains(&place).then_some((place, bytes))
        };
        let intents = Vec::from_iter(group.edits.iter().filter_map(intent_in));
        if recorded.is_empty() && intents.is_empty() {
            return Vec::new();
        }
        let Some(Remarks { salt, .. }) = Remarks::take(&mut group.clone()) else { return Vec::new() };
        let version = group.dot.salted(salt);
        let made = Vec::from_iter(intents.into_iter().map(|((scope, key), bytes)| Erasure {
            scope,
            key,
            version,
            bytes,
        }));
        let mut added = group.edits.split_off(remarks::own_edits(&group.edits).len());
        for erasure in recorded.iter().filter(|it| it.version == version).chain(&made) {
            let (own, earlier) = ((group.dot, group.edits.clone()), added.iter().find_map(Voucher::of_edit));
            if let Some(voucher) = fingerprints::vouch(self.key, own, earlier, erasure.clone()) {
                erasure.blank(&mut group.edits);
                added.retain(|edit| Voucher::of_edit(edit).is_none());
                added.insert(0, voucher.edit(group.home));
            }
        }
        group.edits.extend(added);
        made
    }
}
