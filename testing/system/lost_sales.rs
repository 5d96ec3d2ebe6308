//! A restore loses some sales, and outboxes still have scans, refunds and upgrades of them.

use serde_json::{Value, json};

use crate::harness::*;
use crate::restoring::{back_up, restore};

fn party(item: &str, price: i64) -> Value {
    json!({ "item": item, "count": 2, "price": price, "admits": true, "unlimited": true })
}

fn scan(sold: &Value, place: usize) -> Value {
    json!({ "op": "scan", "code": sold["codes"][place - 1]["code"], "day": "fri" })
}

/// Returns the sale's id once `desk` shows it.
async fn sell_at_a_till_that_never_returns(cluster: &Cluster, desk: &mut Staff, id: &str) -> Value {
    let mut till = Staff::join(cluster, "till", north()).await;
    let sold = till.sell(id, &[party("pass", 100)]).await["sale"].take();
    till.sync().await;
    till.stop().await;
    desk.until(json!({ "op": "order", "sale": sold }), json!({})).await;
    sold
}

/// Four parties of two, all lost. One has come in in part, one is half refunded, and two are upgraded, of which the last
/// is then refunded.
struct Aftermath {
    cluster: Cluster,
    gate: Staff,
    sales: Vec<Value>,
}

impl Aftermath {
    async fn start() -> Self {
        let mut cluster = Cluster::start(3).await;
        let mut till = Staff::join(&cluster, "till", north()).await;
        let mut desk = Staff::join(&cluster, "desk", north()).await;
        let mut gate = Staff::join(&cluster, "gate", north()).await;
        back_up(&cluster).await;
        let mut sales = Vec::new();
        for id in ["a-scanned", "b-halved", "c-upgraded", "d-refunded"] {
            sales.push(
                till.ask(
                    json!({ "op": "sell", "sale": sale(id), "lines": [party("pass", 100)], "codes": true }),
                )
                .await,
            );
        }
        till.sync().await;
        till.stop().await;
        desk.until(json!({ "op": "ticket", "sale": sale("d-refunded") }), json!({})).await;
        desk.until(json!({ "op": "order", "sale": sale("d-refunded") }), json!({})).await;
        desk.ask(json!({ "op": "set_offline", "offline": true })).await;
        assert_has(&desk.ask(scan(&sales[0], 1)).await, json!({ "verdict": "admitted", "on_trust": false }));
        desk.ask(json!({ "op": "refund", "sale": sale("b-halved"), "places": [2] })).await;
        for id in ["c-upgraded", "d-refunded"] {
            desk.ask(json!({ "op": "upgrade", "sale": sale(id), "to": party("vip", 300) })).await;
        }
        desk.ask(json!({ "op": "refund", "sale": sale("d-refunded") })).await;

        restore(&mut cluster, 3, "old").await;
        desk.ask(json!({ "op": "set_offline", "offline": false })).await;
        desk.sync().await;
        gate.until(json!({ "op": "takings", "day": "fri", "site": "north" }), json!({ "total": 100 })).await;
        gate.sync().await;
        Self { cluster, gate, sales }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_gate_goes_by_what_is_left_and_no_alarm_blames_the_till() {
    let Aftermath { cluster, mut gate, sales } = Aftermath::start().await;
    let cases = [
        (0, 1, "duplicate"),
        (0, 2, "admitted"),
        (1, 1, "admitted"),
        (1, 2, "void"),
        (2, 1, "void"),
        (3, 1, "void"),
    ];
    for (party, place, verdict) in cases {
        assert_eq!(gate.ask(scan(&sales[party], place)).await["verdict"], verdict, "{party}, {place}");
    }
    assert_eq!(gate.ask(json!({ "op": "scan", "sale": sale("c-upgraded") })).await["verdict"], "admitted");

    eventually("the tickets without a sale", async || {
        let alarms = cluster.alarms().await;
        assert!(!alarms.to_lowercase().contains("revoke"), "{alarms}");
        alarms.contains("Ticket Without Sale: till")
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn what_is_left_is_never_an_ordinary_row_and_is_counted_and_raises_an_alarm() {
    let Aftermath { cluster, mut gate, .. } = Aftermath::start().await;
    let tickets = gate.ask(json!({ "op": "gate_list", "day": "fri" })).await["tickets"].take();
    let tickets = tickets.as_array().unwrap();
    assert!(tickets.len() == 4 && tickets.iter().all(|ticket| ticket["broken"].is_string()), "{tickets:?}");
    for op in ["order", "ticket"] {
        assert_eq!(gate.error(json!({ "op": op, "sale": sale("c-upgraded") })).await, "conflict");
    }

    eventually("the ledger to add up to the takings", async || {
        let text =
            output_of(&mut cluster.command("export", "north --cluster . --ledger - --format csv")).await;
        let records =
            Vec::from_iter(csv::Reader::from_reader(text.as_bytes()).into_records().map(Result::unwrap));
        assert!(records.iter().all(|record| record[11].contains("lost") && !record[1].is_empty()), "{text}");
        records.iter().map(|record| &record[1]).eq(["-100", "400", "400", "-600"])
    })
    .await;
    eventually("the alarm", async || cluster.alarms().await.contains("Lost Sale: desk. In 3 sales")).await;
}

/// A limit: the sale is on no disk, and the rows that rest on it were received.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn raw_rows_keep_the_endings_of_a_sale_that_was_given_up_and_invent_no_sale() {
    let Aftermath { cluster: _cluster, mut gate, .. } = Aftermath::start().await;
    let rows = gate.ask(json!({ "op": "read", "prefixes": [{ "prefix": "order/fri/main/" }] })).await;
    let keys =
        Vec::from_iter(rows["rows"].as_array().unwrap().iter().map(|row| row["key"].as_str().unwrap()));
    let ended = keys.iter().filter_map(|key| Some(key.split_once("end/")?.0));
    let lost = std::collections::BTreeSet::from_iter(ended.filter(|sale| !keys.contains(sale)));
    assert_eq!(lost.len(), 3, "{keys:?}");
}

#[tokio::test]
async fn an_upgrade_to_another_day_is_no_lost_sale() {
    let cluster = Cluster::start(3).await;
    let mut desk = Staff::join(&cluster, "desk", north()).await;
    desk.ask(json!({ "op": "watch_gate", "day": "sat" })).await;
    desk.sell("s", &[party("pass", 100)]).await;
    let to = json!({ "item": "vip", "count": 2, "price": 300, "days": ["sat"], "unlimited": true });
    desk.ask(json!({ "op": "upgrade", "sale": sale("s"), "to": to })).await;
    desk.ask(json!({ "op": "refund", "sale": sale("s"), "places": [1] })).await;
    let ticket = desk.ask(json!({ "op": "ticket", "sale": sale("s"), "day": "sat" })).await;
    assert_has(&ticket["ticket"], json!({ "listed": false, "lines": [{ "ended_places": [[1, 1]] }] }));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn events_and_the_list_of_another_day_say_which_upgrade_has_lost_its_sale() {
    let mut cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let mut desk = Staff::join_as(&cluster, "desk", north(), "supervisor").await;
    let mut office = Staff::join_as(&cluster, "office", north(), "supervisor").await;
    let mut gate = Staff::join_as(&cluster, "gate", north(), "gate").await;
    desk.ask(json!({ "op": "watch_orders", "day": "fri", "stall": "main", "events": false })).await;
    desk.sell("kept", &[party("pass", 100)]).await;
    desk.sync().await;
    back_up(&cluster).await;
    let lost = sell_at_a_till_that_never_returns(&cluster, &mut desk, "lost").await;
    desk.ask(json!({ "op": "set_offline", "offline": true })).await;
    let to = json!({ "item": "vip", "count": 2, "price": 300, "days": ["sat"], "unlimited": true });
    for id in ["kept", "lost"] {
        desk.ask(json!({ "op": "upgrade", "sale": sale(id), "to": to })).await;
    }
    restore(&mut cluster, 3, "old").await;
    office.sync().await;
    office.ask(json!({ "op": "watch_orders", "day": "fri", "stall": "main" })).await;
    desk.ask(json!({ "op": "set_offline", "offline": false })).await;
    desk.sync().await;

    // Its upgrade came after the other sale's.
    office.event(json!({ "event": "orders", "lost": [lost] })).await;
    assert_eq!(office.events_like(&json!({ "lost": [sale("kept")] })), 0);

    // The gate holds only Saturday's list, so it must be in touch with a server to tell.
    gate.ask(json!({ "op": "watch_gate", "day": "sat", "events": false })).await;
    eventually("Saturday's list to mark the lost sale", async || {
        let list = gate.ask(json!({ "op": "gate_list", "day": "sat" })).await;
        assert!(list["tickets"][0]["broken"].is_null(), "{list}");
        list["tickets"][1]["broken"].as_str().is_some_and(|reason| reason.contains("lost"))
    })
    .await;
    eventually("Saturday's events to mark it", async || {
        gate.ask(json!({ "op": "watch_gate", "day": "sat" })).await;
        gate.events_like(&json!({ "event": "gate", "lost": [lost] })) > 0
    })
    .await;
}

/// A limit too. The gate has the upgrade, and has lost touch before anybody looks.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_offline_gate_of_another_day_marks_an_upgrade_whose_sale_is_lost_once_it_is_online() {
    let mut cluster = Cluster::start(3).await;
    let mut desk = Staff::join(&cluster, "desk", north()).await;
    let mut gate = Staff::join_as(&cluster, "gate", north(), "member").await;
    back_up(&cluster).await;
    sell_at_a_till_that_never_returns(&cluster, &mut desk, "s").await;
    desk.ask(json!({ "op": "set_offline", "offline": true })).await;
    let to = json!({ "item": "vip", "count": 2, "price": 300, "days": ["sat"], "unlimited": true });
    desk.ask(json!({ "op": "upgrade", "sale": sale("s"), "to": to })).await;
    restore(&mut cluster, 3, "old").await;
    desk.ask(json!({ "op": "set_offline", "offline": false })).await;
    gate.ask(json!({ "op": "watch_gate", "day": "sat", "events": false })).await;
    gate.until(json!({ "op": "read", "prefixes": [{ "prefix": "gate/sat/" }] }), json!({ "rows": [{}, {}] }))
        .await;
    gate.ask(json!({ "op": "set_offline", "offline": true })).await;
    let list = gate.ask(json!({ "op": "gate_list", "day": "sat" })).await;
    assert_eq!(list["tickets"].as_array().unwrap().len(), 1, "{list}");
    gate.ask(json!({ "op": "set_offline", "offline": false })).await;
    eventually("the mark", async || {
        gate.ask(json!({ "op": "gate_list", "day": "sat" })).await["tickets"][0]["broken"].is_string()
    })
    .await;
}
