//! The checker judges what the lab's tills never do: refunds and upgrades by place, and passes for several days.
//!
//! One short festival is recorded from real devices. Its record must pass, and each doctored copy must not.

use std::time::Instant;

use seamline_check::Rule::{self, *};
use seamline_check::Verdict;
use seamline_check::record::{Clock, DeviceNumber, Writer};
use serde_json::{Value, json};

use crate::harness::handheld::Handheld;
use crate::harness::*;

const TILL: usize = 0;
const DESK: usize = 1;
const GATE: usize = 2;
const NAMES: [&str; 3] = ["till", "desk", "gate"];

/// A line of a record.
#[derive(Clone)]
struct Entry {
    at_us: i64,
    /// The device, and the request that this is or answers. None for a remark.
    traffic: Option<(usize, Direction)>,
    line: Value,
}

#[derive(Clone)]
enum Direction {
    Sent,
    Answer(Value),
    Event,
}

struct Recorder {
    devices: Vec<Handheld>,
    record: Vec<Entry>,
    began: Instant,
}

impl Recorder {
    async fn start(cluster: &Cluster) -> Self {
        let mut devices = Vec::new();
        for name in NAMES {
            let token = cluster.token_as(name, north(), "operator").await.to_string();
            devices
                .push(Handheld::start(cluster.device_command(name).args(["--token", &token])).await.unwrap());
        }
        let mut recorder = Self { devices, record: Vec::new(), began: Instant::now() };
        (0..NAMES.len()).for_each(|device| recorder.note_events(device));
        recorder
    }

    fn note(&mut self, traffic: Option<(usize, Direction)>, line: Value) {
        let after_last = self.record.last().map_or(0, |last| last.at_us + 1);
        let at_us = after_last.max(self.began.elapsed().as_micros() as i64);
        self.record.push(Entry { at_us, traffic, line });
    }

    fn note_events(&mut self, device: usize) {
        for event in std::mem::take(&mut self.devices[device].events) {
            self.note(Some((device, Direction::Event)), event);
        }
    }

    async fn ask(&mut self, device: usize, request: Value) -> Value {
        self.note(Some((device, Direction::Sent)), request.clone());
        let sent = self.record.len() - 1;
        let answer =
            in_time(&request.to_string(), self.devices[device].answer(request.clone())).await.unwrap();
        self.record[sent].line["id"] = answer["id"].clone();
        self.note_events(device);
        self.note(Some((device, Direction::Answer(request))), answer.clone());
        answer["ok"].clone()
    }

    async fn until(&mut self, device: usize, request: Value, expected: Value) {
        eventually(&request.to_string(), async || has(&self.ask(device, request.clone()).await, &expected))
            .await;
    }

    /// Each try has a name of its own, as a record needs. Returns the one that was confirmed.
    async fn sell(&mut self, id: &str, lines: Value) -> String {
        let (mut tries, mut name) = (0, String::new());
        eventually("a sale", async || {
            tries += 1;
            name = sale(&format!("{id}{tries}"));
            self.ask(TILL, json!({ "op": "sell", "sale": name, "lines": lines })).await["outcome"]
                == "confirmed"
        })
        .await;
        self.sync_all().await;
        name
    }

    async fn sync_all(&mut self) {
        for device in (0..NAMES.len()).cycle().take(2 * NAMES.len()) {
            self.until(device, json!({ "op": "sync" }), json!({})).await;
        }
    }

    async fn refund(&mut self, device: usize, sale: &str, places: &[u64]) {
        let answer = self.ask(device, json!({ "op": "refund", "sale": sale, "places": places })).await;
        assert!(answer["group"].is_string(), "{answer}");
    }

    async fn scan(&mut self, sale: &str, id: &str, day: &str, count: u64, verdict: &str) {
        let request = json!({ "op": "scan", "sale": sale, "scan": id, "day": day, "count": count });
        assert_eq!(self.ask(GATE, request).await["verdict"], verdict);
    }

    async fn until_shown(&mut self, device: usize, sale: &str) {
        self.until(
            device,
            json!({ "op": "order", "sale": sale }),
            json!({ "order": { "state": "confirmed" } }),
        )
        .await;
    }
}

