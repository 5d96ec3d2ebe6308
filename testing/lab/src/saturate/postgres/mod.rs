//! PostgreSQL's side: the same sales on the same cores, also kept three times.
//!
//! Where the two cannot be made alike, PostgreSQL gets the benefit. `journal/runs/comparing-with-postgres.md` lists how.

mod instances;
mod load;

use std::path::PathBuf;

use anyhow::Result;
use serde::Serialize;

use super::market::Market;
use super::{Bench, Step};
pub use instances::find_programs;
use instances::{Instances, PRIMARY};
use load::{Shop, Until};

const CLIENT_COUNTS: [usize; 7] = [8, 16, 32, 64, 128, 256, 512];
/// The sweep's steps are this many times shorter than one that counts.
const SWEEP_BREVITY: u32 = 5;
const WARM_UP_CLIENTS: usize = 32;
const KEPT_UP_SHARE: f64 = 0.95;

/// What was found of PostgreSQL. Its best rate and its least CPU per sale may need different client counts.
#[derive(Debug, Serialize)]
pub struct Findings {
    /// As it gives it.
    pub version: String,
    /// The full-length step with the highest rate.
    pub fastest: Step,
    /// The one with the least CPU per sale.
    pub cheapest: Step,
    /// The short steps by which their client counts were chosen.
    pub sweep: Vec<Step>,
}

pub async fn measure(bench: &Bench, programs: PathBuf, market: &Market) -> Result<Findings> {
    let options = &bench.options;
    eprintln!("postgres: starting a primary and two standbys");
    let instances = Instances::start(bench, programs).await?;
    let version = instances.connect(PRIMARY).await?.query_one("SHOW server_version", &[]).await?.get(0);
    let mut shop = Shop::open(&instances, market).await?;
    shop.step(WARM_UP_CLIENTS, Until::Preloaded(options.preload_sales.div_ceil(WARM_UP_CLIENTS as u64)))
        .await?;

    let mut step = async |purpose: &str, clients, length| {
        let until = options.rate.map_or(Until::Elapsed(length), |rate| Until::ElapsedAtRate(length, rate));
        let step = shop.step(clients, until).await?;
        eprintln!("postgres: {purpose}{step}");
        anyhow::Ok(step)
    };
    step("warm-up: ", WARM_UP_CLIENTS, options.warm_up()).await?;
    let mut sweep = Vec::new();
    for clients in CLIENT_COUNTS {
        sweep.push(step("sweep: ", clients, options.step() / SWEEP_BREVITY).await?);
        // Two counts past its peak, more clients only queue for the same locks.
        if clients >= 4 * fastest(&sweep).clients.max(cheapest(&sweep).clients) {
            break;
        }
    }
    // At a given rate, a pool that is too small to keep up is not in the running.
    let least_per_s = options.rate.map_or(0.0, |_| fastest(&sweep).sales_per_s * KEPT_UP_SHARE);
    sweep.retain(|step| step.sales_per_s >= least_per_s);
    let mut held = vec![step("", fastest(&sweep).clients, options.step()).await?];
    if cheapest(&sweep).clients != fastest(&sweep).clients {
        held.push(step("", cheapest(&sweep).clients, options.step()).await?);
    }
    shop.audit().await?;
    Ok(Findings { version, fastest: fastest(&held).clone(), cheapest: cheapest(&held).clone(), sweep })
}

fn fastest(steps: &[Step]) -> &Step {
    least(steps, |step| -step.sales_per_s)
}

fn cheapest(steps: &[Step]) -> &Step {
    least(steps, |step| step.server_cpu_us_per_sale.unwrap_or(f64::INFINITY))
}

fn least(steps: &[Step], figure: impl Fn(&Step) -> f64) -> &Step {
    steps.iter().min_by(|one, other| figure(one).total_cmp(&figure(other))).expect("a step has been made")
}
