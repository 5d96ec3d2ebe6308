//! `seamline release-frozen`: puts what a restore or a lost region froze back on sale, in bulk.

mod stocktake;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures::{StreamExt, TryStreamExt, stream};
use seamline_device::{Device, ItemReport, Scope, Shape, StockChange};
use seamline_server::{LostRegion, RollStage};
use tokio::time::{Instant, sleep};

use self::stocktake::Stocktake;
use crate::Reporter;
use crate::config::ClusterDirectory;
use crate::{errand, importer, progress};

const WARNING: &str = "and those sales lost. Releasing such a unit lets it be SOLD TWICE, with no alarm. Let every device sync, \
take stock, leave out what did sell with --except, and then add --accept-selling-twice";
/// How long a host may take to show a release that its seam has answered.
const SHOWING_TIME: Duration = Duration::from_secs(10);
/// Each request waits for a census, and those that are under way together share one.
const SEATED_REQUESTS_MAX: usize = 16;
const REREAD_PAUSE: Duration = Duration::from_millis(200);

/// What to do.
pub struct Options {
    /// Only these scopes' items, unless it is empty.
    pub scope: Vec<Scope>,
    /// Only the items whose names start with this.
    pub prefix: String,
    /// The items that stay frozen.
    pub except: Vec<String>,
    /// Release the units, and do not only count them.
    pub accept_selling_twice: bool,
    /// The cluster's directory.
    pub cluster: PathBuf,
}

/// Counts the frozen units, and releases them if the risk is accepted.
pub async fn run(options: &Options, reporter: &dyn Reporter) -> Result<()> {
    let mut scopes = options.scope.clone();
    if scopes.is_empty() {
        scopes.extend(ClusterDirectory(&options.cluster).topology()?.scopes.keys());
    }
    let work = async |device: &Device| release(device, scopes, options, reporter).await;
    let if_stopped = "the command was stopped: run it again to finish it";
    importer::run(&ClusterDirectory(&options.cluster), if_stopped, reporter, work).await
}

async fn release(
    device: &Device,
    scopes: Vec<Scope>,
    options: &Options,
    reporter: &dyn Reporter,
) -> Result<()> {
    let Options { prefix, except, accept_selling_twice, .. } = options;
    let (mut total, mut left, mut reports) = (0, 0, Vec::new());
    let is_restored = device.topology()?.incarnation.is_restored();
    errand::hear_all_receipts(device).await?.context("nothing was released")?;
    let lost = lost_region(device).await.context("nothing was released")?;
    let has_lost_region = lost.number() > 0;
    for scope in scopes {
        let (reading, done) = (device.stock_report(scope, true), reports.len() as u64);
        reports.push((
            scope,
            progress::during(reading, "Reading the stock: {human_pos} scopes done", || done, reporter)
                .await?,
        ));
    }
    let is_known = |name: &&String| reports.iter().flat_map(|(_, items)| items).any(|it| it.item == **name);
    if let Some(name) = except.iter().find(|name| *accept_selling_twice && !is_known(name)) {
        bail!(
            "nothing was released: --except names {name:?}, and no item of that name has units that are frozen or sold"
        );
    }
    for (_, items) in &mut reports {
        items.retain(|it| it.frozen > 0 && it.item.starts_with(prefix) && !except.contains(&it.item));
    }
    if *accept_selling_twice || lost.stage() != RollStage::Over {
        // The servers judge each request. A rehearsal keeps one item's refusal from coming after another's release.
        // During a roll call their refusal also takes the place of a count, which would invite the flag.
        for (scope, items) in &reports {
            release_items(device, *scope, items, true, reporter).await.context("nothing was released")?;
        }
    }
    let stocktake = Stocktake::take(device).await.context("nothing was released")?;
    for (scope, all_items) in reports {
        let (items, unsold) = stocktake.release(device, all_items, *accept_selling_twice, reporter).await?;
        total += unsold;
        let units: u64 = items.iter().map(|it| it.frozen).sum();
        say!(reporter, "{scope}: {units} frozen units of {} items", items.len());
        total += units;
        if *accept_selling_twice && units > 0 {
            release_items(device, scope, &items, false, reporter).await?;
            for (report, units) in still_frozen(device, scope, &items).await? {
                if report.seated || report.alarms.is_empty() {
                    left += units;
                } else {
                    say!(
                        reporter,
                        "{scope}: {units} of {} stay frozen, to make up for units that were sold twice",
                        report.item
                    );
                    total -= units;
                }
            }
        }
    }
    if total > 0 && !accept_selling_twice {
        let when = when_sales_were_lost(is_restored, has_lost_region);
        bail!("nothing was released. Any of these units may have been sold {when}, {WARNING}");
    } else if left > 0 {
        bail!(
            "{left} of those units are still frozen, since late sales were waiting that might name them: run this again"
        );
    }
    say!(reporter, "Released {total} units.");
    if is_restored && !has_lost_region {
        warn!(
            reporter,
            "After a restore, last: take a backup, and make new operators' certificates, spares' keys and unused tokens, since the old ones have ended."
        );
    }
    Ok(())
}

