//! Selling on PostgreSQL: a pool of connections, each of which sells as fast as it is answered, or at its share of a rate.

use std::mem;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use rand::seq::IndexedRandom;
use seamline_tickets::{Name, Offer, Sale};
use tokio::time::Instant;
use tokio_postgres::{Client, Statement};
use tokio_util::task::AbortOnDropHandle;

use super::instances::{Instances, PRIMARY, STANDBYS, wait_until};
use crate::saturate::market::{Counter, Market, STOCK};
use crate::saturate::step::{Cpu, Lag, Step};

/// The books of one run, and what should be in them.
pub struct Shop<'a> {
    instances: &'a Instances,
    market: &'a Market,
    /// Kept between steps, so that the cost of connecting is never counted.
    pool: Vec<Connection>,
    steps: usize,
    sales: u64,
    units: u64,
}

struct Connection {
    client: Client,
    sell: Statement,
    units_sold: u64,
}

/// What each connection does in one step.
struct Shift {
    day: Name,
    counters: Vec<Counter>,
    clients: usize,
    start: Instant,
    until: Until,
}

/// When a step ends.
#[derive(Clone, Copy)]
pub enum Until {
    Elapsed(Duration),
    /// The same, with sales due at random moments, so many a second in all.
    ElapsedAtRate(Duration, f64),
    /// Each connection has made so many sales of a past day.
    Preloaded(u64),
}

impl<'a> Shop<'a> {
    /// Creates the books, and stocks the market's items.
    pub async fn open(instances: &'a Instances, market: &'a Market) -> Result<Self> {
        let client = instances.connect(PRIMARY).await?;
        client.batch_execute(include_str!("books.sql")).await?;
        let (scopes, items): (Vec<_>, Vec<_>) =
            market.items().into_iter().map(|(scope, item)| (scope.to_string(), item)).unzip();
        let stock = format!("INSERT INTO stock SELECT *, {STOCK} FROM unnest($1::text[], $2::text[])");
        client.execute(&stock, &[&scopes, &items]).await?;
        client.batch_execute("VACUUM ANALYZE stock").await?;
        Ok(Self { instances, market, pool: Vec::new(), steps: 0, sales: 0, units: 0 })
    }

    /// Sells over so many connections, and waits until both standbys show it all.
    pub async fn step(&mut self, clients: usize, until: Until) -> Result<Step> {
        self.steps += 1;
        self.pool.truncate(clients);
        let more = (self.pool.len()..clients).map(|_| Connection::open(self.instances));
        self.pool.extend(try_join_all(more).await?);
        let standbys = try_join_all(STANDBYS.map(|standby| self.instances.connect(standby))).await?;

        let cpu_before = Cpu::now(Some(self.instances.cpu_time()?));
        let (day, counters) = (self.market.day(self.steps), self.market.counters.clone());
        let shift = Arc::new(Shift { day, counters, clients, start: Instant::now(), until });
        let sellers = self.pool.drain(..).enumerate().map(|(seller, connection)| {
            AbortOnDropHandle::new(tokio::spawn(connection.work(seller, shift.clone())))
        });
        let mut lags = Vec::new();
        for outcome in try_join_all(sellers).await? {
            let (mut connection, its_lags) = outcome?;
            self.units += mem::take(&mut connection.units_sold);
            self.pool.push(connection);
            lags.extend(its_lags);
        }
        let written = self.pool[0].client.query_one("SELECT pg_current_wal_flush_lsn()::text", &[]).await?;
        let has_replayed = format!("SELECT pg_last_wal_replay_lsn() >= '{}'", written.get::<_, &str>(0));
        try_join_all(standbys.iter().map(|standby| wait_until(standby, &has_replayed))).await?;

        let (elapsed, cpu) = (shift.start.elapsed(), Cpu::now(Some(self.instances.cpu_time()?)));
        self.sales += lags.len() as u64;
        Ok(Step::new(clients, lags, elapsed, cpu.since(cpu_before)))
    }

