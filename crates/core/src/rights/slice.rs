//! Stock dealt out to sites, so that a claim for one of the root's items need not travel to the root's seam.
//!
//! A site's seam may lend just those units that it was *dealt* and has not *given back*, and the root's seam all
//! the others. That rests on two sets, each written by one seam:
//!
//! - The root adds to `dealt` only units that are free in its books, and never deals a unit to one site twice.
//! - The site adds to `given_back` only units that are free in its own.
//!
//! Both sets only grow. Each seam keeps a copy of the whole [`Slice`]. When it changes its half, it tells the other
//! what it has added, in a [`Notice`], and the other takes as free whatever of that is new to it. A notice is a row, so
//! it is not lost, and one that is late or repeated can only make a seam think that it has less than it does.
//! Everything else here is policy.
//!
//! For an item that a stock scope [keeps](super::Item::keeper), that scope's seam plays the root's part.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{Demand, Level};
use crate::{Scope, Units};

/// What the key of every [`Notice`] starts with.
pub const NOTICE_PREFIX: &str = "$notice/";

/// No item's name has this in it, so a slice's name is never taken for one.
const NAME_SEPARATOR: char = '\t';

/// The slices of one of the root's items.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deal {
    /// The slices as the item was created.
    pub first: FirstDeal,
    /// Those that are no longer so. A copy of the item shares them until they change again.
    pub changed: BTreeMap<Scope, Arc<Slice>>,
}

/// An item's first units, in equal runs. No site is told, and each looks here when it needs to.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FirstDeal {
    /// The sites, in the order of their runs.
    pub sites: Arc<[Scope]>,
    /// Where the first run starts.
    pub first_unit: u64,
    /// The length of a run.
    pub units_each: u64,
}

/// What has passed between the root's seam and one site's about one item.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slice {
    /// Every unit that the root ever dealt to the site.
    pub dealt: Units,
    /// Every unit that the site ever gave back.
    pub given_back: Units,
    /// The root's latest word.
    pub call: Call,
    /// The site's latest word.
    pub reply: Reply,
    /// Part of that word: the units that are given back and yet out on the site's loans. Only forcing a seam leaves any.
    pub lent_too: Units,
}

/// What the root wants a site to do with its slice.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Call {
    /// Rises with each of the root's decisions.
    pub sequence: u64,
    /// What the site is to do.
    pub mode: Mode,
    /// How many units of a gathered slice to recall from devices.
    pub recall_units: u64,
}

/// Whether a site may lend its slice, and how much of it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mode {
    /// It gives back what is free, and from then on whatever becomes free.
    #[default]
    Gathered,
    /// It may lend all of it.
    Lend,
    /// The same, once it has given back what it can of all that it has beyond its target at this level.
    Trim(Level),
}

/// What the owner needs to know of a site to share an item out.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// Of its tills and its customers together.
    pub demand: Demand,
    /// How many units of the slice it cannot share: those that are sold, held firmly, or on tills that do not answer.
    /// Unlike a count of the rest, this stays true while a deal is on its way.
    pub used: u64,
    /// How many free units of a gathered slice are too scattered for the site to give back unasked.
    pub scattered: u64,
}

/// What a site says of its slice. The totals are kept up only while the slice is gathered.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reply {
    /// The site's decision that made it.
    pub sequence: u64,
    /// The [`Call`] that it follows. To one that only lets it lend, a site replies when it runs low.
    pub call_sequence: u64,
    /// What is out on the site's open loans.
    pub totals: Totals,
    /// How it stands.
    pub report: Report,
}

/// Sums over some of an item's open loans, as in [`super::Item`].
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    /// How many loans.
    pub loans: u64,
    /// The units that are out on them.
    pub open: u64,
    /// The part of those that their holders may keep.
    pub idle: u64,
    /// The part that has been recalled.
    pub recalled: u64,
}

/// What one decision did to a slice, in a row of the other seam's scope until that one has taken it in.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notice {
    /// The scope of the seam that wrote it.
    pub from: Scope,
    /// The item, by the name that it has in the reader's books.
    pub name: String,
    /// The slice, with only those units in its two sets that the decision dealt or gave back, and the first deal.
    pub slice: Slice,
}

impl Deal {
    /// The units that some site has [lent too](Slice::lent_too).
    pub fn lent_too(&self) -> Units {
        self.changed.values().flat_map(|slice| slice.lent_too.ranges()).collect()
    }

    /// The sites that were ever dealt anything, or have asked to be.
    pub fn sites(&self) -> Vec<Scope> {
        let mut sites =
            Vec::from_iter(self.unchanged().map(|(site, _)| site).chain(self.changed.keys().copied()));
        sites.sort_unstable();
        sites
    }

