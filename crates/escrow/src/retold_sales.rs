//! Late sales of lost counted stock that arrived before format 35, when a seam kept no [debts](super::debts) and dropped their word.
//!
//! The holder's home still has them, as uses of a right that it lacks. So it [tells of them again](super::backfill). The item's
//! seam books just those units that were lost and that nothing had replaced by format 35. An operator who added stock before
//! that was told to add only what is unsold. And the units that the restore kept were booked, and may since have been refunded.

use seamline_core::rights::{Grant, Item, Return, Slice};
use seamline_core::{Row, Units, codec};

use super::Draft;

impl Draft<'_> {
    /// Tells the lender again of what a row shows as sold of a right that a restore has lost. False if there is nothing.
    pub(super) fn retell_sales(&mut self, key: &str, row: &Row) -> bool {
        let usage = row
            .usage
            .as_ref()
            .filter(|it| row.versions.is_empty() && !it.spent.is_empty() && !it.is_written_off());
        let Some(usage) = usage else { return false };
        let Some(grant) = Grant::of_right_key(key).filter(|it| self.is_from_before_a_restore(it)) else {
            return false;
        };
        let word = Return::late_sale(grant, usage.spent.clone());
        self.put(word.grant.lender, word.retold_key(), Some(codec::encode(&word).into()));
        true
    }

    /// It goes the same way as the first word did.
    pub(super) fn take_retold_sale(&mut self, word: Return) {
        let word = Return { closes: word.closes || self.is_unproven_by_note(&word), ..word };
        let Grant { scope, ref item, lender, .. } = word.grant;
        let keeper = self.keeper_of(scope, item);
        if word.sold.is_empty() || !self.is_from_before_a_restore(&word.grant) {
            return;
        } else if keeper != self.scope() {
            if [lender, scope].contains(&self.scope()) {
                self.put(keeper, word.retold_key(), Some(codec::encode(&word).into()));
            }
            return;
        }
        let name = self.name_of(&word.grant);
        // The word names no seats, but the first word of a sale of seats was kept.
        if self.waiting_bytes(&name) > 0 || self.item(&name).is_some_and(|item| item.seated) {
            return;
        }
        let key = self.unreplaced_key(item);
        let first_lost = self.read(&key).or_else(|| self.read_in(scope, &key));
        let first_lost = first_lost.unwrap_or_else(|| self.item(&name).map_or(0, |item| item.next_unit));
        let lost = word.part(&(&word.sold - &Units::from(0..first_lost)));
        if !lost.sold.is_empty() {
            self.take_return(&lost);
        }
    }

    /// Must precede a change to stock. The first addition to a count since a restore records where the item's lost units began,
    /// since the word of their sales may yet come.
    pub(super) fn note_addition(&mut self, name: &str, changed: &Item) {
        let next_unit = self.item_or_listing(name).map_or(0, |item| item.next_unit);
        let adds_count = !changed.seated && changed.next_unit > next_unit;
        if adds_count && next_unit < self.first_unit_since_restore(name) {
            let item = Slice::parse_name(name).map_or(name, |(_, item)| item);
            self.write(self.unreplaced_key(item), &next_unit);
        }
    }

    fn unreplaced_key(&self, item: &str) -> String {
        format!("$unreplaced/{}/{item}", self.cut.incarnation())
    }
}
