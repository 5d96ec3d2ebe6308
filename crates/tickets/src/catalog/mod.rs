//! The catalog: each item's title, price and kind, and whether it is closed.
//!
//! It is rows under `catalog/` in the items' scope. A till watches those of its home and of the root, so one change reaches
//! every till, and an offline till goes by the last that it heard. Seams read only whether an item may be lent.
//! They know nothing of prices, so it is the till that holds itself to its role.

mod listing;
mod shelf;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

pub use listing::Listing;
pub(crate) use listing::TITLE_BYTES_MAX;
use seamline_core::limits::{GROUP_EDITS_MAX, READ_TARGETS_MAX};
use seamline_core::rights::{CATALOG_PREFIX, Item, Refusal, catalog_prefix_of};
use seamline_core::{Scope, Shape, spelling};
use seamline_device::{Commit, Device, Error as DeviceError, Refused, StockChange, View};
pub use shelf::{Seat, SeatState, Shelved};
use tokio::sync::OnceCell;
use tokio::time::timeout;

use crate::open::once_saved;
use crate::sale::ITEM_BYTES_MAX;
use crate::{Error, Offer};

/// How long a device waits for what it can do without: its first catalog, or the word of a host that may be down.
const PATIENCE: Duration = Duration::from_secs(1);

/// The catalogs of all scopes, as one device can read and change them.
#[derive(Debug, Clone)]
pub struct Catalog {
    device: Device,
    first_wait: Arc<OnceCell<()>>,
}

impl Catalog {
    /// Keeps the catalogs of the device's home and of the root on the device, as far as its role may read them.
    pub fn new(device: Device) -> Self {
        let catalog = Self { device, first_wait: Arc::default() };
        catalog.watch();
        catalog
    }

    /// What [`Self::new`] watches.
    pub fn shapes(device: &Device) -> Vec<Shape> {
        let mut shapes =
            Vec::from([device.home(), device.root()].map(|scope| Shape::new(scope, CATALOG_PREFIX)));
        shapes.dedup();
        shapes
    }

    /// Gives a device that has never had the catalog a moment to get it. Only the first call waits, and not offline.
    pub async fn arrival(&self) {
        let arrive = async || {
            for Shape { scope, prefix } in self.watch() {
                if !self.device.peek(|view| Ok::<_, DeviceError>(view.holds(scope, &prefix)))? {
                    self.device.fetch(scope, &[], &[]).await?;
                    self.device.held(scope, &prefix).await?;
                }
            }
            Ok::<_, DeviceError>(())
        };
        self.first_wait.get_or_init(async || drop(timeout(PATIENCE, arrive()).await)).await;
    }

    /// A scope's listings, by item. Those of the home and the root need a server only until they have first arrived.
    pub async fn listings(&self, scope: Scope) -> Result<BTreeMap<String, Listing>, Error> {
        self.arrival().await;
        match self.device.read_latest(|view| held(view, scope, CATALOG_PREFIX)).await? {
            Some(listings) => Ok(listings),
            None => Ok(Listing::read_all(&self.device.fetch(scope, &[], &[CATALOG_PREFIX]).await?.entries)),
        }
    }

    /// Changes the fields that `change` has, and leaves the rest. The item must have stock, or be listed as unlimited.
    ///
    /// This needs a server, to check that. The change is saved when this returns, and holds at seams once it is received.
    pub async fn set(&self, scope: Scope, item: &str, change: Listing) -> Result<Commit, Error> {
        self.catch_up(scope).await?;
        let changes = BTreeMap::from([(item.to_owned(), change)]);
        let listing =
            self.check(scope, &changes).await?.pop().expect("there is an outcome for each change")?;
        if listing.unlimited != Some(true)
            && changes[item].unlimited.is_none()
            && self.report(scope, item).await?.is_none()
        {
            return Err(Error::NoSuchItem(scope, item.to_owned()));
        }
        // Every field is written, since what looks unchanged here may have been changed unseen.
        self.write(scope, changes[item].rows(item)).await
    }

    /// Says what each of some changes would make of its item's listing, in order of item, or why it cannot be made.
    pub async fn check(
        &self,
        scope: Scope,
        changes: &BTreeMap<String, Listing>,
    ) -> Result<Vec<Result<Listing, Error>>, Error> {
        let is_name = |item: &str| {
            (1..=ITEM_BYTES_MAX).contains(&item.len()) && !item.contains(|c: char| c == ' ' || c.is_control())
        };
        let mut listings = self.fetch(scope, changes.keys().filter(|item| is_name(item))).await?;
        let mut outcomes = Vec::new();
        for (item, change) in changes {
            let mut listing = listings.remove(&*spelling::composed(item)).unwrap_or_default();
            listing.take_in(change.clone());
            outcomes.push(if !is_name(item) {
                Err(Error::ItemName)
            } else if change.unlimited == Some(true) && self.has_ever_had_stock(scope, item).await? {
                Err(Error::HasStock(item.clone()))
            } else {
                listing.check().map(|()| listing)
            });
        }
        Ok(outcomes)
    }

    /// Makes any number of changes that have passed [`Self::check`], in several groups. Fields that are already so are
    /// not written. Returns the last group.
    pub async fn set_all(&self, scope: Scope, changes: &BTreeMap<String, Listing>) -> Result<Commit, Error> {
        let listings = self.fetch(scope, changes.keys()).await?;
        let mut rows = BTreeMap::new();
        for (item, change) in changes {
            let old = listings.get(&*spelling::composed(item)).map(|it| it.rows(item)).unwrap_or_default();
            rows.extend(change.rows(item).into_iter().filter(|(key, value)| old.get(key) != Some(value)));
            if rows.len() > GROUP_EDITS_MAX / 8 {
                self.write(scope, std::mem::take(&mut rows)).await?;
            }
        }
        self.write(scope, rows).await
    }

