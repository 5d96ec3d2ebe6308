//! A page of orders, newest first. It is one query, so it is of one state, and takes as long on any page.

use seamline_core::Shape;
use seamline_device::{Error as DeviceError, Sql, Value};
use serde::{Deserialize, Serialize};

use super::{TabledBook, invalid};
use crate::{Customer, Error, Money, Name, SaleName, Till};

const LIMIT_DEFAULT: u32 = 50;
const LIMIT_MAX: u32 = 1000;

const SUMMARY: &str = "json_object(
    'sale', sale, 'state', state, 'time_ms', time_ms, 'total', ifnull(total, 0), 'worth', ifnull(worth, 0),
    'currency', currency, 'customer', json(ifnull(customer, '{}')), 'lines', json((
        SELECT json_group_array(json_object(
            'line', line, 'item', ifnull(item, ''), 'count', count, 'valid_count', valid_count, 'seats', json(seats)
        )) FROM lines WHERE lines.sale = page.sale)))";

/// Which orders to list, of those that [the tables](Till::declare_books) are of. All that is given must hold.
#[derive(Debug, Clone, Default, PartialEq, Eq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Orders {
    /// The day of sale.
    pub day: Option<Name>,
    /// The stall.
    pub stall: Option<Name>,
    /// The label of a seat that the order has, or had.
    pub seat: Option<String>,
    /// How its id begins.
    pub id_prefix: Option<Name>,
    /// Sold no earlier, by its till's clock, since 1970.
    pub from_ms: Option<u64>,
    /// Sold before this.
    pub to_ms: Option<u64>,
    /// The [`OrderPage::next`] of the page before.
    pub after: Option<String>,
    /// By default 50, and no more than 1,000.
    pub limit: Option<u32>,
}

/// Some orders, newest first. Those with no time come last.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct OrderPage {
    /// At most the limit.
    pub orders: Vec<OrderSummary>,
    /// Set if there are more.
    pub next: Option<String>,
}

/// What a list shows of an order. [`Till::order`] has the rest.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct OrderSummary {
    /// Its name.
    pub sale: SaleName,
    /// `confirmed`, `pending`, `declined` or `broken`.
    pub state: String,
    /// Its till's clock, since 1970. None if it was declined, or an earlier release sold it.
    pub time_ms: Option<u64>,
    /// What its basket took, without any tip.
    pub total: Money,
    /// What refunding all that is valid would pay back.
    pub worth: Money,
    /// None if its till knew of none.
    pub currency: Option<String>,
    /// The buyer.
    pub customer: Customer,
    /// Ended ones included.
    pub lines: Vec<LineSummary>,
}

/// What a list shows of a line.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LineSummary {
    /// Its id.
    pub line: Name,
    /// The item.
    pub item: String,
    /// How many were bought.
    pub count: u64,
    /// How many of those have not been refunded, upgraded or transferred.
    pub valid_count: u64,
    /// For seats, their labels.
    pub seats: Vec<String>,
}

impl Till {
    /// A page of the orders in the tables. It needs no network.
    pub async fn orders(&self, wanted: &Orders) -> Result<OrderPage, Error> {
        let limit = wanted.limit.unwrap_or(LIMIT_DEFAULT);
        if !(1..=LIMIT_MAX).contains(&limit) {
            return Err(invalid(format!("a page has 1 to {LIMIT_MAX} orders")));
        }
        let query = wanted.query(limit + 1)?;
        self.check_declared(wanted)?;
        let rows = self.device.sql(&query).await?.rows;
        let summary = |row: &Vec<Value>| {
            serde_json::from_str(row[0].text().unwrap_or_default())
                .map_err(|error| invalid(format!("the table named orders is not the books': {error}")))
        };
        let orders: Vec<OrderSummary> =
            rows.iter().take(limit as usize).map(summary).collect::<Result<_, _>>()?;
        let last = orders.last().filter(|_| rows.len() > orders.len());
        let next = last
            .map(|it| format!("{}/{}", it.time_ms.map_or_else(String::new, |ms| ms.to_string()), it.sale));
        Ok(OrderPage { orders, next })
    }

