//! The books as an audit reads them: every line that an order sells, and every line that a gate would admit.
//!
//! A gate believes its list, and a server cannot read it. So an audit follows each [`Listed`] line to a [`Sold`] one,
//! and that to the rights. Both are read as gates and tills read them, so a forger cannot show the audit anything else.

use std::collections::BTreeSet;
use std::iter::successors;

use seamline_core::{Scope, Shape};
use seamline_device::Entry;

use super::pages::Page;
use super::row::Nested;
use super::transfers::{Descent, Transfers};
use super::write::admission;
use super::{Admission, Book, GateList, Line, OrderRow, Purchase, Slot, Ticket, parse};
use crate::name::TAG_BYTES;
use crate::{Name, SaleName};

/// A ticket is not transferred more often than this while its till has yet to hear that the sale is gone.
const STRAY_DEPTH_MAX: usize = 64;

/// A line in the order book, ended or not.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Sold {
    /// Its sale.
    pub sale: SaleName,
    /// Where and when the sale admits. None if the sale's own row is missing, as when a restore lost it.
    pub gate: Option<GateList>,
    /// The line.
    pub line: Line<Purchase>,
    /// Whether a transfer added it, and the sale or the upgrade that sold its units is missing.
    pub is_stray_heir: bool,
    /// The stamps of the refunds and upgrades that ended any of it.
    endings: BTreeSet<Name>,
}

/// A line in a gate list that lets someone in.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Listed {
    /// Its sale.
    pub sale: SaleName,
    /// The line.
    pub line: Line<Admission>,
    list: GateList,
    endings: BTreeSet<Name>,
}

/// If this row sells or ends a line: all the rows of its sale in its book.
pub fn rows_around_line(scope: Scope, key: &str) -> Option<Shape> {
    let (_, slot) = parse(scope, key)?;
    let rows = Shape::new(scope, key.strip_suffix(&slot.to_string())?);
    matches!(slot, Slot::Sale | Slot::Added(_) | Slot::Ended { .. }).then_some(rows)
}

impl Sold {
    /// The lines in some rows of the order book, as stock sees them. A transfer moves no unit, so a line that one added is
    /// left out, and its places count as valid in the line that was sold.
    pub fn read_all(entries: &[Entry]) -> Vec<Self> {
        let of_page = |page: Page| match page.transfers() {
            Some(transfers) => without_heirs(Self::of_page(&page), &transfers),
            None => Self::of_page(&page),
        };
        Page::collect(entries).into_values().flat_map(of_page).collect()
    }

    /// The same as gates see them, with the lines that transfers added.
    pub fn read_with_heirs(entries: &[Entry]) -> Vec<Self> {
        Page::collect(entries).values().flat_map(Self::of_page).collect()
    }

    fn of_page(page: &Page) -> Vec<Self> {
        let (basket, gate) = match page.head() {
            Ok(OrderRow { basket, gate, .. }) => (basket, gate.or(Some(GateList::of(&page.sale)))),
            Err(_) => (Vec::new(), None),
        };
        let basket = basket.into_iter().map(|Nested(purchase)| (purchase.count(), purchase));
        let mut stamps = page.ending_stamps();
        let parents = page.transfers().unwrap_or_default().parents;
        let origin =
            |id: &Name| successors(parents.get(id), |id| parents.get(id)).take(STRAY_DEPTH_MAX).last();
        let sold = |line: Line<Purchase>| {
            let endings = stamps.remove(&line.id).unwrap_or_default();
            let is_stray_heir = origin(&line.id).is_some_and(|origin| {
                (gate.is_none() || !origin.is_of_basket()) && !page.has(&Slot::Added(origin.clone()))
            });
            Self { sale: page.sale.clone(), gate: gate.clone(), line, is_stray_heir, endings }
        };
        page.lines(basket).into_iter().map(sold).collect()
    }

    /// The tag of the device that wrote it.
    pub fn seller(&self) -> &str {
        seller(&self.sale, &self.line.id)
    }

    /// The key of the row that has it.
    pub fn key(&self) -> String {
        let is_in_basket = self.line.id.as_str().len() < TAG_BYTES;
        Book::Orders
            .place(&self.sale, &if is_in_basket { Slot::Sale } else { Slot::Added(self.line.id.clone()) })
            .1
    }

