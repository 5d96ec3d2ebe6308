//! Stock after a seam's voters were lost with their region, and their last decisions with them. Since format 36.
//!
//! Those decisions may have lent any unit that the seam had, or was about to get. Each such unit is frozen, as by a
//! [restore](super::frozen), and a sale that turns up is [booked late](super::late_sales).
//!
//! | the books that are left show the unit | it is frozen |
//! | --- | --- |
//! | free, also in a listing or a first deal that has no row here | when the forced seam first reads the item |
//! | in a notice that the seam has not taken | then too. The force waits for every notice that the lost voters can have had. |
//! | on a loan from before the force | when it comes back, since it may have come back before, and been lent again |
//!
//! A notice that comes later is news to the lost voters too. So what other sites give back stays on sale.
//!
//! Nothing stays frozen in a slice. The site gives those units back in a notice that says so, and their keeper freezes them.
//!
//! The seam reads all its items once, a page in each decision, so that reports show what is frozen and a release finds it.

use seamline_core::rights::{
    Grant, Head, ITEM_PREFIX, Item, NOTICE_PREFIX, Notice, Slice, key_of_freezing, key_of_loss,
};
use seamline_core::{Incarnation, Scope, Units, codec, fail_point};

use super::book::decided_value;
use super::dealing::take_back;
use super::slices::{give, take_dealt};
use super::{Book, Booked, Draft, Rows};

const PAGE_ROWS: usize = 256;
/// Ends the key of a notice whose units are to be frozen.
const FROZEN_SUFFIX: &str = "-frozen";

/// What a seam knows of its own loss.
#[derive(Default)]
pub(super) struct Loss {
    /// The epoch of the force. Zero if there was none.
    epoch: u64,
    /// Until every item has been read: what comes next, and after which key.
    pass: Option<(Source, Option<String>)>,
}

/// Where the names of a seam's items are found.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Source {
    Items,
    Notices,
    Listings,
}

fn epoch_of_loss(cut: &dyn Rows, incarnation: Incarnation, seam: Scope) -> u64 {
    let row = cut.root().map(|root| cut.row_in(root, &key_of_loss(incarnation, seam))).unwrap_or_default();
    row.decided().map_or(0, |version| version.dot.sequence)
}

impl Book {
    /// The same book, freezing whatever lost voters may have lent. If the seam was ever forced, the cut must have the root.
    pub fn minding_any_loss(mut self, cut: &dyn Rows) -> Self {
        let epoch = epoch_of_loss(cut, cut.incarnation(), self.scope);
        let is_due = epoch > 0 && cut.row(&key_of_freezing(epoch)).is_empty();
        self.loss = Loss { epoch, pass: is_due.then_some((Source::Items, None)) };
        self
    }

    pub(super) fn is_freezing(&self) -> bool {
        self.loss.pass.is_some()
    }

    pub(super) fn has_lost_decisions(&self) -> bool {
        self.loss.epoch > 0
    }
}

