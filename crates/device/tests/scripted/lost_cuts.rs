//! What a device uploads again once a cut that covered it is lost.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use seamline_core::protocol::{ToDevice, ToServer};
use seamline_core::{DeviceId, Dot, Incarnation, Row, Shape, WriterId};

use crate::bench::*;

/// Commits a group, and has a cut cover it.
pub fn covered(bench: &mut Bench, key: &str, value: Vec<u8>) -> Dot {
    bench.commit(|tx| tx.put(home(), key, value)).unwrap();
    let (dot, _) = bench.uploads().remove(0);
    bench.receive(ToDevice::Receipt(dot));
    bench.cut(&[dot], Vec::new());
    dot
}

pub fn lose_cut(bench: &mut Bench) {
    bench.restart();
    bench.accept();
    bench.receive(ToDevice::StartOver(setup(7, 0, None, bench.now).topology));
}

/// Connects, and returns all that is uploaded.
pub fn deliver(bench: &mut Bench) -> Vec<Dot> {
    bench.connect();
    receive_all(bench)
}

#[test]
fn covered_groups_of_every_run_go_in_front_of_the_outbox_and_outlast_a_restart() {
    let (mut bench, mut dots) = (Bench::online(), Vec::new());
    for _ in 0..3 {
        dots.extend(["one", "other"].map(|key| covered(&mut bench, key, Vec::new())));
        bench.restart();
        bench.connect();
    }
    dots.push(covered(&mut bench, "one", Vec::new()));
    bench.commit(|tx| tx.put(home(), "last", "")).unwrap();
    dots.push(bench.uploads()[0].0);
    for restarts in [false, true] {
        lose_cut(&mut bench);
        if restarts {
            bench.restart();
        }
        assert_eq!(deliver(&mut bench), dots);
        bench.cut(&dots[2..3], Vec::new());
        assert_eq!(bench.replica.status(bench.now).outbox_groups, 5);
    }
}

#[test]
fn an_addition_that_is_uploaded_again_shows_once_all_along() {
    let mut bench = Bench::new();
    let shape = Shape::new(home(), "count");
    bench.replica.watch(shape.clone(), Duration::ZERO).unwrap();
    let id = bench.connect().shapes.iter().find(|watched| watched.shape == shape).unwrap().id;
    let rows =
        |count| vec![(id, vec![std::sync::Arc::new(("count".to_owned(), Row { count, ..Row::default() }))])];
    let count = |bench: &Bench| bench.replica.view().count(home(), "count").unwrap();
    bench.cut(&[], rows(0));
    for amount in [1, 10, 100] {
        bench.commit(|tx| tx.add(home(), "count", amount)).unwrap();
    }
    let dots = Vec::from_iter(bench.uploads().into_iter().map(|(dot, _)| dot));
    bench.cut(&dots[1..2], rows(11));

    lose_cut(&mut bench);
    assert_eq!((count(&bench), bench.replica.status(bench.now).outbox_groups), (111, 3));
    bench.replica.watch(Shape::new(home(), "other"), Duration::ZERO).unwrap();
    assert_eq!(count(&bench), 111);
    bench.restart();
    assert_eq!(count(&bench), 111);
    bench.accept();
    bench.receive(ToDevice::Welcome);
    for (dot, merged) in dots.into_iter().zip([1, 11, 111]) {
        bench.cut(&[dot], rows(merged));
        assert_eq!(count(&bench), 111);
    }
}

/// Covers more than a device keeps on a full disk. Returns the dots of all.
pub fn cover_too_much(bench: &mut Bench) -> Vec<Dot> {
    (0..100).map(|_| covered(bench, "large", vec![7; 100_000])).collect()
}

/// From now on the device has room for only the last few megabytes.
pub fn cramp(bench: &mut Bench) {
    bench.disk.0.borrow_mut().room_bytes = Some(1 << 20);
}

