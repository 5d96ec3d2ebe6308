//! Transactions that need rights, and the getting and returning of rights.
//!
//! Only rows under this life's own prefix ever reach the till. That one filter is what strands every grant
//! to an earlier life, also one that arrives only now.

use std::collections::BTreeMap;
use std::time::Duration;

use seamline_core::limits::{GROUP_BYTES_MAX, GROUP_EDITS_MAX};
use seamline_core::protocol::Cut;
use seamline_core::rights::{ClaimId, Refusal, Right, Want};
use seamline_core::{Edit, Moment, Scope, codec};

use super::{Committed, Replica, Signal};
use crate::rights::{ItemId, Level};
use crate::storage::{self, Storage, Table, WriteBatch};
use crate::{BasketId, Error, Forecast, Holding, Need, Refused, Spends, Transaction};

impl<S: Storage> Replica<S> {
    /// Starts to gather the units for a limited transaction, claiming for up to `wait` what the device lacks.
    /// End every basket with [`Self::confirm`] or [`Self::release`].
    pub fn reserve(&mut self, now: Moment, needs: &[Need], wait: Duration) -> Result<BasketId, Error> {
        Need::check_all(needs, &self.topology)?;
        for need in needs.iter().filter(|need| matches!(need.want, Want::Count(_))) {
            self.till.demand.asked(now, &need.item_id(), need.want.count());
        }
        self.open_basket(now, needs, false, wait)
    }

    /// Starts to get units that the device can keep and sell later. [`Self::release`] it once it is decided.
    pub fn hold(&mut self, now: Moment, need: Need, wait: Duration) -> Result<BasketId, Error> {
        let needs = [need];
        Need::check_all(&needs, &self.topology)?;
        self.open_basket(now, &needs, true, wait)
    }

    /// Whether a basket's needs are met or refused; none while it waits.
    pub fn decision(&self, basket: BasketId) -> Option<Result<(), Refused>> {
        self.till.decision(basket).map(|decision| decision.map(drop))
    }

