//! All the clients of a run. Each is a task that stays connected between steps, and works a shift in each.

use std::mem;
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use seamline_core::Scope;
use tokio::sync::{mpsc, oneshot};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::task::AbortOnDropHandle;

use super::client::Client;
use super::servers::Servers;
use super::shift::{Pace, Shift, Tally, Unseen};
use super::{gate, till};
use crate::cluster::Cluster;
use crate::saturate::market::{Counter, Market};
use crate::saturate::step::{Cpu, Step};

const ENROLMENTS_AT_ONCE: usize = 32;
/// For the gates to get hold of the new day's list before the first sale.
const LEAD_TIME: Duration = Duration::from_millis(300);
/// Tills keep little in flight, so a sale that is not through this long after a step has been lost.
const DRAIN_TIME: Duration = Duration::from_secs(120);
const TRADE_TIME_MAX: Duration = Duration::from_secs(30 * 24 * 3600);

type Order = (Arc<Shift>, oneshot::Sender<Result<Tally>>);

pub struct Crowd<'a> {
    market: &'a Market,
    servers: &'a Servers,
    workers: Vec<Worker>,
    steps: usize,
}

struct Worker {
    /// Its place among the market's sites.
    site: usize,
    orders: mpsc::Sender<Order>,
    _task: AbortOnDropHandle<Result<()>>,
}

enum Job {
    Till { counter: Counter, seller: usize },
    Gate,
}

impl<'a> Crowd<'a> {
    /// Enrols a till for each of the market's counters, and a gate for each of its sites.
    pub async fn enrol(market: &'a Market, servers: &'a Servers) -> Result<Self> {
        let mut jobs = Vec::new();
        for (site, &home) in market.sites.iter().enumerate() {
            let counters = market.counters.iter().filter(|counter| counter.site == home).cloned();
            let tills = counters.enumerate().map(|(seller, counter)| Job::Till { counter, seller });
            jobs.extend(
                tills.chain([Job::Gate]).map(|job| Worker::hire(servers.cluster.clone(), site, home, job)),
            );
        }
        let workers = stream::iter(jobs).buffer_unordered(ENROLMENTS_AT_ONCE).try_collect().await?;
        Ok(Self { market, servers, workers, steps: 0 })
    }

    /// Offers a rate of sales, that of all the tills together.
    pub async fn offer(&mut self, sales_per_s: f64, length: Duration) -> Result<Step> {
        let step =
            self.step(Pace::PerSecond(sales_per_s / self.market.counters.len() as f64), length).await?;
        Ok(Step { offered_per_s: Some(sales_per_s), ..step })
    }

    /// Has every till sell at a pace for so long, and waits until all its sales are at the gates.
    pub async fn step(&mut self, pace: Pace, length: Duration) -> Result<Step> {
        let cpu_before = Cpu::now(self.servers.cpu_time().await?);
        let (start, tills) = (Instant::now() + LEAD_TIME, self.market.counters.len());
        let worked = self.work(pace, start..start + length, sleep_until(start + length)).await;
        // Read first, because a server that has died is the better explanation.
        let cpu = Cpu::now(self.servers.cpu_time().await?).since(cpu_before);
        let tallies = worked?;

        let lags: Vec<_> = tallies.iter().flat_map(|tally| &tally.lags).copied().collect();
        let last_seen_s = lags.iter().map(|lag| lag.due_s + lag.lag_ms / 1e3).fold(0.0, f32::max);
        let step = Step::new(tills, lags, Duration::from_secs_f32(last_seen_s), cpu);
        let total = |part: fn(&Tally) -> u64| tallies.iter().map(part).sum::<u64>();
        Ok(Step {
            missed: total(|tally| tally.missed.len() as u64),
            claims_per_sale: Some(total(|tally| tally.claims) as f64 / step.sales as f64),
            reconnections: total(|tally| tally.reconnections),
            ..step
        })
    }

    /// Offers a rate of sales for as long as something else takes. Returns when each was due, and how many milliseconds
    /// later it showed at its gate, which is infinity if it was refused.
    pub async fn trade_during<T>(
        &mut self,
        sales_per_s: f64,
        meanwhile: impl Future<Output = T>,
    ) -> Result<(T, Vec<(Instant, f64)>)> {
        let pace = Pace::PerSecond(sales_per_s / self.market.counters.len() as f64);
        let (start, mut outcome) = (Instant::now() + LEAD_TIME, None);
        let tallies =
            self.work(pace, start..start + TRADE_TIME_MAX, async { outcome = Some(meanwhile.await) }).await?;
        let mut sales = Vec::new();
        for Tally { lags, missed, .. } in tallies {
            sales.extend(
                lags.iter().map(|lag| (start + Duration::from_secs_f32(lag.due_s), lag.lag_ms.into())),
            );
            sales.extend(missed.into_iter().map(|due| (due, f64::INFINITY)));
        }
        Ok((outcome.context("the tills closed first")?, sales))
    }

    /// Has every client work a shift, until its end or until `closing` is ready. Then waits for what is in flight.
    async fn work(
        &mut self,
        pace: Pace,
        Range { start, end }: Range<Instant>,
        closing: impl Future<Output = ()>,
    ) -> Result<Vec<Tally>> {
        self.steps += 1;
        let tills = self.market.counters.len() / self.market.sites.len();
        let shift = |_| {
            let (day, closed_at) = (self.market.day(self.steps), OnceLock::new());
            Arc::new(Shift {
                day,
                pace,
                start,
                end,
                closed_at,
                tills_open: tills.into(),
                unseen: Unseen::default(),
            })
        };
        let shifts: Vec<_> = self.market.sites.iter().map(shift).collect();
        let overdue = async {
            closing.await;
            shifts.iter().for_each(|shift| _ = shift.closed_at.set(end.min(Instant::now())));
            sleep(DRAIN_TIME).await;
            shifts.iter().map(|shift| shift.unseen.lock().len()).sum::<usize>()
        };
        tokio::select! {
            tallies = try_join_all(self.workers.iter().map(|worker| worker.work(shifts[worker.site].clone()))) => tallies,
            unseen = overdue => bail!("the tills did not get all their receipts, or {unseen} sales never reached their gates"),
        }
    }
}

impl Worker {
    async fn hire(cluster: Cluster, site: usize, home: Scope, job: Job) -> Result<Self> {
        let token = spawn_blocking(move || cluster.token("saturate", home.as_str(), "member")).await??;
        let client = Client::enrol(&token.parse()?).await?;
        let (orders, inbox) = mpsc::channel(1);
        Ok(Self { site, orders, _task: AbortOnDropHandle::new(tokio::spawn(job.run(client, inbox))) })
    }

    async fn work(&self, shift: Arc<Shift>) -> Result<Tally> {
        let (reply, tally) = oneshot::channel();
        // If the task has ended, the reply is dropped with the order.
        let _ = self.orders.send((shift, reply)).await;
        tally.await.context("a client has stopped")?
    }
}

impl Job {
    async fn run(self, mut client: Client, mut orders: mpsc::Receiver<Order>) -> Result<()> {
        while let Some((shift, reply)) = client.idle_until(orders.recv()).await? {
            let tally = match &self {
                Self::Till { counter, seller } => till::sell(&mut client, counter, *seller, &shift).await,
                Self::Gate => gate::watch(&mut client, &shift).await,
            };
            let (claims, reconnections) =
                (mem::take(&mut client.claims), mem::take(&mut client.reconnections));
            let _ = reply.send(tally.map(|tally| Tally { claims, reconnections, ..tally }));
        }
        Ok(())
    }
}