#[test]
fn only_the_last_few_megabytes_are_kept_once_room_is_short() {
    let mut bench = Bench::online();
    let dots = cover_too_much(&mut bench);
    cramp(&mut bench);
    covered(&mut bench, "small", Vec::new());
    assert!(bench.backup().values().map(Vec::len).sum::<usize>() < 5 << 20);
    lose_cut(&mut bench);
    assert_eq!(deliver(&mut bench).split_last().unwrap().1, &dots[100 - 41..]);
}

#[test]
fn a_group_is_uploaded_again_although_many_megabytes_have_followed_it() {
    let mut bench = Bench::online();
    let dots = cover_too_much(&mut bench);
    lose_cut(&mut bench);
    assert!(deliver(&mut bench).contains(&dots[0]), "the oldest group is lost");
}

/// Covers 150 MB.
fn cover_far_too_much(bench: &mut Bench) -> Vec<Dot> {
    (0..15).flat_map(|_| cover_at_once(bench, 100)).collect()
}

/// The bench copies its disk at every sync.
fn cover_at_once(bench: &mut Bench, count: usize) -> Vec<Dot> {
    let put = |tx: &mut seamline_device::Transaction<'_>| tx.put(home(), "large", vec![7; 100_000]);
    let dots = Vec::from_iter((0..count).map(|_| bench.replica.commit(bench.now, put).unwrap().dot.unwrap()));
    bench.poll();
    receive_all(bench);
    bench.cut(&dots[count - 1..], Vec::new());
    dots
}

#[test]
fn kept_groups_do_not_fill_the_disk() {
    let mut bench = Bench::online();
    let bytes = |bench: &Bench| bench.disk.0.borrow().written.values().map(Vec::len).sum::<usize>();
    bench.disk.0.borrow_mut().room_bytes = Some(280 << 20);
    cover_far_too_much(&mut bench);
    assert!((139 << 20..141 << 20).contains(&bytes(&bench)), "{}", bytes(&bench));
    for room_bytes in [Some(32 << 20), None] {
        bench.disk.0.borrow_mut().room_bytes = room_bytes;
        covered(&mut bench, "large", vec![7; 100_000]);
        assert!((127 << 20..129 << 20).contains(&bytes(&bench)), "{}", bytes(&bench));
    }
    bench.disk.0.borrow_mut().room_bytes = Some(0);
    covered(&mut bench, "large", vec![7; 100_000]);
    bench.idle_ms(1000);
    assert!((3 << 20..5 << 20).contains(&bytes(&bench)), "{}", bytes(&bench));
}

#[test]
fn a_group_is_uploaded_again_however_much_has_followed_it() {
    let mut bench = Bench::online();
    bench.disk.0.borrow_mut().room_bytes = Some(8 << 30);
    let dots = cover_far_too_much(&mut bench);
    lose_cut(&mut bench);
    assert!(deliver(&mut bench).contains(&dots[0]), "the oldest group is lost");
}

/// Gives receipts until nothing more is uploaded. Returns what was.
pub fn receive_all(bench: &mut Bench) -> Vec<Dot> {
    let mut dots = Vec::new();
    while let uploads @ [.., (last, _)] = &bench.uploads()[..] {
        dots.extend(uploads.iter().map(|(dot, _)| *dot));
        bench.receive(ToDevice::Receipt(*last));
    }
    dots
}

