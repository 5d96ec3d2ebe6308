//! The operations, each done as an operator or an app would, and its answer held against what the past is known to have.

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::time::{Instant, sleep, timeout};

use super::memory::uncache;
use super::programs::{Device, Launcher, POLL_INTERVAL};
use crate::cluster::{Cluster, ServerHandle};
use crate::machine::{Blow, Nursery, usage};
use crate::workload::{Cause, Harm};
use crate::world::{Line, Owner, SiteIndex, World, past_sales_by_item};

/// Whose stock, takings and gate list are read.
const SITE: SiteIndex = SiteIndex(0);
/// Sales count as made during an operation until so long after its end, so that a quick one has some too.
const AFTERMATH: Duration = Duration::from_secs(1);

/// What is timed, in the order in which it is done.
#[derive(Debug, Clone, Copy, PartialEq, Eq, ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Operation {
    /// Nothing but trade
    Calm,
    /// The slowest of the reports on the most and the least popular items, of a site and of the tour
    ItemStock,
    /// The report on all of a site's items
    SiteStock,
    /// A site's takings of a past day
    Takings,
    /// A new gate's first sync of another past day, if there are two
    FirstSync,
    /// A server is killed, and started again until it serves
    Restart,
    /// `seamline backup`
    Backup,
    /// `seamline restore` of that backup, onto three servers
    Restore,
    /// A server loses its disk, and is started again until it is repaired
    Rebuild,
}

/// What an operation that succeeded has measured.
#[derive(Default)]
pub(super) struct Measured {
    pub took: Duration,
    /// Of the program that did it.
    pub resident_bytes: Option<u64>,
    pub remark: String,
}

pub(super) struct Done {
    pub operation: Operation,
    pub during: Range<Instant>,
    pub server_cores: f64,
    pub outcome: Result<Measured>,
}

pub(super) struct Stage<'a> {
    world: &'a World,
    servers: &'a [ServerHandle],
    launcher: Launcher,
    /// What each server began with.
    pub live_bytes: u64,
    /// The folder of a backup that has yet to be restored.
    backup: Option<TempDir>,
}

#[derive(Deserialize)]
struct Stock {
    items: Vec<ItemStock>,
}

#[derive(Deserialize)]
struct ItemStock {
    stock: u64,
    sold: u64,
}

impl<'a> Stage<'a> {
    pub async fn new(
        world: &'a World,
        cluster: &Cluster,
        servers: &'a [ServerHandle],
        nursery: Arc<Nursery>,
        scratch: &Path,
    ) -> Result<Self> {
        let live_bytes = sum(&servers[0].whole_status().await?["scopes"], "bytes");
        let launcher = Launcher { cluster: cluster.clone(), nursery, scratch: scratch.to_owned() };
        Ok(Self { world, servers, launcher, live_bytes, backup: None })
    }

    pub async fn perform(&mut self, operation: Operation, calm: Duration, patience: Duration) -> Done {
        let servers = self.servers;
        let cpu_s =
            || servers.iter().filter_map(ServerHandle::sample).map(|sample| sample.cpu_s).sum::<f64>();
        let (began, cpu_before_s) = (Instant::now(), cpu_s());
        let work = async {
            match operation {
                Operation::Calm => {
                    sleep(calm).await;
                    Ok(Measured { took: calm, ..Measured::default() })
                }
                Operation::ItemStock => self.item_stock().await,
                Operation::SiteStock => self.site_stock().await,
                Operation::Takings => self.takings().await,
                Operation::FirstSync => self.first_sync().await,
                Operation::Restart => start_again(&servers[1], Harm::Kill, "serving").await,
                Operation::Backup => self.back_up().await,
                Operation::Restore => self.restore().await,
                Operation::Rebuild => start_again(&servers[2], Harm::Wipe, "repaired").await,
            }
        };
        let outcome =
            timeout(patience, work).await.with_context(|| format!("not done in {patience:?}")).flatten();
        match &outcome {
            Ok(Measured { took, remark, .. }) => eprintln!("{operation:?} took {took:.2?} {remark}"),
            Err(error) => eprintln!("{operation:?} failed: {error:#}"),
        }
        sleep(AFTERMATH).await;
        let server_cores = (cpu_s() - cpu_before_s) / began.elapsed().as_secs_f64();
        Done { operation, during: began..Instant::now(), server_cores, outcome }
    }

    async fn device(&self, name: &str, role: &str) -> Result<Device> {
        self.launcher.device(name, &self.world.fleet[SITE].name, role).await
    }

    async fn item_stock(&self) -> Result<Measured> {
        let (world, mut office) = (self.world, self.device("item-stock", "operator").await?);
        let mut times = Vec::new();
        for owner in [Owner::Site(SITE), Owner::Tour] {
            let is_counted = |item| world.catalog[item].owner == owner && world.catalog[item].seat.is_none();
            let mut sold = past_sales_by_item(world).filter(|&(item, _)| is_counted(item));
            for (item, past_units) in [sold.next(), sold.last()].into_iter().flatten() {
                let name = world.catalog.listing(Line::Item(item)).item;
                let (Stock { items }, took) =
                    office.call(json!({"op": "stock", "scope": world.scope_of(owner), "item": name})).await?;
                let is_right =
                    |it: &ItemStock| it.stock == world.catalog[item].stock && it.sold >= past_units;
                ensure!(matches!(&items[..], [only] if is_right(only)), "the report on {name} is wrong");
                times.push(took);
            }
        }
        let (took, remark) = (times.iter().copied().max().unwrap_or_default(), format!("{times:.0?}"));
        Ok(Measured { took, resident_bytes: office.peak_resident_bytes(), remark })
    }

