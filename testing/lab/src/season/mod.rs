//! How long the operations that meet all of history take, on three servers that have a season's data and go on selling.
//!
//! The servers begin with the `original` of a [past](crate::past), and [`saturate`](crate::saturate)'s crowd of tills and gates keeps up a
//! steady trade. The `operations` are then done one after another, through the `seamline` command and JSON lines, while
//! `memory` keeps the machine's spare memory from caching the servers' files.

mod memory;
mod operations;
mod original;
mod programs;
mod report;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::{Args, ValueEnum};
use seamline_core::Scope;
use serde::Serialize;
use tokio::time::{Instant, sleep};

use crate::cluster::LocalCluster;
use crate::machine::{Cores, Nursery, is_in_memory, make_room_for, usage};
use crate::saturate::{Crowd, Market, Servers};
use crate::workload::Workload;
use crate::world::{Line, Owner, World};
use memory::MemoryLimit;
pub use operations::Operation;
use operations::Stage;
pub use report::Report;

const SERVERS: usize = 3;
/// What a past sale adds to a scope's live data, with its share of the grants and of the catalog.
const BYTES_PER_SALE: f64 = 1110.0;
const ITEMS_PER_GB: f64 = 100_000.0;
const DAY_SALES: u64 = 1_000_000;
/// Tills that sell so much each share an item about as a festival's do, and take little CPU.
const TILL_SALES_PER_S: f64 = 5.0;

/// The options of `seamline-lab season`.
#[derive(Debug, Clone, Args, Serialize)]
pub struct Options {
    /// How much live data each server has. The catalog has 100,000 items for each gigabyte
    #[arg(long, default_value_t = 20.0)]
    pub gigabytes: f64,
    /// How much memory each server has, for itself and for the cache of its files
    #[arg(long, default_value_t = 4.0, value_name = "GIGABYTES")]
    pub memory: f64,
    /// How many sites share the data and the trade
    #[arg(long, default_value_t = 4)]
    pub sites: usize,
    /// How fast all the tills sell meanwhile
    #[arg(long, default_value_t = 2000.0, value_name = "SALES_PER_S")]
    pub rate: f64,
    /// Do only these operations
    #[arg(long, value_delimiter = ',', value_name = "NAME,...")]
    pub only: Vec<Operation>,
    /// For how long the tills warm up, and then for how long calm trade is measured
    #[arg(long, default_value_t = 10, value_name = "SECONDS")]
    pub calm_s: u16,
    /// Give an operation up after this long
    #[arg(long, default_value_t = 900, value_name = "SECONDS")]
    pub patience_s: u16,
    /// The cores that the servers share. The tills and the operations run on the others [default: half]
    #[arg(long, value_name = "0-3,8")]
    pub cores: Option<Cores>,
    /// Keep the loaded data here, and begin from what is here if an earlier run has. It should be on the disk of --scratch
    #[arg(long, value_name = "DIR", requires = "seed")]
    pub past: Option<PathBuf>,
    /// Decides the catalog, the past and the shelves [default: a new one each run]
    #[arg(long, default_value_t = rand::random::<u32>().into(), hide_default_value = true)]
    pub seed: u64,
}

