//! An operator's changes to stock, and reports on it.

use std::collections::BTreeSet;

use futures::{StreamExt, stream};
use seamline_core::limits::{SEATS_MAX, STOCK_CHANGES_MAX, STOCK_SEATS_MAX, UPLOAD_FRAME_BYTES_MAX};
use seamline_core::rights::{StockChange, StockError, Supply, Switch, Want};
use seamline_core::{Format, Scope, codec, spelling};
use seamline_stock_report::{IfSilent, ItemReport, report_on_item, report_on_scope};

use super::Device;
use crate::Error;

/// Enough requests under way to keep a seam busy, and few enough that customers' claims get a turn.
const PIPELINE_REQUESTS: usize = 4;
const LISTED_PER_GROUP: usize = 128;

/// Changes to the items of one scope, each with its item's name.
pub type StockChanges = Vec<(String, StockChange)>;

impl Device {
    /// The latest format that the cluster has shown.
    pub fn format(&self) -> Result<Format, Error> {
        self.shared().look(|replica| Ok(replica.format()))
    }

    /// Reports on one item. None if there is no such item.
    pub async fn item_report(&self, scope: Scope, item: &str) -> Result<Option<ItemReport>, Error> {
        self.item_report_with(scope, item, IfSilent::Fail).await
    }

    /// The same, with a choice of what to do if a site or a stock scope is silent.
    pub async fn item_report_with(
        &self,
        scope: Scope,
        item: &str,
        if_silent: IfSilent,
    ) -> Result<Option<ItemReport>, Error> {
        for item in [item.to_owned()].into_iter().chain(spelling::others(item)) {
            if let Some(report) = report_on_item(self, scope, &item, if_silent).await? {
                return Ok(Some(report));
            }
        }
        Ok(None)
    }

    /// Reports on all of a scope's items in order of name, or with `touched_only` on those that are not wholly
    /// free. It reads the scope's items and loans in pages.
    pub async fn stock_report(&self, scope: Scope, touched_only: bool) -> Result<Vec<ItemReport>, Error> {
        self.stock_report_with(scope, touched_only, IfSilent::Fail).await
    }

    /// The same, with a choice of what to do if a site or a stock scope is silent.
    pub async fn stock_report_with(
        &self,
        scope: Scope,
        touched_only: bool,
        if_silent: IfSilent,
    ) -> Result<Vec<ItemReport>, Error> {
        report_on_scope(self, scope, touched_only, if_silent).await
    }

    /// Creates an item, and [lists it as limited](Self::list_as_limited). Creating it again with the same supply only
    /// finishes that. Operators only, like every change to stock.
    pub async fn create_item(&self, scope: Scope, item: &str, supply: Supply) -> Result<(), Error> {
        self.change_stock(scope, vec![(item.to_owned(), StockChange::Create(supply))]).await?;
        self.list_as_limited(scope, &[item.to_owned()]).await
    }

    /// Lists items that a seam has given stock as having a limit, so that an offline till refuses to sell them as unlimited.
    /// It returns once servers have that. It changes no listing that says either, and none that the role may not write.
    pub async fn list_as_limited(&self, scope: Scope, items: &[String]) -> Result<(), Error> {
        // A space ends an item's name in the catalog, so the seated items of 0.1.0 that have one cannot be listed.
        let items = items.iter().filter(|item| !item.contains(|c: char| c == ' ' || c.is_control()));
        let mut keys = Vec::from_iter(items.map(|item| Switch::Unlimited.key(item)));
        keys.retain(|key| self.rehearse(|transaction| transaction.put(scope, key, "false")).is_ok());
        let mut last = None;
        for part in keys.chunks(LISTED_PER_GROUP) {
            let mut unlisted = Vec::from_iter(part.iter().map(String::as_str));
            let listed = self.fetch(scope, &unlisted, &[]).await?.entries;
            unlisted.retain(|key| !listed.iter().any(|entry| entry.key == *key && entry.value().is_some()));
            if !unlisted.is_empty() {
                let list = self.transact(|transaction| {
                    unlisted.iter().try_for_each(|key| transaction.put(scope, key, "false"))
                });
                last = Some(list.await?);
            }
        }
        match last {
            Some(commit) => commit.received().await.map(drop),
            None => Ok(()),
        }
    }

