//! Which seals a device keeps, and when it shows them.

use seamline_core::protocol::{Cut, KeyedRow, ToDevice, ToServer};
use seamline_core::rights::{Claim, ClaimId, Right, Seal, SealedRight, SealedRoot};
use seamline_core::{Bytes, DeviceId, Dot, Incarnation, Issuer, ServerId, codec};
use seamline_device::Want;

use crate::bench::*;

const SEAL: Seal = Seal {
    issuer: Issuer { server: ServerId(9), incarnation: Incarnation::FIRST },
    commission: Bytes::from_static(b"commission"),
    root: SealedRoot::Signed([[7; 32]; 2]),
};

/// A right to some caps, which the device may keep.
fn right_to(bench: &mut Bench, number: u64, count: u64) -> Right {
    let claim = Claim { for_later: true, ..Claim::new(ClaimId(number), home(), "cap", Want::Count(count)) };
    Right { firm: false, ..bench.right(&claim, 100 * number..100 * number + count) }
}

/// Sends the server's cut with this number, in which one right has changed.
fn cut(bench: &mut Bench, number: u64, marks: Option<Dot>, row: KeyedRow) {
    let mut bookmark = bookmark();
    bookmark.position.number = number;
    bench.receive(ToDevice::Cut(Cut {
        bookmark,
        marks: Vec::from_iter(marks),
        shapes: vec![(RIGHTS, vec![row])],
    }));
}

/// Grants caps with a seal, in the cut with this number.
fn grant(bench: &mut Bench, number: u64, count: u64) -> Right {
    let right = right_to(bench, number, count);
    bench.receive(ToDevice::Seals(if number == 1 {
        SEAL
    } else {
        Seal { commission: Bytes::new(), ..SEAL }
    }));
    cut(bench, number, None, register(&right.grant.right_key(), codec::encode(&right)));
    right
}

/// Gives receipts for all that is uploaded. Returns the last dot, and the keys of the seals that came with each group.
fn take_uploads(bench: &mut Bench) -> (Option<Dot>, Vec<Vec<String>>) {
    let (mut last, mut keys) = (None, Vec::new());
    loop {
        let uploads = bench.uploads();
        let Some(&(dot, _)) = uploads.last() else { return (last, keys) };
        for (_, mut edits) in uploads {
            let shown = SealedRight::take_from(&mut edits);
            assert!(shown.iter().all(|right| right.seal == Some(SEAL)));
            keys.push(shown.into_iter().map(|right| right.key).collect());
        }
        last = Some(dot);
        bench.receive(ToDevice::Receipt(dot));
    }
}

fn lose_cut(bench: &mut Bench) {
    bench.restart();
    bench.accept();
    bench.receive(ToDevice::StartOver(setup(7, 0, None, bench.now).topology));
    bench.connect();
}

fn stored_seals(bench: &Bench) -> usize {
    bench.backup().keys().filter(|key| key.starts_with(b"S$right/")).count()
}

#[test]
fn a_sale_has_no_seal_until_its_cut_is_lost_and_then_each_connection_is_shown_that_once() {
    let mut bench = Bench::online();
    let key = grant(&mut bench, 1, 2).grant.right_key();
    bench.cut_power();
    bench.connect();
    (0..2).for_each(|_| drop(bench.sell("cap", 1).unwrap()));
    let (last, shown) = take_uploads(&mut bench);
    assert_eq!(shown, [Vec::<String>::new(), Vec::new()]);
    bench.cut(&[last.unwrap()], vec![(RIGHTS, vec![gone(&key)])]);

    lose_cut(&mut bench);
    assert_eq!(take_uploads(&mut bench).1, [vec![key.clone()], Vec::new()]);
    bench.restart();
    bench.connect();
    assert_eq!(take_uploads(&mut bench).1, [vec![key], Vec::new()]);
}

#[test]
fn a_device_asks_for_the_seals_of_rights_that_came_without() {
    let mut bench = Bench::online();
    let rights = Vec::from_iter((1..=40).map(|number| right_to(&mut bench, number, 1)));
    rights.iter().for_each(|right| bench.deliver(right));
    bench.restart();
    bench.connect();
    while let Some(ToServer::AskForSeals(keys)) =
        { bench.sent.extract_if(.., |it| matches!(it, ToServer::AskForSeals(_))).next() }
    {
        let sealed = |key: &String| {
            let right = rights.iter().find(|right| right.grant.right_key() == *key).unwrap();
            let row = &register(key, codec::encode(right)).1;
            SealedRight::of_row(key, row, DeviceId(7), bookmark().position).unwrap()
        };
        bench.receive(ToDevice::Seals(SEAL));
        bench.receive(ToDevice::SealedRights(keys.iter().map(sealed).collect()));
    }
    bench.cut_power();
    bench.connect();
    assert!(!bench.sent.iter().any(|it| matches!(it, ToServer::AskForSeals(_))));
    assert_eq!(stored_seals(&bench), rights.len());
}

#[test]
fn a_device_that_hears_of_a_shut_out_has_that_servers_seals_made_again() {
    let mut bench = Bench::online();
    let key = grant(&mut bench, 1, 2).grant.right_key();
    let mut topology = setup(7, 0, None, bench.now).topology;
    topology.version += 1;
    std::sync::Arc::make_mut(&mut topology.distrust).add(SEAL.issuer);
    bench.receive(ToDevice::Topology(topology));
    assert!(bench.sent.contains(&ToServer::AskForSeals(vec![key])));
}

/// Sells a right of one unit, and has a cut cover that.
fn sell_out(bench: &mut Bench, number: u64) {
    let key = grant(bench, number, 1).grant.right_key();
    bench.sell("cap", 1).unwrap();
    let (last, _) = take_uploads(bench);
    cut(bench, number, last, gone(&key));
}

#[test]
fn every_sale_that_a_device_keeps_has_its_seal_however_many_rights_have_come_since() {
    let mut bench = Bench::online();
    (1..=300).for_each(|number| sell_out(&mut bench, number));
    lose_cut(&mut bench);
    let (_, shown) = take_uploads(&mut bench);
    assert_eq!(shown.iter().map(Vec::len).collect::<Vec<_>>(), [1; 300]);
}

#[test]
fn the_seals_of_rights_that_no_group_uses_do_not_pile_up() {
    let mut bench = Bench::online();
    for number in 1..=1000 {
        let key = grant(&mut bench, number, 1).grant.right_key();
        cut(&mut bench, number, None, gone(&key));
    }
    assert!(stored_seals(&bench) < 100, "{} are stored", stored_seals(&bench));
}
