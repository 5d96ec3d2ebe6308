//! The story of seat 14C.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use seamline_core::ServerId;
use serde_json::{Value, json};
use tokio::time::sleep;

use super::{Cast, Handheld};

const PRICE: i64 = 4500;
const CLEO: &str = "leeds/friday/main/cleo";
const DEV: &str = "leeds/friday/main/dev";
const RETRY_INTERVAL: Duration = Duration::from_millis(50);

pub async fn tell(cast: &mut Cast) -> Result<()> {
    println!(
        "Seamline: three servers, two tills, a gate and an office. Each is a real process with its own disk."
    );
    open(cast).await?;
    let server = go_offline(cast).await?;
    let group = try_one_seat_twice(cast).await?;
    reconnect(cast, server, &group).await?;
    refund_and_resell(cast).await?;
    admit(cast).await
}

async fn open(cast: &mut Cast) -> Result<()> {
    cast.scene("1. The box office opens").await;
    let row = json!([["14A", "14B", "14C", "14D"]]);
    cast.office.ask(json!({ "op": "create_items", "items": [{ "item": "arena", "seats": row }] })).await?;
    let stock = stock(&mut cast.office).await?;
    show("office", "puts row 14 on sale: 4 seats, all free", stock["free"] == 4, &stock)?;

    for till in [&mut cast.ada, &mut cast.ben] {
        till.ask(json!({ "op": "watch_orders", "day": "friday", "stall": "main" })).await?;
    }
    cast.gate.ask(json!({ "op": "watch_audit", "day": "friday", "stall": "main" })).await?;
    let hold = json!({ "op": "hold", "item": "arena", "seats": ["14C"] });
    let held = until(&mut cast.ada, hold, |answer| answer["reason"] != "unavailable").await?;
    show(
        "Ada's till",
        "takes the right to sell 14C, in case the network fails",
        held["outcome"] == "held",
        &held,
    )
}

/// Returns the server that Ada's till was using.
async fn go_offline(cast: &mut Cast) -> Result<ServerId> {
    cast.scene("2. The Wi-Fi fails").await;
    let mut status =
        until(&mut cast.ada, json!({ "op": "status" }), |status| !status["server"].is_null()).await?;
    cast.wifi.switch(false);
    for (name, till) in [("Ada's till", &mut cast.ada), ("Ben's till", &mut cast.ben)] {
        until(till, json!({ "op": "status" }), |status| status["server"].is_null()).await?;
        say(name, "is offline");
    }
    Ok(serde_json::from_value(status["server"].take())?)
}

/// Returns the group of the sale that is confirmed.
async fn try_one_seat_twice(cast: &mut Cast) -> Result<Value> {
    cast.scene("3. Cleo asks Ada for seat 14C. So does Dev, at Ben's till").await;
    let timed = async {
        let asked = Instant::now();
        cast.ada.ask(sell_14c(CLEO)).await.map(|answer| (answer, asked.elapsed()))
    };
    let ((mut sold, took), refused) = tokio::try_join!(timed, cast.ben.ask(sell_14c(DEV)))?;
    let confirmed =
        format!("CONFIRMED, in {:.1} ms and with no network: this is final", took.as_secs_f64() * 1e3);
    show(
        "Ada's till",
        &confirmed,
        sold["outcome"] == "confirmed" && sold["lines"][0]["seats"][0] == "14C",
        &sold,
    )?;
    show("Ben's till", "REFUSED: offline with no rights", refused["reason"] == "offline", &refused)?;
    let list = cast.gate.ask(json!({ "op": "audit", "day": "friday", "stall": "main" })).await?;
    show("gate", "knows nothing of it yet", list["sales"] == json!([]), &list)?;
    Ok(sold["group"].take())
}

async fn reconnect(cast: &mut Cast, server: ServerId, group: &Value) -> Result<()> {
    cast.scene("4. A server dies, and the Wi-Fi comes back").await;
    cast.kill_server(server).await?;
    say(&format!("server {server}"), "is killed. It was the one that Ada's till was using");
    cast.wifi.switch(true);
    let sequence = |group: &Value| group.as_str()?.rsplit(':').next()?.parse::<u64>().ok();
    cast.ada
        .event(|event| event["event"] == "received" && sequence(&event["group"]) >= sequence(group))
        .await?;
    let status =
        until(&mut cast.ada, json!({ "op": "status" }), |status| !status["server"].is_null()).await?;
    let moved = format!("finds server {} by itself; the sale is now safe on two servers", status["server"]);
    show("Ada's till", &moved, status["server"] != server.0, &status)?;

    let parts =
        cast.gate.event(|event| asked_as(&event["sales"][0]["sale"]) == Some(CLEO)).await?["sales"][0].take();
    show("gate", "shows the sale whole, all in one step:", is_valid(&parts) == Some(true), &parts)?;
    println!("{:19}order   {}", "", CLEO);
    println!("{:19}stock   seat 14C is taken", "");
    println!("{:19}ledger  £{}.{:02}", "", PRICE / 100, PRICE % 100);
    println!("{:19}gate    admit one, to 14C", "");
    Ok(())
}

