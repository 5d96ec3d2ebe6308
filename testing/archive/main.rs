//! What archiving a day of a million sales takes, what it frees, and what a live till notices.
//!
//! `cargo bench --workspace --bench archive [-- SALES]`
//!
//! The sales have no stock limit, so they leave no rights or loans, which archiving would keep.

#![allow(clippy::unwrap_used, clippy::disallowed_methods, reason = "it keeps time, and fails by panicking")]

#[allow(dead_code, unused_imports, reason = "the tests use the rest")]
#[path = "../system/harness/mod.rs"]
mod harness;

use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use futures::future::join_all;
use seamline_device::{Device, Need};
use seamline_tickets::{Money, Name, Offer, Sale, Takings};
use tokio::time::sleep;

use self::harness::*;

const TILLS: u32 = 8;
const GROUP_SALES: u32 = 100;
const LIVE_INTERVAL: Duration = Duration::from_millis(20);
const CALM_TIME: Duration = Duration::from_secs(20);

fn sale(day: &str, number: u32) -> Sale {
    let name = format!("north/{day}/stall{}/{number}", number / GROUP_SALES % TILLS).parse().unwrap();
    Sale {
        customer: [("email".to_owned(), format!("{}@example.com", Name::random()))].into(),
        ..Sale::new(name, [Offer::new(Need::count(north(), "beer", 1), Money(5)).unlimited()])
    }
}

async fn sell(till: &Device, day: &str, mut numbers: impl Iterator<Item = u32>) {
    let commit = till.transact(|transaction| {
        numbers.try_for_each(|number| {
            sale(day, number).write(transaction, till.identity(), Vec::new()).map(drop)
        })
    });
    commit.await.unwrap().received().await.unwrap();
}

/// Sells for another day until some work is done, and prints how long the receipts took.
async fn trade_during(till: &Device, what: &str, work: impl Future<Output = ()>) {
    let (mut times, began_at) = (Vec::new(), Instant::now());
    let trade = async {
        loop {
            let tapped_at = Instant::now();
            sell(till, "sat", [rand::random()].into_iter()).await;
            times.push(tapped_at.elapsed());
            sleep(LIVE_INTERVAL).await;
        }
    };
    tokio::select! { () = trade => {}, () = work => {} }
    times.sort();
    let [p50, p99, worst] = [50, 99, 100].map(|percent| times[(times.len() - 1) * percent / 100]);
    println!(
        "{what}: {:.0?}. Tap to receipt: p50 {p50:.1?}, p99 {p99:.1?}, worst {worst:.1?}",
        began_at.elapsed()
    );
}

async fn archive(cluster: &Cluster) {
    let arguments = "fri.archive --cluster . --site north --day fri --past fri";
    let (mut process, mut peak) = (cluster.command("archive", arguments).spawn().unwrap(), None);
    while let Some(id) = process.try_wait().unwrap().is_none().then(|| process.id()).flatten() {
        let status = fs::read_to_string(format!("/proc/{id}/status")).unwrap();
        peak = status.lines().find_map(|line| Some(line.strip_prefix("VmHWM:")?.trim().to_owned())).or(peak);
        sleep(LIVE_INTERVAL).await;
    }
    assert!(process.wait().await.unwrap().success());
    println!("The command's memory peaked at {}.", peak.unwrap());
}

fn bytes_in(path: &Path) -> u64 {
    match fs::read_dir(path) {
        Ok(children) => children.flatten().map(|child| bytes_in(&child.path())).sum(),
        Err(_) => path.metadata().map_or(0, |file| file.len()),
    }
}

fn print_sizes(cluster: &Cluster) {
    for name in ["data-1/state", "data-1/lanes", "gate", "fri.archive"] {
        println!("{:>8} kB  {name}", bytes_in(&cluster.path(name)) / 1000);
    }
}

#[tokio::main]
async fn main() {
    let sales: u32 = std::env::args().find_map(|argument| argument.parse().ok()).unwrap_or(1_000_000);
    let cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let gate = cluster.bare_device("gate", cluster.token_as("gate", north(), "gate").await).await;
    gate.watch(north(), "gate/fri/").unwrap();
    let mut tills = Vec::new();
    for name in (0..TILLS).map(|number| format!("till{number}")) {
        tills.push(cluster.bare_device(&name, cluster.token_as(&name, north(), "supervisor").await).await);
    }
    let fill = async |(till, first): (&Device, u32)| {
        for group in (first..sales / GROUP_SALES).step_by(TILLS as usize) {
            sell(till, "fri", group * GROUP_SALES..(group + 1) * GROUP_SALES).await;
        }
    };
    join_all(tills.iter().zip(0..).map(fill)).await;
    tills[0].sync_with_every_host().await.unwrap();
    let takings = async || Takings::of_site(&tills[0], north(), "fri".parse().unwrap()).await.unwrap();
    let before = takings().await;

    trade_during(&tills[1], "Calm", sleep(CALM_TIME)).await;
    print_sizes(&cluster);
    trade_during(&tills[1], "Archiving", archive(&cluster)).await;
    let rewrites = || cluster.log(1).matches("have left the state's files").count();
    let (earlier, ended_at) = (rewrites(), Instant::now());
    let rewriting = async {
        // The last removals reach the files only at the next checkpoint, and may need one more rewrite.
        while rewrites() == earlier || ended_at.elapsed() < 3 * CALM_TIME {
            sleep(LIVE_INTERVAL).await;
        }
    };
    trade_during(&tills[1], "Rewriting the files", rewriting).await;
    print_sizes(&cluster);
    assert_eq!(takings().await, before);
}
