//! A till is killed at random, and its files are then damaged at random. It is this program, run again as [`the_till`].
//!
//! A memo is there just if its group is, an index finds what a scan does, no saved sale goes in silence, and no unit is
//! sold twice. `BATTERED_ROUNDS` makes it longer.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;
use std::{env, fs};

use rand::seq::IndexedRandom;
use rand::{random, random_bool, random_range};
use seamline_core::Shape;
use seamline_device::{Basket, Device, Entry, Error, Need, Options, Outcome, StorageError, View};
use serde::{Deserialize, Serialize};
use serde_json::json;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Command;
use tokio::time::sleep;

use crate::harness::*;

const PAGE_BYTES: usize = 4096;

/// What the till tells, a line each.
#[derive(Debug, Serialize, Deserialize)]
enum Word {
    Damaged,
    Opened { orders: BTreeSet<String>, memos: BTreeSet<String> },
    Sold { order: String, unit: u64 },
    Received(String),
    Wrong(String),
}

fn say(word: Word) {
    println!("\n{}", json!(word));
}

/// The names of a till's orders, and of its memos.
fn books(view: &View<'_>, prefix: &str) -> Result<[BTreeSet<String>; 2], Error> {
    let orders = view.scan(north(), prefix)?.into_iter().map(|entry| entry.key);
    Ok([orders.collect(), view.memos(prefix, usize::MAX)?.into_iter().map(|(name, _)| name).collect()])
}

fn colours_of(entry: &Entry) -> Vec<String> {
    entry.values().map(|value| value[0].to_string()).collect()
}

/// Changes some of the rows that are indexed. A few are large, so that the journal is often filed.
async fn repaint(device: &Device, bytes_max: usize) -> Result<(), Error> {
    let painting = device.transact(|tx| {
        (0..3).try_for_each(|_| {
            let key = format!("locker/{}", random_range(0..60));
            let mut value = vec![0; if random_bool(0.2) { bytes_max } else { 8 }];
            rand::fill(&mut value[..]);
            value[0] %= 4;
            if random_bool(0.3) { tx.remove(north(), &key) } else { tx.put(north(), &key, value) }
        })
    });
    painting.await.map(drop)
}

async fn sell(till: &Device, prefix: &str) -> Result<(), Error> {
    for number in 0.. {
        let order = format!("{prefix}{number}");
        let basket = Basket::new([Need::count(north(), "cap", 1)]);
        let outcome = till.spend(basket, |tx, spends| {
            let unit = spends.iter().flatten().flat_map(|spend| spend.units.iter()).next().unwrap();
            tx.memo(&order);
            tx.put(north(), &order, unit.to_string()).map(|()| unit)
        });
        if let Outcome::Confirmed(commit) = outcome.await? {
            say(Word::Sold { order: order.clone(), unit: commit.value });
            let receipt = commit.received();
            tokio::spawn(async move { receipt.await.map(|()| say(Word::Received(order))) });
        }
        sleep(Duration::from_millis(2)).await;
    }
    Ok(())
}

