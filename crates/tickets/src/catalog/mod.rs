//! The catalog: each item's title, price and kind, and whether it is closed.
//!
//! It is rows under `catalog/` in the items' scope. A till watches those of its home and of the root, so one change reaches
//! every till, and an offline till goes by the last that it heard. Seams read only whether an item may be lent, and decide
//! whether it may be unlimited. They know nothing of prices, so it is the till that holds itself to its role.

mod currency;
mod listing;
mod lookup;
mod pending;
mod shelf;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

pub(crate) use currency::held_currency;
use futures::TryFutureExt;
pub use listing::Listing;
pub(crate) use listing::{Quote, TITLE_BYTES_MAX};
pub(crate) use lookup::note_stocked;
pub(crate) use pending::{complete_offer, completed, intent_of};
use seamline_core::limits::{GROUP_EDITS_MAX, READ_TARGETS_MAX};
use seamline_core::protocol::ReadError;
use seamline_core::rights::{CATALOG_PREFIX, Item, Slice, Switch, catalog_prefix_of};
use seamline_core::{Scope, Shape, spelling};
use seamline_device::{
    Commit, Device, Error as DeviceError, StockChange, StockChanges, Transaction, View, Whose,
};
use seamline_platform::timer::timeout;
pub use shelf::{Seat, SeatState, Shelved};
use tokio::sync::OnceCell;

use crate::Error;
use crate::sale::ITEM_BYTES_MAX;

/// How long a device waits for what it can do without: its first catalog, or the word of a host that may be down.
const PATIENCE: Duration = Duration::from_secs(1);

/// The catalogs of all scopes, as one device can read and change them.
#[derive(Debug, Clone)]
pub struct Catalog {
    device: Device,
    first_wait: Arc<OnceCell<()>>,
    stockless: Arc<lookup::Stockless>,
}

