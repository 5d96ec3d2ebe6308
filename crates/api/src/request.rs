//! Everything that a device can be asked. `docs/json-lines.md` says what each field means.

use std::path::PathBuf;
use std::time::Duration;

use seamline_device::{IfSilent, Need, Scope, SeatMap, StockChange, StockChanges, Supply, Want};
use seamline_tickets::{Currency, Customer, Drawer, Listing, Money, Name, Offer, SaleName, TaxRate, Tender};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::{Map, Value};

use super::failure::Failure;

const TIMEOUT_DEFAULT_MS: u32 = 30_000;

pub struct Request {
    pub op: Op,
    /// How long to wait for a server to answer a read, a sync or a change to stock.
    pub timeout: Duration,
}

#[derive(Deserialize)]
#[serde(tag = "op", rename_all = "snake_case", deny_unknown_fields)]
pub enum Op {
    Commit(Commit),
    Read(Read),
    Fetch(Fetch),
    Watch(Watch),
    Unwatch {
        watch: Option<Value>,
        scope: Option<Scope>,
        prefix: Option<String>,
    },
    DeclareTable(seamline_device::Table),
    DropTable {
        name: String,
    },
    Sql(seamline_device::Sql),
    WatchSql(seamline_device::Sql),
    CancelSql {
        request: Value,
    },
    DeclareBooks(seamline_tickets::BookTables),
    Orders(seamline_tickets::Orders),
    Status {},
    Sync {
        #[serde(default)]
        every_host: bool,
    },
    SetOffline {
        offline: bool,
    },
    Revoke {
        code: String,
    },
    Spend(Spend),
    Abandon {
        sale: Option<SaleName>,
        scope: Option<Scope>,
        pending: Option<String>,
    },

    CreateItems(NewItems),
    AddStock(Items),
    Withdraw(KeyedUnits),
    Release(KeyedUnits),
    Import(Import),
    Catalog {
        scope: Option<Scope>,
    },
    SetItem(SetItem),
    Currency(OneScope),
    SetCurrency(SetCurrency),
    DeleteItem(ItemName),
    Items(ItemPage),
    SeatMap(ItemQuery),
    Stock {
        scope: Option<Scope>,
        item: Option<String>,
        touched: Option<bool>,
        partial: Option<bool>,
    },
    HeldBy {
        scope: Option<Scope>,
        devices: Vec<String>,
    },
    Holdings {},
    Shortages {},
    Prepare {
        items: Vec<Rate>,
        hours: f64,
    },
    Hold(Hold),
    HandBack {
        scope: Option<Scope>,
        #[serde(default, deserialize_with = "selection")]
        item: Option<String>,
    },

