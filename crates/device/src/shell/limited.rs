//! Limited transactions, as an app awaits them.

use std::time::Duration;

use futures::FutureExt;
use seamline_core::{Bytes, Moment, Row, Scope};
use seamline_device_store::Store;
use seamline_platform::timer::timeout;

use super::{Commit, Device};
use crate::{
    BasketId, Committed, Entry, Error, Expect, Forecast, Holding, Need, Pending, Read, Refusal, Refused,
    Replica, Shortage, Signal, Spends, Tenure, Transaction,
};

/// Long enough for a seam to elect a new leader, or for the device to find another server.
const WAIT_DEFAULT: Duration = Duration::from_secs(4);
/// Nobody is at the till yet, so stocking up may wait behind a whole site that is doing the same.
const PREPARE_TIME: Duration = Duration::from_secs(30);
/// Bounds the time for which settling keeps its caller's thread.
const SETTLED_TOGETHER_MAX: usize = 128;

/// All that one limited transaction needs. It gets all of it or none, also from several seams.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Basket {
    /// The needs.
    pub needs: Vec<Need>,
    /// How long to wait for a seam if the device lacks the rights. Offline, it doesn't wait at all. A seam that is
    /// working answers at once, so this matters only during a fault.
    pub wait: Duration,
}

/// The answer at the till.
#[derive(Debug, Clone)]
#[must_use]
pub enum Outcome<T = ()> {
    /// Sold, and saved. This is never revoked.
    Confirmed(Commit<T>),
    /// Not sold. Nothing was written, and the closure did not run.
    Refused(Refused),
    /// Saved, to be settled later. Only [`Device::spend_or_defer`] answers this.
    Pending(Commit<T>),
}

impl Basket {
    /// A basket that waits up to four seconds.
    pub fn new(needs: impl IntoIterator<Item = Need>) -> Self {
        Self { needs: needs.into_iter().collect(), wait: WAIT_DEFAULT }
    }

    /// With another time to wait.
    pub fn wait(self, wait: Duration) -> Self {
        Self { wait, ..self }
    }
}

