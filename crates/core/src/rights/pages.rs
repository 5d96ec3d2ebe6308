//! How an [`Item`] is laid out in rows, so that a decision writes only the parts that it changes.
//!
//! Most items are one small row, their [`Head`]. Two things can make an item large, and each goes into [`Page`]s:
//!
//! - A site's slice, once it differs from the first deal. A word from one site then rewrites no other's.
//! - A set of units that is in many runs. The range of unit numbers is halved again and again, until few runs begin
//!   in each part, and each part is a page. So the pages depend only on the set, and a change to one run touches a few.
//!
//! A decision that changes a page writes the head too. So the head alone shows whether two epochs of a forced seam have
//! both changed the item. An item is always read as one writer left it: that writer's head, with that writer's pages.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{Deal, Item, Lent, Slice};
use crate::{Row, Scope, Units, Version, WriterId, codec};

/// What the key of every [`Page`] starts with.
pub const PAGE_PREFIX: &str = "$page/";

/// A set in no more runs than this has no pages. They take about as many bytes as a page's key would.
const INLINE_RUNS_MAX: usize = 12;
/// The most runs in a page. They take about as many bytes as the loan and the right of one grant.
const PAGE_RUNS_MAX: usize = 48;

/// An item's own row.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    /// The item, without what is in its pages. Its counts and flags, its first deal and its keeper are all there.
    pub outline: Item,
    /// How many units are free, wherever they are listed.
    pub free_count: u64,
    /// How many runs and slices are in its pages. A reader that gets those from a later cut can so tell if one has gone.
    pub paged_parts: u64,
}

/// A part of an item that has a row of its own.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Page {
    /// A site's slice, without those of its sets that have pages.
    Slice(Scope, Slice),
    /// Some of the runs of one set.
    Runs(Set, Units),
}

/// Names one of an item's sets of units. A set of a slice names its site, unless the item is itself that slice.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each is the field of that name")]
pub enum Set {
    Free,
    Frozen,
    Withheld,
    Withdrawn,
    Open,
    Idle,
    Recalled,
    Dealt(Option<Scope>),
    GivenBack(Option<Scope>),
    LentToo(Option<Scope>),
}

/// The first unit of a run, and the one after its last.
type Run = [u64; 2];

impl Head {
    /// The head of an item. A [listing](Item::keeper) is written only once, and read by other scopes, so it has no pages.
    pub fn of(item: &Item) -> Self {
        let free_count = item.free.len();
        if item.keeper.is_some() {
            return Self { outline: item.clone(), free_count, paged_parts: 0 };
        }
        let lent = |lent: &Lent| Lent { count: lent.count, seats: inline_part(&lent.seats) };
        let outline = Item {
            free: inline_part(&item.free),
            frozen: inline_part(&item.frozen),
            withheld: inline_part(&item.withheld),
            withdrawn: inline_part(&item.withdrawn),
            open: lent(&item.open),
            idle: lent(&item.idle),
            recalled: lent(&item.recalled),
            deal: Deal { first: item.deal.first.clone(), changed: BTreeMap::new() },
            slice: item.slice.as_deref().map(outline_of_slice).map(Box::new),
            ..*item
        };
        let slices = &item.deal.changed;
        let of_sites = slices.iter().flat_map(|(&site, slice)| sets_of_slice(Some(site), Some(slice)));
        let paged = own_sets(item).chain(of_sites).filter(|(_, units)| has_pages(units));
        let runs: usize = paged.map(|(_, units)| units.runs().len()).sum();
        Self { outline, free_count, paged_parts: (runs + slices.len()) as u64 }
    }

    /// Whether there is more to the item than its outline.
    pub fn has_pages(&self) -> bool {
        self.paged_parts > 0
    }

    /// The whole item. The pages may come in any order.
    pub fn join(self, pages: impl IntoIterator<Item = Page>) -> Item {
        let (mut item, mut sets) = (self.outline, Vec::<(Set, Vec<_>)>::new());
        for page in pages {
            match page {
                Page::Slice(site, slice) => drop(item.deal.changed.insert(site, Arc::new(slice))),
                Page::Runs(set, units) => match sets.last_mut() {
                    Some((last, runs)) if *last == set => runs.extend(units.ranges()),
                    _ => sets.push((set, units.ranges().collect())),
                },
            }
        }
        for (set, runs) in sets {
            let units = set.in_item(&mut item);
            *units = &*units | &runs.into_iter().collect();
        }
        item
    }
}

