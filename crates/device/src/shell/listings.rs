//! The listings of the items whose rights a till has, and whose catalog it lacks.
//!
//! A till sells what it holds offline, and only the listing says whether that is a pass or a cap. It watches no other site's
//! catalog, and its own may be slow to arrive. So it saves such a listing as it asks for the rights, and again at each sync.

use std::collections::BTreeSet;
use std::time::Duration;

use seamline_core::limits::{KEY_BYTES_MAX, READ_TARGETS_MAX};
use seamline_core::rights::{CATALOG_PREFIX, Switch, catalog_prefix_of};
use seamline_core::{Row, Scope, Shape, codec};

use super::Device;
use crate::{Entry, Error, Need, View};

/// Before a listing's scope and prefix, this names the memo of its rows.
const SAVED_MEMO_PREFIX: &str = "$listing/";
/// And this says that rights may come for which there is no such memo yet.
const WANTED_MEMO_PREFIX: &str = "$listing-wanted/";
/// How long a sync waits for another site's hosts.
const PATIENCE: Duration = Duration::from_secs(1);
/// Pending sales wait for their listings.
const PAUSE_MAX: Duration = Duration::from_secs(2);

impl View<'_> {
    /// The rows of an item's listing as [`Device::fetch_listing`] last saved them.
    pub fn saved_listing(&self, scope: Scope, item: &str) -> Result<Option<Vec<Entry>>, Error> {
        let memo = self.memos(&memo_name(SAVED_MEMO_PREFIX, &listing_of(scope, item)), 1)?.pop();
        let rows = memo.map(|(_, rows)| codec::decode::<Vec<(String, Row)>>(&rows)).transpose()?;
        Ok(rows.map(|rows| rows.into_iter().map(|(key, row)| Entry { scope, key, row }).collect()))
    }

    /// Whether the device [wants](Device::want_listings) an item's listing, and has yet to get it.
    pub fn awaits_listing(&self, scope: Scope, item: &str) -> Result<bool, Error> {
        let listing = listing_of(scope, item);
        Ok(!self.holds(scope, &listing.prefix) && self.has_memo(&memo_name(WANTED_MEMO_PREFIX, &listing))?)
    }
}

impl Device {
    /// Asks a server for the rows of an item's listing, and saves them.
    pub async fn fetch_listing(&self, scope: Scope, item: &str) -> Result<Vec<Entry>, Error> {
        self.fetch_listings_in(scope, &[listing_of(scope, item)]).await
    }

    /// Has the device save the listings of what it holds or has forecast, once it has a server.
    pub fn begin_saving_listings(&self) {
        self.begin_chore("listings", PAUSE_MAX, |device| Box::pin(device.save_listings()));
    }

    pub(super) async fn save_listings_briefly(&self) {
        self.succeeds_within(PATIENCE, self.save_listings()).await;
    }

    /// Returns what is left of a hold's wait. That is nothing if the listing cannot be had, so that no seam is asked.
    pub(super) async fn save_listing_to_hold(&self, need: &Need, wait: Duration) -> Result<Duration, Error> {
        let began_at = self.shared().now();
        if wait.is_zero() || self.lacked([listing_of(need.scope, &need.item)].into())?.is_empty() {
            return Ok(wait);
        }
        let is_saved = self.succeeds_within(wait, self.fetch_listing(need.scope, &need.item)).await;
        Ok(if is_saved { wait.saturating_sub(self.shared().now() - began_at) } else { Duration::ZERO })
    }

