//! Counted units that are added on both sides of a force.

use super::*;

fn add(side: &mut Side, count: u64) {
    assert!(side.change(StockChange::Add(Supply::Count(count))));
}

fn add_with_key(side: &mut Side, count: u64) {
    let changes = vec![(ITEM.into(), StockChange::Add(Supply::Count(count)))];
    let key = Some("delivery".into());
    let request = StockRequest { id: RequestId(0), scope: root(), changes, dry_run: false, key };
    side.decide(root(), |draft| draft.change_stock(DeviceId(0), &request)).unwrap();
}

fn stock_and_free(side: &mut Side) -> (u64, u64) {
    let item = side.item(root());
    (item.stock, item.free.len())
}

#[test]
fn both_sides_additions_sales_and_withdrawals_count_however_their_decisions_come() {
    for comes_at_once in [true, false] {
        let mut old = Side::with(Supply::Count(0));
        let mut forced = old.divide();
        for (side, count) in [(&mut old, 10), (&mut forced, 100)] {
            add(side, count);
            side.sell(root(), Want::Count(3)).unwrap();
            assert!(side.change(StockChange::Withdraw(Want::Count(1))));
            add(side, count);
        }
        while !comes_at_once && !old.log.is_empty() {
            forced.merge(old.log.remove(0));
            forced.settle();
        }
        forced.heal(old);
        assert_eq!(stock_and_free(&mut forced), (218, 212));
    }
}

#[test]
fn a_request_that_reached_both_sides_counts_once() {
    let mut old = Side::with(Supply::Count(0));
    let mut forced = old.divide();
    add_with_key(&mut old, 10);
    add_with_key(&mut forced, 10);
    old.sell(root(), Want::Count(2)).unwrap();
    forced.sell(root(), Want::Count(3)).unwrap();
    assert!(forced.change(StockChange::Withdraw(Want::Count(1))));
    forced.heal(old);
    assert_eq!(stock_and_free(&mut forced), (9, 4));
}

#[test]
fn a_gap_outlasts_further_forces() {
    let mut old = Side::with(Supply::Count(1));
    let mut forced = old.divide();
    add(&mut old, 10);
    add(&mut forced, 100);
    for _ in 0..2 {
        forced = forced.divide();
        assert_eq!(stock_and_free(&mut forced), (101, 101));
    }
    add(&mut forced, 1000);
    forced.heal(old);
    assert_eq!(stock_and_free(&mut forced), (1111, 1111));
}

/// The numbers of the units that an addition brings.
fn added_units(side: &mut Side) -> Units {
    let before = side.item(root()).free;
    add(side, 1000);
    &side.item(root()).free - &before
}

/// A cluster that was restored, and then forced so many times, with an addition after each. Also all that those added.
fn restored_and_forced(forces: usize) -> (Side, Units) {
    let (mut side, mut added) = (Side::with(Supply::Count(0)), Units::default());
    side.restore();
    for _ in 0..forces {
        let mut forced = side.divide();
        forced.books.extend(side.books.remove_entry(&scopes()[1]));
        side = forced;
        added = &added | &added_units(&mut side);
    }
    (side, added)
}

#[test]
fn a_restore_soon_after_another_reuses_no_number_that_a_forced_seam_gave_out_since_the_backup() {
    for (kept_forces, lost_forces, second) in
        [(0, 1), (1, 0), (1, 1)].into_iter().flat_map(|(kept, lost)| (2..80).map(move |at| (kept, lost, at)))
    {
        let (mut lost, forced) = restored_and_forced(kept_forces + lost_forces);
        let taken = &forced | &added_units(&mut lost);
        let (mut side, _) = restored_and_forced(kept_forces);
        side.restore_as(Incarnation(second));
        let unforced = added_units(&mut side);
        let all = &unforced | &added_units(&mut side.divide());
        assert!((&all & &taken).is_empty(), "forces {kept_forces} and {lost_forces}, restored at {second}");
    }
}

#[test]
fn both_sides_additions_count_after_such_a_restore() {
    let (mut old, _) = restored_and_forced(1);
    old.restore_as(Incarnation(2));
    let mut forced = old.divide();
    add(&mut old, 10);
    add(&mut forced, 100);
    forced.heal(old);
    assert_eq!(stock_and_free(&mut forced), (1110, 110));
}

#[test]
fn an_unsold_seat_that_one_side_put_back_stays_on_sale() {
    for is_by_old_voters in [true, false] {
        let mut old = Side::with(row("A B C D E"));
        assert!(old.change(StockChange::Withdraw(Want::Seats(seats("B C")))));
        let mut forced = old.divide();
        let (one, other) = if is_by_old_voters { (&mut old, &mut forced) } else { (&mut forced, &mut old) };
        assert!(one.change(StockChange::Add(row("B"))));
        assert!(sells(other, "A"));
        assert!(other.change(StockChange::Withdraw(Want::Seats(seats("D")))));
        forced.heal(old);
        let on_sale = ["B", "C", "D", "E"].map(|seat| sells(&mut forced, seat));
        assert_eq!(on_sale, [true, false, false, true], "the seat is withdrawn again");
    }
}

#[test]
fn a_seat_that_the_old_voters_put_back_and_withdrew_again_stays_withdrawn_however_their_decisions_come() {
    for comes_at_once in [true, false] {
        let mut old = Side::with(row("A B"));
        assert!(old.change(StockChange::Withdraw(Want::Seats(seats("B")))));
        let mut forced = old.divide();
        assert!(old.change(StockChange::Add(row("B"))));
        assert!(old.change(StockChange::Withdraw(Want::Seats(seats("B")))));
        assert!(sells(&mut forced, "A"));
        while !comes_at_once && !old.log.is_empty() {
            forced.merge(old.log.remove(0));
            forced.settle();
        }
        forced.heal(old);
        assert!(!sells(&mut forced, "B"));
    }
}

#[test]
fn a_second_force_gives_no_unit_the_number_of_one_that_the_first_had_added_unheard() {
    for nonce in 0..64 {
        let mut first = Side::with(Supply::Count(1)).divide();
        let mut second = first.divide();
        let epoch = second.books[&root()].sequence() + nonce;
        let forced = book(root(), epoch).kept_by(WriterId::of_forced_seam(root(), epoch));
        second.books.insert(root(), forced.after_forces(2));
        let shared = &added_units(&mut first) & &added_units(&mut second);
        assert!(shared.is_empty(), "both have added {shared:?}");
    }
}
