//! How long an honest sale waits while one device sends the worst message of each kind, as fast as it is let.
//!
//! `cargo bench --workspace --bench hostile [-- PART_OF_A_NAME]`
//!
//! It starts three real servers and fills them with the largest rows. The till shares its server with the attacker, and
//! the gate is on another. On a busy machine the waits are mostly the machine's, so compare them with the first line,
//! and go by the processor time of the longest turn. The status is 1 if a wait or a turn passes 100 ms.

#![allow(clippy::unwrap_used, clippy::disallowed_methods, reason = "it keeps time, and fails by panicking")]

mod attacks;
#[allow(dead_code, unused_imports, reason = "the tests use the rest")]
#[path = "../system/harness/mod.rs"]
mod harness;

use std::process::ExitCode;
use std::sync::Arc;
use std::time::{Duration, Instant};

use seamline_device::Device;
use tokio::time::{sleep, timeout};

use self::attacks::{ATTACKS, Rows, Thief};
use self::harness::*;

const ATTACK_TIME: Duration = Duration::from_secs(3);
/// After it, the servers have merged what was sent, and no longer report its turns.
const AFTERMATH: Duration = Duration::from_millis(2500);
const SALE_INTERVAL: Duration = Duration::from_millis(10);
const WAIT_MAX: Duration = Duration::from_millis(100);

#[tokio::main]
async fn main() -> ExitCode {
    let filter = std::env::args().skip(1).find(|argument| !argument.starts_with('-')).unwrap_or_default();
    let cluster = Cluster::start(3).await;
    let (till, gate) = (open(&cluster, "till", 1).await, open(&cluster, "gate", 2).await);
    stock_up(&till, north()).await;
    hold_shirts(&till, north(), 100_000).await;
    let rows = Rows::fill(&cluster, &till).await;
    let honest = Arc::new((till, gate));
    sleep(AFTERMATH).await;

    println!("{:<58} {:>5} {:>6} {:>22} {:>9}", "", "", "", "tap to gate, ms", "turn, ms");
    println!(
        "{:<58} {:>5} {:>6} {:>11} {:>10} {:>9}",
        "attack", "sent", "sales", "median", "longest", "of CPU"
    );
    let mut is_sound = true;
    for attack in ATTACKS.iter().filter(|attack| attack.name.contains(&filter)) {
        let thief = match attack.thief {
            Thief::New(role) => &RawDevice::join_as(&cluster, north(), role).await,
            Thief::Ready(device) => device(&rows),
        };
        let (mut sent, mut turn) = (0, Duration::ZERO);
        // On a thread of its own, so that it does not wait while the attacker's messages are made.
        let selling = tokio::spawn(sell(honest.clone(), Instant::now() + ATTACK_TIME + AFTERMATH));
        let attacking = async {
            timeout(ATTACK_TIME, attack.run(thief, &rows, &cluster, &mut sent)).await.ok();
            sleep(AFTERMATH).await;
        };
        tokio::select! {
            () = attacking => {}
            () = watch_turns(&cluster, &mut turn) => {}
        }
        let mut waits = selling.await.unwrap();
        waits.sort();
        let ms = |time: Duration| time.as_secs_f64() * 1e3;
        let (sales, median, longest) = (waits.len(), waits[waits.len() / 2], waits[waits.len() - 1]);
        let figures = format!("{:>11.0} {:>10.0} {:>9.1}", ms(median), ms(longest), ms(turn));
        println!("{:<58} {sent:>5} {sales:>6} {figures}", attack.name);
        is_sound &= turn.max(longest) <= WAIT_MAX;
    }
    if is_sound { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

async fn open(cluster: &Cluster, name: &str, server: u16) -> Device {
    let device = cluster.device_as(name, north(), "operator").await;
    cluster.move_to(&device, server).await;
    device.watch(north(), "sold").unwrap();
    device.held(north(), "sold").await.unwrap();
    device
}

async fn sell(honest: Arc<(Device, Device)>, until: Instant) -> Vec<Duration> {
    let ((till, gate), mut waits) = (&*honest, Vec::new());
    while Instant::now() < until {
        let (tapped_at, sold) = (Instant::now(), count(till, north(), "sold"));
        sell_held_shirt(till, north()).await;
        while count(gate, north(), "sold") <= sold {
            sleep(Duration::from_millis(1)).await;
        }
        waits.push(tapped_at.elapsed());
        sleep(SALE_INTERVAL).await;
    }
    waits
}

async fn watch_turns(cluster: &Cluster, longest: &mut Duration) {
    loop {
        for server in 1..=3 {
            let report = cluster.report(server).await.unwrap();
            *longest = Duration::from_micros(report.longest_turn_cpu_us).max(*longest);
        }
        sleep(Duration::from_millis(300)).await;
    }
}
