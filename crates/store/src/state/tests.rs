//! Hosts that meet the same copies of the same groups must end alike, in whatever order those come.

mod bounds;
mod collisions;
mod parts;

use proptest::prelude::*;
use seamline_core::rights::{ClaimId, Grant, RIGHT_PREFIX, Right};
use seamline_core::{DeviceId, Dot, Edit, HolderId, Op, RunId, Salt, Units};

use super::*;
use crate::storage::Database;

const KEY: &str = "key";
const RESTORED: Incarnation = Incarnation(1);
const THIEF: DeviceId = DeviceId(7);

struct Host {
    state: State,
    steps: u64,
    _directory: tempfile::TempDir,
}

fn north() -> Scope {
    "north".parse().unwrap()
}

fn dot(writer: u8, sequence: u64) -> Dot {
    Dot { writer: WriterId([writer; 10]), sequence }
}

fn group(dot: Dot, edits: impl IntoIterator<Item = (impl Into<String>, Op)>) -> Group {
    let edit = |(key, op)| Edit { scope: north(), key: Into::into(key), op };
    Group { dot, home: north(), edits: edits.into_iter().map(edit).collect() }
}

fn salt(dot: Dot) -> Salt {
    Salt::of(RunId(dot.writer.0[0].into()), dot.sequence)
}

/// The names of these groups' versions, as a device has them that was shown those.
fn seen(groups: &[Dot]) -> Vec<Dot> {
    groups.iter().map(|&dot| dot.salted(salt(dot))).collect()
}

/// The best that a device can make of a group's dot, and of the version before it.
fn guessed(group: Dot) -> Vec<Dot> {
    vec![group, group.salted(salt(Dot { sequence: group.sequence - 1, ..group }))]
}

fn write(dot: Dot, replaces: &[Dot]) -> Group {
    taken(group(dot, [(KEY, Op::Write { replaces: seen(replaces), value: dot.to_string().into() })]))
}

fn removal(dot: Dot, replaces: Vec<Dot>) -> Group {
    group(dot, [(KEY, Op::Remove { replaces })])
}

/// As a server puts it into its lane.
fn taken(group: Group) -> Group {
    taken_as(group, Vec::new())
}

fn taken_as(mut group: Group, creations: Vec<usize>) -> Group {
    Remarks::take(&mut group);
    group.edits.push(Remarks { device: THIEF, creations, salt: salt(group.dot) }.edit(north()));
    group
}

fn late(mut group: Group) -> Group {
    group.edits.push(late_marker(north()));
    group
}

impl Host {
    fn new(incarnation: Incarnation) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let mut state = State::open(Box::new(Database::open(directory.path()).unwrap()), 10).unwrap();
        state.expect_orphans(incarnation);
        state.start_scope(north(), Readiness::Hosted).unwrap();
        Self { state, steps: 0, _directory: directory }
    }

    fn merge(&mut self, groups: &[Group]) -> Applied {
        self.steps += 1;
        let lane = seamline_core::LaneId { server: seamline_core::ServerId(1), nonce: 1 };
        let position = Position { lane, number: self.steps };
        self.state.apply(Step { position, causes: Vec::new(), groups: groups.to_vec() }).unwrap()
    }

    fn row(&self, key: &str) -> Row {
        self.state.row(north(), key).unwrap()
    }

    fn digest(&self) -> Digest {
        self.state.digest(north()).unwrap()
    }

    fn bytes(&self) -> u64 {
        self.state.whole_digest(north()).unwrap().bytes()
    }
}

/// Merges the groups in each order, in one step and in many, and returns the row that all must then have, with its
/// versions under their groups' dots.
fn row_in_orders<const N: usize>(
    incarnation: Incarnation,
    groups: &[Group; N],
    orders: &[[usize; N]],
) -> Row {
    let mut ends = Vec::new();
    for (order, together) in orders.iter().flat_map(|order| [(order, 1), (order, N)]) {
        let mut host = Host::new(incarnation);
        for step in order.map(|index| groups[index].clone()).chunks(together) {
            assert_eq!(host.merge(step).forged, []);
        }
        ends.push((host.row(KEY), host.digest()));
    }
    assert!(ends.iter().all(|end| *end == ends[0]), "hosts differ: {ends:?}");
    let mut row = ends.swap_remove(0).0;
    row.versions.iter_mut().for_each(|version| version.dot = version.dot.unsalted());
    row
}

