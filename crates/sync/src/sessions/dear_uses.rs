//! A use of a few bytes rewrites all that its right has been used for. These count that work, and do not time it.

use seamline_cluster::{ClusterMap, Current, SessionId};
use seamline_core::limits::MERGE_USED_RUNS_MAX;
use seamline_core::protocol::Upload;
use seamline_core::rights::{ClaimId, Grant, Right, Seal, SealedRight, SealedRoot};
use seamline_core::{
    Dot, Edit, Group, HolderId, Identity, Issuer, LaneId, LifeId, Moment, Op, Permissions, Position, RunId,
    ServerId, Units, WriterId, codec,
};
use seamline_log::ParcelNumber;
use seamline_store::storage::Database;
use seamline_store::{Frontier, Readiness, State, Step};
use tempfile::TempDir;

use super::uploads::Uploads;
use crate::access::{Clerk, Custody, Entitlement, till};
use crate::credit::Credit;
use crate::outbox::Outbox;

const LANE: LaneId = LaneId { server: ServerId(1), nonce: 1 };
/// One group may use this many full rights.
const RIGHTS: u64 = 4;
const RUNS: usize = MERGE_USED_RUNS_MAX / RIGHTS as usize - 100;

/// The home of a till that has had a right retired, and so can make up others.
struct Home {
    till: Identity,
    cluster_map: ClusterMap,
    state: State,
    _directory: TempDir,
}

impl Home {
    fn new() -> Self {
        let ((till, mut cluster_map), directory) = (till(), tempfile::tempdir().unwrap());
        cluster_map.placement.topology.scopes.insert(till.home, vec![LANE.server]);
        let mut state = State::open(Box::new(Database::open(directory.path()).unwrap()), 1).unwrap();
        state.start_scope(till.home, Readiness::Replaying(Frontier::default())).unwrap();
        state.replay(till.home, Vec::new(), Frontier::default()).unwrap();
        let retired = Edit { scope: till.home, key: Right::retired_key(till.device), op: Op::Add(1 << 20) };
        let mut home = Self { till, cluster_map, state, _directory: directory };
        home.write(vec![retired]);
        home
    }

    /// Returns how many runs of used units the step has rewritten.
    fn merge(&mut self, groups: Vec<Group>) -> usize {
        let position = Position { lane: LANE, number: self.state.frontier().number(LANE) + 1 };
        let applied = self.state.apply(Step { position, causes: Vec::new(), groups }).unwrap();
        applied.rows.iter().filter_map(|(_, (_, row))| row.usage.as_ref()).map(|usage| usage.runs()).sum()
    }

    fn write(&mut self, edits: Vec<Edit>) {
        let dot = Dot { writer: WriterId::of_lane(LANE), sequence: self.state.frontier().number(LANE) + 1 };
        self.merge(vec![Group { dot, home: self.till.home, edits }]);
    }

    fn sale(&self, number: u64, units: Units) -> Edit {
        let (scope, holder) = (self.till.home, HolderId::of_life(self.till.device, LifeId(1)));
        let grant = Grant { number, item: "cap".into(), ..Grant::of_cancellation(scope, holder, ClaimId(0)) };
        Edit { scope, key: grant.right_key(), op: Op::Spend(units, Vec::new()) }
    }

    /// Has a host check a run's first groups in one turn. Returns those that go into its lane.
    fn admit(&self, run: RunId, groups: Vec<Vec<Edit>>) -> Vec<Group> {
        let current = Current::new(Moment::default(), LANE.server, &self.cluster_map, &self.state);
        let mut entitlement = Entitlement::new(&self.till, Default::default(), &current).unwrap().unwrap();
        let (session, mut uploads) = (SessionId(1), Uploads::new(Clerk::new(LANE)));
        uploads.open(session, &[WriterId::of_run(self.till.device, run)], 0, None);
        let (device, upload) = ((&self.till, &mut entitlement), Upload { run, first: 1, groups });
        let outbox = &mut Outbox::default();
        assert!(
            uploads
                .admit(session, device, (upload, Default::default()), Default::default(), &current, outbox)
                .is_ok()
        );
        uploads.take(usize::MAX)
    }
}

