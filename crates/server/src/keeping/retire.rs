//! Forgetting dead lanes, so that nothing grows with the number of restarts.
//!
//! A server numbers its lanes, and one [horizon](crate::lanes::horizon) takes the place of all before its present one.
//! Whoever has the horizon takes any position behind it as had. That is right for every cut that was ever shown, for
//! however long its device was away: it is on two servers, and *all* servers must say that they hold no more.
//!
//! The root's seam agrees each step as it raises the floor, and only when every server has reported:
//!
//! 1. The lanes are **closed**. From then on, whoever names a batch of theirs that the floor lacks carries its groups
//!    too, so they reach even a server that takes that batch as had. See `lanes::closed`.
//! 2. That is **known**: it is on every disk. So a server that loses its own is told when it starts.
//! 3. The horizons are **agreed**, because since then every server has said that the floor has all it holds of those
//!    lanes. A server cannot be held to its word, as its disk may be replaced by an older one. That is why step 1 is needed.
//! 4. Servers put the horizons into their batches, so they reach the state, the checkpoints and then the floor, like any
//!    position. Only then do the floor's rows go, and logs forget the lanes. A server that still lacks a horizon is below
//!    the floor, and copies its scopes.
//!
//! A removed server is not asked, and may yet come back with the end of some lane. So each removal begins a new *era*,
//! and the lanes that are left of earlier ones stay.

use std::collections::BTreeMap;

use seamline_core::ServerId;
use serde::{Deserialize, Serialize};

use crate::lanes::{Frontier, horizon};

/// The lanes that are being retired.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Retirement {
    pub horizons: Frontier,
    pub step: Step,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Step {
    /// By this edition of the floor.
    Closed(u64),
    Known,
    Agreed,
}

/// What a server says about retiring lanes, given some edition of the floor.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Vote {
    /// The edition of the floor that is in its checkpoint.
    pub durable_edition: u64,
    /// That of its lane, if the floor has that lane. Otherwise 0.
    pub generation: u32,
    /// Whether it holds more of a closed lane than the floor has.
    pub has_straggler: bool,
}

/// The retirement in a new edition of the floor, given the votes of all the servers.
pub(super) fn next(
    current: Option<&Retirement>,
    (edition, floor): (u64, &Frontier),
    era: u32,
    votes: &BTreeMap<ServerId, Vote>,
) -> Option<Retirement> {
    let goes_on = |it: &&Retirement| match it.step {
        Step::Agreed => !floor.covers(&it.horizons),
        _ => it.horizons.positions().all(|horizon| horizon.lane.era == era),
    };
    let Some(Retirement { horizons, step }) = current.filter(goes_on) else {
        return dead_lanes(floor, era, votes)
            .map(|horizons| Retirement { horizons, step: Step::Closed(edition) });
    };
    let step = match *step {
        Step::Closed(edition) if votes.values().all(|vote| vote.durable_edition >= edition) => Step::Known,
        Step::Known if votes.values().all(|vote| !vote.has_straggler) => Step::Agreed,
        step => step,
    };
    Some(Retirement { horizons: horizons.clone(), step })
}

/// The horizons that would retire the floor's dead lanes, if it has any that can be.
fn dead_lanes(floor: &Frontier, era: u32, votes: &BTreeMap<ServerId, Vote>) -> Option<Frontier> {
    let lanes = floor.positions().map(|last| last.lane).filter(|lane| lane.era == era && lane.generation > 0);
    let horizons = lanes.filter_map(|lane| {
        let present = votes.get(&lane.server)?.generation;
        (lane.generation < present).then(|| horizon(lane, present))
    });
    Some(horizons.collect()).filter(|horizons| *horizons != Frontier::default())
}

#[cfg(test)]
mod tests {
    use seamline_core::{LaneId, Position};

    use super::*;

    const CLEAR: Vote = Vote { durable_edition: 7, generation: 2, has_straggler: false };

    /// The step after `step` in the floor's eighth edition. Server 1 is in its second lane, and server 2 gives `vote`.
    fn after(step: Option<Step>, era: u32, vote: Vote) -> Option<Step> {
        let lane = |generation| LaneId { server: ServerId(1), era: 0, generation, nonce: 0 };
        let floor =
            [1, 2].map(|generation| Position { lane: lane(generation), number: 9 }).into_iter().collect();
        let current =
            step.map(|step| Retirement { horizons: Frontier::from_iter([horizon(lane(1), 2)]), step });
        let votes = [(ServerId(1), CLEAR), (ServerId(2), vote)].into();
        next(current.as_ref(), (8, &floor), era, &votes).map(|it| it.step)
    }

    #[test]
    fn each_step_waits_for_every_server() {
        assert_eq!(after(None, 0, CLEAR), Some(Step::Closed(8)));
        let (closed, known) = (Some(Step::Closed(7)), Some(Step::Known));
        assert_eq!(after(closed, 0, Vote { durable_edition: 6, ..CLEAR }), closed);
        assert_eq!(after(closed, 0, CLEAR), known);
        assert_eq!(after(known, 0, Vote { has_straggler: true, ..CLEAR }), known);
        assert_eq!(after(known, 0, CLEAR), Some(Step::Agreed));
    }

    #[test]
    fn a_lane_that_a_removed_server_may_have_more_of_is_kept() {
        assert_eq!(after(None, 1, CLEAR), None);
        assert_eq!(after(Some(Step::Known), 1, CLEAR), None);
        assert_eq!(after(Some(Step::Agreed), 1, CLEAR), Some(Step::Agreed), "that server has voted");
    }
}
