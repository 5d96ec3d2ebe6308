//! Putting an item's books straight after its seam was forced.
//!
//! Decisions of the overruled voters may turn up at any time, and each leaves its own version of the items that it
//! touched. Their loans stand, since the holders may have sold them. So before such an item is used, its totals are
//! worked out again from the loans, and whatever is out on any of them stops being free. What they dealt
//! to a site or gave back to the root stands too, since the other seam may have lent it.

use seamline_core::Units;
use seamline_core::rights::{Item, Lent, Loan};

use super::Draft;
use super::book::decode_own;
use super::claims::count_in;
use super::dealing::{Outlook, take_back};
use super::slices::take_dealt;

impl Draft<'_> {
    pub(super) fn audit(&self, name: &str, item: &mut Item) {
        let open = self.read_all::<Loan>(&Loan::open_prefix(name));
        let closed = self.read_all::<Loan>(&Loan::closed_prefix(name));
        (item.open_loans, item.last_units) = (0, None);
        for total in [&mut item.open, &mut item.idle, &mut item.recalled] {
            *total = Lent::default();
        }
        open.iter().for_each(|loan| count_in(item, loan));
        for version in self.cut.row(&Item::key(name)).versions {
            let other: Item = decode_own(&version.value);
            other.slice.iter().for_each(|slice| take_dealt(item, slice));
            other.deal.sites().into_iter().for_each(|site| take_back(item, site, &other.deal.slice(site)));
        }
        item.recalling &= Outlook::of(item).is_owed();

        let slices = item.deal.sites().into_iter().map(|site| item.deal.slice(site).units());
        let given_back = item.slice.iter().map(|slice| slice.given_back.clone());
        let (mut out, mut twice) = (Units::default(), Units::default());
        for units in open.into_iter().chain(closed).map(|loan| loan.out).chain(slices).chain(given_back) {
            twice = &twice | &(&out & &units);
            out = &out | &units;
        }
        (item.free, item.frozen) = (&item.free - &out, &item.frozen - &out);
        if !twice.is_empty() {
            tracing::error!(scope = %self.scope(), item = name, ?twice, "alarm: a forced seam granted units twice");
        }
    }
}
