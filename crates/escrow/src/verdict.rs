//! Whether a claim can be met. The leader and every server's desk judge by this one rule.

use seamline_core::Units;
use seamline_core::limits::SEATS_MAX;
use seamline_core::rights::{Claim, Item, Lent, Refusal, Want};
use serde::{Deserialize, Serialize};

use super::dealing::Outlook;
use super::policy;
use super::seating::Seating;
use super::stock::{is_item_name, is_label};

/// An item, and the queue for it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shelf {
    /// The item's row.
    pub item: Item,
    /// How many units customers are already waiting for.
    pub awaited: u64,
}

/// What can be done for a claim.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Verdict {
    /// These free units are what it wants.
    Grant(Units),
    /// It could be met if idle rights came back unsold, or slices from their sites.
    Wait,
    /// What is left is being sold now. It will soon be known whether those sales go through.
    Unsettled,
    /// It cannot be met.
    Refuse(Refusal),
}

/// Refuses a claim that no item could meet, which bounds the size of those that are queued.
pub fn check_claim(claim: &Claim) -> Result<(), Refusal> {
    match &claim.want {
        _ if !is_item_name(&claim.item) => Err(Refusal::UnknownItem),
        Want::Seats(labels) if labels.len() > SEATS_MAX || !labels.iter().all(|label| is_label(label)) => {
            Err(Refusal::UnknownSeat)
        }
        _ => Ok(()),
    }
}

impl Shelf {
    /// The most units that a recall could still free. Nobody waits for a slice's: that is done at the root.
    pub fn recallable(item: &Item) -> u64 {
        let Outlook { lent, dealt, gathering } = Outlook::of(item);
        let owed = if item.recalling { lent.recalled + gathering } else { 0 };
        if item.slice.is_some() { 0 } else { lent.idle + dealt + owed }
    }

    /// Why a claim gets nothing of an item that has nothing free, as far as can be told without its seat map.
    pub fn none_free(item: &Item, want: &Want) -> Refusal {
        match want {
            _ if Outlook::of(item).held() > 0 || !item.frozen.is_empty() => Refusal::HeldByOthers,
            Want::Seats(_) => Refusal::SeatTaken,
            Want::Count(_) | Want::Together(_) => Refusal::SoldOut,
        }
    }

    /// Judges a claim, behind customers who are waiting for `awaited` units. `seating` is needed unless the claim is
    /// for a mere count.
    ///
    /// It looks ever further for the units: among those that are free, those that a recall could free, and those that
    /// are lent at all or frozen. Only if even those would not do has it sold out.
    pub fn judge(item: &Item, awaited: u64, seating: Option<&Seating>, claim: &Claim) -> Verdict {
        let wanted = match Wanted::resolve(&claim.want, seating) {
            Ok(wanted) => wanted,
            Err(refusal) => return Verdict::Refuse(refusal),
        };
        // Rather than be given short measure, a till that is stocking up waits for the sites' slices to come back.
        let gatherable = Outlook::gatherable(item);
        let could_gather = gatherable > 0 && item.free.len() + gatherable >= claim.want.count();
        if claim.for_later && could_gather && !policy::can_fill(item, claim) {
            return Verdict::Wait;
        }
        if claim.want.count() == 0 && item.free.is_empty() {
            return Verdict::Refuse(Self::none_free(item, &Want::Count(1)));
        }
        if let Some(units) = wanted.among(&item.free) {
            return Verdict::Grant(units);
        }
        // A count needs only to know how many `more` units there are. Seats need to know which, from the `loans`.
        let could_be_met_with = |more: u64, loans: &[&Lent]| match &wanted {
            Wanted::Any(count) => item.free.len() + more >= *count,
            Wanted::These(units) => units
                .iter()
                .all(|unit| item.free.contains(unit) || loans.iter().any(|lent| lent.seats.contains(unit))),
            Wanted::Together(..) => {
                wanted.among(&loans.iter().fold(item.free.clone(), |all, lent| &all | &lent.seats)).is_some()
            }
        };
        let recallable: &[&Lent] = if item.recalling { &[&item.idle, &item.recalled] } else { &[&item.idle] };
        let is_unspoken_for = awaited < item.free.len() + Self::recallable(item);
        if !claim.for_later && is_unspoken_for && could_be_met_with(Self::recallable(item), recallable) {
            Verdict::Wait
        } else if could_be_met_with(Outlook::of(item).held(), &[&item.open]) {
            let is_worth_waiting = item.last_units.is_some() && !claim.for_later;
            if is_worth_waiting { Verdict::Unsettled } else { Verdict::Refuse(Refusal::HeldByOthers) }
        } else if could_be_met_with(
            Outlook::of(item).held() + item.frozen.len(),
            &[&item.open, &Lent { count: item.frozen.len(), seats: item.frozen.clone() }],
        ) {
            Verdict::Refuse(Refusal::HeldByOthers)
        } else if matches!(wanted, Wanted::These(_)) {
            Verdict::Refuse(Refusal::SeatTaken)
        } else {
            Verdict::Refuse(Refusal::SoldOut)
        }
    }
}

/// A [`Want`] in terms of units.
pub(super) enum Wanted<'a> {
    Any(u64),
    These(Units),
    Together(u64, &'a Seating),
}

impl<'a> Wanted<'a> {
    pub(super) fn resolve(want: &Want, seating: Option<&'a Seating>) -> Result<Self, Refusal> {
        let seating = || seating.ok_or(Refusal::UnknownSeat);
        match want {
            _ if want.count() == 0 => Ok(Self::Any(0)),
            Want::Count(count) => Ok(Self::Any(*count)),
            Want::Together(count) => Ok(Self::Together(*count, seating()?)),
            Want::Seats(labels) => match seating()?.units(labels) {
                None => Err(Refusal::UnknownSeat),
                // One seat, named twice.
                Some(units) if units.len() < want.count() => Err(Refusal::SeatTaken),
                Some(units) => Ok(Self::These(units)),
            },
        }
    }

    /// Units that would do, if there are any among these.
    pub(super) fn among(&self, units: &Units) -> Option<Units> {
        match self {
            Self::Any(count) => (units.len() >= *count).then(|| units.lowest(*count)),
            Self::These(these) => these.iter().all(|unit| units.contains(unit)).then(|| these.clone()),
            Self::Together(count, seating) => seating.together(*count, units),
        }
    }
}