fn filling() -> Units {
    (0..).step_by(2).take(RUNS).collect()
}

#[test]
fn a_stand_in_takes_as_much_of_a_turn_as_the_uses_that_it_brings_out_of_quarantine() {
    for is_filled_in_quarantine in [false, true] {
        let (mut home, run) = (Home::new(), RunId(1));
        let mut kept = Vec::from_iter((0..12).map(|it| home.sale(1, Units::from(2 * it + 1..2 * it + 2))));
        if is_filled_in_quarantine {
            kept.insert(0, home.sale(1, filling()));
        } else {
            home.write(vec![home.sale(1, filling())]);
        }
        let writer = WriterId::of_run(home.till.device, run);
        for (edit, sequence) in kept.into_iter().zip(1..) {
            let custody = Custody { writers: vec![writer] };
            home.write(
                custody.wrap((&home.till, false), Dot { writer, sequence }, &[edit], &home.state).unwrap(),
            );
        }
        let mut taken = home.admit(run, vec![Vec::new(); 12]);
        // Each comes after the server's note of its use.
        taken.retain(|group| group.dot.writer == writer);
        assert!(taken.iter().all(|group| !group.edits.is_empty()));
        assert_eq!(taken.len(), 1 + usize::from(is_filled_in_quarantine), "one turn takes too many");
    }
}

/// Each may make a loan for good.
#[test]
fn stand_ins_bring_uses_of_made_up_rights_out_of_quarantine_no_faster_than_they_can_be_uploaded() {
    const GROUPS: u64 = 12;
    let (mut home, run) = (Home::new(), RunId(1));
    let writer = WriterId::of_run(home.till.device, run);
    let count = |taken: Vec<Group>| taken.iter().filter(|group| group.dot.writer == writer).count();
    let sales = Vec::from_iter((1..=GROUPS).map(|number| vec![home.sale(number, Units::from(0..1))]));
    let uploaded = count(home.admit(run, sales.clone()));
    for (edits, sequence) in sales.iter().zip(1..) {
        let custody = Custody { writers: vec![writer] };
        home.write(custody.wrap((&home.till, false), Dot { writer, sequence }, edits, &home.state).unwrap());
    }
    let brought = count(home.admit(run, vec![Vec::new(); GROUPS as usize]));
    assert!(
        uploaded < GROUPS as usize && (1..=uploaded).contains(&brought),
        "{brought} in one turn, not {uploaded}"
    );
}

/// A web shop has a right for each named seat that it has sold.
#[test]
fn sales_on_lost_rights_that_have_seals_are_not_held_back_as_those_on_made_up_ones_are() {
    const SALES: u64 = 100;
    let (home, run, session) = (Home::new(), RunId(1), SessionId(1));
    let current = Current::new(Moment::default(), LANE.server, &home.cluster_map, &home.state);
    let mut entitlement = Entitlement::new(&home.till, Default::default(), &current).unwrap().unwrap();
    let (writer, mut uploads) = (WriterId::of_run(home.till.device, run), Uploads::new(Clerk::new(LANE)));
    let late_runs = 1;
    uploads.open(session, &[writer], late_runs, None);
    let issuer = Issuer { server: LANE.server, incarnation: current.topology.incarnation };
    let seal = Seal { issuer, commission: Default::default(), root: SealedRoot::Signed(Default::default()) };
    let lost_cut = Position { lane: LANE, number: 1000 };
    let sealed_sale = |number| {
        let sale = home.sale(number, Units::from(0..1));
        let (key, units, seal) = (sale.key.clone(), Units::from(0..1), Some(seal.clone()));
        let right = SealedRight { key, units, seats: Vec::new(), cut: lost_cut, path: Vec::new(), seal };
        vec![sale, right.edit(home.till.home)]
    };
    let upload = Upload { run, first: 1, groups: (1..=SALES).map(sealed_sale).collect() };
    let (device, outbox) = ((&home.till, &mut entitlement), &mut Outbox::default());
    assert!(
        uploads
            .admit(session, device, (upload, Default::default()), Default::default(), &current, outbox)
            .is_ok()
    );
    let taken = uploads.take(usize::MAX).into_iter().filter(|group| group.dot.writer == writer);
    assert_eq!(taken.count(), SALES as usize, "one turn takes too few");
}