    /// Has the device save some items' listings once it has a server, also in a later run. It is for rights that are yet to come.
    pub fn want_listings<'a>(&self, items: impl IntoIterator<Item = (Scope, &'a str)>) -> Result<(), Error> {
        for listing in
            self.lacked(items.into_iter().map(|(scope, item)| listing_of(scope, item)).collect())?
        {
            self.save_memo_with(&memo_name(WANTED_MEMO_PREFIX, &listing), &listing)?;
            self.begin_saving_listings();
        }
        Ok(())
    }

    async fn save_listings(&self) -> Result<(), Error> {
        let mut listings =
            BTreeSet::from_iter(self.holdings()?.iter().map(|it| listing_of(it.scope, &it.item)));
        for (memo, listing) in self.peek(|view| view.memos(WANTED_MEMO_PREFIX, usize::MAX))? {
            match self.lacked([codec::decode(&listing)?].into())?.pop() {
                Some(listing) => drop(listings.insert(listing)),
                // No pending sale may wait for one that will never be fetched.
                None => self.forget_memos_at_once(&memo)?,
            }
        }
        listings.extend(self.closed_listings_of_pendings()?);
        let lacked = self.lacked(listings)?;
        let mut fetches = Vec::new();
        for of_scope in lacked.chunk_by(|one, other| one.scope == other.scope) {
            for part in of_scope.chunks(READ_TARGETS_MAX) {
                fetches.push(self.fetch_listings_in(part[0].scope, part));
            }
        }
        futures::future::join_all(fetches).await.into_iter().try_for_each(|fetched| fetched.map(drop))
    }

    /// The saved listings that would have a pending sale declined. Their items may have been reopened.
    fn closed_listings_of_pendings(&self) -> Result<Vec<Shape>, Error> {
        let needs = self.pendings()?.into_iter().flat_map(|pending| pending.needs);
        let mut closed = Vec::new();
        for (scope, item) in BTreeSet::from_iter(needs.map(|need| (need.scope, need.item))) {
            let saved = self.peek(|view| view.saved_listing(scope, &item))?.unwrap_or_default();
            if saved.iter().any(|entry| entry.key == Switch::Closed.key(&item) && Switch::is_on(&entry.row)) {
                closed.push(listing_of(scope, &item));
            }
        }
        Ok(closed)
    }

    async fn fetch_listings_in(&self, scope: Scope, listings: &[Shape]) -> Result<Vec<Entry>, Error> {
        let prefixes = Vec::from_iter(listings.iter().map(|listing| listing.prefix.as_str()));
        let entries = self.fetch_unordered(scope, &[], &prefixes).await?.entries;
        // Reads go on if the disk fails.
        listings.iter().try_for_each(|listing| self.save_listing(listing, &entries)).ok();
        Ok(entries)
    }

    fn save_listing(&self, listing: &Shape, entries: &[Entry]) -> Result<(), Error> {
        let its = entries.iter().filter(|entry| listing.covers(entry.scope, &entry.key));
        let rows = Vec::from_iter(its.map(|entry| (&entry.key, &entry.row)));
        let [saved, wanted] = [SAVED_MEMO_PREFIX, WANTED_MEMO_PREFIX].map(|kind| memo_name(kind, listing));
        if self.peek(|view| view.memos(&saved, 1))?.pop().is_none_or(|(_, old)| old != codec::encode(&rows)) {
            self.save_memo_with(&saved, &rows)?;
        }
        self.forget_memos_at_once(&wanted)
    }

    /// Those of some listings that the device may read and does not hold. One that watches no catalog sells by none.
    fn lacked(&self, listings: BTreeSet<Shape>) -> Result<Vec<Shape>, Error> {
        self.shared().look(|replica| {
            let is_till = replica.shapes().iter().any(|shape| shape.prefix == CATALOG_PREFIX);
            let (view, topology) = (replica.view(), replica.topology());
            let is_lacked = |Shape { scope, prefix }: &Shape| {
                !view.holds(*scope, prefix)
                    && prefix.len() <= KEY_BYTES_MAX
                    && topology.scopes.contains_key(scope)
                    && topology.permit(self.identity()).check_watch(*scope, prefix).is_ok()
            };
            Ok(listings.into_iter().filter(|listing| is_till && is_lacked(listing)).collect())
        })
    }

    async fn succeeds_within<T>(&self, time: Duration, work: impl Future<Output = Result<T, Error>>) -> bool {
        tokio::select! {
            biased;
            outcome = work => outcome.is_ok(),
            () = self.pause(time) => false,
        }
    }
}

fn listing_of(scope: Scope, item: &str) -> Shape {
    Shape::new(scope, catalog_prefix_of(item))
}

fn memo_name(kind: &str, Shape { scope, prefix }: &Shape) -> String {
    format!("{kind}{scope}/{prefix}")
}