const ORDERS_OF_THREE: [[usize; 3]; 6] = [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]];

/// Writer 1's write is in its outbox, 2 replaced it, and 3 replaced that and also a write of 1's that is lost.
#[test]
fn writes_and_their_replacements_merge_alike_in_any_order() {
    let taken = |dot, replaces: &[Dot]| late(write(dot, replaces));
    let groups = [
        late(write(dot(1, 5), &[])),
        taken(dot(2, 1), &[dot(1, 5)]),
        taken(dot(3, 1), &[dot(2, 1), dot(1, 4), dot(4, 1)]),
    ];
    assert_eq!(row_in_orders(RESTORED, &groups, &ORDERS_OF_THREE).dots(), [dot(3, 1)]);
}

#[test]
fn an_early_removal_neither_cancels_a_write_that_is_on_time_nor_makes_hosts_differ() {
    let removal = removal(dot(2, 1), guessed(dot(1, 1)));
    for incarnation in [Incarnation::FIRST, RESTORED] {
        for removal in [removal.clone(), late(removal.clone())] {
            let row = row_in_orders(incarnation, &[write(dot(1, 1), &[]), removal], &[[0, 1], [1, 0]]);
            assert_eq!(row.dots(), [dot(1, 1)]);
        }
    }
    // Nor one that is late, for a lost cut or for a restore.
    for incarnation in [Incarnation::FIRST, RESTORED] {
        for removal in [removal.clone(), late(removal.clone())] {
            let groups = [late(write(dot(1, 1), &[])), removal];
            assert_eq!(row_in_orders(incarnation, &groups, &[[0, 1], [1, 0]]).dots(), [dot(1, 1)]);
        }
    }
}

#[test]
fn a_removal_that_is_early_at_one_server_and_not_at_another_counts_everywhere() {
    let (version, replacement) = (write(dot(1, 1), &[]), write(dot(2, 1), &[dot(1, 1)]));
    let groups = [version, replacement.clone(), late(replacement)];
    assert_eq!(row_in_orders(Incarnation::FIRST, &groups, &ORDERS_OF_THREE).dots(), [dot(2, 1)]);
}

#[test]
fn a_noted_version_that_comes_both_late_and_on_time_ends_alike() {
    let version = write(dot(1, 1), &[]);
    let groups = [version.clone(), late(version), write(dot(2, 1), &[dot(1, 1)])];
    assert_eq!(row_in_orders(RESTORED, &groups, &ORDERS_OF_THREE).dots(), [dot(2, 1)]);
}

#[test]
fn a_row_that_one_step_creates_and_edits_again_ends_as_it_would_in_two_steps() {
    let value = || Op::Write { replaces: Vec::new(), value: "v".into() };
    let removal = Op::Remove { replaces: seen(&[dot(1, 1)]) };
    let groups = [
        group(dot(1, 1), ["a", "b", "c", "d"].map(|key| (key.to_owned(), value()))),
        group(
            dot(2, 1),
            [("a".to_owned(), value()), ("b".to_owned(), removal), ("d".to_owned(), Op::Add(1))],
        ),
    ];
    let (mut together, mut apart) = (Host::new(RESTORED), Host::new(RESTORED));
    groups.chunks(1).for_each(|groups| drop(apart.merge(groups)));
    let shown = together.merge(&groups).encoded;
    assert_eq!(together.digest(), apart.digest());
    let mut shown = Vec::from_iter((0..shown.count()).map(|index| shown.decode(index)));
    shown.sort_by(|one, other| one.0.cmp(&other.0));
    let scope = groups[0].home;
    for host in [together, apart] {
        assert_eq!(
            shown,
            ["a", "b", "c", "d"].map(|key| (key.to_owned(), host.state.row(scope, key).unwrap()))
        );
    }
}