impl Item {
    /// An item from its own row and the rows of its pages, as the seam's last decision left it.
    pub fn from_rows<'a>(head: &Row, pages: impl IntoIterator<Item = &'a Row>) -> Option<Self> {
        let Version { dot, value } = head.decided()?;
        let versions = pages.into_iter().filter_map(|row| Page::value_by(row, dot.writer));
        let pages: Vec<Page> = versions.map(|value| codec::decode(value).ok()).collect::<Option<_>>()?;
        Some(codec::decode::<Head>(value).ok()?.join(pages))
    }
}

impl Page {
    /// The prefix of an item's pages. An item's name has no spaces, so a space ends it.
    pub fn prefix(item: &str) -> String {
        format!("{PAGE_PREFIX}{item} ")
    }

    /// The prefix of those that list its frozen units.
    pub fn frozen_prefix(item: &str) -> String {
        Set::Frozen.prefix(item)
    }

    /// The name of the item, if this is the key of a page.
    pub fn parse_key(key: &str) -> Option<&str> {
        Some(key.strip_prefix(PAGE_PREFIX)?.split_once(' ')?.0)
    }

    /// What one writer has left in a page's row.
    pub fn value_by(row: &Row, writer: WriterId) -> Option<&crate::Bytes> {
        row.versions.iter().find(|version| version.dot.writer == writer).map(|version| &version.value)
    }

    /// The pages to write, or with no value to remove, when an item changes.
    pub fn changes(name: &str, old: &Item, new: &Item) -> Vec<(String, Option<Self>)> {
        let mut changes = Changes { name, pages: Vec::new() };
        if new.keeper.is_some() {
            return changes.pages;
        }
        changes.compare_sets(own_sets(old), own_sets(new));
        let sites: BTreeSet<_> = old.deal.changed.keys().chain(new.deal.changed.keys()).collect();
        for site in sites {
            let [old, new] = [old, new].map(|item| item.deal.changed.get(site));
            if old != new {
                let [old, new] = [old, new].map(|slice| slice.map(Arc::as_ref));
                changes.compare_sets(sets_of_slice(Some(*site), old), sets_of_slice(Some(*site), new));
                let page = new.map(|slice| Self::Slice(*site, outline_of_slice(slice)));
                changes.pages.push((format!("{PAGE_PREFIX}{name} site/{site}"), page));
            }
        }
        changes.pages
    }
}

/// The pages of one item that differ.
struct Changes<'a> {
    name: &'a str,
    pages: Vec<(String, Option<Page>)>,
}

impl Changes<'_> {
    fn compare_sets<'a>(
        &mut self,
        old: impl Iterator<Item = (Set, &'a Units)>,
        new: impl Iterator<Item = (Set, &'a Units)>,
    ) {
        for ((set, old), (_, new)) in old.zip(new) {
            if (has_pages(old) || has_pages(new)) && old != new {
                let mut old = pages_of(old);
                for (start, runs) in pages_of(new) {
                    if old.remove(&start) != Some(runs) {
                        let units = runs.iter().map(|&[first, end]| first..end).collect();
                        self.pages.push((set.key(self.name, start), Some(Page::Runs(set, units))));
                    }
                }
                self.pages.extend(old.into_keys().map(|start| (set.key(self.name, start), None)));
            }
        }
    }
}

impl Set {
    /// The key of its page for the part of the unit numbers that begins at `start`.
    fn key(self, item: &str, start: u64) -> String {
        format!("{}{start:x}", self.prefix(item))
    }

    fn prefix(self, item: &str) -> String {
        let (field, site) = match self {
            Self::Free => ("free", None),
            Self::Frozen => ("frozen", None),
            Self::Withheld => ("withheld", None),
            Self::Withdrawn => ("withdrawn", None),
            Self::Open => ("open", None),
            Self::Idle => ("idle", None),
            Self::Recalled => ("recalled", None),
            Self::Dealt(site) => ("dealt", site),
            Self::GivenBack(site) => ("given-back", site),
            Self::LentToo(site) => ("lent-too", site),
        };
        format!("{PAGE_PREFIX}{item} {field}/{}/", site.as_ref().map_or("", Scope::as_str))
    }

    fn in_item(self, item: &mut Item) -> &mut Units {
        fn slice(item: &mut Item, site: Option<Scope>) -> &mut Slice {
            match site {
                Some(site) => item.deal.slice_mut(site),
                None => item.slice.get_or_insert_default(),
            }
        }
        match self {
            Self::Free => &mut item.free,
            Self::Frozen => &mut item.frozen,
            Self::Withheld => &mut item.withheld,
            Self::Withdrawn => &mut item.withdrawn,
            Self::Open => &mut item.open.seats,
            Self::Idle => &mut item.idle.seats,
            Self::Recalled => &mut item.recalled.seats,
            Self::Dealt(site) => &mut slice(item, site).dealt,
            Self::GivenBack(site) => &mut slice(item, site).given_back,
            Self::LentToo(site) => &mut slice(item, site).lent_too,
        }
    }
}