async fn record_a_festival() -> Vec<Entry> {
    let cluster = Cluster::start(3).await;
    let mut recorder = Recorder::start(&cluster).await;
    let arena = json!({ "item": "arena", "seats": [["A", "B", "C", "D", "E", "F", "G", "H"]] });
    let create = json!({ "op": "create_items", "items": [arena, { "item": "camp", "count": 9 }] });
    recorder.until(TILL, create, json!({})).await;
    recorder.note(None, json!({ "catalog": { "scope": "north", "items": [["arena", 8], ["camp", 9]] } }));
    for device in [TILL, DESK] {
        recorder.ask(device, json!({ "op": "watch_orders", "day": "fri", "stall": "main" })).await;
    }
    recorder.ask(DESK, json!({ "op": "watch_audit", "day": "fri", "stall": "main" })).await;
    for day in ["fri", "sat"] {
        recorder.ask(GATE, json!({ "op": "watch_gate", "day": day })).await;
    }

    // Four come for the weekend, and two more for Saturday.
    let weekend =
        json!({ "item": "arena", "seats": ["A", "B", "C", "D"], "price": 10, "days": ["fri", "sat"] });
    let party = recorder
        .sell("party", json!([weekend, { "item": "camp", "count": 2, "price": 3, "days": ["sat"] }]))
        .await;
    for day in ["fri", "sat"] {
        let ticket = json!({ "op": "ticket", "sale": party, "day": day });
        recorder.until(GATE, ticket, json!({ "ticket": { "listed": true } })).await;
    }
    recorder.scan(&party, "early", "fri", 9, "admitted").await;
    recorder.scan(&party, "again", "fri", 1, "duplicate").await;
    recorder.scan(&party, "morrow", "sat", 9, "admitted").await;

    // Two tills that are out of contact both refund place 2, whose seat is then sold again.
    recorder.until_shown(DESK, &party).await;
    cluster.let_name_reach("desk", &[]);
    recorder.refund(TILL, &party, &[2]).await;
    recorder.refund(DESK, &party, &[2, 5]).await;
    cluster.let_name_reach("desk", &[1, 2, 3]);
    recorder.sell("resold", json!([{ "item": "arena", "seats": ["B"], "price": 11 }])).await;

    // What a refund leaves of a line is upgraded, or refunded with no word of places.
    let pair = recorder.sell("pair", json!([{ "item": "arena", "seats": ["E", "F"], "price": 7 }])).await;
    recorder.refund(TILL, &pair, &[1]).await;
    let upgrade =
        json!({ "op": "upgrade", "sale": pair, "to": { "item": "arena", "seats": ["G"], "price": 20 } });
    recorder.until(TILL, upgrade, json!({ "outcome": "confirmed" })).await;
    let trio = recorder.sell("trio", json!([{ "item": "camp", "count": 3, "price": 3 }])).await;
    recorder.refund(TILL, &trio, &[2]).await;
    recorder.ask(TILL, json!({ "op": "refund", "sale": trio })).await;

    // One of three takes a seat, and the other two keep what they have.
    let walkers = recorder.sell("walkers", json!([{ "item": "camp", "count": 3, "price": 3 }])).await;
    let seat = json!({ "item": "arena", "seats": ["H"], "price": 20 });
    let upgrade = json!({ "op": "upgrade", "sale": walkers, "places": [2], "to": seat });
    recorder.until(TILL, upgrade, json!({ "outcome": "confirmed" })).await;

    recorder.sync_all().await;
    let stock = json!({ "op": "stock" });
    recorder.until(DESK, stock.clone(), json!({ "items": [{ "sold": 6 }, { "sold": 3 }] })).await;
    recorder.sync_all().await;
    recorder.note(None, json!("quiet"));
    recorder.sync_all().await;
    for device in [DESK, GATE] {
        recorder.ask(device, json!({ "op": "audit", "day": "fri", "detached": true })).await;
        recorder.ask(device, json!({ "op": "gate_list", "day": "sat", "detached": true })).await;
        recorder.ask(device, json!({ "op": "fetch", "prefixes": ["order/", "gate/"], "digest": true })).await;
    }
    for device in (0..NAMES.len()).cycle().take(2 * NAMES.len()) {
        recorder.ask(DESK, stock.clone()).await;
        recorder.ask(device, json!({ "op": "holdings" })).await;
    }
    recorder.record
}

