//! Finding orders by part of a name or an address, over any days.
//!
//! A device that watches the orders keeps an `index` of them in memory, fed by a live query, so a sale costs servers nothing
//! more. Any other device asks a server, which keeps a `summary` of them. Either way only candidates are found. Each is read
//! again and must still match, so an entry that is out of date gives no wrong answer.

mod index;
mod summary;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::{fmt, slice};

use futures::{StreamExt, TryStreamExt, stream};
use seamline_core::{Scope, Shape, codec};
use seamline_device::{Device, Entry, LiveQuery, Read};
use seamline_platform::task::yield_now;
use tokio::sync::Mutex;

use self::index::Index;
pub(crate) use self::index::Words;
pub(crate) use self::summary::CUSTOMERS;
use crate::books::{holder_in, parse};
use crate::{Books, Customer, Error, Name, News, Order, SaleName, Till, before_acting};

pub(crate) const FOUND_MAX: usize = 200;
pub(crate) const SEARCH_BYTES_MAX: usize = 256;
const FOUND_DEFAULT: usize = 20;
/// How many orders are fetched side by side. A usual search then takes one round trip for them all.
const FETCHES_AT_ONCE: usize = FOUND_DEFAULT + 1;
/// Few enough that a sale on the same thread hardly notices.
const STEP_ROWS: usize = 256;

/// Which orders to find.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Search {
    /// Words that must all be somewhere in the fields of the buyer, or of one whom a ticket was transferred to. Case and
    /// accents do not matter.
    pub text: String,
    /// The site that sold them, if not the till's home.
    pub site: Option<Scope>,
    /// The days of sale. With none, all.
    pub days: Vec<Name>,
    /// How many to find at most: by default 20, and no more than 200.
    pub limit: Option<usize>,
}

/// What a search found.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Found {
    /// In order of name.
    pub orders: Vec<Order>,
    /// Whether others match too.
    pub more: bool,
}

/// A till's indexes, by the orders that each is of.
#[derive(Clone, Default)]
pub(crate) struct Indexes(Arc<Mutex<BTreeMap<Shape, Followed>>>);

struct Followed {
    query: LiveQuery,
    /// What the query has delivered, last first. It is kept here, so that a search which is cancelled loses none.
    unfiled: Vec<Entry>,
    index: Index,
}

/// A search that is under way.
struct Gathering<'a> {
    till: &'a Till,
    text: &'a str,
    words: &'a Words,
    days: &'a [Name],
    limit: usize,
    orders: BTreeMap<SaleName, Order>,
}

impl Till {
    /// Finds orders by their customers. If the device watches them it needs no network, and is quick once this till has
    /// [indexed](Self::index_orders) them. Otherwise a server searches them. Name the days if there are millions.
    pub async fn find_orders(&self, Search { text, site, days, limit }: &Search) -> Result<Found, Error> {
        let limit = limit.unwrap_or(FOUND_DEFAULT);
        let is_in_bounds = text.len() <= SEARCH_BYTES_MAX && (1..=FOUND_MAX).contains(&limit);
        let words = is_in_bounds.then(|| Words::new(text)).flatten().ok_or(Error::Search)?;
        let site = site.unwrap_or(self.device.home());
        let book = Books { site, day: None }.orders();
        let shapes = if days.is_empty() || holds(&self.device, &book)? {
            BTreeSet::from([book])
        } else {
            days.iter().map(|day| Books { site, day: Some(day.clone()) }.orders()).collect()
        };
        // So that the index has this till's last sale.
        before_acting(self.device.all_saved()).await.ok();
        let mut gathering =
            Gathering { till: self, text, words: &words, days, limit, orders: BTreeMap::new() };
        for shape in shapes {
            if holds(&self.device, &shape)? {
                before_acting(gathering.search_index(shape)).await?;
            } else {
                gathering.search_server(shape).await?;
            }
        }
        Ok(Found {
            more: gathering.has_enough(),
            orders: gathering.orders.into_values().take(limit).collect(),
        })
    }

    /// Brings the index of some watched orders up to date, so that the next search need not. They are a site's, or one day's.
    pub async fn index_orders(&self, books: &Books) -> Result<(), Error> {
        current_index(&self.device, &mut *self.indexes.0.lock().await, books.orders()).await.map(drop)
    }
}

