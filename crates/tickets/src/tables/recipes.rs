//! The columns of the books' tables, and what goes in each.

use seamline_core::spelling::composed;
use seamline_core::{Scope, Shape, Units};
use seamline_device::tables::{self, Derive, Schema, Source, Unit};
use seamline_device::{Entry, Type, Value};
use serde_json::json;

use super::TabledBook;
use crate::archive::archived_payments;
use crate::books::{PaymentRow, Pricing, Slot, parse, payment_of_day, rows_of_sale};
use crate::{Broken, Money, Order, Scan, State, Ticket};

type Rows = Vec<(usize, Vec<Value>)>;

/// Its name, its columns, and the columns of each further index.
type Table = (&'static str, &'static [(&'static str, Type)], &'static [&'static [&'static str]]);

pub(super) struct Recipe {
    /// Change it whenever the tables or their rows do, so that devices build them again.
    pub name: &'static str,
    tables: &'static [Table],
    unit: fn(Scope, &str) -> Option<Unit>,
    rows: fn(&[Entry]) -> Rows,
}

const TEXT: Type = Type::Text;
const INTEGER: Type = Type::Integer;

const ORDERS: Table = (
    "orders",
    &[
        ("sale", TEXT),
        ("day", TEXT),
        ("stall", TEXT),
        ("id", TEXT),
        ("state", TEXT),
        ("time_ms", INTEGER),
        ("total", INTEGER),
        ("worth", INTEGER),
        ("currency", TEXT),
        ("customer", TEXT),
    ],
    &[&["time_ms", "sale"], &["day", "time_ms", "sale"], &["id"]],
);
const LINES: Table = (
    "lines",
    &[
        ("sale", TEXT),
        ("line", TEXT),
        ("time_ms", INTEGER),
        ("item", TEXT),
        ("count", INTEGER),
        ("valid_count", INTEGER),
        ("price", INTEGER),
        ("total", INTEGER),
        ("worth", INTEGER),
        ("tax_rate", Type::Real),
        ("tax", INTEGER),
        ("currency", TEXT),
        ("seats", TEXT),
        ("replaces", TEXT),
    ],
    &[],
);
const SEATS: Table = (
    "seats",
    &[("sale", TEXT), ("line", TEXT), ("item", TEXT), ("seat", TEXT), ("valid", INTEGER)],
    &[&["seat"]],
);
const PAYMENTS: Table = (
    "payments",
    &[
        ("key", TEXT),
        ("kind", TEXT),
        ("sale", TEXT),
        ("day", TEXT),
        ("time_ms", INTEGER),
        ("till", TEXT),
        ("cashier", TEXT),
        ("tender", TEXT),
        ("amount", INTEGER),
        ("tip", INTEGER),
        ("currency", TEXT),
    ],
    &[&["sale"], &["time_ms"]],
);
const SCANS: Table = (
    "scans",
    &[
        ("key", TEXT),
        ("sale", TEXT),
        ("day", TEXT),
        ("scan", TEXT),
        ("time_ms", INTEGER),
        ("verdict", TEXT),
        ("people", INTEGER),
        ("flagged", INTEGER),
    ],
    &[&["sale"], &["time_ms"]],
);

impl Recipe {
    pub fn of(book: TabledBook) -> &'static Self {
        match book {
            TabledBook::Orders => {
                &Self { name: "orders-1", tables: &[ORDERS, LINES, SEATS], unit: order, rows: orders }
            }
            TabledBook::Ledger => {
                &Self { name: "ledger-1", tables: &[PAYMENTS], unit: payment, rows: payments }
            }
            TabledBook::Gates => &Self { name: "gates-1", tables: &[SCANS], unit: ticket, rows: scans },
        }
    }

    pub fn source(&self, shapes: Vec<Shape>) -> Source {
        let schema = |(name, columns, indexes): &Table| Schema {
            name: (*name).into(),
            columns: columns.iter().map(|(name, kind)| ((*name).into(), *kind)).collect(),
            indexes: indexes.iter().map(|index| index.iter().map(|name| (*name).into()).collect()).collect(),
        };
        let recipe = tables::Recipe::Library(self.name.into());
        Source { shapes, tables: self.tables.iter().map(schema).collect(), recipe }
    }
}

impl Derive for Recipe {
    fn unit(&self, scope: Scope, key: &str) -> Option<Unit> {
        (self.unit)(scope, key)
    }

    fn rows(&self, entries: &[Entry]) -> Rows {
        (self.rows)(entries)
    }
}

/// Its owner is the sale's name.
fn order(site: Scope, key: &str) -> Option<Unit> {
    let prefix = rows_of_sale(key)?;
    let (_book, name) = prefix.strip_suffix('/')?.split_once('/')?;
    Some(Unit { owner: [site.as_str(), name].join("/"), prefix: Some(prefix.into()) })
}

fn payment(_: Scope, key: &str) -> Option<Unit> {
    Some(Unit { owner: key.into(), prefix: None })
}

fn ticket(_: Scope, key: &str) -> Option<Unit> {
    rows_of_sale(key).map(|prefix| Unit { owner: prefix.into(), prefix: Some(prefix.into()) })
}

