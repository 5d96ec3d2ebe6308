//! The refunds that are in this server's cut, and that a seam has yet to act on.
//!
//! A refund may go by way of its holder's home, or to a site's slice, before its item's own seam hears of it. That seam meanwhile
//! takes the units for sold, although the asking till may have seen the refund. Its router then keeps that refusal from being final.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use seamline_core::rights::{
    CHECKED_REFUND_PREFIX, Claim, ITEM_PREFIX, REFUND_PREFIX, Refusal, Return, Slice,
};
use seamline_core::{Moment, Row, Scope, codec};
use seamline_store::disk::Result;

use super::stranded_refunds::{ITEMS_MAX, StrandedRefunds};

/// A refund that is still there after so long, although its seam is at work, has been postponed. That may be for good, so
/// pending sales stop waiting for it.
const KEPT_TIME: Duration = Duration::from_secs(60);
/// A refund whose row has waited for so long counts as stuck here.
const STAY_TIME: Duration = Duration::from_millis(225);
/// Any other is booked within this time, which is less than a till takes to repeat a claim. At most it waits at the root, at its
/// lender, at its holder's home, and at the lender again.
pub(super) const PASSAGE_TIME: Duration = STAY_TIME.saturating_mul(4);
/// Past so many, the oldest is forgotten.
pub(super) const KEPT_MAX: usize = 1 << 16;

/// An item's scope and name, as apps know them.
pub(super) type ItemId = (Scope, String);
/// A row's scope and key.
type Place = (Scope, String);
/// Reads a row of the cut. None if its scope is not hosted.
pub(super) type ReadRow<'a> = &'a dyn Fn(Scope, &str) -> Result<Option<Row>>;

#[derive(Default)]
pub(super) struct Refunds {
    /// Each with when it was last seen to change.
    rows: BTreeMap<Place, (Moment, ItemId)>,
    by_age: BTreeSet<(Moment, Place)>,
    /// Those that still wait. The rest are a minute's refunds, and too many to look at in every tick.
    waiting: BTreeSet<Place>,
    /// Each item's rows, in order of whether they still wait, and then of their last change.
    by_item: BTreeMap<ItemId, BTreeSet<(bool, Moment, Place)>>,
    /// For some of those items, when a refund that had been stuck last moved on.
    unstuck_at: BTreeMap<ItemId, Moment>,
    /// When each scope's seam was last seen to change an item.
    decided_at: BTreeMap<Scope, Moment>,
    /// The hosted scopes whose earlier refunds have been read, in the state's order.
    followed: Vec<Scope>,
    /// Those that other servers have told of.
    pub stranded: StrandedRefunds,
}

impl Refunds {
    /// Notes the refunds that no cut will bring: those that a scope had when this server started, or came to host it.
    pub fn follow_scopes<Scopes: Iterator<Item = Scope>>(
        &mut self,
        now: Moment,
        hosted: impl Fn() -> Scopes,
        scan: impl Fn(Scope, &str) -> Result<Option<Vec<(String, Row)>>>,
    ) -> Result<()> {
        if hosted().eq(self.followed.iter().copied()) {
            return Ok(());
        }
        let known = std::mem::take(&mut self.followed);
        for scope in hosted() {
            if !known.contains(&scope) {
                let found = scan(scope, REFUND_PREFIX)?.zip(scan(scope, CHECKED_REFUND_PREFIX)?);
                let Some((unchecked, checked)) = found else { continue };
                unchecked.iter().chain(&checked).for_each(|(key, row)| self.note_row(now, scope, key, row));
            }
            self.followed.push(scope);
        }
        Ok(())
    }

