//! Limited transactions, the rights that they spend, and an operator's changes to stock.

use std::sync::Arc;
use std::time::Duration;

use seamline_core::{Scope, codec};
use seamline_device::{
    self as device, Basket, Expect, Outcome, Refusal, SeatMap, Shortage, Spends, StockChange, Supply, Want,
};

use crate::device::{RawCommit, RawDevice};
use crate::error::{Result, SeamlineError, invalid, signed, unsigned};
use crate::loan::{RawClosure, RawGiven, lend};

/// Units of one item that a transaction cannot do without: so many, or these very seats.
#[derive(uniffi::Record)]
pub struct Need {
    /// The scope that owns the item.
    pub scope: Scope,
    pub item: String,
    /// How many units. By default one, or all the seats that are named.
    #[uniffi(default = None)]
    pub count: Option<i64>,
    /// The labels of the seats, if only those will do.
    #[uniffi(default = None)]
    pub seats: Option<Vec<String>>,
    /// Whether the units must be seats side by side in one row.
    #[uniffi(default = false)]
    pub together: bool,
}

/// The units that met one need.
#[derive(uniffi::Record)]
pub struct Spent {
    pub count: i64,
    /// For seats, their labels.
    pub seats: Vec<String>,
    /// Keep this in the sale's rows: it is what a refund takes, on any device.
    pub voucher: Vec<u8>,
}

/// Why a need could not be met.
#[uniffi::remote(Enum)]
pub enum Refusal {
    /// Every unit has a sale.
    SoldOut,
    /// That seat has a sale.
    SeatTaken,
    /// Not enough that is free can be reached in time. A smaller order may do, or the rest is on other devices or being sold.
    NoneNow,
    /// This device has no rights and no server.
    Offline,
    /// The item's seam did not answer in time.
    Unavailable,
    /// There is no such item.
    UnknownItem,
    /// There is no such seat.
    UnknownSeat,
    /// This device's role does not allow selling it.
    NotAllowed,
    /// This device would hold more than its role allows: hand some back.
    HoldsTooMany,
    /// Only for a pending transaction: the units could be had, but its edits could not be written.
    Unwritable,
    /// Only for a pending transaction: its device has been lost or restored.
    Abandoned,
    /// An operator has closed the item.
    Closed,
}

/// Why a basket could not be had. Nothing was written.
#[derive(uniffi::Record)]
pub struct Refused {
    /// The index of the need that failed.
    pub need: i32,
    pub reason: Refusal,
}

/// A limited transaction that is waiting to be settled.
#[derive(uniffi::Record)]
pub struct PendingTransaction {
    /// Where its row is, in the device's home.
    pub key: String,
    pub needs: Vec<Need>,
    /// What the app kept to finish the job.
    pub intent: Vec<u8>,
}

/// What a device expects to sell of an item: a number of units, or a rate and for how long.
#[derive(uniffi::Record)]
pub struct Forecast {
    pub scope: Scope,
    pub item: String,
    #[uniffi(default = None)]
    pub units: Option<i64>,
    #[uniffi(default = None)]
    pub units_per_hour: Option<f64>,
    #[uniffi(default = None)]
    pub hours: Option<f64>,
}

/// What a device can sell of an item right now, with no network.
#[derive(uniffi::Record)]
pub struct Holding {
    pub scope: Scope,
    pub item: String,
    pub count: i64,
    /// For seats, their labels.
    pub seats: Vec<String>,
}

/// Something that a customer was refused, and that has not been worth offering since.
#[uniffi::remote(Record)]
pub struct Shortage {
    pub scope: Scope,
    pub item: String,
    /// The seat that was asked for by name. With none, any unit of the item would have done.
    #[uniffi(default = None)]
    pub seat: Option<String>,
}

/// One item's stock, as far as servers have heard: stock = free + held + sold + unknown.
#[derive(uniffi::Record)]
pub struct ItemReport {
    pub item: String,
    pub stock: i64,
    pub free: i64,
    pub held: i64,
    pub sold: i64,
    /// In a partial report, the units that are with the `missing` scopes.
    #[uniffi(default = 0)]
    pub unknown: i64,
    /// In a partial report, the silent scopes that have a part of its books. Their devices may have sold what is held.
    #[uniffi(default = [])]
    pub missing: Vec<Scope>,
}

/// The answer to a limited transaction.
#[derive(uniffi::Enum)]
pub enum RawOutcome {
    Confirmed { commit: Arc<RawCommit> },
    Refused { refused: Refused },
    Pending { commit: Arc<RawCommit> },
}

