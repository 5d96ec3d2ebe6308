//! What one server believes of one item's stock, without asking the seam.
//!
//! It has two sources. One is the item's row in its own *cut*, if it hosts the scope. The other is a *hint*: the row as
//! the leader sent it along with a refusal, which is ahead of any cut by the time that a commit takes. Either may be
//! out of date, so now and then a claim is let through to check.

use std::time::Duration;

use seamline_core::Moment;
use seamline_core::rights::Item;
use seamline_escrow::{Booked, Rows, Shelf, decided_value};

/// A hint this old is due to be checked.
const HINT_CHECK_AGE: Duration = Duration::from_millis(100);
/// A hint this old is not believed.
const HINT_AGE_MAX: Duration = Duration::from_millis(600);
/// For this long after a return, the leader may have freed units that neither source shows.
const RETURN_LAG: Duration = Duration::from_millis(500);

/// A scope that this server hosts, as of its latest cut.
#[derive(Clone, Copy)]
pub struct Hosted<'a> {
    pub rows: &'a dyn Rows,
    /// The last of the seam's decisions that the cut includes.
    pub mark: u64,
}

#[derive(Default)]
pub struct Belief {
    /// The item's row, and the seam's mark when it was read. Only the seam writes it, so it holds until the mark moves.
    stored: Option<(u64, Option<Item>)>,
    hint: Option<Hint>,
    /// When a return of the item last came into the cut.
    pub returned_at: Option<Moment>,
}

struct Hint {
    shelf: Shelf,
    /// The decision after which the shelf stood so.
    sequence: u64,
    heard_at: Moment,
}

impl Belief {
    /// Drops a hint that is too old or says no more than the cut, and without one reads the cut.
    pub fn refresh(&mut self, now: Moment, name: &str, hosted: Option<Hosted<'_>>) {
        // No cut shows how many customers are waiting at the leader.
        let is_news =
            |hint: &Hint| hosted.is_none_or(|cut| cut.mark < hint.sequence || hint.shelf.awaited > 0);
        self.hint.take_if(|hint| now - hint.heard_at >= HINT_AGE_MAX || !is_news(hint));
        if let Some(cut) = hosted.filter(|_| self.hint.is_none()) {
            self.read(name, cut);
        }
    }

    /// The item as of the last refresh, and how many of its units customers are known to be waiting for.
    pub fn item(&self, hosted: Option<Hosted<'_>>) -> Option<(&Item, u64)> {
        match &self.hint {
            Some(hint) => Some((&hint.shelf.item, hint.shelf.awaited)),
            None => Some((self.last_read(hosted)?, 0)),
        }
    }

    /// The item as it is in the cut.
    pub fn read(&mut self, name: &str, cut: Hosted<'_>) -> Option<&Item> {
        if self.stored.as_ref().is_none_or(|(mark, _)| *mark != cut.mark) {
            let item = decided_value(&cut.rows.row(&Item::key(name))).and_then(Item::decode);
            self.stored = Some((cut.mark, item));
        }
        self.last_read(Some(cut))
    }

    /// What [`Self::read`] last found, if the scope is still hosted.
    pub fn last_read(&self, hosted: Option<Hosted<'_>>) -> Option<&Item> {
        hosted.and(self.stored.as_ref()).and_then(|(_, item)| item.as_ref())
    }

    pub fn has_fresh_return(&self, now: Moment) -> bool {
        self.returned_at.is_some_and(|at| now - at < RETURN_LAG)
    }

    pub fn has_ageing_hint(&self, now: Moment) -> bool {
        self.hint.as_ref().is_some_and(|hint| now - hint.heard_at >= HINT_CHECK_AGE)
    }

    /// The latest of the seam's decisions that an answer could now be based on.
    pub fn latest_decision(&self, hosted: Option<Hosted<'_>>) -> u64 {
        let hinted = self.hint.as_ref().map(|hint| hint.sequence);
        hinted.max(hosted.map(|cut| cut.mark)).unwrap_or(u64::MAX)
    }

    /// Whether all that was on sale after a decision is known to have been sold.
    pub fn is_sold_through(&mut self, name: &str, sequence: u64, hosted: Option<Hosted<'_>>) -> bool {
        let is_sold =
            |item: &Item| item.last_units.as_ref().is_some_and(|units| units.are_sold_through(sequence));
        let cut = hosted.filter(|cut| cut.mark >= sequence);
        self.hint.as_ref().is_some_and(|hint| hint.sequence >= sequence && is_sold(&hint.shelf.item))
            || cut.and_then(|cut| self.read(name, cut)).is_some_and(is_sold)
    }

    /// Takes a hint, unless it has been overtaken by a later one.
    pub fn hear(&mut self, now: Moment, sequence: u64, shelf: Shelf) {
        if self.hint.as_ref().is_none_or(|hint| hint.sequence <= sequence) {
            self.hint = Some(Hint { shelf, sequence, heard_at: now });
        }
    }

    /// Drops a hint from before this moment, because a request that was sent then has succeeded.
    pub fn doubt_hint(&mut self, sent_at: Moment) {
        self.hint.take_if(|hint| hint.heard_at <= sent_at);
    }
}