    /// Notes a row that a cut has changed.
    pub fn note_row(&mut self, now: Moment, scope: Scope, key: &str, row: &Row) {
        if key.starts_with(ITEM_PREFIX) {
            self.decided_at.insert(scope, now);
        }
        if !key.starts_with(REFUND_PREFIX) && !key.starts_with(CHECKED_REFUND_PREFIX) {
            return;
        }
        let place = (scope, key.to_owned());
        let refund = row.value().and_then(|value| codec::decode::<Return>(value).ok());
        let waits = refund.is_some();
        let was_stuck = self.waiting.contains(&place)
            && self.rows.get(&place).is_some_and(|(at, _)| now - *at >= STAY_TIME);
        let Some(item) = refund.map(|it| (it.grant.scope, it.grant.item)).or(self.forget(&place)) else {
            return;
        };
        self.unstuck_at.extend(was_stuck.then(|| (item.clone(), now)));
        self.by_age.insert((now, place.clone()));
        self.by_item.entry(item.clone()).or_default().insert((waits, now, place.clone()));
        self.waiting.extend(waits.then(|| place.clone()));
        self.rows.insert(place, (now, item));
        if let Some((_, oldest)) = self.by_age.first().filter(|_| self.rows.len() > KEPT_MAX) {
            self.forget(&oldest.clone());
        }
    }

    /// What to tell a till in place of a seam's refusal of a claim that came at `taken_at`.
    pub fn amend(
        &mut self,
        (claim, taken_at): (&Claim, Moment),
        refusal: Refusal,
        read: ReadRow<'_>,
    ) -> Result<Refusal> {
        let item = item_of(claim);
        if refusal.is_shortage() && self.stranded.has(&item) {
            return Ok(if claim.is_pending { Refusal::Unavailable } else { Refusal::NoneNow });
        }
        while refusal.is_shortage()
            && let Some((waits, at, place)) = self.by_item.get(&item).and_then(BTreeSet::last).cloned()
        {
            // A row also goes with no cut, when its scope is copied or moved.
            if waits && read(place.0, &place.1)?.is_none_or(|row| row.value().is_none()) {
                self.forget(&place);
            } else if claim.is_pending && (waits || at > taken_at) {
                return Ok(Refusal::Unavailable);
            } else {
                return Ok(if waits { Refusal::NoneNow } else { refusal });
            }
        }
        Ok(refusal)
    }

    /// Whether a refund of a claim's item has been stuck in a time that ends now, as far as this server knows.
    pub fn was_any_stuck(&mut self, claim: &Claim, time: Range<Moment>, read: ReadRow<'_>) -> Result<bool> {
        let item = item_of(claim);
        while let Some((at, place)) = self.oldest_waiting(&item)
            && time.end - at >= STAY_TIME
        {
            if read(place.0, &place.1)?.is_some_and(|row| row.value().is_some()) {
                return Ok(true);
            }
            self.forget(&place);
        }
        Ok(self.stranded.has(&item) || self.unstuck_at.get(&item).is_some_and(|at| *at >= time.start))
    }

    fn oldest_waiting(&self, item: &ItemId) -> Option<(Moment, Place)> {
        let after_the_finished = (false, Moment(Duration::MAX), (item.0, String::new()));
        self.by_item.get(item)?.range(after_the_finished..).next().map(|(_, at, place)| (*at, place.clone()))
    }

    /// The items whose refunds have waited for a scope's seam for so long, other than its own.
    pub fn waiting_at(
        &self,
        scope: Scope,
        now: Moment,
        waited: Duration,
        read: ReadRow<'_>,
    ) -> Result<BTreeSet<ItemId>> {
        let places = self.waiting.range((scope, String::new())..).take_while(|place| place.0 == scope);
        let rows = places.filter_map(|place| self.rows.get_key_value(place));
        let mut items = BTreeSet::new();
        for (place, (_, item)) in rows.filter(|(_, (at, item))| item.0 != scope && now - *at >= waited) {
            if items.len() < ITEMS_MAX
                && !items.contains(item)
                // It may have gone with no cut.
                && read(scope, &place.1)?.is_some_and(|row| row.value().is_some())
            {
                items.insert(item.clone());
            }
        }
        Ok(items)
    }

    /// Forgets old refunds, but for those that wait for a seam which may be down.
    pub fn sweep(&mut self, now: Moment, read: ReadRow<'_>) -> Result<()> {
        while let Some((_, place)) = self.by_age.first().filter(|(at, _)| now - *at >= KEPT_TIME).cloned() {
            self.forget(&place);
            let (scope, key) = place;
            let is_at_work = self.decided_at.get(&scope).is_some_and(|at| now - *at < KEPT_TIME / 2);
            if !is_at_work && let Some(row) = read(scope, &key)? {
                self.note_row(now, scope, &key, &row);
            }
        }
        Ok(())
    }