#[test]
fn notes_make_no_rows_and_are_charged_for() {
    let (mut host, versions) = (Host::new(RESTORED), Vec::from_iter((1..=1000).map(|it| dot(1, it))));
    let removal = group(dot(2, 1), [("k".repeat(500), Op::Remove { replaces: seen(&versions) })]);
    let applied = host.merge(&[removal]);
    assert!(applied.surcharges[0].entries >= 1000 && host.bytes() < 1001 * 100);
    assert_eq!(host.digest().rows, Default::default());
    // The writer that they are about pays nothing, and takes no time over them.
    let applied = host.merge(&[write(dot(1, 1000), &[])]);
    assert_eq!((applied.surcharges.len(), applied.encoded.count()), (0, 1));
    // Nor does a device that replaces what has arrived.
    assert!(host.merge(&[write(dot(3, 1), &[dot(1, 1000)])]).surcharges.is_empty());
}

/// No server says anything of the removal. Its device may know the version's name, if it wrote that too.
#[test]
fn an_early_removal_in_a_scope_that_its_server_does_not_host_merges_alike() {
    let removal = write(dot(2, 1), &[dot(1, 1)]);
    row_in_orders(Incarnation::FIRST, &[write(dot(1, 1), &[]), removal], &[[0, 1], [1, 0]]);
}

#[test]
fn a_removal_counts_although_its_version_was_in_a_lost_cut_and_comes_after_it() {
    let (removal, version) = (late(removal(dot(2, 1), seen(&[dot(1, 1)]))), write(dot(1, 1), &[]));
    // From its writer's outbox, or with the servers that had the cut.
    for version in [late(version.clone()), version] {
        let row = row_in_orders(Incarnation::FIRST, &[removal.clone(), version], &[[0, 1]]);
        assert!(row.is_empty(), "the removal is ignored");
    }
}

/// Marks that differed would keep the hosts from ever comparing their rows.
#[test]
fn hosts_that_merged_different_removals_under_one_dot_have_the_same_marks() {
    let [first, second] = [1, 3].map(|writer| removal(dot(2, 1), seen(&[dot(writer, 1)])));
    let (mut one, mut other) = (Host::new(RESTORED), Host::new(RESTORED));
    one.merge(&[first.clone(), second.clone()]);
    other.merge(&[second, first]);
    assert!(one.digest().marks == other.digest().marks && one.digest() != other.digest());
}

#[test]
fn a_forgery_is_noticed_however_long_after_and_at_a_host_that_only_copied_the_scope() {
    let add = |sequence, amount| group(dot(1, sequence), [(KEY, Op::Add(amount))]);
    let (mut source, mut copy) = (Host::new(Incarnation::FIRST), Host::new(Incarnation::FIRST));
    source.merge(&Vec::from_iter((1..=450_000).map(|sequence| add(sequence, 1))));
    let (entries, _) = source.state.snapshot(north()).unwrap().page(&[], usize::MAX).unwrap();
    copy.state.copy_in(north(), entries, Readiness::Hosted).unwrap();
    assert_eq!(source.digest(), copy.digest());
    for host in [&mut source, &mut copy] {
        assert!(
            host.state.has_namesake(&add(1, 2)).unwrap() && !host.state.has_namesake(&add(1, 1)).unwrap()
        );
        assert_eq!(host.merge(&[add(1, 1), late(taken(add(2, 1)))]).forged, []);
        assert_eq!(host.merge(&[add(1, 2)]).forged, [(north(), dot(1, 1))]);
    }
}

#[test]
fn hosts_that_merged_different_groups_have_different_digests_even_if_their_rows_sum_alike() {
    let digest = |key: &str| {
        let mut host = Host::new(Incarnation::FIRST);
        host.merge(&[group(dot(1, 1), [(key, Op::Add(0))])]);
        host.digest()
    };
    let (one, other) = (digest("one"), digest("other"));
    assert!(one.marks == other.marks && one.rows == other.rows && one != other);
}

#[test]
fn a_sale_that_a_backup_has_is_the_same_group_when_it_is_uploaded_again_after_the_restore() {
    let (holder, claim, incarnation) = (HolderId([7; 10]), ClaimId(3), Incarnation::FIRST);
    let grant =
        Grant { scope: north(), item: "cap".into(), lender: north(), number: 1, holder, claim, incarnation };
    let (mut host, sale) =
        (Host::new(RESTORED), group(dot(1, 1), [(grant.right_key(), Op::Spend((0..1).into(), Vec::new()))]));
    host.merge(std::slice::from_ref(&sale));
    let again = late(Group { edits: with_late_sales(sale.edits, RESTORED), ..sale });
    assert!(again.edits.len() == 3 && host.state.has_merged_same(&again).unwrap());
}

