//! Refunds that are received, and stuck on their way to their items' seams.
//!
//! A refund goes by way of its holder's home. The item's own seam takes those units for sold for as long as that home is slow or
//! down, and most routers do not have the [refund's row](super::refunds). So a router keeps a shortage from being final:
//!
//! | the home | a router knows since |
//! | --- | --- |
//! | has no leader, or one that is stuck | its voters name the items again and again. Word that is not repeated lapses. |
//! | is cut off, dead or behind a backlog either way, or has yet to merge what was parked or is on devices alone | this server's standing census has lapsed. The refund may then be of any item. |
//!
//! Both take a moment to show. So the refusal of a pending sale, which is final, waits for a census that began after its claim, and
//! then for word of any refund that the census has brought to its home.
//!
//! Any till may refund any sale, so a lapse counts against a site's own items too. But their pending sales are then declined as
//! "none now", and at once. Otherwise every site would wait for one that is away.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use seamline_core::{Moment, Scope, ServerId, fail_point};

use super::refunds::ItemId;

const TELL_INTERVAL: Duration = Duration::from_millis(250);
/// A seam that is at work passes a refund on sooner than this.
pub(super) const STUCK_TIME: Duration = Duration::from_millis(250);
/// By then a refund has been passed on, or has been stuck and told of.
const WORD_TIME: Duration = Duration::from_millis(750);
/// Long enough for a new leader to pass a refund on.
const KEPT_TIME: Duration = Duration::from_secs(2);
/// The most that one message names.
pub(super) const ITEMS_MAX: usize = 1024;

#[derive(Default)]
pub(super) struct StrandedRefunds {
    /// By the voter and its seam: the last word, and when it came.
    heard: BTreeMap<(ServerId, Scope), (Moment, BTreeSet<ItemId>)>,
    tell_at: Moment,
    /// The moments of which this server's cut has every receipt, oldest first, each with when that became known. Empty if the
    /// census has lapsed.
    censuses: VecDeque<(Moment, Moment)>,
}

impl StrandedRefunds {
    /// See [`crate::Seams::note_census`].
    pub fn note_census(&mut self, whole_at: Option<Moment>, now: Moment) {
        let Some(whole_at) = whole_at else { return self.censuses.clear() };
        if self.censuses.back().is_none_or(|&(last, _)| last < whole_at) {
            self.censuses.push_back((whole_at, now));
        }
        while self.censuses.get(1).is_some_and(|&(_, known_at)| now - known_at >= WORD_TIME) {
            self.censuses.pop_front();
        }
    }

    /// Whether a refund of any item may have a receipt, and be in no cut of this server.
    pub fn may_be_any(&self) -> bool {
        // A census would hide the second bug within a second, and no scene forces and restocks so soon.
        self.censuses.is_empty()
            && !fail_point!("sold-out-needs-no-census")
            && !fail_point!("force-restocks-unheard")
    }

    /// Whether every refund that had a receipt at some moment has been passed on by now, or told of.
    pub fn has_word_of_all(&self, moment: Moment, now: Moment) -> bool {
        self.censuses.iter().any(|&(whole_at, known_at)| moment <= whole_at && now - known_at >= WORD_TIME)
    }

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
