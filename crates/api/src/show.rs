//! How things look in JSON. Rows are binary everywhere else.

use seamline_core::{HolderId, codec};
use seamline_device::{
    Dot, Entry, HolderUnits, Holding, ItemReport, Refused, Shortage, Spend, Spends, Status,
};
use seamline_tickets::{
    Account, Admission, Answer, Broken, Charge, Code, Customer, Line, Money, Name, Order, Parts, Pass,
    Payment, Purchase, Receipt, Reservation, Scan, Scanned, State, Taken, Ticket,
};
use serde_json::{Value, json};
use sha2::{Digest, Sha256};

use crate::numbers::has_huge_integer;
use crate::show_money;
pub use crate::show_money::{corrected, takings};

/// Adds the fields of one object to another.
pub fn merged(mut object: Value, more: Value) -> Value {
    if let (Some(object), Value::Object(more)) = (object.as_object_mut(), more) {
        object.extend(more);
    }
    object
}

pub fn list<T>(things: impl IntoIterator<Item = T>, show: impl FnMut(T) -> Value) -> Value {
    things.into_iter().map(show).collect()
}

pub fn group(dot: impl Into<Option<Dot>>) -> Value {
    dot.into().map(|dot| dot.to_string()).into()
}

pub fn rows(entries: &[Entry], as_digest: bool) -> Value {
    if !as_digest {
        return json!({ "rows": list(entries, row) });
    }
    let encoded = entries.iter().map(|entry| codec::encode(&(entry.scope, &entry.key, &entry.row)));
    json!({ "count": entries.len(), "digest": hex::encode(encoded.fold(Sha256::new(), Digest::chain_update).finalize()) })
}

pub fn row(entry: &Entry) -> Value {
    let mut row = row_as_text(entry);
    // A rounded number must not pass for the one that is stored. The row's `value` has it exactly.
    if let Ok(Some(json)) = entry.json()
        && !entry.value().is_some_and(has_huge_integer)
    {
        row["json"] = json;
    }
    row
}

/// A row for a reader that parses its value by itself.
pub fn row_as_text(entry: &Entry) -> Value {
    let mut row = json!({ "scope": entry.scope, "key": entry.key });
    if let Some((set, member)) = entry.member() {
        (row["key"], row["member"]) = (set.into(), member.into());
    } else if let Some(winner) = entry.value() {
        row["value"] = bytes(winner);
        if entry.values().count() > 1 {
            row["others"] = list(entry.values().skip(1), bytes);
        }
    }
    if entry.hidden() > 0 {
        row["hidden"] = entry.hidden().into();
    }
    if entry.count() != 0 {
        row["count"] = entry.count().into();
    }
    if entry.is_removed() {
        row["gone"] = true.into();
    }
    row
}

fn bytes(bytes: &[u8]) -> Value {
    str::from_utf8(bytes).map_or_else(|_| json!({ "hex": hex::encode(bytes) }), Value::from)
}

pub fn status(status: &Status) -> Value {
    json!({
        "server": status.server,
        "synced": status.is_synced(),
        "barred": status.barred,
        "waiting_for": status.waiting_for.map(|what| what.to_string()),
        "outbox_groups": status.outbox_groups,
        "oldest_ms": status.outbox_age.map(|age| age.as_millis()),
        "unreceived_groups": status.unreceived_groups,
        "pending": status.pending,
        "last_error": status.last_error,
        "neighbours": status.neighbours,
    })
}

pub fn spent(dot: impl Into<Option<Dot>>, spends: &Spends) -> Value {
    let spend = |spend: &Spend| {
        let Spend { grant, units, seats } = spend;
        let token = hex::encode(codec::encode(spend));
        json!({ "scope": grant.scope, "item": grant.item, "units": units, "seats": seats, "grant": grant.number, "token": token })
    };
    json!({ "outcome": "confirmed", "group": group(dot), "spends": list(spends.iter().flatten(), spend) })
}

pub fn refused(refused: Refused) -> Value {
    json!({ "outcome": "refused", "reason": refused.reason, "index": refused.need })
}

pub fn holdings(holder: HolderId, holdings: Vec<Holding>) -> Value {
    let right = |Holding { scope, item, units, seats }| json!({ "scope": scope, "item": item, "units": units, "seats": seats });
    json!({ "holder": holder.to_string(), "rights": list(holdings, right) })
}

/// The fields that only a partial report has.
pub fn gaps(ItemReport { unknown, missing, .. }: &ItemReport) -> Value {
    if missing.is_empty() { json!({}) } else { json!({ "unknown": unknown, "missing": missing }) }
}