    async fn site_stock(&self) -> Result<Measured> {
        let (world, mut office) = (self.world, self.device("site-stock", "operator").await?);
        let (Stock { items }, took) =
            office.call(json!({"op": "stock", "scope": world.fleet[SITE].name})).await?;
        let own = world.catalog.items.iter().filter(|item| item.owner == Owner::Site(SITE));
        let past =
            past_sales_by_item(world).filter(|&(item, _)| world.catalog[item].owner == Owner::Site(SITE));
        let stock: [u64; 2] = [items.iter().map(|it| it.stock).sum(), own.map(|it| it.stock).sum()];
        let sold: [u64; 2] = [items.iter().map(|it| it.sold).sum(), past.map(|(_, units)| units).sum()];
        ensure!(
            stock[0] == stock[1] && sold[0] >= sold[1],
            "the report and the past differ: stock {stock:?}, sold {sold:?}"
        );
        Ok(Measured {
            took,
            resident_bytes: office.peak_resident_bytes(),
            remark: format!("{} items", items.len()),
        })
    }

    async fn takings(&self) -> Result<Measured> {
        let (mut office, day) = (self.device("takings", "operator").await?, World::past_day_name(0));
        let request = json!({"op": "takings", "day": day, "site": self.world.fleet[SITE].name});
        let (answer, took) = office.call::<Value>(request).await?;
        let remark = self.check_day(sum(&answer["takings"], "payments"))?;
        Ok(Measured { took, resident_bytes: office.peak_resident_bytes(), remark })
    }

    async fn first_sync(&self) -> Result<Measured> {
        let mut gate = self.device("first-sync", "member").await?;
        let day = World::past_day_name(self.world.workload.catalog.preload_days - 1);
        let (_, took) = gate.call::<Value>(json!({"op": "watch_gate", "day": day, "events": false})).await?;
        let resident_bytes = gate.peak_resident_bytes();
        let count = json!({"op": "read", "prefixes": [{"prefix": format!("gate/{day}/")}], "digest": true});
        let remark = self.check_day(gate.call::<Value>(count).await?.0["count"].as_u64().unwrap_or(0))?;
        Ok(Measured { took, resident_bytes, remark })
    }

    /// Fails unless so many sales are about a day's. The sites' catalogs differ, and a day's grants do too.
    fn check_day(&self, sales: u64) -> Result<String> {
        let (catalog, sites) = (&self.world.workload.catalog, self.world.fleet.sites.len() as u64);
        let mean = catalog.preload_sales / sites / u64::from(catalog.preload_days);
        let spread = 4.0 * mean as f64 / (catalog.items as f64 / sites as f64).sqrt();
        ensure!(
            sales.abs_diff(mean) as f64 <= spread + 15.0 * (mean as f64).sqrt(),
            "it found {sales} sales, of about {mean}"
        );
        Ok(format!("{sales} sales"))
    }

    async fn back_up(&mut self) -> Result<Measured> {
        let (folder, began) = (tempfile::tempdir_in(&self.launcher.scratch)?, Instant::now());
        let resident_bytes = self.launcher.command("backup", &[folder.path().join("file").into()]).await?;
        let remark = format!("a file of {:.1} GB", usage::disk_bytes(folder.path()) as f64 / 1e9);
        self.backup = Some(folder);
        Ok(Measured { took: began.elapsed(), resident_bytes: Some(resident_bytes), remark })
    }

    async fn restore(&mut self) -> Result<Measured> {
        let folder = self.backup.take().context("there is no backup")?;
        uncache(folder.path());
        let arguments =
            [folder.path().join("file").into(), "--into".into(), folder.path().join("restored").into()];
        let began = Instant::now();
        let resident_bytes = Some(self.launcher.command("restore", &arguments).await?);
        Ok(Measured { took: began.elapsed(), resident_bytes, ..Measured::default() })
    }
}

/// Times a server from a harm until its status has a flag, and then waits until it is repaired.
async fn start_again(server: &ServerHandle, harm: Harm, flag: &str) -> Result<Measured> {
    let (began, old_id) = (Instant::now(), server.process_id());
    server.deal(Blow::Strike(Cause::Fault(0), harm)).await;
    server.deal(Blow::Heal(Cause::Fault(0))).await;
    let reach = async |flag: &str| {
        while server.process_id() == old_id
            || !server.whole_status().await.is_ok_and(|status| status[flag] == true)
        {
            sleep(POLL_INTERVAL).await;
        }
        began.elapsed()
    };
    let took = reach(flag).await;
    reach("repaired").await;
    let live_bytes = sum(&server.whole_status().await?["scopes"], "bytes");
    Ok(Measured { took, resident_bytes: None, remark: format!("it has {:.1} GB", live_bytes as f64 / 1e9) })
}

/// Of one field, over a list of objects.
fn sum(list: &Value, field: &str) -> u64 {
    list.as_array().into_iter().flatten().filter_map(|object| object[field].as_u64()).sum()
}
