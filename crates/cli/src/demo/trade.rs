//! `seamline demo --keep`: after the story, a small festival that goes on trading, for the console to show.
//!
//! Six tills sell and refund seats and merchandise, and a gate scans their tickets. Ada and Ben are still on the Wi-Fi
//! that fails, so what they hold is stranded now and then. About one ticket in two hundred is shown twice.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use rand::seq::IndexedRandom;
use serde_json::{Value, json};
use tokio::sync::mpsc;
use tokio::time::sleep;

use super::{Cast, Handheld, SITE, Wifi};

const SEATED: &str = "big-top";
const ROW_SEATS: usize = 48;
const ROWS: &str = "ABCDEFGHJKLMNPQRSTUV";
const MERCHANDISE: [(&str, u64); 5] =
    [("camping", 900), ("day-pass", 5000), ("parking", 600), ("programme", 2500), ("t-shirt", 1200)];
const MORE_TILLS: [&str; 4] = ["cai", "dot", "eli", "fay"];
/// Past this, a till refunds its oldest sale for each new one, so that the festival never sells out.
const SALES_KEPT: usize = 130;
const SALE_INTERVAL_MS: std::ops::Range<u64> = 150..700;
const WIFI_SPELL: Duration = Duration::from_secs(25);
const QUEUE_AT_THE_GATE_MAX: usize = 64;

/// Puts the festival's stock on sale.
pub async fn open(cast: &mut Cast) -> Result<()> {
    let row = |row| (1..=ROW_SEATS).map(|seat| format!("{row}{seat}")).collect::<Vec<_>>();
    let mut items = vec![json!({ "item": SEATED, "seats": ROWS.chars().map(row).collect::<Vec<_>>() })];
    items.extend(MERCHANDISE.map(|(item, count)| json!({ "item": item, "count": count })));
    cast.office.ask(json!({ "op": "create_items", "items": items })).await?;
    cast.gate.ask(json!({ "op": "watch_gate", "day": "saturday" })).await.map(drop)
}

/// Trades until it is dropped, or a device fails.
pub async fn carry_on(cast: &mut Cast) -> Result<Infallible> {
    let enrol = |name| cast.troupe.enrol(name, "supervisor", None);
    let mut more = try_join_all(MORE_TILLS.map(enrol)).await?;
    let tills = [("ada", &mut cast.ada), ("ben", &mut cast.ben)].into_iter();
    let (tickets, queue) = mpsc::channel(QUEUE_AT_THE_GATE_MAX);
    let selling =
        tills.chain(MORE_TILLS.into_iter().zip(&mut more)).map(|(name, till)| sell(name, till, &tickets));
    let (_, never, _) =
        tokio::try_join!(try_join_all(selling), scan(&mut cast.gate, queue), flicker(&cast.wifi))?;
    Ok(never)
}

async fn sell(stall: &str, till: &mut Handheld, tickets: &mpsc::Sender<String>) -> Result<Infallible> {
    till.ask(json!({ "op": "watch_orders", "day": "saturday", "stall": stall })).await?;
    let stock_up = |(item, _)| json!({ "item": item, "per_hour": 25 });
    let items: Vec<_> = MERCHANDISE.into_iter().chain([(SEATED, 0)]).map(stock_up).collect();
    till.ask(json!({ "op": "prepare", "items": items, "hours": 1 })).await?;
    let mut sales = VecDeque::new();
    loop {
        sleep(Duration::from_millis(rand::random_range(SALE_INTERVAL_MS))).await;
        let sale = format!("{SITE}/saturday/{stall}/{:08x}", rand::random::<u32>());
        let tender = if rand::random_ratio(1, 4) { "cash" } else { "card" };
        let answer = till
            .answer(
                json!({ "op": "sell", "sale": sale, "lines": [line()], "cashier": stall, "tender": tender }),
            )
            .await?;
        if let Some(sale) = answer["ok"]["sale"].as_str() {
            if answer["ok"]["lines"][0]["admits"] == true {
                tickets.try_send(sale.to_owned()).ok();
            }
            sales.push_back(sale.to_owned());
        }
        if sales.len() > SALES_KEPT {
            // Ada's role may not refund, so she is told no.
            till.answer(
                json!({ "op": "refund", "sale": sales.pop_front(), "cashier": stall, "tender": tender }),
            )
            .await?;
        }
        till.events.clear();
    }
}

fn line() -> Value {
    let random = &mut rand::rng();
    let (item, _) = MERCHANDISE.choose(random).expect("there is merchandise");
    let row = ROWS.as_bytes().choose(random).map_or('A', |&row| row.into());
    let first = rand::random_range(1..ROW_SEATS);
    match rand::random_range(0..4) {
        0 => {
            json!({ "item": SEATED, "seats": [format!("{row}{first}"), format!("{row}{}", first + 1)], "price": 4500 })
        }
        1 => json!({ "item": SEATED, "count": 1, "price": 4500 }),
        _ => {
            json!({ "item": item, "count": rand::random_range(1..=4), "price": 1500, "admits": *item == "day-pass" })
        }
    }
}

async fn scan(gate: &mut Handheld, mut queue: mpsc::Receiver<String>) -> Result<Infallible> {
    loop {
        let sale = queue.recv().await;
        sleep(Duration::from_millis(100)).await;
        for _ in 0..1 + u8::from(rand::random_ratio(1, 200)) {
            gate.answer(json!({ "op": "scan", "sale": sale })).await?;
        }
        gate.events.clear();
    }
}

async fn flicker(wifi: &Wifi) -> Result<Infallible> {
    loop {
        for is_on in [true, false] {
            wifi.switch(is_on);
            sleep(WIFI_SPELL).await;
        }
    }
}