/// Each connection goes on from its server's marks. No cut is shown meanwhile, or the later groups would not be on it.
#[test]
fn a_cut_that_lacks_too_much_to_lay_on_top_is_shown_only_after_the_upload() {
    for is_salvaged in [false, true] {
        let mut bench = Bench::online();
        bench.cut(&[], vec![(FIRST_SHAPE, vec![register("seen", "before")])]);
        let dots = Vec::from_iter((0..3).flat_map(|_| cover_at_once(&mut bench, 100)));
        if is_salvaged {
            let mut records = bench.backup();
            records.insert(b"a".to_vec(), Vec::new());
            let batch = seamline_device::salvage_records(records.into_iter().collect()).unwrap();
            bench.restore(batch.changes.into_iter().filter_map(|(key, value)| Some((key, value?))).collect());
        } else {
            lose_cut(&mut bench);
        }
        let call = |bench: &mut Bench, mark: Dot| {
            let hello = bench.accept();
            bench.receive(ToDevice::Welcome);
            bench.cut(&[mark], hello.shapes.iter().map(|watched| (watched.id, Vec::new())).collect());
            bench.receive(ToDevice::AllHeard);
        };
        call(&mut bench, dots[9]);
        assert!(!bench.replica.is_caught_up() && (is_salvaged || bench.shown() == ["seen=before"]));
        bench.replica.disconnected(bench.now, bench.connection, "reset");
        bench.poll();

        call(&mut bench, dots[99]);
        let mut uploaded = receive_all(&mut bench);
        // It begins to upload before the marks have come.
        let early = uploaded.iter().zip(&dots[..100]).take_while(|(one, other)| one == other).count();
        assert!(early < 100 && uploaded.split_off(early) == dots[100..]);
        assert!(!bench.is_connected() && !bench.replica.is_caught_up());

        call(&mut bench, dots[299]);
        assert!(bench.replica.status(bench.now).is_synced());
    }
}

/// Damage takes the second group, and a cut that has all three is lost later.
#[test]
fn a_group_from_before_a_damaged_one_is_uploaded_again_after_a_later_lost_cut() {
    let mut bench = Bench::online();
    let dots = ["a", "b", "c"].map(|key| covered(&mut bench, key, Vec::new()));
    let mut records = bench.backup();
    records.remove(&group_key(2)).unwrap();
    crate::salvage::salvage(&mut bench, records);
    deliver_salvaged(&mut bench, &dots[2..]);
    lose_cut(&mut bench);
    assert!(deliver_salvaged(&mut bench, &[]).contains(&(dots[0], true)), "the intact first group is lost");
}

/// Plays a server that has `merged` some groups, and takes the late ones until a cut ends the outbox or the dice end the call.
/// Like a real one, it gives marks only as far as it has all that the greeting names.
fn serve_late(bench: &mut Bench, merged: &mut BTreeMap<Dot, bool>, steps: usize) {
    let hello = bench.accept();
    let writers = hello.runs.iter().map(|run| WriterId::of_run(DeviceId(7), *run));
    let stretches = writers.zip(hello.late_runs.clone());
    let named =
        Vec::from_iter(stretches.flat_map(|(writer, it)| it.map(move |sequence| Dot { writer, sequence })));
    [ToDevice::Welcome, ToDevice::Credit(100), ToDevice::AllHeard]
        .into_iter()
        .for_each(|it| bench.receive(it));
    let mut uploads = VecDeque::new();
    for _ in 0..steps {
        let marked = named.iter().take_while(|dot| merged.contains_key(dot));
        let marks = BTreeMap::from_iter(marked.map(|dot| (dot.writer, *dot)));
        let shapes = hello.shapes.iter().map(|watched| (watched.id, Vec::new())).collect();
        bench.cut(&Vec::from_iter(marks.into_values()), shapes);
        uploads.extend(bench.uploads());
        let Some((dot, edits)) = uploads.pop_front() else { return };
        assert!(named.contains(&dot), "{dot} is not in the greeting");
        merged.entry(dot).or_insert(!edits.is_empty());
        bench.receive(ToDevice::Receipt(dot));
    }
}

