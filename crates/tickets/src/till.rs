//! Selling, refunding and upgrading. Each is one group, so every replica shows all of it or none.
//!
//! The checks here are a courtesy to whoever stands at the till. Safety does not rest on them, since another
//! device may be doing the same thing unseen: it rests on the keys, as `books` explains.

use std::collections::BTreeSet;
use std::slice;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use seamline_core::{InvalidGroup, Shape, codec};
use seamline_device::{Device, Dot, Outcome, Pending, Refused, Spends, Transaction, View};
use tokio::time::timeout;

use crate::books::write::Writer;
use crate::books::{Book, CUSTOMER_BYTES_MAX, Intent, Slot};
use crate::sale::basket;
use crate::{
    Answer, Error, GateList, Line, Name, Order, Purchase, Receipt, Sale, SaleName, Sample, Settled, State,
    Upgrade,
};

/// How fresh a till needs its neighbours' orders to be. No customer is back for a refund sooner than this.
pub const ORDERS_INTERVAL: Duration = Duration::from_millis(500);

/// How long a detached read of an order waits for this device's own groups to reach a server.
const OWN_GROUPS_WAIT: Duration = Duration::from_secs(10);

/// A device that sells. Make one for each device; clones are the same till.
///
/// To refund and upgrade with no network, watch the stall's [`crate::Sample::orders`], every [`ORDERS_INTERVAL`].
#[derive(Debug, Clone)]
pub struct Till {
    device: Device,
    /// The sales that are waiting for rights, and so are not yet written anywhere.
    under_way: Arc<Mutex<BTreeSet<SaleName>>>,
}

/// Keeps a name in [`Till::under_way`].
struct UnderWay<'a>(&'a Till, SaleName);

impl Till {
    /// The till on a device.
    pub fn new(device: Device) -> Self {
        Self { device, under_way: Arc::default() }
    }

    /// Sells a basket: spends the rights, and writes all four books. With the rights in hand it needs no network.
    pub async fn sell(&self, sale: Sale) -> Result<Answer, Error> {
        self.sell_with(sale, |_, _| Ok(())).await
    }

    /// Like [`Self::sell`], with the app's own edits in the sale's group. `also` runs only if the answer is
    /// [`Answer::Confirmed`], and if it fails nothing is sold.
    pub async fn sell_with(
        &self,
        sale: Sale,
        also: impl FnOnce(&mut Transaction<'_>, &Receipt) -> Result<(), seamline_device::Error>,
    ) -> Result<Answer, Error> {
        let (basket, may_pend) = (basket(&sale.lines, sale.wait)?, sale.may_pend);
        if codec::encoded_len(&sale.customer) > CUSTOMER_BYTES_MAX {
            return Err(Error::CustomerTooLarge);
        }
        let _under_way = self.begin(&sale.name, &sale.gate)?;
        let intent = sale.into_intent();
        let write = |transaction: &mut Transaction<'_>, spends: Option<Spends>| {
            remember(transaction, &intent.sale);
            match spends {
                Some(spends) => {
                    let receipt = confirm(transaction, &intent, spends)?;
                    also(transaction, &receipt)?;
                    Ok::<_, Error>(receipt)
                }
                None => Ok(Receipt { group: transaction.dot(), sold: Vec::new(), ended: Vec::new() }),
            }
        };
        let outcome = if may_pend {
            let (_, key) = Book::Orders.place(&intent.sale, &Slot::Pending);
            self.device.spend_or_defer(basket, &key, codec::encode(&intent), write).await?
        } else {
            self.device.spend(basket, |transaction, spends| write(transaction, Some(spends))).await?
        };
        Ok(answer(outcome))
    }

    /// Records the answer to a pending transaction, if it is a sale. A till that leaves sales pending must, in
    /// every run, call [`Device::settle`] with this in a loop.
    pub fn settle(
        transaction: &mut Transaction<'_>,
        pending: &Pending,
        answer: &Result<Spends, Refused>,
    ) -> Result<Option<Settled>, Error> {
        let intent = codec::decode::<Intent>(&pending.intent).ok();
        let is_ours = |intent: &Intent| Book::Orders.place(&intent.sale, &Slot::Pending).1 == pending.key;
        let Some(intent) = intent.filter(is_ours) else { return Ok(None) };
        Ok(Some(match answer {
            Ok(spends) => {
                Settled::Confirmed(intent.sale.clone(), confirm(transaction, &intent, spends.clone())?)
            }
            Err(refused) => Settled::Declined(intent.sale, refused.reason, transaction.dot()),
        }))
    }

