//! Taking units back: the only way in which a unit that was granted becomes free again.
//!
//! A return frees what it names *and* is still out on its grant. A freed unit is never out on that grant
//! again, so acting on a return twice, or on two that overlap, frees each unit once. One that matches no
//! loan is just removed. That rests on the loan alone, so when its last unit is back, the right is retired too.
//!
//! A hand-back is two edits in two scopes: the return to the lender, and the use of the right at the holder's home. A
//! device that gives one dot to two groups can have the first merged without the second. The lender cannot tell, and
//! asking the home would lengthen every recall. So it frees the units, and *confirms* that to the right, which raises
//! the alarm unless it shows them handed back. The forger gains no more than by using the right twice.

use std::collections::BTreeMap;

use seamline_core::limits::SEATS_MAX;
use seamline_core::rights::{
    CHECKED_REFUND_PREFIX, DOUBTED_RETURN_PREFIX, DUE_AUDIT_PREFIX, EARLY_REFUND_PREFIX, Grant, Item, Loan,
    NOTICE_PREFIX, Notice, REFUND_PREFIX, RELAYED_REFUND_PREFIX, RELEASE_PREFIX, RETOLD_SALE_PREFIX,
    RIGHT_PREFIX, Return, Terms,
};
use seamline_core::{Op, Row, Scope, Units, codec, fail_point};

use super::claims::{count_in, count_out};
use super::dealing::{Outlook, withhold};
use super::stock::is_item_name;
use super::{Booked, Draft};

/// How many versions of one row a decision acts on. Only a dishonest device makes many.
const VERSIONS_MAX: usize = 64;
/// A late sale of seats that has read so much of its loan takes its grant's next sales along.
const LARGE_LOAN_BYTES: usize = 2 << 10;
/// It looks at so many rows for those.
const SALES_TOGETHER_MAX: usize = 128;
/// And at no more once they have taken so much. Postponed sales stay, so a till could have large ones read again and again.
const SALES_TOGETHER_BYTES_MAX: usize = 64 << 10;

