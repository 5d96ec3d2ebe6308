//! A tampered till writes tickets that no unit stands behind, and the audit of the books names it.

use seamline_core::rights::{ClaimId, Grant, Right};
use seamline_core::{Edit, Op, Units, codec};
use seamline_device::{Basket, Device, Need, Outcome, Spend, Transaction};
use seamline_tickets::{Answer, Error, Money, Offer, Sale, Till};
use serde_json::json;

use crate::harness::*;
use crate::restoring::{back_up, restore, unaccepted_alarms};

/// An honest operator who has sold seat 1A as `real`.
struct Festival {
    office: Staff,
    real: Spend,
    cluster: Cluster,
}

impl Festival {
    async fn start() -> Self {
        let cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
        let office = Staff::open_shop_with(&cluster, "office", north(), false).await;
        let real = sell(&cluster.device_as("honest", north(), "till").await, "real", "1A").await;
        Self { office, real, cluster }
    }

    async fn till(&self, name: &str) -> Device {
        self.cluster.device_as(name, north(), "till").await
    }

    /// Waits until just these devices are named, each for its fault.
    async fn assert_named(&self, expected: &[(&str, &str)]) {
        eventually(&format!("alarms for {expected:?}"), async || {
            let shown = unaccepted_alarms(&self.cluster).await;
            println!("{shown}");
            let is_named = |(device, fault): &(&str, &str)| {
                let start = format!("Ticket Without Stock: {device}.");
                shown.lines().any(|line| line.contains(&start) && line.contains(fault))
            };
            shown.starts_with(&format!("Alarms: {}\n", expected.len())) && expected.iter().all(is_named)
        })
        .await;
    }
}

pub fn seat_sale(id: &str, seat: &str) -> Sale {
    Sale::new(sale(id).parse().unwrap(), [Offer::new(Need::seats(north(), "arena", [seat]), Money(100))])
}

pub async fn sell(till: &Device, id: &str, seat: &str) -> Spend {
    let mut sold = None;
    eventually("a sale", async || {
        let answer = Till::new(till.clone()).sell(seat_sale(id, seat)).await.unwrap();
        if let Answer::Confirmed(receipt) = answer {
            sold = Some(receipt.sold[0].detail.spends[0].clone());
        }
        sold.is_some()
    })
    .await;
    until_received(till).await;
    sold.unwrap()
}

async fn until_received(till: &Device) {
    in_time("a sync", till.sync()).await.unwrap();
}

/// Writes a sale in all four books, and spends nothing.
pub async fn forge(till: &Device, id: &str, spend: Spend) {
    let write = till.transact(|tx| seat_sale(id, "1A").write(tx, till.identity(), vec![vec![spend]]));
    in_time("a receipt", write.await.unwrap().received()).await.unwrap();
}

/// Claims a seat and keeps it. Returns what a sale of it would spend.
async fn held(till: &Device, reader: &Device, seat: &str) -> Spend {
    let hold = async || till.hold(Need::seats(north(), "arena", [seat]), PATIENCE).await.unwrap().is_ok();
    eventually("a seat to hold", hold).await;
    let mut right = None;
    eventually("its right", async || {
        let prefix = Right::prefix_of_device(till.identity().device);
        let rows = reader.fetch(north(), &[], &[&prefix]).await.unwrap().entries;
        right = rows.iter().find_map(|entry| Right::from_row(&entry.row));
        right.is_some()
    })
    .await;
    let (Right { grant, units, .. }, _) = right.unwrap();
    Spend { grant, units, seats: vec![seat.to_owned()] }
}

#[tokio::test]
async fn a_copied_order_is_named_before_and_after_a_supervisor_refunds_it() {
    let mut festival = Festival::start().await;
    forge(&festival.till("thief").await, "copy", festival.real.clone()).await;
    festival.assert_named(&[("thief", "another device's units")]).await;

    festival.office.until(json!({ "op": "refund", "sale": sale("copy") }), json!({ "total": 100 })).await;
    festival.office.sell("resold", &[line("1A", 100)]).await;
    festival.assert_named(&[("thief", "another device's units"), ("honest", "refunding a copy")]).await;
}