fn when_sales_were_lost(is_restored: bool, has_lost_region: bool) -> &'static str {
    match (is_restored, has_lost_region) {
        (true, true) => "after the backup, or in a lost region's last moments",
        (false, true) => "in a lost region's last moments",
        (true, false) => "after the backup",
        (false, false) => "by a seam that was forced",
    }
}

/// The latest region that was given up since the last restore.
async fn lost_region(device: &Device) -> Result<LostRegion> {
    let topology = device.topology()?;
    let shape = Shape::new(topology.root, LostRegion::key(topology.incarnation));
    let entries = errand::Rows::new(device, shape.clone()).all().await?;
    let entry = entries.iter().find(|entry| entry.key == shape.prefix);
    Ok(entry.map(|entry| LostRegion::of_row(&entry.row)).unwrap_or_default())
}

async fn release_items(
    device: &Device,
    scope: Scope,
    items: &[ItemReport],
    is_dry_run: bool,
    reporter: &dyn Reporter,
) -> Result<()> {
    let change = |report: &ItemReport| (report.item.clone(), StockChange::ReleaseAll);
    let (seated, counted): (Vec<_>, Vec<_>) = items.iter().partition(|report| report.seated);
    let text = if is_dry_run { "Checking: {human_pos} items" } else { "Releasing: {human_pos} items" };
    let line = progress::counter(text, reporter);
    let show = |done| line.set_position(done as u64);
    device.change_stock_in_bulk(scope, counted.into_iter().map(change), is_dry_run, show).await?;
    // A request may touch only a few large seat maps.
    let send = |report| device.change_stock_in_bulk(scope, [change(report)], is_dry_run, |_| line.inc(1));
    stream::iter(seated).map(send).buffer_unordered(SEATED_REQUESTS_MAX).try_collect::<()>().await?;
    Ok(())
}

/// The items of which units were to be released and are not, with how many. A seam passes over those that a postponed sale
/// may name, and over one counted unit for each that was sold twice.
async fn still_frozen(device: &Device, scope: Scope, items: &[ItemReport]) -> Result<Vec<(ItemReport, u64)>> {
    let asked = BTreeMap::from_iter(items.iter().map(|it| (&it.item, &it.frozen_units)));
    let deadline = Instant::now() + SHOWING_TIME;
    loop {
        let is_last = Instant::now() >= deadline;
        let reports = device.stock_report(scope, true).await?;
        let with_left = |report: ItemReport| {
            let units = (*asked.get(&report.item)? & &report.frozen_units).len();
            (units > 0).then_some((report, units))
        };
        let left = Vec::from_iter(reports.into_iter().filter_map(with_left));
        if left.is_empty() || is_last {
            return Ok(left);
        }
        sleep(REREAD_PAUSE).await;
    }
}