async fn work(options: Options, run: &str) -> Result<(), Error> {
    let is_offline = options.is_offline;
    let till = Device::open(Options { is_offline: true, ..options }).await?;
    let prefix = format!("order/{}/", till.identity().name);
    if !till.read(|view| Ok::<_, Error>(view.holds(north(), "")))? {
        till.set_offline(false)?;
        till.watch(north(), "")?;
        till.sync().await?;
        till.hold(Need::count(north(), "cap", 1000), Duration::from_secs(5)).await?.ok();
    }
    let [orders, memos] = till.read(|view| books(view, &prefix))?;
    say(Word::Opened { orders, memos });
    till.set_offline(is_offline)?;

    let (prefix, index) =
        (format!("{prefix}{run}/"), till.index(Shape::new(north(), "locker/"), colours_of)?);
    let look = async || -> Result<(), Error> {
        loop {
            let colour = random_range(0..4).to_string();
            let comparing = index.read(|lookup| {
                let mut scanned = lookup.view.scan(north(), "locker/")?;
                scanned.retain(|entry| colours_of(entry).contains(&colour));
                let [orders, memos] = books(&lookup.view, &prefix)?;
                Ok::<_, Error>((lookup.find(&colour)? == scanned, orders == memos))
            });
            match comparing.await? {
                (false, _) => say(Word::Wrong("an index differs from a scan".into())),
                (_, false) => say(Word::Wrong("a view has a memo or its group alone".into())),
                _ => sleep(Duration::from_millis(3)).await,
            }
        }
    };
    let paint = async || -> Result<(), Error> {
        loop {
            repaint(&till, 60_000).await?;
            sleep(Duration::from_millis(2)).await;
        }
    };
    let stock_up =
        async || till.hold(Need::count(north(), "cap", 1000), Duration::from_secs(1)).await.map(drop);
    tokio::try_join!(sell(&till, &prefix), look(), paint(), stock_up()).map(drop)
}

/// No test by itself.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_till() {
    let (Ok(directory), Ok(run)) = (env::var("BATTERED_TILL"), env::var("BATTERED_RUN")) else { return };
    match work(Options { is_offline: random_bool(0.6), ..Options::new(directory) }, &run).await {
        Err(Error::Storage(StorageError::Damaged(_))) => say(Word::Damaged),
        // Damage that is found in the background.
        Err(Error::Stopped(reason)) if reason.contains("damaged") => say(Word::Damaged),
        other => say(Word::Wrong(format!("{other:?}"))),
    }
}

/// Runs the till, and kills it a while after it has opened, or else at any moment.
async fn run_till(directory: &Path, run: usize, must_open: bool) -> Vec<Word> {
    let mut command = Command::new(env::current_exe().unwrap());
    command.args(["--exact", "battered::the_till", "--nocapture"]).stdout(Stdio::piped()).kill_on_drop(true);
    let mut till =
        command.env("BATTERED_TILL", directory).env("BATTERED_RUN", run.to_string()).spawn().unwrap();
    let (mut lines, mut words) = (BufReader::new(till.stdout.take().unwrap()).lines(), Vec::new());
    while must_open && words.is_empty() {
        let line =
            in_time("the till to open", lines.next_line()).await.unwrap().expect("the till has crashed");
        words.extend(serde_json::from_str(&line));
    }
    sleep(Duration::from_millis(random_range(0..if must_open { 400 } else { 60 }))).await;
    till.kill().await.unwrap();
    while let Some(line) = lines.next_line().await.unwrap() {
        words.extend(serde_json::from_str(&line));
    }
    words
}

/// Says what it did.
fn damage(directory: &Path) -> String {
    let names =
        ["device.db", "device.db", "device.db-wal", "device.journal-0", "device.journal-1", "device.saved"];
    let name = names.choose(&mut rand::rng()).unwrap();
    let path = directory.join(name);
    let Some(mut bytes) = fs::read(&path).ok().filter(|bytes| !bytes.is_empty()) else {
        return "nothing".into();
    };
    // What matters most is near a file's start.
    let at = (random::<f64>().powi(3) * bytes.len() as f64) as usize;
    let page = at - at % PAGE_BYTES..bytes.len().min(at - at % PAGE_BYTES + PAGE_BYTES);
    let how = *["flip", "flip", "flip", "zero", "zero", "garble", "cut", "delete"]
        .choose(&mut rand::rng())
        .unwrap();
    match how {
        "flip" => bytes[at] ^= 1 << random_range(0..8),
        "zero" => bytes[page].fill(0),
        "garble" => rand::fill(&mut bytes[page]),
        _ => bytes.truncate(at),
    }
    if how == "delete" { fs::remove_file(path) } else { fs::write(path, bytes) }.unwrap();
    format!("{how} {name} at {at}")
}

