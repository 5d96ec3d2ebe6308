//! Those who stand at a gate, and what they are told.

use seamline_core::Units;

use crate::books::Trust;
use crate::{Direction, Name, Ticket, Verdict};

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
    pub fn judge(&self, ticket: &Ticket, direction: Direction) -> (Verdict, Units) {
        let (inside, count) = (ticket.inside(), self.count.unwrap_or(u64::MAX));
        let (within, without) = (&self.welcome & &inside, &self.welcome - &inside);
        match (direction, &self.code) {
            (Direction::Out, Some(code)) if self.valid.is_empty() && code.still_lets_out(ticket) => {
                (Verdict::Left, code.place.clone())
            }
            (_, Some(code)) if self.valid.is_empty() => (Verdict::Void, code.place.clone()),
            _ if self.valid.is_empty() => (Verdict::Void, Units::default()),
            _ if self.welcome.is_empty() => (Verdict::WrongItem, self.valid.clone()),
            (Direction::In, _) if without.is_empty() => (Verdict::Duplicate, within),
            (Direction::In, _) => (Verdict::Admitted, without.lowest(count)),
            (Direction::Out, _) => {
                // Any of them may have come in by a gate that this one has not heard from. Those who left are least likely.
                let (unseen, left) = (&without - &ticket.admitted(), &without & &ticket.admitted());
                let likely = within.len().saturating_add(unseen.len());
                let count = if self.count.is_none() && likely > 0 { likely } else { count };
                let add = |all: Units, next: Units| &all | &next.lowest(count - all.len());
                (Verdict::Left, [within, unseen, left].into_iter().fold(Units::default(), add))
            }
        }
    }
}

impl Shown {
    /// Whoever came in on a code may leave on it, although a transfer or an upgrade has since given its place to another.
    fn still_lets_out(&self, ticket: &Ticket) -> bool {
        let last_entry = ticket.scans.iter().rfind(|scan| scan.brings_in(&self.place));
        let is_anothers_stay = self.place.is_subset(&ticket.inside())
            && last_entry.and_then(|scan| scan.line.as_ref()).is_some_and(|line| *line != self.line);
        self.is_for_this_gate && self.place.is_subset(&ticket.valid()) && !is_anothers_stay
    }
}