pub fn report(report: ItemReport) -> Value {
    let gaps = gaps(&report);
    let holder = |HolderUnits { holder, device, name, home, units }| json!({ "holder": holder.to_string(), "device": device.to_string(), "name": name, "home": home, "units": units });
    let ItemReport {
        scope,
        item,
        stock,
        free,
        held,
        sold,
        frozen,
        free_units,
        frozen_units,
        holders,
        alarms,
        ..
    } = report;
    let figures = json!({
        "scope": scope, "item": item, "stock": stock, "free": free, "held": held, "sold": sold, "frozen": frozen,
        "free_units": free_units, "frozen_units": frozen_units,
        "holders": list(holders, holder), "alarms": list(alarms, holder),
    });
    merged(figures, gaps)
}

pub fn answer(answer: Answer) -> Value {
    match answer {
        Answer::Confirmed(receipt) => confirmed(&receipt),
        Answer::Refused(why) => refused(why),
        Answer::Pending(sale, dot) => json!({ "outcome": "pending", "sale": sale, "group": group(dot) }),
    }
}

pub fn confirmed(receipt: &Receipt) -> Value {
    let lines = purchases(&receipt.sold, &receipt.sold_charges);
    let mut answer = json!({ "outcome": "confirmed", "sale": receipt.sale, "group": group(receipt.group), "total": receipt.total(), "lines": lines });
    if !receipt.ended.is_empty() {
        answer["ended"] = purchases(&receipt.ended, &receipt.ended_charges);
    }
    let answer = merged(answer, show_money::terms(None, receipt.discount, Money(0)));
    merged(answer, show_money::breakdown(&receipt.breakdown, |amount| amount))
}

pub fn reservation(reservation: &Reservation) -> Value {
    let Reservation { lines, charges, currency, discount, tip, .. } = reservation;
    let answer = json!({
        "outcome": "reserved", "sale": reservation.sale, "total": reservation.total(),
        "lines": purchases(lines, charges), "expires_ms": reservation.expires_ms,
    });
    let taxes = Charge::taxes(lines.iter().zip(charges.iter().copied()));
    merged(merged(answer, show_money::terms(*currency, *discount, *tip)), show_money::taxes(&taxes))
}

pub fn refunded(receipt: &Receipt) -> Value {
    let lines = purchases(&receipt.ended, &receipt.ended_charges);
    let answer = json!({ "sale": receipt.sale, "group": group(receipt.group), "total": -receipt.total(), "lines": lines });
    merged(answer, show_money::breakdown(&receipt.breakdown, |amount| -amount))
}

fn purchases(lines: &[Line<Purchase>], charges: &[Charge]) -> Value {
    list(lines.iter().zip(charges), |(line, charge)| purchase(line, *charge))
}

fn purchase(Line { id, places, detail, .. }: &Line<Purchase>, charge: Charge) -> Value {
    let ((scope, item), units) = (detail.item().unzip(), detail.units());
    let mut line = json!({
        "line": id, "scope": scope, "item": item, "count": detail.count(), "units": units, "seats": detail.seats(),
        "grants": list(&detail.spends, |spend| spend.grant.number.into()), "admits": detail.admits, "places": places,
    });
    if !detail.days.is_empty() {
        line["days"] = json!(detail.days);
    }
    if detail.unlimited.is_some() {
        line["unlimited"] = true.into();
    }
    if let Some(old) = &detail.replaces {
        line["replaces"] = json!(old);
    }
    merged(line, show_money::charge(detail, charge))
}

pub fn order(order: Order) -> Value {
    let lines =
        list(order.lines.iter().zip(order.charges()).zip(order.holders()), |((line, charge), held)| {
            merged(merged(purchase(line, charge), ending(line)), held.map(holder).unwrap_or_default())
        });
    let Order { sale, state, gate, customer, notes, currency, discount, .. } = order;
    let state = match state {
        State::Confirmed => json!({ "state": "confirmed" }),
        State::Pending => json!({ "state": "pending" }),
        State::Declined(reason) => json!({ "state": "declined", "reason": reason }),
    };
    let order = json!({ "sale": sale, "gate_site": gate.site, "gate_day": gate.day, "customer": customer, "lines": lines, "notes": notes });
    merged(merged(order, state), show_money::terms(currency, discount, Money(0)))
}

fn holder((line, details): (&Name, Option<&Customer>)) -> Value {
    details.map_or_else(|| json!({ "holder": {}, "holder_on": line }), |details| json!({ "holder": details }))
}

fn ending<Detail>(line: &Line<Detail>) -> Value {
    json!({ "ended": line.ended, "ended_places": line.ended_places })
}

pub fn code(Code { text, pass: says }: Code) -> Value {
    merged(json!({ "code": text }), pass(says))
}

