//! Completing a sale's lines from the catalog, which the device may not have.
//!
//! An item that the catalog does not list sells by what its line says. A listing that the device could not get is *unknown*, which
//! is another matter: the item may be a pass. A counted line must then say whether it admits, so that nobody pays for a ticket
//! that has no code. A till saves the listings of what it holds.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use seamline_core::rights::{Claim, Refusal, catalog_prefix_of};
use seamline_core::{Scope, spelling};
use seamline_device::{Basket, Error as DeviceError, Need, Outcome, Refused, Spends, Transaction, Want};
use seamline_platform::timer::{Instant, timeout_at};

use super::pending::last_known;
use super::{Catalog, Listing, PATIENCE, Quote, held};
use crate::open::once_saved;
use crate::order_of_calls::{ASKING_TIME, asking};
use crate::{Error, Offer};

/// How long a till believes a server that an unlisted item has no stock. An operator may create the item at any time.
const UNLISTED_TRUST_TIME: Duration = Duration::from_secs(1);
/// The same for an item that is listed as unlimited, which its seam gives no stock. Also how long a question that a silent server
/// left unanswered is not repeated if it has had an answer before, so that it delays few sales.
const LISTED_TRUST_TIME: Duration = Duration::from_secs(60);
/// Any read has failed by then.
const WAIT_MAX: Duration = Duration::from_secs(3600);
/// A claim's wait once its sale's is over. It is not zero, so that the sale ends as any does whose seam was silent.
const WAIT_SPENT: Duration = Duration::from_millis(1);
const TRUSTED_ITEMS_MAX: usize = 4096;
/// Before a scope and an item, this says that the item has had stock. It is then never unlimited.
const STOCKED_MEMO_PREFIX: &str = "till/stocked/";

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
    /// Fills in what some offers leave out, or refuses the first that cannot be sold now. `wait` is the sale's. It becomes
    /// zero if a line that needs a seam may be a pass, for all that the till knows, so that the sale is refused or left pending.
    /// Returns whether each went by a listing's terms.
    pub(crate) async fn complete(
        &self,
        offers: &mut [Offer],
        quote: &mut Quote,
        wait: &mut Option<Duration>,
    ) -> Result<Result<Vec<bool>, Refused>, Error> {
        let (began_at, asked_wait) = (Instant::now(), *wait);
        let mut are_listed = Vec::new();
        for (need, offer) in offers.iter_mut().enumerate() {
            match once_saved(
                &self.device,
                self.complete_one(offer, quote, (began_at, asked_wait), wait).await,
            )
            .await?
            {
                Ok(is_listed) => are_listed.push(is_listed),
                Err(reason) => {
                    self.device.all_saved_in_time().await?;
                    return Ok(Err(Refused { need, reason }));
                }
            }
        }
        Ok(Ok(are_listed))
    }

    /// Of each offer that is known to have a stock limit, whether the till holds some of its item. It asks no server.
    pub(crate) fn holds_limited(&self, offers: &[Offer]) -> Result<Vec<bool>, Error> {
        let mut holds = Vec::new();
        for Offer { need, .. } in offers.iter().filter(|offer| !offer.is_unlimited) {
            let unlimited = self.device.peek(|view| last_known(view, need.scope, &need.item))?.is_unlimited();
            let is_held = self.holds_some(need)?;
            let has_stock = is_held
                || !matches!(need.want, Want::Count(_))
                || self.device.peek(|view| view.has_memo(&stocked_memo(need.scope, &need.item)))?;
            if !unlimited.unwrap_or(!has_stock) {
                holds.push(is_held);
            }
        }
        Ok(holds)
    }

    async fn complete_one(
        &self,
        offer: &mut Offer,
        quote: &mut Quote,
        (began_at, wait): (Instant, Option<Duration>),
        wait_for_seams: &mut Option<Duration>,
    ) -> Result<Result<bool, Refusal>, Error> {
        self.await_catalog(offer, (began_at, wait), wait_for_seams).await?;
        let mut listing = match self.listing_for(offer, began_at, wait).await? {
            Lookup::Known(listing) if listing.closed == Some(true) => return Ok(Err(Refusal::Closed)),
            Lookup::Known(listing) => listing,
            Lookup::Unknown(_) if says_its_kind(offer) => self.do_without_listing(offer, wait_for_seams)?,
            // The sale may be saved as pending. It is then completed as it is settled.
            Lookup::Unknown(Refusal::Offline)
                if self.watch().iter().any(|it| it.scope == offer.need.scope)
                    && !self.holds_some(&offer.need)? =>
            {
                self.do_without_listing(offer, wait_for_seams)?
            }
            Lookup::Unknown(reason) => return Ok(Err(reason)),
        };
        if offer.is_unlimited || listing.unlimited == Some(true) {
            let has_stock = self.is_known_to_have_stock(&offer.need, &listing, began_at, wait).await?;
            // The catalog may have come with that answer.
            listing = self.held_listing(&offer.need)?.unwrap_or(listing);
            if listing.closed == Some(true) {
                return Ok(Err(Refusal::Closed));
            }
            if has_stock {
                listing.unlimited = Some(false);
            }
        }
        let is_listed = listing.price.is_some() || listing.admits.is_some() || listing.days.is_some();
        let scope = offer.need.scope;
        listing.complete(offer, quote, |entry| self.role_has(scope, entry)).map(|()| Ok(is_listed))
    }

    /// None unless the view holds the item's part of the catalog.
    fn held_listing(&self, need: &Need) -> Result<Option<Listing>, Error> {
        let listings = self.device.peek(|view| held(view, need.scope, &catalog_prefix_of(&need.item)))?;
        Ok(listings.map(|listings| listings.into_values().next().unwrap_or_default()))
    }

    /// A line that no listing or right covers needs a server anyway. If the device has yet to catch up, it waits for that
    /// first, since the item may have been listed as unlimited meanwhile, and a seam would say that there is none.
    /// If that takes all of the sale's wait, the seam gets none, since its answer would come behind the catalog.
    async fn await_catalog(
        &self,
        offer: &Offer,
        (began_at, wait): (Instant, Option<Duration>),
        wait_for_seams: &mut Option<Duration>,
    ) -> Result<(), Error> {
        let (device, wait) = (&self.device, wait.unwrap_or(Basket::new([]).wait).min(WAIT_MAX));
        if !offer.is_unlimited
            && !wait.is_zero()
            && matches!(offer.need.want, Want::Count(_))
            && self.held_listing(&offer.need)? == Some(Listing::default())
            && (device.is_catching_up()? || (!device.has_server()? && device.may_have_server_soon()?))
            && !self.holds_some(&offer.need)?
            && timeout_at(began_at + wait, Box::pin(device.fetch(offer.need.scope, &[], &[]))).await.is_err()
        {
            *wait_for_seams = Some(wait_for_seams.unwrap_or(wait).min(WAIT_SPENT));
        }
        Ok(())
    }

    fn do_without_listing(
        &self,
        offer: &Offer,
        wait_for_seams: &mut Option<Duration>,
    ) -> Result<Listing, Error> {
        let need @ Need { scope, item, .. } = &offer.need;
        if !offer.is_unlimited {
            let may_be_pass = offer.admits != Some(false) && offer.days.is_empty();
            let was_ever_known = self.device.peek(|view| view.saved_listing(*scope, item))?.is_some();
            if may_be_pass && !was_ever_known && !self.holds_some(need)? {
                *wait_for_seams = Some(Duration::ZERO);
            }
        }
        Ok(Listing::default())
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
        if let Some(listing) = self.held_listing(&offer.need)? {
            return Ok(Lookup::Known(listing));
        }
        // The role may have been widened since the last try.
        self.watch();
        if !super::is_name(item) {
            return Ok(Lookup::Known(Listing::default()));
        }
        let topology = self.device.topology()?;
        let may_read = topology.permit(self.device.identity()).check_watch(*scope, &prefix).is_ok();
        if offer.price.is_some() && !(may_read && topology.scopes.contains_key(scope)) {
            return Ok(Lookup::Known(Listing::default()));
        }
        let saved = self.device.peek(|view| view.saved_listing(*scope, item))?;
        let is_held = self.holds_some(&offer.need)?;
        // Only those of what it holds are kept up to date.
        let saved = saved.filter(|_| is_held);
        let fetching = Box::pin(self.device.fetch_listing(*scope, item));
        let fetched = if saved.is_some() || (offer.price.is_some() && (is_held || offer.is_unlimited)) {
            briefly(began_at, fetching).await
        } else {
            timeout_at(deadline(began_at, wait), fetching).await.ok()
        };
        match fetched.unwrap_or(Err(DeviceError::TimedOut)).or_else(|error| saved.ok_or(error)) {
            Ok(entries) => Ok(known(Listing::read_all(&entries))),
            Err(error) if offer.price.is_none() => Err(error.into()),
            Err(DeviceError::Offline | DeviceError::Barred(_)) => Ok(Lookup::Unknown(Refusal::Offline)),
            Err(_) => Ok(Lookup::Unknown(Refusal::Unavailable)),
        }
    }

    /// Whether an item that is about to sell with no rights has a stock after all. Its line may be wrong, or its listing may be
    /// from before seams decided that. With no server in reach, it goes by the rights that it has, and by what it has learnt.
    async fn is_known_to_have_stock(
        &self,
        need: &Need,
        listing: &Listing,
        began_at: Instant,
        wait: Option<Duration>,
    ) -> Result<bool, Error> {
        let (name, memo) = ((need.scope, need.item.clone()), stocked_memo(need.scope, &need.item));
        if self.device.peek(|view| view.has_memo(&memo))?
            || self.device.has_rights_to(need.scope, &need.item)?
        {
            return Ok(true);
        }
        let trusted_until = self.stockless.lock().get(&name).copied();
        if trusted_until.is_some_and(|until| began_at < until) {
            return Ok(false);
        }
        if !self.device.may_have_server_soon()? {
            return Ok(false);
        }
        let is_listed = listing.unlimited == Some(true);
        let is_new = !is_listed && trusted_until.is_none();
        let until = if is_new && self.device.status()?.server.is_some() {
            deadline(began_at, wait)
        } else {
            began_at + PATIENCE
        };
        let question = async {
            match self.has_ever_had_stock(need.scope, &need.item).await {
                Err(Error::Device(DeviceError::Forbidden(_))) if !is_listed => {
                    // A seam that is down must not hold up a line with no stock limit for long.
                    let claiming = timeout_at(began_at + PATIENCE, Box::pin(self.has_seam_stock(need)));
                    claiming.await.map_err(|_| DeviceError::TimedOut)?
                }
                answer => answer,
            }
        };
        let trust_time = match asking(ASKING_TIME, timeout_at(until, question)).await.ok() {
            Some(Ok(true)) => return Ok(self.device.save_memo(&memo).map(|()| true)?),
            Some(Err(_)) => return Ok(false),
            None if is_new => return Ok(false),
            Some(Ok(false)) if !is_listed => UNLISTED_TRUST_TIME,
            Some(Ok(false)) | None => LISTED_TRUST_TIME,
        };
        let mut stockless = self.stockless.lock();
        if stockless.len() >= TRUSTED_ITEMS_MAX {
            stockless.clear();
        }
        stockless.insert(name, Instant::now() + trust_time);
        Ok(false)
    }

    /// A role that may not read an item's stock may still claim it. So the till claims a seat that nobody has, and the seam's
    /// refusal says whether there is such an item.
    async fn has_seam_stock(&self, Need { scope, item, .. }: &Need) -> Result<bool, Error> {
        let basket = Basket::new([Need::seats(*scope, item, [Claim::PROBE_LABEL])]);
        match self.device.spend(basket, |_, _| Err::<(), _>(DeviceError::Busy)).await? {
            Outcome::Refused(Refused { reason: Refusal::UnknownItem, .. }) => Ok(false),
            // A server says `NoneNow` of any item while all stock is in doubt.
            Outcome::Refused(Refused {
                reason: Refusal::UnknownSeat | Refusal::SoldOut | Refusal::SeatTaken,
                ..
            }) => Ok(true),
            _ => Err(DeviceError::TimedOut.into()),
        }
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

/// Has the till remember that the items which it sells by rights have stock, also once it holds no more of them.
pub(crate) fn note_stocked(transaction: &mut Transaction<'_>, spends: &Spends) -> Result<(), Error> {
    for spend in spends.iter().filter_map(|spends| spends.first()) {
        let memo = stocked_memo(spend.grant.scope, &spend.grant.item);
        if !transaction.has_memo(&memo)? {
            transaction.memo(&memo);
        }
    }
    Ok(())
}

fn stocked_memo(scope: Scope, item: &str) -> String {
    format!("{STOCKED_MEMO_PREFIX}{scope}/{}", spelling::composed(item))
}

/// Whether a line can stand without its listing. Seats admit, and a line with no stock limit is never refused.
fn says_its_kind(offer: &Offer) -> bool {
    offer.admits.is_some()
        || !offer.days.is_empty()
        || offer.is_unlimited
        || !matches!(offer.need.want, Want::Count(_))
}

/// Until when a sale waits for an answer that it has no earlier one for.
fn deadline(began_at: Instant, wait: Option<Duration>) -> Instant {
    began_at + wait.unwrap_or(Basket::new([]).wait).clamp(PATIENCE, WAIT_MAX)
}

/// Asks a server on behalf of a line that needs no network.
async fn briefly<T>(began_at: Instant, question: impl Future<Output = T>) -> Option<T> {
    asking(ASKING_TIME, timeout_at(began_at + PATIENCE, question)).await.ok()
}