    /// An order of any site: from the view if the device watches it, or else from a server.
    pub async fn order(&self, sale: &SaleName) -> Result<Order, Error> {
        if let Some(order) = self.device.read(|view| held_order(view, sale))? {
            return Ok(order);
        }
        // A server's answer would lack what this till has just done to the order.
        let status = self.device.status()?;
        if status.outbox_groups > 0 && status.server.is_some() {
            timeout(OWN_GROUPS_WAIT, self.device.sync())
                .await
                .unwrap_or(Err(seamline_device::Error::TimedOut))?;
        }
        let shape = Book::Orders.shape(sale);
        let fetched = self.device.fetch(shape.scope, &[], &[&shape.prefix]).await?;
        Ok(Order::read_all(&fetched.entries).next().ok_or_else(|| Error::NoSuchSale(sale.clone()))??)
    }

    /// Refunds some lines of an order, or with none named all that are valid. It needs no network.
    pub async fn refund(&self, order: &Order, lines: &[Name]) -> Result<Receipt, Error> {
        self.refund_with(order, lines, |_, _| Ok(())).await
    }

    /// Like [`Self::refund`], with the app's own edits in the refund's group.
    pub async fn refund_with(
        &self,
        order: &Order,
        lines: &[Name],
        also: impl FnOnce(&mut Transaction<'_>, &Receipt) -> Result<(), seamline_device::Error>,
    ) -> Result<Receipt, Error> {
        let commit = self.device.transact(|transaction| {
            let order = latest(transaction, order)?;
            let (group, ended) = (transaction.dot(), valid_lines(&order, lines)?);
            let mut books = Writer { transaction, sale: &order.sale, gate: &order.gate };
            ended.iter().try_for_each(|line| books.end_line(line))?;
            let receipt = Receipt { group, sold: Vec::new(), ended };
            also(transaction, &receipt)?;
            Ok::<_, Error>(receipt)
        });
        Ok(commit.await?.value)
    }

    /// Ends one line and sells another in its place. If the new one cannot be had, the old one stays.
    pub async fn upgrade(&self, order: &Order, upgrade: Upgrade) -> Result<Answer, Error> {
        let Upgrade { line, to, new_line, wait } = upgrade;
        let basket = basket(slice::from_ref(&to), wait)?;
        let old = valid_lines(order, line.as_slice())?.swap_remove(0).id;
        let outcome = self.device.spend(basket, |transaction, spends| {
            // The order may have changed while the till waited for the rights.
            let order = latest(transaction, order)?;
            let ended = valid_lines(&order, slice::from_ref(&old))?;
            if order.lines.iter().any(|line| line.id == new_line) {
                return Err(Error::LineInUse(new_line));
            }
            let detail = Purchase { price: to.price, spends: spends.concat(), replaces: Some(old) };
            let group = transaction.dot();
            let mut books = Writer { transaction, sale: &order.sale, gate: &order.gate };
            books.end_line(&ended[0])?;
            books.add_line(&new_line, &detail)?;
            Ok(Receipt { group, sold: vec![Line { id: new_line, ended: false, detail }], ended })
        });
        Ok(answer(outcome.await?))
    }

    /// Adds a note to an order of any site, and returns the group. It needs neither a network nor the order.
    pub async fn note(&self, sale: &SaleName, id: &Name, text: &str) -> Result<Dot, Error> {
        let commit = self.device.transact(|transaction| {
            let group = transaction.dot();
            Writer { transaction, sale, gate: &GateList::of(sale) }.note(id, text).map(|()| group)
        });
        Ok(commit.await?.value)
    }

    /// Drops all that this device keeps of a day's orders. It can then no longer tell which names were used.
    pub async fn forget_day(&self, day: Name) -> Result<(), Error> {
        let orders = Sample::day(self.device.home(), day).orders();
        for shape in self.device.shapes()?.iter().filter(|shape| orders.covers(shape.scope, &shape.prefix)) {
            self.device.unwatch(shape.scope, &shape.prefix)?;
        }
        Ok(self.device.forget_memos(&orders.prefix).await?)
    }

    /// Checks all that could keep a sale from being written later, since a pending one would never settle.
    fn begin(&self, name: &SaleName, gate: &GateList) -> Result<UnderWay<'_>, Error> {
        if name.site != self.device.home() {
            return Err(Error::OtherSite(self.device.home()));
        }
        if gate.site != name.site && !self.device.topology()?.scopes.contains_key(&gate.site) {
            return Err(seamline_device::Error::from(InvalidGroup::UnknownScope(gate.site)).into());
        }
        if self.device.read(|view| is_known(view, name))? || !self.under_way().insert(name.clone()) {
            return Err(Error::NameInUse(name.clone()));
        }
        Ok(UnderWay(self, name.clone()))
    }

