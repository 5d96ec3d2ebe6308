//! Blanking a device's group that is about to be stored again, after its erasure.
//!
//! A till offers such a group after a restore, and a partial backup copies one from the log. It gets the [`Voucher`] that its
//! device would have been given, so it still counts as the original. Only recorded erasures are applied, and those give the
//! original the same rows.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use seamline_core::erasure::{Erasure, Voucher};
use seamline_core::{Dot, FingerprintKey, Group};

use super::{Remarks, State, StoredRow, fingerprints, remarks};
use crate::disk::Result;

/// Some erasures, by the groups that wrote their versions.
pub struct Blanker {
    key: FingerprintKey,
    erasures: BTreeMap<Dot, Vec<Erasure>>,
}

impl Blanker {
    pub fn new(state: &State) -> Self {
        Self { key: state.fingerprint_key, erasures: BTreeMap::new() }
    }

    /// Takes one row of a scan of the root's records.
    pub fn add_record(&mut self, record: &StoredRow) -> Result<ControlFlow<()>> {
        if let Some(erasure) = Erasure::of_record(&record.decode()?) {
            self.erasures.entry(erasure.version.unsalted()).or_default().push(erasure);
        }
        Ok(ControlFlow::Continue(()))
    }

    /// The group must have its server's [`Remarks`], which name its versions.
    pub fn blank(&self, group: &mut Group) {
        let Some(erasures) = self.erasures.get(&group.dot) else { return };
        let Some(Remarks { salt, .. }) = Remarks::take(&mut group.clone()) else { return };
        let mut added = group.edits.split_off(remarks::own_edits(&group.edits).len());
        for erasure in erasures.iter().filter(|it| it.version == group.dot.salted(salt)) {
            let (own, earlier) = ((group.dot, group.edits.clone()), added.iter().find_map(Voucher::of_edit));
            if let Some(voucher) = fingerprints::vouch(self.key, own, earlier, erasure.clone()) {
                erasure.blank(&mut group.edits);
                added.retain(|edit| Voucher::of_edit(edit).is_none());
                added.insert(0, voucher.edit(group.home));
            }
        }
        group.edits.extend(added);
    }
}
