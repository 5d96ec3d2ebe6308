//! What one server knows of one item in demand, and what it does with the next claim for it.
//!
//! A counter can only refuse or delay. Whatever it gets wrong, no unit is granted that the seam didn't grant.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use seamline_core::Moment;
use seamline_core::rights::{Claim, Item, LastUnits, Refusal, SeatMap, Want};

use super::crowd::Crowd;
use crate::seam::decide::{Booked, Rows, Seatings, Shelf, Verdict, decided_value};
use crate::seam::message::Docket;

/// A hint this old is checked, by letting one claim through.
const HINT_CHECK_AGE: Duration = Duration::from_millis(100);
/// A hint this old is not believed.
const HINT_AGE_MAX: Duration = Duration::from_millis(600);

/// For this long after a return, one claim at a time is let through, whatever the cut says.
const RETURN_LAG: Duration = Duration::from_millis(500);

/// Customers stop waiting to hear whether an item is sold out when one unit has kept them this long.
const SETTLE_WAIT: Duration = Duration::from_millis(1000);

/// A scope that this server hosts, as of its latest cut.
#[derive(Clone, Copy)]
pub struct Hosted<'a> {
    pub rows: &'a dyn Rows,
    /// The last of the seam's decisions that the cut includes.
    pub mark: u64,
}

/// What to do with a claim.
#[derive(Debug, PartialEq, Eq)]
pub enum Triage {
    Forward,
    /// Others are ahead of it for all that it could get. Their answers will tell.
    Park,
    Refuse(Refusal),
}

#[derive(Default)]
pub struct Counter {
    /// The item's row, and the seam's mark when it was read. Only the seam writes it.
    stored: Option<(u64, Option<Item>)>,
    hint: Option<Hint>,
    /// The claims that are with the seam: how many, for how many units, and for which seats.
    forwarded_claims: usize,
    forwarded_units: u128,
    forwarded_seats: BTreeSet<String>,
    /// Each with the latest of the seam's decisions that the desk knew of when it came.
    pub parked: VecDeque<(Docket, u64)>,
    /// The age of the oldest unit whose sale customers are waiting for, and when they began to.
    unsettled: Option<(Option<u64>, Moment)>,
    pub crowd: Crowd,
    pub used_at: Moment,
    pub returned_at: Option<Moment>,
}

/// What the leader last said of the item. It is ahead of any cut, by the time that a commit takes.
struct Hint {
    shelf: Shelf,
    sequence: u64,
    heard_at: Moment,
}

impl Counter {
    pub fn triage(
        &mut self,
        now: Moment,
        claim: &Claim,
        hosted: Option<Hosted<'_>>,
        seatings: &mut Seatings,
    ) -> Triage {
        let triage = self.judge(now, claim, hosted, seatings);
        if claim.want.count() > 0 && matches!(triage, Triage::Refuse(_)) {
            self.crowd.note_refusal(now);
        }
        triage
    }

