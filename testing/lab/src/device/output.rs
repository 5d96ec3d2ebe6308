//! The parts of a device's output that the lab acts on. `docs/json-lines.md` has the whole of it.
//!
//! Gates print most of the lines, so names are borrowed from the line and never copied.

use std::fmt;
use std::ops::Range;

use anyhow::{Result, ensure};
use serde::Deserialize;
use serde_json::value::RawValue;

use crate::timings::{ItemUnits, Reason};
use crate::world::{Catalog, ItemIndex, Kind};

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

#[derive(Debug, Deserialize)]
pub(super) struct Failure {
    pub code: String,
    pub message: String,
}

impl fmt::Display for Failure {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}: {}", self.code, self.message)
    }
}

impl std::error::Error for Failure {}

/// Whether a call failed because its device said that no server had answered.
pub fn is_unavailable(error: &anyhow::Error) -> bool {
    error.downcast_ref::<Failure>().is_some_and(|failure| failure.code == "unavailable")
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
    /// Of a scan.
    verdict: Option<&'a str>,
    /// Whom the verdict is about, as ranges. A build from before places names none, and means the whole sale.
    places: Option<Vec<(u64, u64)>>,
}

impl Outcome<'_> {
    /// Whom a scan has let in or out, or whose tickets a refund or an upgrade has ended.
    pub fn places_affected(&self, kind: Kind) -> Vec<Range<u64>> {
        let places: Vec<_> = match kind {
            Kind::Scan if matches!(self.verdict, Some("admitted" | "left")) => vec![&self.places],
            Kind::Refund => self.lines.iter().map(|line| &line.places).collect(),
            _ => self.ended.iter().map(|line| &line.places).collect(),
        };
        let ranges = places.into_iter().flat_map(|places| places.as_deref().unwrap_or(&[(0, u64::MAX)]));
        ranges.map(|&(first, count)| first..first + count).collect()
    }
}

#[derive(Deserialize)]
pub(super) struct Code<'a> {
    pub code: &'a str,
    pub place: u64,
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
    /// The people that a line is for, as ranges.
    places: Option<Vec<(u64, u64)>>,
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
        let line = |item, units| {
            [Units { line: None, replaces: None, item, units, seats: Vec::new(), places: None }]
        };
        assert_eq!(unit_of_each(&line(&name, vec![(7, 1)]), &catalog).unwrap(), [(item, 7)]);
        assert!(unit_of_each(&line(&name, Vec::new()), &catalog).is_err());
        assert!(unit_of_each(&line("other", vec![(7, 1)]), &catalog).is_err());
    }
}
