//! One device process, driven through JSON lines by a task of its own.
//!
//! The task keeps to the device's schedule whatever the device answers, reads all that it says, and does to
//! it what faults call for. Set-up and the final reads are ordinary calls through a [`DeviceHandle`].

mod driver;
mod gateway;
mod output;
mod queue;
mod receipts;
mod terminal;
mod trade;

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow};
use serde_json::value::RawValue;
use serde_json::{Value, json};
use tokio::sync::{mpsc, oneshot};
use tokio_util::task::AbortOnDropHandle;

use crate::host::Venue;
use crate::machine::Blow;
use crate::timings::{DeviceTimings, ItemUnits};
use crate::workload::Cause;
use crate::world::{Catalog, DeviceIndex, ItemIndex};
use driver::Driver;
pub use gateway::CONNECTIONS_PER_GATEWAY;
pub use output::is_unavailable;
use output::{HeldBy, Rights, items_in};
pub use queue::Queues;
pub use terminal::Terminal;
pub use trade::{Noticeable, line_request};

const ORDERS_QUEUED_MAX: usize = 64;

/// What the rest of the lab asks of a device's task. Orders are carried out in turn.
pub enum Order {
    /// Send a request, and pass on its `ok` or why there was none.
    Call {
        request: Value,
        is_recorded: bool,
        reply: oneshot::Sender<Result<Box<RawValue>>>,
    },
    /// Say when the device is running and has answered every request, or why it has stopped.
    AwaitIdle(oneshot::Sender<Result<()>>),
    /// Sell these baskets at once, from the rights that it holds.
    SellBacklog(Vec<Vec<ItemIndex>>),
    /// Follow the schedule from now on.
    BeginTraffic,
    /// Note what it has used while traffic ran.
    EndTraffic,
    /// Note what it holds, because it is about to be cut off.
    Brace(Cause),
    Suffer(Blow),
}

/// A running device. Dropping this kills it.
pub struct DeviceHandle {
    pub index: DeviceIndex,
    pub name: String,
    orders: mpsc::Sender<Order>,
    task: AbortOnDropHandle<Result<DeviceTimings>>,
}

impl DeviceHandle {
    /// Enrols a device and starts it, and returns once it holds what it watches.
    pub async fn start(venue: Arc<Venue>, index: DeviceIndex) -> Result<Self> {
        let name = venue.world.fleet[index].name.clone();
        let (orders, inbox) = mpsc::channel(ORDERS_QUEUED_MAX);
        let task = AbortOnDropHandle::new(if venue.world.fleet[index].is_gateway() {
            tokio::spawn(gateway::drive(venue, index, inbox))
        } else {
            tokio::spawn(async move { Driver::new(venue, index)?.run(inbox).await })
        });
        let handle = Self { index, name: name.clone(), orders, task };
        match handle.idle().await {
            Ok(()) => Ok(handle),
            Err(error) => {
                Err(handle.finish().await.err().unwrap_or(error).context(format!("{name} did not start")))
            }
        }
    }

    /// Returns once it is running and has answered every request.
    pub async fn idle(&self) -> Result<()> {
        let (reply, idle) = oneshot::channel();
        self.order(Order::AwaitIdle(reply)).await;
        idle.await?
    }

    pub async fn order(&self, order: Order) {
        // If the task has failed, `finish` says why.
        let _ = self.orders.send(order).await;
    }

    /// Sends a request for the sake of the record, where its answer goes too.
    pub async fn ask(&self, request: Value) -> Result<()> {
        self.call(request, true).await.map(drop)
    }

    /// Sends a request for the lab's own purposes, and returns the `ok` of its answer.
    pub async fn call_unrecorded(&self, request: Value) -> Result<Value> {
        Ok(serde_json::from_str(self.call(request, false).await?.get())?)
    }

    /// What the servers have as unsold with each life of some devices of this one's site.
    pub async fn held_by(
        &self,
        names: &[&str],
        catalog: &Catalog,
    ) -> Result<Vec<BTreeMap<String, Vec<ItemUnits>>>> {
        let answer = self.call(json!({"op": "held_by", "devices": names}), false).await?;
        let HeldBy { devices } = serde_json::from_str(answer.get())?;
        let units = |life: Rights| (life.holder, items_in(&life.rights, catalog).collect());
        Ok(devices.into_iter().map(|lives| lives.into_iter().map(units).collect()).collect())
    }

    /// Sends a request, and returns the `ok` of its answer.
    pub async fn call(&self, request: Value, is_recorded: bool) -> Result<Box<RawValue>> {
        let op = request["op"].clone();
        let (reply, answer) = oneshot::channel();
        self.order(Order::Call { request, is_recorded, reply }).await;
        let answer = answer.await.unwrap_or_else(|_| Err(anyhow!("its process is not running")));
        answer.with_context(|| format!("{} failed on {}", op, self.name))
    }

    /// Kills it, and returns what was measured.
    pub async fn finish(self) -> Result<DeviceTimings> {
        drop(self.orders);
        self.task.await?.with_context(|| format!("while driving {}", self.name))
    }
}
