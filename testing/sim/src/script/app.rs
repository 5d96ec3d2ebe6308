//! The app on a script's devices. A sale to Ada writes `order/ada` and `gate/ada` in the group that spends her units.

use std::collections::BTreeMap;
use std::time::Duration;

use seamline_core::protocol::RequestId;
use seamline_core::{Moment, Scope, Shape};
use seamline_device::{
    BasketId, Error, Expect, Forecast, GroupNumber, Need, Read, Refusal, Replica, Spend, StockChange, Supply,
    Transaction,
};

use super::transcript::{Transcript, describe_units};
use super::{Result, parse_name};
use crate::machine::DeviceStorage;

/// How long a customer waits for rights.
const CUSTOMER_WAIT: Duration = Duration::from_secs(4);

/// What each customer was told, by name.
pub(super) type Sales = BTreeMap<String, Sale>;

pub(super) enum Sale {
    Waiting,
    Confirmed(Vec<Spend>),
    Refused(Refusal),
    Refunded(Vec<Spend>),
}

/// What one run of an app is waiting for.
#[derive(Default)]
pub(super) struct Waits {
    /// Each with its customer. A hold has none.
    baskets: Vec<(BasketId, Option<String>)>,
    /// Sales that are confirmed once their groups are saved.
    unsaved: Vec<(GroupNumber, String, Vec<Spend>)>,
    requests: Vec<RequestId>,
}

pub(super) struct App<'a> {
    pub now: Moment,
    pub replica: &'a mut Replica<DeviceStorage>,
    pub waits: &'a mut Waits,
    pub sales: &'a mut Sales,
    pub transcript: &'a mut Transcript,
}

impl Waits {
    pub fn is_empty(&self) -> bool {
        self.baskets.is_empty() && self.unsaved.is_empty() && self.requests.is_empty()
    }
}

