//! The listings of the items whose rights a till has, and whose catalog it lacks.
//!
//! A till sells what it holds offline, and only the listing says whether that is a pass or a cap. It watches no other site's
//! catalog, and its own may be slow to arrive. So it saves such a listing as it asks for the rights, and again at each sync.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use seamline_core::limits::{KEY_BYTES_MAX, READ_TARGETS_MAX};
use seamline_core::rights::{CATALOG_PREFIX, catalog_prefix_of};
use seamline_core::{Moment, Row, Scope, Shape, codec};

use super::Device;
use crate::{Entry, Error, Need, View};

/// Before a listing's scope and prefix, this names the memo of its rows.
const SAVED_MEMO_PREFIX: &str = "$listing/";
/// And this says that rights may come for which there is no such memo yet.
const WANTED_MEMO_PREFIX: &str = "$listing-wanted/";
/// How long a sync waits for another site's hosts.
const PATIENCE: Duration = Duration::from_secs(1);
const PAUSE_MAX: Duration = Duration::from_secs(2);
/// Each turn of a pending sale waits for the next fetch of its listings.
const PENDINGS_PAUSE: Duration = Duration::from_secs(1);
/// How long a site that does not answer keeps the listings of newer pending sales from being fetched.
const ROUND_TIME: Duration = Duration::from_secs(10);

impl View<'_> {
    /// The rows of an item's listing as [`Device::fetch_listing`] last saved them.
    pub fn saved_listing(&self, scope: Scope, item: &str) -> Result<Option<Vec<Entry>>, Error> {
        let memo = self.memos(&memo_name(SAVED_MEMO_PREFIX, &listing_of(scope, item)), 1)?.pop();
        let rows = memo.map(|(_, rows)| codec::decode::<Vec<(String, Row)>>(&rows)).transpose()?;
        Ok(rows.map(|rows| rows.into_iter().map(|(key, row)| Entry { scope, key, row }).collect()))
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
    pub(super) fn want_listings<'a>(
        &self,
        items: impl IntoIterator<Item = (Scope, &'a str)>,
    ) -> Result<(), Error> {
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
                None => self.forget_memos_at_once(&memo)?,
            }
        }
        let lacked = self.lacked(listings)?;
        let fetches = reads_of(&lacked).map(|part| self.fetch_listings_in(part[0].scope, part));
        join_all(fetches).await.into_iter().try_for_each(|fetched| fetched.map(drop))
    }

    /// Has the device fetch the listings that its pending transactions wait for, again and again until none is left.
    pub(super) fn begin_following_pendings(&self) {
        self.begin_chore("pendings", PENDINGS_PAUSE, |device| Box::pin(device.fetch_listings_of_pendings()));
    }

    async fn fetch_listings_of_pendings(&self) -> Result<(), Error> {
        self.all_saved().await?;
        let rules = self.shared().look(|replica| Ok::<_, Error>(replica.pending_rules()))?;
        let mut listings = BTreeSet::from_iter(self.pendings()?.iter().flat_map(rules.listings));
        if listings.is_empty() {
            return Ok(());
        }
        let lacked = self.lacked(listings.clone())?;
        // Nothing waits for a listing that the role may not read, or that the view has.
        listings.retain(|listing| lacked.binary_search(listing).is_err());
        self.note_fetched(Some(self.shared().now()), &Vec::from_iter(listings))?;
        // While one site is slow to answer, the others' answers must not grow old.
        let unanswered = AtomicUsize::new(reads_of(&lacked).count());
        let fetch = async |part: &[Shape]| {
            if self.fetch_listings_in(part[0].scope, part).await.is_err() {
                self.note_fetched(None, part).ok();
            }
        };
        let follow = async |part: &[Shape]| {
            fetch(part).await;
            unanswered.fetch_sub(1, Ordering::Relaxed);
            while unanswered.load(Ordering::Relaxed) > 0 {
                self.pause(PENDINGS_PAUSE).await;
                fetch(part).await;
            }
        };
        let round = join_all(Vec::from_iter(reads_of(&lacked).map(follow)));
        self.succeeds_within(ROUND_TIME, round.map(Ok)).await;
        Err(Error::Busy)
    }

    fn note_fetched(&self, asked_at: Option<Moment>, listings: &[Shape]) -> Result<(), Error> {
        self.shared().call(|replica, _| {
            replica.note_listings_fetched(asked_at, listings);
            Ok(())
        })
    }

    async fn fetch_listings_in(&self, scope: Scope, listings: &[Shape]) -> Result<Vec<Entry>, Error> {
        let prefixes = Vec::from_iter(listings.iter().map(|listing| listing.prefix.as_str()));
        let asked_at = self.shared().now();
        let entries = self.fetch_unordered(scope, &[], &prefixes).await?.entries;
        // Reads go on if the disk fails.
        let saving = listings.iter().try_for_each(|listing| self.save_listing(listing, &entries));
        saving.and_then(|()| self.note_fetched(Some(asked_at), listings)).ok();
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

/// Sorted listings, as the parts that one read each can ask for.
fn reads_of(listings: &[Shape]) -> impl Iterator<Item = &[Shape]> {
    listings
        .chunk_by(|one, other| one.scope == other.scope)
        .flat_map(|of_scope| of_scope.chunks(READ_TARGETS_MAX))
}

fn listing_of(scope: Scope, item: &str) -> Shape {
    Shape::new(scope, catalog_prefix_of(item))
}

fn memo_name(kind: &str, Shape { scope, prefix }: &Shape) -> String {
    format!("{kind}{scope}/{prefix}")
}
