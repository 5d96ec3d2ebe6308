//! Stock scopes: seams that keep the books of the root's items, so that the root decides no claims.
//!
//! The root still creates an item, which settles once and for all who its *keeper* is. If that is a stock scope, the
//! root's row is only a *listing*: the item as it was created. The keeper opens its books from the listing when it first
//! needs them, as a site opens its slice, and under the same [name](Slice::name).
//!
//! No unit is in two places, because only one seam ever treats the listed units as its own. The root names the keeper in
//! the decision that creates the item, and to the root's later decisions the item [does not exist](Draft::item).

use seamline_core::rights::{
    Grant, Head, Item, Refusal, SeatMap, Slice, StockChange, StockError, StockRequest, Supply,
};
use seamline_core::{Scope, fail_point, spelling};

use super::book::decided_value;
use super::{Book, Booked, Draft};

impl Book {
    /// What an item of `scope` is called in this seam's books.
    pub(super) fn name_here(&self, scope: Scope, item: &str) -> String {
        if scope == self.scope { item.to_owned() } else { Slice::name(scope, item) }
    }
}

impl Draft<'_> {
    /// The outline of an item in the scope that apps know it by. If it has a keeper, that is all of it.
    ///
    /// The root goes by its own decisions, even before its cut has them, or it would keep a sale that is the keeper's.
    pub(super) fn listing(&self, scope: Scope, item: &str) -> Option<Item> {
        let key = Item::key(item);
        let head: Head = if scope == self.scope() { self.read(&key) } else { self.read_in(scope, &key) }?;
        self.if_sound(item, head.outline)
    }

    /// The seam that has an item's own books.
    pub(super) fn keeper_of(&self, scope: Scope, item: &str) -> Scope {
        self.listing(scope, item).and_then(|listing| listing.keeper).unwrap_or(scope)
    }

    /// The books of an item of this stock scope that has no row here yet.
    pub(super) fn open_kept(&self, name: &str) -> Option<Item> {
        let (root, item) = Slice::parse_name(name)?;
        let listing = self.listing(root, item)?;
        (listing.keeper == Some(self.scope())).then_some(Item { keeper: None, ..listing })
    }

    /// An item's seats. A stock scope has a map of its own only once it has added to the listed one.
    pub(super) fn seat_map(&self, name: &str) -> Option<SeatMap> {
        self.read(&SeatMap::key(name)).or_else(|| {
            let (root, item) = Slice::parse_name(name)?;
            self.read_in(root, &SeatMap::key(item))
        })
    }

    /// What the item of a grant is called in this seam's books.
    pub(super) fn name_of(&self, grant: &Grant) -> String {
        self.book.name_here(grant.scope, &grant.item)
    }

    /// The same for an item that a stock request names, in the spelling that the item was created with.
    pub fn name_requested(&mut self, item: &str) -> String {
        let scope = self.cut.catalog().unwrap_or(self.scope());
        let others = spelling::others(item);
        if others.is_empty() {
            return self.book.name_here(scope, item);
        }
        for other in [item.to_owned()].iter().chain(&others) {
            let name = self.book.name_here(scope, other);
            if self.item_or_listing(&name).is_some() {
                return name;
            }
        }
        self.book.name_here(scope, &spelling::findable(item))
    }

    /// Why this seam lends nothing of an item that it lacks. A router whose cut has no listing yet, or is ahead of the
    /// keeper's, may ask about one that exists all the same.
    pub(super) fn refusal_of_missing(&mut self, name: &str) -> Refusal {
        if self.is_missing_but_may_exist(name) { Refusal::Unavailable } else { Refusal::UnknownItem }
    }

    /// Whether that is so. A claim must then wait for its next copy, which goes to a keeper that has the listing.
    pub fn is_missing_but_may_exist(&mut self, name: &str) -> bool {
        self.awaits_listing(name) || (self.item(name).is_none() && self.item_or_listing(name).is_some())
    }

    /// Whether this is a stock scope whose cut has yet to list an item. A request about it must wait for its next copy.
    fn awaits_listing(&mut self, name: &str) -> bool {
        let Some((root, item)) = Slice::parse_name(name).filter(|_| self.cut.catalog().is_some()) else {
            return false;
        };
        self.item(name).is_none() && self.listing(root, item).is_none()
    }

    /// The same for any of the items that a stock request changes.
    pub fn awaits_listings(&mut self, request: &StockRequest) -> bool {
        let mut changes =
            request.changes.iter().filter(|(_, change)| !matches!(change, StockChange::Create(_)));
        !request.is_too_large()
            && changes.any(|(item, _)| {
                let name = self.name_requested(item);
                self.awaits_listing(&name)
            })
    }

    /// Refuses a request that changes items which the root only lists, and says where each change belongs.
    pub(super) fn check_keepers(&mut self, request: &StockRequest) -> Result<(), StockError> {
        let here = self.scope();
        let mut keeper = |(name, change): &(String, StockChange)| {
            let name = self.name_requested(name);
            let Some(&Item { keeper: Some(keeper), created, seated, .. }) = self.item_or_listing(&name)
            else {
                return here;
            };
            // The root never hears whether a deletion or an addition was made. So its listing cannot judge a creation after the
            // one, nor a creation that may have kept up with the other.
            let may_be_grown = |supply: &Supply| match supply {
                Supply::Count(count) => !seated && *count > created,
                Supply::Seats(SeatMap(rows)) => seated && rows.iter().flatten().count() as u64 > created,
            };
            let relisted = format!("$relisted/{name}");
            match change {
                StockChange::Create(supply) if !may_be_grown(supply) && self.value(&relisted).is_none() => {
                    return here;
                }
                StockChange::Delete if !request.dry_run => self.write(relisted, &true),
                _ => {}
            }
            keeper
        };
        let keepers: Vec<_> = request.changes.iter().map(&mut keeper).collect();
        if keepers.iter().all(|&keeper| keeper == here) || fail_point!("root-changes-listed-stock") {
            Ok(())
        } else {
            Err(StockError::KeptElsewhere(keepers))
        }
    }

    pub(super) fn read_in<T: Booked>(&self, scope: Scope, key: &str) -> Option<T> {
        T::decode_in(self.cut, key, decided_value(&self.cut.row_in(scope, key))?)
    }
}