/// A removed server may yet bring the groups that were damaged, so their dots must stay open.
#[test]
fn lost_cuts_bring_back_every_intact_group_and_no_stand_in_whatever_the_damage_was() {
    for seed in 0..400 {
        let (mut bench, mut random) = (Bench::online(), ChaCha8Rng::seed_from_u64(seed));
        let mut dots = Vec::new();
        for _ in 0..12 {
            dots.push(covered(&mut bench, "key", Vec::new()));
            if random.random_ratio(1, 5) {
                bench.restart();
                bench.connect();
            }
        }
        let (mut records, mut intact) = (bench.backup(), BTreeMap::new());
        for (number, dot) in (1..).zip(&dots) {
            if random.random_ratio(2, 5) {
                records.remove(&group_key(number));
            } else {
                intact.insert(*dot, true);
            }
        }
        crate::salvage::salvage(&mut bench, records);
        // Cuts may end amid stand-ins.
        deliver_salvaged(&mut bench, &[]);
        dots.iter().filter(|_| random.random()).for_each(|dot| bench.cut(&[*dot], Vec::new()));
        dots.iter().for_each(|dot| bench.cut(&[*dot], Vec::new()));

        let mut merged = BTreeMap::new();
        for _ in 0..3 {
            lose_cut(&mut bench);
            let kept = random.random_range(0..=dots.len());
            merged = BTreeMap::from_iter(dots[..kept].iter().map(|dot| (*dot, true)));
            for _ in 0..random.random_range(0..3) {
                serve_late(&mut bench, &mut merged, random.random_range(0..5));
                bench.restart();
            }
        }
        serve_late(&mut bench, &mut merged, 100);
        assert!(intact.keys().all(|dot| merged.contains_key(dot)), "seed {seed}: an intact group is lost");
        assert!(merged.values().all(|has_edits| *has_edits), "seed {seed}: a stand-in has taken a dot");
        assert!(bench.replica.status(bench.now).is_synced(), "seed {seed}");
    }
}

/// Its one record answers for many numbers.
#[test]
fn a_stand_in_is_dropped_in_its_turn() {
    for large_groups in 38..44 {
        let mut bench = Bench::online();
        let small = [0, 0, 0, 0, 1, 0, 0, 0, 1].map(|it| covered(&mut bench, "key", vec![7; 100_000 * it]));
        let mut records = bench.backup();
        [2, 3, 4, 6, 7, 8].iter().for_each(|number| drop(records.remove(&group_key(*number))));
        crate::salvage::salvage(&mut bench, records);
        deliver_salvaged(&mut bench, &small[8..]);
        let mut dots = vec![small[0], small[4], small[8]];
        cramp(&mut bench);
        for _ in 0..large_groups {
            dots.push(covered(&mut bench, "large", vec![7; 100_000]));
        }
        lose_cut(&mut bench);
        let mut merged = BTreeMap::new();
        serve_late(&mut bench, &mut merged, 100);
        let dropped = if large_groups < 40 { 0 } else { dots.len() - 41 };
        assert_eq!(merged, BTreeMap::from_iter(dots[dropped..].iter().map(|dot| (*dot, true))));
    }
}

/// A second salvage finds the run's last real group damaged too. Only a mark can take that run out of the outbox.
#[test]
fn a_stand_in_that_ends_its_run_is_uploaded_again_after_a_canvass() {
    let mut bench = Bench::online();
    let dots = ["a", "b", "c"].map(|key| covered(&mut bench, key, Vec::new()));
    let mut records = bench.backup();
    records.remove(&group_key(2)).unwrap();
    crate::salvage::salvage(&mut bench, records);
    let mut records = bench.backup();
    let last = records.keys().rfind(|key| key[0] == b'j').unwrap().clone();
    records.remove(&last);
    crate::salvage::salvage(&mut bench, records);
    deliver_salvaged(&mut bench, &dots[2..]);
    lose_cut(&mut bench);
    assert_eq!(deliver(&mut bench), []);
    bench.receive(ToDevice::AllHeard);
    assert_eq!(receive_all(&mut bench), dots[..2]);
    bench.cut(&dots[1..2], Vec::new());
    assert!(bench.replica.status(bench.now).is_synced());
}

fn group_key(number: u64) -> Vec<u8> {
    [&b"j"[..], &number.to_be_bytes()].concat()
}

#[test]
fn a_salvaged_device_uploads_again_what_a_lost_cut_had_covered() {
    let mut bench = Bench::online();
    let dot = covered(&mut bench, "one", Vec::new());
    let records = bench.backup();
    crate::salvage::salvage(&mut bench, records);
    lose_cut(&mut bench);
    assert_eq!(deliver_salvaged(&mut bench, &[]), [(dot, true)], "a salvage has dropped it");
}

