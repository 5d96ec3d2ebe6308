//! Makes the sales of past days through tills, as fast as the store can take them and no faster.
//!
//! A loader sells in rounds, and waits for a round's receipts before the next. It makes the next round larger or smaller
//! so that one takes little longer than its round trips. All loaders together then keep only a moment's work queued,
//! however many they are. With `preload_in_flight` they don't, which is a test of overload.

use std::time::Duration;

use anyhow::{Result, bail};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use rand::Rng;
use seamline_check::record;
use serde_json::{Value, json};
use tokio::sync::Mutex;
use tokio::time::Instant;

use super::setup::PATIENCE;
use super::{Count, Venue};
use crate::device::{DeviceHandle, line_request};
use crate::random::{Stream, seeded};
use crate::workload::RoundTrips;
use crate::world::{ActionId, ItemIndex, Job, Line, SoldUnits, World, customer, past_sales};

const ROUND_SALES_MIN: usize = 16;
const ROUND_SALES_MAX: usize = 512;
/// All loaders together always have this many in flight, which swamps no cluster. On a machine that is busy with other
/// work every round is slow, and a few loaders would otherwise crawl.
const FLEET_SALES_MIN: usize = 2048;
/// How long a round may queue, beyond its round trips. It is well within a slice's patience with a claim.
const QUEUEING_MS_MAX: f64 = 200.0;
const RETRY_DELAY: Duration = Duration::from_millis(500);
/// Under overload a store may refuse a sale that it has units for, but not time after time.
const ATTEMPTS_IN_OVERLOAD_MAX: u32 = 20;

/// Makes one loader's past sales, and waits for their receipts. The loader leaves holding nothing.
pub(super) async fn load(venue: &Venue, loader: DeviceHandle) -> Result<()> {
    let world = &venue.world;
    let mut random = seeded(world.workload.seed, Stream::Choices, loader.index.0 as usize);
    let counts = past_sales(world, loader.index);
    let sold = Mutex::default();
    let items = counts.into_iter().flat_map(|(item, count)| (0..count).map(move |_| item));
    let mut requests = (0..)
        .zip(items)
        .map(|(number, item)| past_sale(world, ActionId { device: loader.index, number }, item, &mut random));
    let sync = || loader.call_unrecorded(json!({"op": "sync", "timeout_ms": PATIENCE.as_millis()}));
    if let Some(in_flight) = world.workload.catalog.preload_in_flight {
        let sales = stream::iter(requests)
            .map(|request| sell_for_certain(venue, (&loader, &sold), request, ATTEMPTS_IN_OVERLOAD_MAX));
        sales.buffer_unordered(in_flight).try_collect::<()>().await?;
    } else {
        let attempts_max = PATIENCE.div_duration_f64(RETRY_DELAY) as u32;
        let loaders = world.fleet.devices_where(|device| device.job == Job::Loader).len();
        let fewest = (FLEET_SALES_MIN / loaders).clamp(ROUND_SALES_MIN, ROUND_SALES_MAX / 4);
        let mut round_sales = fewest;
        while let round @ [_, ..] = &mut Vec::from_iter(requests.by_ref().take(round_sales))[..] {
            let began = Instant::now();
            try_join_all(
                round
                    .iter_mut()
                    .map(|request| sell_for_certain(venue, (&loader, &sold), request.take(), attempts_max)),
            )
            .await?;
            sync().await?;
            round_sales = next_round_sales(round_sales, began.elapsed(), world.workload.network).max(fewest);
        }
    }
    sold.into_inner()
        .into_remarks()
        .into_iter()
        .for_each(|remark| venue.recorder.remark(loader.index, remark));
    loader.call_unrecorded(json!({"op": "hand_back"})).await?;
    sync().await?;
    loader.finish().await.map(drop)
}

fn past_sale(world: &World, id: ActionId, item: ItemIndex, random: &mut impl Rng) -> Value {
    let site = &world.fleet[world.fleet[id.device].site];
    let (day, stall) = (
        World::past_day_name(random.random_range(0..world.workload.catalog.preload_days)),
        World::stall_name(random.random_range(0..site.stalls)),
    );
    let sale = format!("{}/{day}/{stall}/{id}", site.name);
    let lines = [line_request(world, Line::Item(item))];
    json!({"op": "sell", "sale": sale, "lines": lines, "customer": customer(true, random), "wait_ms": 30_000})
}

/// The units are there, so a refusal only means that the seam is overloaded or still electing a leader.
async fn sell_for_certain(
    venue: &Venue,
    (loader, sold): (&DeviceHandle, &Mutex<SoldUnits>),
    request: Value,
    attempts_max: u32,
) -> Result<()> {
    let mut answer = Value::Null;
    for _ in 0..attempts_max {
        answer = loader.call_unrecorded(request.clone()).await?;
        if answer["outcome"] == "confirmed" {
            let mut sold = sold.lock().await;
            for line in serde_json::from_value::<Vec<record::Line>>(answer["lines"].take())? {
                line.units
                    .iter()
                    .for_each(|&(first, count)| sold.add(&line.scope, &line.item, first..first + count));
            }
            venue.progress.add(Count::Preloaded, 1);
            return Ok(());
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
    bail!("the past sale {} was refused again and again: {answer}", request["sale"])
}

/// The size of the round that follows one of this size, which took so long.
fn next_round_sales(sales: usize, took: Duration, network: RoundTrips) -> usize {
    // A claim to the root, its vote and its answer cross the backbone. A claim and a receipt cross the device's link.
    let round_trips_ms = 3.0 * (network.backbone_ms + network.device_ms);
    let is_quick = took.as_secs_f64() * 1e3 <= round_trips_ms + QUEUEING_MS_MAX;
    let next = if is_quick { sales + ROUND_SALES_MIN } else { sales * 2 / 3 };
    next.clamp(ROUND_SALES_MIN, ROUND_SALES_MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hundreds_of_loaders_keep_a_store_busy_with_under_half_a_second_of_its_work() {
        let (loaders, sales_per_s, round_trips_s) = (640.0, 70_000.0, 0.25);
        let mut sales = ROUND_SALES_MIN;
        for round in 0..100 {
            let work_s = loaders * sales as f64 / sales_per_s;
            assert!(round < 5 || (0.1..0.5).contains(&work_s), "{work_s} s");
            sales = next_round_sales(
                sales,
                Duration::from_secs_f64(round_trips_s + work_s),
                RoundTrips::default(),
            );
        }
    }
}