impl Catalog {
    /// Keeps the catalogs of the device's home and of the root on the device, as far as its role may read them.
    pub fn new(device: Device) -> Self {
        let catalog = Self { device, first_wait: Arc::default(), stockless: Arc::default() };
        catalog.watch();
        catalog.device.begin_saving_listings();
        catalog.device.settle_by(pending::RULES);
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
            None => self.fetch_listings(scope).await,
        }
    }

    /// Like [`Self::listings`], but always from a server.
    pub async fn fetch_listings(&self, scope: Scope) -> Result<BTreeMap<String, Listing>, Error> {
        Ok(Listing::read_all(&self.device.fetch(scope, &[], &[CATALOG_PREFIX]).await?.entries))
    }

    /// Changes the fields that `change` has, and leaves the rest. The item must have stock, or be listed as unlimited.
    ///
    /// This needs a server, to check that. The change is saved when this returns, and holds at seams once it is received.
    pub async fn set(&self, scope: Scope, item: &str, change: Listing) -> Result<Commit, Error> {
        self.set_with(scope, item, change, |_| Ok(())).await
    }

    /// Like [`Self::set`], with the app's own edits in the change's group.
    pub async fn set_with(
        &self,
        scope: Scope,
        item: &str,
        change: Listing,
        also: impl FnOnce(&mut Transaction<'_>) -> Result<(), DeviceError>,
    ) -> Result<Commit, Error> {
        self.catch_up().await;
        let changes = BTreeMap::from([(item.to_owned(), change)]);
        let listing =
            self.check(scope, &changes).await?.pop().expect("there is an outcome for each change")?;
        if listing.unlimited != Some(true)
            && changes[item].unlimited.is_none()
            && !self.has_stock(scope, item).await?
        {
            self.device.hear_all_receipts(Whose::Anyone).await?;
            let listings = self.fetch(scope, changes.keys()).await?;
            if !listings.values().any(|it| it.unlimited == Some(true)) && !self.has_stock(scope, item).await?
            {
                return Err(Error::NoSuchItem(scope, item.to_owned()));
            }
        }
        self.set_all_with(scope, &changes, also).await
    }

    /// Says what each of some changes would make of its item's listing, in order of item, or why it cannot be made.
    pub async fn check(
        &self,
        scope: Scope,
        changes: &BTreeMap<String, Listing>,
    ) -> Result<Vec<Result<Listing, Error>>, Error> {
        let mut listings = self.fetch(scope, changes.keys().filter(|item| is_name(item))).await?;
        if changes.values().any(|change| change.tax_rate.is_some() || change.currency.is_some()) {
            crate::payments::check_format(&self.device)?;
        }
        let mut outcomes = Vec::new();
        for (item, change) in changes {
            let mut listing = listings.remove(&*spelling::composed(item)).unwrap_or_default();
            let ends_unlimited = listing.unlimited == Some(true) && change.unlimited == Some(false);
            listing.take_in(change.clone());
            outcomes.push(if !is_name(item) {
                Err(Error::ItemName)
            } else if change.unlimited == Some(true) && self.has_ever_had_stock(scope, item).await? {
                Err(Error::HasStock(item.clone()))
            } else if ends_unlimited && !self.has_ever_had_stock(scope, item).await? {
                Err(Error::StaysUnlimited(item.clone()))
            } else {
                listing.check().map(|()| listing)
            });
        }
        Ok(outcomes)
    }

    /// Makes any number of changes that have passed [`Self::check`], in several groups. Returns the last group.
    ///
    /// Every field is written, since what looks unchanged here may have been changed unseen.
    pub async fn set_all(&self, scope: Scope, changes: &BTreeMap<String, Listing>) -> Result<Commit, Error> {
        self.set_all_with(scope, changes, |_| Ok(())).await
    }

    async fn set_all_with(
        &self,
        scope: Scope,
        changes: &BTreeMap<String, Listing>,
        also: impl FnOnce(&mut Transaction<'_>) -> Result<(), DeviceError>,
    ) -> Result<Commit, Error> {
        let add = self.currencies_to_add(changes.values().filter_map(|it| it.currency).collect()).await?;
        let mut changes = changes.clone();
        self.name_currencies(scope, &mut changes).await?;
        let mut unsettled = changes.clone();
        unsettled.retain(|_, change| change.unlimited == Some(true));
        // The seam already gives no stock to an item that is listed as unlimited, so a new price need not wait for it.
        let listed = self.fetch(scope, unsettled.keys()).await?;
        unsettled.retain(|item, _| {
            listed.get(&*spelling::composed(item)).is_none_or(|it| it.unlimited != Some(true))
        });
        self.make_unlimited(scope, &unsettled).await?;
        let mut rows = BTreeMap::new();
        for (item, change) in &changes {
            rows.extend(change.rows(item));
            if rows.len() > GROUP_EDITS_MAX / 8 {
                self.write(scope, std::mem::take(&mut rows), &add).await?;
            }
        }
        self.write(scope, rows, |transaction| add(transaction).and_then(|()| also(transaction))).await
    }

    /// Deletes an item's stock, if all its units are free, and then its listing. Repeat it if it is cut short.
    pub async fn delete(&self, scope: Scope, item: &str) -> Result<Commit, Error> {
        let delete_stock = |changes| self.device.change_stock(scope, changes).map_ok(drop).err_into();
        self.delete_with(scope, item, delete_stock, |_| Ok(())).await
    }

    /// Like [`Self::delete`], for an app that must do each half once. `delete_stock` asks the seam, and `also` adds edits to
    /// the group that removes the listing.
    pub async fn delete_with<E: From<Error> + From<DeviceError>, F: Future<Output = Result<(), E>>>(
        &self,
        scope: Scope,
        item: &str,
        delete_stock: impl FnOnce(StockChanges) -> F,
        also: impl FnOnce(&mut Transaction<'_>) -> Result<(), DeviceError>,
    ) -> Result<Commit, E> {
        self.catch_up().await;
        let mut census = Ok(());
        if !self.has_ever_had_stock(scope, item).await? {
            census = self.device.hear_all_receipts(Whose::Anyone).await;
        }
        let fields = self.device.fetch(scope, &[], &[&catalog_prefix_of(item)]).await?.entries;
        // No silent server can know of stock that an unlimited item has.
        if !Listing::read_all(&fields).values().any(|listing| listing.unlimited == Some(true)) {
            census?;
        }
        let remove = |transaction: &mut Transaction<'_>| {
            fields.iter().try_for_each(|field| transaction.remove_seen(field))
        };
        self.device.rehearse(remove)?;
        if self.has_ever_had_stock(scope, item).await? {
            delete_stock(vec![(item.to_owned(), StockChange::Delete)]).await?;
        } else if fields.is_empty() {
            return Err(Error::NoSuchItem(scope, item.to_owned()).into());
        } else {
            // A listing from before format 35 is all that keeps the seam from giving its name stock.
            self.make_unlimited(scope, &Listing::read_all(&fields)).await?;
        }
        Ok(self.device.transact(|transaction| remove(transaction).and_then(|()| also(transaction))).await?)
    }

    /// Has the seam settle that the unlimited ones among some items never have stock. It refuses if one has.
    async fn make_unlimited(&self, scope: Scope, listings: &BTreeMap<String, Listing>) -> Result<(), Error> {
        let mut changes = Vec::new();
        for (item, listing) in listings {
            if listing.unlimited == Some(true) {
                // So that a role which may not write the listing uses up no name.
                self.device
                    .rehearse(|transaction| transaction.put(scope, &Switch::Unlimited.key(item), "true"))?;
                changes.push((item.clone(), StockChange::MakeUnlimited));
            }
        }
        self.device.change_stock_in_bulk(scope, changes, false, drop).await?;
        Ok(())
    }

    /// Whether the device's role has something under `sell`.
    pub(crate) fn role_has(&self, scope: Scope, entry: &str) -> Result<bool, Error> {
        Ok(self.device.topology()?.permit(self.device.identity()).may_sell(scope, entry))
    }

    /// A seam may answer the creation of an item before the device's own server shows it. This gives up soon, so that a site
    /// which is cut off can still change a price.
    async fn catch_up(&self) {
        timeout(PATIENCE, self.device.hear_all_receipts(Whose::Anyone)).await.ok();
    }

    /// Returns the shapes that the role, and the disk, let it watch.
    fn watch(&self) -> Vec<Shape> {
        let mut shapes = Self::shapes(&self.device);
        shapes.retain(|shape| self.device.keep(shape.scope, &shape.prefix).is_ok());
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

    /// Whether an item was created, and is not known to be deleted. Only its keeper knows of a deletion, and a silent keeper
    /// is done without: sites go on selling their slices, and a deleted item's listing sells nothing.
    async fn has_stock(&self, scope: Scope, item: &str) -> Result<bool, Error> {
        for name in spellings(item) {
            let Some(mut outline) = self.outline(scope, &name).await? else { continue };
            if let Some(keeper) = outline.keeper {
                match self.outline(keeper, &Slice::name(scope, &name)).await {
                    Ok(kept) => outline = kept.unwrap_or(outline),
                    Err(DeviceError::Read(ReadError::Unavailable(_))) => {}
                    Err(error) => return Err(error.into()),
                }
            }
            if !outline.is_deleted() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    async fn outline(&self, seam: Scope, name: &str) -> Result<Option<Item>, DeviceError> {
        let entries = self.device.fetch(seam, &[&Item::key(name)], &[]).await?.entries;
        Ok(entries.first().and_then(|head| Item::from_rows(&head.row, [])))
    }

    /// A deleted item counts, since the audit would raise an alarm if it were then sold with no stock.
    async fn has_ever_had_stock(&self, scope: Scope, item: &str) -> Result<bool, Error> {
        let keys = Vec::from_iter(spellings(item).iter().map(|item| Item::key(item)));
        Ok(self.device.has_server_any(scope, keys).await?)
    }

    async fn write(
        &self,
        scope: Scope,
        rows: BTreeMap<String, serde_json::Value>,
        also: impl FnOnce(&mut Transaction<'_>) -> Result<(), DeviceError>,
    ) -> Result<Commit, Error> {
        // A write replaces only the versions that its device has seen, and the device may not watch this scope.
        let keys = Vec::from_iter(rows.keys().map(String::as_str));
        let seen = self.device.fetch(scope, &keys, &[]).await?.entries;
        let write = self.device.transact(|transaction| {
            rows.iter().try_for_each(|(key, value)| match seen.iter().find(|entry| entry.key == *key) {
                Some(entry) => transaction.put_over(entry, value.to_string()),
                None => transaction.put(scope, key, value.to_string()),
            })?;
            also(transaction)
        });
        Ok(write.await?)
    }
}

fn held(
    view: &View<'_>,
    scope: Scope,
    prefix: &str,
) -> Result<Option<BTreeMap<String, Listing>>, DeviceError> {
    let entries = view.holds(scope, prefix).then(|| view.scan(scope, prefix)).transpose()?;
    Ok(entries.as_deref().map(Listing::read_all))
}

fn is_name(item: &str) -> bool {
    (1..=ITEM_BYTES_MAX).contains(&item.len()) && !item.contains(|c: char| c == ' ' || c.is_control())
}

fn spellings(item: &str) -> Vec<String> {
    [item.to_owned()].into_iter().chain(spelling::others(item)).collect()
}
