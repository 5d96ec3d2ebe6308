//! A hold that is under way counts against `hold_max`, whatever else its device does under that hold's number.

use seamline_cluster::{Action, ClusterMap};
use seamline_core::rights::{Grant, Want};
use seamline_core::{Dot, Op, Scope, ServerId, Topology, Units, WriterId, codec};
use seamline_store::State;
use seamline_store::storage::Database;

use super::*;

pub(super) const HOLDER: HolderId = HolderId([0; 10]);
const DEVICE: DeviceId = DeviceId(1);

fn north() -> Scope {
    "north".parse().unwrap()
}

pub(super) fn hold(id: u64) -> Claim {
    Claim { for_later: true, ..Claim::new(ClaimId(id), north(), "cap", Want::Count(10)) }
}

/// A device that may hold ten units.
pub(crate) fn till() -> (Identity, ClusterMap) {
    till_with(None)
}

fn till_with(units_max: Option<u64>) -> (Identity, ClusterMap) {
    let identity =
        Identity { device: DEVICE, name: "till".into(), home: north(), role: "till".parse().unwrap() };
    let (incarnation, servers, scopes, stock_scopes, roles, revoked, distrust, sealed_scopes) =
        Default::default();
    let mut topology = Topology {
        incarnation,
        version: 1,
        root: north(),
        servers,
        scopes,
        stock_scopes,
        roles,
        revoked,
        distrust,
        sealed_scopes,
    };
    let sell = vec!["north:".parse().unwrap()];
    topology
        .roles
        .define(identity.role, Permissions { sell, units_max, hold_max: 10, ..Permissions::default() })
        .unwrap();
    let cluster_map = ClusterMap::seed(topology);
    (identity, cluster_map)
}

/// Whether a second hold of all that the role allows gets through, after the first and then `meanwhile`. That is given a
/// way to screen a claim, which says whether it went on unchanged.
fn can_hold_twice(meanwhile: impl FnOnce(&mut Allowances, &dyn Fn(&mut Allowances, Claim) -> bool)) -> bool {
    can_hold_after(hold(1), meanwhile)
}

fn can_hold_after(
    first: Claim,
    meanwhile: impl FnOnce(&mut Allowances, &dyn Fn(&mut Allowances, Claim) -> bool),
) -> bool {
    claim_after(None, first, meanwhile, hold(2)).is_ok()
}

/// An error is what the device is told.
fn claim_after(
    units_max: Option<u64>,
    first: Claim,
    meanwhile: impl FnOnce(&mut Allowances, &dyn Fn(&mut Allowances, Claim) -> bool),
    second: Claim,
) -> std::result::Result<(), Vec<(ClaimId, Refusal)>> {
    let (identity, cluster_map) = till_with(units_max);
    let directory = tempfile::tempdir().unwrap();
    let state = State::open(Box::new(Database::open(directory.path()).unwrap()), 1).unwrap();
    let current = Current::new(Moment::default(), ServerId(1), &cluster_map, &state);
    let screen = |allowances: &mut Allowances, claim: Claim| {
        let (asker, mut outbox) = ((SessionId(1), &identity, HOLDER), Outbox::default());
        if allowances.screen(asker, vec![claim.clone()], &current, &mut outbox).unwrap() == [claim] {
            return Ok(());
        }
        match outbox.actions.pop() {
            Some(Action::Device(_, ToDevice::Refused(refused))) => Err(refused),
            _ => Err(Vec::new()),
        }
    };
    let mut allowances = Allowances::default();
    assert!(screen(&mut allowances, first).is_ok());
    meanwhile(&mut allowances, &|allowances, claim| screen(allowances, claim).is_ok());
    screen(&mut allowances, second)
}

fn refuse(allowances: &mut Allowances, refusal: Refusal) {
    allowances.on_sent(DEVICE, HOLDER, &ToDevice::Refused(vec![(ClaimId(1), refusal)]));
}

#[test]
fn its_own_refusal_makes_room() {
    assert!(can_hold_twice(|allowances, _| refuse(allowances, Refusal::NoneNow)));
}

#[test]
fn the_refusal_of_a_forbidden_claim_makes_none() {
    assert!(!can_hold_twice(|allowances, passes| {
        assert!(!passes(allowances, Claim { scope: "south".parse().unwrap(), ..hold(1) }));
        refuse(allowances, Refusal::NotAllowed);
    }));
}

#[test]
fn its_own_refusal_as_closed_makes_room() {
    assert!(can_hold_twice(|allowances, _| refuse(allowances, Refusal::NotAllowed)));
}

