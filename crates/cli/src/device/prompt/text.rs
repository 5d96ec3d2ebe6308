//! Answers and events, for a person to read.

use seamline_device::Refusal;
use seamline_operator::printable;
use serde_json::Value;

pub fn format(message: &Value, bytes: &mut Vec<u8>) {
    let lines = match (message["event"].as_str(), message.get("error")) {
        (_, Some(error)) => vec![format!("error: {}", plain(&error["message"]))],
        (Some(name), None) => event(name, message).iter().map(|line| format!("· {line}")).collect(),
        (None, None) => answer(&message["ok"]),
    };
    bytes.extend(lines.iter().flat_map(|line| printable(line).into_bytes().into_iter().chain([b'\n'])));
}

fn event(name: &str, event: &Value) -> Vec<String> {
    match name {
        "ready" => {
            let mut lines = vec![fill("This is {name}, at {home}. Type help to see what it can do.", event)];
            if event["restored"] == true {
                lines.push(
                    "Its database is a restored copy, so it has given up the rights that it held.".into(),
                );
            }
            lines
        }
        "connection" if event["server"].is_null() => vec!["offline".into()],
        "connection" => vec![fill("online, through server {server}", event)],
        "received" => vec!["safe on two servers".into()],
        "settled" | "settled_earlier" => {
            [vec![fill("pending sale {sale} is settled", event)], answer(event)].concat()
        }
        "gate" => {
            let told = [("sold", "sold"), ("added", "upgraded"), ("ended", "void"), ("scans", "scanned")];
            let facts = |(list, verb)| each(event, list).map(move |fact| format!("{verb}: {}", plain(fact)));
            let part =
                |fact: &Value| format!("void: {} of {} {}", size(&fact[2]), plain(&fact[0]), plain(&fact[1]));
            let lost = facts(("lost", "the sale itself was lost"));
            told.into_iter()
                .flat_map(facts)
                .chain(each(event, "ended_places").map(part))
                .chain(lost)
                .collect()
        }
        _ => each(event, "rows").map(row).collect(),
    }
}

/// Tells answers apart by their fields, which differ enough.
fn answer(answer: &Value) -> Vec<String> {
    let has = |field| answer.get(field).is_some();
    let listed =
        |field, show: fn(&Value) -> Vec<String>| match each(answer, field).flat_map(show).collect::<Vec<_>>()
        {
            lines if lines.is_empty() => vec!["none".into()],
            lines => lines,
        };
    let headed = |heading: &str| {
        heading.lines().map(|it| fill(it, answer)).chain(each(answer, "lines").map(line)).collect()
    };
    match answer["outcome"].as_str().or(answer["verdict"].as_str()) {
        Some("confirmed") => headed("sale {sale}\nconfirmed: {total} to pay"),
        Some(outcome @ ("refused" | "declined")) => vec![format!("{outcome}: {}", reason(answer))],
        Some("pending") => headed("sale {sale}\npending: not valid at a gate until it is confirmed"),
        Some("duplicate") => vec!["stop: this ticket has already been used".into()],
        Some("void") => vec!["stop: this was refunded, or is not a ticket".into()],
        Some("wrong_item") => vec!["stop: this ticket is for another entrance".into()],
        Some("unknown") => vec!["stop: this ticket is not on the list".into()],
        Some(other) => vec![other.into()],
        None if has("total") => headed("refunded: {total} to pay back"),
        None if has("order") => order(&answer["order"]),
        None if has("sales") => listed("sales", |parts| order(&parts["order"])),
        None if has("rows") => listed("rows", |one| vec![row(one)]),
        None if has("rights") => listed("rights", |right| vec![units(right)]),
        None if answer["items"].is_array() => listed("items", stock),
        None if has("items") => vec![fill("{items} items are on sale, with {seats} seats", answer)],
        None if has("synced") => vec![status(answer)],
        None if has("group") => vec!["saved".into()],
        None => vec!["done".into()],
    }
}

fn order(order: &Value) -> Vec<String> {
    let heading = fill("{sale} {state} {broken}{customer}", order).trim_end().to_owned();
    let notes = order["notes"].as_object().into_iter().flat_map(|notes| notes.values());
    let notes = notes.map(|note| format!("  note: {}", plain(note)));
    [heading].into_iter().chain(each(order, "lines").map(line)).chain(notes).collect()
}

fn line(line: &Value) -> String {
    let void = match size(&line["ended_places"]) {
        _ if line["ended"] == true => " (void)".to_owned(),
        0 => String::new(),
        count => format!(" ({count} of these void)"),
    };
    format!("  line {}: {} at {}{void}", plain(&line["line"]), units(line), line["price"])
}

fn units(thing: &Value) -> String {
    match each(thing, "seats").next() {
        Some(_) => fill("{scope}:{item} seat {seats}", thing),
        None => format!("{} × {}", count(thing), fill("{scope}:{item}", thing)),
    }
}

