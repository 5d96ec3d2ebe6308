//! Counting the loans that earlier leaders made, a few in each turn.
//!
//! Only [sharing](super::sharing) needs to know what each till has left, and a site has tens of thousands of loans. So a
//! tally begins empty, claims are granted from free units without it, and its loans are read within a budget. Until they
//! all are, nothing of the item is trimmed, dealt or reported, and tills are topped up only from plenty.

use std::collections::VecDeque;
use std::time::Duration;

use seamline_core::rights::{Loan, Mode, Right, Terms};
use seamline_core::{Moment, TokenBucket};

use super::book::decided_value;
use super::tally::{Counted, Tally};
use super::{Booked, Draft};

/// About five times what it takes to read a loan and its right from a large store, so counting has a fifth of the time.
const LOAN_COST: Duration = Duration::from_micros(400);
const PAGE_LOANS: usize = 64;
/// Free units are plenty if they are so many times what the tills are asking for.
const PLENTY_FACTOR: u64 = 4;

#[derive(Default)]
pub(super) struct Recount {
    /// The items whose tallies lack loans, the most pressing first. A tally may have been completed or dropped since.
    items: VecDeque<String>,
    budget: TokenBucket<100>,
}

impl Recount {
    pub fn due_at(&self) -> Option<Moment> {
        self.items.front().map(|_| self.budget.due_at())
    }
}

impl Draft<'_> {
    /// An item's tally. Beginning one reads no loans.
    pub(super) fn tally(&mut self, name: &str) -> &mut Tally {
        if self.book.tallies.get_mut(name).is_none() {
            let mut tally = Tally::default();
            if self.item(name).is_some_and(|item| item.idle.count > 0) {
                tally.counted = Counted::Through(None);
                self.book.tallies.recount.items.push_back(name.to_owned());
            }
            self.book.tallies.insert(name, tally);
        }
        self.book.tallies.get_mut(name).expect("just made")
    }

    /// Counts as far as the budget allows, and has the items shared whose tallies that completes.
    pub(super) fn recount(&mut self, now: Moment) {
        while self.book.tallies.recount.budget.due_at() <= now
            && let Some(name) = self.book.tallies.recount.items.pop_front()
        {
            let counted = self.book.tallies.get_mut(&name).map(|tally| std::mem::take(&mut tally.counted));
            let Some(Counted::Through(last)) = counted else { continue };
            let page = self.cut.scan_after(&Loan::open_prefix(&name), last.as_deref(), PAGE_LOANS);
            self.book.tallies.recount.budget.charge(now, LOAN_COST * (page.len() as u32 + 1));
            for (key, row) in &page {
                let in_cut = || Loan::decode_in(self.cut, key, decided_value(row)?);
                let loan = if self.pending(key).is_some() { self.read(key) } else { in_cut() };
                loan.iter().for_each(|loan| self.add_to_tally(&name, loan));
            }
            if let Some((key, _)) = page.get(PAGE_LOANS - 1) {
                self.tally(&name).counted = Counted::Through(Some(key.clone()));
                self.book.tallies.recount.items.push_front(name);
            } else {
                self.book.tallies.touch(&name);
            }
        }
    }

    pub(super) fn add_to_tally(&mut self, name: &str, loan: &Loan) {
        if loan.terms == Terms::ForLater {
            // The right of a till with another home is not here, so all that it has not returned counts.
            let right = Right::from_row(&self.cut.row(&loan.grant.right_key()));
            let left = right.map_or(loan.out.len(), |(_, left)| (&left & &loan.out).len());
            self.tally(name).add_loan(loan, left);
        }
    }

    /// Gives the tills that are asking all that they want, if the free units alone are plenty for that. An item that is
    /// scarce, or whose keeper awaits a reply, is counted next.
    pub(super) fn share_uncounted(&mut self, now: Moment, name: &str) {
        let Some(item) = self.item(name) else { return };
        let (free, lent) = (if item.recalling { 0 } else { item.free.len() }, item.idle.count);
        let owes_reply =
            item.slice.as_ref().is_some_and(|slice| slice.call.mode != Mode::Lend && !slice.has_reply());
        let tally = self.tally(name);
        let asking =
            Vec::from_iter(tally.tills.values().filter_map(|till| Some((till.claimant, till.room()?))));
        let asked = asking.iter().map(|(_, room)| *room).fold(0, u64::saturating_add);
        let is_plenty = asked <= free / PLENTY_FACTOR && now >= tally.kept_until && !owes_reply;
        if !is_plenty || free < lent / PLENTY_FACTOR {
            self.book.tallies.recount.items.push_front(name.to_owned());
        }
        for (claimant, room) in asking {
            if is_plenty && !self.is_full() {
                self.give_to_till(name, claimant, room);
            }
        }
    }
}
