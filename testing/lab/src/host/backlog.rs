//! Builds the backlog as a real one comes about: tills take rights, lose their connection, and go on selling.

use std::collections::BTreeMap;

use anyhow::Result;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use rand::Rng;
use serde_json::json;

use super::Host;
use super::setup::PATIENCE;
use crate::device::{DeviceHandle, Order, line_request};
use crate::machine::Blow;
use crate::random::{Stream, seeded};
use crate::workload::{Cause, Harm};
use crate::world::{Device, ItemIndex, Job, Line, Shelf, World};

/// How many times a till draws again for the lines whose rights it could not get.
const ROUNDS_MAX: usize = 20;
const TILLS_AT_ONCE: usize = 32;

impl Host {
    pub(super) async fn build_backlog(&mut self) -> Result<()> {
        let world = &self.venue.world;
        let Some(backlog) = &world.workload.backlog else { return Ok(()) };
        self.venue.say(format_args!(
            "making {} offline sales on each till of the backlog",
            backlog.sales_per_device
        ));
        let is_offline = |device: &Device| device.is_handheld() && world.fleet[device.site].has_backlog;
        let stocking = stream::iter(self.devices_where(is_offline)).map(async |device| {
            anyhow::Ok((device, stock_up(world, device, backlog.sales_per_device).await?))
        });
        let stocked: Vec<_> = stocking.buffer_unordered(TILLS_AT_ONCE).try_collect().await?;

        self.venue.network.impair(Cause::Backlog, Harm::Isolate, world.backlog_nodes());
        let selling = stream::iter(stocked).map(async |(device, baskets)| {
            device.order(Order::Suffer(Blow::Strike(Cause::Backlog, Harm::Isolate))).await;
            device.order(Order::SellBacklog(baskets)).await;
            device.order(Order::Brace(Cause::Backlog)).await;
            device.idle().await
        });
        selling.buffer_unordered(TILLS_AT_ONCE).try_collect().await
    }
}

/// Draws a till's baskets, and has it hold their rights on top of what it has prepared for later.
async fn stock_up(world: &World, device: &DeviceHandle, sales: usize) -> Result<Vec<Vec<ItemIndex>>> {
    let Job::Till { stall } = world.fleet[device.index].job else { return Ok(Vec::new()) };
    let mut shelf = Shelf::of_stall(world, world.fleet[device.index].site, stall);
    let mut random = seeded(world.workload.seed, Stream::Backlog, device.index.0 as usize);
    let [fewest, most] = world.workload.traffic.basket;
    let mut baskets = Vec::new();
    let mut held = prepared_units(world, device).await?;
    for _ in 0..ROUNDS_MAX {
        let mut drawn = Vec::new();
        let mut needed = BTreeMap::<ItemIndex, u64>::new();
        for _ in baskets.len()..sales {
            let basket = shelf.basket(random.random_range(fewest..=most), &world.catalog, &mut random).items;
            for &item in &basket {
                *needed.entry(item).or_default() += 1;
                if world.catalog[item].seat.is_some() {
                    shelf.withdraw(item);
                    shelf.refill(&world.catalog, &mut random);
                }
            }
            drawn.push(basket);
        }
        let totals = needed.iter().map(|(&item, count)| (item, held.get(&item).unwrap_or(&0) + count));
        for (item, total) in
            try_join_all(totals.map(|(item, total)| hold(world, device, item, total))).await?
        {
            if let Some(total) = total {
                held.insert(item, total);
            } else {
                shelf.withdraw(item);
                shelf.refill(&world.catalog, &mut random);
                drawn.iter_mut().for_each(|basket| basket.retain(|&line| line != item));
            }
        }
        baskets.extend(drawn.into_iter().filter(|basket| !basket.is_empty()));
    }
    Ok(baskets)
}

/// How many units of each item a till holds already.
async fn prepared_units(world: &World, device: &DeviceHandle) -> Result<BTreeMap<ItemIndex, u64>> {
    let mut answer = device.call_unrecorded(json!({"op": "holdings"})).await?;
    let mut held = BTreeMap::new();
    for right in answer["rights"].as_array_mut().into_iter().flatten() {
        let units: Vec<(u64, u64)> = serde_json::from_value(right["units"].take())?;
        if let Some(item) = right["item"].as_str().and_then(|item| world.catalog.identify(item, None)) {
            *held.entry(item).or_default() += units.iter().map(|(_, count)| count).sum::<u64>();
        }
    }
    Ok(held)
}

/// Asks a till to hold so many units of an item in all. Returns that number if it does.
async fn hold(
    world: &World,
    device: &DeviceHandle,
    item: ItemIndex,
    total: u64,
) -> Result<(ItemIndex, Option<u64>)> {
    let line = line_request(world, Line::Item(item));
    let mut request =
        json!({"op": "hold", "scope": line["scope"], "item": line["item"], "wait_ms": PATIENCE.as_millis()});
    match line.get("seats") {
        Some(seats) => request["seats"] = seats.clone(),
        None => request["count"] = total.into(),
    }
    Ok((item, (device.call_unrecorded(request).await?["outcome"] == "held").then_some(total)))
}