    /// Deletes an item's stock, if all its units are free, and then its listing. Repeat it if it is cut short.
    pub async fn delete(&self, scope: Scope, item: &str) -> Result<Commit, Error> {
        self.catch_up(scope).await?;
        let fields = self.device.fetch(scope, &[], &[&catalog_prefix_of(item)]).await?.entries;
        let remove = |transaction: &mut seamline_device::Transaction<'_>| {
            fields.iter().try_for_each(|field| transaction.remove_seen(field))
        };
        self.device.rehearse(remove)?;
        if self.has_ever_had_stock(scope, item).await? {
            self.device.change_stock(scope, vec![(item.to_owned(), StockChange::Delete)]).await?;
        } else if fields.is_empty() {
            return Err(Error::NoSuchItem(scope, item.to_owned()));
        }
        Ok(self.device.transact(remove).await?)
    }

    /// Fills in what some offers leave out, or refuses the first whose item is closed.
    pub(crate) async fn complete(&self, offers: &mut [Offer]) -> Result<Result<(), Refused>, Error> {
        self.arrival().await;
        for (need, offer) in offers.iter_mut().enumerate() {
            let listing = self.listing_for(offer).await?;
            if listing.closed == Some(true) {
                self.device.all_saved_in_time().await?;
                return Ok(Err(Refused { need, reason: Refusal::Closed }));
            }
            let scope = offer.need.scope;
            once_saved(&self.device, listing.complete(offer, |entry| self.role_has(scope, entry))).await?;
        }
        Ok(Ok(()))
    }

    /// Whether the device's role has something under `sell`.
    pub(crate) fn role_has(&self, scope: Scope, entry: &str) -> Result<bool, Error> {
        Ok(self.device.topology()?.permit(self.device.identity()).may_sell(scope, entry))
    }

    /// An offer that has a price waits for no server, so one for another site's item goes by its own word.
    async fn listing_for(&self, Offer { need, price, .. }: &Offer) -> Result<Listing, Error> {
        let prefix = catalog_prefix_of(&need.item);
        let listings = match self.device.peek(|view| held(view, need.scope, &prefix))? {
            Some(listings) => listings,
            None => {
                // The role may have been widened since the last try.
                self.watch();
                if price.is_none() { self.fetch(need.scope, [&need.item]).await? } else { BTreeMap::new() }
            }
        };
        Ok(listings.into_values().next().unwrap_or_default())
    }

    /// A seam may answer the creation of an item before the device's own server shows it. A host that is down is passed over.
    async fn catch_up(&self, scope: Scope) -> Result<(), Error> {
        let hosts = self.device.topology()?.hosts(scope);
        let asking = Vec::from_iter(hosts.into_iter().map(|host| self.device.catch_up_with(host)));
        timeout(PATIENCE, futures::future::join_all(asking)).await.ok();
        Ok(())
    }

    /// Returns the shapes that the role, and the disk, let it watch.
    fn watch(&self) -> Vec<Shape> {
        let mut shapes = Self::shapes(&self.device);
        shapes.retain(|shape| self.device.begin_watching(shape.scope, &shape.prefix, Duration::ZERO).is_ok());
        shapes
    }

    fn fetch<'a>(
        &self,
        scope: Scope,
        items: impl IntoIterator<Item = &'a String>,
    ) -> futures::future::BoxFuture<'_, Result<BTreeMap<String, Listing>, Error>> {
        let prefixes = Vec::from_iter(items.into_iter().map(|item| catalog_prefix_of(item)));
        Box::pin(async move {
            let mut listings = BTreeMap::new();
            for part in prefixes.chunks(READ_TARGETS_MAX) {
                let part = Vec::from_iter(part.iter().map(String::as_str));
                listings.append(&mut Listing::read_all(&self.device.fetch(scope, &[], &part).await?.entries));
            }
            Ok(listings)
        })
    }

    /// A deleted item counts, since the audit would raise an alarm if it were then sold with no stock.
    async fn has_ever_had_stock(&self, scope: Scope, item: &str) -> Result<bool, Error> {
        let keys = Vec::from_iter(spellings(item).iter().map(|item| Item::key(item)));
        let keys = Vec::from_iter(keys.iter().map(String::as_str));
        Ok(!self.device.fetch(scope, &keys, &[]).await?.entries.is_empty())
    }

    async fn write(&self, scope: Scope, rows: BTreeMap<String, serde_json::Value>) -> Result<Commit, Error> {
        // A write replaces only the versions that its device has seen, and the device may not watch this scope.
        let keys = Vec::from_iter(rows.keys().map(String::as_str));
        let seen = self.device.fetch(scope, &keys, &[]).await?.entries;
        let write = self.device.transact(|transaction| {
            rows.iter().try_for_each(|(key, value)| match seen.iter().find(|entry| entry.key == *key) {
                Some(entry) => transaction.put_over(entry, value.to_string()),
                None => transaction.put(scope, key, value.to_string()),
            })
        });
        Ok(write.await?)
    }
}

fn held(view: &View<'_>, scope: Scope, prefix: &str) -> Result<Option<BTreeMap<String, Listing>>, Error> {
    let entries = view.holds(scope, prefix).then(|| view.scan(scope, prefix)).transpose()?;
    Ok(entries.as_deref().map(Listing::read_all))
}

fn spellings(item: &str) -> Vec<String> {
    [item.to_owned()].into_iter().chain(spelling::others(item)).collect()
}
