//! What can be chosen about a saturation run. The comments are the command's help.

use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::{Args, ValueEnum};
use serde::Serialize;

use crate::machine::Cores;

/// The options of `seamline-lab saturate`.
#[derive(Debug, Clone, Args, Serialize)]
pub struct Options {
    /// The cores that all the servers share. The load runs on the others [default: the first 4, or half]
    #[arg(long, value_name = "0-3,8")]
    pub cores: Option<Cores>,
    /// How many servers to start
    #[arg(long, default_value_t = 3, conflicts_with = "cluster")]
    pub servers: usize,
    /// How many sites, each with one gate
    #[arg(long, default_value_t = 8, conflicts_with = "cluster")]
    pub sites: usize,
    /// How many tills, over all the sites
    #[arg(long, default_value_t = 256)]
    pub clients: usize,
    /// How many items each site sells
    #[arg(long, default_value_t = 5000)]
    pub items: usize,
    /// The Zipf exponent of their popularity
    #[arg(long, default_value_t = 0.8)]
    pub item_skew: f64,
    /// How long each rate is held. A short step leaves flushes and compactions unpaid for
    #[arg(long, default_value_t = 30.0, value_name = "SECONDS")]
    pub step_s: f64,
    /// Hold this one rate instead of searching, to compare the CPU per sale of two builds or two stores
    #[arg(long, value_name = "SALES_PER_S")]
    pub rate: Option<f64>,
    /// Make this many past sales first, of about 1 kB each
    #[arg(long, default_value_t = 0, value_name = "N")]
    pub preload_sales: u64,
    /// Decides what each stall has on its shelf [default: a new one each run]
    #[arg(long, default_value_t = rand::random::<u32>().into(), hide_default_value = true)]
    pub seed: u64,
    /// Run the same sale on another store too, and print the ratios
    #[arg(long, conflicts_with_all = ["cluster", "servers"])]
    pub against: Option<Rival>,
    /// The folder with PostgreSQL's programs [default: the newest in /usr/lib/postgresql]
    #[arg(long, value_name = "DIR", requires = "against")]
    pub postgres: Option<PathBuf>,
    /// Start no servers, and load the running cluster that this directory of `seamline init` belongs to
    #[arg(long, value_name = "DIR")]
    pub cluster: Option<PathBuf>,
    /// Load only every Nth site, from the Ith on, counting from 0. --rate and --clients stay the whole cluster's
    #[arg(long, value_name = "I/N", requires_all = ["cluster", "rate"])]
    pub share: Option<Share>,
    /// When to begin, so that all shares load the cluster at once
    #[arg(long, value_name = "UNIX_SECONDS", requires = "cluster")]
    pub start_at: Option<f64>,
    /// The process ids of that cluster's servers on this machine, whose CPU is to be measured
    #[arg(long, value_name = "PID,...", value_delimiter = ',', requires = "cluster")]
    pub server_pids: Vec<u32>,
}

/// A store to compare with.
#[derive(Debug, Clone, Copy, PartialEq, Eq, ValueEnum, Serialize)]
pub enum Rival {
    /// A primary and two streaming standbys, one of which must have each commit on disk
    Postgres,
}

/// One host's part of a load that several hosts make.
#[derive(Debug, Clone, Copy, Serialize)]
pub struct Share {
    index: usize,
    count: usize,
}

impl Options {
    pub(super) fn validate(&self) -> Result<()> {
        ensure!(self.servers >= 2, "a receipt takes two servers: raise --servers");
        ensure!(self.sites >= 1 && self.items >= 1, "--sites and --items must be at least 1");
        ensure!((0.0..=4.0).contains(&self.item_skew), "--item-skew must be from 0 to 4");
        ensure!((1.0..=3600.0).contains(&self.step_s), "--step-s must be from 1 to 3600");
        ensure!(self.rate.is_none_or(|rate| (1.0..1e9).contains(&rate)), "--rate must be at least 1");
        Ok(())
    }

    pub(super) fn step(&self) -> Duration {
        Duration::from_secs_f64(self.step_s)
    }

    /// Lets tills gather rights and caches fill before anything counts.
    pub(super) fn warm_up(&self) -> Duration {
        self.step() / 3
    }
}

impl Share {
    pub(super) fn has(self, site: usize) -> bool {
        site % self.count == self.index
    }
}

impl FromStr for Share {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parts = text.split_once('/');
        let share = parts
            .and_then(|(index, count)| Some(Self { index: index.parse().ok()?, count: count.parse().ok()? }));
        share.filter(|share| share.index < share.count).ok_or("write I/N, with I from 0 to N - 1")
    }
}
