//! Creating a catalog's items.
//!
//! A large catalog takes many requests to several seams, so it cannot be one transaction. Instead every line is
//! checked first, here and then by its seam, and creating an item is repeatable. A bad line therefore creates
//! nothing, and an import that was cut short is finished by running it again.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use seamline_core::{Scope, codec, spelling};
use seamline_device::{Device, Error as DeviceError, SeatMap, StockChange, StockError, Supply};
use seamline_tickets::{Currency, Listing as Terms};
use tokio::time::{sleep, timeout};

use crate::currencies::only_currency;
use crate::signs::Signs;
use crate::{Catalog, Error, Listing, kinds};

/// How long a seam may give no answer before the import is left for the operator to run again.
const SILENCE_MAX: Duration = Duration::from_secs(120);
const LISTED_AT_ONCE_MAX: usize = 2000;
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// What a file says of each item that has a title, a price or other terms, by scope and name.
pub type AllTerms = BTreeMap<Scope, BTreeMap<String, Terms>>;

/// A catalog in which the seams found no fault.
#[derive(Debug)]
#[must_use = "nothing has been created yet"]
pub struct Checked<'a> {
    catalog: &'a Catalog,
    device: &'a Device,
    /// Each price in them has its currency, if the cluster or the file gives it one.
    pub terms: AllTerms,
    /// The scopes that have no currency, and take that of all their prices.
    pub new_currencies: BTreeMap<Scope, Currency>,
}

impl Catalog {
    /// Asks the seams, through an operator's device, whether all the items could be created. `progress` is told
    /// how many have passed.
    pub async fn check<'a>(
        &'a self,
        device: &'a Device,
        progress: impl Fn(usize),
    ) -> Result<Checked<'a>, Error> {
        let topology = device.topology()?;
        if let Some((scope, items)) =
            self.items.iter().find(|(scope, _)| !topology.scopes.contains_key(scope))
        {
            let line = items.values().map(|listing| listing.line).min().unwrap_or_default();
            return Err(Error::Line { line, reason: StockError::UnknownScope(*scope).to_string() });
        }
        let (mut all_terms, mut new_currencies) = (BTreeMap::new(), BTreeMap::new());
        let mut signs = Signs::default();
        for (&scope, items) in self.items.iter().filter(|(_, items)| items.values().any(Listing::has_terms)) {
            let listings = seamline_tickets::Catalog::new(device.clone());
            let of_scope = listings.fetch_currency(scope).await?;
            let listed = listings.fetch_listings(scope).await?;
            let terms = self.terms_in(scope, of_scope, &listed, &mut signs)?;
            for (item, outcome) in terms.keys().zip(listings.check(scope, &terms).await?) {
                outcome.map_err(|error| Error::Line { line: items[item].line, reason: error.to_string() })?;
            }
            if let Some(currency) = only_currency(&terms, &listed).filter(|_| of_scope.is_none()) {
                new_currencies.insert(scope, currency);
            }
            all_terms.insert(scope, terms);
        }
        self.send(device, true, progress).await?;
        for (&scope, items) in self.items.iter().filter(|_| !self.options.goods) {
            kinds::check(device, scope, items).await?;
        }
        Ok(Checked { catalog: self, device, terms: all_terms, new_currencies })
    }

    /// Works on all the seams at once.
    async fn send(&self, device: &Device, dry_run: bool, progress: impl Fn(usize)) -> Result<(), Error> {
        let done = Cell::new(0);
        let advance = |count| {
            done.set(done.get() + count);
            progress(done.get());
        };
        let scopes =
            self.items.iter().map(|(&scope, items)| send_to_seam(device, scope, items, dry_run, advance));
        try_join_all(scopes).await.map(drop)
    }
}

impl Checked<'_> {
    /// Creates the items. Those that already exist with the same supply are left alone, but take the file's terms.
    ///
    /// The terms go first, so that no item is on sale without them.
    pub async fn create(&self, progress: impl Fn(usize)) -> Result<(), Error> {
        let Self { catalog, device, .. } = *self;
        for (&scope, terms) in &self.terms {
            let listings = seamline_tickets::Catalog::new(device.clone());
            let mut commit = listings.set_all(scope, terms).await?;
            if let Some(&currency) = self.new_currencies.get(&scope) {
                commit = listings.set_currency(scope, currency).await?;
            }
            timeout(SILENCE_MAX, commit.received()).await.map_err(|_| DeviceError::TimedOut)??;
        }
        catalog.send(device, false, progress).await?;
        for (&scope, items) in &catalog.items {
            let stocked = items.iter().filter(|(_, it)| it.supply.is_some()).map(|(item, _)| item.clone());
            for part in Vec::from_iter(stocked).chunks(LISTED_AT_ONCE_MAX) {
                let listing = timeout(SILENCE_MAX, device.list_as_limited(scope, part));
                listing.await.map_err(|_| DeviceError::TimedOut)??;
            }
        }
        Ok(())
    }
}

/// A request that gets no answer is sent again, since creating an item twice does nothing more.
async fn send_to_seam(
    device: &Device,
    scope: Scope,
    items: &BTreeMap<String, Listing>,
    dry_run: bool,
    advance: impl Fn(usize),
) -> Result<(), Error> {
    let mut stocked =
        Vec::from_iter(items.iter().filter_map(|(item, it)| Some((item, it.supply.as_ref()?, it))));
    advance(items.len() - stocked.len());
    let (mut done, mut answered_at) = (0, Instant::now());
    loop {
        let first = done;
        let changes = stocked[first..]
            .iter()
            .map(|&(item, supply, _)| (item.clone(), StockChange::Create(supply.clone())));
        let report = |count| {
            advance(first + count - done);
            (done, answered_at) = (first + count, Instant::now());
        };
        match device.change_stock_in_bulk(scope, changes, dry_run, report).await {
            Err(DeviceError::Offline | DeviceError::TimedOut) if answered_at.elapsed() < SILENCE_MAX => {
                sleep(RETRY_INTERVAL).await;
            }
            Err(DeviceError::Stock(StockError::Change { index, reason })) => {
                let Some(&(item, _, listing)) = stocked.get(first + index) else {
                    return Err(Error::File(reason));
                };
                if !has_its_seats(device, scope, item, listing).await? {
                    return Err(Error::Line { line: listing.line, reason });
                }
                stocked.remove(first + index);
                advance(1);
            }
            outcome => return Ok(outcome?),
        }
    }
}

/// Whether release 0.1.0 created the item from this very line. It kept empty rows and each label's spelling.
async fn has_its_seats(device: &Device, scope: Scope, item: &str, listing: &Listing) -> Result<bool, Error> {
    let Some(Supply::Seats(seats)) = &listing.supply else { return Ok(false) };
    let entries = device.fetch(scope, &[&SeatMap::key(item)], &[]).await?.entries;
    let Some(Ok(SeatMap(rows))) = entries.first().and_then(|it| it.value()).map(codec::decode) else {
        return Ok(false);
    };
    let composed =
        |row: &Vec<String>| row.iter().map(|label| spelling::composed(label).into_owned()).collect();
    let stored = SeatMap(rows.iter().filter(|row| !row.is_empty()).map(composed).collect());
    Ok(*seats == stored)
}