    fn forget(&mut self, place: &Place) -> Option<ItemId> {
        let (at, item) = self.rows.remove(place)?;
        self.waiting.remove(place);
        self.by_age.remove(&(at, place.clone()));
        let rows = self.by_item.get_mut(&item)?;
        for waits in [false, true] {
            rows.remove(&(waits, at, place.clone()));
        }
        if rows.is_empty() {
            self.by_item.remove(&item);
            self.unstuck_at.remove(&item);
        }
        Some(item)
    }
}

fn item_of(claim: &Claim) -> ItemId {
    let (scope, item) = Slice::parse_name(&claim.item).unwrap_or((claim.scope, &claim.item));
    (scope, item.to_owned())
}

#[cfg(test)]
mod tests {
    use seamline_core::rights::{ClaimId, Grant, Want};
    use seamline_core::{Dot, HolderId, ServerId, WriterId};

    use super::*;
    use crate::stranded_refunds::STUCK_TIME;

    #[test]
    fn no_refusal_is_final_while_a_refund_of_its_item_is_at_another_seam() {
        let [tour, north] = ["tour", "north"].map(|scope| scope.parse::<Scope>().unwrap());
        let grant =
            Grant { item: "cap".into(), ..Grant::of_cancellation(tour, HolderId([0; 10]), ClaimId(0)) };
        let edit = Return::new(grant, (0..1).into(), false).refund_edit();
        let (mut row, mut refunds, at) =
            (Row::default(), Refunds::default(), |s| Moment(Duration::from_secs(s)));
        row.merge(Dot { writer: WriterId::of_seam(tour), sequence: 1 }, &edit.op);
        let told = |refunds: &mut Refunds, item: &str, taken_s, now_s| {
            [false, true].map(|is_pending| {
                let claim = Claim { is_pending, ..Claim::new(ClaimId(1), tour, item, Want::Count(1)) };
                let read: ReadRow<'_> = &|_, _| Ok(Some(row.clone()));
                refunds.sweep(at(now_s), read).unwrap();
                refunds.amend((&claim, at(taken_s)), Refusal::SoldOut, read).unwrap()
            })
        };
        refunds.note_row(at(1), north, &edit.key, &row);
        assert_eq!(told(&mut refunds, "cap", 2, 2), [Refusal::NoneNow, Refusal::Unavailable]);
        assert_eq!(told(&mut refunds, "mug", 2, 2), [Refusal::SoldOut; 2]);
        let mut elsewhere = Refunds::default();
        let stuck = |refunds: &Refunds, now_s, row: &Row| {
            refunds.waiting_at(north, at(now_s), STUCK_TIME, &|_, _| Ok(Some(row.clone()))).unwrap()
        };
        assert!(stuck(&refunds, 1, &row).is_empty());
        assert!(stuck(&refunds, 2, &Row::default()).is_empty(), "a copy of the scope has taken it away");
        elsewhere.stranded.hear(at(2), (ServerId(1), north), stuck(&refunds, 2, &row));
        assert_eq!(told(&mut elsewhere, "cap", 2, 2), [Refusal::NoneNow, Refusal::Unavailable]);
        assert_eq!(told(&mut elsewhere, "mug", 2, 2), [Refusal::SoldOut; 2]);
        elsewhere.stranded.tick(at(4));
        assert_eq!(told(&mut elsewhere, "cap", 4, 4), [Refusal::SoldOut; 2], "word lapses");
        refunds.note_row(at(3), north, &edit.key, &Row::default());
        assert!(stuck(&refunds, 4, &row).is_empty());
        assert_eq!(told(&mut refunds, "cap", 2, 4), [Refusal::SoldOut, Refusal::Unavailable]);
        assert_eq!(told(&mut refunds, "cap", 4, 4), [Refusal::SoldOut; 2]);
        refunds.note_row(at(5), north, &edit.key, &row);
        assert_eq!(told(&mut refunds, "cap", 70, 70)[1], Refusal::Unavailable, "its seam may be down");
        refunds.note_row(at(130), north, "$item/mug", &Row::default());
        assert_eq!(told(&mut refunds, "cap", 140, 140), [Refusal::SoldOut; 2], "its seam has postponed it");
        assert!(refunds.by_item.is_empty());
    }
}
