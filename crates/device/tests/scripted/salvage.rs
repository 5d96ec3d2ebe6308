//! The stand-ins of a salvage take no room, however many groups the run had made.

use seamline_core::protocol::{Cut, ToDevice, Watched};
use seamline_core::{Edit, RunId, codec};
use seamline_device::*;

use crate::bench::*;

const EARLIER_GROUPS: u64 = 1_000_000;

pub fn salvage(bench: &mut Bench, mut records: Records) {
    // The bench's device has no credentials, but a salvage insists on them.
    records.insert(b"a".to_vec(), Vec::new());
    let batch = salvage_records(records.into_iter().collect()).unwrap();
    assert!(batch.changes.len() < 100, "it stores {} records", batch.changes.len());
    bench.restore(batch.changes.into_iter().filter_map(|(key, value)| Some((key, value?))).collect());
}

/// The sequence numbers that it uploads to a server with a mark, each with whether it is a stand-in.
fn uploads_after(bench: &mut Bench, mark: Dot) -> Vec<(u64, bool)> {
    let hello = bench.accept();
    bench.receive(ToDevice::Welcome);
    bench.cut(&[mark], hello.shapes.iter().map(|watched| (watched.id, Vec::new())).collect());
    bench.receive(ToDevice::Credit(100));
    bench.receive(ToDevice::AllHeard);
    let uploads = bench.uploads().into_iter();
    uploads.map(|(dot, edits)| (dot.sequence - EARLIER_GROUPS / 2, edits.is_empty())).collect()
}

#[test]
fn a_till_with_a_million_earlier_groups_is_salvaged_in_a_few_records() {
    let mut bench = Bench::online();
    let dots = [1, 2, 3].map(|amount| bench.commit(|tx| tx.add(home(), "sold", amount)).unwrap());
    let mut records = bench.backup();
    records.remove(&[&b"j"[..], &2u64.to_be_bytes()].concat()).unwrap();
    for (_, value) in records.iter_mut().filter(|(key, _)| key[0] == b'j') {
        let mut group: (RunId, Dot, u64, Vec<Edit>) = codec::decode(value).unwrap();
        group.1.sequence += EARLIER_GROUPS;
        *value = codec::encode(&group);
    }
    salvage(&mut bench, records);
    let half = EARLIER_GROUPS / 2;
    let mark = |sequence| Dot { sequence, ..dots[0] };
    assert_eq!(uploads_after(&mut bench, mark(half))[..2], [(1, true), (2, true)]);

    // The rest of them outlast a restart, and a second salvage.
    bench.restart();
    assert_eq!(bench.replica.status(bench.now).outbox_groups, half + 3);
    let records = bench.backup();
    salvage(&mut bench, records);
    let last = [(half - 1, true), (half, true), (half + 1, false), (half + 2, true), (half + 3, false)];
    assert_eq!(uploads_after(&mut bench, mark(EARLIER_GROUPS - 2)), last);
    assert_eq!(bench.replica.view().count(home(), "sold"), Ok(4));

    bench.cut(&[mark(EARLIER_GROUPS + 3)], Vec::new());
    let status = bench.replica.status(bench.now);
    assert_eq!((status.outbox_groups, status.outbox_bytes), (0, 0));
    // Just the two intact groups and the stand-in between them are kept, in case that cut is lost.
    bench.wait_ms(100);
    assert_eq!(bench.backup().keys().filter(|key| key[0] == b'j').count(), 3);
}

/// The second of four groups is lost. A cut covers three, and is then lost too.
#[test]
fn a_lost_cut_puts_back_the_groups_after_the_last_stand_in() {
    let mut bench = Bench::online();
    let dots = [1, 10, 100, 1000].map(|amount| bench.commit(|tx| tx.add(home(), "sold", amount)).unwrap());
    let mut records = bench.backup();
    records.remove(&[&b"j"[..], &2u64.to_be_bytes()].concat()).unwrap();
    salvage(&mut bench, records);
    let connect = |bench: &mut Bench, mark: Dot, count| {
        let hello = bench.accept();
        bench.receive(ToDevice::Welcome);
        let rows = |watched: &Watched| {
            let sold = ("sold".to_owned(), Row { count, ..Row::default() }).into();
            (watched.id, Vec::from_iter(watched.shape.prefix.is_empty().then_some(sold)))
        };
        bench.cut(&[mark], hello.shapes.iter().map(rows).collect());
        bench.receive(ToDevice::AllHeard);
        assert_eq!(bench.replica.view().count(home(), "sold"), Ok(1101));
        Vec::from_iter(bench.uploads().into_iter().map(|(dot, _)| dot))
    };
    assert_eq!(connect(&mut bench, dots[2], 101), dots[3..]);

    bench.restart();
    bench.accept();
    bench.receive(ToDevice::StartOver(setup(7, 0, None, bench.now).topology));
    bench.restart();
    assert_eq!(bench.replica.view().count(home(), "sold"), Ok(1101));
    assert_eq!(connect(&mut bench, dots[1], 1), dots[2..]);
}

/// A device's records, with a cut as format 33 wrote one before it applied it.
fn with_arrived(bench: &Bench, cut: Cut) -> Records {
    let mut records = bench.backup();
    records.insert(b"q".to_vec(), codec::encode(&vec![cut]));
    records
}

#[test]
fn a_salvage_drops_a_cut_that_was_written_and_not_applied() {
    let mut bench = Bench::online();
    let shapes = vec![(RIGHTS, Vec::new()), (FIRST_SHAPE, vec![register("one of many", "rows")])];
    let records = with_arrived(&bench, Cut { bookmark: bookmark(), marks: Vec::new(), shapes });
    salvage(&mut bench, records);
    assert!(!bench.replica.view().holds(home(), ""));
}

/// The disk is as a power cut leaves it once that cut has been shown: the record is synced, and its application is not.
#[test]
fn but_it_goes_on_from_that_cut() {
    let (mut bench, mut bookmark) = (Bench::online(), bookmark());
    bookmark.position.number += 1;
    let records =
        with_arrived(&bench, Cut { bookmark: bookmark.clone(), marks: Vec::new(), shapes: Vec::new() });
    salvage(&mut bench, records);
    assert_eq!(bench.accept().shown, Some(bookmark));
}
