//! Times how long the servers take to have each other's edits after a split.
//!
//! As the split ends, an office of each server writes a marker into the root. A marker comes after all that its server
//! had given receipts for. So a server that shows every marker has all of that.
//!
//! A server that is out of reach for good is left out, as it is of the final reads. Waiting for it would use up the time
//! that the fleet has to come to rest.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use serde_json::{Value, json};

use super::Host;
use crate::device::DeviceHandle;
use crate::world::{DeviceIndex, Job, Node, ROOT, ServerIndex};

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
        let own = offices.iter().filter_map(|(&server, office)| Some((server, self.devices.get(office)?)));
        let splits = world.workload.ended_splits();
        let waits = splits.flat_map(|split| own.clone().map(move |office| (split, office)));
        let timing = waits.map(async |((fault, ended_s), (server, office))| {
            clock.reach(ended_s).await;
            let mut away = self.away.subscribe();
            tokio::select! {
                () = self.until_level(office, fault, &offices) => Some(clock.now_s() - ended_s),
                () = clock.reach(world.workload.duration_s + PATIENCE_S) => Some(f64::INFINITY),
                _ = away.wait_for(|away| away.contains(&Node::Server(server))) => None,
            }
        });
        join_all(timing).await.into_iter().flatten().collect()
    }

    async fn until_level(
        &self,
        office: &DeviceHandle,
        fault: usize,
        offices: &BTreeMap<ServerIndex, DeviceIndex>,
    ) {
        let prefix = format!("level/{fault}/");
        let shows_all = |rows: Vec<Value>| {
            let mut present =
                offices.iter().filter(|&(&server, _)| !self.away.borrow().contains(&Node::Server(server)));
            present.all(|(_, &office)| has_marker(&rows, &prefix, &self.venue.world.fleet[office].name))
        };
        // An office whose server is down or catching up fails to read, and asks again.
        while !exchange_markers(office, &prefix).await.is_ok_and(shows_all) {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}

/// Returns the markers that an office's server shows, and writes the office's own if that is not among them.
async fn exchange_markers(office: &DeviceHandle, prefix: &str) -> Result<Vec<Value>> {
    let found = office.call_unrecorded(json!({"op": "fetch", "scope": ROOT, "prefixes": [prefix]})).await?;
    let rows = found["rows"].as_array().cloned().unwrap_or_default();
    if !has_marker(&rows, prefix, &office.name) {
        let edits = [json!({"scope": ROOT, "set": format!("{prefix}{}", office.name), "value": ""})];
        office.call_unrecorded(json!({"op": "commit", "edits": edits})).await?;
    }
    Ok(rows)
}

fn has_marker(rows: &[Value], prefix: &str, office: &str) -> bool {
    let marker = format!("{prefix}{office}");
    rows.iter().any(|row| row["key"] == marker)
}