    /// The sites whose slices are as they were first dealt, each with its units.
    pub fn unchanged(&self) -> impl Iterator<Item = (Scope, Range<u64>)> {
        let sites = self.first.sites.iter().enumerate().filter(|(_, site)| !self.changed.contains_key(site));
        sites.map(|(place, &site)| (site, self.first.run(place)))
    }

    /// A site's slice, which may be empty.
    pub fn slice(&self, site: Scope) -> Cow<'_, Slice> {
        self.changed
            .get(&site)
            .map_or_else(|| Cow::Owned(self.first.slice(site)), |slice| Cow::Borrowed(&**slice))
    }

    /// A site's slice, to be changed.
    pub fn slice_mut(&mut self, site: Scope) -> &mut Slice {
        Arc::make_mut(self.changed.entry(site).or_insert_with(|| Arc::new(self.first.slice(site))))
    }

    /// Whether a site may lend its slice.
    pub fn lets_lend(&self, site: Scope) -> bool {
        self.changed.get(&site).map_or_else(|| self.first.sites.contains(&site), |slice| !slice.is_gathered())
    }

    /// All the units that are with sites, free or not.
    pub fn away(&self) -> Units {
        let unchanged = self.unchanged().map(|(_, run)| run).collect();
        self.changed.values().fold(unchanged, |all, slice| &all | &slice.units())
    }
}

impl FirstDeal {
    /// A site's slice, which may be empty.
    pub fn slice(&self, site: Scope) -> Slice {
        let Some(place) = self.sites.iter().position(|&other| other == site) else { return Slice::default() };
        Slice { dealt: self.run(place).into(), call: Call::to_lend(1), ..Slice::default() }
    }

    fn run(&self, place: usize) -> Range<u64> {
        let first = self.first_unit + place as u64 * self.units_each;
        first..first + self.units_each
    }
}

impl Slice {
    /// The name under which a site keeps the books of its slice of an item, as if it were an item of its own.
    /// A stock scope keeps the whole item under the same name.
    pub fn name(owner: Scope, item: &str) -> String {
        format!("{owner}{NAME_SEPARATOR}{item}")
    }

    /// The owner and the item, if this is the name of a slice.
    pub fn parse_name(name: &str) -> Option<(Scope, &str)> {
        let (owner, item) = name.split_once(NAME_SEPARATOR)?;
        Some((owner.parse().ok()?, item))
    }

    /// The units that are with the site, free or not.
    pub fn units(&self) -> Units {
        &self.dealt - &self.given_back
    }

    /// How many of those there are.
    pub fn count(&self) -> u64 {
        self.dealt.len().saturating_sub(self.given_back.len())
    }

    /// What a [`Notice`] is to say of it, if the other seam has been told of `earlier`.
    pub fn news_since(&self, earlier: &Self) -> Self {
        let given_back = self.given_back.gained_since(&earlier.given_back);
        // Whatever is given back was dealt, in a part of a slice as in the whole.
        let dealt = &self.dealt.gained_since(&earlier.dealt) | &given_back;
        Self { dealt, given_back, lent_too: self.lent_too.clone(), ..*self }
    }

    /// Whether the site is to give back all that is free.
    pub fn is_gathered(&self) -> bool {
        self.call.mode == Mode::Gathered
    }

    /// Whether the site's latest word follows the root's.
    pub fn has_reply(&self) -> bool {
        self.reply.call_sequence >= self.call.sequence
    }

    /// Takes in another copy, or a part of one. The order and the number of times make no difference.
    pub fn merge(&mut self, other: &Self) {
        self.dealt = &self.dealt | &other.dealt;
        self.given_back = &self.given_back | &other.given_back;
        self.call = std::cmp::max_by_key(other.call, self.call, |call| call.sequence);
        if other.reply.sequence > self.reply.sequence {
            (self.reply, self.lent_too) = (other.reply, other.lent_too.clone());
        }
    }
}

impl Call {
    /// The call that lets a site lend its slice.
    pub fn to_lend(sequence: u64) -> Self {
        Self { sequence, mode: Mode::Lend, recall_units: 0 }
    }
}

impl Notice {
    /// Its key, given its decision's sequence number. A seam takes notices in the order of their keys, so it has heard
    /// of all that a site has given back before it hears that the site has nothing left.
    pub fn key(&self, sequence: u64) -> String {
        format!("{}{}/{sequence:016x}", Self::prefix(&self.name), self.from)
    }

    /// What the keys of an item's notices begin with.
    pub fn prefix(name: &str) -> String {
        format!("{NOTICE_PREFIX}{name} ")
    }
}
