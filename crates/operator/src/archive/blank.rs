//! Repeating the cluster's erasures in an archive's file.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::Result;
use seamline_core::erasure::{Erasure, erasable};
use seamline_core::lasting_erasure::LastingErasure;
use seamline_core::{Op, Row};
use seamline_device::Entry;
use seamline_tickets::{Books, SaleName};

use super::file::{Reader, Writer};

/// Erasures, by the names without stamps of their sales.
type BySale<'a> = BTreeMap<SaleName, Vec<&'a Erasure>>;

/// Rewrites the file, if it has anything that these erasures take.
pub fn blank(path: &Path, erasures: &[Erasure]) -> Result<()> {
    let mut by_sale = BySale::new();
    for erasure in erasures {
        let entry = Entry { scope: erasure.scope, key: erasure.key.clone(), row: Row::default() };
        if let Some(sale) = Books::sale_of(&entry) {
            by_sale.entry(sale.unstamped()).or_default().push(erasure);
        }
    }
    let (mut reader, mut is_stale) = (Reader::open(path)?, false);
    while !is_stale
        && !by_sale.is_empty()
        && let Some(mut lot) = reader.next_lot()?
    {
        is_stale = blank_lot(&mut lot, &by_sale);
    }
    if !is_stale {
        return Ok(());
    }
    // The draft is locked, so what is read from here on has any other run's erasures.
    let mut writer = Writer::create(path, &reader.label)?;
    let mut reader = Reader::open(path)?;
    while let Some(mut lot) = reader.next_lot()? {
        blank_lot(&mut lot, &by_sale);
        writer.add_lot(&lot)?;
    }
    writer.finish()
}

/// Returns whether that changed it.
fn blank_lot(lot: &mut [Entry], by_sale: &BySale<'_>) -> bool {
    let mut has_changed = false;
    for entry in lot {
        let Some(erasures) = Books::sale_of(entry).and_then(|sale| by_sale.get(&sale.unstamped())) else {
            continue;
        };
        let (before, place) = (entry.row.clone(), (entry.scope, entry.key.as_str()));
        for version in &before.versions {
            for erasure in erasures {
                let is_its = (erasure.scope, erasure.key.as_str()) == place && erasure.version == version.dot;
                let bytes = match LastingErasure::of(erasure) {
                    Some(lasting) => lasting.bytes_in(place, &version.value),
                    None => is_its.then(|| erasable(&entry.key, &version.value, &erasure.bytes)),
                };
                if let Some(bytes) = bytes {
                    entry.row.merge(version.dot, &Op::Erase(version.dot, bytes));
                }
            }
        }
        has_changed |= entry.row != before;
    }
    has_changed
}
