//! Whose crowd gets the units that come back to an item.
//!
//! If every router saw such a unit, the nearest would always win it. In the order of the customers' taps, each router would win
//! in proportion to its crowd. So routers with a crowd say how many customers they refuse, and the leader allots each free unit to
//! one of them in that proportion. The others are [shown](super::publisher) an item without it, so none of their customers crosses
//! the backbone to lose. A router with no crowd sees every unit.
//!
//! A unit may be of no use where it is allotted, if that crowd wants more at once, or other seats. Then everybody sees all for a while.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use seamline_core::{Moment, ServerId, Units};

/// How long a router has to claim its units: a round trip between continents, and the wait for a customer.
const CLAIM_TIME: Duration = Duration::from_millis(500);
/// How long nothing is allotted after a router has not.
const OPEN_TIME: Duration = Duration::from_secs(1);
/// With more units free than customers are refused in so many reports, there is no race to speak of.
const SCARCE_REPORTS: i64 = 2;
/// Bounds the work of allotting.
const UNITS_MAX: u64 = 4096;
/// A router's weight is the square of this, times what it has refused on average in about so many of its latest reports.
const REPORTS: i64 = 8;

#[derive(Default)]
pub(super) struct Shares {
    routers: BTreeMap<ServerId, Share>,
    open_until: Moment,
    oldest: Units,
}

#[derive(Default)]
struct Share {
    reported_at: Moment,
    weight: i64,
    /// Grows by its weight with each unit that is allotted, and falls by all the weights when it gets one.
    due: i64,
    /// When each of its units was allotted, oldest first.
    units: VecDeque<Moment>,
}

impl Shares {
    /// Notes how many customers a router with a crowd has refused since it last said.
    pub fn report(&mut self, now: Moment, router: ServerId, refused: u32) {
        let share = self.routers.entry(router).or_default();
        share.reported_at = now;
        share.weight += i64::from(refused) * REPORTS - share.weight / REPORTS;
    }

    /// The free units to grant first, while units are shared. In a stream of refunds some are always waiting for a far
    /// claim, so if the lowest went first, the highest would never be sold.
    pub fn oldest(&mut self, now: Moment) -> Option<&mut Units> {
        let crowds = self.routers.values().filter(|share| share.has_crowd(now)).count();
        (crowds >= 2).then_some(&mut self.oldest)
    }

    pub fn note_grant(&mut self, router: ServerId, count: u64) {
        if let Some(Share { units, .. }) = self.routers.get_mut(&router) {
            units.drain(..count.min(units.len() as u64) as usize);
        }
    }

    /// Brings the shares into line with the units that are free. Returns when it must be called again.
    pub fn allot(&mut self, now: Moment, free: u64) -> Option<Moment> {
        if self.due_at().is_some_and(|at| at <= now) {
            self.open_until = now + OPEN_TIME;
        }
        self.routers.retain(|_, share| share.has_crowd(now));
        let weights: i64 = self.routers.values().map(|share| share.weight).sum();
        let scarce_max = (weights * SCARCE_REPORTS / (REPORTS * REPORTS)).unsigned_abs().clamp(1, UNITS_MAX);
        let is_open = now < self.open_until || self.routers.len() < 2 || free > scarce_max;
        let (wanted, allotted) = (if is_open { 0 } else { free }, self.allotted());
        for _ in wanted..allotted {
            self.routers.values_mut().max_by_key(|share| share.units.len())?.units.pop_front();
        }
        for _ in allotted..wanted {
            self.routers.values_mut().for_each(|share| share.due += share.weight);
            let next = self.routers.values_mut().max_by_key(|share| share.due)?;
            next.due -= weights;
            next.units.push_back(now);
        }
        self.due_at()
    }

    /// How many of the free units are other routers'. None unless this one takes part, and some are allotted.
    pub fn hidden_from(&self, router: ServerId) -> Option<u64> {
        let (own, all) = (self.routers.get(&router)?.units.len() as u64, self.allotted());
        (all > 0).then_some(all - own)
    }

    fn allotted(&self) -> u64 {
        self.routers.values().map(|share| share.units.len() as u64).sum()
    }

    fn due_at(&self) -> Option<Moment> {
        self.routers.values().filter_map(|share| Some(*share.units.front()? + CLAIM_TIME)).min()
    }
}

impl Share {
    fn has_crowd(&self, now: Moment) -> bool {
        now - self.reported_at < CLAIM_TIME
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROUTERS: [ServerId; 3] = [ServerId(1), ServerId(2), ServerId(3)];

    fn at(ms: u64) -> Moment {
        Moment(Duration::from_millis(ms))
    }

    fn report_all(shares: &mut Shares, now: Moment) {
        ROUTERS.into_iter().zip([1, 3, 6]).for_each(|(router, refused)| shares.report(now, router, refused));
    }

    #[test]
    fn units_that_come_one_at_a_time_go_by_the_size_of_each_crowd() {
        let (mut shares, mut won) = (Shares::default(), [0; 3]);
        for now in (0..100).map(|step| at(40 * step)) {
            report_all(&mut shares, now);
            shares.allot(now, 1);
            let winner = ROUTERS.iter().position(|&router| shares.hidden_from(router) == Some(0)).unwrap();
            won[winner] += 1;
            shares.note_grant(ROUTERS[winner], 1);
            shares.allot(now, 0);
        }
        assert_eq!(won, [10, 30, 60]);
    }

    #[test]
    fn everybody_sees_a_unit_that_its_router_has_not_claimed() {
        let mut shares = Shares::default();
        report_all(&mut shares, at(0));
        assert_eq!(shares.allot(at(0), 1), Some(at(500)));
        assert_eq!(ROUTERS.map(|router| shares.hidden_from(router)), [Some(1), Some(1), Some(0)]);
        assert_eq!(shares.hidden_from(ServerId(4)), None, "it has no crowd");
        report_all(&mut shares, at(500));
        assert_eq!(shares.allot(at(500), 1), None);
        assert_eq!(ROUTERS.map(|router| shares.hidden_from(router)), [None; 3]);
    }

    #[test]
    fn plentiful_units_are_hidden_from_nobody() {
        let mut shares = Shares::default();
        (0..50).for_each(|_| report_all(&mut shares, at(0)));
        assert!(shares.allot(at(0), 15).is_some());
        assert_eq!(shares.allot(at(0), 100), None);
        assert_eq!(ROUTERS.map(|router| shares.hidden_from(router)), [None; 3]);
    }
}
