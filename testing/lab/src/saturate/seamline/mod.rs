//! Seamline's side: real servers, and a [`crowd`] of [`client`]s, each a [`till`] or a [`gate`].

mod client;
mod crowd;
mod gate;
mod servers;
mod shift;
mod till;

use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use serde::Serialize;
use tokio::task::block_in_place;

use super::market::{Market, STOCK};
use super::search::Search;
use super::{Bench, Options, Step};
pub(crate) use crowd::Crowd;
pub(crate) use servers::Servers;
use shift::Pace;

/// A flood runs at a lag that no paced load would, so a little less is the likelier answer.
const FIRST_GUESS_SHARE: f64 = 0.9;
/// Gates hold a whole day's list in memory, so a long past is made of short days.
const PAST_DAY: Duration = Duration::from_secs(10);

/// What was found of Seamline.
#[derive(Debug, Serialize)]
pub struct Findings {
    /// The step at the highest rate that was sustained, if any was.
    pub best: Option<Step>,
    /// Every step after the warm-up, in order.
    pub steps: Vec<Step>,
}

/// Also returns the market that it made for the cluster's sites, for a rival to serve.
pub async fn measure(bench: &Bench) -> Result<(Findings, Market)> {
    let options = &bench.options;
    let servers = match &options.cluster {
        Some(directory) => Servers::adopt(bench, directory),
        None => Servers::start(bench).await?,
    };
    let (root, sites) = servers.scopes()?;
    let market = Market::new(options, root, &sites)?;
    eprintln!("seamline: creating the items, and enrolling {} tills", market.counters.len());
    let lines: String =
        market.items().iter().map(|(scope, item)| format!("{scope},{item},{STOCK},\n")).collect();
    block_in_place(|| servers.cluster.import(&format!("scope,item,stock,seats\n{lines}")))?;

    let mut crowd = Crowd::enrol(&market, &servers).await?;
    preload(&mut crowd, &market, options).await?;
    if let Some(start_unix_s) = options.start_at {
        let wait =
            Duration::try_from_secs_f64(start_unix_s - SystemTime::UNIX_EPOCH.elapsed()?.as_secs_f64());
        ensure!(wait.is_ok(), "this share was not set up in time: choose a later --start-at");
        tokio::time::sleep(wait?).await;
    }
    let steps = match options.rate {
        Some(rate) => vec![hold(&mut crowd, rate * market.share, options).await?],
        None => search(&mut crowd, options).await?,
    };
    drop(crowd);
    servers.stop().await?;
    let best = steps.iter().rfind(|step| step.is_sustained()).cloned();
    Ok((Findings { best, steps }, market))
}

async fn preload(crowd: &mut Crowd<'_>, market: &Market, options: &Options) -> Result<()> {
    let mut left = (options.preload_sales as f64 * market.share).ceil() as u64;
    while left > 0 {
        let day = crowd.step(Pace::Preload(left.div_ceil(market.counters.len() as u64)), PAST_DAY).await?;
        ensure!(day.sales > 0, "the cluster takes no sales");
        left = left.saturating_sub(day.sales);
        eprintln!("seamline: preloading at {:.0} sales/s, {left} to go", day.sales_per_s);
    }
    Ok(())
}

async fn hold(crowd: &mut Crowd<'_>, rate: f64, options: &Options) -> Result<Step> {
    eprintln!("seamline: warm-up: {}", crowd.offer(rate, options.warm_up()).await?);
    let step = crowd.offer(rate, options.step()).await?;
    eprintln!("seamline: {step}");
    Ok(step)
}

async fn search(crowd: &mut Crowd<'_>, options: &Options) -> Result<Vec<Step>> {
    let flood = crowd.step(Pace::Flood, options.warm_up()).await?;
    eprintln!("seamline: warm-up: {flood}");
    let (mut search, mut steps) = (Search::starting_at(flood.sales_per_s * FIRST_GUESS_SHARE), Vec::new());
    while let Some(rate) = search.next_rate() {
        let step = crowd.offer(rate, options.step()).await?;
        eprintln!("seamline: {step}");
        search.note(rate, step.is_sustained());
        steps.push(step);
    }
    if steps.iter().all(Step::is_sustained) {
        eprintln!("warning: the search ended before any rate failed, so the limit is higher than it says");
    }
    Ok(steps)
}
