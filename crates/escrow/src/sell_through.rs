//! Following the units that are unsold at one moment, until each has been sold.
//!
//! A best-seller's refunds are sold again as they come. With dozens a second some loan is always open, so at no one
//! moment do the books show every unit sold. An item has *sold through* once they have shown a sale of each unit that
//! lacked one when a customer asked. "Sold out" is then as true for that customer as it ever is: only a refund that
//! was booked after the customer asked can be unsold.
//!
//! A unit is struck off only as the loan that it is out on closes. Whatever else becomes of it, the wait just never ends.

use std::collections::BTreeMap;

use seamline_core::Units;
use seamline_core::rights::{Loan, Terms};

use super::Draft;
use super::dealing::Outlook;

/// What is left of the units that were unsold at one moment.
pub struct Unsold {
    /// The loans that were open then have lower numbers than this.
    next_grant: u64,
    /// How many units are still out on those.
    lent: u64,
    /// The units that were free, or have come back from those loans.
    loose: Units,
}

/// What a return did to an open loan.
struct Change {
    grant: u64,
    freed: Units,
    sold: Units,
}

/// One decision's changes to the open loans of the items that are being followed.
#[derive(Default)]
pub(super) struct Followed(BTreeMap<String, Vec<Change>>);

impl Unsold {
    pub fn is_empty(&self) -> bool {
        self.lent == 0 && self.loose.is_empty()
    }
}

impl Followed {
    /// Notes that `freed` units have left an open loan, which may have closed.
    pub fn note_return(&mut self, name: &str, loan: &Loan, freed: &Units, is_open: bool) {
        // A lost grant's loan can be opened late, under an old number.
        if let Some(changes) = self.0.get_mut(name).filter(|_| loan.terms != Terms::Lost) {
            let sold = if is_open { Units::default() } else { loan.places_out() };
            changes.push(Change { grant: loan.grant.number, freed: freed.clone(), sold });
        }
    }
}

impl Draft<'_> {
    /// A counted item's unsold units. None if a site has any, or a till that is not about to sell them.
    pub fn unsold(&mut self, name: &str) -> Option<Unsold> {
        // A forced seam takes over another epoch's loans, whose numbers say nothing of their age.
        let (was_forced, next_grant) = (self.was_forced(), self.last_grant_number() + 1);
        let item =
            self.item(name).filter(|item| !item.seated && item.slice.is_none() && !item.is_deleted())?;
        let is_any_away = Outlook::of(item).held() > item.open.count || !item.frozen.is_empty();
        let is_any_kept = item.idle.count + item.recalled.count > 0;
        let unsold = || Unsold { next_grant, lent: item.open.count, loose: item.free.clone() };
        (!was_forced && !is_any_away && !is_any_kept).then(unsold)
    }

    /// Has this decision note what becomes of an item's open loans. Call it before any return is taken.
    pub fn follow(&mut self, name: &str) {
        self.followed.0.insert(name.to_owned(), Vec::new());
    }

    /// Strikes off what this decision's returns show to be sold, and says whether nothing is left. Call it once in each
    /// decision after the one that gave `unsold`.
    pub fn has_sold_through(&self, name: &str, unsold: &mut Unsold) -> bool {
        for Change { grant, freed, sold } in self.followed.0.get(name).into_iter().flatten() {
            if *grant < unsold.next_grant {
                unsold.lent = unsold.lent.saturating_sub(freed.len() + sold.len());
                unsold.loose = &unsold.loose | freed;
            } else {
                unsold.loose = &unsold.loose - sold;
            }
        }
        unsold.is_empty()
    }
}