/// What is known of one till.
#[derive(Default)]
struct Past {
    /// The orders that it must have.
    kept: BTreeSet<String>,
    /// Those that damage has parted from their memos.
    parted: BTreeSet<String>,
    /// What has been done to its files since the last salvage that is accounted for.
    harms: Vec<String>,
    is_just_salvaged: bool,
}

impl Past {
    fn check(&mut self, orders: BTreeSet<String>, memos: &BTreeSet<String>, received: &BTreeSet<String>) {
        let (lost, alone) = (&self.kept - &orders, &orders ^ memos);
        if std::mem::take(&mut self.is_just_salvaged) {
            println!("lost {} after {:?}", lost.len(), std::mem::take(&mut self.harms));
            assert!(lost.is_disjoint(received), "a sale with a receipt is gone");
            self.parted.clone_from(&alone);
        } else {
            assert!(lost.is_empty(), "gone in silence after {:?}: {lost:?}", self.harms);
        }
        assert_eq!(&alone - &self.parted, BTreeSet::new(), "a memo or its group is alone");
        self.kept = orders;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn kills_and_damage_lose_no_sale_in_silence_and_sell_no_unit_twice() {
    // So that a till catches up in stages.
    let cluster = Cluster::start_tuned(3, "page_bytes = 4096").await;
    let mut office = Staff::join(&cluster, "office", north()).await;
    let items = json!([{ "item": "cap", "count": 10_000_000 }]);
    office.until(json!({ "op": "create_items", "items": items }), json!({})).await;
    let painter = cluster.device("painter", north()).await;
    let painting = tokio::spawn({
        let painter = painter.clone();
        async move {
            while repaint(&painter, 2000).await.is_ok() {
                sleep(Duration::from_millis(10)).await;
            }
        }
    });

    let rounds = env::var("BATTERED_ROUNDS").map_or(30, |rounds| rounds.parse().unwrap());
    let (mut sold, mut received) = (BTreeMap::new(), BTreeSet::new());
    let mut till = None;
    for run in 0..rounds {
        if till.is_none() {
            let name = format!("till-{run}");
            let options = Options::new(cluster.path(&name)).token(cluster.token(&name, north()).await);
            Device::open(options).await.unwrap().close().await;
            till = Some((cluster.path(&name), Past::default()));
        }
        let (directory, past) = till.as_mut().unwrap();
        let (mut has_opened, mut is_damaged) = (false, false);
        for word in run_till(directory, run, random_bool(0.85)).await {
            match word {
                Word::Damaged => is_damaged = true,
                Word::Opened { orders, memos } => {
                    past.check(orders, &memos, &received);
                    has_opened = true;
                }
                Word::Sold { order, unit } => {
                    assert_eq!(sold.insert(unit, order.clone()), None, "{order} has a unit that was sold");
                    past.kept.insert(order);
                }
                Word::Received(order) => drop(received.insert(order)),
                Word::Wrong(what) => panic!("{what}, after {:?}", past.harms),
            }
        }
        if is_damaged {
            past.is_just_salvaged = true;
            let salvage = Device::salvage(&Options::new(&directory)).await.unwrap();
            fs::remove_dir_all(salvage.expect("it was damaged").damaged_files).unwrap();
        } else if has_opened && random_bool(0.6) {
            past.harms.push(damage(directory));
        }
    }

    painting.abort();
    let orders = || painter.read(|view| view.scan(north(), "order/")).unwrap();
    let has_all = async || received.is_subset(&orders().into_iter().map(|entry| entry.key).collect());
    eventually("every sale with a receipt", has_all).await;
    let orders = orders();
    let units = BTreeSet::from_iter(orders.iter().flat_map(Entry::values));
    assert_eq!(units.len(), orders.len(), "two orders have one unit");
    assert_eq!(cluster.report(1).await.unwrap().status.counters.double_spends, 0);
    println!("{} sales, {} with a receipt", sold.len(), received.len());
}
