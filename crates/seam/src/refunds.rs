//! The refunds that are in this server's cut, and that a seam has yet to act on.
//!
//! A refund may go by way of its holder's home, or to a site's slice, before its item's own seam hears of it. That seam meanwhile
//! takes the units for sold, although the asking till may have seen the refund. Its router then keeps that refusal from being final.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use seamline_core::rights::{CHECKED_REFUND_PREFIX, Claim, REFUND_PREFIX, Refusal, Return, Slice};
use seamline_core::{Moment, Row, Scope, codec};

/// A seam may postpone a refund for good, and pending sales must not wait for that.
const KEPT_TIME: Duration = Duration::from_secs(60);
/// Past so many, the oldest is forgotten.
const KEPT_MAX: usize = 1 << 16;

/// An item's scope and name, as apps know them.
type ItemId = (Scope, String);
/// A row's scope and key.
type Place = (Scope, String);

#[derive(Default)]
pub(super) struct Refunds {
    /// Each with when it was last seen to change.
    rows: BTreeMap<Place, (Moment, ItemId)>,
    by_age: BTreeSet<(Moment, Place)>,
    /// Each item's rows, in order of whether they still wait, and then of their last change.
    by_item: BTreeMap<ItemId, BTreeSet<(bool, Moment, Place)>>,
}

impl Refunds {
    /// Notes a row that a cut has changed.
    pub fn note_row(&mut self, now: Moment, scope: Scope, key: &str, row: &Row) {
        if !key.starts_with(REFUND_PREFIX) && !key.starts_with(CHECKED_REFUND_PREFIX) {
            return;
        }
        let place = (scope, key.to_owned());
        let refund = row.value().and_then(|value| codec::decode::<Return>(value).ok());
        let waits = refund.is_some();
        let Some(item) = refund.map(|it| (it.grant.scope, it.grant.item)).or(self.forget(&place)) else {
            return;
        };
        self.by_age.insert((now, place.clone()));
        self.by_item.entry(item.clone()).or_default().insert((waits, now, place.clone()));
        self.rows.insert(place, (now, item));
        self.sweep(now);
    }

    /// What to tell a till in place of a seam's refusal of a claim that came at `taken_at`.
    pub fn amend(&mut self, now: Moment, (claim, taken_at): (&Claim, Moment), refusal: Refusal) -> Refusal {
        self.sweep(now);
        let (scope, item) = Slice::parse_name(&claim.item).unwrap_or((claim.scope, &claim.item));
        let last = self.by_item.get(&(scope, item.to_owned())).and_then(BTreeSet::last);
        match last.filter(|_| refusal.is_shortage()) {
            Some(&(waits, at, _)) if claim.is_pending && (waits || at > taken_at) => Refusal::Unavailable,
            Some((true, ..)) => Refusal::NoneNow,
            _ => refusal,
        }
    }

    fn sweep(&mut self, now: Moment) {
        while let Some((at, place)) = self.by_age.first()
            && (now - *at >= KEPT_TIME || self.rows.len() > KEPT_MAX)
        {
            self.forget(&place.clone());
        }
    }

    fn forget(&mut self, place: &Place) -> Option<ItemId> {
        let (at, item) = self.rows.remove(place)?;
        self.by_age.remove(&(at, place.clone()));
        let rows = self.by_item.get_mut(&item)?;
        for waits in [false, true] {
            rows.remove(&(waits, at, place.clone()));
        }
        if rows.is_empty() {
            self.by_item.remove(&item);
        }
        Some(item)
    }
}

#[cfg(test)]
mod tests {
    use seamline_core::rights::{ClaimId, Grant, Want};
    use seamline_core::{Dot, HolderId, WriterId};

    use super::*;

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
                refunds.amend(at(now_s), (&claim, at(taken_s)), Refusal::SoldOut)
            })
        };
        refunds.note_row(at(1), north, &edit.key, &row);
        assert_eq!(told(&mut refunds, "cap", 2, 2), [Refusal::NoneNow, Refusal::Unavailable]);
        assert_eq!(told(&mut refunds, "mug", 2, 2), [Refusal::SoldOut; 2]);
        refunds.note_row(at(3), north, &edit.key, &Row::default());
        assert_eq!(told(&mut refunds, "cap", 2, 4), [Refusal::SoldOut, Refusal::Unavailable]);
        assert_eq!(told(&mut refunds, "cap", 4, 4), [Refusal::SoldOut; 2]);
        refunds.note_row(at(5), north, &edit.key, &row);
        assert_eq!(told(&mut refunds, "cap", 70, 70), [Refusal::SoldOut; 2]);
        assert!(refunds.by_item.is_empty());
    }
}
