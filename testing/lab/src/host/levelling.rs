//! Times how long the servers take to have each other's edits after a split.
//!
//! As the split ends, an office of each server writes a marker into the root. A marker comes after all that its server
//! had given receipts for. So a server that shows every marker has all of that.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use serde_json::json;

use super::Host;
use crate::device::DeviceHandle;
use crate::world::{DeviceIndex, Job, ROOT};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Servers that are not level by this long after the traffic's end are taken never to be.
const PATIENCE_S: f64 = 60.0;

impl Host {
    /// For each split that ends, the time until each server that this host asks was level.
    pub(super) async fn time_levelling(&self) -> Vec<f64> {
        let (world, clock) = (&self.venue.world, &self.venue.clock);
        let mut offices = BTreeMap::<_, DeviceIndex>::new();
        for device in world.fleet.devices_where(|_| true) {
            if let Job::Office { server } = world.fleet[device].job {
                offices.entry(server).or_insert(device);
            }
        }
        let markers = offices.len();
        let own = offices.values().filter_map(|office| self.devices.get(office));
        let splits = world.workload.ended_splits();
        let waits = splits.flat_map(|split| own.clone().map(move |office| (split, office)));
        let timing = waits.map(async |((fault, ended_s), office)| {
            clock.reach(ended_s).await;
            tokio::select! {
                () = until_level(office, fault, markers) => clock.now_s() - ended_s,
                () = clock.reach(world.workload.duration_s + PATIENCE_S) => f64::INFINITY,
            }
        });
        join_all(timing).await
    }
}

async fn until_level(office: &DeviceHandle, fault: usize, markers: usize) {
    // An office whose server is down or catching up fails to read, and asks again.
    while !shows_all(office, &format!("level/{fault}/"), markers).await.unwrap_or(false) {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

async fn shows_all(office: &DeviceHandle, prefix: &str, markers: usize) -> Result<bool> {
    let marker = format!("{prefix}{}", office.name);
    let found = office.call_unrecorded(json!({"op": "fetch", "scope": ROOT, "prefixes": [prefix]})).await?;
    let rows = found["rows"].as_array().map_or(&[][..], Vec::as_slice);
    if !rows.iter().any(|row| row["key"] == marker) {
        let edits = [json!({"scope": ROOT, "set": marker, "value": ""})];
        office.call_unrecorded(json!({"op": "commit", "edits": edits})).await?;
    }
    Ok(rows.len() == markers)
}
