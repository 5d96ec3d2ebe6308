//! Refunds that are received, and stuck on their way to their items' seams.
//!
//! A refund goes by way of its holder's home. The item's own seam takes those units for sold for as long as that home is slow or
//! down, and most routers do not have the [refund's row](super::refunds). So a router keeps a shortage from being final:
//!
//! | the home | a router knows since |
//! | --- | --- |
//! | has no leader, or one that is stuck | its voters name the items again and again. Word that is not repeated lapses. |
//! | is cut off or dead | most of its hosts are silent. It may then have a refund of any item. |
//! | is back, and has yet to merge what its far host parked | the root has a [notice](seamline_cluster::Notice) of that. Any item, again. |
//!
//! The first two take a moment to show, so the refusal of a pending sale, which is final, waits for that long.
//!
//! Any till may refund any sale, so silence counts against a site's own items too. But their pending sales are declined as "none
//! now", and at once. Otherwise every site would wait for one that is away.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use seamline_cluster::Current;
use seamline_core::{Moment, Scope, ServerId};
use seamline_log::Health;
use seamline_store::Frontier;
use seamline_store::disk::Result;

use super::outbox::Outbox;
use super::refunds::ItemId;
use super::unheard::Unheard;

const TELL_INTERVAL: Duration = Duration::from_millis(250);
/// A seam that is at work passes a refund on sooner than this.
pub(super) const STUCK_TIME: Duration = Duration::from_millis(250);
/// Long enough for a new leader to pass a refund on.
const KEPT_TIME: Duration = Duration::from_secs(2);
/// The most that one message names.
pub(super) const ITEMS_MAX: usize = 1024;

#[derive(Default)]
pub(super) struct StrandedRefunds {
    /// By the voter and its seam: the last word, and when it came.
    heard: BTreeMap<(ServerId, Scope), (Moment, BTreeSet<ItemId>)>,
    tell_at: Moment,
    /// What a site may have received while most of its hosts were silent. Two hosts can give a refund its receipt, and so can a far host.
    pub at_silent_sites: Unheard,
}

impl StrandedRefunds {
    pub fn judge_sites(
        &mut self,
        health: &Health,
        reach: &Frontier,
        outbox: &mut Outbox,
        current: &Current,
    ) -> Result<()> {
        let topology = current.topology;
        let is_site = |scope: &Scope| *scope != topology.root && !topology.stock_scopes.contains(scope);
        let is_silent = |host: &&ServerId| **host != current.me && !health.is_present(**host);
        let mut sites = topology.scopes.iter().filter(|(scope, _)| is_site(scope));
        let is_any_silent = sites.any(|(_, hosts)| 2 * hosts.iter().filter(is_silent).count() > hosts.len());
        let may_have_parked = !current.parked_homes()?.is_empty();
        self.at_silent_sites.judge(is_any_silent || may_have_parked, reach, current.state, outbox);
        Ok(())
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
