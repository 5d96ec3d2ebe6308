//! What can be exported. As JSON each thing looks as `seamline device` shows it, and CSV is that laid flat.

use std::mem;

use anyhow::Result;
use seamline_api::show;
use seamline_device::{Entry, Shape};
use seamline_tickets::{Books, Name, Order, Roster};
use serde_json::{Value, json};

use super::ledger;
use super::sheet::Sheet;
use super::source::Source;

/// How much of one order's customer and notes its records of CSV repeat. Devices can add any number of lines and of notes.
const REPEATED_BYTES_MAX: usize = 32 << 20;

pub enum Table {
    Rows,
    Orders,
    Accounts,
    Ledger { day: Option<Name> },
}

impl Table {
    pub fn columns(&self) -> &'static [&'static str] {
        match self {
            Self::Rows => &["scope", "key", "member", "value", "value_hex", "others", "count"],
            Self::Orders => &[
                "sale",
                "state",
                "reason",
                "gate_site",
                "gate_day",
                "line",
                "replaces",
                "scope",
                "item",
                "count",
                "seats",
                "price",
                "admits",
                "days",
                "places",
                "ended",
                "ended_places",
                "customer",
                "notes",
                "broken",
                "holder",
                "currency",
                "discount",
                "order_discount",
                "total",
                "tax_rate",
                "tax",
            ],
            Self::Accounts | Self::Ledger { .. } => &[
                "sale",
                "amount",
                "till",
                "site",
                "day",
                "cashier",
                "tender",
                "clock_ms",
                "group",
                "added",
                "ended",
                "broken",
                "currency",
                "tip",
                "tax",
                "taxes",
                "correction",
            ],
        }
    }

    pub fn write(&self, source: Source<'_>, shape: &Shape, roster: &Roster, sheet: &mut Sheet) -> Result<()> {
        match self {
            Self::Rows => source.each_row(shape, |entry| sheet.write(show::row(&entry), flat_row)),
            Self::Orders => each_sale(source, shape, |entries| {
                Order::read_all(entries)
                    .try_for_each(|order| sheet.write(show::or_broken(order, show::order), flat_order))
            }),
            Self::Accounts => ledger::write_accounts(source, shape, roster, sheet),
            Self::Ledger { day } => ledger::write_takings(source, shape, day.as_ref(), roster, sheet),
        }
    }
}

/// Visits the rows of all the sales of one name together, although they may run over the end of a page.
pub fn each_sale(
    source: Source<'_>,
    shape: &Shape,
    mut visit: impl FnMut(&[Entry]) -> Result<()>,
) -> Result<()> {
    let (mut together, mut sale) = (Vec::new(), None);
    source.each_row(shape, |entry| {
        let Some(owner) = Books::sale_of(&entry).map(|sale| sale.unstamped()) else { return Ok(()) };
        if sale.replace(owner.clone()) != Some(owner) {
            visit(&mem::take(&mut together))?;
        }
        together.push(entry);
        Ok(())
    })?;
    visit(&together)
}

/// Bytes that are not UTF-8 get a column of their own, or they could not be told from text.
fn flat_row(mut row: Value) -> Vec<Value> {
    if row["value"].is_object() {
        row["value_hex"] = row["value"].take()["hex"].take();
    }
    if let Some(hidden) = row.get("hidden").cloned() {
        let others = row["others"].as_array().into_iter().flatten().cloned();
        row["others"] = others.chain([json!({ "hidden": hidden })]).collect();
    }
    vec![row]
}

/// A record for each line, or one for an order that has none. Each repeats the order, so they are made one at a time.
fn flat_order(mut order: Value) -> impl Iterator<Item = Value> {
    let details = json!({ "customer": order["customer"].take(), "notes": order["notes"].take() });
    order["order_discount"] = order["discount"].take();
    let repeats_max = REPEATED_BYTES_MAX / details.to_string().len();
    let left_out =
        json!({ "broken": "its customer and notes are too large to repeat: see its first record" });
    records(order["lines"].take(), order).enumerate().map(move |(index, record)| {
        show::merged(record, if index <= repeats_max { details.clone() } else { left_out.clone() })
    })
}

/// A record for each tender of each payment, so that the amounts add up to the balance. Those that outlived their sale say so.
pub fn flat_account(mut account: Value) -> impl Iterator<Item = Value> {
    let payments = account["ledger"]["payments"].take();
    records(payments, json!({ "sale": account["sale"], "broken": account["ledger"]["broken"] }))
        .flat_map(flat_payment)
}

/// An amount has no tip in it. What is of the whole payment, such as its tax, is only in the first record.
fn flat_payment(mut payment: Value) -> impl Iterator<Item = Value> {
    let mut whole =
        Some(Value::from_iter(["added", "ended", "tax", "taxes"].map(|name| (name, payment[name].take()))));
    records(payment["tenders"].take(), payment).map(move |mut record| {
        if let Some((amount, tip)) = record["amount"].as_i64().zip(record["tip"].as_i64()) {
            record["amount"] = amount.saturating_sub(tip).into();
        }
        show::merged(record, whole.take().unwrap_or_default())
    })
}

/// `common` with each of some parts, or alone if there are none.
fn records(parts: Value, common: Value) -> impl Iterator<Item = Value> {
    let parts = match parts {
        Value::Array(parts) if !parts.is_empty() => parts,
        _ => vec![Value::Null],
    };
    parts.into_iter().map(move |part| show::merged(common.clone(), part))
}
