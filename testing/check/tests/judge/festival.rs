//! A short day at one site, on which the store does everything right.

use serde_json::{Value, json};

use crate::story::Story;

pub const TILL: u32 = 1;
pub const AUDIT_TILL: u32 = 2;
pub const GATE: u32 = 3;
pub const OTHER_GATE: u32 = 4;
pub const DOOMED_TILL: u32 = 5;

/// A seat, which is refunded.
pub const SEAT: &str = "leeds/d1/north/seat";
/// Two shirts, which are scanned twice, noted, and upgraded to a seat.
pub const SHIRTS: &str = "leeds/d1/north/shirts";
/// The refunded seat again, for the gates of another site.
pub const RESALE: &str = "leeds/d1/north/resale";
pub const PENDING: &str = "leeds/d1/north/pending";
pub const REFUSED: &str = "leeds/d1/north/refused";
/// Its till is killed before it answers, but has saved it.
pub const UNANSWERED: &str = "leeds/d1/north/unanswered";
/// It dies with its till.
pub const DOOMED: &str = "leeds/d1/south/doomed";

pub fn clean() -> Story {
    let mut story = Story::default();
    open(&mut story);
    sell(&mut story);
    scan(&mut story);
    refund_and_upgrade(&mut story);
    settle(&mut story);
    fail(&mut story);
    close(&mut story);
    story
}

pub fn ready(holder: &str) -> Value {
    json!({"event": "ready", "home": "leeds", "holder": holder})
}

pub fn fault(story: &mut Story, device: u32, kind: Value) {
    story.remark(&format!("fault {device}"), json!({"fault": {"target": {"device": device}, "kind": kind}}));
    story
        .remark(&format!("healed {device}"), json!({"healed": {"target": {"device": device}, "kind": kind}}));
}

pub fn seat(id: &str, unit: u64) -> Value {
    let seats = [format!("A{unit}")];
    json!({"line": id, "scope": "leeds", "item": "arena", "count": 1, "units": [[unit, 1]], "seats": seats, "price": 45})
}

pub fn shirts(first: u64, count: u64) -> Value {
    json!({"line": "1", "scope": "leeds", "item": "shirt", "count": count, "units": [[first, count]], "price": 20})
}

pub fn request(sale: &str, line: &Value) -> Value {
    json!({"op": "sell", "sale": sale, "lines": [{"item": line["item"], "count": line["count"], "price": line["price"]}]})
}

pub fn confirmed(group: &str, line: &Value) -> Value {
    json!({"outcome": "confirmed", "group": group, "total": amount(line), "lines": [line]})
}

/// The four parts of a sale that has these lines.
pub fn parts(sale: &str, lines: &[Value]) -> Value {
    let rows = |fits: fn(&Value) -> bool, sign: i64| -> serde_json::Map<_, _> {
        let row =
            |line: &Value| (line["line"].as_str().unwrap_or_default().to_owned(), json!(sign * amount(line)));
        lines.iter().filter(|line| fits(line)).map(row).collect()
    };
    let balance: i64 = lines.iter().filter(|line| line["ended"] != true).map(amount).sum();
    let (added, ended) =
        (rows(|line| line["replaces"].is_string(), 1), rows(|line| line["ended"] == true, -1));
    let payments = payments(amount(&lines[0]), &json!(added), &json!(ended));
    let mut parts = json!({
        "sale": sale,
        "order": {"sale": sale, "state": "confirmed", "gate_site": "leeds", "gate_day": "d1", "notes": {}, "lines": lines},
        "stock": {"lines": lines},
        "ledger": {"balance": balance, "sale": amount(&lines[0]), "added": added, "ended": ended, "payments": payments},
        "gate": {"sale": sale, "lines": lines, "scans": []},
    });
    if sale == RESALE {
        (parts["order"]["gate_site"], parts["gate"]) = (json!("york"), Value::Null);
    }
    parts
}

/// Puts a second payment for the refunded seat in the final ledger.
pub fn pay_the_refund_again(story: &mut Story) {
    let ledger = story.at("final audit", "/ok/sales/0/ledger");
    let again = json!({"group": "again", "amount": -45, "ended": {"1": -45}});
    ledger["payments"].as_array_mut().into_iter().for_each(|payments| payments.push(again.clone()));
    ledger["balance"] = json!(-45);
}

pub fn with(mut object: Value, key: &str, value: impl Into<Value>) -> Value {
    object[key] = value.into();
    object
}

pub fn gate_shows(story: &mut Story, label: &str, news: Value) {
    story.event(label, GATE, with(with(news, "event", "gate"), "watch", "gate"));
}

pub fn audit_shows(story: &mut Story, label: &str, sales: &[Value]) {
    story.event(label, AUDIT_TILL, json!({"event": "audit", "watch": "audit", "sales": sales}));
}

fn till_shows(story: &mut Story, label: &str, news: Value) {
    story.event(label, TILL, with(with(news, "event", "orders"), "watch", "orders"));
}

fn amount(line: &Value) -> i64 {
    line["price"].as_i64().unwrap_or_default() * line["count"].as_i64().unwrap_or_default()
}