#[tokio::test]
async fn each_way_to_write_an_order_without_a_unit_of_its_own_is_named() {
    let festival = Festival::start().await;
    let reader = festival.cluster.operator("reader", north()).await;

    let repeater = festival.till("repeater").await;
    forge(&repeater, "again", sell(&repeater, "once", "1B").await).await;

    let keeper = festival.till("keeper").await;
    forge(&keeper, "kept", held(&keeper, &reader, "1C").await).await;

    // It spends one seat, and writes the label of another.
    let relabeller = festival.till("relabeller").await;
    let spend = held(&relabeller, &reader, "1D").await;
    let basket = Basket::new([Need::seats(north(), "arena", ["1D"])]);
    let relabelled = vec![vec![Spend { seats: vec!["1A".into()], ..spend }]];
    let write =
        |tx: &mut Transaction<'_>, _| seat_sale("label", "1A").write(tx, relabeller.identity(), relabelled);
    assert!(matches!(relabeller.spend(basket, write).await.unwrap(), Outcome::Confirmed(_)));

    // Keys and scopes that cannot exist must not stop the audit.
    let inventor = festival.till("inventor").await;
    let mut invented = held(&inventor, &reader, "2A").await;
    invented.grant.number += 1;
    forge(&inventor, "number", invented.clone()).await;
    invented.grant.lender = "nowhere".parse().unwrap();
    invented.grant.item = "x".repeat(10_000);
    forge(&inventor, "scope", invented).await;

    let unaware = festival.till("careless").await;
    disconnect(&unaware).await;
    let careless = Till::new(unaware.clone());
    for (id, scope, item) in [("beer", north(), "beer"), ("shirt", tour(), "shirt")] {
        let offer = Offer::new(Need::count(scope, item, 1), Money(5)).unlimited();
        let answer = careless.sell(Sale::new(sale(id).parse().unwrap(), [offer])).await.unwrap();
        assert!(matches!(answer, Answer::Confirmed(_)));
    }
    unaware.set_offline(false).unwrap();
    let expected = [
        ("repeater", "in another of its orders"),
        ("keeper", "never spent"),
        ("relabeller", "never spent"),
        ("inventor", "In 2 sales"),
        ("careless", "In 1 sale, such as north/fri/main/shirt~"),
    ];
    festival.assert_named(&expected).await;
}

#[tokio::test]
async fn an_entry_in_a_gate_list_that_no_order_backs_is_named() {
    let festival = Festival::start().await;
    let reader = festival.cluster.operator("reader", north()).await;
    let read = async |prefix: &str| {
        let mut entries = Vec::new();
        eventually("a row", async || {
            entries = reader.fetch(north(), &[], &[prefix]).await.unwrap().entries;
            !entries.is_empty()
        })
        .await;
        entries.swap_remove(0)
    };
    let put = async |till: &Device, scope, key: String, value: Vec<u8>| {
        receipt(&till.transact(|tx| tx.put_greatest(scope, &key, value)).await.unwrap()).await;
    };
    let ticket = read("gate/").await.value().unwrap().to_vec();

    let printer = festival.till("printer").await;
    let id = format!("free~0000001{}", printer.identity().device.tag());
    put(&printer, north(), format!("gate/fri/north/fri/main/{id}/"), ticket.clone()).await;
    put(&printer, north(), format!("gate/fri/nowhere/fri/main/{id}/"), ticket).await;

    // It sells one seat, and lists that for another day and another site too.
    let doubler = festival.till("doubler").await;
    sell(&doubler, "twin", "1B").await;
    let twin = read("gate/fri/north/fri/main/twin").await;
    put(&doubler, north(), twin.key.replacen("fri", "sat", 1), twin.value().unwrap().to_vec()).await;
    put(&doubler, south(), twin.key.clone(), twin.value().unwrap().to_vec()).await;

    // It ends the order, and leaves the ticket valid.
    let refunder = RawDevice::join_as(&festival.cluster, north(), "supervisor").await;
    let key = format!("{}end/1/0000001{}", read("order/fri/main/real").await.key, refunder.id.tag());
    let ending = Edit { scope: north(), key, op: Op::Write { replaces: Vec::new(), value: "".into() } };
    refunder.upload(&festival.cluster, 1, vec![ending]).await.unwrap();

    let expected = [("printer", "In 2 sales"), ("doubler", "In 2 sales"), ("raw", "whom the order does not")];
    festival.assert_named(&expected).await;
}

