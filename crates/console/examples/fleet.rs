//! A large, idle fleet for the console to show: `seamline token … --count 18000 | fleet`.
//!
//! Each token is used by a device that has no database. It connects to a host of its home, and sends heartbeats.

use std::error::Error;
use std::sync::Arc;

use seamline_core::limits::DEVICE_HEARTBEAT_INTERVAL;
use seamline_core::protocol::{Hello, ToDevice, ToServer};
use seamline_core::{LifeId, Topology};
use seamline_link::{DeviceKey, Dialer, Enrolled, Token, enrol};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::interval;

const JOINING_MAX: usize = 128;

type Failure = Box<dyn Error + Send + Sync>;

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<(), Failure> {
    let (turns, mut devices) = (Arc::new(Semaphore::new(JOINING_MAX)), JoinSet::new());
    for (number, line) in std::io::stdin().lines().enumerate() {
        devices.spawn(idle(number, line?.parse()?, turns.clone()));
    }
    while let Some(ended) = devices.join_next().await {
        eprintln!("a device has left: {:?}", ended?);
    }
    Ok(())
}

async fn idle(number: usize, token: Token, turns: Arc<Semaphore>) -> Result<(), Failure> {
    let turn = turns.acquire().await?;
    let Enrolled { credentials, topology, .. } = enrol(&token, &DeviceKey::generate(), None).await?;
    let hosts = topology.hosts(token.identity().home);
    let (host, dialer) = (hosts[number % hosts.len()], Dialer::new(&credentials, None)?);
    let (mut sender, mut receiver) =
        dialer.connect::<ToServer, ToDevice>(host, &topology.servers[&host].address).await?;
    sender.send(&ToServer::Hello(hello(topology))).await?;
    drop(turn);
    let mut heartbeats = interval(DEVICE_HEARTBEAT_INTERVAL);
    loop {
        tokio::select! {
            _ = heartbeats.tick() => sender.send(&ToServer::Heartbeat).await?,
            message = receiver.receive() => drop(message?),
        }
    }
}

fn hello(Topology { incarnation, version, .. }: Topology) -> Hello {
    let (shapes, runs) = Default::default();
    Hello {
        shown: None,
        shapes,
        runs,
        late_runs: Vec::new(),
        run_ends: Vec::new(),
        life: LifeId(1),
        incarnation,
        topology_version: version,
    }
}