pub fn pass(Pass { line, place, item, seat, days, .. }: Pass) -> Value {
    json!({ "line": line, "place": place, "item": item, "seat": seat, "days": days })
}

pub fn scanned(
    Scanned { sale, verdict, places, on_trust, hinted_by, entered, group: dot }: Scanned,
    id: &Name,
) -> Value {
    let entered = entered
        .map(|it| json!({ "scan": it.scan, "gate": it.gate, "gate_tag": it.gate_tag, "at_ms": it.clock_ms }));
    json!({
        "verdict": verdict, "sale": sale, "places": places, "count": places.len(), "on_trust": on_trust,
        "group": group(dot), "scan": id, "hinted_by": list(hinted_by, |it| it.to_string().into()), "entered": entered,
    })
}

pub fn ticket(ticket: Ticket) -> Value {
    let line = |line: &Line<Admission>| {
        let Admission { item, count, seats, admits } = &line.detail;
        let shown = json!({ "line": line.id, "item": item, "count": count, "seats": seats, "admits": admits, "places": line.places });
        merged(shown, ending(line))
    };
    let scan =
        |Scan { id, verdict, repeats, flagged, places, trust, unbacked, hinted_by, line, .. }: &Scan| {
            json!({
                "scan": id, "verdict": verdict, "flagged": flagged, "places": places, "on_trust": trust.is_some(),
                "unbacked": unbacked, "repeats": repeats, "line": line,
                "hinted_by": list(hinted_by, |it| it.to_string().into()),
            })
        };
    json!({
        "sale": ticket.sale, "listed": ticket.listed, "lines": list(&ticket.lines, line),
        "scans": list(&ticket.scans, scan), "inside": ticket.inside(),
    })
}

pub fn parts(parts: Parts) -> Value {
    let taken = |line: Line<Taken>| {
        let Taken { scope, item, units, seats } = &line.detail;
        merged(
            json!({ "line": line.id, "scope": scope, "item": item, "units": units, "seats": seats }),
            ending(&line),
        )
    };
    json!({
        "sale": parts.sale,
        "order": parts.order.map(|part| or_broken(part, order)),
        "stock": parts.stock.map(|part| or_broken(part, |lines| json!({ "lines": list(lines, taken) }))),
        "ledger": parts.ledger.map(|part| or_broken(part, account)),
        "gate": parts.gate.map(|part| or_broken(part, ticket)),
    })
}

pub fn payment(payment: &Payment) -> Value {
    let Payment { group: dot, amount, till, tag, site, day, drawer, clock_ms, added, ended, .. } = payment;
    let ended: Value = ended.iter().map(|(line, (credit, _))| (line.as_str(), credit.0)).collect();
    let fields = json!({
        "group": group(*dot), "amount": amount, "till": till, "tag": tag, "site": site, "clock_ms": clock_ms,
        "day": day, "cashier": drawer.cashier, "tender": drawer.tender, "added": added, "ended": ended,
    });
    merged(fields, show_money::breakdown(&payment.breakdown, |amount| amount))
}

pub fn account(account: Account) -> Value {
    json!({
        "balance": account.balance(), "overpaid": account.overpaid(), "payments": list(account.payments(), payment),
        "sale": account.sale.amount, "added": account.added(), "ended": account.ended(),
    })
}

pub fn or_broken<T>(part: Result<T, Broken>, show: impl FnOnce(T) -> Value) -> Value {
    part.map_or_else(broken, show)
}

fn broken(Broken { sale, reason, payments }: Broken) -> Value {
    let mut broken = json!({ "sale": sale, "broken": reason });
    if !payments.is_empty() {
        broken["payments"] = list(payments.iter(), payment);
    }
    broken
}

pub fn shortage(Shortage { scope, item, seat }: Shortage) -> Value {
    match seat {
        Some(seat) => json!({ "scope": scope, "item": item, "seats": [seat] }),
        None => json!({ "scope": scope, "item": item }),
    }
}

pub fn offer_again(over: Shortage) -> Value {
    let mut event = shortage(over);
    event["event"] = "offer_again".into();
    event
}

#[cfg(test)]
mod tests {
    use seamline_core::{Hidden, Row};

    use super::*;

    #[test]
    fn a_row_says_how_many_writes_it_does_not_show() {
        let hidden = Some(Hidden { dots: Vec::new(), unnamed: 3, rank: Default::default() }.into());
        let entry =
            Entry { scope: "north".parse().unwrap(), key: "x".into(), row: Row { hidden, ..Row::default() } };
        assert_eq!(row(&entry), json!({ "scope": "north", "key": "x", "hidden": 3 }));
    }
}
