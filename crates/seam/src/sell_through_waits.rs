//! The routers that wait at a leader for items to [sell through](seamline_escrow::Unsold).

use std::collections::{BTreeMap, BTreeSet};

use seamline_core::Moment;
use seamline_escrow::{Draft, Unsold};

use super::queue::{Asked, Sender};

/// Each wait costs every decision some work.
const WAITS_MAX: usize = 4096;

#[derive(Default)]
pub(super) struct SellThroughWaits {
    items: BTreeMap<String, Vec<(Asked, Unsold)>>,
}

impl SellThroughWaits {
    pub fn has_room(&self) -> bool {
        self.items.values().map(Vec::len).sum::<usize>() < WAITS_MAX
    }

    pub fn push(&mut self, item: String, asked: Asked, unsold: Unsold) {
        self.items.entry(item).or_default().push((asked, unsold));
    }

    /// Must come before a decision takes its returns.
    pub fn follow(&self, draft: &mut Draft<'_>) {
        self.items.keys().for_each(|item| draft.follow(item));
    }

    /// The requests whose items have sold through by this decision's returns. Those that are past their deadlines are
    /// dropped, and taken out of `unanswered`.
    pub fn take_done(
        &mut self,
        now: Moment,
        draft: &Draft<'_>,
        unanswered: &mut BTreeSet<Sender>,
    ) -> Vec<Asked> {
        let mut done = Vec::new();
        self.items.retain(|item, waits| {
            for (asked, _) in waits.extract_if(.., |(asked, _)| now >= asked.deadline) {
                unanswered.remove(&asked.sender);
            }
            let sold_through = waits.extract_if(.., |(_, unsold)| draft.has_sold_through(item, unsold));
            done.extend(sold_through.map(|(asked, _)| asked));
            !waits.is_empty()
        });
        done
    }
}