impl Draft<'_> {
    /// Does one decision's share of the pass through the items.
    pub fn freeze_some_items(&mut self) {
        let Some((source, after)) = self.book.loss.pass.clone() else { return };
        let (cut, scope) = (self.cut, self.scope());
        let root = cut.root().unwrap_or(scope);
        let rows = match source {
            Source::Items => cut.scan_after(ITEM_PREFIX, after.as_deref(), PAGE_ROWS),
            Source::Notices => cut.scan_after(NOTICE_PREFIX, after.as_deref(), PAGE_ROWS),
            Source::Listings => cut.scan_in(root, ITEM_PREFIX, after.as_deref(), PAGE_ROWS),
        };
        let is_last_page = rows.len() < PAGE_ROWS;
        for (key, row) in rows {
            let value = decided_value(&row);
            let name = match source {
                Source::Items => Some(key[ITEM_PREFIX.len()..].to_owned()),
                Source::Notices => value.and_then(Notice::decode).map(|notice| notice.name),
                Source::Listings => {
                    let has_part =
                        |it: &Item| it.keeper == Some(scope) || it.deal.first.sites.contains(&scope);
                    let head = value.and_then(Head::decode).filter(|head| has_part(&head.outline));
                    head.map(|_| Slice::name(root, &key[ITEM_PREFIX.len()..]))
                }
            };
            if let Some(name) = name {
                self.item(&name);
            }
            self.book.loss.pass = Some((source, Some(key)));
            if self.is_half_full() {
                return;
            }
        }
        if is_last_page {
            self.book.loss.pass = match source {
                Source::Items => Some((Source::Notices, None)),
                Source::Notices if !fail_point!("unopened-stock-outlives-its-region") => {
                    Some((Source::Listings, None))
                }
                Source::Notices | Source::Listings => {
                    self.write(key_of_freezing(self.book.loss.epoch), &true);
                    None
                }
            };
        }
    }

    /// Whether the forced seam has yet to freeze an item.
    pub(super) fn is_due_to_freeze(&self, name: &str) -> bool {
        self.book.is_freezing() && {
            let key = Item::key(name);
            self.pending(&key).is_none()
                && self.cut.row(&key).decided().is_none_or(|it| it.dot.sequence < self.book.loss.epoch)
        }
    }

    /// Must follow the reading of such an item.
    pub(super) fn freeze_after_loss(&mut self, name: &str) {
        let mut notices: Vec<Notice> = self.read_all(&Notice::prefix(name));
        if fail_point!("untaken-notice-outlives-its-region") {
            notices.clear();
        }
        let has_units = |item: &Item| item.stock > 0 || !notices.is_empty();
        if !self.item(name).is_some_and(has_units) || fail_point!("free-stock-outlives-its-region") {
            return;
        }
        self.balances.waive();
        self.doubt_spares(name);
        let item = self.item_mut(name);
        for Notice { from, slice, .. } in &notices {
            if item.slice.is_some() { take_dealt(item, slice) } else { take_back(item, *from, slice) }
        }
        item.frozen = &item.frozen | &std::mem::take(&mut item.free);
    }

    /// Whether lost voters may have taken a return on a grant, and lent its units again.
    pub(super) fn may_have_been_lent_again(&self, grant: &Grant) -> bool {
        let epoch = if grant.lender == self.scope() {
            self.book.loss.epoch
        } else {
            epoch_of_loss(self.cut, grant.incarnation, grant.lender)
        };
        grant.number >> Grant::PLACE_BITS < epoch && !fail_point!("return-outlives-its-region")
    }

    /// Closes a changed item. If it is a slice, its keeper gets what is frozen, and whatever else it is owed.
    pub(super) fn give_back_with_frozen(&mut self, name: &str) {
        if self.item(name).is_none_or(|item| item.slice.is_none() || item.frozen.is_empty()) {
            return self.give_back(name);
        }
        let item = self.item_mut(name);
        let frozen = std::mem::take(&mut item.frozen);
        give(item, &frozen);
        self.give_back(name);
        let Some((keeper, notice)) = self.news_for_owner(name) else { return };
        // Two notices could be taken in either order, so this one replaces the decision's other.
        let key = notice.key(self.sequence());
        self.drop_foreign_edit(keeper, &key);
        let suffix = if fail_point!("frozen-slice-is-sold-by-its-keeper") { "" } else { FROZEN_SUFFIX };
        self.put(keeper, key + suffix, Some(codec::encode(&notice).into()));
    }

    /// Acts on the notice under a key.
    pub(super) fn take_notice_under(&mut self, key: &str, notice: Notice) {
        if !key.ends_with(FROZEN_SUFFIX) {
            return self.take_notice(notice);
        }
        let name = notice.name.clone();
        let news = |item: &Item| &notice.slice.given_back - &item.deal.slice(notice.from).given_back;
        let Some(given_back) = self.item(&name).map(news) else { return };
        self.take_notice(notice);
        let item = self.item_mut(&name);
        let frozen: Units = &item.free & &given_back;
        item.free = &item.free - &frozen;
        item.frozen = &item.frozen | &frozen;
    }
}
