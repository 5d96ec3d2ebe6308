//! What a desk does with the next claim for one item: forward it to the seam, park it, or refuse it.
//!
//! It judges the claim by the leader's own rule, against what it [believes](super::belief) of the item. A filter can only
//! refuse or delay. Whatever it gets wrong, no unit is granted that the seam didn't grant.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use seamline_core::rights::{Claim, LastUnits, Refusal, SeatMap, Want};
use seamline_core::{DeviceId, Moment};
use seamline_escrow::{Booked, Seatings, Shelf, Verdict, decided_value};

use super::belief::{Belief, Hosted};
use super::crowd::Crowd;
use crate::message::Docket;

/// Customers stop waiting to hear whether an item is sold out when one unit has kept them this long.
const SETTLE_WAIT: Duration = Duration::from_millis(1000);
/// More units than this are more than one customer's party.
const PARTY_UNITS_MAX: usize = 16;

/// What to do with a claim.
#[derive(Debug, PartialEq, Eq)]
pub enum Triage {
    Forward,
    /// Others are ahead of it for all that it could get. Their answers will tell.
    Park,
    Refuse(Refusal),
}

#[derive(Default)]
pub struct Filter {
    pub belief: Belief,
    pub forwarded: Forwarded,
    /// Each with the latest of the seam's decisions that the desk knew of when it came.
    pub parked: VecDeque<(Docket, u64)>,
    /// The age of the oldest unit whose sale customers are waiting for, and when they began to.
    unsettled: Option<(Option<u64>, Moment)>,
    pub crowd: Crowd,
    pub used_at: Moment,
}

/// The claims that are with the seam: how many, for how many units, and for which seats.
#[derive(Default)]
pub struct Forwarded {
    claims: usize,
    units: u128,
    seats: BTreeMap<String, DeviceId>,
    /// Each device's part of the units, and the same in order of size.
    shares: BTreeMap<DeviceId, u128>,
    by_size: BTreeSet<(u128, DeviceId)>,
}

impl Filter {
    /// Says what to do with a claim. Now and then that is to forward it unjudged, to check the belief.
    pub fn triage(
        &mut self,
        now: Moment,
        (device, claim): (DeviceId, &Claim),
        hosted: Option<Hosted<'_>>,
        seatings: &mut Seatings,
    ) -> Triage {
        let may_check = self.may_check(now, hosted);
        if may_check && self.belief.has_fresh_return(now) {
            return Triage::Forward;
        }
        self.belief.refresh(now, &claim.item, hosted);
        if may_check && self.belief.has_ageing_hint(now) {
            return Triage::Forward;
        }
        let triage = self.judge(now, (device, claim), hosted, seatings);
        // A claim for no units only stocks up, so there is no customer behind it.
        if claim.want.count() > 0 && matches!(triage, Triage::Refuse(_)) {
            self.crowd.note_refusal(now);
        }
        triage
    }

    pub fn is_idle(&self) -> bool {
        self.forwarded.is_empty() && self.parked.is_empty()
    }

    /// One check at a time is enough. And a check costs its customer a round trip, which a far crowd for seats is
    /// spared if this server's own cut will bring the news anyway.
    fn may_check(&self, now: Moment, hosted: Option<Hosted<'_>>) -> bool {
        let is_seated = self.belief.last_read(hosted).is_some_and(|item| item.seated);
        self.forwarded.is_empty() && !(is_seated && self.crowd.is_far(now))
    }