#[test]
fn a_stand_in_accuses_no_copy_of_its_device_that_still_has_the_group() {
    let mut host = Host::new(Incarnation::FIRST);
    host.merge(&[Group { dot: dot(1, 1), home: north(), edits: Vec::new() }]);
    assert!(!host.state.has_namesake(&write(dot(1, 1), &[])).unwrap());
}

#[test]
fn a_creation_that_replaces_its_own_runs_row_is_noticed_by_the_merge() {
    let create = |sequence| taken_as(write(dot(1, sequence), &[]), vec![0]);
    let mut host = Host::new(Incarnation::FIRST);
    assert_eq!(host.merge(&[create(1), create(1)]).recreated, []);
    assert_eq!(host.merge(&[create(2)]).recreated, [(THIEF, north(), KEY.to_owned())]);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    /// The lost side has a right and the first of a till's groups. The till has uploaded the last ones late.
    #[test]
    fn a_cut_that_was_given_up_and_comes_after_all_merges_once_and_alike(
        on_time in 0..7usize,
        covered in 0..7usize,
        turns in prop::collection::vec(any::<bool>(), 21),
        together in 1..4usize,
    ) {
        let right = format!("{RIGHT_PREFIX}0/north/1");
        let sale = |sequence: u64| {
            let (dot, units) = (dot(1, sequence), Units::from(sequence..sequence + 1));
            let using = if sequence.is_multiple_of(3) { Op::HandBack(units) } else { Op::Spend(units, Vec::new()) };
            let mut sale = group(dot, [(right.as_str(), using), ("count", Op::Add(1))]);
            sale.edits.extend(write(dot, &[]).edits);
            sale
        };
        let grant = group(dot(9, 1), [(&right, Op::Write { replaces: Vec::new(), value: "granted".into() })]);
        let all = Vec::from_iter([grant].into_iter().chain((1..=6).map(sale)));
        let lost_side = all[..=on_time].to_vec();
        let [mut host, mut other, mut unharmed] = [(); 3].map(|()| Host::new(Incarnation::FIRST));
        let taken = |sale: &Group| host.state.after_word_of_lost_grants(late(sale.clone()), false).unwrap();
        let outbox = Vec::from_iter(all[covered.min(on_time) + 1..].iter().flat_map(taken));

        let (mut sides, mut order) = ([lost_side.iter(), outbox.iter()], Vec::new());
        order.extend(turns.iter().filter_map(|&turn| sides[usize::from(turn)].next()).cloned());
        order.extend(sides.into_iter().flatten().cloned());
        for step in order.chunks(together) {
            prop_assert_eq!(host.merge(step).forged, []);
        }
        other.merge(&[lost_side, outbox].concat());
        unharmed.merge(&all);
        prop_assert_eq!(host.digest(), other.digest());
        for key in [KEY, "count", &right] {
            prop_assert_eq!(host.row(key), unharmed.row(key));
        }
    }
}

#[test]
fn a_late_sale_on_a_right_that_is_lost_is_kept_and_raises_the_alarm() {
    let (mut host, right) = (Host::new(Incarnation::FIRST), format!("{RIGHT_PREFIX}0/north/1"));
    let sale =
        group(dot(1, 4), [(right.as_str(), Op::Spend((0..1).into(), Vec::new())), ("count", Op::Add(1))]);
    assert_eq!((host.merge(&[late(sale)]).double_spends, host.row("count").count), (1, 1));
}

fn lost_right() -> String {
    let (holder, claim, incarnation) = (HolderId([7; 10]), ClaimId(3), Incarnation::FIRST);
    Grant { scope: north(), item: "cap".into(), lender: north(), number: 1, holder, claim, incarnation }
        .right_key()
}

fn use_of_lost_right(sequence: u64, op: Op) -> Group {
    group(dot(1, sequence), [(lost_right(), op)])
}

impl Host {
    /// Takes a group as a server does. Returns how many double spends it counts, and the units that are then on trust.
    fn take(&mut self, group: Group, is_salvaged: bool) -> (u64, Units) {
        let groups = self.state.after_word_of_lost_grants(group, is_salvaged).unwrap();
        let (counted, trusted) = (self.merge(&groups).double_spends, Right::trusted_key(&lost_right()));
        (counted, Right::used_on_trust(&self.row(&lost_right()), Some(&self.row(&trusted))))
    }
}