impl App<'_> {
    pub fn home(&self) -> Scope {
        self.replica.identity().home
    }

    pub fn watch(&mut self, prefix: &str) -> Result {
        let (scope, prefix) = parse_name(prefix, self.home())?;
        Ok(self.replica.watch(Shape::new(scope, prefix), Duration::ZERO)?)
    }

    /// Writes some keys in one group.
    pub fn put(&mut self, keys: &[String]) -> Result {
        let keys = keys.iter().map(|key| parse_name(key, self.home())).collect::<Result<Vec<_>>>()?;
        self.commit(|transaction| {
            keys.iter().try_for_each(|&(scope, key)| transaction.put_greatest(scope, key, "x"))
        })
    }

    pub fn remove(&mut self, key: &str) -> Result {
        let (scope, key) = parse_name(key, self.home())?;
        self.commit(|transaction| transaction.remove(scope, key))
    }

    pub fn add(&mut self, key: &str, amount: i64) -> Result {
        let (scope, key) = parse_name(key, self.home())?;
        self.commit(|transaction| transaction.add(scope, key, amount))
    }

    pub fn fetch(&mut self, key: &str) -> Result {
        let (scope, key) = parse_name(key, self.home())?;
        let read = Read { scope, keys: vec![key.to_owned()], prefixes: Vec::new(), after: None };
        self.waits.requests.push(self.replica.request_read(self.now, read)?);
        Ok(())
    }

    pub fn create_item(&mut self, item: &str, supply: Supply) -> Result {
        let (scope, item) = parse_name(item, self.home())?;
        let changes = vec![(item.to_owned(), StockChange::Create(supply))];
        self.waits.requests.push(self.replica.request_stock(self.now, scope, changes, false, None)?);
        Ok(())
    }

    pub fn sell(&mut self, customer: &str, need: Need) -> Result {
        let basket = self.replica.reserve(self.now, &[need], CUSTOMER_WAIT)?;
        self.waits.baskets.push((basket, Some(customer.to_owned())));
        self.sales.insert(customer.to_owned(), Sale::Waiting);
        Ok(())
    }

    pub fn refund(&mut self, customer: &str) -> Result {
        let Some(Sale::Confirmed(spends) | Sale::Refunded(spends)) = self.sales.remove(customer) else {
            return Err(format!("{customer} has bought nothing").into());
        };
        self.sales.insert(customer.to_owned(), Sale::Refunded(spends.clone()));
        let home = self.home();
        self.commit(|transaction| {
            spends.iter().for_each(|spend| transaction.refund(spend));
            transaction.put_greatest(home, &format!("refund/{customer}"), "x")
        })
    }

    pub fn hold(&mut self, need: Need) -> Result {
        self.waits.baskets.push((self.replica.hold(self.now, need, CUSTOMER_WAIT)?, None));
        Ok(())
    }

    /// Forecasts that so many units will be sold.
    pub fn prepare(&mut self, item: &str, units: u64) -> Result {
        let (scope, item) = parse_name(item, self.home())?;
        Ok(self.replica.prepare(&[Forecast {
            scope,
            item: item.to_owned(),
            expect: Expect::Units(units),
        }])?)
    }

    pub fn hand_back(&mut self, item: &str) -> Result {
        let (scope, item) = parse_name(item, self.home())?;
        self.replica.hand_back(self.now, scope, item)?;
        Ok(())
    }

    /// Acts on every answer that has come.
    pub fn attend(&mut self) -> Result {
        for request in std::mem::take(&mut self.waits.requests) {
            if self.replica.take_reply(request).transpose()?.is_none() {
                self.waits.requests.push(request);
            }
        }
        for (basket, customer) in std::mem::take(&mut self.waits.baskets) {
            match (self.replica.decision(basket), customer) {
                (None, customer) => self.waits.baskets.push((basket, customer)),
                (Some(_), None) => self.replica.release(basket),
                (Some(Ok(())), Some(customer)) => self.commit_sale(basket, customer)?,
                (Some(Err(refused)), Some(customer)) => {
                    self.replica.release(basket);
                    self.note(&format!("refuses {customer}: {refused}"));
                    self.sales.insert(customer, Sale::Refused(refused.reason));
                }
            }
        }
        let saved = self.replica.saved_through();
        let confirmed: Vec<_> = self.waits.unsaved.extract_if(.., |(group, ..)| *group <= saved).collect();
        confirmed.into_iter().try_for_each(|(_, customer, spends)| self.confirm(customer, spends))
    }

    fn commit_sale(&mut self, basket: BasketId, customer: String) -> Result {
        let home = self.home();
        let committed = self.replica.confirm(self.now, basket, |transaction, spends| {
            transaction.put_greatest(home, &format!("order/{customer}"), "x")?;
            transaction.put_greatest(home, &format!("gate/{customer}"), "x")?;
            Ok::<_, Error>(spends.concat())
        })?;
        self.waits.unsaved.push((committed.number, customer, committed.value));
        Ok(())
    }

    /// Every script checks this much unasked: no two customers have one unit.
    fn confirm(&mut self, customer: String, spends: Vec<Spend>) -> Result {
        let clash = |one: &Spend, other: &Spend| {
            let is_same_item = one.grant.scope == other.grant.scope && one.grant.item == other.grant.item;
            is_same_item && !(&one.units & &other.units).is_empty()
        };
        for (earlier, sale) in self.sales.iter() {
            if let Sale::Confirmed(theirs) = sale
                && theirs.iter().any(|one| spends.iter().any(|other| clash(one, other)))
            {
                return Err(format!("{customer} was sold a unit that {earlier} has").into());
            }
        }
        for Spend { grant, units, seats } in &spends {
            let units = if seats.is_empty() { describe_units(units) } else { seats.join(" ") };
            self.note(&format!("confirms {} {units} to {customer}", grant.item));
        }
        self.sales.insert(customer, Sale::Confirmed(spends));
        Ok(())
    }

    fn commit(
        &mut self,
        edits: impl FnOnce(&mut Transaction<'_>) -> std::result::Result<(), Error>,
    ) -> Result {
        self.replica.commit(self.now, edits)?;
        Ok(())
    }

    fn note(&mut self, text: &str) {
        self.transcript.note(&self.replica.identity().name, text);
    }
}