/// Connects to a server with these marks. Returns what is uploaded, each with whether it has edits.
fn deliver_salvaged(bench: &mut Bench, marks: &[Dot]) -> Vec<(Dot, bool)> {
    let hello = bench.accept();
    bench.receive(ToDevice::Welcome);
    bench.cut(marks, hello.shapes.iter().map(|watched| (watched.id, Vec::new())).collect());
    bench.receive(ToDevice::Credit(100));
    bench.receive(ToDevice::AllHeard);
    bench.uploads().into_iter().map(|(dot, edits)| (dot, !edits.is_empty())).collect()
}

/// Nobody tells it to start over, since the name of its last cut is lost. So are the second group, and their numbers.
#[test]
fn a_salvaged_device_uploads_just_what_its_server_lacks_of_the_groups_that_were_covered() {
    for merged in 0..=4 {
        let mut bench = Bench::online();
        let mut dots = Vec::from(["a", "b", "c"].map(|key| covered(&mut bench, key, Vec::new())));
        bench.restart();
        bench.connect();
        dots.push(covered(&mut bench, "d", Vec::new()));
        dots.push(bench.commit(|tx| tx.put(home(), "last", "")).unwrap());
        let mut records = bench.backup();
        for key in [b"h".to_vec(), b"r".to_vec(), group_key(2)] {
            records.remove(&key).unwrap();
        }
        crate::salvage::salvage(&mut bench, records);
        let marks = Vec::from_iter(dots[..merged].iter().rev().copied());
        let due = Vec::from_iter(dots.iter().map(|dot| (*dot, *dot != dots[1])).skip(merged));
        assert_eq!(deliver_salvaged(&mut bench, &marks), due);
    }
}

/// The writes that took groups out of the outbox are lost, from the second group's on.
#[test]
fn a_salvage_puts_back_the_groups_that_were_covered_after_a_lost_write() {
    for has_last in [false, true] {
        let mut bench = Bench::online();
        let mut dots = vec![covered(&mut bench, "a", Vec::new())];
        let numbers = bench.backup().remove(&b"r"[..]).unwrap();
        dots.extend(["b", "c", "d"].map(|key| covered(&mut bench, key, Vec::new())));
        dots.extend(has_last.then(|| bench.commit(|tx| tx.put(home(), "last", "")).unwrap()));
        let mut records = bench.backup();
        records.insert(b"r".to_vec(), numbers);
        crate::salvage::salvage(&mut bench, records);
        assert_eq!(deliver_salvaged(&mut bench, &[]), Vec::from_iter(dots.iter().map(|dot| (*dot, true))));
    }
}

/// Salvages a device that has lost the writes which covered all but its first group, and these records.
/// Returns whether it then uploads just all its groups.
fn puts_back_later_runs(has_last: bool, lost_keys: &[&[u8]]) -> bool {
    let mut bench = Bench::online();
    let mut dots = vec![covered(&mut bench, "first", Vec::new())];
    let numbers = bench.backup().remove(&b"r"[..]).unwrap();
    for _ in 0..3 {
        dots.extend(["one", "other"].map(|key| covered(&mut bench, key, Vec::new())));
        bench.restart();
        bench.connect();
    }
    dots.extend(has_last.then(|| bench.commit(|tx| tx.put(home(), "last", "")).unwrap()));
    let mut records = bench.backup();
    records.insert(b"r".to_vec(), numbers);
    lost_keys.iter().for_each(|key| drop(records.remove(*key).unwrap()));
    crate::salvage::salvage(&mut bench, records);
    deliver_salvaged(&mut bench, &[]) == Vec::from_iter(dots.iter().map(|dot| (*dot, true)))
}

#[test]
fn so_it_does_those_of_later_runs_that_have_no_group_in_the_outbox() {
    assert!(puts_back_later_runs(false, &[]) && puts_back_later_runs(true, &[]));
}

