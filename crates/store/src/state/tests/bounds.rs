//! What a host keeps must not grow under a fixed set of keys, and what it forgets must not make it differ.

use super::*;

impl Host {
    /// As a server does, once no lane can bring a namesake.
    fn forget(&mut self) {
        let mut sweep = Sweep::default();
        while self.state.is_due_for_sweep(north()) && !self.state.sweep(north(), &mut sweep).unwrap() {}
    }

    /// A new host with a copy of this one's scope, which must add up.
    fn copy(&self) -> Self {
        let (mut copy, snapshot) = (Self::new(Incarnation::FIRST), self.state.snapshot(north()).unwrap());
        copy.state.copy_in(north(), snapshot.page(&[], usize::MAX).unwrap().0, Readiness::Hosted).unwrap();
        assert_eq!(copy.state.whole_digest(north()), Some(snapshot.digest));
        copy
    }
}

fn add(sequence: u64, amount: i64) -> Group {
    group(dot(1, sequence), [(KEY, Op::Add(amount))])
}

#[test]
fn a_row_that_two_devices_overwrite_by_turns_takes_no_more_room_as_time_goes_on() {
    let (mut in_order, mut reversed) = (Host::new(Incarnation::FIRST), Host::new(Incarnation::FIRST));
    let mut sizes = Vec::new();
    for sequence in 1..=2000 {
        let first = write(dot(1, sequence), &[dot(2, sequence - 1)]);
        let second = write(dot(2, sequence), &[dot(1, sequence)]);
        in_order.merge(&[first.clone(), second.clone()]);
        reversed.merge(&[second]);
        reversed.merge(&[first]);
        in_order.forget();
        if sequence.is_multiple_of(50) {
            reversed.forget();
            reversed = reversed.copy();
            sizes.push([in_order.bytes(), reversed.bytes()]);
        }
        assert_eq!(in_order.digest(), reversed.digest());
    }
    // Only numbers have grown longer.
    let (early, last) = (sizes[3], sizes[sizes.len() - 1]);
    assert!(last[0] <= early[0] + 16 && last[1] <= early[1] + 16, "the state grows: {sizes:?}");
}

#[test]
fn a_sweep_that_is_cut_short_still_adds_up() {
    let mut host = Host::new(Incarnation::FIRST);
    host.merge(&Vec::from_iter((1..=5000).map(|sequence| add(sequence, 1))));
    host.forget();
    host.merge(&Vec::from_iter((5001..=5010).map(|sequence| add(sequence, 1))));
    let digest = host.digest();
    assert!(!host.state.sweep(north(), &mut Sweep::default()).unwrap());
    let mut copy = host.copy();
    copy.forget();
    assert!(copy.bytes() < 1000 && copy.digest() == digest);
    assert!(copy.state.has_namesake(&add(5001, 2)).unwrap(), "the newest stay");
}

#[test]
fn hosts_that_merged_different_groups_still_differ_once_they_have_forgotten_them() {
    let [mut one, other] = ["one", "other"].map(|key| {
        let mut host = Host::new(Incarnation::FIRST);
        host.merge(&[group(dot(1, 1), [(key, Op::Add(0))]), late(write(dot(2, 1), &[]))]);
        for sequence in 2..50 {
            host.merge(&[add(sequence, 1)]);
            host.forget();
        }
        host
    });
    assert!(one.digest().rows == other.digest().rows && one.digest() != other.digest());
    // A repeat then accuses nobody, and is neither merged nor trusted.
    let (digest, applied) = (one.digest(), one.merge(&[add(2, 1)]));
    assert_eq!(
        (applied.forged, applied.unchecked, one.digest()),
        (vec![], vec![(north(), dot(1, 2))], digest)
    );
    assert!(!one.state.has_namesake(&add(2, 1)).unwrap());
    // A device that has the late group too is still let raise its mark.
    assert!(one.state.has_merged_same(&write(dot(2, 1), &[])).unwrap());
}

#[test]
fn a_note_drops_every_write_of_its_version() {
    let op = || Op::Write { replaces: Vec::new(), value: "twice".into() };
    let groups =
        [taken(group(dot(1, 1), [(KEY, op()), (KEY, op())])), removal(dot(2, 1), seen(&[dot(1, 1)]))];
    assert!(row_in_orders(Incarnation::FIRST, &groups, &[[0, 1], [1, 0]]).is_empty());
}

#[test]
fn a_removal_commutes_with_a_version_of_the_last_group_that_can_be_late() {
    let last = dot(1, u32::MAX.into());
    let groups = [write(dot(1, 1 << 24), &[]), late(write(last, &[])), removal(dot(2, 1), seen(&[last]))];
    assert_eq!(seen(&[last])[0].unsalted(), last);
    assert!(row_in_orders(Incarnation::FIRST, &groups, &[[0, 1, 2], [0, 2, 1]]).is_empty());
}
