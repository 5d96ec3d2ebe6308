//! Entries on a code whose place has gone to another line, by a transfer or an upgrade.
//!
//! Whoever is inside on the old code is inside on the new one too. But an entry after the change was made on a void code, at a
//! gate that had not heard, so it is flagged. No till sees the gate list, so only the clocks can say which came first.
//! Clocks can be wrong, so that never changes who is inside.

use std::collections::{BTreeMap, BTreeSet};

use super::pages::{Handover, Page};
use super::{Admission, Line};
use crate::Name;

/// When one sale's codes became void.
pub(super) struct OldCodes(BTreeMap<Name, Vec<Handover>>);

impl OldCodes {
    pub fn of(page: &Page) -> Self {
        Self(page.handovers())
    }

    /// Whether the code of an ended place was void at some time. None if its ending has no clock, as before format 35.
    pub fn was_void(&self, line: &Name, place: u64, clock_ms: u64) -> Option<bool> {
        // No row ends a transfer that has lost to a rival edit. It was never valid.
        let first = self.endings(line, place).map(|it| it.clock_ms).min();
        first.map_or(Some(true), |ended_ms| Some(ended_ms? < clock_ms))
    }

    /// Whether any ending of a place gave it to no other of the sale's `lines`.
    pub fn is_refunded(&self, line: &Name, place: u64, lines: &[Line<Admission>]) -> bool {
        // Before format 35 no ending has a clock. A transfer's names its heir, but an upgrade shows only by the line that its device added.
        let heirs = BTreeSet::from_iter(self.0.values().flatten().filter_map(|it| it.heir.as_ref()));
        let added =
            lines.iter().filter(|it| it.id != *line && !it.id.is_of_basket() && it.places.contains(place));
        let upgraders =
            BTreeSet::from_iter(added.filter(|it| !heirs.contains(&it.id)).map(|it| it.id.device_tag()));
        self.endings(line, place).any(|it| {
            it.clock_ms.is_none() && it.heir.is_none() && !upgraders.contains(it.stamp.device_tag())
        })
    }

    fn endings(&self, line: &Name, place: u64) -> impl Iterator<Item = &Handover> {
        let handovers = self.0.get(line).into_iter().flatten();
        handovers.filter(move |it| it.ending.part().is_none_or(|part| part.contains(place)))
    }
}
