//! The bound on the audits that returns bring about.
//!
//! A unit that is out twice is free only once it is back from every loan, and to tell that takes [reading them all](super::census). A
//! tampered till can put a unit on thousands of made-up loans, and then return each. So one audit serves all of an item's
//! returns that come together, and audits keep within a budget. Beyond that such returns are postponed, and items take
//! turns. That delays no other return.
//!
//! A site's notice cannot be postponed, since later ones build on it. So it leaves such units on no sale, and writes a row
//! that asks for the audit. That row is postponed as a return is, and outlasts the leader.

use seamline_core::rights::DUE_AUDIT_PREFIX;
use seamline_core::{Incarnation, Moment, TokenBucket, Units, codec, fail_point};

use super::scatter::Obstacle;
use super::{Book, Draft};

/// Auditing so much takes about a tenth of a core.
const AUDIT_BYTES_PER_S: u64 = 2 << 20;

#[derive(Default)]
pub(super) struct AuditTurns {
    budget: TokenBucket<250>,
    /// The last item whose postponed returns had a turn.
    last_item: String,
}

/// An audit that must come before the decision is closed. Until then the units that it is about are on no sale.
pub(super) struct DueAudit {
    name: String,
    /// Those that are to be frozen, unless they are still out.
    frozen: Units,
}

impl Book {
    /// When the returns that wait for an audit may have their turn.
    pub fn audit_at(&self) -> Option<Moment> {
        self.items_awaiting_audits().next().map(|_| self.audit_turns.budget.due_at())
    }

    fn items_awaiting_audits(&self) -> impl Iterator<Item = &String> {
        let obstacles = self.postponed.range(Obstacle::Audit(String::new())..);
        obstacles.filter_map(|(it, _)| if let Obstacle::Audit(name) = it { Some(name) } else { None })
    }
}

impl Draft<'_> {
    /// Whether the return in hand may bring an audit about. If not, it is to be postponed.
    fn has_turn_to_audit(&mut self, name: &str) -> bool {
        if self.due_audit.as_ref().is_some_and(|due| due.name == name) {
            return true;
        }
        self.audit_returns();
        let is_paid = self.book.audit_turns.budget.due_at() <= self.book.tallies.now;
        let has_turn = self.has_census(name) || (is_paid && self.charged(|draft| draft.advance_census(name)));
        if !has_turn {
            self.obstacle = Some(Obstacle::Audit(name.to_owned()));
        }
        has_turn
    }

    /// Leaves it to an audit whether those of the returned units that are out twice are now free, or else frozen.
    /// Returns them, unless the return in hand is to be postponed.
    pub(super) fn leave_to_audit(&mut self, name: &str, units: &Units, is_frozen: bool) -> Option<Units> {
        let can_wait = self.has_return_in_hand && !fail_point!("unit-out-twice-freed");
        let twice = match &self.due_audit {
            _ if !can_wait => Units::default(),
            // That audit will tell of them all, so the list of those that are out twice is not read again.
            Some(due) if due.name == name => units.clone(),
            _ => self.out_twice(name, units),
        };
        if twice.is_empty() {
            return Some(twice);
        } else if !self.has_turn_to_audit(name) {
            return None;
        }
        self.balances.waive();
        let begin = || DueAudit { name: name.to_owned(), frozen: Units::default() };
        let due = self.due_audit.get_or_insert_with(begin);
        if is_frozen {
            due.frozen = &due.frozen | &twice;
        }
        Some(twice)
    }

    /// Must follow a site's giving back of units. Takes back any that are still out somewhere else.
    pub(super) fn audit_given_back(&mut self, name: &str) {
        let free = self.item_mut(name).free.clone();
        let twice = self.out_twice(name, &free);
        if twice.is_empty() {
            return;
        } else if self.advance_census(name) {
            return self.audit_now(name);
        }
        self.balances.waive();
        self.item_mut(name).free = &free - &twice;
        self.ask_for_audit(name, &twice);
    }

    /// Leaves it to a later decision to find out where some units are, that were out twice.
    pub(super) fn ask_for_audit(&mut self, name: &str, twice: &Units) {
        let key = format!("{DUE_AUDIT_PREFIX}{:x}", self.next_grant_number());
        self.write(key, &(name, twice, self.cut.incarnation()));
    }

    /// Acts on the row that [`Self::ask_for_audit`] has left. A restore since then has not found those units to freeze.
    pub(super) fn take_word_of_audit(&mut self, value: &[u8]) {
        let Ok((name, units, incarnation)) = codec::decode::<(String, Units, Incarnation)>(value) else {
            return;
        };
        if self.item(&name).is_none() || !self.has_turn_to_audit(&name) {
            return;
        }
        self.balances.waive();
        let due = self.due_audit.get_or_insert_with(|| DueAudit { name, frozen: Units::default() });
        if incarnation != self.cut.incarnation() {
            due.frozen = &due.frozen | &units;
        }
    }

    /// Makes the audit that the returns so far call for, so that later requests find their units.
    pub(super) fn audit_returns(&mut self) {
        self.list_lent_again();
        let Some(name) = self.due_audit.as_ref().map(|due| due.name.clone()) else { return };
        self.charged(|draft| draft.audit_now(&name));
    }

    /// Takes what some work reads out of the budget.
    fn charged<T>(&mut self, work: impl FnOnce(&mut Self) -> T) -> T {
        let before = self.cut.read_bytes();
        let outcome = work(self);
        let bytes = self.cut.read_bytes().wrapping_sub(before);
        self.book.audit_turns.budget.charge_bytes(self.book.tallies.now, bytes, AUDIT_BYTES_PER_S);
        outcome
    }

    /// The units that an audit of this item, which is beginning, must freeze unless they are still out.
    pub(super) fn take_due_audit(&mut self, name: &str) -> Units {
        self.due_audit.take_if(|due| due.name == name).map(|due| due.frozen).unwrap_or_default()
    }

    /// Reads on for the item whose turn it is. Returns it, if its postponed returns may now have their audit.
    pub(super) fn next_audit_turn(&mut self) -> Option<Obstacle> {
        let book = &mut *self.book;
        book.audit_at().filter(|&at| at <= book.tallies.now)?;
        let later = book.items_awaiting_audits().find(|name| **name > book.audit_turns.last_item);
        let name = later.or(book.items_awaiting_audits().next())?.clone();
        book.audit_turns.last_item.clone_from(&name);
        // With no census to show for it, any charge now would cost the returns the turn that they are resumed for.
        let is_due = !self.is_reconciled(&name) || self.charged(|draft| draft.advance_census(&name));
        is_due.then_some(Obstacle::Audit(name))
    }
}