#[tokio::test]
async fn a_ticket_that_passes_for_another_sites_item_of_the_same_name_is_named() {
    let festival = Festival::start().await;
    let mut office = Staff::join(&festival.cluster, "south-office", south()).await;
    let items = json!([{ "item": "arena", "seats": [["1A"]] }, { "item": "boat", "count": 1 }]);
    office.until(json!({ "op": "create_items", "items": items }), json!({})).await;
    let mut crook = Staff::join_as(&festival.cluster, "crook", south(), "till").await;
    let boat = json!({ "item": "boat", "count": 1, "price": 5, "admits": true });
    for (id, line) in [("boat", boat), ("twin", line("1A", 1))] {
        let sale = format!("south/fri/main/{id}");
        let sell = json!({ "op": "sell", "sale": sale, "lines": [line], "gate_site": "north" });
        crook.until(sell, json!({ "outcome": "confirmed" })).await;
    }
    festival.assert_named(&[("crook", "In 1 sale, such as south/fri/main/twin~")]).await;
}

/// Each of these took time in proportion to the square of its size, so that a few megabytes hid every alarm.
#[tokio::test]
async fn finely_split_places_and_units_do_not_keep_the_search_from_ending() {
    const RUNS: u64 = 20_000;
    const LARGE_ROWS: u64 = 60;
    const SMALL_ROWS: u64 = 20_000;
    let festival = Festival::start().await;
    let forger = festival.cluster.operator("forger", north()).await;
    let tag = forger.identity().device.tag();
    let scattered = |row: u64| Units::from_iter((row * RUNS..(row + 1) * RUNS).map(|run| 2 * run));
    let grant = Grant { holder: forger.holder(), ..festival.real.grant.clone() };
    let mut rows = Vec::new();
    let mut order = |id: String, all_units: Vec<Units>| {
        let spend = |units| Spend { grant: grant.clone(), units, seats: Vec::new() };
        let purchase = codec::encode(&(Money(1), Vec::from_iter(all_units.into_iter().map(spend))));
        rows.push((format!("order/fri/main/{id}~0000001{tag}/"), codec::encode(&vec![purchase])));
    };
    (0..LARGE_ROWS).for_each(|row| order(format!("large{row}"), vec![scattered(row)]));
    (0..SMALL_ROWS / 1000).for_each(|row| order(format!("small{row}"), vec![(1..2).into(); 1000]));
    order("whole".into(), vec![(0..1 << 40).into()]);
    for row in 0..LARGE_ROWS + SMALL_ROWS {
        let places = if row < LARGE_ROWS { scattered(row) } else { (1..2).into() };
        let ending = format!("order/fri/main/whole~0000001{tag}/end/1/{row:07}{tag}");
        rows.push((ending, codec::encode(&places)));
        let scan = format!("gate/fri/north/fri/main/whole~0000001{tag}/scan/s~{row:07}{tag}");
        rows.push((scan, codec::encode(&(row, places))));
    }
    let (large, small): (Vec<_>, Vec<_>) = rows.into_iter().partition(|(_, value)| value.len() > 100);
    for group in large.chunks(4).chain(small.chunks(1000)) {
        let write = forger.transact(|tx| {
            group.iter().try_for_each(|(key, value)| tx.put_greatest(north(), key, value.clone()))
        });
        receipt(&write.await.unwrap()).await;
    }
    let shown = in_time("the search", festival.cluster.alarms()).await;
    assert!(shown.contains("Ticket Without Stock: forger.") && shown.contains("Second Scan"), "{shown}");
}