    /// The tags of the devices that ended any of it.
    pub fn enders(&self) -> impl Iterator<Item = &str> {
        self.endings.iter().map(Name::device_tag)
    }

    /// Whether it has one place for each unit, and all of one item, as every line that a till writes does.
    pub fn is_well_formed(&self) -> bool {
        let purchase = &self.line.detail;
        let mut items = purchase.spends.iter().map(|spend| (spend.grant.scope, spend.grant.item.as_str()));
        self.line.places.len() == purchase.count()
            && purchase.item().is_some()
            && (purchase.unlimited.is_none() || purchase.spends.is_empty())
            && items.all(|item| Some(item) == purchase.item())
    }
}

impl Listed {
    /// The lines in one sale's rows of one gate list.
    pub fn read_all(entries: &[Entry]) -> Vec<Self> {
        let Some(list) = entries.first().and_then(|entry| GateList::of_key(entry.scope, &entry.key)) else {
            return Vec::new();
        };
        let mut listed = Vec::new();
        for page in Page::collect(entries).into_values() {
            let mut stamps = page.ending_stamps();
            let Ok(Ticket { sale, lines, .. }) = Ticket::remains(&page) else { continue };
            for line in lines.into_iter().filter(|line| line.detail.admits && !line.ended) {
                let endings = stamps.remove(&line.id).unwrap_or_default();
                listed.push(Self { sale: sale.clone(), list: list.clone(), line, endings });
            }
        }
        listed
    }

    /// Checks that it admits just whom the line with its id in its sale's order does. If not, returns the tag of the device that is to blame.
    ///
    /// An honest upgrade can outlive its sale's own row, after a restore or a salvage. That has an alarm of its own.
    pub fn check_against<'a>(&'a self, sold: Option<&'a Sold>) -> Result<(), &'a str> {
        let is_its_source = |sold: &&Sold| {
            let gate = sold.gate.as_ref().unwrap_or(&self.list);
            sold.line.places == self.line.places
                && gate.site == self.list.site
                && admission(&sold.line.detail, gate, &self.list).as_ref() == Some(&self.line.detail)
        };
        let seller = seller(&self.sale, &self.line.id);
        let sold = sold.filter(is_its_source).ok_or(seller)?;
        if sold.line.ended_places.is_subset(&self.line.ended_places) {
            return Ok(());
        }
        let left_out = sold.endings.difference(&self.endings).next();
        Err(left_out.or(sold.endings.last()).map_or(seller, Name::device_tag))
    }
}

/// An heir that is no true copy of its parent's places stays, to be judged as a sale of its writer's.
fn without_heirs(mut sold: Vec<Sold>, transfers: &Transfers) -> Vec<Sold> {
    let lines = Vec::from_iter(sold.iter().map(|sold| sold.line.clone()));
    let (mut descents, mut copies) = (transfers.descents(&lines), BTreeSet::new());
    descents.retain(|&Descent { heir, parent, origin }| {
        let copy = lines[parent].heir(lines[heir].id.clone(), &lines[heir].places);
        let is_copy = (&copy.places, &copy.detail) == (&lines[heir].places, &lines[heir].detail);
        is_copy && (parent == origin || copies.contains(&parent)) && copies.insert(heir)
    });
    for (origin, freed) in transfers.freed_places(&lines, &descents) {
        let line = &mut sold[origin].line;
        line.ended = freed == line.places;
        line.ended_places = freed;
    }
    for Descent { heir, origin, .. } in descents {
        let mut endings = std::mem::take(&mut sold[heir].endings);
        sold[origin].endings.append(&mut endings);
    }
    sold.into_iter().enumerate().filter(|(index, _)| !copies.contains(index)).map(|(_, sold)| sold).collect()
}

fn seller<'a>(sale: &'a SaleName, line: &'a Name) -> &'a str {
    // A forger need not give an added line a whole stamp, but its role makes it end the id with its tag.
    let is_in_basket = line.as_str().len() < TAG_BYTES;
    if is_in_basket { sale.id.device_tag() } else { line.device_tag() }
}
