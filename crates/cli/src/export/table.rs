//! What can be exported. As JSON each thing looks as `seamline device` shows it, and CSV is that laid flat.

use std::mem;
use std::sync::Arc;

use anyhow::Result;
use seamline_api::show;
use seamline_device::{Entry, Shape, View};
use seamline_tickets::{Account, Books, Order, Roster};
use serde_json::{Value, json};

use super::sheet::Sheet;

const PAGE_ROWS: usize = 1024;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Table {
    Rows,
    Orders,
    Ledger,
}

impl Table {
    pub fn columns(self) -> &'static [&'static str] {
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
            ],
            Self::Ledger => &[
                "sale", "amount", "till", "site", "day", "cashier", "tender", "clock_ms", "group", "added",
                "ended", "broken",
            ],
        }
    }

    pub fn write(self, view: &View<'_>, shape: &Shape, roster: &Roster, sheet: &mut Sheet) -> Result<()> {
        // A sale's rows may run over the end of a page.
        let (mut together, mut sale) = (Vec::new(), None);
        let mut page = view.scan_after(shape.scope, &shape.prefix, None, PAGE_ROWS)?;
        while let Some(last_key) = page.last().map(|entry| entry.key.clone()) {
            for entry in page {
                if self == Self::Rows {
                    sheet.write(show::row(&entry), flat_row)?;
                } else if let Some(owner) = Books::sale_of(&entry).map(|sale| sale.unstamped()) {
                    if sale.replace(owner.clone()) != Some(owner) {
                        self.write_sale(&mem::take(&mut together), roster, sheet)?;
                    }
                    together.push(entry);
                }
            }
            page = view.scan_after(shape.scope, &shape.prefix, Some(&last_key), PAGE_ROWS)?;
        }
        self.write_sale(&together, roster, sheet)
    }

    fn write_sale(self, entries: &[Entry], roster: &Roster, sheet: &mut Sheet) -> Result<()> {
        match self {
            Self::Rows => Ok(()),
            Self::Orders => Order::read_all(entries)
                .try_for_each(|order| sheet.write(show::or_broken(order, show::order), flat_order)),
            Self::Ledger => Account::read_all(entries).try_for_each(|(sale, mut account)| {
                let payments = match &mut account {
                    Ok(Account { sale, later }) => Vec::from_iter(later.iter_mut().chain([sale])),
                    Err(broken) => Vec::from_iter(Arc::make_mut(&mut broken.payments)),
                };
                // Another site's till may share a name with one of these.
                for payment in payments.into_iter().filter(|it| it.site == sale.site || roster.has(&it.tag)) {
                    payment.till = roster.name(&payment.tag, mem::take(&mut payment.till));
                }
                sheet.write(
                    json!({ "sale": sale, "ledger": show::or_broken(account, show::account) }),
                    flat_account,
                )
            }),
        }
    }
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
    records(order["lines"].take(), order)
}

/// A record for each payment, so that the amounts add up to the balance. Those that outlived their sale say so.
fn flat_account(mut account: Value) -> impl Iterator<Item = Value> {
    let payments = account["ledger"]["payments"].take();
    records(payments, json!({ "sale": account["sale"], "broken": account["ledger"]["broken"] }))
}

/// `common` with each of some parts, or alone if there are none.
fn records(parts: Value, common: Value) -> impl Iterator<Item = Value> {
    let parts = match parts {
        Value::Array(parts) if !parts.is_empty() => parts,
        _ => vec![Value::Null],
    };
    parts.into_iter().map(move |part| show::merged(common.clone(), part))
}
