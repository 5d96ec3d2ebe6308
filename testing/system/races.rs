//! Two offline devices do something to one sale. Each test is a row of the table in `docs/tickets.md`.

use serde_json::{Value, json};

use crate::harness::*;

const ALL: &[u16] = &[1, 2, 3];

/// Seat 1A is sold for 100. Then, both offline, Ada holds 2A and Ben holds 2B.
struct Race {
    ada: Staff,
    ben: Staff,
    cluster: Cluster,
}

impl Race {
    async fn start() -> Self {
        let cluster = Cluster::start(3).await;
        let (mut ada, mut ben) =
            tokio::join!(Staff::open_shop(&cluster, "ada", north()), Staff::join(&cluster, "ben", north()));
        ada.sell("s", &[line("1A", 100)]).await;
        ben.event(json!({ "event": "orders", "sold": [sale("s")] })).await;
        for (staff, seat) in [(&mut ada, "2A"), (&mut ben, "2B")] {
            staff.hold(seat).await;
            staff.ask(json!({ "op": "watch_audit", "day": "fri", "stall": "main" })).await;
        }
        tokio::join!(ada.go_offline(&cluster), ben.go_offline(&cluster));
        Self { ada, ben, cluster }
    }

    /// Brings both back, through different servers, and returns the sale as both then show it.
    async fn outcome(&mut self) -> Value {
        tokio::join!(self.ada.go_online(&self.cluster, &[1]), self.ben.go_online(&self.cluster, &[3]));
        let audit = json!({ "op": "audit", "day": "fri", "stall": "main" });
        let mut shown = Value::Null;
        eventually("both to show the same", async || {
            shown = self.ada.ask(audit.clone()).await;
            shown == self.ben.ask(audit.clone()).await
        })
        .await;
        shown["sales"][0].take()
    }

    /// Checks that the line which was ended twice is the only alarm.
    async fn assert_alarm(&self, payments: &str) {
        let mut shown = String::new();
        eventually("the alarm", async || {
            shown = output_of(&mut self.cluster.command("status", "alarms --cluster .")).await;
            shown.contains("Alarms: 1")
        })
        .await;
        assert!(shown.contains(&format!("Ended Twice: {}~", sale("s"))), "{shown}");
        assert!(shown.contains(&format!("credited 1.00 too much: {payments}.")), "{shown}");
    }

    /// Ends the shift, and checks that just these of the eight seats are not free.
    async fn assert_sold(&mut self, sold: u64, free_units: Value) {
        for staff in [&mut self.ada, &mut self.ben] {
            staff.ask(json!({ "op": "hand_back" })).await;
        }
        self.ada
            .until_stock(
                "north",
                "arena",
                json!({ "sold": sold, "held": 0, "free_units": free_units, "alarms": [] }),
            )
            .await;
    }
}

fn refund() -> Value {
    json!({ "op": "refund", "sale": sale("s") })
}

fn upgrade(seat: &str, price: i64) -> Value {
    json!({ "op": "upgrade", "sale": sale("s"), "to": line(seat, price), "new_line": "u" })
}

fn scan(id: &str) -> Value {
    json!({ "op": "scan", "sale": sale("s"), "scan": id })
}

/// Checks that all four books agree: each seat with whether it has ended, and the balance.
#[track_caller]
fn assert_books(parts: &Value, seats: &[(&str, bool)], balance: i64) {
    let book = json!({ "lines": Vec::from_iter(seats.iter().map(|(seat, ended)| json!({ "seats": [seat], "ended": ended }))) });
    assert_has(
        parts,
        json!({ "order": book, "stock": book, "gate": book, "ledger": { "balance": balance } }),
    );
}

#[tokio::test]
async fn two_refunds_are_both_in_the_ledger_and_free_the_seat_once() {
    let mut race = Race::start().await;
    let told = [race.ada.ask(refund()).await, race.ben.ask(refund()).await];

    // The seat is sold again before the second refund arrives, which must not take it from its new owner.
    race.ada.go_online(&race.cluster, ALL).await;
    race.ada.sell("t", &[line("1A", 100)]).await;
    let parts = race.outcome().await;
    assert_books(&parts, &[("1A", true)], -100);
    let paid = |till, told: &Value| json!({ "till": till, "amount": -100, "group": told["group"] });
    let payments = json!([{ "till": "ada", "amount": 100 }, paid("ada", &told[0]), paid("ben", &told[1])]);
    assert_has(&parts["ledger"], json!({ "payments": payments, "overpaid": 100 }));
    race.assert_alarm("ada at north paid out 1.00, ben at north paid out 1.00").await;
    race.assert_sold(1, json!([[1, 7]])).await;
}

