//! A site's side of dealt stock, and the notices that pass between it and the root.
//!
//! A site keeps its slice as an item of its own, under [`Slice::name`], so loans, returns and recalls work on it as
//! on any other. But it never keeps a customer waiting: a claim that it refuses goes on to the root.

use seamline_core::rights::{Claim, Item, Notice, Reply, Slice, Totals};
use seamline_core::{Scope, codec, fail_point};

use super::book::decided_value;
use super::dealing::take_back;
use super::recalls::Recall;
use super::{Booked, Draft, policy};

/// Takes in a copy of the site's slice, and frees what that shows to have been dealt since.
pub(super) fn take_dealt(item: &mut Item, copy: &Slice) {
    let slice = item.slice.get_or_insert_default();
    let fresh =
        if fail_point!("dealt-frees-twice") { copy.dealt.clone() } else { &copy.dealt - &slice.dealt };
    slice.merge(copy);
    item.free = &(&item.free | &fresh) - &slice.given_back;
    item.stock = slice.units().len();
}

/// Whether the other seam's copy shows a decision that this seam has lost, which takes a forcing or two old disks.
fn knows_more_of_our_half(copy: &Slice, item: &Item, from: Scope) -> bool {
    match &item.slice {
        Some(own) => !copy.given_back.is_subset(&own.given_back),
        None => !copy.dealt.is_subset(&item.deal.slice(from).dealt),
    }
}

impl Draft<'_> {
    /// The books of a slice that has no row yet, from the root's row in the cut.
    pub(super) fn open_slice(&self, name: &str) -> Option<Item> {
        let (owner, item) = Slice::parse_name(name)?;
        let key = Item::key(item);
        let whole = decided_value(&self.cut.row_in(owner, &key))
            .and_then(|value| Item::decode_in(self.cut, &key, value));
        let mut item = Item::default();
        take_dealt(&mut item, &whole.unwrap_or_default().deal.slice(self.scope()));
        Some(item)
    }

    /// Asks the root for more of a slice, once, if this claim finds it short or would leave it low.
    pub(super) fn ask_ahead(&mut self, claim: &Claim) {
        let Some(item @ Item { slice: Some(slice), .. }) = self.item(&claim.item) else { return };
        let left = item.free.len().saturating_sub(claim.want.count().saturating_add(claim.extra));
        let is_low = |low_units| left <= low_units || !policy::can_fill(item, claim);
        if slice.call.low_units.is_some_and(is_low) && !slice.has_reply() {
            self.reply(&claim.item, Totals::default());
        }
    }

    /// Gives the root what is free of a gathered slice, and tells it what is still out.
    pub(super) fn give_back(&mut self, name: &str) {
        let item = self.item_mut(name);
        let totals = item.totals();
        let Some(slice) = item.slice.as_mut().filter(|slice| slice.is_gathered()) else { return };
        let free = std::mem::take(&mut item.free);
        slice.given_back = &slice.given_back | &free;
        item.stock = slice.units().len();
        if !free.is_empty() || !slice.has_reply() || slice.reply.totals != totals {
            self.reply(name, totals);
        }
    }

    /// Acts on the other seam's copy of a slice.
    pub(super) fn take_notice(&mut self, Notice { from, name, slice: copy }: Notice) {
        if self.item(&name).is_some_and(|item| knows_more_of_our_half(&copy, item, from)) {
            self.balances.waive();
        }
        let Some(item) = self.item(&name) else { return };
        match &item.slice {
            None => {
                let item = self.item_mut(&name);
                take_back(item, from, &copy);
                let (free, lets_lend) = (item.free.clone(), item.deal.lets_lend(from));
                self.audit_if_out_twice(&name, &free);
                if lets_lend {
                    self.top_up(&name, from);
                }
                self.gather_doubtful(&name);
            }
            Some(slice) => {
                let is_unanswered = slice.reply.call_sequence < copy.call.sequence;
                take_dealt(self.item_mut(&name), &copy);
                if is_unanswered {
                    self.recall(&name, Recall { units: copy.call.recall_units, ..Recall::default() });
                }
            }
        }
    }

    pub(super) fn notify(&mut self, to: Scope, name: String, slice: Slice) {
        let notice = Notice { from: self.scope(), name, slice };
        self.put(to, notice.key(), Some(codec::encode(&notice).into()));
    }

    fn reply(&mut self, name: &str, totals: Totals) {
        let sequence = self.sequence();
        let Some((owner, item)) = Slice::parse_name(name) else { return self.cut.reject(&Item::key(name)) };
        let slice = self.item_mut(name).slice.get_or_insert_default();
        slice.reply = Reply { sequence, call_sequence: slice.call.sequence, totals };
        let slice = Slice::clone(slice);
        self.notify(owner, item.to_owned(), slice);
    }
}
