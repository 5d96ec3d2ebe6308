//! Measures the library against a running cluster, and checks its answers as it goes.
//!
//! ```text
//! seamline up --dir demo &
//! cargo run --release -p seamline-device --example measure -- /tmp/devices \
//!     $(seamline token --cluster demo --home north --name measure --role operator --count 2)
//! ```
#![allow(clippy::disallowed_methods, reason = "a measurement reads the clock")]

use std::path::Path;
use std::time::{Duration, Instant};

use futures::{StreamExt, TryStreamExt, stream};
use seamline_device::{
    Basket, Commit, Device, Error, Expect, Forecast, Need, Options, Outcome, Shape, StockChange, Supply,
};

const ITEMS: usize = 100_000;
const SALES: u64 = 200_000;
const STOCK: u64 = 100_000_000;
const TAP_INTERVAL: Duration = Duration::from_millis(2);

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, directory, first, second] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("usage: measure DIRECTORY TOKEN TOKEN".into());
    };
    let loader =
        Device::open(Options::new(Path::new(directory).join("loader")).token(first.parse()?)).await?;
    let till = Device::open(Options::new(Path::new(directory).join("till")).token(second.parse()?)).await?;
    let home = loader.home();

    let started = Instant::now();
    let items =
        (0..ITEMS).map(|number| (format!("item-{number}"), StockChange::Create(Supply::Count(STOCK))));
    loader.change_stock_in_bulk(home, items, false, |_| {}).await?;
    println!("{ITEMS} items created in {:.1?}", started.elapsed());

    let started = Instant::now();
    stream::iter(0..SALES)
        .map(|_| sell(&loader, "gate"))
        .buffer_unordered(512)
        .try_for_each(async |_| Ok(()))
        .await?;
    let saved = started.elapsed();
    loader.sync().await?;
    println!("{SALES} pipelined sales: saved in {saved:.1?}, synced in {:.1?}", started.elapsed());

    till.prepare(&[Forecast { scope: home, item: "item-0".into(), expect: Expect::Units(50_000) }]).await?;
    let quiet = tap_until(&till, |taps| taps == 2000).await?;

    let started = Instant::now();
    till.watch(home, "gate/")?;
    let is_held = || till.read(|view| Ok::<_, Error>(view.holds(home, "gate/"))) == Ok(true);
    let busy = tap_until(&till, |_| is_held()).await?;
    let held = started.elapsed();
    let rows = till.live([Shape::new(home, "gate/")])?.next().await?.entries.len();
    println!("{rows} rows: held in {held:.1?}, delivered to a live query in {:.1?}", started.elapsed());
    assert_eq!(rows as u64, SALES);

    let sold = SALES + (quiet.len() + busy.len()) as u64;
    print_times("tap to confirmed, quiet", quiet);
    print_times("tap to confirmed, during that first sync", busy);

    for device in [&loader, &till] {
        device.end_shift().await?.received().await?;
    }
    let started = Instant::now();
    let reports = loader.stock_report(home, true).await?;
    println!("stock report in {:.1?}", started.elapsed());
    assert!(
        matches!(&reports[..], [report] if report.sold == sold && report.alarms.is_empty()),
        "{reports:?}"
    );
    Ok(())
}

/// A sale of four rows and about 600 bytes.
async fn sell(device: &Device, list: &str) -> Result<Commit, Error> {
    let home = device.home();
    let outcome = device.spend(Basket::new([Need::count(home, "item-0", 1)]), |tx, _| {
        let id = tx.dot();
        let rows = [("order", 250), ("stock", 40), ("ledger", 20), (list, 80)];
        rows.into_iter()
            .try_for_each(|(book, bytes)| tx.put_unrecorded(home, &format!("{book}/{id}"), vec![7; bytes]))
    });
    match outcome.await? {
        Outcome::Confirmed(commit) => Ok(commit),
        other => panic!("there is plenty of stock, yet: {other:?}"),
    }
}

/// Times each sale from when it was due, so that waiting for the device's thread counts too.
async fn tap_until(till: &Device, is_done: impl Fn(usize) -> bool) -> Result<Vec<Duration>, Error> {
    let mut times = Vec::new();
    while !is_done(times.len()) {
        let due = tokio::task::spawn_blocking(|| {
            std::thread::sleep(TAP_INTERVAL);
            Instant::now()
        });
        let due = due.await.expect("sleeping cannot fail");
        sell(till, "door").await?;
        times.push(due.elapsed());
    }
    Ok(times)
}

fn print_times(what: &str, mut times: Vec<Duration>) {
    times.sort();
    let at = |percent: usize| times[(times.len() - 1) * percent / 100];
    println!("{what}: p50 {:.1?}, p99 {:.1?}, max {:.1?} of {}", at(50), at(99), at(100), times.len());
}