impl Gathering<'_> {
    /// One more than the limit, to know that there are more.
    fn wanted(&self) -> usize {
        (self.limit + 1).saturating_sub(self.orders.len())
    }

    fn has_enough(&self) -> bool {
        self.wanted() == 0
    }

    async fn search_index(&mut self, shape: Shape) -> Result<(), Error> {
        let mut indexes = self.till.indexes.0.lock().await;
        let mut sales =
            current_index(&self.till.device, &mut indexes, shape).await?.find(self.words, self.days);
        while !self.has_enough()
            && let Some(sale) = sales.next()
        {
            let order = self.matching(sale.parse().expect("the index has the names of sales")).await?;
            self.orders.extend(order);
        }
        Ok(())
    }

    async fn search_server(&mut self, shape: Shape) -> Result<(), Error> {
        let mut read = Read::of(shape);
        while !self.has_enough() {
            let detail = codec::encode(&(self.text, self.wanted()));
            let (answer, after) = self.till.device.summarize_page(&read, &CUSTOMERS, &detail).await?;
            let keys: Vec<&str> = codec::decode(&answer).unwrap_or_default();
            let mut sales = Vec::from_iter(keys.iter().filter_map(|key| Some(parse(read.scope, key)?.0)));
            while !sales.is_empty() && !self.has_enough() {
                let rest = sales.split_off(self.wanted().min(sales.len()));
                let orders = stream::iter(sales).map(|sale| self.matching(sale)).buffered(FETCHES_AT_ONCE);
                let orders: Vec<_> = orders.try_collect().await?;
                self.orders.extend(orders.into_iter().flatten());
                sales = rest;
            }
            if after.is_none() {
                break;
            }
            read.after = after;
        }
        Ok(())
    }

    /// A candidate's order, if it still matches.
    async fn matching(&self, sale: SaleName) -> Result<Option<(SaleName, Order)>, Error> {
        let matches =
            |order: &Order| order.transfers.values().chain([&order.customer]).any(|it| self.words.are_in(it));
        match self.till.order(&sale).await {
            Ok(order) => Ok(matches(&order).then_some((sale, order))),
            Err(Error::NoSuchSale(_) | Error::Archived(_) | Error::Broken(_)) => Ok(None),
            Err(error) => Err(error),
        }
    }
}

async fn current_index<'a>(
    device: &Device,
    indexes: &'a mut BTreeMap<Shape, Followed>,
    shape: Shape,
) -> Result<&'a Index, Error> {
    indexes.retain(|shape, _| holds(device, shape) == Ok(true));
    if !indexes.contains_key(&shape) {
        let query = device.live([shape.clone()])?;
        indexes.insert(shape.clone(), Followed { query, unfiled: Vec::new(), index: Index::default() });
    }
    let followed = indexes.get_mut(&shape).expect("it was just made if there was none");
    followed.file().await;
    if let Some(changes) = followed.query.next_if_changed().await? {
        if changes.reset {
            followed.index = Index::default();
        }
        followed.unfiled = changes.entries;
        followed.unfiled.reverse();
        followed.file().await;
    }
    Ok(&followed.index)
}

impl Followed {
    async fn file(&mut self) {
        while let Some(entry) = self.unfiled.pop() {
            if let Some((sale, customer)) = customer_in(&entry) {
                self.index.add(sale.to_string(), &customer);
            }
            if self.unfiled.len() % STEP_ROWS == STEP_ROWS - 1 {
                yield_now().await;
            }
        }
        self.unfiled.shrink_to_fit();
    }
}

fn holds(device: &Device, shape: &Shape) -> Result<bool, Error> {
    device.read(|view| Ok(view.holds(shape.scope, &shape.prefix)))
}

/// Three rows name a person: a sale's own, its pending row, and a transfer's.
fn customer_in(entry: &Entry) -> Option<(SaleName, Customer)> {
    let (sale, news) = News::of(entry)?;
    let customer = match news {
        News::Sold | News::Pending => Order::read_all(slice::from_ref(entry)).next()?.ok()?.customer,
        _ => holder_in(entry)?,
    };
    (!customer.is_empty()).then_some((sale, customer))
}

impl fmt::Debug for Indexes {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Indexes")
    }
}