fn watch_orders() -> Value {
    json!({"op": "watch_orders", "day": "d1", "stall": "north"})
}

fn scanned(mut parts: Value) -> Value {
    let scan = |id, flagged| json!({"scan": id, "verdict": "admitted", "flagged": flagged});
    parts["gate"]["scans"] = json!([scan("a", false), scan("b", true)]);
    parts
}

fn refunded_seat() -> Value {
    parts(SEAT, &[with(seat("1", 0), "ended", true)])
}

fn upgraded_shirts() -> Value {
    let mut parts = parts(SHIRTS, &[with(shirts(0, 2), "ended", true), with(seat("u", 1), "replaces", "1")]);
    parts["order"]["notes"] = json!({"n": "wheelchair"});
    scanned(parts)
}

fn open(story: &mut Story) {
    story.remark(
        "catalog",
        json!({"catalog": {"scope": "leeds", "items": [["arena", 3], ["shirt", 10], ["hat", 5]]}}),
    );
    story.remark("preloaded", json!({"preloaded": {"sale": "leeds/d0/north/old", "lines": [shirts(9, 1)]}}));
    for device in TILL..=DOOMED_TILL {
        story.event("ready", device, ready(&format!("h{device}")));
        story.event("connection", device, json!({"event": "connection", "server": device % 3}));
    }
    story.ask("orders", TILL, watch_orders(), json!({}));
    story.ask("audit", AUDIT_TILL, json!({"op": "watch_audit", "day": "d1", "stall": "north"}), json!({}));
    story.ask("gate", GATE, json!({"op": "watch_gate", "day": "d1"}), json!({}));
}

fn sell(story: &mut Story) {
    story.ask("sell seat", TILL, request(SEAT, &seat("1", 0)), confirmed("w1:1", &seat("1", 0)));
    story.ask("sell shirts", TILL, request(SHIRTS, &shirts(0, 2)), confirmed("w1:2", &shirts(0, 2)));
    till_shows(story, "till shows sales", json!({"sold": [SEAT, SHIRTS]}));
    story.event("receipt 1", TILL, json!({"event": "received", "group": "w1:2"}));
    gate_shows(story, "gate shows seat", json!({"sold": [SEAT]}));
    gate_shows(story, "gate shows shirts", json!({"sold": [SHIRTS]}));
    audit_shows(story, "audit shows sales", &[parts(SEAT, &[seat("1", 0)]), parts(SHIRTS, &[shirts(0, 2)])]);
    let refusal = json!({"outcome": "refused", "reason": "seat_taken"});
    story.ask("refusal", AUDIT_TILL, request(REFUSED, &seat("1", 0)), refusal);
}

fn scan(story: &mut Story) {
    let admitted = |group, id| json!({"verdict": "admitted", "group": group, "scan": id});
    story.ask("scan a", GATE, json!({"op": "scan", "sale": SHIRTS}), admitted("w3:1", "a"));
    story.ask("scan b", OTHER_GATE, json!({"op": "scan", "sale": SHIRTS}), admitted("w4:1", "b"));
    gate_shows(story, "gate shows scans", json!({"scans": [[SHIRTS, "a"], [SHIRTS, "b"]]}));
    audit_shows(story, "audit shows scans", &[scanned(parts(SHIRTS, &[shirts(0, 2)]))]);
    let note = json!({"op": "note", "sale": SHIRTS, "text": "wheelchair"});
    story.ask("note", TILL, note, json!({"group": "w1:3", "note": "n"}));
    till_shows(story, "till shows note", json!({"notes": [[SHIRTS, "n"]]}));
}

fn refund_and_upgrade(story: &mut Story) {
    let refund = json!({"group": "w2:1", "total": 45, "lines": [seat("1", 0)]});
    story.ask("refund", AUDIT_TILL, json!({"op": "refund", "sale": SEAT}), refund);
    audit_shows(story, "audit shows refund", &[refunded_seat()]);
    gate_shows(story, "gate shows refund", json!({"ended": [[SEAT, "1"]]}));
    story.send("resell", TILL, with(request(RESALE, &seat("1", 0)), "gate_site", "york"));
    till_shows(story, "till shows refund", json!({"ended": [[SEAT, "1"]]}));
    story.answer("resell", TILL, confirmed("w1:4", &seat("1", 0)));
    till_shows(story, "till shows resale", json!({"sold": [RESALE]}));

    let upgrade = json!({"op": "upgrade", "sale": SHIRTS, "to": {"item": "arena", "price": 45}});
    story.ask("upgrade", AUDIT_TILL, upgrade, with(confirmed("w2:2", &seat("u", 1)), "ended", shirts(0, 2)));
    audit_shows(story, "audit shows upgrade", &[upgraded_shirts(), parts(RESALE, &[seat("1", 0)])]);
    let upgraded = json!({"added": [[SHIRTS, "u"]], "ended": [[SHIRTS, "1"]]});
    gate_shows(story, "gate shows upgrade", upgraded.clone());
    till_shows(story, "till shows upgrade", upgraded);
}