/// Each is the method of that name on `Device`.
#[uniffi::export(async_runtime = "tokio")]
impl RawDevice {
    async fn spend(
        &self,
        needs: Vec<Need>,
        wait: Option<Duration>,
        closure: Box<dyn RawClosure>,
    ) -> Result<RawOutcome> {
        let spend = self.device()?.spend(basket(needs, wait)?, |transaction, spends| {
            lend(transaction, &*closure, RawGiven::spent(Some(spends)))
        });
        Ok(spend.await?.into())
    }

    async fn spend_or_defer(
        &self,
        needs: Vec<Need>,
        wait: Option<Duration>,
        key: String,
        intent: Vec<u8>,
        closure: Box<dyn RawClosure>,
    ) -> Result<RawOutcome> {
        let spend =
            self.device()?.spend_or_defer(basket(needs, wait)?, &key, intent, |transaction, spends| {
                lend(transaction, &*closure, RawGiven::spent(spends))
            });
        Ok(spend.await?.into())
    }

    async fn until_answered(&self) -> Result<()> {
        Ok(self.device()?.until_answered().await?)
    }

    async fn settle(&self, closure: Box<dyn RawClosure>) -> Result<Arc<RawCommit>> {
        let settle = self.device()?.settle(|transaction, pending, answer| {
            lend(transaction, &*closure, RawGiven::settling(pending, answer))
        });
        settle.await.map(RawCommit::of)
    }

    async fn abandon(&self, scope: Scope, key: String) -> Result<Arc<RawCommit>> {
        Ok(RawCommit::of(self.device()?.abandon(scope, &key).await?))
    }

    fn pendings(&self) -> Result<Vec<PendingTransaction>> {
        Ok(self.device()?.pendings()?.iter().map(Into::into).collect())
    }

    async fn prepare(&self, forecasts: Vec<Forecast>) -> Result<Vec<i64>> {
        let forecasts: Vec<_> = forecasts.into_iter().map(TryInto::try_into).collect::<Result<_>>()?;
        Ok(self.device()?.prepare(&forecasts).await?.into_iter().map(signed).collect())
    }

    async fn hold(&self, need: Need, wait: Option<Duration>) -> Result<Option<Refused>> {
        let wait = basket(Vec::new(), wait)?.wait;
        Ok(self.device()?.hold(need.try_into()?, wait).await?.err().map(Into::into))
    }

    fn holdings(&self) -> Result<Vec<Holding>> {
        let holding = |device::Holding { scope, item, units, seats }| Holding {
            scope,
            item,
            count: signed(units.len()),
            seats,
        };
        Ok(self.device()?.holdings()?.into_iter().map(holding).collect())
    }

    fn shortages(&self) -> Result<Vec<Shortage>> {
        Ok(self.device()?.shortages()?)
    }

    async fn until_worth_offering(&self, shortage: Shortage) -> Result<()> {
        Ok(self.device()?.until_worth_offering(&shortage).await?)
    }

    async fn hand_back(&self, scope: Scope, item: String) -> Result<Arc<RawCommit>> {
        Ok(RawCommit::of(self.device()?.hand_back(scope, &item).await?))
    }

    async fn end_shift(&self) -> Result<Arc<RawCommit>> {
        Ok(RawCommit::of(self.device()?.end_shift().await?))
    }

    async fn create_item(
        &self,
        scope: Scope,
        item: String,
        stock: i64,
        seats: Vec<Vec<String>>,
    ) -> Result<()> {
        Ok(self.device()?.create_item(scope, &item, supply(stock, seats)?).await?)
    }

    async fn add_stock(
        &self,
        scope: Scope,
        item: String,
        stock: i64,
        seats: Vec<Vec<String>>,
        key: Option<String>,
    ) -> Result<()> {
        change_stock(self.device()?, scope, key, (item, StockChange::Add(supply(stock, seats)?))).await
    }

    async fn withdraw_stock(&self, units: Need, key: Option<String>) -> Result<()> {
        let device::Need { scope, item, want } = units.try_into()?;
        change_stock(self.device()?, scope, key, (item, StockChange::Withdraw(want))).await
    }

    #[uniffi::method(default(partial = false))]
    async fn stock_report(&self, scope: Scope, touched_only: bool, partial: bool) -> Result<Vec<ItemReport>> {
        let if_silent = device::IfSilent::from_flag(partial);
        Ok(self
            .device()?
            .stock_report_with(scope, touched_only, if_silent)
            .await?
            .into_iter()
            .map(Into::into)
            .collect())
    }

    #[uniffi::method(default(partial = false))]
    async fn item_report(&self, scope: Scope, item: String, partial: bool) -> Result<Option<ItemReport>> {
        Ok(self
            .device()?
            .item_report_with(scope, &item, device::IfSilent::from_flag(partial))
            .await?
            .map(Into::into))
    }
}

