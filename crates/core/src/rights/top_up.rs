//! Stocking up ahead of need. A till says how fast it sells, and its seam decides how much that is worth.
//!
//! None of this bears on safety. A top-up is granted as a loan like any other, and a trim only asks.

use std::iter::Sum;
use std::ops::Add;

use serde::{Deserialize, Serialize};

use super::ClaimId;
use crate::Scope;

/// How fast a till or a site sells an item, and how much of it it would hold if there were plenty.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Demand {
    /// The mean rate of its sales.
    pub units_per_hour: u64,
    /// The most that it has any use for.
    pub want: u64,
}

/// A till's request for its share of an item. It is answered like a claim: by a right, or by a refusal.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct TopUp {
    /// The holder's number for it, from the same series as its claims.
    pub id: ClaimId,
    /// The scope that owns the item.
    pub scope: Scope,
    /// The item.
    pub item: String,
    /// The till's demand. The seam remembers it until the next top-up.
    pub demand: Demand,
    /// How many units it has left towards that.
    pub stock: u64,
}

/// A seam's request that a till hand back what it has beyond its share. Units that it holds firmly do not count.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trim {
    /// The scope that owns the item.
    pub scope: Scope,
    /// The item.
    pub item: String,
    /// How many units the till may keep.
    pub keep: u64,
}

/// For how long every till's or site's stock of an item is meant to last.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Level {
    /// Each can have all that it wants.
    Plenty,
    /// So many milliseconds of its own sales.
    Milliseconds(u64),
}

impl Demand {
    /// The mean rate of sales, in units a second.
    pub fn units_per_s(self) -> f64 {
        self.units_per_hour as f64 / 3600.0
    }

    /// Whether it is so unlike what was last said that it is worth a message: by over a quarter, either way.
    pub fn is_news_after(self, earlier: Self) -> bool {
        let differs = |one: u64, other: u64| one.abs_diff(other) > one.max(other) / 4;
        differs(self.units_per_hour, earlier.units_per_hour) || differs(self.want, earlier.want)
    }

    /// Whether it has fallen to nothing, or to a quarter of the rate, so that others should have most of the share.
    pub fn has_lapsed_since(self, earlier: Self) -> bool {
        earlier.want > 0 && (self.want == 0 || self.units_per_hour < earlier.units_per_hour.div_ceil(4))
    }
}

impl Add for Demand {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            units_per_hour: self.units_per_hour.saturating_add(other.units_per_hour),
            want: self.want.saturating_add(other.want),
        }
    }
}

impl Sum for Demand {
    fn sum<I: Iterator<Item = Self>>(demands: I) -> Self {
        demands.fold(Self::default(), Add::add)
    }
}

impl TopUp {
    /// The most that can be granted for it.
    pub fn units_max(&self) -> u64 {
        self.demand.want.saturating_sub(self.stock)
    }
}
