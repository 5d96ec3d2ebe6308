//! What this device's customers were refused, until it is worth offering again.
//!
//! The server that refused a customer keeps this connection on a waitlist, and says when units may be had. That
//! promise ends with the connection, so then everything is offered again: at worst, one more customer is refused.

use std::collections::BTreeMap;

use seamline_core::rights::{Claim, Shortage, Want};

use super::{BasketId, ItemId};

/// Past this, the first in order of name is offered again to make room.
const SHORTAGES_MAX: usize = 16_384;

/// Each shortage comes with the last basket that it refused.
#[derive(Debug, Default)]
pub(crate) struct Shortages {
    open: BTreeMap<Shortage, BasketId>,
    /// Those that are over, but of which the app has not been told.
    ended: BTreeMap<Shortage, BasketId>,
}

impl Shortages {
    pub fn list(&self) -> Vec<Shortage> {
        self.open.keys().cloned().collect()
    }

    pub fn contains(&self, shortage: &Shortage) -> bool {
        self.open.contains_key(shortage)
    }

    /// Whether an item, or any seat of it, is short.
    pub(super) fn has(&self, (scope, item): &ItemId) -> bool {
        let mut from_item = self.open.range(Shortage { scope: *scope, item: item.clone(), seat: None }..);
        from_item.next().is_some_and(|(first, _)| first.scope == *scope && first.item == *item)
    }

    /// A basket was refused for lack of what this claim wanted.
    pub(super) fn note(&mut self, claim: &Claim, basket: BasketId) {
        for seat in claim.want.shortages() {
            self.begin(Shortage { scope: claim.scope, item: claim.item.clone(), seat }, basket);
        }
    }

    /// A customer was refused with no claim. Returns the shortages that this begins, which the server must be told.
    pub fn note_unclaimed(&mut self, (scope, item): &ItemId, want: &Want) -> Vec<Option<String>> {
        let mut begun = Vec::new();
        for seat in want.shortages() {
            let shortage = Shortage { scope: *scope, item: item.clone(), seat };
            if !self.open.contains_key(&shortage) {
                begun.push(shortage.seat.clone());
                self.begin(shortage, BasketId::NONE);
            }
        }
        begun
    }

    fn begin(&mut self, shortage: Shortage, basket: BasketId) {
        self.ended.remove(&shortage);
        self.open.insert(shortage, basket);
        if self.open.len() > SHORTAGES_MAX {
            self.ended.extend(self.open.pop_first());
        }
    }

    pub fn end(&mut self, shortage: &Shortage) {
        self.ended.extend(self.open.remove_entry(shortage));
    }

    /// The device now has units of an item to keep, with these labels if they are seats.
    pub(super) fn note_held(&mut self, (scope, item): &ItemId, seats: impl Iterator<Item = String>) {
        if !self.open.is_empty() {
            for seat in seats.map(Some).chain([None]) {
                self.end(&Shortage { scope: *scope, item: item.clone(), seat });
            }
        }
    }

    pub(super) fn end_all(&mut self) {
        self.ended.append(&mut self.open);
    }

    /// The shortages to announce as over. Each waits until the app has taken the refusal that began it, or the app
    /// could hear of the two in the wrong order, and leave its button grey.
    pub(super) fn take_ended(&mut self, is_open: impl Fn(BasketId) -> bool) -> Vec<Shortage> {
        let (untaken, due): (_, BTreeMap<_, _>) =
            std::mem::take(&mut self.ended).into_iter().partition(|(_, basket)| is_open(*basket));
        self.ended = untaken;
        due.into_keys().collect()
    }
}