    Sell(Sell),
    Reserve(Sell),
    Confirm(Confirm),
    Cancel(NamedSale),
    Reservations {},
    Refund(Refund),
    Upgrade(Upgrade),
    Transfer(Transfer),
    Void(NamedSale),
    Correct(Correct),
    Erase(Erase),
    FindOrders(FindOrders),
    Scan(Scan),
    Codes {
        sale: SaleName,
        #[serde(default, deserialize_with = "selection")]
        line: Option<Name>,
    },
    Takings {
        day: Name,
        site: Option<Scope>,
        by_currency: Option<bool>,
    },
    Note {
        sale: SaleName,
        text: String,
        note: Option<Name>,
    },
    Order {
        sale: SaleName,
        admitted: Option<bool>,
    },
    ForgetDay {
        day: Name,
    },
    WatchGate {
        day: Name,
        events: Option<bool>,
        initial: Option<bool>,
    },
    WatchOrders {
        day: Name,
        stall: Option<Name>,
        events: Option<bool>,
        initial: Option<bool>,
        #[serde(default, deserialize_with = "number")]
        interval_ms: Option<u64>,
    },
    WatchAudit {
        day: Name,
        stall: Name,
        id_prefix: Option<String>,
        events: Option<bool>,
        initial: Option<bool>,
    },
    Audit(Audit),
    GateList {
        site: Option<Scope>,
        day: Name,
        detached: Option<bool>,
    },
    Ticket {
        sale: SaleName,
        day: Option<Name>,
    },
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Commit {
    pub edits: Vec<Edit>,
    pub give_back: Vec<String>,
}

/// Exactly one of the five verbs is given, with the key as its value.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Edit {
    pub scope: Option<Scope>,
    pub set: Option<String>,
    pub remove: Option<String>,
    pub add: Option<String>,
    pub insert: Option<String>,
    pub discard: Option<String>,
    pub value: Option<String>,
    /// Any JSON in place of a `value`, as its text.
    #[serde(default, deserialize_with = "json_as_text")]
    pub json: Option<String>,
    #[serde(default)]
    pub greatest: bool,
    pub amount: Option<i64>,
    pub member: Option<String>,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Read {
    pub keys: Vec<Key>,
    pub prefixes: Vec<Prefix>,
    pub digest: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Key {
    pub scope: Option<Scope>,
    pub key: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Prefix {
    pub scope: Option<Scope>,
    pub prefix: String,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Fetch {
    pub scope: Option<Scope>,
    pub keys: Vec<String>,
    pub prefixes: Vec<String>,
    pub digest: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Watch {
    pub scope: Option<Scope>,
    pub prefix: String,
    pub events: Option<bool>,
    pub initial: Option<bool>,
    #[serde(default, deserialize_with = "number")]
    pub interval_ms: Option<u64>,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Spend {
    pub needs: Vec<Units>,
    pub edits: Vec<Edit>,
    #[serde(default, deserialize_with = "number")]
    pub wait_ms: Option<u32>,
    pub pending: bool,
}

/// Some units of an item.
#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Units {
    scope: Option<Scope>,
    item: String,
    #[serde(default, deserialize_with = "number")]
    count: Option<u64>,
    seats: Option<Vec<String>>,
    #[serde(default, deserialize_with = "number")]
    together: Option<u64>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Hold {
    #[serde(flatten)]
    pub units: Units,
    #[serde(default, deserialize_with = "number")]
    pub wait_ms: Option<u32>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeyedUnits {
    #[serde(flatten)]
    pub units: Units,
    pub key: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Import {
    pub path: PathBuf,
    pub dry_run: Option<bool>,
    pub encoding: Option<String>,
    pub sheet: Option<String>,
    #[serde(default, deserialize_with = "number")]
    pub decimals: Option<u32>,
    pub goods: Option<bool>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SetItem {
    pub scope: Option<Scope>,
    pub item: String,
    #[serde(default, deserialize_with = "number")]
    pub price: Option<Money>,
    #[serde(default, deserialize_with = "number")]
    pub tax_rate: Option<TaxRate>,
    /// The other fields.
    #[serde(flatten)]
    pub change: Listing,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OneScope {
    pub scope: Option<Scope>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SetCurrency {
    pub scope: Option<Scope>,
    pub currency: Currency,
}

/// What a request's `partial` asks for.
pub(crate) fn if_silent(partial: Option<bool>) -> IfSilent {
    IfSilent::from_flag(partial == Some(true))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ItemName {
    pub scope: Option<Scope>,
    pub item: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ItemQuery {
    pub scope: Option<Scope>,
    pub item: String,
    pub partial: Option<bool>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ItemPage {
    pub scope: Option<Scope>,
    pub after: Option<String>,
    pub partial: Option<bool>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Items {
    pub scope: Option<Scope>,
    pub items: Vec<Item>,
    pub key: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewItems {
    pub scope: Option<Scope>,
    pub items: Vec<Item>,
    pub key: Option<String>,
    pub listed: Option<bool>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Item {
    item: String,
    #[serde(default, deserialize_with = "number")]
    count: Option<u64>,
    seats: Option<SeatMap>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rate {
    pub scope: Option<Scope>,
    pub item: String,
    pub per_hour: f64,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Sell {
    pub sale: SaleName,
    pub lines: Vec<Line>,
    pub gate_site: Option<Scope>,
    pub gate_day: Option<Name>,
    pub customer: Option<Customer>,
    #[serde(default, deserialize_with = "number")]
    pub wait_ms: Option<u32>,
    pub pending: Option<bool>,
    pub codes: Option<bool>,
    pub cashier: Option<String>,
    pub tender: Option<String>,
    pub tenders: Option<Vec<Tender>>,
    #[serde(default, deserialize_with = "number")]
    pub tip: Option<Money>,
    #[serde(default, deserialize_with = "number")]
    pub discount: Option<Money>,
    pub currency: Option<Currency>,
    #[serde(default)]
    pub edits: Vec<Edit>,
    /// Only for a reservation.
    #[serde(default, deserialize_with = "number")]
    pub lasts_ms: Option<u32>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Confirm {
    pub sale: SaleName,
    pub customer: Option<Customer>,
    pub cashier: Option<String>,
    pub tender: Option<String>,
    pub tenders: Option<Vec<Tender>>,
    #[serde(default, deserialize_with = "number")]
    pub tip: Option<Money>,
    #[serde(default)]
    pub edits: Vec<Edit>,
    pub codes: Option<bool>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Correct {
    pub sale: SaleName,
    pub tender: Option<String>,
    pub tenders: Option<Vec<Tender>>,
    #[serde(default, deserialize_with = "number")]
    pub tip: Option<Money>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Line {
    #[serde(flatten)]
    pub(crate) units: Units,
    #[serde(default, deserialize_with = "number")]
    price: Option<Money>,
    admits: Option<bool>,
    days: Option<Vec<Name>>,
    unlimited: Option<bool>,
    #[serde(default, deserialize_with = "number")]
    discount: Option<Money>,
    #[serde(default, deserialize_with = "number")]
    tax_rate: Option<TaxRate>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Refund {
    pub sale: SaleName,
    #[serde(default, deserialize_with = "selection")]
    pub lines: Option<Vec<Name>>,
    #[serde(default, deserialize_with = "selection")]
    pub places: Option<Vec<u64>>,
    pub cashier: Option<String>,
    pub tender: Option<String>,
    pub tenders: Option<Vec<Tender>>,
    pub day: Option<Name>,
    #[serde(default)]
    pub edits: Vec<Edit>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Upgrade {
    pub sale: SaleName,
    #[serde(default, deserialize_with = "selection")]
    pub line: Option<Name>,
    #[serde(default, deserialize_with = "selection")]
    pub places: Option<Vec<u64>>,
    pub to: Line,
    pub new_line: Option<Name>,
    #[serde(default, deserialize_with = "number")]
    pub wait_ms: Option<u32>,
    pub codes: Option<bool>,
    pub cashier: Option<String>,
    pub tender: Option<String>,
    pub tenders: Option<Vec<Tender>>,
    pub day: Option<Name>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Transfer {
    pub sale: SaleName,
    #[serde(default, deserialize_with = "selection")]
    pub line: Option<Name>,
    #[serde(default, deserialize_with = "selection")]
    pub places: Option<Vec<u64>>,
    pub to: Customer,
    pub new_line: Option<Name>,
    pub codes: Option<bool>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NamedSale {
    pub sale: SaleName,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Erase {
    pub sale: SaleName,
    #[serde(default, deserialize_with = "selection")]
    pub matching: Option<Customer>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FindOrders {
    pub text: String,
    pub site: Option<Scope>,
    pub days: Option<Vec<Name>>,
    #[serde(default, deserialize_with = "number")]
    pub limit: Option<usize>,
}

/// Of either a `code` or a `sale`.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scan {
    pub code: Option<String>,
    pub sale: Option<SaleName>,
    #[serde(default, deserialize_with = "number")]
    pub count: Option<u64>,
    pub day: Option<Name>,
    pub scan: Option<Name>,
    pub exit: Option<bool>,
    #[serde(default, deserialize_with = "selection")]
    pub items: Option<Vec<String>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Audit {
    pub site: Option<Scope>,
    pub day: Name,
    pub stall: Option<Name>,
    pub id_prefix: Option<String>,
    pub detached: Option<bool>,
}

impl Request {
    pub fn from_object(mut object: Map<String, Value>) -> Result<Self, Failure> {
        let timeout_ms = object.remove("timeout_ms").map(serde_json::from_value).transpose();
        let timeout = timeout_ms.map_err(Failure::bad_request)?.map(milliseconds);
        let op: Op = serde_json::from_value(object.into()).map_err(Failure::bad_request)?;
        Ok(Self { timeout: timeout.unwrap_or(op.default_timeout()), op })
    }
}

impl Op {
    /// What waits only for pages needs none, since a page that does not come fails by itself. A limit on them all would
    /// throw away a long read that is going well, and every repeat of it too.
    fn default_timeout(&self) -> Duration {
        match self {
            Self::Fetch(_)
            | Self::Sql(_)
            | Self::Orders(_)
            | Self::DeclareBooks(_)
            | Self::Stock { .. }
            | Self::Catalog { .. }
            | Self::HeldBy { .. }
            | Self::Refund(_)
            | Self::Upgrade(_)
            | Self::Transfer(_)
            | Self::FindOrders(_)
            | Self::Codes { .. }
            | Self::Takings { .. }
            | Self::Order { .. }
            | Self::Audit(_)
            | Self::GateList { .. } => Duration::MAX,
            _ => milliseconds(TIMEOUT_DEFAULT_MS),
        }
    }
}

impl Edit {
    /// The keys that its verbs name: one, if it is valid.
    pub fn keys(&self) -> impl Iterator<Item = &String> {
        [&self.set, &self.remove, &self.add, &self.insert, &self.discard].into_iter().flatten()
    }
}

impl Units {
    pub fn need(self, home: Scope) -> Result<Need, Failure> {
        let want = match (self.count, self.seats, self.together) {
            (count, None, None) => Want::Count(count.unwrap_or(1)),
            (None, Some(seats), None) => Want::Seats(seats),
            (None, None, Some(count)) => Want::Together(count),
            _ => return Err(Failure::bad_request("give only one of count, seats and together")),
        };
        Ok(Need { scope: self.scope.unwrap_or(home), item: self.item, want })
    }
}

impl Item {
    pub fn changes(items: Vec<Self>, change: fn(Supply) -> StockChange) -> Result<StockChanges, Failure> {
        items.into_iter().map(|item| item.supply().map(|(item, supply)| (item, change(supply)))).collect()
    }

    pub fn supply(self) -> Result<(String, Supply), Failure> {
        match (self.count, self.seats) {
            (Some(count), None) => Ok((self.item, Supply::Count(count))),
            (None, Some(seats)) => Ok((self.item, Supply::Seats(seats))),
            _ => Err(Failure::bad_request(format!("give {:?} either a count or seats", self.item))),
        }
    }
}

impl Line {
    pub fn offer(self, home: Scope) -> Result<Offer, Failure> {
        let Self { units, price, admits, days, unlimited, discount, tax_rate } = self;
        Ok(Offer {
            need: units.need(home)?,
            price,
            admits,
            days: days.unwrap_or_default(),
            is_unlimited: unlimited == Some(true),
            discount: discount.unwrap_or_default(),
            tax_rate,
        })
    }
}

/// A number that may be left out. It may not be `null`, or a sender's NaN would mean the default.
fn number<'de, D: Deserializer<'de>, T: Deserialize<'de>>(deserializer: D) -> Result<Option<T>, D::Error> {
    let advice = "a number is null, as NaN is in JSON: give a number, or leave the field out";
    Option::deserialize(deserializer)?.map(Some).ok_or_else(|| D::Error::custom(advice))
}

/// What narrows a request that is otherwise for everything. It may not be `null`, as a value that its sender failed to find is.
fn selection<'de, D: Deserializer<'de>, T: Deserialize<'de>>(deserializer: D) -> Result<Option<T>, D::Error> {
    let advice = "null selects nothing: say what the request is for, or leave the field out if it is for all";
    Option::deserialize(deserializer)?.map(Some).ok_or_else(|| D::Error::custom(advice))
}

/// A pending transaction keeps its edits in the binary encoding, where this is text already.
fn json_as_text<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<String>, D::Error> {
    if deserializer.is_human_readable() {
        Value::deserialize(deserializer).map(|json| Some(json.to_string()))
    } else {
        Option::deserialize(deserializer)
    }
}

pub fn drawer(cashier: Option<String>, tender: Option<String>) -> Drawer {
    Drawer { cashier: cashier.unwrap_or_default(), tender: tender.unwrap_or_default() }
}

pub fn milliseconds(count: u32) -> Duration {
    Duration::from_millis(count.into())
}
