//! How long it takes to find an order among a million.
//!
//! `cargo bench --workspace --bench search [-- ORDERS]`
//!
//! Tills fill three real servers, and a desk that watches the orders searches them. The status is 1 if a search takes 200 ms.
//! The last lines are for a device that watches nothing, which has no such bound.

#![allow(clippy::unwrap_used, clippy::disallowed_methods, reason = "it keeps time, and fails by panicking")]

#[allow(dead_code, unused_imports, reason = "the tests use the rest")]
#[path = "../system/harness/mod.rs"]
mod harness;

use std::process::ExitCode;
use std::time::{Duration, Instant};

use seamline_device::{Device, Need};
use seamline_tickets::{Books, Money, Offer, Sale, Search, Till};

use self::harness::*;

const SEARCH_TIME_MAX: Duration = Duration::from_millis(200);
const TILLS: u32 = 4;
const GROUP_SALES: u32 = 200;
const REPEATS: usize = 11;
const FIRST_NAMES: [&str; 7] = ["Ada", "Zoë", "Grace", "Alan", "José", "Mei", "Olga"];
const LAST_NAMES: [&str; 5] = ["Müller", "Hopper", "Okafor", "Nguyen", "Smith"];

fn sale(number: u32) -> Sale {
    let name = format!("north/day{}/main/{number}", number / 10_000).parse().unwrap();
    let (first, last) = (FIRST_NAMES[number as usize % 7], LAST_NAMES[number as usize % 5]);
    let customer = [("name", format!("{first} {last}")), ("email", format!("{last}.{number}@example.com"))];
    Sale {
        customer: customer.map(|(field, value)| (field.to_owned(), value)).into(),
        ..Sale::new(name, [Offer::new(Need::count(north(), "beer", 1), Money(5)).unlimited()])
    }
}

async fn sell(till: Device, groups: impl Iterator<Item = u32>) {
    for group in groups {
        let mut numbers = group * GROUP_SALES..(group + 1) * GROUP_SALES;
        let commit = till.transact(|transaction| {
            numbers
                .try_for_each(|number| sale(number).write(transaction, till.identity(), Vec::new()).map(drop))
        });
        commit.await.unwrap().received().await.unwrap();
    }
}

/// Prints a line, and returns the longest time.
async fn measure(till: &Till, text: &str, days: &[&str], repeats: usize) -> Duration {
    let search = Search {
        text: text.into(),
        days: days.iter().map(|day| day.parse().unwrap()).collect(),
        ..Search::default()
    };
    let (mut times, mut found) = (Vec::new(), 0);
    for _ in 0..repeats {
        let start = Instant::now();
        found = till.find_orders(&search).await.unwrap().orders.len();
        times.push(start.elapsed());
    }
    times.sort();
    let (median, longest) = (times[repeats / 2], times[repeats - 1]);
    println!("{text:28} {:8} {found:3} found, median {median:.1?}, longest {longest:.1?}", days.join(","));
    longest
}

#[tokio::main]
async fn main() -> ExitCode {
    let orders = std::env::args().find_map(|word| word.parse().ok()).unwrap_or(1_000_000);
    let cluster = Cluster::start(3).await;
    let open = async |name: &str| cluster.bare_device(name, cluster.token(name, north()).await).await;
    let (books, desk) = (Books { site: north(), day: None }, open("desk").await);
    desk.watch(north(), &books.orders().prefix).unwrap();
    let mut sellers = Vec::new();
    for till in 0..TILLS {
        let groups = (till..orders / GROUP_SALES).step_by(TILLS as usize);
        sellers.push(tokio::spawn(sell(open(&format!("till{till}")).await, groups)));
    }
    futures::future::try_join_all(sellers).await.unwrap();
    desk.sync().await.unwrap();

    let (desk, start) = (Till::new(desk), Instant::now());
    desk.index_orders(&books).await.unwrap();
    println!("Indexing {orders} orders, once for each start: {:.1?}", start.elapsed());
    let last = format!(".{}@", orders - 1);
    let mut longest = Duration::ZERO;
    for (text, days) in [
        (last.as_str(), &[][..]),
        ("zoe mull", &[]),
        ("nobody", &[]),
        ("ada grace", &[]),
        ("example.com nobody", &[]),
        ("a e m x p l c o @ . zoe ada", &[]),
        ("example", &["day99"]),
    ] {
        longest = longest.max(measure(&desk, text, days, REPEATS).await);
    }
    println!("Without watching:");
    let stranger = Till::new(open("stranger").await);
    measure(&stranger, "nobody", &["day0"], 1).await;
    measure(&stranger, "nobody", &[], 1).await;
    ExitCode::from(u8::from(longest >= SEARCH_TIME_MAX))
}