fn orders(entries: &[Entry]) -> Rows {
    let is_more_than_a_note = |entry: &Entry| {
        parse(entry.scope, &entry.key).is_some_and(|(_, slot)| !matches!(slot, Slot::Note(_)))
    };
    match Order::read_all(entries).next() {
        Some(Ok(order)) => order_with_lines(&order),
        Some(Err(Broken { sale, .. })) if entries.iter().any(is_more_than_a_note) => {
            let known = [sale.day.as_str(), sale.stall.as_str(), sale.id.unstamped().as_str(), "broken"]
                .map(Value::from);
            vec![(0, padded(known.into(), &ORDERS))]
        }
        _ => Vec::new(),
    }
}

fn order_with_lines(order: &Order) -> Rows {
    let (pricing, currency) = (Pricing::of(order), order.currency.as_ref().map(|it| it.as_str()));
    let (mut rows, mut total, mut worth) = (Rows::new(), Money(0), Money(0));
    for line in &order.lines {
        let (valid, purchase) = (line.part(&line.valid_places()), &line.detail);
        let (charge, valid_charge) = (pricing.charge(line, line), pricing.charge(line, &valid));
        total = total + if line.id.is_of_basket() { charge.total } else { Money(0) };
        worth = worth + valid_charge.total;
        // Two Unicode forms of a name count as one, and SQL compares bytes.
        let item = purchase.item().map(|(_, item)| composed(item));
        let seats = Vec::from_iter(purchase.seats().iter().map(|seat| composed(seat).into_owned()));
        let (id, item) = (line.id.as_str(), item.as_deref());
        let row = vec![
            id.into(),
            order.clock_ms.into(),
            item.into(),
            line.places.len().into(),
            valid.places.len().into(),
            purchase.full_price().0.into(),
            charge.total.0.into(),
            valid_charge.total.0.into(),
            purchase.tax_rate.map(|rate| rate.percent()).into(),
            charge.tax.0.into(),
            currency.into(),
            json!(seats).into(),
            purchase.replaces.as_ref().map(|it| it.as_str()).into(),
        ];
        rows.push((1, row));
        for (place, seat) in line.places.iter().zip(seats) {
            rows.push((2, vec![id.into(), item.into(), seat.into(), valid.places.contains(place).into()]));
        }
    }
    let state = match order.state {
        State::Pending => "pending",
        State::Declined(_) => "declined",
        State::Confirmed => "confirmed",
    };
    let row = vec![
        order.sale.day.as_str().into(),
        order.sale.stall.as_str().into(),
        order.sale.id.unstamped().as_str().into(),
        state.into(),
        order.clock_ms.into(),
        total.0.into(),
        worth.0.into(),
        currency.into(),
        json!(order.customer).into(),
    ];
    rows.push((0, row));
    rows
}

/// One for each tender, of just the payments that are in this site's takings.
fn payments(entries: &[Entry]) -> Rows {
    let Some((entry, payment)) = entries.first().and_then(|entry| Some((entry, payment_of_day(entry)?)))
    else {
        return Vec::new();
    };
    let (sale, slot) = parse(entry.scope, &entry.key).unzip();
    let sale = sale.or_else(|| crate::Payment::of_copy(entry)?.ok()?.0).map(|sale| sale.to_string());
    let day = entry.key.split('/').nth(1);
    let Ok((PaymentRow { breakdown, clock_ms, drawer, added, ended, .. }, till)) = payment else {
        return vec![(0, padded(vec!["unreadable".into(), sale.into(), day.into()], &PAYMENTS))];
    };
    let kind = match slot {
        _ if archived_payments(entry).is_some() => "archived",
        Some(Slot::Sale) => "sale",
        _ if breakdown.correction.is_some() => "correction",
        _ if !added.is_empty() => "upgrade",
        _ if !ended.is_empty() => "refund",
        _ => "refund_or_upgrade",
    };
    let row = |tendered: &crate::Tendered| {
        vec![
            kind.into(),
            sale.clone().into(),
            day.into(),
            (kind != "archived").then_some(clock_ms).into(),
            till.as_str().into(),
            drawer.cashier.as_str().into(),
            tendered.tender.as_str().into(),
            tendered.amount.0.into(),
            tendered.tip.0.into(),
            breakdown.currency.as_ref().map(|it| it.as_str()).into(),
        ]
    };
    breakdown.tenders.iter().map(|tendered| (0, row(tendered))).collect()
}

fn scans(entries: &[Entry]) -> Rows {
    // Most tickets have yet to be scanned.
    let Some(first) = entries.iter().find(|entry| entry.key.contains(crate::Landmark::Scan.key_part()))
    else {
        return Vec::new();
    };
    let Some((sale, _)) = entries.iter().find_map(|entry| parse(entry.scope, &entry.key)) else {
        return Vec::new();
    };
    let scans = match Ticket::read_remains(entries) {
        Some(Ok(ticket)) => ticket.scans,
        _ => Scan::read_all(entries),
    };
    let row = |scan: Scan| {
        vec![
            sale.to_string().into(),
            first.key.split('/').nth(1).into(),
            scan.id.as_str().into(),
            scan.clock_ms.into(),
            json!(scan.verdict).into(),
            Units::len(&scan.places).into(),
            scan.flagged.into(),
        ]
    };
    scans.into_iter().map(|scan| (0, row(scan))).collect()
}

/// With null in the table's other columns.
fn padded(mut row: Vec<Value>, (_, columns, _): &Table) -> Vec<Value> {
    row.resize(columns.len() - 1, Value::Null);
    row
}
