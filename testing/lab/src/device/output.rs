//! The parts of a device's output that the lab acts on. `docs/json-lines.md` has the whole of it.
//!
//! Gates print most of the lines, so names are borrowed from the line and never copied.

use anyhow::{Result, ensure};
use serde::Deserialize;
use serde_json::value::RawValue;

use crate::timings::{ItemUnits, Reason};
use crate::world::{Catalog, ItemIndex};

/// An answer or an event.
#[derive(Deserialize)]
pub(super) struct Output<'a> {
    pub id: Option<u64>,
    #[serde(borrow)]
    pub ok: Option<&'a RawValue>,
    pub error: Option<Failure>,
    pub event: Option<&'a str>,
    /// Of `received`.
    pub group: Option<&'a str>,
    /// Of `connection`.
    pub server: Option<u64>,
    /// Of `settled`, which is also an [`Outcome`].
    pub sale: Option<&'a str>,
    /// Of `gate` and `orders`.
    #[serde(default)]
    pub sold: Vec<&'a str>,
    /// Of `gate`: each sale with its scan.
    #[serde(default)]
    pub scans: Vec<(&'a str, &'a str)>,
}

#[derive(Deserialize)]
pub(super) struct Failure {
    pub code: String,
    pub message: String,
}

/// What came of a sale, a refund, an upgrade, a scan or a note.
#[derive(Deserialize)]
pub(super) struct Outcome<'a> {
    pub outcome: Option<&'a str>,
    pub reason: Option<Reason>,
    /// Which line a refusal is about.
    pub index: Option<usize>,
    pub claimed: Option<bool>,
    pub group: Option<&'a str>,
    #[serde(default)]
    pub lines: Vec<Units<'a>>,
    #[serde(default)]
    pub ended: Vec<Units<'a>>,
    #[serde(default)]
    pub codes: Vec<Code<'a>>,
}

#[derive(Deserialize)]
pub(super) struct Code<'a> {
    pub code: &'a str,
}

/// The event by which the library says that an item is worth offering again.
#[derive(Deserialize)]
pub(super) struct OfferAgain<'a> {
    pub item: &'a str,
    /// Which seats of a seat map, if not all.
    pub seats: Option<Vec<&'a str>>,
}

/// The answer to `order`.
#[derive(Deserialize)]
pub(super) struct FoundOrder<'a> {
    #[serde(borrow)]
    pub order: Order<'a>,
}

#[derive(Deserialize)]
pub(super) struct Order<'a> {
    #[serde(default)]
    pub state: &'a str,
    #[serde(default, borrow)]
    pub lines: Vec<Units<'a>>,
}

/// The answer to `holdings`.
#[derive(Deserialize)]
pub(super) struct Rights<'a> {
    pub holder: String,
    #[serde(borrow)]
    pub rights: Vec<Units<'a>>,
}

/// The answer to `held_by`: for each device, the rights of each of its lives.
#[derive(Deserialize)]
pub(super) struct HeldBy<'a> {
    #[serde(borrow)]
    pub devices: Vec<Vec<Rights<'a>>>,
}

/// Some units of one item: a line of a sale, or a right.
#[derive(Deserialize)]
pub(super) struct Units<'a> {
    /// A line's id, and for an upgrade's line the id of the one that it replaces.
    pub line: Option<&'a str>,
    pub replaces: Option<&'a str>,
    pub item: &'a str,
    /// Ranges, each as its first unit and its length.
    pub units: Vec<(u64, u64)>,
    #[serde(default)]
    pub seats: Vec<&'a str>,
}

/// The catalog's items among some units. A seat is an item of its own, whose one unit has the number 0.
pub(super) fn items_in<'a>(all: &'a [Units], catalog: &'a Catalog) -> impl Iterator<Item = ItemUnits> + 'a {
    all.iter().flat_map(|units| {
        let seats =
            units.seats.iter().filter_map(|&seat| Some((catalog.identify(units.item, Some(seat))?, 0..1)));
        let unseated = catalog.identify(units.item, None);
        seats.chain(
            units.units.iter().filter_map(move |&(first, count)| Some((unseated?, first..first + count))),
        )
    })
}

/// The one unit of each of some lines. A refund that named none would never be seen to lie idle, so that is an error.
pub(super) fn unit_of_each(lines: &[Units], catalog: &Catalog) -> Result<Vec<(ItemIndex, u64)>> {
    let units: Vec<_> = items_in(lines, catalog).map(|(item, units)| (item, units.start)).collect();
    ensure!(units.len() == lines.len(), "each line must name its one unit of the catalog");
    Ok(units)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::world::{Line, example_world};

    #[test]
    fn a_line_that_hides_its_unit_is_an_error() {
        let catalog = example_world("smoke").catalog;
        let item = catalog.indices().find(|&item| catalog[item].seat.is_none()).unwrap();
        let name = catalog.listing(Line::Item(item)).item;
        let line = |item, units| [Units { line: None, replaces: None, item, units, seats: Vec::new() }];
        assert_eq!(unit_of_each(&line(&name, vec![(7, 1)]), &catalog).unwrap(), [(item, 7)]);
        assert!(unit_of_each(&line(&name, Vec::new()), &catalog).is_err());
        assert!(unit_of_each(&line("other", vec![(7, 1)]), &catalog).is_err());
    }
}