impl Options {
    /// Fails if a sale is lost or shown twice. An operation that fails is in the report.
    pub async fn run(
        self,
        cores: Cores,
        seamline: &Path,
        scratch: &Path,
        nursery: Arc<Nursery>,
    ) -> Result<Report> {
        let world = Arc::new(World::new(self.workload()?, 1)?);
        let market = market(&world)?;
        make_room_for(market.counters.len(), SERVERS)?;
        if is_in_memory(scratch) {
            eprintln!(
                "warning: {} is in memory, so syncs are free and nothing is ever read from a disk",
                scratch.display()
            );
        }
        let (kept, began) = (self.past.clone().unwrap_or_else(|| scratch.join("past")), Instant::now());
        let data = original::make(&world, &kept, seamline, Cores::allowed()?.with(&cores)).await?;
        let (load_s, disk_bytes) = (began.elapsed().as_secs_f64(), usage::disk_bytes(&data));
        let local = LocalCluster::open(&kept, scratch, seamline)?;
        let directories = Vec::from_iter(local.data_directories().into_values());
        directories.iter().try_for_each(|directory| original::share(&data, directory))?;

        let mut limit = MemoryLimit::impose((self.memory * 1e9) as u64, directories);
        let servers = local.found(&nursery, &cores).await?;
        let mut stage = Stage::new(&world, &local.cluster, &servers, nursery, scratch).await?;
        eprintln!("loaded {:.1} GB in {load_s:.0} s", stage.live_bytes as f64 / 1e9);
        let for_tills = Servers::unmeasured(local.cluster.clone());
        let mut crowd = Crowd::enrol(&market, &for_tills).await?;
        let (calm, patience) =
            (Duration::from_secs(self.calm_s.into()), Duration::from_secs(self.patience_s.into()));
        let operations = async {
            sleep(calm).await;
            let mut done = Vec::new();
            for &operation in Operation::value_variants() {
                if self.includes(operation) {
                    done.push(stage.perform(operation, calm, patience).await);
                }
            }
            done
        };
        let (done, sales) = tokio::select! {
            traded = crowd.trade_during(self.rate, operations) => traded?,
            never = limit.keep(&servers) => never,
        };
        let set_up = report::SetUp { live_bytes: stage.live_bytes, disk_bytes, load_s };
        Ok(Report::new(self, set_up, limit.peak_resident_bytes, done, &sales))
    }

    fn includes(&self, operation: Operation) -> bool {
        match operation {
            Operation::Calm => true,
            Operation::Backup if self.includes(Operation::Restore) => true,
            _ => self.only.is_empty() || self.only.contains(&operation),
        }
    }

    fn workload(&self) -> Result<Workload> {
        let Self { gigabytes, sites, rate, seed, .. } = *self;
        ensure!((0.001..=1000.0).contains(&gigabytes), "--gigabytes must be from 0.001 to 1000");
        ensure!(self.memory > 0.0 && sites > 0, "--memory and --sites must be more than 0");
        ensure!((1.0..1e6).contains(&rate), "--rate must be from 1 to a million");
        let (sales, items) = ((gigabytes * 1e9 / BYTES_PER_SALE) as u64, (gigabytes * ITEMS_PER_GB) as u64);
        let days = (sales / sites as u64 / DAY_SALES).max(1);
        let tills = (rate / TILL_SALES_PER_S / sites as f64).ceil() as usize * sites;
        Workload::parse(&format!(
            "name = 'season'\nseed = {seed}\nduration_s = 1\n\
             fleet = {{ sites = {sites}, servers = {SERVERS}, devices = {tills}, site_skew = 0, gate_share = 0 }}\n\
             traffic = {{ actions_per_s = {rate}, device_skew = 0, basket = [1, 2], mix = {{ sale = 1 }} }}\n\
             [catalog]\nitems = {items}\nseated_share = 0.1\nstock = [200000, 600000]\nitem_skew = 0.8\n\
             shared_share = 0.05\npreload_sales = {sales}\npreload_days = {days}"
        ))
    }
}

/// The world's counted items, which last. Its seats would soon be sold.
fn market(world: &Arc<World>) -> Result<Market> {
    let (catalog, mut ranges) = (&world.catalog, BTreeMap::<Scope, Vec<_>>::new());
    for site in world.fleet.site_indices() {
        let is_sold = |&item: &_| {
            catalog[item].seat.is_none() && [Owner::Tour, Owner::Site(site)].contains(&catalog[item].owner)
        };
        ranges.insert(world.fleet[site].name.parse()?, catalog.indices().filter(is_sold).collect());
    }
    let (sites, items) =
        (Vec::from_iter(ranges.keys().copied()), ranges.values().map(Vec::len).min().unwrap_or(0));
    let (workload, world) = (&world.workload, Arc::clone(world));
    let name = move |site, rank: usize| {
        let listing = world.catalog.listing(Line::Item(ranges[&site][rank]));
        (world.scope_of(listing.owner).parse().expect("every site's name was a scope's"), listing.item)
    };
    let tills_per_site = workload.fleet.devices / sites.len();
    Market::selling(sites, tills_per_site, (items, workload.catalog.item_skew), Box::new(name), workload.seed)
}
