//! Stock dealt out to sites, so that a claim for one of the root's items need not travel to the root's seam.
//!
//! A site's seam may lend just those units that it was *dealt* and has not *given back*, and the root's seam all
//! the others. That rests on two sets, each written by one seam:
//!
//! - The root adds to `dealt` only units that are free in its books, and never deals a unit to one site twice.
//! - The site adds to `given_back` only units that are free in its own.
//!
//! Both sets only grow. So each seam keeps a copy of the whole [`Slice`], sends it to the other as a [`Notice`]
//! when it changes its half, and takes as free whatever is new in the other's half. A notice that is late, repeated
//! or overtaken can only make a seam think that it has less than it does. Everything else here is policy.
//!
//! For an item that a stock scope [keeps](super::Item::keeper), that scope's seam plays the root's part.

use std::borrow::Cow;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Demand, Level};
use crate::{Scope, Units};

/// What the key of every [`Notice`] starts with.
pub const NOTICE_PREFIX: &str = "$notice/";

/// No item's name has this in it, so a slice's name is never taken for one.
const NAME_SEPARATOR: char = '\t';

/// The slices of one of the root's items.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Deal {
    /// Each site's, as it stands.
    Listed(BTreeMap<Scope, Slice>),
    /// As the item was created: its first units in equal runs. No site is told, and each looks here when it needs to.
    Even {
        /// The sites, in the order of their runs.
        sites: Vec<Scope>,
        /// Where the first run starts.
        first_unit: u64,
        /// The length of a run.
        units_each: u64,
    },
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

/// One seam's copy of a slice, in a row of the other's scope until that one has taken it in.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notice {
    /// The scope of the seam that wrote it.
    pub from: Scope,
    /// The item, by the name that it has in the reader's books.
    pub name: String,
    /// The slice.
    pub slice: Slice,
}

impl Default for Deal {
    fn default() -> Self {
        Self::Listed(BTreeMap::new())
    }
}

impl Deal {
    /// The units that some site has [lent too](Slice::lent_too).
    pub fn lent_too(&self) -> Units {
        match self {
            Self::Listed(slices) => slices.values().flat_map(|slice| slice.lent_too.ranges()).collect(),
            Self::Even { .. } => Units::default(),
        }
    }

    /// The sites that were ever dealt anything.
    pub fn sites(&self) -> Vec<Scope> {
        match self {
            Self::Listed(slices) => slices.keys().copied().collect(),
            Self::Even { sites, .. } => sites.clone(),
        }
    }

    /// A site's slice, which may be empty.
    pub fn slice(&self, site: Scope) -> Cow<'_, Slice> {
        match self {
            Self::Listed(slices) => slices.get(&site).map(Cow::Borrowed),
            Self::Even { sites, first_unit, units_each } => {
                sites.iter().position(|&other| other == site).map(|place| {
                    let first = first_unit + place as u64 * units_each;
                    let call = Call::to_lend(1);
                    Cow::Owned(Slice { dealt: (first..first + units_each).into(), call, ..Slice::default() })
                })
            }
        }
        .unwrap_or_default()
    }

    /// A site's slice, to be changed.
    pub fn slice_mut(&mut self, site: Scope) -> &mut Slice {
        if let Self::Even { sites, .. } = self {
            let sites = sites.clone();
            *self =
                Self::Listed(sites.into_iter().map(|site| (site, self.slice(site).into_owned())).collect());
        }
        let Self::Listed(slices) = self else { unreachable!("it has just been listed") };
        slices.entry(site).or_default()
    }

    /// Whether a site may lend its slice.
    pub fn lets_lend(&self, site: Scope) -> bool {
        match self {
            Self::Listed(slices) => slices.get(&site).is_some_and(|slice| !slice.is_gathered()),
            Self::Even { sites, .. } => sites.contains(&site),
        }
    }

    /// All the units that are with sites, free or not.
    pub fn away(&self) -> Units {
        match self {
            Self::Listed(slices) => {
                slices.values().fold(Units::default(), |all, slice| &all | &slice.units())
            }
            Self::Even { sites, first_unit, units_each } => {
                (*first_unit..first_unit + sites.len() as u64 * units_each).into()
            }
        }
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

    /// Whether the site is to give back all that is free.
    pub fn is_gathered(&self) -> bool {
        self.call.mode == Mode::Gathered
    }

    /// Whether the site's latest word follows the root's.
    pub fn has_reply(&self) -> bool {
        self.reply.call_sequence >= self.call.sequence
    }

    /// Takes in another copy. The order and the number of times make no difference.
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
    /// Its key. A seam's next notice about the slice replaces this one, and says all that this one did.
    pub fn key(&self) -> String {
        format!("{NOTICE_PREFIX}{} {}", self.name, self.from)
    }
}