fn settle(story: &mut Story) {
    let may_pend = with(request(PENDING, &shirts(2, 1)), "pending", true);
    story.ask("pend", TILL, may_pend, json!({"outcome": "pending", "group": "w1:5"}));
    till_shows(story, "till shows pending", json!({"pending": [PENDING]}));
    let order = json!({"sale": PENDING, "state": "pending", "gate_site": "leeds", "gate_day": "d1"});
    audit_shows(story, "audit shows pending", &[json!({"sale": PENDING, "order": order, "gate": null})]);
    story.event(
        "settled",
        TILL,
        with(with(confirmed("w1:6", &shirts(2, 1)), "event", "settled"), "sale", PENDING),
    );
    till_shows(story, "till shows settled", json!({"sold": [PENDING]}));
    gate_shows(story, "gate shows settled", json!({"sold": [PENDING]}));
    audit_shows(story, "audit shows settled", &[parts(PENDING, &[shirts(2, 1)])]);
}

fn fail(story: &mut Story) {
    story.send("unanswered", TILL, request(UNANSWERED, &shirts(3, 1)));
    fault(story, TILL, json!("kill"));
    story.event("restart", TILL, ready("h1"));
    story.send("orders again", TILL, watch_orders());
    let everything = json!({
        "event": "orders", "watch": "orders again", "initial": true,
        "sold": [SEAT, SHIRTS, RESALE, PENDING, UNANSWERED],
        "added": [[SHIRTS, "u"]], "ended": [[SEAT, "1"], [SHIRTS, "1"]], "notes": [[SHIRTS, "n"]],
    });
    story.event("till shows all", TILL, everything);
    story.answer("orders again", TILL, json!({}));
    gate_shows(story, "gate shows unanswered", json!({"sold": [UNANSWERED]}));
    audit_shows(story, "audit shows unanswered", &[parts(UNANSWERED, &[shirts(3, 1)])]);

    story.ask("sell doomed", DOOMED_TILL, request(DOOMED, &shirts(4, 1)), confirmed("w5:1", &shirts(4, 1)));
    let audit = json!({"op": "audit", "day": "d1", "stall": "south"});
    story.ask("audit own sale", DOOMED_TILL, audit, json!({"sales": [parts(DOOMED, &[shirts(4, 1)])]}));
    fault(story, DOOMED_TILL, json!("wipe"));
    story.event("enrol", DOOMED_TILL, ready("h5 again"));
}

fn close(story: &mut Story) {
    story.remark("quiet", json!("quiet"));
    for device in [TILL, AUDIT_TILL, GATE] {
        story.ask(&format!("final sync {device}"), device, json!({"op": "sync"}), json!({}));
        let fetch = json!({"op": "fetch", "prefixes": ["order/"], "digest": true});
        story.ask(&format!("final digest {device}"), device, fetch, json!({"count": 9, "digest": "c0ffee"}));
    }
    let sales = [
        refunded_seat(),
        upgraded_shirts(),
        parts(PENDING, &[shirts(2, 1)]),
        parts(UNANSWERED, &[shirts(3, 1)]),
        parts(RESALE, &[seat("1", 0)]),
    ];
    let audit = json!({"op": "audit", "day": "d1", "detached": true});
    story.ask("final audit", TILL, audit, json!({"sales": sales, "pages": 2}));
    let tickets: Vec<_> = sales[..4].iter().map(|parts| &parts["gate"]).collect();
    story.ask("final list", OTHER_GATE, json!({"op": "gate_list", "day": "d1"}), json!({"tickets": tickets}));
    let york = json!({"op": "gate_list", "site": "york", "day": "d1", "detached": true});
    story.ask(
        "final york",
        GATE,
        york,
        json!({"tickets": [{"sale": RESALE, "lines": [seat("1", 0)]}], "pages": 1}),
    );

    let holders = json!([{"holder": "h5", "units": [[4, 2]]}, {"holder": "h1", "units": [[6, 2]]}]);
    let items = json!([
        {"scope": "leeds", "item": "arena", "stock": 3, "free": 1, "held": 0, "sold": 2, "free_units": [[2, 1]]},
        {"scope": "leeds", "item": "shirt", "stock": 10, "free": 3, "held": 4, "sold": 3,
         "free_units": [[0, 2], [8, 1]], "holders": holders, "alarms": []},
    ]);
    story.ask("final stock", TILL, json!({"op": "stock", "touched": true}), json!({"items": items}));
    let rights = json!([{"scope": "leeds", "item": "shirt", "units": [[6, 2]]}]);
    story.ask("final holdings", TILL, json!({"op": "holdings"}), json!({"holder": "h1", "rights": rights}));
}

/// The sale's own payment, and one for each later entry.
fn payments(sale: i64, added: &Value, ended: &Value) -> Vec<Value> {
    let mut payments = vec![json!({"group": "sale", "amount": sale})];
    for (kind, entries) in [("added", added), ("ended", ended)] {
        for (line, amount) in entries.as_object().into_iter().flatten() {
            payments.push(json!({"group": format!("{kind} {line}"), "amount": amount, kind: {line: amount}}));
        }
    }
    payments
}
