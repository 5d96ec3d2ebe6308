//! A tampered device can make up any number of rights, and fill each. No turn may read them all.

use seamline_core::limits::MERGE_USED_RUNS_MAX;
use seamline_core::rights::{Grant, Want};
use seamline_core::{Dot, Edit, Group, LaneId, Op, Position, ServerId, Units, WriterId, codec};
use seamline_store::storage::Database;
use seamline_store::{Frontier, Readiness, State, Step};

use super::reused_numbers::{HOLDER, hold, till};
use super::*;
use crate::access::DeviceAnswer;
use crate::access::release::unsold;

const RIGHTS: usize = 16;
const RUNS: usize = MERGE_USED_RUNS_MAX / 4;

/// Gives a till that has made up large rights, and holds one unit on a right that sorts after those. With it comes how many
/// bytes half of them take.
fn with_made_up_rights(test: impl FnOnce(&Identity, &Current, usize)) {
    let (identity @ Identity { device, home, .. }, cluster_map) = &till();
    let directory = tempfile::tempdir().unwrap();
    let mut state = State::open(Box::new(Database::open(directory.path()).unwrap()), 1).unwrap();
    state.start_scope(*home, Readiness::Replaying(Frontier::default())).unwrap();
    state.replay(*home, Vec::new(), Frontier::default()).unwrap();

    let scattered: Units = (0..).step_by(2).take(RUNS).collect();
    let grant = Grant { number: 1, ..Grant::of_cancellation(*home, HOLDER, ClaimId(0)) };
    let (units, seats) = (Units::from(0..1), Vec::new());
    let real = Right { grant, device: *device, units, seats, for_later: true, recalled: false, firm: true };
    let mut ops = vec![Op::Spend(scattered.clone(), Vec::new()); RIGHTS];
    ops.push(Op::Write { replaces: Vec::new(), value: codec::encode(&real).into() });
    let key = |number| format!("{}{number:02}", Right::prefix_of_device(*device));
    let edits = ops.into_iter().zip(0..).map(|(op, number)| Edit { scope: *home, key: key(number), op });
    let dot = Dot { writer: WriterId([1; 10]), sequence: 1 };
    let groups = vec![Group { dot, home: *home, edits: edits.collect() }];
    let position = Position { lane: LaneId { server: ServerId(1), nonce: 1 }, number: 1 };
    state.apply(Step { position, causes: Vec::new(), groups }).unwrap();

    let current = Current::new(Moment::default(), ServerId(1), cluster_map, &state);
    test(identity, &current, RIGHTS / 2 * codec::encoded_len(&scattered));
}

#[test]
fn no_claim_has_all_of_its_devices_rights_read_and_none_passes_until_all_are_counted() {
    with_made_up_rights(|identity, current, half_bytes| {
        let mut allowances = Allowances::default();
        let mut passes = |claim: Claim| {
            let (asker, read_bytes) = ((SessionId(1), identity, HOLDER), current.state.meter.start());
            let passed = allowances.screen(asker, vec![claim], current, &mut Outbox::default()).unwrap();
            assert!(read_bytes() < half_bytes, "one turn reads them all");
            !passed.is_empty()
        };
        assert!(!(1..=RIGHTS as u64).map(hold).any(&mut passes), "it would hold eleven units");
        assert!(passes(Claim { want: Want::Count(9), ..hold(100) }));
    });
}

#[test]
fn no_release_has_all_of_its_devices_rights_read_at_once() {
    with_made_up_rights(|identity, current, half_bytes| {
        let (mut after, mut count) = (None::<String>, 0);
        loop {
            let read_bytes = current.state.meter.start();
            let answer = unsold(identity.home, identity.device, after.as_deref(), current).unwrap();
            assert!(read_bytes() < half_bytes, "one turn reads them all");
            let DeviceAnswer::Unsold(items, next) = answer else { panic!("{answer:?}") };
            count += items.iter().map(|item| item.count).sum::<u64>();
            after = next;
            if after.is_none() {
                return assert_eq!(count, 1);
            }
        }
    });
}