#[tokio::test]
async fn an_upgrade_outlives_a_refund_that_did_not_see_it() {
    let mut race = Race::start().await;
    assert_has(&race.ada.ask(upgrade("2A", 250)).await, json!({ "outcome": "confirmed", "total": 150 }));
    assert_has(&race.ben.ask(refund()).await, json!({ "total": 100 }));
    assert_books(&race.outcome().await, &[("1A", true), ("2A", false)], 150);
    race.assert_alarm("ada at north took 1.50, ben at north paid out 1.00").await;

    assert_has(&race.ben.ask(refund()).await, json!({ "total": 250 }));
    assert_books(&race.outcome().await, &[("1A", true), ("2A", true)], -100);
    race.assert_sold(0, json!([[0, 8]])).await;
}

#[tokio::test]
async fn two_upgrades_both_stand_though_they_chose_one_line_id() {
    let mut race = Race::start().await;
    race.ada.ask(upgrade("2A", 250)).await;
    race.ben.ask(upgrade("2B", 300)).await;
    let parts = race.outcome().await;
    // Their stamps decide the order of the new lines.
    let [one, other] =
        if parts["order"]["lines"][1]["seats"][0] == "2A" { ["2A", "2B"] } else { ["2B", "2A"] };
    assert_books(&parts, &[("1A", true), (one, false), (other, false)], 450);
    race.assert_alarm("ada at north took 1.50, ben at north took 2.00").await;
    assert_eq!(race.ada.error(upgrade("2C", 400)).await, "conflict");
    assert_has(
        &parts["order"]["lines"],
        json!([{ "replaces": null }, { "replaces": "1" }, { "replaces": "1" }]),
    );
    race.assert_sold(2, json!([[0, 4], [6, 2]])).await;
}

#[tokio::test]
async fn a_scan_that_races_a_refund_is_kept_and_flagged() {
    let mut race = Race::start().await;
    race.ada.ask(refund()).await;
    assert_has(&race.ben.ask(scan("b")).await, json!({ "verdict": "admitted" }));
    let parts = race.outcome().await;
    assert_books(&parts, &[("1A", true)], 0);
    assert_has(&parts["gate"]["scans"], json!([{ "verdict": "admitted", "flagged": true }]));
    assert_has(&race.ben.ask(scan("c")).await, json!({ "verdict": "void" }));
}

#[tokio::test]
async fn an_upgrade_does_not_admit_anyone_twice() {
    let mut race = Race::start().await;
    race.ada.ask(upgrade("2A", 250)).await;
    race.ben.ask(scan("b")).await;
    assert_has(&race.outcome().await["gate"]["scans"], json!([{ "flagged": false }]));
    assert_has(&race.ada.ask(scan("a")).await, json!({ "verdict": "duplicate" }));
}

#[tokio::test]
async fn every_scan_and_note_is_kept_and_the_second_admission_is_flagged() {
    let mut race = Race::start().await;
    for (staff, id) in [(&mut race.ada, "a"), (&mut race.ben, "b")] {
        assert_has(&staff.ask(scan(id)).await, json!({ "verdict": "admitted" }));
        assert_has(&staff.ask(scan(id)).await, json!({ "verdict": "admitted", "group": null }));
        staff.ask(json!({ "op": "note", "sale": sale("s"), "note": id, "text": "hello" })).await;
    }
    let scans = json!([{ "scan": "a", "flagged": false }, { "scan": "b", "flagged": true }]);
    assert_has(
        &race.outcome().await,
        json!({ "gate": { "scans": scans }, "order": { "notes": { "a": "hello", "b": "hello" } } }),
    );
}

#[tokio::test]
async fn two_devices_that_choose_one_id_hide_neither_scan_nor_note() {
    let mut race = Race::start().await;
    for (staff, text) in [(&mut race.ada, "aisle"), (&mut race.ben, "step-free")] {
        staff.ask(scan("1")).await;
        for _retry in 0..2 {
            staff.ask(json!({ "op": "note", "sale": sale("s"), "note": "1", "text": text })).await;
        }
    }
    let parts = race.outcome().await;
    assert_has(&parts["gate"]["scans"], json!([{ "flagged": false }, { "flagged": true }]));
    assert_eq!(parts["order"]["notes"].as_object().unwrap().len(), 2);
}
