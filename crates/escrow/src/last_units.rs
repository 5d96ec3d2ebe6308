//! When an item's [`LastUnits`] are kept: from when it runs out, for as long as only refunds trickle in.
//!
//! Seats do without. They sell in rushes, where a prompt "held by others" is worth more than a slow "sold out".

use seamline_core::Units;
use seamline_core::rights::{Item, LastUnits, Loan};

use super::Draft;
use super::dealing::Outlook;

/// With more than this free, an item is no longer running out.
const FREE_UNITS_MAX: u64 = 256;

impl Draft<'_> {
    /// Looks at an item as the decision leaves it.
    pub(super) fn review_last_units(&self, name: &str, item: &mut Item) {
        // The root is not told which units its sites sell, and a unit that is frozen or kept is not worth a wait.
        let for_now = item.open.count.saturating_sub(item.idle.count + item.recalled.count);
        if Outlook::of(item).held() + item.frozen.len() > for_now || item.free.len() > FREE_UNITS_MAX {
            item.last_units = None;
        } else if let Some(last_units) = &mut item.last_units {
            last_units.add(self.sequence(), &item.free);
        } else if item.free.is_empty() && for_now > 0 && !item.seated && item.slice.is_none() {
            let loans = self.read_all::<Loan>(&Loan::open_prefix(name));
            let lent: Units = loans.iter().flat_map(|loan| loan.out.ranges()).collect();
            // How long they have been on sale is not known.
            item.last_units.insert(LastUnits::default()).add(0, &lent);
        }
    }
}
