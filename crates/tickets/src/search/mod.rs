//! Finding orders by part of a name or an address, over any days.
//!
//! A device that watches the orders keeps an `index` of them in memory, fed by a live query, so a sale costs servers nothing
//! more. Any other device reads the orders from a server, page by page. Either way only candidates are found. Each is read
//! again and must still match, so an entry that is out of date gives no wrong answer.

mod index;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::{fmt, slice};

use seamline_core::{Scope, Shape};
use seamline_device::{Device, Entry, LiveQuery, Read};
use tokio::sync::Mutex;
use tokio::task::yield_now;

use self::index::{Index, Words};
use crate::books::holder_in;
use crate::{Books, Customer, Error, Name, News, Order, SaleName, Till};

pub(crate) const FOUND_MAX: usize = 200;
pub(crate) const SEARCH_BYTES_MAX: usize = 256;
const FOUND_DEFAULT: usize = 20;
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
    words: &'a Words,
    days: &'a [Name],
    limit: usize,
    orders: BTreeMap<SaleName, Order>,
}

impl Till {
    /// Finds orders by their customers. If the device watches them it needs no network, and is quick once this till has
    /// [indexed](Self::index_orders) them. Otherwise it reads them all from a server, so name the days if there are many.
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
        self.device.all_saved().await.ok();
        let mut gathering = Gathering { till: self, words: &words, days, limit, orders: BTreeMap::new() };
        for shape in shapes {
            if holds(&self.device, &shape)? {
                gathering.search_index(shape).await?;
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
    fn has_enough(&self) -> bool {
        self.orders.len() > self.limit
    }

    async fn search_index(&mut self, shape: Shape) -> Result<(), Error> {
        let mut indexes = self.till.indexes.0.lock().await;
        let mut sales =
            current_index(&self.till.device, &mut indexes, shape).await?.find(self.words, self.days);
        while !self.has_enough()
            && let Some(sale) = sales.next()
        {
            self.consider(sale.parse().expect("the index has the names of sales")).await?;
        }
        Ok(())
    }

    async fn search_server(&mut self, Shape { scope, prefix }: Shape) -> Result<(), Error> {
        let mut read = Read { scope, keys: Vec::new(), prefixes: vec![prefix], after: None };
        while !self.has_enough() {
            let (entries, after) = self.till.device.fetch_page(&read).await?;
            for (sale, customer) in Vec::from_iter(entries.iter().filter_map(customer_in)) {
                if !self.has_enough() && self.words.are_in(&customer) {
                    self.consider(sale).await?;
                }
            }
            if after.is_none() {
                break;
            }
            read.after = after;
        }
        Ok(())
    }

    async fn consider(&mut self, sale: SaleName) -> Result<(), Error> {
        match self.till.order(&sale).await {
            Ok(order)
                if order.transfers.values().chain([&order.customer]).any(|it| self.words.are_in(it)) =>
            {
                self.orders.insert(sale, order);
            }
            Ok(_) | Err(Error::NoSuchSale(_) | Error::Broken(_)) => {}
            Err(error) => return Err(error),
        }
        Ok(())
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