    /// Runs a transaction, and commits it in one group with the spending of a basket whose needs are met.
    /// The sale is confirmed when that group is saved. The basket ends even if this fails.
    pub fn confirm<T, E: From<Error>>(
        &mut self,
        now: Moment,
        basket: BasketId,
        transaction: impl FnOnce(&mut Transaction<'_>, Spends) -> Result<T, E>,
    ) -> Result<Committed<T>, E> {
        let committed =
            match self.till.decision(basket) {
                Some(Ok(spends)) => {
                    let spending = self.spend_edits(&spends);
                    self.draft(|draft| transaction(draft, spends)).and_then(|(value, (edits, batch))| {
                        Ok(self.append(now, value, [edits, spending].concat(), batch, false)?)
                    })
                }
                _ => Err(Error::InvalidArgument("only a basket whose needs are met can be confirmed".into())
                    .into()),
            };
        self.release(basket);
        committed
    }

    /// Ends a basket without selling. What was granted only for it goes back on sale.
    pub fn release(&mut self, basket: BasketId) {
        self.till.close_basket(basket);
    }

    /// Keeps enough of some items to go offline with, from now until they are handed back.
    pub fn prepare(&mut self, forecasts: &[Forecast]) -> Result<(), Error> {
        let mut batch = WriteBatch::default();
        let mut levels = Vec::new();
        for forecast in forecasts {
            let planned = ((forecast.scope, forecast.item.clone()), forecast.level(&self.topology)?);
            if planned.1 == Level::default() {
                batch.delete(plan_key(&planned.0))
            } else {
                batch.put(plan_key(&planned.0), &planned)
            }
            levels.push(planned);
        }
        self.write(&batch)?;
        self.durability.want_sync();
        levels.into_iter().for_each(|(item, level)| self.plan(item, level));
        Ok(())
    }

    /// Whether the device is about to ask for more of an item, or waits for the answer.
    pub fn is_restocking(&self, scope: Scope, item: &str) -> bool {
        self.till.is_restocking(&(scope, item.to_owned()))
    }

    /// What the device can sell with no network.
    pub fn holdings(&self) -> Vec<Holding> {
        self.till.holdings.list()
    }

    /// Gives up one item's unsold units, and its forecast. Returns the last group that it took.
    pub fn hand_back(&mut self, now: Moment, scope: Scope, item: &str) -> Result<Committed<()>, Error> {
        let shift_began = ClaimId(self.till.holdings.shift_began);
        self.give_up(now, shift_began, |other_scope, other| (other_scope, other) == (scope, item))
    }

    /// Does that for some items. Whatever is granted later for a claim before `shift_began` goes back too.
    pub(super) fn give_up(
        &mut self,
        now: Moment,
        ClaimId(shift_began): ClaimId,
        is_chosen: impl Fn(Scope, &str) -> bool,
    ) -> Result<Committed<()>, Error> {
        let mut batch = WriteBatch::default();
        let planned = self.till.demand.planned().filter(|(scope, name)| is_chosen(*scope, name));
        planned.for_each(|item| batch.delete(plan_key(item)));
        batch.put(Table::ShiftEnd.key(), &shift_began);
        self.write(&batch)?;
        self.durability.want_sync();
        self.till.holdings.shift_began = shift_began;
        self.till.forget_demand(|(scope, name)| is_chosen(*scope, name));

        let holdings = &self.till.holdings;
        let is_held =
            |key: &&String| holdings.grant(key).is_some_and(|grant| is_chosen(grant.scope, &grant.item));
        let keys: Vec<_> = holdings.keys().filter(is_held).cloned().collect();
        self.hand_back_rights(now, &keys)
    }

    /// Hands back recalled rights, and those that were granted for a basket that no longer needs them.
    pub(super) fn hand_back_owed(&mut self, now: Moment) -> Result<(), Error> {
        if !self.may_hand_back() {
            return Ok(());
        }
        let owed: Vec<_> =
            self.till.to_review.iter().filter(|key| self.till.holdings.owes(key)).cloned().collect();
        if !owed.is_empty() {
            self.hand_back_rights(now, &owed)?;
        }
        self.till.to_review.clear();
        Ok(())
    }

    /// Fills the till at the start of a run.
    pub(super) fn load_rights(&mut self, now: Moment) -> Result<(), Error> {
        self.till.holdings.shift_began = storage::load(&self.storage, &Table::ShiftEnd.key())?.unwrap_or(0);
        let mut levels = Vec::new();
        storage::for_each(&self.storage, Table::Plan, 0..1, |_, planned: (ItemId, Level)| {
            levels.push(planned)
        })?;
        levels.into_iter().for_each(|(item, level)| self.plan(item, level));
        self.reread_rights(now)
    }

    /// Tells the till what a cut has changed. If it `switched` to staged rows, that may be anything.
    pub(super) fn take_rights(&mut self, now: Moment, cut: &Cut, switched: bool) -> Result<(), Error> {
        if switched {
            return self.reread_rights(now);
        }
        let id = self.shapes.find(&self.rights_shape());
        let (view, mut rights) = (self.view(), Vec::new());
        for keyed in cut.shapes.iter().filter(|(listed, _)| Some(*listed) == id).flat_map(|(_, rows)| rows) {
            rights.push((keyed.0.clone(), Right::from_row(&view.row(self.identity.home, &keyed.0)?)));
        }
        self.till.rights_changed(now, rights);
        Ok(())
    }

    pub(super) fn open_basket(
        &mut self,
        now: Moment,
        needs: &[Need],
        for_later: bool,
        wait: Duration,
    ) -> Result<BasketId, Error> {
        self.check_running()?;
        let deadline = if self.is_offline(now) {
            Err(Refusal::Offline)
        } else if wait.is_zero() {
            Err(Refusal::Unavailable)
        } else {
            Ok(now + wait)
        };
        self.till.open_basket(now, needs, for_later, deadline)
    }

    pub(super) fn announce_decisions(&mut self, now: Moment) {
        for basket in self.till.take_decided() {
            if !self.pending_decided(now, basket) {
                self.signal(Signal::Decided(basket));
            }
        }
    }

    pub(super) fn spend_edits(&self, spends: &Spends) -> Vec<Edit> {
        self.till.holdings.spend_edits(self.identity.home, spends.iter().flatten())
    }

    fn plan(&mut self, item: ItemId, level: Level) {
        self.till.demand.plan(item.clone(), level);
        self.till.to_restock.insert(item);
    }

    pub(super) fn reread_rights(&mut self, now: Moment) -> Result<(), Error> {
        let (view, shape) = (self.view(), self.rights_shape());
        let mut rights: BTreeMap<_, _> = self.till.holdings.keys().map(|key| (key.clone(), None)).collect();
        if view.holds(shape.scope, &shape.prefix) {
            let entries = view.scan(shape.scope, &shape.prefix)?;
            rights.extend(entries.into_iter().map(|entry| (entry.key, Right::from_row(&entry.row))));
        }
        self.till.rights_changed(now, rights.into_iter().collect());
        Ok(())
    }

    /// Commits the return of these rights' unreserved units, in as few groups as will hold them.
    fn hand_back_rights(&mut self, now: Moment, keys: &[String]) -> Result<Committed<()>, Error> {
        let mut groups = vec![Vec::<Edit>::new()];
        let mut bytes = 0;
        for pair in keys.iter().filter_map(|key| self.till.holdings.hand_back_edits(self.identity.home, key))
        {
            if bytes > GROUP_BYTES_MAX / 4 || groups.last().is_some_and(|it| it.len() > GROUP_EDITS_MAX / 2) {
                groups.push(Vec::new());
                bytes = 0;
            }
            bytes += codec::encoded_len(&pair);
            groups.last_mut().expect("there is always one").extend(pair);
        }
        let none = Committed { value: (), dot: None, number: self.outbox.last };
        groups
            .into_iter()
            .try_fold(none, |_, edits| self.append(now, (), edits, WriteBatch::default(), false))
    }
}

fn plan_key((scope, item): &ItemId) -> Vec<u8> {
    Table::Plan.key_at(0, &format!("{scope}/{item}"))
}