fn judge(record: &[Entry]) -> Verdict {
    let folder = tempfile::tempdir().unwrap();
    let mut writer = Writer::create(&folder.path().join("all.jsonl.zst"), Clock::default()).unwrap();
    for Entry { at_us, traffic, line } in record {
        let text = line.to_string();
        match traffic {
            Some((device, Direction::Sent)) => {
                writer.sent(*at_us, DeviceNumber(*device as u32), text.as_bytes())
            }
            Some((device, _)) => writer.got(*at_us, DeviceNumber(*device as u32), text.as_bytes()),
            None => writer.remark(*at_us, &serde_json::from_value(line.clone()).unwrap()),
        }
        .unwrap();
    }
    writer.finish().unwrap();
    seamline_check::check(folder.path()).unwrap()
}

/// Changes the last answer to a request like this one, and requires that to break a rule.
#[track_caller]
fn assert_caught(record: &[Entry], request: Value, rule: Rule, doctor: impl Fn(&mut Value)) {
    let mut record = record.to_vec();
    let answers =
        |entry: &&mut Entry| matches!(&entry.traffic, Some((_, Direction::Answer(to))) if has(to, &request));
    doctor(&mut record.iter_mut().rfind(answers).unwrap().line["ok"]);
    let verdict = judge(&record);
    assert!(verdict.tallies.iter().any(|tally| tally.rule == rule && tally.violated > 0), "{verdict}");
}

#[tokio::test]
async fn refunds_by_place_and_passes_for_two_days_are_judged() {
    let record = record_a_festival().await;
    let verdict = judge(&record);
    assert!(verdict.passed(), "{verdict}");

    // The party is the second sale by name, after the pair.
    let (audit, saturday) = (json!({ "op": "audit" }), json!({ "op": "gate_list" }));
    assert_caught(&record, audit.clone(), WholeGroups, |read| {
        read["sales"][1]["stock"]["lines"][0]["ended_places"] = json!([]);
    });
    // The walkers are the fifth. All their books agree that the wrong one of them gave up a place.
    assert_caught(&record, audit.clone(), WholeGroups, |read| {
        for book in ["order", "stock", "gate"] {
            read["sales"][4][book]["lines"][0]["ended_places"] = json!([[3, 1]]);
        }
    });
    assert_caught(&record, json!({ "op": "upgrade", "places": [2] }), LedgerBalances, |upgrade| {
        upgrade["total"] = json!(11)
    });
    assert_caught(&record, audit, LedgerBalances, |read| {
        read["sales"][1]["ledger"]["ended"]["1"] = json!(-40)
    });
    assert_caught(&record, saturday.clone(), Convergence, |read| {
        read["tickets"][0]["lines"][0]["ended_places"] = json!([]);
    });
    assert_caught(&record, saturday.clone(), NeverRevoked, |read| {
        read["tickets"][0]["lines"][0]["ended_places"] = json!([[2, 2]]);
    });
    assert_caught(&record, saturday.clone(), Convergence, |read| read["tickets"][0]["scans"] = json!([]));
    assert_caught(&record, saturday, Convergence, |read| read["tickets"] = json!([]));
    assert_caught(&record, json!({ "places": [2, 5] }), LedgerBalances, |refund| refund["total"] = json!(10));
    // Place 3 has the third seat, and was never refunded.
    assert_caught(&record, json!({ "lines": [{ "seats": ["B"] }] }), OneOwner, |sale| {
        sale["lines"][0]["units"] = json!([[2, 1]]);
    });
    assert_caught(&record, json!({ "scan": "early" }), SecondScansFlagged, |scan| {
        scan["places"] = json!([[1, 6]])
    });
    assert_caught(&record, json!({ "scan": "morrow" }), SecondScansFlagged, |scan| {
        scan["verdict"] = json!("duplicate")
    });
}
