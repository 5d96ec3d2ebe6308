//! What a till does about the part of its past that a restore or a salvage has taken.
//!
//! Its memos and its view went back with its disk, so neither shows what it sold or paid back afterwards. Servers have that.
//! Once the till has heard every receipt, whatever it reads of the books has all of its past that was ever received.

use std::collections::BTreeSet;
use std::time::Duration;

use seamline_core::Shape;
use seamline_core::rights::Want;
use seamline_core::spelling::composed;
use seamline_device::{Error as DeviceError, Whose};
use tokio::time::timeout;

use crate::books::{Book, parse};
use crate::standing::Standing;
use crate::till::memo_name;
use crate::{Error, Line, Offer, Order, Purchase, Sale, SaleName, Sample, State, Till, before_acting};

/// Before the name of a sale's memo, this says that the till made that sale and forgot it. Before the prefix of a stall's
/// orders and a holder id, it says that all such sales of that stall have their memos.
pub(crate) const RECALLED_MEMO_PREFIX: &str = "till/recalled/";
/// Before the name of a sale's memo and a holder id, this says that a restored till has made that sale since.
pub(crate) const FRESH_MEMO_PREFIX: &str = "till/fresh/";
/// How long a sale or a refund waits for each answer about the till's past. It outlasts a server's wait for a silent peer.
const PATIENCE: Duration = Duration::from_secs(6);

impl Till {
    /// Whether what the till reads has all of its own past. If not, it tries to make that so, which is needed once a restore.
    pub(crate) async fn recover_past(&self) -> Result<bool, Error> {
        if !self.device.may_have_forgotten_groups()? {
            return Ok(true);
        }
        let memo = format!("till/recovered/{}", self.device.holder());
        if self.device.peek(|view| view.has_memo(&memo))? {
            return Ok(true);
        }
        let has_heard = self
            .ask_briefly(self.device.hear_all_receipts(Whose::DevicesOf(self.device.home())))
            .await?
            .is_some();
        if has_heard {
            self.device.leave_memo(&memo)?;
        }
        Ok(has_heard)
    }

    /// The memo that a new sale must leave for [`Self::has_sold_since_restore`], if the till was ever restored.
    pub(crate) fn fresh_memo(&self, sale: &SaleName) -> Result<Option<String>, Error> {
        let name = || format!("{FRESH_MEMO_PREFIX}{} {}", memo_name(sale), self.device.holder());
        Ok(self.device.may_have_forgotten_groups()?.then(name))
    }

    /// Whether the till made a sale after its last restore, and so remembers all that it did to that sale.
    pub(crate) fn has_sold_since_restore(&self, sale: &SaleName) -> Result<bool, Error> {
        let Some(memo) = self.fresh_memo(sale)? else { return Ok(true) };
        Ok(self.device.peek(|view| view.has_memo(&memo))?)
    }

    /// Whether a sale that the memos lack repeats one that the till has forgotten. Another basket under the name is another
    /// sale, since the app's counter may have gone back too.
    pub(crate) async fn standing_before_restore(
        &self,
        name: &SaleName,
        sale: &Sale,
    ) -> Result<Standing, Error> {
        // The app has asked for the names of a forgotten day to be free.
        if !self.device.may_have_forgotten_groups()? || self.has_forgotten(&name.day)? {
            return Ok(Standing::Unsold);
        }
        let is_recalled = self.recover_past().await? && self.recall_stall(name).await?;
        let memos = format!("{RECALLED_MEMO_PREFIX}{}", memo_name(name));
        let is_used = self.device.peek(|view| view.first_memo(&memos))?.is_some();
        if is_recalled && !is_used {
            return Ok(Standing::Unsold);
        }
        let Shape { scope, prefix } = Book::Orders.shape(name);
        let Some(fetched) = self.ask_briefly(self.device.fetch(scope, &[], &[&prefix])).await? else {
            // It may be a new sale, which a till never refuses for want of a network.
            return Ok(Standing::Unsold);
        };
        let mut orders = Order::read_all(&fetched.entries).flatten();
        let first_try = orders.find(|order| self.has_stamped(&order.sale) && may_repeat(sale, order));
        Ok(first_try.map_or(Standing::Unsold, Standing::of))
    }

    /// Gives each of the till's forgotten sales in a stall a memo, and says whether they all have one.
    async fn recall_stall(&self, name: &SaleName) -> Result<bool, Error> {
        let Shape { scope, prefix } = Sample::stall(name.site, name.day.clone(), &name.stall, None).orders();
        let done = format!("{RECALLED_MEMO_PREFIX}{prefix} {}", self.device.holder());
        if self.device.peek(|view| view.has_memo(&done))? {
            return Ok(true);
        }
        let held = self
            .device
            .peek(|view| view.holds(scope, &prefix).then(|| view.scan(scope, &prefix)).transpose())?;
        let entries = match held {
            Some(entries) => entries,
            None => match self.ask_briefly(self.device.fetch(scope, &[], &[&prefix])).await? {
                Some(fetched) => fetched.entries,
                None => return Ok(false),
            },
        };
        let sales = entries.iter().filter_map(|entry| Some(parse(scope, &entry.key)?.0));
        for sale in sales.filter(|sale| sale.id.is_stamped() && self.has_stamped(sale)) {
            self.device.leave_memo(&format!("{RECALLED_MEMO_PREFIX}{}", memo_name(&sale)))?;
        }
        self.device.leave_memo(&done)?;
        Ok(true)
    }

    /// None if the servers do not answer soon, or will not.
    async fn ask_briefly<T>(
        &self,
        question: impl Future<Output = Result<T, DeviceError>>,
    ) -> Result<Option<T>, Error> {
        if self.device.is_offline()? {
            return Ok(None);
        }
        Ok(before_acting(timeout(PATIENCE, question)).await.ok().and_then(Result::ok))
    }
}

/// Whether a sale asks for just what an order has.
fn may_repeat(sale: &Sale, order: &Order) -> bool {
    let is_same = |(Offer { need, price, admits, days, .. }, line): (&Offer, &Line<Purchase>)| {
        let sold = line.detail.seats();
        let is_sold = |seat: &String| sold.iter().any(|it| composed(it) == composed(seat));
        line.detail
            .item()
            .is_some_and(|(scope, item)| scope == need.scope && composed(item) == composed(&need.item))
            && price.is_none_or(|price| price == line.detail.price)
            && admits.is_none_or(|admits| admits == line.detail.admits)
            && (days.is_empty()
                || BTreeSet::from_iter(days) == BTreeSet::from_iter(line.detail.days_at(&order.gate)))
            && line.detail.count() == need.want.count()
            && !matches!(&need.want, Want::Seats(seats) if !seats.iter().all(is_sold))
    };
    let basket = Vec::from_iter(order.lines.iter().filter(|line| line.id.is_of_basket()));
    // A confirmation may have added to its reservation's customer.
    let is_same_customer = sale.customer.iter().all(|(field, text)| order.customer.get(field) == Some(text));
    let has_same_lines = basket.len() == sale.lines.len() && sale.lines.iter().zip(basket).all(is_same);
    order.state == State::Confirmed && order.gate == sale.gate && is_same_customer && has_same_lines
}
