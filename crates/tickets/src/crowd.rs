//! Turning a crowd away: the refusal of a sale or a reservation, with no turn, no write and no wait.
//!
//! It is a short cut, and gives only a refusal that the long way would. So a name that has ever been used goes the long way:
//! a repeat must hear of its first try, and never "sold out". A turn ends only as its sale or reservation is written. So if
//! the name has no turn, and then has nothing on the device, no earlier try is under way or has succeeded.

use std::collections::HashSet;
use std::hash::BuildHasher;
use std::mem;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use seamline_core::rights::catalog_prefix_of;
use seamline_device::{Entry, Error as DeviceError, Refused, Reserve, View};

use crate::catalog::{Quote, held_currency};
use crate::payments::{Bill, check_format};
use crate::standing::sold_as;
use crate::till::check_customer;
use crate::turns::Turn;
use crate::{Error, Listing, Offer, Sale, SaleName, Till, sale};

/// At least so many of the latest are remembered. Twice as many take 9 MB.
const REFUSED_NAMES_MIN: usize = 400_000;

/// Hashes of the names that were lately refused, the newer half first.
///
/// An app may cancel what it was refused. A till that knows nothing of a name must then ask every host whether another
/// device has sold it. A handheld knows by a memo, but a crowd must cost no disk.
#[derive(Debug, Default)]
pub(crate) struct RefusedNames(Mutex<[HashSet<u64>; 2]>, std::hash::RandomState);

impl Till {
    /// A till for a web shop, on a device that [expects crowds](seamline_device::Device::expect_crowds). It keeps
    /// nothing on its disk of a reservation that it refuses.
    pub fn for_crowds(device: seamline_device::Device) -> Result<Self, Error> {
        device.expect_crowds()?;
        Ok(Self { refused_names: Some(Default::default()), ..Self::new(device) })
    }

    /// The refusal that [`Self::sell`] or [`Self::reserve`] would give, if a [crowd](Self::for_crowds) is being refused
    /// the same. It takes microseconds. None means only that one of those must be called. `lasts` is a reservation's.
    pub fn refuse_at_once(&self, sale: &Sale, lasts: Option<Duration>) -> Option<Refused> {
        let (refused_names, name) = (self.refused_names.as_ref()?, sale.name.unstamped());
        if sale.wait == Some(Duration::ZERO) || Turn::is_taken(&self.device, &name) {
            return None;
        }
        let limited = || sale.lines.iter().enumerate().filter(|(_, offer)| !offer.is_unlimited);
        let needs = Vec::from_iter(limited().map(|(_, offer)| offer.need.clone()));
        let home = self.device.home();
        let read = |view: &View<'_>, was_restored| {
            matches!(sold_as(view, &name, ""), Ok(None)).then(|| {
                Some((listing_rows(view, &sale.lines).ok()?, held_currency(view, home).ok()?, was_restored))
            })?
        };
        let (refused, found) = self.device.refuse_by_lease(&needs, &name.to_string(), read)?;
        let (rows, currency, was_restored) = found?;
        let quote = Quote { currency: sale.currency.or(currency), has_discount: sale.discount.0 != 0 };
        let is_well_formed = self.is_open_and_well_formed(sale, &rows, quote).ok()?
            && lasts.is_none_or(|lasts| Reserve::check_time(lasts).is_ok());
        (is_well_formed && (!was_restored || self.is_surely_not_forgotten(&name).ok()?)).then_some(())?;
        refused_names.add(&name);
        Some(Refused { need: limited().nth(refused.need)?.0, ..refused })
    }

    /// Makes the checks that come before a sale's claims. Each line has the rows of its listing.
    fn is_open_and_well_formed(
        &self,
        sale: &Sale,
        rows: &[Vec<Entry>],
        mut quote: Quote,
    ) -> Result<bool, Error> {
        self.check_sites(&sale.name, &sale.gate)?;
        sale.drawer.check()?;
        check_customer(&sale.customer)?;
        if !Bill::of(sale).is_empty() {
            check_format(&self.device)?;
        }
        let mut sale = sale.clone();
        for (offer, rows) in sale.lines.iter_mut().zip(rows) {
            let (listing, scope) = (Listing::read_all(rows).into_values().next(), offer.need.scope);
            let listing = listing.unwrap_or_default();
            if listing.closed == Some(true) {
                return Ok(false);
            }
            listing.complete(offer, &mut quote, |entry| self.catalog().role_has(scope, entry))?;
        }
        sale::basket(&self.device, &sale.lines, sale.wait)?;
        sale.check_payment().map(|()| true)
    }
}

impl RefusedNames {
    pub fn add(&self, name: &SaleName) {
        let hash = self.1.hash_one(name);
        let [newer, older] = &mut *self.lock();
        if newer.len() >= REFUSED_NAMES_MIN {
            mem::swap(newer, older);
            newer.clear();
        }
        newer.insert(hash);
    }

    pub fn contains(&self, name: &SaleName) -> bool {
        let hash = self.1.hash_one(name);
        self.lock().iter().any(|hashes| hashes.contains(&hash))
    }

    fn lock(&self) -> MutexGuard<'_, [HashSet<u64>; 2]> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// It fails unless the view holds them all. They are decoded once the device is free again.
fn listing_rows(view: &View<'_>, offers: &[Offer]) -> Result<Vec<Vec<Entry>>, DeviceError> {
    offers.iter().map(|Offer { need, .. }| view.scan(need.scope, &catalog_prefix_of(&need.item))).collect()
}
