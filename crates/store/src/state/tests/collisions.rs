//! A forger's search for two sets of groups whose digests are equal. It is Wagner's generalised birthday attack.

use seamline_core::FingerprintKey;
use xxhash_rust::xxh3::xxh3_64;

use super::*;

/// Each level of the search clears this many bits of the sum, and the last clears the rest.
const BITS: u32 = 11;
const LEVELS: u32 = 11;
/// A little over `1 << BITS`, so that no level runs short.
const CANDIDATES: u16 = 2400;

/// The key with which the forger works out fingerprints.
const FORGERS_KEY: FingerprintKey = FingerprintKey([0; 16]);

/// A sum of fingerprints, and the choice for each group in it.
type Candidate = (u128, Vec<u16>);

fn fingerprint(group: &Group) -> u128 {
    u128::from_le_bytes(fingerprints::of(group, FORGERS_KEY))
}

/// A group that changes no row. Even slots are for one host, and odd ones have their namesakes for the other.
fn filler(slot: u64, choice: u16) -> Group {
    group(dot(1, 2 + slot / 2), [(format!("{}-{choice}", slot % 2), Op::Add(0))])
}

/// Choices for `1 << level` slots, by which the hosts' sums agree in their lowest bits although they start `apart`.
fn search(first: u64, level: u32, apart: u128) -> Vec<Candidate> {
    if level == 0 {
        let signed = |sum: u128| if first.is_multiple_of(2) { sum } else { sum.wrapping_neg() };
        let sum = |choice| signed(fingerprint(&filler(first, choice))).wrapping_add(apart);
        return (0..CANDIDATES).map(|choice| (sum(choice), vec![choice])).collect();
    }
    let mask = if level == LEVELS { u128::MAX } else { (1 << (level * BITS)) - 1 };
    let (left, mut right) =
        (search(first, level - 1, apart), search(first + (1 << (level - 1)), level - 1, 0));
    right.sort_unstable_by_key(|(sum, _)| sum & mask);
    let pairs = left.iter().flat_map(|(sum, choices)| {
        let wanted = sum.wrapping_neg() & mask;
        let from = right.partition_point(|(other, _)| other & mask < wanted);
        let matches = right[from..].iter().take_while(move |(other, _)| other & mask == wanted);
        matches.map(move |(other, more)| (sum.wrapping_add(*other), [&choices[..], more].concat()))
    });
    pairs.take(CANDIDATES.into()).collect()
}

/// Two writes under one dot whose rows have one hash. XXH3 multiplies each word by the next, after mixing a public
/// secret into both. So a word that cancels the secret hides the next.
fn writes_that_sum_alike() -> [Group; 2] {
    const SECRET_AT_64: u64 = 0xcb00_c391_bb52_283c;
    let cancelling = SECRET_AT_64.wrapping_add(xxh3_64(&layout::row(north(), KEY))).to_le_bytes();
    let write = |offset, hidden| {
        let value = [&vec![0; offset][..], &cancelling, &[hidden], &vec![0; 140 - offset]].concat();
        taken(group(dot(1, 1), [(KEY, Op::Write { replaces: Vec::new(), value: value.into() })]))
    };
    let rows = |group: &Group| {
        let mut host = Host::new(Incarnation::FIRST);
        host.merge(std::slice::from_ref(group));
        host.digest().rows
    };
    let mut pairs = (0..=64).map(|offset| [write(offset, 1), write(offset, 2)]);
    pairs.find(|[one, other]| rows(one) == rows(other)).unwrap()
}

#[test]
fn hosts_notice_that_they_differ_however_many_groups_a_forger_splits() {
    split_between_hosts(FingerprintKey([1; 16]));
}

#[test]
fn hosts_notice_that_they_differ_although_the_forger_has_a_servers_identity() {
    split_between_hosts(FORGERS_KEY);
}

/// Otherwise a host that replays its log over a copy would be outvoted again and again.
#[test]
fn hosts_that_kept_the_same_groups_agree_however_often_they_meet_the_others() {
    let [kept, others] = [0, 1].map(|side| [filler(side, 0), filler(side + 2, 0)]);
    let [mut one, mut other] = [(); 2].map(|()| Host::new(Incarnation::FIRST));
    for host in [&mut one, &mut other] {
        host.merge(&kept);
    }
    let before = one.digest();
    one.merge(&[others.clone(), others.clone()].concat());
    for step in others.chunks(1).chain([&others[..]]) {
        other.merge(step);
    }
    assert_ne!(one.digest(), before);
    assert_eq!(one.digest(), other.digest());
}

fn split_between_hosts(key: FingerprintKey) {
    let writes = writes_that_sum_alike();
    let apart = fingerprint(&writes[0]).wrapping_sub(fingerprint(&writes[1]));
    let (_, choices) = search(0, LEVELS, apart).remove(0);
    let mut sides = writes.map(|write| vec![write]);
    for (slot, choice) in choices.into_iter().enumerate() {
        sides[slot % 2].push(filler(slot as u64, choice));
    }
    let [one, other] = [0, 1].map(|side| {
        let mut host = Host::new(Incarnation::FIRST);
        host.state.set_fingerprint_key(key);
        host.merge(&sides[side]);
        assert!(!host.merge(&sides[1 - side]).forged.is_empty(), "the forgery is not noticed");
        host
    });
    assert_ne!(one.row(KEY), other.row(KEY));
    assert_ne!(one.digest(), other.digest(), "the hosts differ, and their digests do not");
}