/// An old copy of a till can make such a sale. It shows no seal, so no host can tell the sale from one that is made up.
#[test]
fn the_lender_hears_of_a_sale_on_a_right_that_was_handed_back_whole_and_is_retired() {
    let mut host = Host::new(Incarnation::FIRST);
    host.state.set_format(Format::LATEST);
    let right = Op::Write { replaces: Vec::new(), value: "right".into() };
    host.merge(&[group(dot(2, 1), [(lost_right(), right)]), group(dot(2, 2), [(lost_right(), Op::Retire)])]);
    let sale = use_of_lost_right(1, Op::Spend((0..1).into(), Vec::new()));
    let groups = host.state.after_word_of_lost_grants(sale, false).unwrap();
    let mut edits = groups.iter().flat_map(|group| &group.edits);
    assert!(edits.any(uses::is_word_of_late_sale), "no seam hears of the sale");
}

#[test]
fn only_a_second_use_of_a_right_that_is_lost_is_a_double_spend() {
    let mut host = Host::new(Incarnation::FIRST);
    let mut take = |sequence, op| host.take(late(use_of_lost_right(sequence, op)), false);
    assert_eq!(take(1, Op::Spend((0..2).into(), Vec::new())), (0, (0..2).into()));
    assert_eq!(take(1, Op::Spend((0..2).into(), Vec::new())), (0, (0..2).into()));
    assert_eq!(take(2, Op::HandBack((2..4).into())), (0, (0..4).into()));
    assert_eq!(take(3, Op::Spend((3..4).into(), Vec::new())), (1, (0..3).into()));
    assert_eq!(take(4, Op::Spend((0..2).into(), Vec::new())), (1, (2..3).into()));
}

/// Its lender was not told, so nothing else would name the unit.
#[test]
fn a_late_sale_of_a_released_unit_stays_a_double_spend_once_its_right_is_retired() {
    let mut host = Host::new(Incarnation::FIRST);
    let seam = |sequence, op| group(dot(9, sequence), [(lost_right(), op)]);
    host.merge(&[seam(1, Op::Write { replaces: Vec::new(), value: "granted".into() })]);
    host.merge(&[seam(2, Op::HandBack((0..1).into()))]);
    assert_eq!(host.take(late(use_of_lost_right(1, Op::Spend((0..1).into(), Vec::new()))), false).0, 1);
    assert_eq!(host.take(seam(3, Op::Retire), false), (0, Units::default()));
    assert_eq!(host.row(&lost_right()).usage.unwrap().twice, (0..1).into());
}

#[test]
fn a_right_that_comes_after_all_takes_over_what_a_salvaged_device_has_sold() {
    let [mut host, mut other] = [(); 2].map(|()| Host::new(Incarnation::FIRST));
    let grant =
        group(dot(9, 1), [(lost_right(), Op::Write { replaces: Vec::new(), value: "granted".into() })]);
    let sale = |unit: u64| use_of_lost_right(unit + 1, Op::Spend((unit..unit + 1).into(), Vec::new()));
    let uploaded =
        [0, 1].map(|unit| host.state.after_word_of_lost_grants(sale(unit), true).unwrap()).concat();
    assert_eq!(uploaded.len(), 8, "each has word for the lender, and two notes");
    other.merge(&[vec![grant.clone()], uploaded.clone()].concat());
    let order = [&uploaded[..7], &[grant], &uploaded[7..]].concat();
    assert_eq!(host.merge(&order).double_spends, 0);
    assert_eq!((host.row(&lost_right()), host.digest()), (other.row(&lost_right()), other.digest()));
}

/// Some uses that reach one host before their right, and the other after it. Each comes with whether its device says that it
/// was salvaged.
fn host_after_a_race(uses: &[(Op, bool)]) -> Host {
    let [mut host, mut other] = [(); 2].map(|()| Host::new(Incarnation::FIRST));
    let grant =
        group(dot(9, 1), [(lost_right(), Op::Write { replaces: Vec::new(), value: "granted".into() })]);
    let taken = uses.iter().zip(1..).flat_map(|((op, is_salvaged), sequence)| {
        host.state.after_word_of_lost_grants(use_of_lost_right(sequence, op.clone()), *is_salvaged).unwrap()
    });
    let taken = Vec::from_iter(taken);
    other.merge(&[vec![grant.clone()], taken.clone()].concat());
    host.merge(&[taken, vec![grant]].concat());
    assert_eq!(host.row(&lost_right()), other.row(&lost_right()), "the hosts differ");
    assert_eq!(host.digest(), other.digest());
    host
}

