//! Completing a sale's lines from the catalog, which the device may not have.
//!
//! An item that the catalog does not list sells by what its line says. A listing that the device could not get is *unknown*, which
//! is another matter: the item may be a pass. A counted line must then say whether it admits, so that nobody pays for a ticket
//! that has no code. But a till whose catalog has yet to arrive, as after an upgrade while offline, sells what it holds by its lines.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use seamline_core::rights::{Refusal, catalog_prefix_of};
use seamline_core::{Scope, spelling};
use seamline_device::{Basket, Error as DeviceError, Need, Refused, WaitingFor, Want};
use tokio::time::{Instant, timeout_at};

use super::{Catalog, Listing, PATIENCE, held};
use crate::open::once_saved;
use crate::{Error, Offer, before_acting};

/// How long a till believes a server that an unlisted item has no stock. An operator may create the item at any time.
const UNLISTED_TRUST_TIME: Duration = Duration::from_secs(1);
/// The same for an item that is listed as unlimited, which its seam gives no stock. Also how long a question that a silent server
/// left unanswered is not repeated, so that it delays few sales.
const LISTED_TRUST_TIME: Duration = Duration::from_secs(60);
const TRUSTED_ITEMS_MAX: usize = 4096;

/// The items that sell as unlimited with no question to a server, each until some time.
#[derive(Debug, Default)]
pub(super) struct Stockless(Mutex<BTreeMap<(Scope, String), Instant>>);

/// What a device knows of one item's listing.
enum Lookup {
    /// All that the device is to go by. It is empty if the item is not listed, or the role reads no catalog there.
    Known(Listing),
    /// The device does not hold the listing, and no server gave it.
    Unknown(Refusal),
}

impl Catalog {
    /// Fills in what some offers leave out, or refuses the first that cannot be sold now. `wait` is the sale's.
    pub(crate) async fn complete(
        &self,
        offers: &mut [Offer],
        wait: Option<Duration>,
    ) -> Result<Result<(), Refused>, Error> {
        self.arrival().await;
        let began_at = Instant::now();
        for (need, offer) in offers.iter_mut().enumerate() {
            if let Err(reason) =
                once_saved(&self.device, self.complete_one(offer, began_at, wait).await).await?
            {
                self.device.all_saved_in_time().await?;
                return Ok(Err(Refused { need, reason }));
            }
        }
        Ok(Ok(()))
    }

    async fn complete_one(
        &self,
        offer: &mut Offer,
        began_at: Instant,
        wait: Option<Duration>,
    ) -> Result<Result<(), Refusal>, Error> {
        let mut listing = match self.listing_for(offer, began_at, wait).await? {
            Lookup::Known(listing) if listing.closed == Some(true) => return Ok(Err(Refusal::Closed)),
            Lookup::Known(listing) => listing,
            Lookup::Unknown(_) if says_its_kind(offer) => Listing::default(),
            Lookup::Unknown(_) if self.holds_some(&offer.need)? => {
                if self.has_arrived()? {
                    return Err(Error::ListingUnknown(offer.need.item.clone()));
                }
                Listing::default()
            }
            // The sale may be saved as pending.
            Lookup::Unknown(Refusal::Offline) if !self.has_arrived()? => Listing::default(),
            Lookup::Unknown(reason) => return Ok(Err(reason)),
        };
        if (offer.is_unlimited || listing.unlimited == Some(true))
            && self.is_known_to_have_stock(&offer.need, &listing, began_at).await?
        {
            listing.unlimited = Some(false);
        }
        let scope = offer.need.scope;
        listing.complete(offer, |entry| self.role_has(scope, entry)).map(Ok)
    }