#[test]
fn a_salvage_puts_back_later_runs_although_the_record_of_their_numbers_is_lost_too() {
    assert!(
        puts_back_later_runs(false, &[b"r"]) && puts_back_later_runs(true, &[b"r"]),
        "the later runs are dropped"
    );
}

/// Going back in time has the device drop its covered groups. The damaged files yield those, and the record of their numbers.
#[test]
fn groups_that_were_dropped_never_follow_one_that_no_server_has() {
    let mut bench = Bench::online();
    let old = ["a", "b"].map(|key| covered(&mut bench, key, Vec::new()));
    let mut stale = bench.backup();
    stale.retain(|key, _| key == b"r" || *key == group_key(2));
    let mut restored = setup(7, 0, None, bench.now).topology;
    restored.incarnation = Incarnation(1);
    bench.receive(ToDevice::Topology(restored));
    bench.accept();
    bench.receive(ToDevice::GoBack);
    bench.wait_ms(100);
    bench.restart();
    let new = bench.commit(|tx| tx.put(home(), "new", "")).unwrap();
    let mut records = bench.backup();
    assert!(stale.keys().all(|key| key == b"r" || !records.contains_key(key)), "they were dropped");
    records.extend(stale);
    crate::salvage::salvage(&mut bench, records);
    assert_eq!(deliver_salvaged(&mut bench, &old[1..]), [(new, true)]);
}

/// A mark for a group that was deleted long ago must not take a newer one out of the outbox. An earlier salvage had lost
/// it, and all before it.
#[test]
fn but_none_of_another_run_after_a_group_that_no_server_has() {
    let mut bench = Bench::online();
    let [.., old] = ["a", "b", "old"].map(|key| covered(&mut bench, key, Vec::new()));
    let mut records = bench.backup();
    let stale = records.remove(&group_key(3)).unwrap();
    records.retain(|key, _| !b"jr".contains(&key[0]));
    crate::salvage::salvage(&mut bench, records);
    let new = bench.commit(|tx| tx.put(home(), "new", "")).unwrap();
    let mut records = bench.backup();
    records.remove(&b"r"[..]).unwrap();
    records.insert(group_key(3), stale);
    crate::salvage::salvage(&mut bench, records);
    assert_eq!(deliver_salvaged(&mut bench, &[old]), [(new, true)]);
}

#[test]
fn a_salvage_puts_back_the_groups_of_a_later_run_that_were_covered_after_a_lost_write() {
    let mut bench = Bench::online();
    covered(&mut bench, "a", Vec::new());
    bench.restart();
    bench.connect();
    let later = covered(&mut bench, "b", Vec::new());
    let mut records = bench.backup();
    records.remove(&b"r"[..]).unwrap();
    crate::salvage::salvage(&mut bench, records);
    assert!(deliver_salvaged(&mut bench, &[]).contains(&(later, true)), "an intact group is dropped");
}

/// The damaged files also yield records of another numbering, which were deleted long ago.
#[test]
fn stale_records_cannot_put_a_salvaged_outbox_out_of_order() {
    let mut bench = Bench::online();
    let first = covered(&mut bench, "a", Vec::new());
    bench.restart();
    bench.connect();
    let dots = [first, covered(&mut bench, "b", Vec::new()), covered(&mut bench, "c", Vec::new())];
    let (mut records, key) = (bench.backup(), group_key);
    records.remove(&b"r"[..]).unwrap();
    let groups = [1, 2, 3].map(|number| records.remove(&key(number)).unwrap());
    records.extend((1..).zip([2, 0, 2, 0, 2, 1, 2]).map(|(number, at)| (key(number), groups[at].clone())));
    crate::salvage::salvage(&mut bench, records);
    assert_eq!(deliver_salvaged(&mut bench, &[]), dots.map(|dot| (dot, true)));
}