impl Draft<'_> {
    /// Acts on versions of a return's or a notice's row that are in the cut, and removes just those. If any are left,
    /// that change to the row brings the leader back to it. Returns how many bytes of loans and rights it had to read.
    pub fn take_returns(&mut self, key: &str) -> usize {
        (self.grant_bytes, self.has_return_in_hand) = (0, true);
        if key.starts_with(EARLY_REFUND_PREFIX) {
            self.review_early_refund(key);
        } else if key.starts_with(RIGHT_PREFIX) {
            self.tell_of_returned_sales(key);
        } else {
            self.book.unbooked.forget(key);
            self.take_versions(key);
        }
        self.has_return_in_hand = false;
        self.grant_bytes
    }

    /// Must follow a decision's returns, so that its requests find just those units free that may be sold.
    pub fn settle_returns(&mut self) {
        self.audit_returns();
        self.pay_all_debts();
    }

    /// A small return can name a large loan or right, and reading that is work too.
    pub(super) fn note_grant_read(&mut self, bytes: usize) {
        self.bytes += bytes;
        self.grant_bytes += bytes;
    }

    fn take_versions(&mut self, key: &str) {
        let row = self.cut.row(key);
        if self.is_removed(key, &row) && lone_sale_of_seats(key, &row).is_some() {
            // It was taken along with another.
            return;
        }
        let mut replaces = Vec::new();
        for version in row.versions.iter().take(VERSIONS_MAX) {
            if self.is_full() && !replaces.is_empty() {
                break;
            }
            // Reading it is work too, whatever comes of it.
            self.bytes += version.value.len();
            if key.starts_with(NOTICE_PREFIX) {
                Notice::decode_in(self.cut, key, &version.value)
                    .into_iter()
                    .for_each(|notice| self.take_notice_under(key, notice));
            } else if key.starts_with(DUE_AUDIT_PREFIX) {
                self.take_word_of_audit(&version.value);
            } else if let Ok(returned) = codec::decode::<Return>(&version.value)
                && is_item_name(&returned.grant.item)
            {
                if key.starts_with(RELAYED_REFUND_PREFIX) {
                    self.relay_refund(returned);
                } else if key.starts_with(REFUND_PREFIX) {
                    self.take_refund(returned);
                } else if key.starts_with(DOUBTED_RETURN_PREFIX) {
                    self.vouch_if_retired(&returned);
                } else if key.starts_with(RETOLD_SALE_PREFIX) {
                    self.take_retold_sale(returned);
                } else if key.starts_with(RELEASE_PREFIX) {
                    self.take_release(&returned);
                } else if key.starts_with(CHECKED_REFUND_PREFIX) {
                    self.take_return(&returned);
                } else if let Some((home, freed)) = self.take_return(&returned)
                    && !fail_point!("hand-back-unconfirmed")
                {
                    self.tell_home(home, returned.grant.right_key(), &freed);
                }
            }
            if !self.note_if_postponed(key) {
                replaces.push(version.dot);
            }
        }
        if !replaces.is_empty() {
            self.edit(self.scope(), key.to_owned(), Op::Remove { replaces });
            if self.grant_bytes >= LARGE_LOAN_BYTES
                && let Some(sale) = lone_sale_of_seats(key, &row)
            {
                self.take_sales_after(key, sale);
            }
        }
    }

    /// Whether a decision that the cut lacks has removed all that is in a row.
    fn is_removed(&self, key: &str, row: &Row) -> bool {
        matches!(self.pending(key), Some(Op::Remove { replaces }) if *replaces == row.dots())
    }

    /// Books as one the next few sales of a grant whose seats are all in the map. A loan lists each seat that has moved,
    /// so reading it for each sale would take time in the square of their number. All other rows keep their own turns.
    fn take_sales_after(&mut self, key: &str, Return { grant, closes, .. }: Return) {
        let Some(seating) = self.seating(&self.name_of(&grant)) else { return };
        let prefix = key.rfind('/').map_or(key, |slash| &key[..=slash]);
        let (mut seats, mut taken) = (BTreeMap::new(), Vec::new());
        let (cut, bytes_max) = (self.cut, self.grant_bytes + SALES_TOGETHER_BYTES_MAX);
        let mut last = key.to_owned();
        for _ in 0..SALES_TOGETHER_MAX {
            let next = (self.grant_bytes < bytes_max).then(|| cut.scan_after(prefix, Some(&last), 1).pop());
            let Some((key, row)) = next.flatten() else { break };
            last.clone_from(&key);
            self.note_grant_read(codec::encoded_len(&row));
            let is_alike = |sale: &Return| sale.grant == grant && sale.closes == closes;
            let Some(sale) = lone_sale_of_seats(&key, &row).filter(is_alike) else { continue };
            let is_plain = |(unit, print)| !seats.contains_key(&unit) && seating.place(print).is_some();
            if seats.len() < SEATS_MAX && !self.is_removed(&key, &row) && sale.sold_seats().all(is_plain) {
                seats.extend(sale.sold_seats());
                taken.push((key, row.dots()));
            }
        }
        if taken.is_empty() {
            return;
        }
        let sale = Return { closes, ..Return::late_sale(grant, seats.keys().copied().collect()) };
        let sale = sale.of_seats(&Vec::from_iter(seats.into_values()));
        for (key, replaces) in taken {
            self.edit(self.scope(), key, Op::Remove { replaces });
        }
        self.take_return(&sale);
        if self.obstacle.take().is_some() {
            // It is then postponed in its own turn.
            self.post(self.scope(), &sale);
        }
    }

    /// A grant's loan, and whether it is open.
    pub(super) fn loan(&mut self, grant: &Grant) -> Option<(Loan, bool)> {
        let find = |key: String| self.read::<Loan>(&key).filter(|loan| loan.grant == *grant);
        let open = find(Loan::open_key(&grant.name_at_lender(), grant.holder, grant.claim));
        let found = open
            .map(|loan| (loan, true))
            .or_else(|| Some((find(Loan::closed_key_in(self.scope(), grant))?, false)));
        self.note_grant_read(found.as_ref().map_or(0, codec::encoded_len));
        found
    }

    /// Those of the units that come back from a loan which must not go on sale, unless the return is to be postponed.
    fn frozen_on_return(&mut self, name: &str, loan: &Loan, places: &Units) -> Option<Units> {
        // A sale on a lost grant may have taken its units from the frozen ones, and a till can make one up.
        let may_have_been_frozen = loan.terms == Terms::Lost && self.cut.incarnation().is_restored();
        let is_whole = self.item(name).is_some_and(|item| item.slice.is_none());
        let is_frozen = self.is_from_before_a_restore(&loan.grant)
            || (may_have_been_frozen && is_whole)
            || (!places.is_empty() && self.may_have_been_lent_again(&loan.grant));
        let freezing = if is_frozen { places.clone() } else { Units::default() };
        (freezing.is_empty() || self.has_room_among_frozen(name, |frozen| frozen | &freezing))
            .then_some(freezing)
    }

    /// Frees the units that a return names and that are still out on its loan, and closes the loan if it says so.
    /// Returns the holder's home and the units, if it put any on sale.
    pub(super) fn take_return(&mut self, returned: &Return) -> Option<(Scope, Units)> {
        if self.is_unproven_by_note(returned) {
            return self.take_return(&Return { closes: true, ..returned.clone() });
        }
        if let Some(keeper) = self.heir_of(&returned.grant) {
            self.put(keeper, returned.key(), Some(codec::encode(returned).into()));
            return None;
        }
        if !returned.sold.is_empty() {
            self.take_word_of_sale(returned);
            return None;
        }
        let Grant { holder, claim, .. } = &returned.grant;
        let name = &self.name_of(&returned.grant);
        let (open_key, closed_key) =
            (Loan::open_key(name, *holder, *claim), Loan::closed_key_in(self.scope(), &returned.grant));
        // Reading the item first lets an audit put its loans straight.
        self.item(name);
        let (mut loan, was_open) = self.loan(&returned.grant)?;
        let out = if fail_point!("return-frees-twice") && !was_open { &returned.units } else { &loan.out };
        let freed = &returned.units & out;
        if freed.is_empty() && !(was_open && returned.closes) {
            return None;
        }
        let places = loan.places(&freed);
        if !self.has_room_among_free(name, &places) {
            return None;
        }
        if !self.make_room_in_loan(&loan, &(&loan.out - &freed)) {
            return None;
        }

        let freezing = self.frozen_on_return(name, &loan, &places)?;
        let twice = self.leave_to_audit(name, &places, !freezing.is_empty())?;
        let item = self.item_mut(name);
        if was_open && count_out(item, &loan).is_none() {
            self.cut.reject(&open_key);
            return None;
        }
        let units_before = loan.out.len();
        loan.out = &loan.out - &freed;
        if !freezing.is_empty() {
            item.frozen = &item.frozen | &(&freezing - &twice);
        } else if !places.is_empty() {
            item.free = &item.free | &(&places - &twice);
        }
        withhold(item);
        let is_open = was_open && !returned.closes && !loan.out.is_empty();
        if is_open {
            count_in(item, &loan);
        }
        item.recalling &= Outlook::of(item).is_owed();
        self.balances.note_loan(name, units_before, loan.out.len());
        self.tally_return(name, &loan, &freed, is_open);

        self.put(self.scope(), if was_open { open_key.clone() } else { closed_key.clone() }, None);
        let is_settled = loan.out.is_empty() || (fail_point!("right-retired-early") && !is_open);
        let retires = is_settled && self.may_retire(&loan);
        if !loan.out.is_empty() || !retires {
            self.write(if is_open { open_key } else { closed_key }, &loan);
        }
        if retires {
            self.retire(&loan);
        }
        if !self.has_return_in_hand && !fail_point!("unit-out-twice-freed") {
            self.audit_if_out_twice(name, &places);
        }
        (!freed.is_empty() && !self.may_lack_right(&loan)).then_some((loan.home, freed))
    }

    fn tally_return(&mut self, name: &str, loan: &Loan, freed: &Units, is_open: bool) {
        let left = if is_open { loan.out.len() } else { 0 };
        self.book.tallies.note_left(name, &loan.grant, loan.device, left);
        if !freed.is_empty() {
            let is_deserted = |item: &Item| item.slice.is_some() && item.idle.count == 0;
            if loan.terms == Terms::ForLater && self.item(name).is_some_and(is_deserted) {
                // Nobody may ever ask this leader for the item, and its owner must hear that the site has units to spare.
                self.tally(name);
            }
            self.book.tallies.refill(name);
        }
    }
}

/// The late sale of seats that is all there is in a row.
fn lone_sale_of_seats(key: &str, row: &Row) -> Option<Return> {
    let [version] = &row.versions[..] else { return None };
    let sale: Return = codec::decode(&version.value).ok()?;
    (!sale.seats.is_empty() && sale.seats.len() as u64 == sale.sold.len() && sale.key() == key)
        .then_some(sale)
}
