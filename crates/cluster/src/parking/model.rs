//! A region's last moments and its return, in every order: one till, one sale, its far host, one host, and a census.
//!
//! The till has seen a cut that may never have left the region. The far host's lane has a notice, then the parked sale, then the
//! notice closed. Each member holds some beginning of that lane, and one of them may lose its disk.

use stateright::{Checker, Model, Property};

const MEMBERS: usize = 6;
const HOST: usize = 0;
const FAR_HOST: usize = 1;
/// How long the far host's lane is with each of its batches.
const OPENED: u8 = 1;
const PARKED: u8 = 2;
const CLOSED: u8 = 3;

const IN_ORDER: &str = "no sale is merged before its cause";
const COUNTED: &str = "a census that ends has every receipt from before it began";
const KEPT: &str = "a sale that has a receipt is on some disk";
const DELIVERED: &str = "a census can end with the sale merged";

/// The rules, each of which can be left out.
#[derive(Clone, Copy)]
struct Rules {
    notice_needs_majority: bool,
    courier_waits_for_cause: bool,
    census_heeds_notice: bool,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
struct State {
    holds: [u8; MEMBERS],
    heard: [bool; MEMBERS],
    has_lost_a_disk: bool,
    has_receipt: bool,
    /// How much of the lane the host has merged.
    cut: u8,
    has_cause: bool,
    is_merged: bool,
    is_notice_removed: bool,
    census: Option<Census>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
struct Census {
    is_sale_due: bool,
    longest: u8,
    has_ended: bool,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Step {
    Seal,
    Copy(usize),
    LoseDisk(usize),
    GiveReceipt,
    CauseReturns,
    Merge,
    Deliver,
    RemoveNotice,
    BeginCensus,
    Hear(usize),
    EndCensus,
}

impl State {
    fn holders(&self, length: u8) -> usize {
        self.holds.iter().filter(|&&held| held >= length).count()
    }
}

impl Rules {
    const ALL: Self =
        Self { notice_needs_majority: true, courier_waits_for_cause: true, census_heeds_notice: true };

    fn allows(&self, state: &State, step: Step) -> bool {
        let (own, census) = (state.holds[FAR_HOST], state.census.as_ref().filter(|it| !it.has_ended));
        match step {
            Step::Seal if own == OPENED => 2 * state.holders(OPENED) > MEMBERS || !self.notice_needs_majority,
            Step::Seal => own < CLOSED && state.holders(own + 1) == 0,
            Step::Copy(member) => {
                let next = state.holds[member] + 1;
                state.holders(next) > 0 && (member == HOST || (member != FAR_HOST && next < CLOSED))
            }
            Step::LoseDisk(member) => !state.has_lost_a_disk && member != HOST,
            Step::GiveReceipt => own == PARKED && state.holders(PARKED) >= 2,
            Step::CauseReturns => true,
            Step::Merge => state.cut < state.holds[HOST],
            Step::Deliver => state.cut >= PARKED && (state.has_cause || !self.courier_waits_for_cause),
            Step::RemoveNotice => state.cut == CLOSED && state.is_merged,
            Step::BeginCensus => state.census.is_none(),
            Step::Hear(member) => census.is_some() && !state.heard[member],
            Step::EndCensus => census.is_some_and(|it| {
                let unheard = state.heard.iter().filter(|&&is_heard| !is_heard).count();
                let sees_notice = state.cut >= OPENED && !state.is_notice_removed;
                unheard < MEMBERS / 2 && state.cut >= it.longest && !(sees_notice && self.census_heeds_notice)
            }),
        }
    }
}

impl Model for Rules {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([Seal, GiveReceipt, CauseReturns, Merge, Deliver, RemoveNotice, BeginCensus, EndCensus]);
        steps.extend((0..MEMBERS).flat_map(|member| [Copy(member), LoseDisk(member), Hear(member)]));
        steps.retain(|&step| {
            self.allows(state, step) && !state.census.as_ref().is_some_and(|it| it.has_ended)
        });
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::Seal => next.holds[FAR_HOST] += 1,
            Step::Copy(member) => next.holds[member] += 1,
            Step::LoseDisk(member) => (next.holds[member], next.has_lost_a_disk) = (0, true),
            Step::GiveReceipt => next.has_receipt = true,
            Step::CauseReturns => next.has_cause = true,
            Step::Merge => next.cut += 1,
            Step::Deliver => next.is_merged = true,
            Step::RemoveNotice => next.is_notice_removed = true,
            Step::BeginCensus => {
                next.census = Some(Census { is_sale_due: state.has_receipt, ..Census::default() })
            }
            Step::Hear(member) => {
                let census = next.census.as_mut()?;
                (next.heard[member], census.longest) = (true, census.longest.max(state.holds[member]));
            }
            Step::EndCensus => next.census.as_mut()?.has_ended = true,
        }
        // The other members are alike, so their order is of no account.
        let mut others = Vec::from_iter((FAR_HOST + 1..MEMBERS).map(|it| (next.holds[it], next.heard[it])));
        others.sort_unstable();
        for (member, other) in (FAR_HOST + 1..).zip(others) {
            (next.holds[member], next.heard[member]) = other;
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn is_owed(state: &State) -> bool {
            state.census.as_ref().is_some_and(|census| census.has_ended && census.is_sale_due)
        }
        vec![
            Property::always(IN_ORDER, |_, state: &State| state.has_cause || !state.is_merged),
            Property::always(COUNTED, |_, state: &State| state.is_merged || !is_owed(state)),
            Property::always(KEPT, |_, state: &State| !state.has_receipt || state.holders(PARKED) > 0),
            Property::sometimes(DELIVERED, |_, state: &State| state.is_merged && is_owed(state)),
        ]
    }
}

fn discoveries(rules: Rules) -> Vec<&'static str> {
    let checker = rules.checker().spawn_dfs().join();
    Vec::from_iter(
        [IN_ORDER, COUNTED, KEPT, DELIVERED].into_iter().filter(|it| checker.discovery(it).is_some()),
    )
}

#[test]
fn no_order_of_a_regions_last_moments_breaks_a_promise() {
    assert_eq!(discoveries(Rules::ALL), [DELIVERED]);
}

#[test]
fn each_rule_is_needed() {
    assert!(discoveries(Rules { notice_needs_majority: false, ..Rules::ALL }).contains(&COUNTED));
    assert!(discoveries(Rules { census_heeds_notice: false, ..Rules::ALL }).contains(&COUNTED));
    assert!(discoveries(Rules { courier_waits_for_cause: false, ..Rules::ALL }).contains(&IN_ORDER));
}