/// A tampered till can guess the grant that its claim will get, and use it at once.
#[test]
fn uses_that_outrun_their_right_leave_every_host_the_same() {
    let (spend, hand_back) = (Op::Spend((0..2).into(), Vec::new()), Op::HandBack((1..3).into()));
    let usage = host_after_a_race(&[(spend.clone(), false)]).row(&lost_right()).usage.unwrap();
    assert_eq!((usage.spent, usage.twice), ((0..2).into(), Units::default()));
    for [first, second] in [[false, false], [false, true], [true, false], [true, true]] {
        let host = host_after_a_race(&[(spend.clone(), first), (hand_back.clone(), second)]);
        assert_eq!(host.row(&lost_right()).usage.unwrap().twice, (1..2).into());
    }
}

#[test]
fn no_use_on_trust_hides_another_of_the_same_unit() {
    for [first, second] in [[false, true], [true, false]] {
        let mut host = Host::new(Incarnation::FIRST);
        host.take(use_of_lost_right(1, Op::Spend((0..1).into(), Vec::new())), first);
        let (_, on_trust) = host.take(use_of_lost_right(2, Op::HandBack((0..1).into())), second);
        assert_eq!(on_trust, Units::default(), "the alarm is gone");
    }
}

#[test]
fn releases_that_overlap_raise_the_alarm_only_for_a_unit_that_was_sold_in_any_order() {
    let release =
        |host, units: Units| group(dot(host, 1), [(Right::released_key(&lost_right()), Op::HandBack(units))]);
    let seam = |sequence, op| group(dot(9, sequence), [(lost_right(), op)]);
    let grant = seam(1, Op::Write { replaces: Vec::new(), value: "granted".into() });
    let sale = use_of_lost_right(1, Op::Spend((0..1).into(), Vec::new()));
    let groups = [sale, release(7, (1..4).into()), release(8, (0..4).into()), seam(2, Op::Retire)];
    // The retirement rests on the release that has not seen the sale.
    let orders = [[0, 1, 2, 3], [0, 2, 1, 3], [0, 2, 3, 1], [2, 0, 1, 3], [2, 0, 3, 1], [2, 3, 0, 1]];
    let digests = orders.map(|order| {
        let mut host = Host::new(Incarnation::FIRST);
        host.merge(std::slice::from_ref(&grant));
        let counted: u64 = order.iter().map(|&it| host.merge(&groups[it..=it]).double_spends).sum();
        assert_eq!((counted, host.row(&lost_right()).usage.unwrap().twice), (1, (0..1).into()), "{order:?}");
        host.digest()
    });
    assert!(digests.iter().all(|digest| *digest == digests[0]));
}

#[test]
fn a_write_off_leaves_the_same_few_runs_wherever_it_comes_among_a_rights_uses() {
    let seam = |sequence, op| vec![group(dot(9, sequence), [(lost_right(), op)])];
    let taker = Host::new(Incarnation::FIRST);
    let taken = |sequence, op| {
        taker.state.after_word_of_lost_grants(late(use_of_lost_right(sequence, op)), false).unwrap()
    };
    let life = [
        taken(1, Op::Spend((0..20).step_by(2).collect(), Vec::new())),
        seam(1, Op::Write { replaces: Vec::new(), value: "granted".into() }),
        taken(2, Op::HandBack((0..20).step_by(3).collect())),
        seam(2, Op::ConfirmHandBack((0..30).into())),
        seam(3, Op::Retire),
    ];
    for end in 1..=life.len() {
        let digests = Vec::from_iter((0..=end).map(|place| {
            let mut host = Host::new(Incarnation::FIRST);
            let write_off = vec![write_off(north(), &lost_right(), Incarnation::FIRST)];
            host.merge(&[life[..place].concat(), write_off, life[place..end].concat()].concat());
            let mut usages = host.state.noted_uses(north(), &lost_right()).unwrap();
            usages.push(*host.row(&lost_right()).usage.unwrap());
            assert!(usages.iter().all(|usage| usage.is_written_off() && usage.runs() <= 3), "{usages:?}");
            host.digest()
        }));
        assert!(digests.iter().all(|digest| *digest == digests[0]), "after {end} edits");
    }
}

