//! Scans of a code whose place has gone to another line, by a transfer or an upgrade.
//!
//! Whoever came in before that is inside on the new code too. An entry after it was made on a void code, at a gate that had not
//! heard, so it is flagged. After a transfer it was also somebody else's, and does not keep the new holder out.
//! No till sees the gate list, so only the clocks can say which came first. A row of format 34 or earlier has neither a
//! line nor a clock, and such an entry counts as the earlier.

use std::collections::BTreeMap;

use rangemap::RangeMap;
use seamline_core::Units;

use super::pages::{Handover, Page};
use super::{Admission, Line, Verdict};
use crate::Name;

pub(super) struct Stays<'a> {
    lines: BTreeMap<&'a Name, &'a Line<Admission>>,
    handovers: BTreeMap<Name, Vec<Handover>>,
    /// The line of the code by which each place last came in.
    entered_on: RangeMap<u64, Name>,
}

/// What a scan's line means for it.
#[derive(Default)]
pub(super) struct Finding {
    pub was_void: bool,
    pub is_former_holders: bool,
}

impl<'a> Stays<'a> {
    pub fn new(page: &Page, lines: &'a [Line<Admission>]) -> Self {
        let lines = lines.iter().map(|line| (&line.id, line)).collect();
        Self { lines, handovers: page.handovers(), entered_on: RangeMap::new() }
    }

    /// Takes a ticket's next scan.
    pub fn replay(
        &mut self,
        verdict: Verdict,
        places: &Units,
        line: Option<&Name>,
        clock_ms: u64,
    ) -> Finding {
        match (verdict, line.zip(places.iter().next())) {
            (Verdict::Admitted, Some((line, place))) => {
                let finding = self.judge_entry(line, place, clock_ms);
                if !finding.is_former_holders {
                    self.entered_on.insert(place..place + 1, line.clone());
                }
                return finding;
            }
            (Verdict::Admitted, None) => places.ranges().for_each(|run| self.entered_on.remove(run)),
            (Verdict::Left, Some((line, place)))
                if self.entered_on.get(&place).is_some_and(|it| it != line) =>
            {
                return self.judge_entry(line, place, u64::MAX);
            }
            _ => {}
        }
        Finding::default()
    }

    fn judge_entry(&self, line: &Name, place: u64, clock_ms: u64) -> Finding {
        if !self.lines.get(line).is_some_and(|line| line.ended_places.contains(place)) {
            return Finding::default();
        }
        let handovers = self.handovers.get(line).into_iter().flatten();
        let of_place = handovers.filter(|it| it.ending.part().is_none_or(|part| part.contains(place)));
        match of_place.min_by_key(|it| it.clock_ms) {
            Some(first) => {
                let was_void = first.clock_ms.is_some_and(|ended_ms| ended_ms < clock_ms);
                Finding { was_void, is_former_holders: was_void && first.is_transfer }
            }
            // No row ends a transfer that has lost to a rival edit. It was never valid.
            None => Finding { was_void: true, is_former_holders: true },
        }
    }
}