#[tokio::test]
async fn a_seat_that_is_freed_while_its_ticket_is_valid_is_an_alarm() {
    let festival = Festival::start().await;
    let supervisor = festival.cluster.device_as("supervisor", north(), "supervisor").await;
    let refund = supervisor.transact(|tx| {
        tx.refund(&festival.real);
        Ok::<_, Error>(())
    });
    receipt(&refund.await.unwrap()).await;
    festival.assert_named(&[("honest", "another device freed them")]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn tickets_from_before_a_restore_are_an_alarm_once_they_exceed_the_stock() {
    let mut festival = Festival::start().await;
    let Festival { office, cluster, .. } = &mut festival;
    let shirts = |count| json!({ "scope": "tour", "item": "shirt", "count": count, "price": 5 });
    let add =
        |count| json!({ "op": "add_stock", "scope": "tour", "items": [{ "item": "shirt", "count": count }] });
    office.sell("before", &[shirts(4)]).await;
    office.sync().await;
    let mut away = Staff::join(cluster, "away", north()).await;
    back_up(cluster).await;

    // Six of its shirts are in the backup, and two are not.
    office.ask(add(2)).await;
    let hold = json!({ "op": "hold", "scope": "tour", "item": "shirt", "count": 8 });
    away.until(hold, json!({ "outcome": "held" })).await;
    away.go_offline(cluster).await;
    away.sell("late", &[shirts(8)]).await;
    restore(cluster, 3, "old").await;
    office.until(add(2), json!({})).await;
    away.go_online(cluster, &[1]).await;
    office.until_stock("tour", "shirt", json!({ "stock": 12, "sold": 12 })).await;
    assert!(unaccepted_alarms(cluster).await.starts_with("Alarms: 0\n"));

    make_up_an_earlier_sale(&festival).await;
    festival.assert_named(&[("thief", "more tickets than stock")]).await;
}

async fn make_up_an_earlier_sale(festival: &Festival) {
    let thief = festival.till("thief").await;
    let (holder, claim) = (thief.holder(), ClaimId(1));
    let grant = Grant {
        scope: tour(),
        item: "shirt".into(),
        lender: tour(),
        number: 77,
        holder,
        claim,
        incarnation: Default::default(),
    };
    let spend = Spend { grant, units: (500..501).into(), seats: Vec::new() };
    let made_up =
        Sale::new(sale("made-up").parse().unwrap(), [Offer::new(Need::count(tour(), "shirt", 1), Money(5))]);
    let write = thief.transact(|tx| made_up.write(tx, thief.identity(), vec![vec![spend]]));
    in_time("a receipt", write.await.unwrap().received()).await.unwrap();
}

/// K51.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "no alarm names the forger")]
async fn a_made_up_ticket_from_before_a_restore_is_an_alarm_also_while_its_item_has_spare_units() {
    let mut festival = Festival::start().await;
    back_up(&festival.cluster).await;
    restore(&mut festival.cluster, 3, "old").await;
    festival.office.sync().await;
    make_up_an_earlier_sale(&festival).await;
    festival.office.until(json!({ "op": "sync", "every_host": true }), json!({})).await;
    assert!(festival.cluster.alarms().await.contains("thief"), "no alarm names the forger");
}

#[tokio::test]
async fn honest_trade_raises_no_alarm_even_while_it_goes_on() {
    let Festival { mut office, cluster, .. } = Festival::start().await;
    let mut away = Staff::join_as(&cluster, "away", south(), "supervisor").await;
    let shirts = json!({ "scope": "tour", "item": "shirt", "count": 3, "price": 5, "days": ["fri", "sat"] });
    let beer = json!({ "item": "beer", "count": 2, "price": 5, "unlimited": true, "admits": true });
    let party = json!({ "item": "arena", "seats": ["2B", "2C", "2A"], "price": 50 });
    office.sell("mixed", &[beer, party, shirts]).await;
    away.until(json!({ "op": "refund", "sale": sale("mixed"), "places": [1, 4, 7] }), json!({})).await;
    let to = json!({ "scope": "north", "item": "arena", "seats": ["2D"], "price": 200, "days": ["sun"] });
    away.until(json!({ "op": "upgrade", "sale": sale("real"), "to": to }), json!({ "outcome": "confirmed" }))
        .await;
    let pending = json!({ "op": "sell", "sale": sale("p"), "lines": [line("1C", 100)], "pending": true });
    office.go_offline(&cluster).await;
    assert_has(&office.ask(pending).await, json!({ "outcome": "pending" }));
    office.go_online(&cluster, &[3]).await;

    let trade = async {
        for round in 0.. {
            let id = round.to_string();
            office.sell(&id, &[line("1B", 10)]).await;
            office.ask(json!({ "op": "refund", "sale": sale(&id) })).await;
        }
    };
    let audits = async {
        for _ in 0..5 {
            let shown = cluster.alarms().await;
            assert!(shown.starts_with("Alarms: 0\n") && !shown.contains("Not searched"), "{shown}");
        }
    };
    tokio::select! { () = trade => {}, () = audits => {} }
}