fn basket(needs: Vec<Need>, wait: Option<Duration>) -> Result<Basket> {
    let basket = Basket::new(needs.into_iter().map(TryInto::try_into).collect::<Result<Vec<_>>>()?);
    Ok(Basket { wait: wait.unwrap_or(basket.wait), ..basket })
}

async fn change_stock(
    device: &device::Device,
    scope: Scope,
    key: Option<String>,
    change: (String, StockChange),
) -> Result<()> {
    Ok(match key {
        Some(key) => device.change_stock_once(scope, &key, vec![change]).await,
        None => device.change_stock(scope, vec![change]).await,
    }?)
}

fn supply(stock: i64, seats: Vec<Vec<String>>) -> Result<Supply> {
    match (stock, seats.is_empty()) {
        (_, true) => Ok(Supply::Count(unsigned(stock)?)),
        (0, false) => Ok(Supply::Seats(SeatMap(seats))),
        _ => Err(invalid("give the item a stock or seats, not both")),
    }
}

impl RawGiven {
    fn spent(spends: Option<Spends>) -> Self {
        let spent = |spends: Vec<device::Spend>| Spent {
            count: spends.iter().map(|spend| signed(spend.units.len())).sum(),
            voucher: codec::encode(&spends),
            seats: spends.into_iter().flat_map(|spend| spend.seats).collect(),
        };
        Self { spent: spends.map(|spends| spends.into_iter().map(spent).collect()), ..Self::default() }
    }

    pub(crate) fn settling(pending: &device::Pending, answer: Result<Spends, device::Refused>) -> Self {
        let refused = answer.as_ref().err().map(|&refused| refused.into());
        Self { pending: Some(pending.into()), refused, ..Self::spent(answer.ok()) }
    }
}

impl TryFrom<Need> for device::Need {
    type Error = SeamlineError;

    fn try_from(Need { scope, item, count, seats, together }: Need) -> Result<Self> {
        let want = match seats {
            None if together => Want::Together(unsigned(count.unwrap_or(1))?),
            None => Want::Count(unsigned(count.unwrap_or(1))?),
            Some(seats) if seats.is_empty() => {
                return Err(invalid(
                    "the list of seats is empty: name a seat, or leave the list out for any",
                ));
            }
            Some(seats) if together || count.is_some_and(|count| count != signed(seats.len())) => {
                return Err(invalid(
                    "a need that names its seats is for just those: leave out count and together",
                ));
            }
            Some(seats) => Want::Seats(seats),
        };
        Ok(Self { scope, item, want })
    }
}

impl From<&device::Need> for Need {
    fn from(device::Need { scope, item, want }: &device::Need) -> Self {
        Self {
            scope: *scope,
            item: item.clone(),
            count: Some(signed(want.count())),
            seats: if let Want::Seats(labels) = want { Some(labels.clone()) } else { None },
            together: matches!(want, Want::Together(_)),
        }
    }
}

impl TryFrom<Forecast> for device::Forecast {
    type Error = SeamlineError;

    fn try_from(Forecast { scope, item, units, units_per_hour, hours }: Forecast) -> Result<Self> {
        let expect = match (units, units_per_hour, hours) {
            (Some(units), None, None) => Expect::Units(unsigned(units)?),
            (None, Some(units_per_hour), Some(hours)) => Expect::Rate { units_per_hour, hours },
            _ => return Err(invalid("give a forecast either units, or both units per hour and hours")),
        };
        Ok(Self { scope, item, expect })
    }
}

impl From<device::Refused> for Refused {
    fn from(device::Refused { need, reason }: device::Refused) -> Self {
        Self { need: need.try_into().unwrap_or(i32::MAX), reason }
    }
}

impl From<&device::Pending> for PendingTransaction {
    fn from(device::Pending { key, needs, intent }: &device::Pending) -> Self {
        Self { key: key.clone(), needs: needs.iter().map(Into::into).collect(), intent: intent.to_vec() }
    }
}

impl From<device::ItemReport> for ItemReport {
    fn from(
        device::ItemReport { item, stock, free, held, sold, unknown, missing, .. }: device::ItemReport,
    ) -> Self {
        Self {
            item,
            stock: signed(stock),
            free: signed(free),
            held: signed(held),
            sold: signed(sold),
            unknown: signed(unknown),
            missing: missing.into_iter().collect(),
        }
    }
}

impl From<Outcome> for RawOutcome {
    fn from(outcome: Outcome) -> Self {
        match outcome {
            Outcome::Confirmed(commit) => Self::Confirmed { commit: RawCommit::of(commit) },
            Outcome::Refused(refused) => Self::Refused { refused: refused.into() },
            Outcome::Pending(commit) => Self::Pending { commit: RawCommit::of(commit) },
        }
    }
}