    /// Adds units to an item. To be able to retry after a lost answer, use [`Self::change_stock_once`].
    pub async fn add_stock(&self, scope: Scope, item: &str, supply: Supply) -> Result<(), Error> {
        self.change_stock(scope, vec![(item.to_owned(), StockChange::Add(supply))]).await
    }

    /// Takes free units off sale. [`Self::add_stock`] puts a withdrawn seat back, in its old place.
    pub async fn withdraw_stock(&self, scope: Scope, item: &str, want: Want) -> Result<(), Error> {
        self.change_stock(scope, vec![(item.to_owned(), StockChange::Withdraw(want))]).await
    }

    /// Puts units that a restore froze back on sale. Do it only for units that a stocktake has shown to be unsold.
    ///
    /// Any release fails with [`StockError::NotYet`] while a sale of the item waits in quarantine or at another seam, or may be
    /// on servers that are out of touch.
    pub async fn release_stock(&self, scope: Scope, item: &str, want: Want) -> Result<(), Error> {
        self.change_stock(scope, vec![(item.to_owned(), StockChange::Release(want))]).await
    }

    /// Makes up to 2,000 changes, all or none. That takes one seam: changes to existing items that different stock
    /// scopes keep fail with [`StockError::KeptElsewhere`]. [`Self::change_stock_in_bulk`] takes any.
    pub async fn change_stock(&self, scope: Scope, changes: StockChanges) -> Result<(), Error> {
        self.change_together(scope, changes, None).await
    }

    /// Like [`Self::change_stock`], under an idempotency key of your choosing, such as a delivery note's number. However
    /// often this is repeated, by whichever device, the changes are made once and the answer is the same, also if it
    /// was a refusal. Other changes under a key that the scope has seen fail with [`StockError::KeyReused`].
    pub async fn change_stock_once(
        &self,
        scope: Scope,
        key: &str,
        changes: StockChanges,
    ) -> Result<(), Error> {
        self.change_together(scope, changes, Some(key)).await
    }

    /// Makes any number of changes, each to a different item, and tells `progress` how many are done.
    ///
    /// They go in several requests, so an error can leave some made and some not. To find a bad one before
    /// any is made, call this with `dry_run` first. The index in a [`StockError::Change`] counts from the
    /// first of all the changes.
    pub async fn change_stock_in_bulk(
        &self,
        scope: Scope,
        changes: impl IntoIterator<Item = (String, StockChange)>,
        dry_run: bool,
        mut progress: impl FnMut(usize),
    ) -> Result<(), Error> {
        let mut changes = changes.into_iter();
        let chunks = std::iter::from_fn(|| Some(next_chunk(&mut changes)).filter(|chunk| !chunk.is_empty()));
        let send = |chunk: StockChanges| async move {
            let count = chunk.len();
            self.change_at_each_keeper(scope, chunk, dry_run).await.map(|()| count)
        };
        let mut answers = stream::iter(chunks).map(send).buffered(PIPELINE_REQUESTS);
        let mut done = 0;
        while let Some(answer) = answers.next().await {
            done += answer.map_err(|error| renumbered(error, |index| done + index))?;
            progress(done);
        }
        Ok(())
    }

    /// Makes changes with one request, or else with one for each seam that keeps some of the items.
    async fn change_at_each_keeper(
        &self,
        scope: Scope,
        changes: StockChanges,
        dry_run: bool,
    ) -> Result<(), Error> {
        let keepers = match self.ask_seam(scope, changes.clone(), dry_run, None).await {
            Err(Error::Stock(StockError::KeptElsewhere(keepers))) if keepers.len() == changes.len() => {
                keepers
            }
            outcome => return outcome,
        };
        for part in Part::split(&changes, &keepers) {
            self.ask_for_part(&part, dry_run, None).await?;
        }
        Ok(())
    }

