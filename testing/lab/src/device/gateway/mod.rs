//! The task that owns one `seamline gateway`, and lets a flash sale's crowd loose on it.
//!
//! It takes the orders that any device does. No fault strikes it, and if it ends by itself the run fails.

mod crowd;
mod shop;

use std::ffi::OsString;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde_json::value::{RawValue, to_raw_value};
use serde_json::{Value, json};
use tokio::sync::mpsc;

use self::crowd::Crowd;
use self::shop::{Address, Connection};
use super::{Order, Terminal};
use crate::host::Venue;
use crate::machine::Process;
use crate::timings::DeviceTimings;
use crate::world::{DeviceIndex, Node, TODAY};
pub use shop::CONNECTIONS_MAX as CONNECTIONS_PER_GATEWAY;

/// Runs the gateway until there are no more orders, and then kills it.
pub(super) async fn drive(
    venue: Arc<Venue>,
    index: DeviceIndex,
    mut orders: mpsc::Receiver<Order>,
) -> Result<DeviceTimings> {
    let mut process = venue.process(Node::Device(index))?;
    let address = start(&venue, index, &mut process).await?;
    let (device, holder) = (&venue.world.fleet[index], status(&address).await?["holder"].take());
    let home = &venue.world.fleet[device.site].name;
    let ready = json!({"event": "ready", "name": device.name, "home": home, "holder": holder});
    venue.recorder.got(index, ready.to_string().into());

    let (mut timings, mut crowd) = (DeviceTimings::new(index), None);
    while let Some(order) = orders.recv().await {
        ensure!(process.exited().is_none(), "it has stopped: {}", process.last_words());
        match order {
            Order::BeginTraffic => {
                timings.add_usage(&process, -1.0);
                crowd = Some(Crowd::gather(Arc::clone(&venue), index, address.clone())?);
            }
            Order::EndTraffic => timings.add_usage(&process, 1.0),
            Order::AwaitIdle(reply) => {
                if let Some(crowd) = crowd.take() {
                    (timings.actions, timings.reservations_s) = crowd.dispersed().await?;
                }
                let _ = reply.send(Ok(()));
            }
            Order::Call { request, reply, .. } => drop(reply.send(call(&address, &request).await)),
            Order::SellBacklog(_) | Order::Brace(_) | Order::Suffer(_) => {
                bail!("only a handheld takes that order")
            }
        }
    }
    process.kill().await;
    Ok(timings)
}

async fn start(venue: &Arc<Venue>, index: DeviceIndex, process: &mut Process) -> Result<Address> {
    let (device, minter) = (&venue.world.fleet[index], Arc::clone(venue));
    let role = if venue.world.workload.fleet.shipped_roles { "gateway" } else { "member" };
    let (name, home) = (device.name.clone(), venue.world.fleet[device.site].name.clone());
    let token = tokio::task::spawn_blocking(move || minter.cluster.token(&name, &home, role)).await??;
    let (proxy, keys) = (venue.proxy.url_for(&device.name), format!("{}-", index.0));
    let words = ["gateway", "--listen", "127.0.0.1:0", "--token", &token, "--proxy", &proxy, "--keys", &keys];
    let mut arguments = words.map(OsString::from).to_vec();
    // Like the tills, it follows today alone. By default it would first copy all of its site's past days.
    arguments.extend(["--days", TODAY].map(OsString::from));
    arguments.extend(["--data".into(), process.path("data").into()]);
    let greeting = Terminal::new(process.start(&arguments)?)?.next_line().await;
    let greeting = greeting.ok_or_else(|| anyhow!("it has stopped: {}", process.last_words()))?;
    let url = str::from_utf8(&greeting)?.split_whitespace().find_map(|word| word.strip_prefix("http://"));
    Ok(Address {
        socket: url.context("it did not say where it serves")?.parse()?,
        bearer_token: std::fs::read_to_string(process.path("data/bearer-tokens"))?.trim().to_owned(),
    })
}

/// The two requests by which the lab waits for a device to come to rest. A `sync` fails until the gateway has.
async fn call(address: &Address, request: &Value) -> Result<Box<RawValue>> {
    let status = status(address).await?;
    match request["op"].as_str() {
        Some("status") => {}
        Some("sync") => ensure!(status["synced"] == true, "it has not synced"),
        _ => bail!("a gateway has no such request"),
    }
    Ok(to_raw_value(&status)?)
}

async fn status(address: &Address) -> Result<Value> {
    let reply = Connection::open(address).await?.ask(&address.get("/v1/status")).await?;
    ensure!(reply.status == 200, "its status is {}", String::from_utf8_lossy(&reply.body));
    Ok(serde_json::from_slice(&reply.body)?)
}
