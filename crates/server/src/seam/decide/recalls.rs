//! Asking for idle rights back. A recall frees nothing: only the holder knows what it has not sold.

use seamline_core::Units;
use seamline_core::rights::{Loan, Terms};

use super::Draft;
use super::claims::{count_in, count_out};

/// Which of an item's idle loans a decision will recall.
pub(super) enum Recall {
    All,
    Holding(Units),
}

impl Draft<'_> {
    /// Notes that the idle loans of these seats, or all the item's, are to be recalled when the decision is
    /// closed. Finding them takes a scan, so it is done once for all the claims that need it.
    pub(super) fn recall(&mut self, name: &str, seats: Option<Units>) {
        let Some(item) = self.item(name).filter(|item| item.idle.count > 0) else { return };
        if seats.as_ref().is_some_and(|seats| !seats.iter().any(|seat| item.idle.seats.contains(seat))) {
            return;
        }
        self.item_mut(name).recalling = true;
        let recall = match (self.recalls.remove(name), seats) {
            (Some(Recall::All), _) | (_, None) => Recall::All,
            (Some(Recall::Holding(earlier)), Some(seats)) => Recall::Holding(&earlier | &seats),
            (None, Some(seats)) => Recall::Holding(seats),
        };
        self.recalls.insert(name.to_owned(), recall);
    }

    /// The items of which this decision recalls something.
    pub fn recalled_items(&self) -> impl Iterator<Item = &String> {
        self.recalls.keys()
    }

    /// Stops customers from waiting for rights that have not come back. Those stay with their holders.
    pub fn end_recall(&mut self, name: &str) {
        if self.item(name).is_some_and(|item| item.recalling) {
            self.item_mut(name).recalling = false;
        }
    }

    pub(super) fn make_recalls(&mut self) {
        for (name, recall) in std::mem::take(&mut self.recalls) {
            for mut loan in self.read_all::<Loan>(&Loan::open_prefix(&name)) {
                let is_wanted = match &recall {
                    Recall::All => true,
                    Recall::Holding(seats) => !(seats & &loan.out).is_empty(),
                };
                if loan.terms == Terms::ForLater && is_wanted {
                    let item = self.item_mut(&name);
                    count_out(item, &loan);
                    loan.terms = Terms::Recalled;
                    count_in(item, &loan);
                    item.recalling = true;
                    self.write_loan_and_right(&loan);
                }
            }
        }
    }
}