    /// Makes all of some changes or none. The root judges a creation, unless the item's keeper may have deleted the item. So
    /// creations may fall to several seams, which is no obstacle if all but one of those have nothing to change.
    async fn change_together(
        &self,
        scope: Scope,
        changes: StockChanges,
        key: Option<&str>,
    ) -> Result<(), Error> {
        let only_creates = changes.iter().all(|(_, change)| matches!(change, StockChange::Create(_)));
        let keepers = match self.ask_seam(scope, changes.clone(), false, key).await {
            Err(Error::Stock(StockError::KeptElsewhere(keepers)))
                if only_creates && keepers.len() == changes.len() =>
            {
                keepers
            }
            outcome => return outcome,
        };
        // The root has the app's own key down for all of the changes. Each seam remembers its answer to its part under this one.
        let key = key.map(|key| format!("{key}\0part"));
        let mut changing = Vec::new();
        for part in Part::split(&changes, &keepers) {
            // Withdrawing nothing fails just if there is no such item.
            let probes =
                part.changes.iter().map(|(item, _)| (item.clone(), StockChange::Withdraw(Want::Count(0))));
            match self.change_at_each_keeper(scope, probes.collect(), true).await {
                Ok(()) => self.ask_for_part(&part, key.is_none(), key.as_deref()).await?,
                Err(Error::Stock(StockError::Change { .. })) => changing.push(part),
                Err(error) => return Err(error),
            }
        }
        match &changing[..] {
            [] => Ok(()),
            [part] => self.ask_for_part(part, false, key.as_deref()).await,
            _ => Err(StockError::KeptElsewhere(keepers).into()),
        }
    }

    async fn ask_for_part(&self, part: &Part, dry_run: bool, key: Option<&str>) -> Result<(), Error> {
        let outcome = self.ask_seam(part.keeper, part.changes.clone(), dry_run, key).await;
        outcome.map_err(|error| renumbered(error, |index| part.places.get(index).copied().unwrap_or(index)))
    }

    async fn ask_seam(
        &self,
        scope: Scope,
        changes: StockChanges,
        dry_run: bool,
        key: Option<&str>,
    ) -> Result<(), Error> {
        let key = key.map(str::to_owned);
        self.request(|replica, now| replica.request_stock(now, scope, changes, dry_run, key)).await.map(drop)
    }
}

/// Those of some changes that fall to one seam, and their places among all.
struct Part {
    keeper: Scope,
    changes: StockChanges,
    places: Vec<usize>,
}

impl Part {
    fn split(changes: &StockChanges, keepers: &[Scope]) -> Vec<Self> {
        let part = |&keeper| {
            let places = Vec::from_iter((0..changes.len()).filter(|&place| keepers[place] == keeper));
            Self { keeper, changes: places.iter().map(|&place| changes[place].clone()).collect(), places }
        };
        BTreeSet::from_iter(keepers).into_iter().map(part).collect()
    }
}

/// An error about one change of a request, with that change's place among all the changes.
fn renumbered(error: Error, place: impl FnOnce(usize) -> usize) -> Error {
    match error {
        Error::Stock(StockError::Change { index, reason }) => {
            StockError::Change { index: place(index), reason }.into()
        }
        other => other,
    }
}

/// Stops well short of a full frame, to leave room for one last change with a large seat map.
fn next_chunk(changes: &mut impl Iterator<Item = (String, StockChange)>) -> StockChanges {
    let (mut chunk, mut bytes, mut seats) = (Vec::new(), 0, 0);
    while chunk.len() < STOCK_CHANGES_MAX
        && bytes < UPLOAD_FRAME_BYTES_MAX / 8
        && seats + SEATS_MAX <= STOCK_SEATS_MAX
        && let Some(change) = changes.next()
    {
        bytes += codec::encoded_len(&change);
        seats += change.1.seats();
        chunk.push(change);
    }
    chunk
}