#[test]
fn nothing_is_dropped_for_a_backup() {
    let mut bench = Bench::online();
    let mut dots = cover_too_much(&mut bench);
    for _ in 0..3 {
        bench.idle_ms(10_000);
        dots.push(covered(&mut bench, "small", Vec::new()));
        assert!(!bench.sent.iter().any(|message| matches!(message, ToServer::IsBackedUp(_))));
    }
    lose_cut(&mut bench);
    assert_eq!(deliver(&mut bench), dots);
}

#[test]
fn nothing_from_before_going_back_is_uploaded_again() {
    let mut bench = Bench::online();
    covered(&mut bench, "old", Vec::new());
    let mut restored = setup(7, 0, None, bench.now).topology;
    restored.incarnation = Incarnation(1);
    bench.receive(ToDevice::Topology(restored.clone()));
    bench.accept();
    bench.receive(ToDevice::GoBack);
    bench.accept();
    bench.receive(ToDevice::StartOver(restored));
    assert_eq!(deliver(&mut bench), []);
}

/// Damaged files yield each record of the outbox and of the covered groups as it was at any time, or not at all.
#[test]
fn no_mix_of_old_records_has_a_salvage_drop_an_intact_group_that_no_server_has() {
    for seed in 0..1500 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let (mut bench, mut marks, mut copies) = (Bench::online(), Vec::<Dot>::new(), Vec::new());
        for step in 1..10 {
            match random.random_range(0..6) {
                5 => {
                    let mut records = bench.backup();
                    records.retain(|key, _| key[0] != b'j' || random.random());
                    crate::salvage::salvage(&mut bench, records);
                    deliver_salvaged(&mut bench, &marks);
                }
                0 => {
                    let mut restored = setup(7, 0, None, bench.now).topology;
                    restored.incarnation = Incarnation(step);
                    bench.receive(ToDevice::Topology(restored));
                    bench.accept();
                    bench.receive(ToDevice::GoBack);
                    bench.restart();
                    bench.connect();
                }
                1 => {
                    bench.restart();
                    bench.connect();
                }
                _ => {
                    let dot = bench.commit(|tx| tx.put(home(), "old", "")).unwrap();
                    copies.push(bench.backup());
                    bench.uploads();
                    bench.cut(&[dot], Vec::new());
                    marks.retain(|mark| mark.writer != dot.writer);
                    marks.push(dot);
                }
            }
            copies.push(bench.backup());
        }
        let old = bench.backup();
        let new = [(); 2].map(|()| {
            bench.restart();
            (bench.commit(|tx| tx.put(home(), "new", "")).unwrap(), true)
        });
        let mut records = bench.backup();
        records.retain(|key, _| {
            !(b"jr".contains(&key[0]) && old.contains_key(key)) || random.random_ratio(3, 4)
        });
        for (key, value) in copies.into_iter().flatten().filter(|(key, _)| b"jr".contains(&key[0])) {
            if random.random_ratio(1, 4) && !(key[0] == b'j' && records.contains_key(&key)) {
                records.insert(key, value);
            }
        }
        crate::salvage::salvage(&mut bench, records);
        assert_eq!(deliver_salvaged(&mut bench, &marks), new, "seed {seed}");
    }
}

/// Another copy has brought later groups, so the server holds back its cuts.
#[test]
fn a_salvaged_device_says_where_its_runs_end_and_uploads_from_marks_that_come_without_a_cut() {
    let mut bench = Bench::online();
    let dots = ["a", "b", "c"].map(|key| bench.commit(|tx| tx.put(home(), key, "")).unwrap());
    let mut records = bench.backup();
    records.retain(|key, _| ![group_key(1), group_key(2)].contains(key));
    crate::salvage::salvage(&mut bench, records);
    let new = bench.commit(|tx| tx.put(home(), "new", "")).unwrap();
    assert_eq!(bench.accept().run_ends, [4]);
    [ToDevice::Welcome, ToDevice::AllHeard].into_iter().for_each(|message| bench.receive(message));
    assert_eq!(bench.uploads(), []);
    bench.receive(ToDevice::Marks(vec![dots[0]]));
    assert_eq!(receive_all(&mut bench), [dots[1], dots[2], new]);
}
