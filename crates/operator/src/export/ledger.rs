//! The ledger, in the two ways that it can be cut.
//!
//! A payment is kept with its order, but it is cash of the site and the trading day that paid it. Those differ for a
//! refund or an upgrade of another day's or site's order, and the paying site's ledger of that day then has a copy.

use std::collections::BTreeSet;

use anyhow::Result;
use seamline_api::show;
use seamline_core::codec::Malformed;
use seamline_device::{Entry, Shape};
use seamline_tickets::{Account, Books, Broken, Money, Name, Paid, Payment, Roster, SaleName};
use serde_json::{Value, json};

use super::sheet::Sheet;
use super::source::Source;
use super::table::{each_sale, flat_account};

/// Writes all the payments for a site's orders.
pub fn write_accounts(source: Source<'_>, shape: &Shape, roster: &Roster, sheet: &mut Sheet) -> Result<()> {
    each_sale(source, shape, |entries| {
        accounts(entries, roster)
            .try_for_each(|(sale, account)| write(sheet, Some(sale), show::or_broken(account, show::account)))
    })
}

/// Writes each payment that a site's tills made, on one trading day or on all, just once.
pub fn write_takings(
    source: Source<'_>,
    shape: &Shape,
    day: Option<&Name>,
    roster: &Roster,
    sheet: &mut Sheet,
) -> Result<()> {
    let counts =
        |payment: &&Payment| payment.site == shape.scope && day.is_none_or(|day| *day == payment.day);
    // Those that were written with their orders, and have copies too.
    let mut copied = BTreeSet::new();
    each_sale(source, shape, |entries| {
        accounts(entries, roster).try_for_each(|(sale, account)| {
            let all: Vec<_> = match &account {
                Ok(account) => account.payments().collect(),
                Err(broken) => broken.payments.iter().collect(),
            };
            let payments = Vec::from_iter(all.iter().copied().filter(counts));
            copied.extend(
                payments.iter().filter(|payment| payment.day != sale.day).map(|payment| payment.group),
            );
            let ledger = match &account {
                _ if payments.len() == all.len() => show::or_broken(account, show::account),
                _ if payments.is_empty() => return Ok(()),
                Ok(_) => part_of_account(&payments),
                Err(broken) => show::merged(part_of_account(&payments), json!({ "broken": broken.reason })),
            };
            write(sheet, Some(sale), ledger)
        })
    })?;
    source.each_row(shape, |entry| match Payment::of_copy(&entry) {
        Some(Ok((sale, mut payment))) if !copied.contains(&payment.group) => {
            payment.till = roster.name(&payment.tag, payment.till);
            write(sheet, sale, part_of_account(&[&payment]))
        }
        Some(Err(malformed)) => write(sheet, None, unreadable(&entry, &malformed)),
        // A sale's own row breaks its account, which says so. Any other is left out of that.
        None if !entry.key.ends_with('/') => match Paid::of(&entry) {
            Some(Err(malformed)) => write(sheet, Books::sale_of(&entry), unreadable(&entry, &malformed)),
            _ => Ok(()),
        },
        _ => Ok(()),
    })
}

/// The accounts in some rows, with their tills named as the site's enrolments have them.
fn accounts(entries: &[Entry], roster: &Roster) -> impl Iterator<Item = (SaleName, Result<Account, Broken>)> {
    Account::read_all(entries).map(|(sale, mut account)| {
        roster.name_tills(sale.site, &mut account);
        (sale, account)
    })
}

fn unreadable(entry: &Entry, malformed: &Malformed) -> Value {
    json!({ "broken": format!("{}: {malformed}", entry.key) })
}

fn part_of_account(payments: &[&Payment]) -> Value {
    let balance: Money = payments.iter().map(|payment| payment.amount).sum();
    json!({ "balance": balance, "payments": show::list(payments.iter().copied(), show::payment) })
}

fn write(sheet: &mut Sheet, sale: Option<SaleName>, ledger: Value) -> Result<()> {
    sheet.write(json!({ "sale": sale, "ledger": ledger }), flat_account)
}
