//! Putting an item's books straight after its seam was forced.
//!
//! Decisions of the overruled voters may turn up at any time, and each leaves its own version of the items that it
//! touched. Their loans stand, since the holders may have sold them. So before such an item is used, its totals are
//! worked out again from the loans, and whatever is out on any of them stops being free.

use seamline_core::Units;
use seamline_core::rights::{CLOSED_PREFIX, Item, Lent, Loan};

use super::Draft;
use super::claims::count_in;

impl Draft<'_> {
    pub(super) fn audit(&self, name: &str, item: &mut Item) {
        let open = self.read_all::<Loan>(&Loan::open_prefix(name));
        let closed = self.read_all::<Loan>(&format!("{CLOSED_PREFIX}{name} "));
        item.open_loans = 0;
        for total in [&mut item.open, &mut item.idle, &mut item.recalled] {
            *total = Lent::default();
        }
        open.iter().for_each(|loan| count_in(item, loan));
        item.recalling &= item.recalled.count > 0;

        let (mut out, mut twice) = (Units::default(), Units::default());
        for loan in open.iter().chain(&closed) {
            twice = &twice | &(&out & &loan.out);
            out = &out | &loan.out;
        }
        (item.free, item.frozen) = (&item.free - &out, &item.frozen - &out);
        if !twice.is_empty() {
            tracing::error!(scope = %self.scope(), item = name, ?twice, "alarm: a forced seam granted units twice");
        }
    }
}