    /// Checks that every instance has every sale in each book, and has taken their units from stock.
    pub async fn audit(&self) -> Result<()> {
        let counts = format!(
            "SELECT (SELECT count(*) FROM orders), (SELECT count(*) FROM ledger), (SELECT count(*) FROM gate), \
             (SELECT sum({STOCK} - remaining)::bigint FROM stock)"
        );
        let expected = [self.sales, self.sales, self.sales, self.units].map(u64::cast_signed);
        for instance in [PRIMARY].into_iter().chain(STANDBYS) {
            let row = self.instances.connect(instance).await?.query_one(&counts, &[]).await?;
            let found = [0, 1, 2, 3].map(|column| row.get::<_, i64>(column));
            ensure!(
                found == expected,
                "instance {instance} has {found:?} orders, ledger entries, tickets and units sold, not {expected:?}"
            );
        }
        Ok(())
    }
}

impl Connection {
    async fn open(instances: &Instances) -> Result<Self> {
        let client = instances.connect(PRIMARY).await?;
        let sell = client.prepare("SELECT sell($1, $2, $3, $4, $5, $6, $7, $8)").await?;
        Ok(Self { client, sell, units_sold: 0 })
    }

    /// Serves the tills in no order, as a pooled connection does, so the mix does not depend on the pool's size.
    async fn work(mut self, seller: usize, shift: Arc<Shift>) -> Result<(Self, Vec<Lag>)> {
        let (mut lags, mut due) = (Vec::new(), Duration::ZERO);
        loop {
            let number = lags.len() as u64;
            due = match shift.until {
                Until::ElapsedAtRate(_, rate) => {
                    let gaps = -(1.0 - rand::random::<f64>()).ln();
                    due + Duration::from_secs_f64(gaps * shift.clients as f64 / rate)
                }
                Until::Elapsed(_) | Until::Preloaded(_) => shift.start.elapsed(),
            };
            match shift.until {
                Until::Elapsed(length) | Until::ElapsedAtRate(length, _)
                    if due.max(shift.start.elapsed()) >= length =>
                {
                    return Ok((self, lags));
                }
                Until::Preloaded(quota) if number >= quota => return Ok((self, lags)),
                Until::ElapsedAtRate(..) => tokio::time::sleep_until(shift.start + due).await,
                _ => {}
            }
            let counter = shift.counters.choose(&mut rand::rng()).expect("a market has tills");
            self.sell(counter.sale(&shift.day, seller, number, matches!(shift.until, Until::Preloaded(_))))
                .await?;
            let lag_ms = (shift.start.elapsed() - due).as_secs_f32() * 1e3;
            lags.push(Lag { due_s: due.as_secs_f32(), lag_ms });
        }
    }

    async fn sell(&mut self, mut sale: Sale) -> Result<()> {
        fn place(offer: &Offer) -> (&str, &str) {
            (offer.need.scope.as_str(), &offer.need.item)
        }
        sale.lines.sort_by(|one, other| place(one).cmp(&place(other)));
        let Sale { name, lines, customer, .. } = &sale;
        let (site, key) = (name.site.as_str(), format!("{}/{}/{}", name.day, name.stall, name.id));
        let (scopes, items): (Vec<_>, Vec<_>) = lines.iter().map(place).unzip();
        let (counts, prices): (Vec<_>, Vec<_>) = lines
            .iter()
            .map(|offer| (offer.need.want.count() as i32, offer.price.unwrap_or_default().0))
            .unzip();
        let amount: i64 = counts.iter().zip(&prices).map(|(&count, price)| i64::from(count) * price).sum();
        let customer: Vec<_> = customer.iter().flat_map(|(field, value)| [field, value]).collect();
        self.client
            .execute(&self.sell, &[&site, &key, &scopes, &items, &counts, &prices, &amount, &customer])
            .await?;
        self.units_sold += lines.iter().map(|offer| offer.need.want.count()).sum::<u64>();
        Ok(())
    }
}
