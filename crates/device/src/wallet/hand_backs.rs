//! The units that this device has handed back, and that a seam may still count as out.
//!
//! A hand-back waits in the outbox behind all earlier groups, and a claim does not. So a seam can say "none now" of units
//! that are on their way to it. That is true enough for a customer, but must not decline a pending sale for good.

use std::collections::VecDeque;

use seamline_core::Moment;

use super::Holding;
use super::pending::RETRY_INTERVAL;
use crate::GroupNumber;
use crate::outbox::Outbox;

/// Past so many, the oldest is forgotten, and may then have been of any item.
const REMEMBERED_MAX: usize = 1024;

#[derive(Default)]
pub(super) struct HandBacks {
    /// Oldest first, each with when a cut was first seen to cover its group.
    recent: VecDeque<(GroupNumber, Option<Moment>, Holding)>,
    last_forgotten: GroupNumber,
}

impl HandBacks {
    pub fn note(&mut self, group: GroupNumber, units: Holding) {
        if self.recent.len() >= REMEMBERED_MAX
            && let Some((oldest, ..)) = self.recent.pop_front()
        {
            self.last_forgotten = oldest;
        }
        self.recent.push_back((group, None, units));
    }

    /// None if that is not known, as when the outbox still has groups of an earlier run.
    pub fn under_way(&mut self, now: Moment, outbox: &Outbox) -> Option<impl Iterator<Item = &Holding>> {
        let covered = outbox.covered();
        // A refusal may have crossed the cut, and a site has yet to pass its slice's units on to their keeper.
        self.recent.retain_mut(|(group, seen_at, _)| {
            *group > covered || now - *seen_at.get_or_insert(now) < RETRY_INTERVAL
        });
        let before_this_run = outbox.committed().0.saturating_sub(outbox.next_dot().sequence - 1);
        let is_known = self.last_forgotten <= covered && before_this_run <= covered.0;
        is_known.then(|| self.recent.iter().map(|(.., units)| units))
    }
}
