//! Refunds that wait at a seam with no leader, as that seam's voters tell all other servers. From format 35.
//!
//! The item's own seam takes those units for sold for as long as the other is down, and most routers do not have the
//! [refund's row](super::refunds). So each voter that knows of no leader names the items again and again, and a router keeps
//! their refusals from being final. Word that is not repeated lapses, so no dead server can end "sold out".

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use seamline_core::{Moment, Scope, ServerId};

use super::refunds::ItemId;

const TELL_INTERVAL: Duration = Duration::from_millis(250);
/// Long enough for a new leader to pass a refund on.
const KEPT_TIME: Duration = Duration::from_secs(2);
/// The most that one message names.
pub(super) const ITEMS_MAX: usize = 1024;

#[derive(Default)]
pub(super) struct StrandedRefunds {
    /// By the voter and its seam: the last word, and when it came.
    heard: BTreeMap<(ServerId, Scope), (Moment, BTreeSet<ItemId>)>,
    tell_at: Moment,
}

impl StrandedRefunds {
    pub fn hear(&mut self, now: Moment, teller: (ServerId, Scope), items: BTreeSet<ItemId>) {
        self.heard.insert(teller, (now, items));
    }

    pub fn has(&self, item: &ItemId) -> bool {
        self.heard.values().any(|(_, items)| items.contains(item))
    }

    /// Forgets old word, and says whether it is time to tell the others again.
    pub fn tick(&mut self, now: Moment) -> bool {
        self.heard.retain(|_, (at, _)| now - *at < KEPT_TIME);
        let is_due = self.tell_at <= now;
        if is_due {
            self.tell_at = now + TELL_INTERVAL;
        }
        is_due
    }
}
