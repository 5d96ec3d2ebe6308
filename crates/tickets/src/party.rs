//! Those who stand at a gate, and what they are told.

use seamline_core::Units;
use seamline_device::Entry;

use crate::books::Trust;
use crate::{Admission, Direction, Line, Name, Ticket, Verdict};

#[derive(Clone)]
pub(crate) struct Party {
    /// Their places, if valid.
    pub valid: Units,
    /// Those of them that are for this gate's items.
    pub welcome: Units,
    /// How many of those are to go through. None for all who have not been.
    pub count: Option<u64>,
    pub code: Option<Shown>,
}

/// The code that one person showed.
#[derive(Clone)]
pub(crate) struct Shown {
    pub line: Name,
    pub place: Units,
    pub is_for_this_gate: bool,
    pub trust: Option<Trust>,
}

impl Party {
    /// `entries` are the ticket's rows.
    pub fn judge(&self, ticket: &Ticket, entries: &[Entry], direction: Direction) -> (Verdict, Units) {
        match (direction, &self.code) {
            (Direction::Out, Some(code)) if self.valid.is_empty() && code.still_lets_out(ticket, entries) => {
                (Verdict::Left, code.place.clone())
            }
            (_, Some(code)) if self.valid.is_empty() => (Verdict::Void, code.place.clone()),
            _ if self.valid.is_empty() => (Verdict::Void, Units::default()),
            _ if self.welcome.is_empty() => (Verdict::WrongItem, self.valid.clone()),
            (Direction::In, _) => self.let_in(ticket, &self.own_places(ticket, entries)),
            (Direction::Out, _) => (Verdict::Left, self.let_out(ticket, &self.own_places(ticket, entries))),
        }
    }

    /// Those that the buyer has not transferred, or all if there are none.
    fn own_places(&self, ticket: &Ticket, entries: &[Entry]) -> Units {
        let own = &self.welcome - &ticket.transferred(entries);
        if own.is_empty() { self.welcome.clone() } else { own }
    }

    fn let_in(&self, ticket: &Ticket, own: &Units) -> (Verdict, Units) {
        let inside = ticket.inside();
        let places = self.choose(&[own - &inside], &[&self.welcome - &inside]);
        if places.is_empty() {
            (Verdict::Duplicate, &self.welcome & &inside)
        } else {
            (Verdict::Admitted, places)
        }
    }

    /// Any of them may have come in by a gate that this one has not heard from. Those who have left are the least likely.
    fn let_out(&self, ticket: &Ticket, own: &Units) -> Units {
        let within = &self.welcome & &ticket.inside();
        // A new holder who came in on the new code is not with the buyer.
        let apart = ticket.scans.iter().filter(|scan| {
            let is_its_line = |line: &&Line<Admission>| scan.line.as_ref() == Some(&line.id);
            scan.verdict == Verdict::Admitted
                && ticket
                    .lines
                    .iter()
                    .find(is_its_line)
                    .is_some_and(|line| scan.places.is_subset(&line.valid_places()))
        });
        let apart = &apart.flat_map(|scan| scan.places.ranges()).collect::<Units>() - own;
        let places = self.choose(
            &[&within - &apart, own - &ticket.admitted()],
            &[within, own.clone(), self.welcome.clone()],
        );
        if places.is_empty() { own.clone() } else { places }
    }

    /// All the `likely` places, or as many as were counted, from each set in turn.
    fn choose(&self, likely: &[Units], others: &[Units]) -> Units {
        let count = self.count.unwrap_or(u64::MAX);
        let sets = likely.iter().chain(others.iter().filter(|_| self.count.is_some()));
        sets.fold(Units::default(), |all, next| &all | &(next - &all).lowest(count - all.len()))
    }
}

impl Shown {
    /// Whoever came in on a code may leave on it, although a transfer or an upgrade has since given its place to another.
    /// A refunded code lets nobody out, even if an upgrade that crossed the refund has kept its place valid.
    fn still_lets_out(&self, ticket: &Ticket, entries: &[Entry]) -> bool {
        let last_entry = ticket.scans.iter().rfind(|scan| scan.brings_in(&self.place));
        let is_anothers_stay = self.place.is_subset(&ticket.inside())
            && last_entry
                .zip(self.place.iter().next())
                .is_some_and(|(entry, place)| !Ticket::is_entry_on(entries, entry, &self.line, place));
        let is_refunded = self.place.iter().any(|place| ticket.is_refunded(entries, &self.line, place));
        self.is_for_this_gate && self.place.is_subset(&ticket.valid()) && !is_anothers_stay && !is_refunded
    }
}