#[test]
fn a_right_that_is_gone_can_be_written_off_again_after_a_restore() {
    let (mut host, restored) = (Host::new(Incarnation::FIRST), Incarnation(9));
    host.merge(&[write_off(north(), &lost_right(), Incarnation::FIRST)]);
    host.state.expect_orphans(restored);
    host.merge(&[use_of_lost_right(1, Op::Spend((0..20).step_by(2).collect(), Vec::new()))]);
    host.merge(&[write_off(north(), &lost_right(), restored)]);
    assert_eq!(host.row(&lost_right()).usage.unwrap().runs(), 3, "it stays scattered");
}

/// Numbers that are the same in every run.
struct Dice(u64);

impl Dice {
    fn below(&mut self, bound: usize) -> usize {
        self.0 += 1;
        xxhash_rust::xxh3::xxh3_64(&self.0.to_le_bytes()) as usize % bound
    }
}

/// Copies of three writers' groups, each with the copy that it must follow, which is only its run's last on time. Any group
/// may be lost, or come several times, late or on time. It may name any versions, also its own and those yet to be written.
fn copies(case: u32, dice: &mut Dice) -> Vec<(Group, Vec<usize>)> {
    let (key, mut copies) = (case.to_string(), Vec::<(Group, Vec<usize>)>::new());
    let (mut dots, mut last_on_time) = (Vec::<Dot>::new(), [Some(None); 3]);
    let writer_of = |run: usize| WriterId([run as u8; 10]).derive("case", &case.to_le_bytes());
    for _ in 0..7 {
        let run = dice.below(3);
        let writer = writer_of(run);
        let dot = Dot { writer, sequence: dots.iter().filter(|it| it.writer == writer).count() as u64 + 1 };
        let named = |_| Dot { writer: writer_of(dice.below(3)), sequence: 1 + dice.below(3) as u64 };
        let mut replaces = Vec::from_iter((0..2).map(named));
        replaces.extend(dots.iter().copied().filter(|it| it.writer != writer && dice.below(2) == 0));
        let replaces = seen(&replaces);
        let op = match dice.below(4) {
            0 => Op::Remove { replaces },
            _ => Op::Write { replaces, value: dot.to_string().into() },
        };
        let original = group(dot, [(key.as_str(), op), ("count", Op::Add(1))]);
        // Once one of a run's groups has not come on time, no later one can.
        let earlier = last_on_time[run].take();
        for _ in 0..dice.below(4) {
            let (copy, mut causes) = (taken(original.clone()), Vec::new());
            let on_time_after = earlier.filter(|_| dice.below(3) > 0);
            if let Some(previous) = on_time_after {
                causes.extend(previous);
                last_on_time[run] = Some(Some(copies.len()));
            }
            copies.push((if on_time_after.is_some() { copy } else { late(copy) }, causes));
        }
        dots.push(dot);
    }
    copies
}

#[test]
fn copies_of_groups_merge_alike_in_any_order_that_lanes_allow() {
    for incarnation in [Incarnation::FIRST, RESTORED] {
        let (mut hosts, mut dice) = ([(); 2].map(|()| Host::new(incarnation)), Dice(0));
        for case in 0..3000 {
            let copies = copies(case, &mut dice);
            let orders = hosts.each_mut().map(|host| {
                let mut order = Vec::new();
                while order.len() < copies.len() {
                    let next = dice.below(copies.len());
                    if !order.contains(&next) && copies[next].1.iter().all(|cause| order.contains(cause)) {
                        order.push(next);
                    }
                }
                let groups = Vec::from_iter(order.iter().map(|&index| copies[index].0.clone()));
                groups.chunks(1 + dice.below(6)).for_each(|step| assert_eq!(host.merge(step).forged, []));
                order
            });
            let [one, other] = hosts.each_ref().map(|host| (host.row(&case.to_string()), host.digest()));
            assert_eq!(one, other, "case {case} in {incarnation}, in the orders {orders:?} of {copies:?}");
        }
    }
}