    /// What to do with a claim if the belief is right.
    fn judge(
        &mut self,
        now: Moment,
        (device, claim): (DeviceId, &Claim),
        hosted: Option<Hosted<'_>>,
        seatings: &mut Seatings,
    ) -> Triage {
        // The item may have been created just now, so only the leader can say that there is none.
        let Some((item, awaited)) = self.belief.item(hosted) else { return Triage::Forward };
        let supply = item.free.len() + Shelf::recallable(item);
        // A parked claim is judged again at every decision, which a long list of seats makes too dear.
        let in_turn = if seats(claim).len() > PARTY_UNITS_MAX {
            Triage::Forward
        } else {
            self.forwarded.forward_or_park(device, claim, supply)
        };

        let needs_seating = item.seated && !matches!(claim.want, Want::Count(_));
        let seating = (hosted.filter(|_| needs_seating)).and_then(|cut| {
            seatings.get(&claim.item, item, |key| SeatMap::decode(decided_value(&cut.rows.row(key))?))
        });
        if needs_seating && seating.is_none() {
            // A hint has no seat map, so all that it tells is whether any seat at all is left.
            return if supply > awaited {
                in_turn
            } else {
                Triage::Refuse(Shelf::none_free(item, &claim.want))
            };
        }

        let yields = item.seated && self.crowd.yields(now, &item.free);
        // One refunded seat must not make a whole rush wait to hear who got it.
        let is_queue_full = in_turn == Triage::Park && item.seated && self.parked.len() as u64 > supply;
        let held_by_others = Triage::Refuse(Refusal::HeldByOthers);
        match Shelf::judge(item, awaited, seating.as_deref(), claim) {
            Verdict::Grant(_) if yields => held_by_others,
            Verdict::Grant(_) | Verdict::Wait if is_queue_full => held_by_others,
            Verdict::Grant(_) | Verdict::Wait => in_turn,
            Verdict::Unsettled => {
                let oldest = item.last_units.as_ref().and_then(LastUnits::oldest);
                if self.unsettled_for(now, oldest) < SETTLE_WAIT { in_turn } else { held_by_others }
            }
            // A seat that was added just now, perhaps.
            Verdict::Refuse(Refusal::UnknownSeat) => in_turn,
            Verdict::Refuse(refusal) => Triage::Refuse(refusal),
        }
    }

    /// For how long the `oldest` of the item's last units has kept customers waiting. Each later one starts afresh.
    fn unsettled_for(&mut self, now: Moment, oldest: Option<u64>) -> Duration {
        self.unsettled.take_if(|(earlier, _)| *earlier < oldest);
        let (_, began_at) = *self.unsettled.get_or_insert((oldest, now));
        now - began_at
    }
}

impl Forwarded {
    pub fn add(&mut self, device: DeviceId, claim: &Claim) {
        let units = u128::from(claim.want.count());
        self.claims += 1;
        self.units += units;
        self.change_share(device, |share| share + units);
        self.seats.extend(seats(claim).iter().map(|seat| (seat.clone(), device)));
    }

    pub fn remove(&mut self, device: DeviceId, claim: &Claim) {
        let units = u128::from(claim.want.count());
        self.claims -= 1;
        self.units -= units;
        self.change_share(device, |share| share - units);
        for seat in seats(claim) {
            self.seats.remove(seat);
        }
    }

    fn change_share(&mut self, device: DeviceId, change: impl FnOnce(u128) -> u128) {
        let old = self.shares.remove(&device).unwrap_or(0);
        self.by_size.remove(&(old, device));
        if let new @ 1.. = change(old) {
            self.shares.insert(device, new);
            self.by_size.insert((new, device));
        }
    }

    fn is_empty(&self) -> bool {
        self.claims == 0
    }

    /// Forwards a claim only if it is the first, or if `supply` units could meet it along with all those ahead of it.
    ///
    /// Claims can be made to fail, or to wait, at no cost to their device. So the device that asks for most keeps only
    /// its own claims back.
    fn forward_or_park(&self, device: DeviceId, claim: &Claim, supply: u64) -> Triage {
        let greediest =
            self.by_size.last().filter(|&&(share, other)| other != device && share > PARTY_UNITS_MAX as u128);
        let ahead = self.units - greediest.map_or(0, |(share, _)| *share);
        let fits = ahead + u128::from(claim.want.count()) <= u128::from(supply);
        let mut rivals = seats(claim).iter().filter_map(|seat| self.seats.get(seat));
        let has_rival = rivals.any(|rival| greediest.is_none_or(|(_, greedy)| greedy != rival));
        if self.is_empty() || (fits && !has_rival) { Triage::Forward } else { Triage::Park }
    }
}

fn seats(claim: &Claim) -> &[String] {
    match &claim.want {
        Want::Seats(labels) => labels,
        Want::Count(_) | Want::Together(_) => &[],
    }
}