    fn under_way(&self) -> MutexGuard<'_, BTreeSet<SaleName>> {
        self.under_way.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Drop for UnderWay<'_> {
    fn drop(&mut self) {
        self.0.under_way().remove(&self.1);
    }
}

impl Sale {
    /// Writes just what [`Till::sell`] would, for a runtime that drives a [`seamline_device::Replica`] itself.
    /// `spends` are the units for its lines, in order. Nothing is checked, not even that its name is new.
    pub fn write(self, transaction: &mut Transaction<'_>, spends: Spends) -> Result<Receipt, Error> {
        confirm(transaction, &self.into_intent(), spends)
    }

    fn into_intent(self) -> Intent {
        let prices = self.lines.iter().map(|line| line.price).collect();
        Intent { sale: self.name, gate: self.gate, customer: self.customer, prices }
    }
}

fn confirm(transaction: &mut Transaction<'_>, intent: &Intent, spends: Spends) -> Result<Receipt, Error> {
    let purchase = |(&price, spends)| Purchase { price, spends, replaces: None };
    let basket: Vec<_> = intent.prices.iter().zip(spends).map(purchase).collect();
    let line = |(index, detail)| Line { id: Name::of_line(index), ended: false, detail };
    let (group, sold) = (transaction.dot(), basket.iter().cloned().enumerate().map(line).collect());
    Writer { transaction, sale: &intent.sale, gate: &intent.gate }.sale(basket, intent.customer.clone())?;
    Ok(Receipt { group, sold, ended: Vec::new() })
}

fn answer(outcome: Outcome<Receipt>) -> Answer {
    match outcome {
        Outcome::Confirmed(commit) => Answer::Confirmed(commit.value),
        Outcome::Refused(refused) => Answer::Refused(refused),
        Outcome::Pending(commit) => Answer::Pending(commit.value.group),
    }
}

/// A second sale under one name would overwrite the first, and strand its units. A till that watches its stall
/// sees the name in use; any other needs a memo.
fn remember(transaction: &mut Transaction<'_>, sale: &SaleName) {
    let Shape { scope, prefix } = Book::Orders.shape(sale);
    if !transaction.holds(scope, &prefix) {
        transaction.memo(&prefix);
    }
}

fn is_known(view: &View<'_>, sale: &SaleName) -> Result<bool, Error> {
    let Shape { scope, prefix } = Book::Orders.shape(sale);
    Ok(view.has_memo(&prefix)?
        || view.holds(scope, &prefix) && !view.scan_after(scope, &prefix, None, 1)?.is_empty())
}

/// None if the device does not hold the order's rows.
fn held_order(view: &View<'_>, sale: &SaleName) -> Result<Option<Order>, Error> {
    let shape = Book::Orders.shape(sale);
    if !view.holds(shape.scope, &shape.prefix) {
        return Ok(None);
    }
    let order = Order::read_all(&view.scan(shape.scope, &shape.prefix)?).next();
    Ok(Some(order.ok_or_else(|| Error::NoSuchSale(sale.clone()))??))
}

fn latest(view: &View<'_>, order: &Order) -> Result<Order, Error> {
    Ok(held_order(view, &order.sale)?.unwrap_or_else(|| order.clone()))
}

/// The lines with these ids, or with no ids all that are valid. Never none.
fn valid_lines(order: &Order, ids: &[Name]) -> Result<Vec<Line<Purchase>>, Error> {
    if order.state != State::Confirmed {
        return Err(Error::NotConfirmed(order.sale.clone()));
    }
    for id in ids {
        let line = order.lines.iter().find(|line| line.id == *id);
        if line.ok_or_else(|| Error::NoSuchLine(id.clone()))?.ended {
            return Err(Error::LineEnded(id.clone()));
        }
    }
    let lines: Vec<_> =
        order.valid_lines().filter(|line| ids.is_empty() || ids.contains(&line.id)).cloned().collect();
    if lines.is_empty() { Err(Error::Refunded(order.sale.clone())) } else { Ok(lines) }
}