    fn judge(
        &mut self,
        now: Moment,
        claim: &Claim,
        hosted: Option<Hosted<'_>>,
        seatings: &mut Seatings,
    ) -> Triage {
        // A far crowd for seats can wait for the cut, so none of it need wait to check what the desk believes.
        let is_seated = hosted.is_some() && matches!(&self.stored, Some((_, Some(item))) if item.seated);
        let may_check = self.forwarded_claims == 0 && !(is_seated && self.crowd.is_far(now));
        if may_check && self.returned_at.is_some_and(|at| now - at < RETURN_LAG) {
            return Triage::Forward;
        }
        let is_news =
            |hint: &Hint| hosted.is_none_or(|cut| cut.mark < hint.sequence || hint.shelf.awaited > 0);
        self.hint.take_if(|hint| now - hint.heard_at >= HINT_AGE_MAX || !is_news(hint));
        if let Some(cut) = hosted.filter(|_| self.hint.is_none()) {
            self.read(&claim.item, cut);
        }
        let (item, awaited) = match (&self.hint, &self.stored) {
            (Some(hint), _) if now - hint.heard_at >= HINT_CHECK_AGE && may_check => {
                return Triage::Forward;
            }
            (Some(hint), _) => (&hint.shelf.item, hint.shelf.awaited),
            (None, Some((_, Some(item)))) if hosted.is_some() => (item, 0),
            // The item may have been created just now, so only the leader can say that there is none.
            (None, _) => return Triage::Forward,
        };

        let supply = item.free.len() + Shelf::recallable(item);
        let needs_seating = item.seated && !matches!(claim.want, Want::Count(_));
        let seating = (hosted.filter(|_| needs_seating)).and_then(|cut| {
            seatings.get(&claim.item, item, |key| SeatMap::decode(decided_value(&cut.rows.row(key))?))
        });
        if needs_seating && seating.is_none() {
            return if supply > awaited {
                self.within(supply, claim)
            } else {
                Triage::Refuse(Shelf::none_free(item, &claim.want))
            };
        }
        let yields = item.seated && self.crowd.yields(now, &item.free);
        match Shelf::judge(item, awaited, seating.as_deref(), claim) {
            Verdict::Grant(_) if yields => Triage::Refuse(Refusal::HeldByOthers),
            Verdict::Grant(_) | Verdict::Wait => match self.within(supply, claim) {
                // One refunded seat must not make a whole rush wait to hear who got it.
                Triage::Park if item.seated && self.parked.len() as u64 > supply => {
                    Triage::Refuse(Refusal::HeldByOthers)
                }
                triage => triage,
            },
            Verdict::Unsettled => {
                let oldest = item.last_units.as_ref().and_then(LastUnits::oldest);
                self.unsettled.take_if(|(earlier, _)| *earlier < oldest);
                let (_, began_at) = *self.unsettled.get_or_insert((oldest, now));
                if now - began_at < SETTLE_WAIT {
                    self.within(supply, claim)
                } else {
                    Triage::Refuse(Refusal::HeldByOthers)
                }
            }
            // A seat that was added just now, perhaps.
            Verdict::Refuse(Refusal::UnknownSeat) if self.forwarded_claims == 0 => Triage::Forward,
            Verdict::Refuse(refusal) => Triage::Refuse(refusal),
        }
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

    /// The item as it is in the cut.
    pub fn read(&mut self, name: &str, cut: Hosted<'_>) -> Option<&Item> {
        if self.stored.as_ref().is_none_or(|(mark, _)| *mark != cut.mark) {
            let item = decided_value(&cut.rows.row(&Item::key(name))).and_then(Item::decode);
            self.stored = Some((cut.mark, item));
        }
        self.stored.as_ref().and_then(|(_, item)| item.as_ref())
    }

    /// Forwards a claim only if it could succeed along with all those that are ahead of it.
    fn within(&self, supply: u64, claim: &Claim) -> Triage {
        let fits = self.forwarded_units + u128::from(claim.want.count()) <= u128::from(supply);
        let is_contested = seats(claim).iter().any(|seat| self.forwarded_seats.contains(seat));
        if self.forwarded_claims == 0 || (fits && !is_contested) { Triage::Forward } else { Triage::Park }
    }

    pub fn forwarded(&mut self, claim: &Claim) {
        self.forwarded_claims += 1;
        self.forwarded_units += u128::from(claim.want.count());
        self.forwarded_seats.extend(seats(claim).iter().cloned());
    }

    pub fn answered(&mut self, claim: &Claim) {
        self.forwarded_claims -= 1;
        self.forwarded_units -= u128::from(claim.want.count());
        for seat in seats(claim) {
            self.forwarded_seats.remove(seat);
        }
    }

    pub fn hear(&mut self, now: Moment, sequence: u64, shelf: Shelf) {
        if self.hint.as_ref().is_none_or(|hint| hint.sequence <= sequence) {
            self.hint = Some(Hint { shelf, sequence, heard_at: now });
        }
    }

    /// Drops a hint from before this moment, because a request that was sent then has succeeded.
    pub fn doubt_hint(&mut self, sent_at: Moment) {
        self.hint.take_if(|hint| hint.heard_at <= sent_at);
    }

    pub fn is_idle(&self) -> bool {
        self.forwarded_claims == 0 && self.parked.is_empty()
    }
}

fn seats(claim: &Claim) -> &[String] {
    match &claim.want {
        Want::Seats(labels) => labels,
        Want::Count(_) | Want::Together(_) => &[],
    }
}