    async fn listing_for(
        &self,
        offer: &Offer,
        began_at: Instant,
        wait: Option<Duration>,
    ) -> Result<Lookup, Error> {
        let Need { scope, item, .. } = &offer.need;
        let known = |listings: BTreeMap<String, Listing>| {
            Lookup::Known(listings.into_values().next().unwrap_or_default())
        };
        let prefix = catalog_prefix_of(item);
        if let Some(listings) = self.device.peek(|view| held(view, *scope, &prefix))? {
            return Ok(known(listings));
        }
        // The role may have been widened since the last try.
        self.watch();
        let fetching = self.fetch(*scope, [item]);
        if offer.price.is_none() {
            return fetching.await.map(known);
        }
        let topology = self.device.topology()?;
        let may_read = topology.permit(self.device.identity()).check_watch(*scope, &prefix).is_ok();
        if !(may_read && topology.scopes.contains_key(scope) && super::is_name(item)) {
            return Ok(Lookup::Known(Listing::default()));
        }
        let fetched = if offer.is_unlimited || self.holds_some(&offer.need)? {
            briefly(began_at, fetching).await
        } else {
            let wait = wait.unwrap_or(Basket::new([]).wait).max(PATIENCE);
            tokio::time::timeout(wait.saturating_sub(began_at.elapsed()), fetching).await.ok()
        };
        match fetched {
            Some(Ok(listings)) => Ok(known(listings)),
            Some(Err(Error::Device(DeviceError::Offline | DeviceError::Barred(_)))) => {
                Ok(Lookup::Unknown(Refusal::Offline))
            }
            Some(Err(_)) | None => Ok(Lookup::Unknown(Refusal::Unavailable)),
        }
    }

    /// Whether an item that is about to sell with no rights has a stock after all. Its line may be wrong, or its listing may be
    /// from before seams decided that. With no server in reach, only the device's own rights can tell.
    async fn is_known_to_have_stock(
        &self,
        need: &Need,
        listing: &Listing,
        began_at: Instant,
    ) -> Result<bool, Error> {
        let name = (need.scope, need.item.clone());
        if self.stockless.lock().get(&name).is_some_and(|&until| began_at < until) {
            return Ok(false);
        }
        if self.holds_some(need)? {
            return Ok(true);
        }
        if self.device.status()?.waiting_for == Some(WaitingFor::Connection) {
            return Ok(false);
        }
        let trust_time = match briefly(began_at, self.has_ever_had_stock(need.scope, &need.item)).await {
            Some(Ok(true)) => return Ok(true),
            Some(Err(_)) => return Ok(false),
            Some(Ok(false)) if listing.unlimited != Some(true) => UNLISTED_TRUST_TIME,
            Some(Ok(false)) | None => LISTED_TRUST_TIME,
        };
        let mut stockless = self.stockless.lock();
        if stockless.len() >= TRUSTED_ITEMS_MAX {
            stockless.clear();
        }
        stockless.insert(name, Instant::now() + trust_time);
        Ok(false)
    }

    fn has_arrived(&self) -> Result<bool, Error> {
        let shapes = self.watch();
        let has_all = self
            .device
            .peek(|view| Ok::<_, Error>(shapes.iter().all(|it| view.holds(it.scope, &it.prefix))))?;
        Ok(has_all && !shapes.is_empty())
    }

    fn holds_some(&self, Need { scope, item, .. }: &Need) -> Result<bool, Error> {
        Ok(self
            .device
            .holdings()?
            .iter()
            .any(|held| held.scope == *scope && spelling::is_same(&held.item, item)))
    }
}

impl Stockless {
    fn lock(&self) -> MutexGuard<'_, BTreeMap<(Scope, String), Instant>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Whether a line can stand without its listing. Seats admit, and a line with no stock limit is never refused.
fn says_its_kind(offer: &Offer) -> bool {
    offer.admits.is_some()
        || !offer.days.is_empty()
        || offer.is_unlimited
        || !matches!(offer.need.want, Want::Count(_))
}

/// Asks a server on behalf of a line that needs no network.
async fn briefly<T>(began_at: Instant, asking: impl Future<Output = T>) -> Option<T> {
    before_acting(timeout_at(began_at + PATIENCE, asking)).await.ok()
}