async fn refund_and_resell(cast: &mut Cast) -> Result<()> {
    cast.scene("5. Cleo can't come after all, and Dev is still waiting").await;
    cast.ben.event(|event| asked_as(&event["sold"][0]) == Some(CLEO)).await?;
    let refund = cast.ben.ask(json!({ "op": "refund", "sale": CLEO })).await?;
    show("Ben's till", "refunds the ticket that Ada sold", refund["total"] == PRICE, &refund)?;
    // The seat is free only once the refund has reached its seam.
    let sold = until(&mut cast.ben, sell_14c(DEV), |answer| answer["outcome"] == "confirmed").await?;
    show("Ben's till", "sells 14C to Dev: CONFIRMED", sold["lines"][0]["seats"][0] == "14C", &sold)?;

    let has_resale = |event: &Value| sales(event).any(|parts| asked_as(&parts["sale"]) == Some(DEV));
    cast.gate.event(has_resale).await?;
    let mut shown = BTreeMap::new();
    for event in &cast.gate.events {
        for parts in sales(event) {
            shown.insert(
                asked_as(&parts["sale"]),
                is_valid(parts).with_context(|| format!("half a sale: {parts}"))?,
            );
        }
        ensure!(shown.values().filter(|is_valid| **is_valid).count() <= 1, "14C had two tickets at {event}");
    }
    let in_order = shown == BTreeMap::from([(Some(CLEO), false), (Some(DEV), true)]);
    show(
        "gate",
        "shows the refund, then the resale: 14C never had two tickets",
        in_order,
        &json!(cast.gate.events),
    )
}

async fn admit(cast: &mut Cast) -> Result<()> {
    cast.scene("6. The doors open").await;
    let scans = [
        (CLEO, "void", "turns Cleo's refunded ticket away"),
        (DEV, "admitted", "lets Dev in"),
        (DEV, "duplicate", "stops a copy of Dev's ticket"),
    ];
    for (sale, verdict, text) in scans {
        let scan = cast.gate.ask(json!({ "op": "scan", "sale": sale })).await?;
        show("gate", text, scan["verdict"] == verdict, &scan)?;
    }
    let stock = stock(&mut cast.office).await?;
    let adds_up = [("stock", 4), ("free", 3), ("held", 0), ("sold", 1)]
        .iter()
        .all(|(part, count)| stock[part] == *count);
    show("office", "counts 4 seats = 3 free + 0 held + 1 sold", adds_up, &stock)
}

fn sell_14c(sale: &str) -> Value {
    json!({ "op": "sell", "sale": sale, "lines": [{ "item": "arena", "seats": ["14C"], "price": PRICE }] })
}

async fn stock(office: &mut Handheld) -> Result<Value> {
    office.ask(json!({ "op": "sync" })).await?;
    Ok(office.ask(json!({ "op": "stock", "item": "arena" })).await?["items"][0].take())
}

/// A sale's name, without the stamp that its till added.
fn asked_as(sale: &Value) -> Option<&str> {
    sale.as_str()?.split('~').next()
}

fn sales(event: &Value) -> impl Iterator<Item = &Value> {
    event["sales"].as_array().into_iter().flatten()
}

/// Whether a sale of 14C is valid or refunded. None unless all four books agree.
fn is_valid(parts: &Value) -> Option<bool> {
    let ended = parts["order"]["lines"][0]["ended"].as_bool()?;
    let agrees = |book| {
        parts[book]["lines"][0]["seats"] == json!(["14C"]) && parts[book]["lines"][0]["ended"] == ended
    };
    let is_charged = parts["ledger"]["balance"] == if ended { 0 } else { PRICE };
    (is_charged && ["order", "stock", "gate"].into_iter().all(agrees)).then_some(!ended)
}

/// Repeats a request until its answer is as wanted.
async fn until(device: &mut Handheld, request: Value, is_wanted: impl Fn(&Value) -> bool) -> Result<Value> {
    loop {
        let answer = device.ask(request.clone()).await?;
        if is_wanted(&answer) {
            return Ok(answer);
        }
        sleep(RETRY_INTERVAL).await;
    }
}

/// Prints a line of the story, if it is true.
fn show(who: &str, what: &str, is_true: bool, evidence: &Value) -> Result<()> {
    ensure!(is_true, "expected \"{who} {what}\", but got {evidence}");
    say(who, what);
    Ok(())
}

fn say(who: &str, what: &str) {
    println!("   ✓ {who:11} {what}");
}