    /// A day or a stall that the tables are not of would look like one with no orders.
    fn check_declared(&self, Orders { day, stall, .. }: &Orders) -> Result<(), Error> {
        let site = self.device.home();
        let is_in = |shape: &Shape| {
            let mut parts = shape.prefix.split_terminator('/').skip(1);
            [day, stall]
                .iter()
                .all(|name| parts.next().zip(name.as_ref()).is_none_or(|(it, name)| it == name.as_str()))
        };
        match self.device.source_of("orders")? {
            None => Err(invalid("there are no tables of orders: declare the books first")),
            Some(source) if source.shapes.iter().any(is_in) => Ok(()),
            Some(_) => {
                let Shape { scope, prefix } = TabledBook::Orders.shape(site, day.clone(), stall.as_ref());
                Err(DeviceError::NotHeld { scope, key: prefix }.into())
            }
        }
    }
}

impl Orders {
    fn query(&self, limit: u32) -> Result<Sql, Error> {
        let mut params = Vec::new();
        let mut bind = |value: Value| {
            params.push(value);
            format!("?{}", params.len())
        };
        // A plus keeps SQLite from going through a whole day in order of time, to find the few that have a seat or an id.
        let plus = if self.seat.is_some() || self.id_prefix.is_some() { "+" } else { "" };
        let mut terms = vec!["true".to_owned()];
        terms.extend(self.day.as_ref().map(|day| format!("{plus}day = {}", bind(day.as_str().into()))));
        terms.extend(self.stall.as_ref().map(|stall| format!("stall = {}", bind(stall.as_str().into()))));
        terms.extend(self.from_ms.map(|ms| format!("{plus}time_ms >= {}", bind(ms.into()))));
        terms.extend(self.to_ms.map(|ms| format!("{plus}time_ms < {}", bind(ms.into()))));
        if let Some(seat) = &self.seat {
            let seat = bind(seamline_core::spelling::composed(seat).as_ref().into());
            terms.push(format!("sale IN (SELECT sale FROM seats WHERE seat = {seat})"));
        }
        if let Some(id) = &self.id_prefix {
            let (chosen, whole) = (bind(id.unstamped().as_str().into()), bind(format!("/{id}").into()));
            terms.push(format!("id >= {chosen} AND id < {chosen} || '~' AND instr(sale, {whole})"));
        }
        let select = |more: String| format!("SELECT * FROM orders WHERE {} AND {more}", terms.join(" AND "));
        let untimed = format!("{plus}time_ms IS NULL");
        let orders = match self.after.as_deref().map(place).transpose()? {
            None => select("true".into()),
            Some((None, sale)) => select(format!("{untimed} AND {plus}sale < {}", bind(sale.into()))),
            Some((time_ms, sale)) => {
                let earlier =
                    format!("({plus}time_ms, sale) < ({}, {})", bind(time_ms.into()), bind(sale.into()));
                format!("{} UNION ALL {}", select(earlier), select(untimed))
            }
        };
        let order = "ORDER BY time_ms DESC, sale DESC";
        Ok(Sql {
            sql: format!("SELECT {SUMMARY} FROM ({orders} {order} LIMIT {limit}) AS page {order}"),
            params,
        })
    }
}

/// The time and the name in an [`OrderPage::next`].
fn place(after: &str) -> Result<(Option<u64>, &str), Error> {
    let read = || {
        let (time_ms, sale) = after.split_once('/').filter(|(_, sale)| sale.parse::<SaleName>().is_ok())?;
        Some((if time_ms.is_empty() { None } else { Some(time_ms.parse().ok()?) }, sale))
    };
    read().ok_or_else(|| invalid("`after` is not the `next` of a page: pass that as it came"))
}
