//! Entries on a code whose place has gone to another line, by a transfer or an upgrade.
//!
//! Whoever is inside on the old code is inside on the new one too. But an entry after the change was made on a void code, at a
//! gate that had not heard, so it is flagged. An entry that the change's till had seen came first. Of any other, only the clocks can
//! tell. Clocks can be wrong, so that never changes who is inside.

use std::collections::{BTreeMap, BTreeSet};

use super::line::Deed;
use super::pages::{Handover, Page};
use super::{Admission, Line};
use crate::Name;

/// When one sale's codes became void.
pub(super) struct OldCodes(BTreeMap<Name, Vec<Handover>>);

impl OldCodes {
    pub fn of(page: &Page) -> Self {
        Self(page.handovers())
    }

    /// Whether the code of an ended place was void at a scan, with this stamped id and clock. None if its ending has no clock.
    pub fn was_void(&self, line: &Name, place: u64, (scan, clock_ms): (&Name, u64)) -> Option<bool> {
        let came_first = |Handover { note, .. }: &Handover| {
            let is_seen =
                note.entries_seen.get(scan.device_tag()).is_some_and(|&last_ms| clock_ms <= last_ms);
            Some(note.clock_ms? < clock_ms && !is_seen)
        };
        let endings = Option::<Vec<bool>>::from_iter(self.endings(line, place).map(came_first))?;
        // No row ends a transfer that has lost to a rival edit. It was never valid.
        Some(endings.is_empty() || endings.contains(&true))
    }

    /// Whether any ending of a place gave it to no other of the sale's `lines`.
    pub fn is_refunded(&self, line: &Name, place: u64, lines: &[Line<Admission>]) -> bool {
        // Of the endings that do not say their deed, a transfer's names its heir. An upgrade's has a clock from format 35 on, and
        // before that shows only by the line that its device added.
        let heirs = BTreeSet::from_iter(self.0.values().flatten().filter_map(|it| it.heir.as_ref()));
        let added =
            lines.iter().filter(|it| it.id != *line && !it.id.is_of_basket() && it.places.contains(place));
        let upgraders =
            BTreeSet::from_iter(added.filter(|it| !heirs.contains(&it.id)).map(|it| it.id.device_tag()));
        self.endings(line, place).any(|it| match it.note.deed {
            Deed::Unsaid => {
                it.note.clock_ms.is_none() && it.heir.is_none() && !upgraders.contains(it.stamp.device_tag())
            }
            deed => deed == Deed::Refund,
        })
    }

    fn endings(&self, line: &Name, place: u64) -> impl Iterator<Item = &Handover> {
        let handovers = self.0.get(line).into_iter().flatten();
        handovers.filter(move |it| it.ending.part().is_none_or(|part| part.contains(place)))
    }
}