impl Device {
    /// A limited transaction: commits the closure's edits in one group with the sale of a basket's units.
    ///
    /// If the device holds the rights, this needs no network. If not, it claims them. The closure runs once,
    /// and only when all the units are this transaction's. Keep the [`Spends`] that it is given with the sale:
    /// they are what [`Transaction::refund`] takes.
    ///
    /// ```no_run
    /// # use seamline_device::{Basket, Device, Error, Need, Outcome};
    /// # async fn example(device: Device) -> Result<(), Error> {
    /// let home = device.home();
    /// let basket = Basket::new([Need::seats(home, "arena", ["14C"]), Need::count(device.root(), "parking", 1)]);
    /// match device.spend(basket, |tx, _spends| tx.put(home, "order/17", "Ada")).await? {
    ///     Outcome::Refused(refused) => println!("sorry: {refused}"),
    ///     _ => println!("enjoy the show"),
    /// }
    /// # Ok(()) }
    /// ```
    pub async fn spend<T, E: From<Error>>(
        &self,
        basket: Basket,
        transaction: impl FnOnce(&mut Transaction<'_>, Spends) -> Result<T, E>,
    ) -> Result<Outcome<T>, E> {
        let tapped_at = self.shared().now();
        let reserve = |replica: &mut Replica<Store>, now| replica.reserve(now, &basket.needs, basket.wait);
        let finish = |replica: &mut Replica<Store>, now, id, decision: Result<(), Refused>| {
            decision.map(|()| replica.confirm(now, id, transaction))
        };
        Ok(match self.decide(reserve, finish).await? {
            Ok(committed) => Outcome::Confirmed(self.sold(committed, tapped_at).await?),
            Err(refused) => Outcome::Refused(self.once_true(refused, tapped_at, basket.wait).await?),
        })
    }

    /// Like [`Self::spend`], but if no seam can be asked, saves the transaction as pending. A seam's "no" is
    /// still a refusal.
    ///
    /// For a pending one the closure gets `None`, and its group also writes a [`crate::PendingRow`] under `key`
    /// in the device's home. `intent` is kept for [`Self::settle`].
    pub async fn spend_or_defer<T, E: From<Error>>(
        &self,
        basket: Basket,
        key: &str,
        intent: impl Into<Bytes>,
        transaction: impl FnOnce(&mut Transaction<'_>, Option<Spends>) -> Result<T, E>,
    ) -> Result<Outcome<T>, E> {
        let tapped_at = self.shared().now();
        let pending = Pending { key: key.to_owned(), needs: basket.needs.clone(), intent: intent.into() };
        let reserve = |replica: &mut Replica<Store>, now| replica.reserve(now, &basket.needs, basket.wait);
        let finish = |replica: &mut Replica<Store>, now, id, decision: Result<(), Refused>| match decision {
            Ok(()) => Ok((replica.confirm(now, id, |tx, spends| transaction(tx, Some(spends))), true)),
            Err(refused) if refused.is_definite() => Err(refused),
            Err(_) => Ok((replica.defer(now, pending, |tx| transaction(tx, None)), false)),
        };
        Ok(match self.decide(reserve, finish).await? {
            Ok((committed, true)) => Outcome::Confirmed(self.sold(committed, tapped_at).await?),
            Ok((committed, false)) => {
                self.begin_following_pendings();
                Outcome::Pending(self.saved(committed).await?)
            }
            Err(refused) => Outcome::Refused(self.once_true(refused, tapped_at, basket.wait).await?),
        })
    }

    /// Waits until one of this device's pending transactions has its answer, and commits the closure's edits
    /// in one group with it. An app that defers anything should call this in a loop, in every run.
    ///
    /// Each is settled once. If the closure or the disk fails, it stays pending and comes round again. If the closure
    /// or its edits fail three times, its units are freed, and it comes round as [`crate::Refusal::Unwritable`].
    ///
    /// If a call is dropped after its closure has run, the next call with the same `T` returns that result, and runs no closure.
    pub async fn settle<T: Send + 'static, E: From<Error>>(
        &self,
        transaction: impl FnOnce(&mut Transaction<'_>, &Pending, Result<Spends, Refused>) -> Result<T, E>,
    ) -> Result<Commit<T>, E> {
        let mut transaction = Some(transaction);
        let once = |tx: &mut Transaction<'_>, pending: &Pending, answer| {
            transaction.take().expect("only one is settled")(tx, pending, answer)
        };
        self.settle_up_to(1, once).await.pop().expect("one is always settled")
    }

    /// Waits until [`Self::settle`] has an answer to commit, or a result to return.
    pub async fn until_answered(&self) -> Result<(), Error> {
        let is_ready = |replica: &mut Replica<Store>| replica.can_settle() || !self.untold().is_empty();
        self.shared().until(Signal::Settlement, |replica, _| is_ready(replica).then_some(())).await
    }

    /// Like [`Self::settle`], but goes on to the others that have their answers, and returns what came of each. They share
    /// one wait for the disk, so a backlog of thousands takes seconds. Only the last can be an error of the closure's.
    pub async fn settle_ready<T: Send + 'static, E: From<Error>>(
        &self,
        transaction: impl FnMut(&mut Transaction<'_>, &Pending, Result<Spends, Refused>) -> Result<T, E>,
    ) -> Vec<Result<Commit<T>, E>> {
        self.settle_up_to(SETTLED_TOGETHER_MAX, transaction).await
    }

    async fn settle_up_to<T: Send + 'static, E: From<Error>>(
        &self,
        count: usize,
        mut transaction: impl FnMut(&mut Transaction<'_>, &Pending, Result<Spends, Refused>) -> Result<T, E>,
    ) -> Vec<Result<Commit<T>, E>> {
        let mut commits = Vec::from_iter(std::iter::from_fn(|| self.untold().take()).take(count));
        let mut failure = None;
        while commits.len() < count && failure.is_none() {
            let settling = self.settle_unsaved(&mut transaction);
            let next = if commits.is_empty() { Some(settling.await) } else { settling.now_or_never() };
            match next {
                Some(Ok(Ok(committed))) => commits.push(self.track(committed)),
                Some(Ok(Err(error))) => failure = Some(error),
                Some(Err(stopped)) if commits.is_empty() => return vec![Err(stopped.into())],
                _ => break,
            }
        }
        let failing = async { Some(self.saved(Err(failure?)).await) };
        let (saved, failed) = self.untold().once_saved(commits, failing).await;
        saved.into_iter().map(|outcome| Ok(outcome?)).chain(failed).collect()
    }

    async fn settle_unsaved<T, E: From<Error>>(
        &self,
        transaction: impl FnOnce(&mut Transaction<'_>, &Pending, Result<Spends, Refused>) -> Result<T, E>,
    ) -> Result<Result<Committed<T>, E>, Error> {
        let mut transaction = Some(transaction);
        let settle = |replica: &mut Replica<Store>, now| {
            transaction.take_if(|_| replica.can_settle()).map(|transaction| replica.settle(now, transaction))
        };
        let committed = self.shared().until(Signal::Settlement, settle).await?;
        self.shared().poke.notify_one();
        Ok(committed)
    }

    /// Declines the transaction that is pending under a key, for a device that is lost and will never settle it.
    /// It needs a server, and a role that may write that key.
    ///
    /// No sale is ever revoked by this: if that device has confirmed the transaction, or turns up and confirms it
    /// before it sees the decline, the confirmation wins.
    pub async fn abandon(&self, scope: Scope, key: &str) -> Result<Commit, Error> {
        let rows = self
            .fetch_whole(Read { scope, keys: vec![key.to_owned()], prefixes: Vec::new(), after: None })
            .await?;
        // Read under the commit's lock: this device may itself have confirmed the transaction meanwhile.
        let abandon = |replica: &mut Replica<Store>, now| {
            let found = rows.entries_in(&replica.latest_view()).pop();
            replica.abandon(
                now,
                &found.unwrap_or_else(|| Entry { scope, key: key.to_owned(), row: Row::default() }),
            )
        };
        self.saved(self.shared().call(abandon)).await
    }

    /// Has a library's rules apply to pending transactions for the rest of the run.
    pub fn settle_by(&self, rules: crate::PendingRules) {
        let set = |replica: &mut Replica<Store>, _| {
            replica.settle_by(rules);
            Ok::<_, Error>(())
        };
        // A device that has stopped settles nothing.
        self.shared().call(set).ok();
        self.begin_following_pendings();
    }

    /// This device's transactions that are still pending, oldest first.
    pub fn pendings(&self) -> Result<Vec<Pending>, Error> {
        self.shared().look(Replica::pendings)
    }

    /// Gets ready to sell offline, and returns how many units of each item the device then holds. That may
    /// be fewer than forecast, if stock is low or the device is already offline.
    ///
    /// It keeps these items topped up whenever it is online, also after a restart, until they are handed back.
    pub async fn prepare(&self, forecasts: &[Forecast]) -> Result<Vec<u64>, Error> {
        // A till may not read the catalog, so only a grant shows which spelling an item was created with.
        let spellings = Vec::from_iter(forecasts.iter().map(Forecast::in_each_spelling));
        self.want_listings(forecasts.iter().map(|it| (it.scope, it.item.as_str())))?;
        let mut held = self.stock_up(&spellings.concat()).await?.into_iter();
        self.save_listings_briefly().await;
        let (mut totals, mut misspelled) = (Vec::new(), Vec::new());
        for spellings in spellings {
            let counts = Vec::from_iter(held.by_ref().take(spellings.len()));
            let total: u64 = counts.iter().sum();
            let unheld = spellings.into_iter().zip(counts).filter(|&(_, count)| count == 0 && total > 0);
            misspelled.extend(unheld.map(|(forecast, _)| Forecast { expect: Expect::Units(0), ..forecast }));
            totals.push(total);
        }
        if !misspelled.is_empty() {
            // The forecasts stand, so the call must not fail. One for a spelling that no item has is only refused.
            self.shared().call(|replica, _| replica.prepare(&misspelled)).ok();
        }
        Ok(totals)
    }

    async fn stock_up(&self, forecasts: &[Forecast]) -> Result<Vec<u64>, Error> {
        self.shared().call(|replica, _| replica.prepare(forecasts))?;
        let mut unanswered = forecasts.iter().peekable();
        let answered = self.shared().until(Signal::Restocked, |replica, now| {
            while unanswered
                .next_if(|forecast| !replica.is_restocking(forecast.scope, &forecast.item))
                .is_some()
            {}
            (unanswered.peek().is_none() || replica.is_offline(now)).then_some(())
        });
        timeout(PREPARE_TIME, answered).await.unwrap_or(Ok(()))?;
        self.holdings_saved().await.ok();
        let holdings = self.holdings()?;
        let held = |forecast: &Forecast| {
            let index = holdings
                .binary_search_by_key(&(forecast.scope, &forecast.item), |held| (held.scope, &held.item));
            index.map_or(0, |index| holdings[index].units.len())
        };
        Ok(forecasts.iter().map(held).collect())
    }

    /// Gets units to sell later, such as named seats, and holds them *firmly*: no seam asks for them back, so no other
    /// till can sell them until they are handed back. Units that are held firmly already count towards the need.
    ///
    /// The device's role must allow holds, and says how many. A hold is refused if it would leave too little of the
    /// item for other tills' forecasts.
    ///
    /// The answer is saved before it is returned, so a grant that comes too late always goes back. If the disk cannot save
    /// a refusal, this returns [`Error::Storage`] instead, and the units may be among the [`Self::holdings`] after a restart.
    pub async fn hold(&self, need: Need, wait: Duration) -> Result<Result<(), Refused>, Error> {
        let hand_backs = self.shared().look(|replica| Ok::<_, Error>(replica.hand_backs_of(&need)))?;
        let wait = self.save_listing_to_hold(&need, wait).await?;
        let asked_at = self.shared().now();
        let open = |replica: &mut Replica<Store>, now| {
            replica.check_saving()?;
            // A hand-back that came after this call has the last word, and with no wait no seam is asked.
            let wait = if replica.hand_backs_of(&need) == hand_backs { wait } else { Duration::ZERO };
            replica.hold(now, need, wait)
        };
        let deciding = self.decide(open, |_, _, _, decision| decision);
        let decision = self.unless_hung(asked_at, wait, deciding).await??;
        match decision {
            // The units are held, so this waits for room, as a commit does.
            Ok(()) => {
                let ask = |replica: &mut Replica<Store>, _| {
                    Ok::<_, Error>((replica.save_point_of_holdings(), replica.committed_through()))
                };
                let (point, number) = self.shared().call(ask)?;
                self.shared().synced(point, number, true).await?;
            }
            Err(_) => self.unless_hung(asked_at, wait, self.holdings_saved()).await??,
        }
        Ok(decision)
    }

    /// What this device can sell right now with no network, in order of scope and item. The units of a sale that is
    /// under way are among them until it is saved. Those of a [reservation](Self::reserve) are not.
    pub fn holdings(&self) -> Result<Vec<Holding>, Error> {
        self.shared().look(Replica::read_holdings)
    }

    /// How many units of an item a new basket could have with no claim, saved or not. None once the device has stopped.
    #[doc(hidden)]
    pub fn unreserved_units(&self, scope: Scope, item: &str) -> u64 {
        self.shared().lock().replica.as_ref().map_or(0, |replica| replica.unreserved_units(scope, item))
    }

    /// Whether it has any unsold unit of an item, reserved or not, and saved or not. Unlike [`Self::holdings`], this takes
    /// no longer when it has thousands.
    pub fn has_rights_to(&self, scope: Scope, item: &str) -> Result<bool, Error> {
        self.shared().look(|replica| Ok(replica.has_rights_to(scope, item)))
    }

    /// What not to offer now: the items and seats that customers were refused for lack of units. Each leaves this list
    /// with a [`crate::Event::OfferAgain`], once some may be had or the connection has ended.
    pub fn shortages(&self) -> Result<Vec<Shortage>, Error> {
        self.shared().look(|replica| Ok(replica.shortages()))
    }

    /// Waits until an item, or one seat of it, is not among the [`Self::shortages`]. After a refusal, grey out the
    /// button, await this, and light it again.
    pub async fn until_worth_offering(&self, shortage: &Shortage) -> Result<(), Error> {
        let is_over = |replica: &mut Replica<Store>, _| (!replica.is_short(shortage)).then_some(());
        self.shared().until(Signal::Offers, is_over).await
    }

    /// Puts this device's unsold units of an item back on sale, and stops topping it up. A hold that is under way is refused.
    pub async fn hand_back(&self, scope: Scope, item: &str) -> Result<Commit, Error> {
        self.saved(self.shared().call(|replica, now| replica.hand_back(now, scope, item))).await
    }

    /// Hands back everything but its [reservations](Self::reserve). Await [`Commit::received`] before putting the device away: no timeout ever frees
    /// a right, so until then the units are stranded.
    ///
    /// That receipt, like [`Self::sync`], also waits until the seams have said that no more rights are on their
    /// way, and any that were have gone back. A sync stops waiting for that once the device asks for stock again. A basket that is still waiting may be refused as unavailable. Pending
    /// transactions go on claiming, so let [`Self::pendings`] empty first, or their units wait for the next opening.
    pub async fn end_shift(&self) -> Result<Commit, Error> {
        Ok(self.saved(self.shared().call(Replica::end_shift)).await?.ending_shift())
    }

    /// How long its rights last, under its role as this run began.
    pub fn tenure(&self) -> Result<Tenure, Error> {
        self.shared().look(|replica| Ok(replica.tenure()))
    }

    /// Hands back what would otherwise be stranded, and waits for the receipt if there is a server. Offline, a later run uploads that.
    pub(super) async fn hand_back_at_close(&self) -> Result<(), Error> {
        let Some(committed) = self.shared().call(Replica::end_tenure)? else {
            return self.hand_back_unasked().await;
        };
        if self.is_offline()? { Ok(()) } else { self.track(committed).ending_shift().received().await }
    }

    /// Hands back what the app never asked for, if a server is there to take it, and waits for the receipt.
    async fn hand_back_unasked(&self) -> Result<(), Error> {
        let status = self.status()?;
        if status.server.is_none() || status.barred.is_some() {
            return Ok(());
        }
        let items = self.shared().call(Replica::hand_back_unasked)?;
        if items.is_empty() {
            return Ok(());
        }
        let are_answered = |replica: &mut Replica<Store>, _| {
            (!items.iter().any(|(scope, item)| replica.is_restocking(*scope, item))).then_some(())
        };
        self.shared().until(Signal::Restocked, are_answered).await?;
        let last = self
            .shared()
            .call(|replica, now| replica.hand_back_unasked(now).map(|_| replica.committed_through()))?;
        self.shared().received(last).await
    }

    /// Opens a basket, and calls `finish` under the same lock that finds it decided.
    pub(super) async fn decide<T>(
        &self,
        open: impl FnOnce(&mut Replica<Store>, Moment) -> Result<BasketId, Error>,
        finish: impl FnOnce(&mut Replica<Store>, Moment, BasketId, Result<(), Refused>) -> T,
    ) -> Result<T, Error> {
        let id = match self.shared().call(open) {
            Ok(id) => id,
            // It may tell of a revocation that is not saved yet.
            Err(error) => return self.all_saved_in_time().await.and(Err(error)),
        };
        let _cleanup = self.shared().on_drop(Signal::Decided(id), |replica| replica.release(id));
        let mut finish = Some(finish);
        let attempt = |replica: &mut Replica<Store>, now| {
            if let Err(error) = replica.check_deciding(id) {
                return Some(Err(error));
            }
            let decision = replica.decision(id)?;
            finish.take().map(|finish| Ok(finish(replica, now, id, decision)))
        };
        self.shared().until(Signal::Decided(id), attempt).await?
    }

    /// Waits until no power cut can undo a change to the holdings so far.
    async fn holdings_saved(&self) -> Result<(), Error> {
        self.shared().reach(Replica::save_point_of_holdings).await
    }

    /// Holds back a refusal until the holdings that it tells of are synced. One that only says that the time to `wait` is up
    /// tells of none.
    pub(super) async fn once_true(
        &self,
        refused: Refused,
        tapped_at: Moment,
        wait: Duration,
    ) -> Result<Refused, Error> {
        if refused.reason != Refusal::Unavailable || wait.is_zero() {
            // Nothing was sold, even if the sync fails.
            self.unless_hung(tapped_at, wait, self.holdings_saved()).await?.ok();
        }
        Ok(refused)
    }

    pub(super) async fn sold<T, E: From<Error>>(
        &self,
        outcome: Result<Committed<T>, E>,
        tapped_at: Moment,
    ) -> Result<Commit<T>, E> {
        if let Ok(Committed { dot: Some(_), number, .. }) = &outcome {
            self.shared().time_sale(*number, tapped_at);
        }
        self.saved(outcome).await
    }
}
