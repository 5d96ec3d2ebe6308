//! The witness: which old databases may go on selling, and which may not.

use seamline_device::*;

use crate::bench::*;

fn stocked() -> Bench {
    let mut bench = Bench::online();
    bench.stock_up("cap", 0..10);
    bench
}

fn is_restored(bench: &Bench) -> bool {
    let restored = bench.replica.status(bench.now).restored;
    assert_eq!(restored, bench.replica.holdings().is_empty());
    restored
}

#[test]
fn a_restored_copy_uploads_its_outbox_and_touches_no_old_right() {
    let mut bench = stocked();
    let (holder, mut late) = (bench.replica.holder(), bench.stock_up("mug", 0..1));
    bench.sell("cap", 1).unwrap();
    let (backup, outbox) = (bench.backup(), bench.uploads());
    bench.sell("cap", 1).unwrap();

    bench.restore(backup);
    assert!(is_restored(&bench));
    assert_ne!(bench.replica.holder(), holder);
    bench.connect();
    late.recalled = true;
    bench.deliver(&late);
    assert_eq!((bench.uploads(), bench.replica.holdings()), (outbox, Vec::new()));
}

#[test]
fn a_database_without_its_witness_is_a_copy() {
    let mut bench = stocked();
    bench.disk.0.borrow_mut().witness = None;
    bench.restart();
    assert!(is_restored(&bench));
}

#[test]
fn a_backup_that_misses_only_a_plain_edit_is_a_copy_too() {
    let mut bench = stocked();
    let backup = bench.backup();
    bench.commit(|tx| tx.put(home(), "note", "x")).unwrap();
    bench.restore(backup);
    assert!(is_restored(&bench));
}

#[test]
fn crashes_between_the_database_and_the_witness_are_not_a_restore() {
    let mut bench = stocked();
    bench.holds_syncs = true;
    bench.sell("cap", 1).unwrap();
    for _ in 0..3 {
        bench.restart();
        assert!(!is_restored(&bench));
        assert!(bench.dialled.is_empty(), "a run is not heard of before the witness names it");
    }
    assert_eq!(bench.sell("cap", 1), Ok(vec![1]));
}

#[test]
fn a_backup_from_ahead_of_the_witness_is_caught_once_another_run_has_sold() {
    let mut bench = stocked();
    bench.stock_up("mug", 0..1);
    let before = bench.backup();
    bench.holds_syncs = true;
    bench.sell("cap", 1).unwrap();
    let ahead = bench.backup();

    bench.holds_syncs = false;
    bench.restore(before);
    assert_eq!(bench.sell("mug", 1), Ok(vec![0]));
    bench.restore(ahead);
    assert!(is_restored(&bench), "both have used one right, but this copy could sell the mug again");
}

#[test]
fn a_sale_is_not_saved_until_the_witness_is() {
    let mut bench = stocked();
    bench.holds_syncs = true;
    bench.sell("cap", 1).unwrap();
    let witness = bench.held_sync.take().unwrap();
    bench.replica.synced(bench.now, Err(SyncFailure::Witness("full".into())));
    bench.idle_ms(1000);
    assert_eq!((bench.replica.saved_through(), bench.uploads()), (GroupNumber(0), Vec::new()));

    assert!(witness.is_some() && bench.held_sync == Some(witness));
    bench.sync(witness);
    assert_eq!(bench.replica.saved_through(), GroupNumber(1));
}

#[test]
fn an_outbox_whose_numbers_would_overflow_is_damaged() {
    let mut bench = Bench::new();
    bench.commit(|transaction| transaction.put(home(), "key", "value")).unwrap();
    let key = |number: u64| [&b"j"[..], &number.to_be_bytes()].concat();
    let group = bench.disk.0.borrow_mut().written.remove(&key(1)).unwrap();
    bench.disk.0.borrow_mut().written.insert(key(u64::MAX - 2), group);
    let opened = Replica::open(bench.now, bench.disk.open(), setup(7, 1, None, bench.now));
    assert!(opened.is_err_and(|error| error.to_string().contains("impossible number")));
}

#[test]
fn a_device_that_enrolled_under_a_lost_topology_gives_it_up_for_good() {
    let mut bench = Bench::new();
    let mut earlier = setup(7, 0, None, bench.now).topology;
    earlier.version -= 1;
    bench.accept();
    bench.receive(seamline_core::protocol::ToDevice::StartOver(earlier.clone()));
    bench.restart();
    assert_eq!(bench.accept().topology_version, earlier.version);
}

#[test]
fn a_sale_that_the_view_has_shown_outlasts_a_power_cut() {
    let mut bench = stocked();
    bench.sync(None);
    bench.holds_syncs = true;
    let basket = bench.reserve(&[Need::count(home(), "cap", 1)]);
    let order = |transaction: &mut Transaction<'_>, _| transaction.put(home(), "order/1", "Ada");
    bench.replica.confirm(bench.now, basket, order).unwrap();
    bench.poll();
    let was_shown = !bench.shown().is_empty();

    bench.holds_syncs = false;
    bench.cut_power();
    let is_sold_again = bench.sell("cap", 10).is_ok();
    assert!(!(was_shown && is_sold_again), "a unit whose sale was shown is sold again");
}

#[test]
fn a_run_whose_rights_end_with_it_is_a_new_holder_that_may_be_a_copy_but_is_not_restored() {
    let mut bench = stocked();
    bench.sell("cap", 1).unwrap();
    let (holder, outbox) = (bench.replica.holder(), bench.uploads());
    assert_eq!(bench.replica.may_have_forgotten_groups(), Ok(false));
    bench.tenure = Tenure::OneRun;
    bench.restart();
    assert_ne!(bench.replica.holder(), holder);
    assert!(!bench.replica.status(bench.now).restored);
    assert_eq!(bench.replica.may_have_forgotten_groups(), Ok(true));
    bench.connect();
    assert_eq!(bench.replica.end_tenure(bench.now), Ok(None));
    assert_eq!((bench.uploads(), bench.replica.holdings()), (outbox, Vec::new()));
}

#[test]
fn the_first_lasting_run_inherits_nothing_from_one_that_may_have_been_copied() {
    let mut bench = Bench::online();
    let mut holders = Vec::new();
    for tenure in [Tenure::OneRun, Tenure::Lasting, Tenure::Lasting] {
        bench.tenure = tenure;
        bench.restart();
        holders.push(bench.replica.holder());
    }
    assert!(holders[0] != holders[1] && holders[1] == holders[2]);
}