/// All of an item's sets but those of the sites' slices, always in the same order.
fn own_sets(item: &Item) -> impl Iterator<Item = (Set, &Units)> {
    let sets = [
        (Set::Free, &item.free),
        (Set::Frozen, &item.frozen),
        (Set::Withheld, &item.withheld),
        (Set::Withdrawn, &item.withdrawn),
        (Set::Open, &item.open.seats),
        (Set::Idle, &item.idle.seats),
        (Set::Recalled, &item.recalled.seats),
    ];
    sets.into_iter().chain(sets_of_slice(None, item.slice.as_deref()))
}

fn sets_of_slice(site: Option<Scope>, slice: Option<&Slice>) -> impl Iterator<Item = (Set, &Units)> {
    static EMPTY: std::sync::LazyLock<Slice> = std::sync::LazyLock::new(Slice::default);
    let Slice { dealt, given_back, lent_too, .. } = slice.unwrap_or(&EMPTY);
    [(Set::Dealt(site), dealt), (Set::GivenBack(site), given_back), (Set::LentToo(site), lent_too)]
        .into_iter()
}

fn outline_of_slice(slice: &Slice) -> Slice {
    Slice {
        dealt: inline_part(&slice.dealt),
        given_back: inline_part(&slice.given_back),
        lent_too: inline_part(&slice.lent_too),
        ..*slice
    }
}

fn has_pages(units: &Units) -> bool {
    units.runs().len() > INLINE_RUNS_MAX
}

fn inline_part(units: &Units) -> Units {
    if has_pages(units) { Units::default() } else { units.clone() }
}

/// A set's pages, by where their parts of the unit numbers begin.
fn pages_of(units: &Units) -> BTreeMap<u64, &[Run]> {
    fn split<'a>(runs: &'a [Run], start: u64, bits: u32, pages: &mut Vec<(u64, &'a [Run])>) {
        if runs.len() > PAGE_RUNS_MAX {
            let middle = start + (1 << (bits - 1));
            let (low, high) = runs.split_at(runs.partition_point(|&[first, _]| first < middle));
            split(low, start, bits - 1, pages);
            split(high, middle, bits - 1, pages);
        } else if !runs.is_empty() {
            pages.push((start, runs));
        }
    }
    let mut pages = Vec::new();
    if has_pages(units) {
        split(units.runs(), 0, u64::BITS, &mut pages);
    }
    pages.into_iter().collect()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn any_units() -> impl Strategy<Value = Units> {
        let run = (0..3000u64, 1..8u64).prop_map(|(first, count)| first..first + count);
        let runs = |count| prop::collection::vec(run.clone(), count).prop_map(Units::from_iter);
        prop_oneof![runs(0..20), runs(0..300)]
    }

    fn any_item() -> impl Strategy<Value = Item> {
        let slice = || {
            (any_units(), any_units()).prop_map(|(dealt, given_back)| Slice {
                dealt,
                given_back,
                ..Slice::default()
            })
        };
        let site = prop::sample::select(&["north", "south"]).prop_map(|name| name.parse().unwrap());
        let sites = prop::collection::btree_map(site, slice().prop_map(Arc::new), 0..3);
        (any_units(), any_units(), prop::option::of(slice()), sites).prop_map(
            |(free, seats, slice, changed)| Item {
                free,
                open: Lent { count: 0, seats },
                slice: slice.map(Box::new),
                deal: Deal { changed, ..Deal::default() },
                ..Item::default()
            },
        )
    }

    proptest! {
        #[test]
        fn an_item_is_read_as_it_was_last_written(items in prop::collection::vec(any_item(), 1..5)) {
            let (mut rows, mut old) = (BTreeMap::new(), Item::default());
            for item in items {
                for (key, page) in Page::changes("cap", &old, &item) {
                    prop_assert_eq!(Page::parse_key(&key), Some("cap"));
                    rows.remove(&key);
                    rows.extend(page.map(|page| (key, page)));
                }
                let head = Head::of(&item);
                prop_assert_eq!(head.has_pages(), !rows.is_empty());
                prop_assert_eq!(&head.join(rows.values().cloned()), &item);
                old = item;
            }
        }

        #[test]
        fn a_change_of_one_unit_writes_few_pages(free in any_units(), unit in 0..3000u64) {
            let with = Item { free: &free | &(unit..unit + 1).into(), ..Item::default() };
            let without = Item { free: &free - &(unit..unit + 1).into(), ..Item::default() };
            for changes in [Page::changes("cap", &with, &without), Page::changes("cap", &without, &with)] {
                prop_assert!(changes.len() <= 6, "{changes:?}");
            }
        }
    }
}
