//! What a seam does with a row of its own that makes no sense.
//!
//! Taking it for an absent one could sell its units again. So the row is [rejected](super::Rows::reject), which
//! throws away the decision that was being drafted and stops the server. Other hosts have the same row, so this is
//! not treated as damage, for which a server would set its state aside.

use seamline_core::rights::{
    ClaimId, Enrolment, FirstDeal, Head, Item, Loan, Notice, Page, Return, SeatMap, Slice, StockOutcome,
    Totals,
};
use seamline_core::{Bytes, Units, WriterId, codec};
use serde::de::DeserializeOwned;

use super::Rows;

/// Above any count that a seam makes, even a forced one, and low enough for a few to be added up.
const COUNT_MAX: u64 = 1 << 61;

/// A value that only seams write.
pub trait Booked: DeserializeOwned {
    /// Whether the arithmetic that is done with it is safe.
    fn is_sound(&self) -> bool {
        true
    }

    /// None if it makes no sense.
    fn decode(value: &Bytes) -> Option<Self> {
        codec::decode(value).ok().filter(Self::is_sound)
    }

    /// The same, and rejects the row if so.
    fn decode_in(cut: &dyn Rows, key: &str, value: &Bytes) -> Option<Self> {
        Self::decode(value).or_else(|| {
            cut.reject(key);
            None
        })
    }
}

impl Booked for Item {
    fn is_sound(&self) -> bool {
        let FirstDeal { sites, first_unit, units_each } = &self.deal.first;
        let dealt = units_each.checked_mul(sites.len().max(1) as u64);
        let is_deal_sound = dealt.is_some_and(|dealt| add_up([dealt, *first_unit]))
            && are_slices_sound(self.deal.changed.values().map(|slice| &**slice));
        let counts =
            [self.stock, self.added, self.next_unit, self.free.len(), self.frozen.len(), self.withheld.len()];
        is_deal_sound
            && are_slices_sound(self.slice.as_deref().into_iter())
            && counts.into_iter().chain(counts_of(self.totals())).all(|count| count <= COUNT_MAX)
    }
}

impl Booked for Notice {
    fn is_sound(&self) -> bool {
        are_slices_sound([&self.slice].into_iter())
    }
}

impl Booked for Loan {
    fn is_sound(&self) -> bool {
        self.granted.len() <= COUNT_MAX
            && self.out.is_subset(&self.granted)
            && self.moved.iter().all(|(unit, place)| *unit.max(place) <= COUNT_MAX)
    }
}

impl Booked for ClaimId {}
impl Booked for Enrolment {}
/// An item is checked once it is whole.
impl Booked for Head {}
impl Booked for Page {}
impl Booked for Return {}
impl Booked for SeatMap {}
impl Booked for (WriterId, SeatMap) {}
impl Booked for Units {}
impl Booked for u64 {}
impl Booked for StockOutcome {}

fn are_slices_sound<'a>(slices: impl Iterator<Item = &'a Slice> + Clone) -> bool {
    let is_sound = |slice: &Slice| slice.dealt.len() <= COUNT_MAX && slice.given_back.is_subset(&slice.dealt);
    slices.clone().all(is_sound)
        && add_up(slices.clone().map(|slice| slice.dealt.len() - slice.given_back.len()))
        && (0..4).all(|index| add_up(slices.clone().map(|slice| counts_of(slice.reply.totals)[index])))
}

fn counts_of(Totals { loans, open, idle, recalled }: Totals) -> [u64; 4] {
    [loans, open, idle, recalled]
}

fn add_up(counts: impl IntoIterator<Item = u64>) -> bool {
    counts.into_iter().fold(0, u64::saturating_add) <= COUNT_MAX
}