#[test]
fn quarantine_reads_a_groups_large_rights_over_several_turns_and_then_gives_one_receipt() {
    let (mut home, run) = (Home::new(), RunId(1));
    (1..=3 * RIGHTS).for_each(|number| home.write(vec![home.sale(number, filling())]));
    let current = Current::new(Moment::default(), LANE.server, &home.cluster_map, &home.state);
    let mut entitlement = Entitlement::new(&home.till, Default::default(), &current).unwrap().unwrap();
    let (session, mut uploads) = (SessionId(1), Uploads::new(Clerk::new(LANE)));
    let writers = vec![WriterId::of_run(home.till.device, run)];
    uploads.open(session, &writers.clone(), 0, Some(Custody { writers }));

    let uses = (1..=3 * RIGHTS).map(|number| home.sale(number, Units::from(1..2)));
    let mut rest = Some(Upload { run, first: 1, groups: vec![uses.collect()] });
    let (mut outbox, mut credit) = (Outbox::default(), Credit::new(&Default::default()));
    // What one live group may cost: the rows, and the charge for their runs.
    let bytes_max = (RIGHTS as usize + 1) * (codec::encoded_len(&filling()) + 12 * RUNS + 1024);
    while let Some(upload) = rest {
        assert!(outbox.actions.is_empty(), "it has a receipt too soon");
        let (device, read_bytes) = ((&home.till, &mut entitlement), home.state.meter.start());
        let admitted = uploads.admit(
            session,
            device,
            (upload, Default::default()),
            Default::default(),
            &current,
            &mut outbox,
        );
        rest = admitted.ok().expect("quarantine takes it").1;
        assert!(read_bytes() < bytes_max, "one turn reads them all");
        assert_eq!(uploads.take(usize::MAX).len(), usize::from(rest.is_none()));
        uploads.on_handed_over(ParcelNumber::default());
        uploads.on_cut(ParcelNumber::default(), &mut credit, &current, &mut outbox);
    }
    assert_eq!(outbox.actions.len(), 1);
}

/// Each host lets in one such group before it has charged the device, so it must not get to fill rights that it has made up.
#[test]
fn no_step_rewrites_more_than_one_group_may_although_its_device_uploads_to_every_host() {
    let mut home = Home::new();
    let limited = Permissions { units_max: Some(50_000), ..Permissions::default() };
    home.cluster_map.placement.topology.roles.define(home.till.role, limited).unwrap();
    for number in 1..=3 * RIGHTS {
        let taken = home.admit(RunId(100 + number), vec![vec![home.sale(number, filling())]]);
        home.merge(taken);
    }
    let at_each_host = (0..3).flat_map(|host| {
        let uses = (1..=RIGHTS).map(|it| home.sale(host * RIGHTS + it, Units::from(1..2)));
        home.admit(RunId(host), vec![uses.collect()])
    });
    let rewritten = home.merge(at_each_host.collect());
    assert!(rewritten < 2 * MERGE_USED_RUNS_MAX, "one step rewrites them all");
}

/// What is left of keyed-3: a role with no `units_max` can fill its rights.
#[test]
#[should_panic(expected = "one step rewrites them all")]
fn nor_does_one_if_its_role_may_hold_any_number_of_units() {
    let mut home = Home::new();
    (1..=3 * RIGHTS).for_each(|number| home.write(vec![home.sale(number, filling())]));
    let at_each_host = (0..3).flat_map(|host| {
        let uses = (1..=RIGHTS).map(|it| home.sale(host * RIGHTS + it, Units::from(1..2)));
        home.admit(RunId(host), vec![uses.collect()])
    });
    let rewritten = home.merge(at_each_host.collect());
    assert!(rewritten < 2 * MERGE_USED_RUNS_MAX, "one step rewrites them all");
}