fn stock(item: &Value) -> Vec<String> {
    if item.get("stock").is_none() {
        return vec![fill("{scope}:{item}: holding {held}", item)];
    }
    let who = |verb| {
        move |holder: &Value| format!("  {} {verb} {}", fill("{name} at {home}", holder), count(holder))
    };
    let frozen = if item["frozen"] == 0 { String::new() } else { fill(" + {frozen} frozen", item) };
    [fill("{scope}:{item}: {stock} = {free} free + {held} held + {sold} sold", item) + &frozen]
        .into_iter()
        .chain(each(item, "holders").map(who("holds")))
        .chain(each(item, "alarms").map(who("has a DOUBLE SPEND of")))
        .collect()
}

fn row(row: &Value) -> String {
    let templates = [
        ("gone", "{scope}:{key} {member} is gone"),
        ("member", "{scope}:{key} has {member}"),
        ("hidden", "{scope}:{key} = {value} (concurrently: {others}, and {hidden} more that are not shown)"),
        ("others", "{scope}:{key} = {value} (concurrently: {others})"),
        ("value", "{scope}:{key} = {value}"),
    ];
    let template = templates.iter().find(|(field, _)| row.get(field).is_some());
    fill(template.map_or("{scope}:{key} = {count}", |(_, template)| template), row)
        .replace("  is gone", " is gone")
}

fn status(status: &Value) -> String {
    let template = if status["synced"] == true {
        "synced, through server {server}; {pending} sales pending"
    } else {
        "waiting for {waiting_for}; {outbox_groups} groups in the outbox; {pending} sales pending. {last_error}"
    };
    fill(template, status)
}

fn reason(answer: &Value) -> String {
    serde_json::from_value(answer["reason"].clone())
        .map_or_else(|_| String::new(), |reason: Refusal| reason.to_string())
}

/// A line with no stock limit has a count, and no units.
fn count(thing: &Value) -> u64 {
    thing["count"].as_u64().unwrap_or_else(|| size(&thing["units"]))
}

/// How many numbers some `[first, count]` ranges have.
fn size(ranges: &Value) -> u64 {
    ranges.as_array().into_iter().flatten().filter_map(|range| range[1].as_u64()).sum()
}

fn each<'a>(object: &'a Value, field: &str) -> impl Iterator<Item = &'a Value> + use<'a> {
    object[field].as_array().into_iter().flatten()
}

/// Replaces each `{field}` with that field of an object.
fn fill(template: &str, object: &Value) -> String {
    let piece = |piece: &str| match piece.split_once('}') {
        Some((field, rest)) => plain(&object[field]) + rest,
        None => piece.to_owned(),
    };
    template.split('{').map(piece).collect()
}

fn plain(value: &Value) -> String {
    match value {
        Value::Null => String::new(),
        Value::String(text) => text.clone(),
        Value::Array(values) => Vec::from_iter(values.iter().map(plain)).join(" "),
        Value::Object(fields) => {
            Vec::from_iter(fields.iter().map(|(name, value)| format!("{name}: {}", plain(value)))).join(", ")
        }
        other => other.to_string(),
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    #[test]
    fn a_refund_of_some_places_is_shown_and_so_is_a_lost_sale() {
        let line = json!({ "line": "1", "scope": "north", "item": "hall", "units": [[0, 3]], "price": 5,
            "seats": ["A", "B", "C"], "ended": false, "places": [[2, 3]], "ended_places": [[3, 1]] });
        let order = json!({ "ok": { "order": { "sale": "s", "state": "confirmed", "lines": [line] } } });
        let event = json!({ "event": "gate", "ended_places": [["s", "1", [[3, 1], [5, 2]]]], "lost": ["s"] });
        let mut bytes = Vec::new();
        [order, event].iter().for_each(|message| super::format(message, &mut bytes));
        let expected = [
            "s confirmed",
            "  line 1: north:hall seat A B C at 5 (1 of these void)",
            "· void: 3 of s 1",
            "· the sale itself was lost: s",
        ];
        assert_eq!(Vec::from_iter(str::from_utf8(&bytes).unwrap().lines()), expected);
    }

    #[test]
    fn a_line_with_no_stock_limit_is_shown_with_its_count() {
        let line =
            json!({ "line": "1", "scope": "north", "item": "beer", "count": 3, "units": [], "price": 5 });
        assert_eq!(super::line(&line), "  line 1: 3 × north:beer at 5");
    }

    #[test]
    fn a_sales_name_and_its_outcome_have_a_line_each() {
        for (outcome, second) in [
            ("confirmed", "confirmed: 5 to pay"),
            ("pending", "pending: not valid at a gate until it is confirmed"),
        ] {
            let mut bytes = Vec::new();
            super::format(&json!({ "ok": { "outcome": outcome, "sale": "a\nb", "total": 5 } }), &mut bytes);
            assert_eq!(String::from_utf8(bytes).unwrap(), format!("sale a\\nb\n{second}\n"));
        }
    }
}
