//! Sales of [released](super::releases) units that arrived before format 35, when no seam booked those.
//!
//! A refund of such a sale left no trace either, so the books cannot say whether it stands. Its units are therefore frozen, and an
//! operator releases those that were refunded. The holder's home [finds](super::backfill) the sales, and leaves word for the lender
//! in a row that earlier releases pass over. The word stays until each of its units is frozen.

use seamline_core::rights::{RELEASED_PREFIX, Return, Right};
use seamline_core::{Op, Row, Scope, codec};

use super::Draft;
use super::late_sales::known_sales;
use super::recalls::Recall;

pub(super) const PREFIX: &str = "$unbooked/";

impl Draft<'_> {
    /// Tells the lender of the sales among the units in a release's row. False if there are none to tell of.
    pub(super) fn tell_of_unbooked_sales(&mut self, released_key: &str, released: &Row) -> bool {
        let Some(key) = released_key.strip_prefix(RELEASED_PREFIX) else { return false };
        let right = self.cut.row(key);
        let sold = right.usage.as_ref().zip(released.usage.as_ref());
        let word = sold.and_then(|(used, released)| {
            Return::sale_of_returned(&right, &(&used.spent & &released.handed_back))
        });
        // A restore has frozen all that is older.
        let is_due = |word: &Return| {
            self.cut.row(&Right::bookable_key(key)).is_empty() && !self.is_from_before_a_restore(&word.grant)
        };
        let Some(word) = word.filter(is_due) else { return false };
        self.leave_word(word.grant.lender, format!("{PREFIX}{key}"), &word);
        true
    }

    /// Freezes what it can for the word under a key. Returns whether that is all.
    pub(super) fn freeze_for_unbooked_sale(&mut self, key: &str, is_first_try: bool) -> bool {
        let word = self.value(key).and_then(|value| codec::decode::<Return>(&value).ok());
        let Some(word) = word else { return true };
        // A sale that came since has been booked.
        let booked = self.loan(&word.grant).map(|(loan, _)| known_sales(&loan).clone()).unwrap_or_default();
        let mut rest = word.part(&(&(&word.sold - &booked) - &self.counted_sales(&word.grant)));
        let name = &self.name_of(&word.grant);
        if let Some(keeper) = self.dealer_of(&word.grant) {
            // Nothing is frozen in a slice.
            self.leave_word(keeper, key.to_owned(), &rest);
            rest.sold = Default::default();
        } else if let Some(item) = self.item(name).filter(|_| !rest.sold.is_empty()) {
            let (units, done) = if item.seated {
                (&item.free & &rest.sold, &(&item.free | &item.frozen) & &rest.sold)
            } else {
                let units = item.free.lowest(rest.sold.len());
                let done = rest.sold.lowest(units.len());
                (units, done)
            };
            if !units.is_empty() {
                tracing::warn!(scope = %self.scope(), item = name, ?units, "freezing released units that may be sold");
                self.balances.waive();
                let item = self.item_mut(name);
                item.free = &item.free - &units;
                item.frozen = &item.frozen | &units;
            }
            rest = rest.part(&(&rest.sold - &done));
            if is_first_try && !rest.sold.is_empty() {
                self.recall(name, Recall { units: u64::MAX, ..Recall::default() });
            }
        }
        let replaces = self.cut.row(key).dots();
        if rest.sold.is_empty() {
            self.edit(self.scope(), key.to_owned(), Op::Remove { replaces });
        } else if rest.sold != word.sold {
            self.edit(
                self.scope(),
                key.to_owned(),
                Op::Write { replaces, value: codec::encode(&rest).into() },
            );
        }
        rest.sold.is_empty()
    }

    fn leave_word(&mut self, seam: Scope, key: String, word: &Return) {
        self.put(seam, key, Some(codec::encode(word).into()));
    }
}