#[test]
fn a_claim_that_the_role_does_not_limit_makes_none() {
    assert!(!can_hold_twice(|allowances, passes| {
        if passes(allowances, Claim::new(ClaimId(1), north(), "no-such-item", Want::Count(1))) {
            refuse(allowances, Refusal::UnknownItem);
        }
    }));
}

#[test]
fn a_cancellation_of_the_claims_before_it_makes_none() {
    assert!(!can_hold_twice(|allowances, _| {
        let grant = Grant::of_cancellation(north(), HOLDER, ClaimId(1));
        let (key, units, seats) = (grant.right_key(), Units::default(), Vec::new());
        let right =
            Right { grant, device: DEVICE, units, seats, for_later: false, recalled: false, firm: false };
        let (mut row, dot) = (Row::default(), Dot { writer: WriterId::of_seam(north()), sequence: 1 });
        row.merge(dot, &Op::Write { replaces: Vec::new(), value: codec::encode(&right).into() });
        allowances.holdings.values_mut().for_each(|holdings| holdings.note(&key, &row));
    }));
}

/// A router passes on the refusal of a pending sale's claim that it has given up, while it pursues the next copy.
#[test]
fn the_late_refusal_of_an_earlier_copy_makes_none() {
    let pending = |id| Claim { is_pending: true, ..hold(id) };
    for (is_retried, has_room) in [(false, true), (true, false)] {
        let can = can_hold_after(pending(1), |allowances, passes| {
            refuse(allowances, Refusal::Unavailable);
            assert!(!is_retried || passes(allowances, pending(1)));
            refuse(allowances, Refusal::NoneNow);
        });
        assert_eq!(can, has_room);
    }
}

/// The copy that was given up may yet be granted.
#[test]
fn the_refusal_of_a_holds_second_copy_makes_none() {
    let can = can_hold_twice(|allowances, passes| {
        refuse(allowances, Refusal::Unavailable);
        assert!(passes(allowances, hold(1)));
        refuse(allowances, Refusal::NoneNow);
    });
    assert!(!can, "it may come to hold twice its limit");
}

/// The copy that was given up may yet be granted. But the till holds nothing, so it must not hear that it holds too many.
#[test]
fn nor_does_the_refusal_of_a_later_copy_of_any_claim() {
    // A router that gives up the claim of a session that has closed tells nobody.
    for (is_pending, is_told) in [(false, true), (false, false), (true, true), (true, false)] {
        let claim = Claim { is_pending, ..hold(1) };
        let meanwhile = |allowances: &mut Allowances, passes: &dyn Fn(&mut Allowances, Claim) -> bool| {
            if is_told {
                refuse(allowances, Refusal::Unavailable);
            } else {
                allowances.close(DEVICE, SessionId(0));
            }
            assert!(passes(allowances, claim.clone()));
            refuse(allowances, Refusal::NoneNow);
        };
        let second = claim_after(None, claim.clone(), meanwhile, hold(2));
        assert_eq!(second, Err(vec![(ClaimId(2), Refusal::Unavailable)]), "{is_pending}, {is_told}");
    }
}

#[test]
fn the_refusal_of_a_claim_that_was_only_repeated_makes_room() {
    assert!(can_hold_twice(|allowances, passes| {
        assert!(passes(allowances, hold(1)));
        refuse(allowances, Refusal::NoneNow);
    }));
}

/// "Too many" would decline a pending sale for good.
#[test]
fn a_claim_that_was_refused_does_not_make_its_own_sales_next_one_too_many() {
    let pending = |id| Claim { is_pending: true, for_later: false, basket: ClaimId(1), ..hold(id) };
    let meanwhile = |allowances: &mut Allowances, passes: &dyn Fn(&mut Allowances, Claim) -> bool| {
        refuse(allowances, Refusal::Unavailable);
        assert!(passes(allowances, pending(1)));
        refuse(allowances, Refusal::NoneNow);
    };
    let second = claim_after(Some(10), pending(1), meanwhile, pending(2));
    assert_eq!(second, Err(vec![(ClaimId(2), Refusal::Unavailable)]));
}

/// The till holds nothing, and would hand the first hold's grant back.
#[test]
fn a_hold_that_has_had_no_answer_does_not_make_the_next_one_too_many() {
    for is_told in [false, true] {
        let meanwhile = |allowances: &mut Allowances, _: &dyn Fn(&mut Allowances, Claim) -> bool| {
            if is_told {
                refuse(allowances, Refusal::Unavailable);
            }
        };
        assert_eq!(
            claim_after(None, hold(1), meanwhile, hold(2)),
            Err(vec![(ClaimId(2), Refusal::Unavailable)])
        );
    }
}
