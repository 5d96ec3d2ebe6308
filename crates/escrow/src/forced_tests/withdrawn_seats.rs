//! Seats that are withdrawn, and put back.

use super::lost_seats::lost_grant;
use super::*;

fn with_withdrawn(labels: &str, withdrawn: &str) -> Side {
    let mut side = Side::with(row(labels));
    assert!(side.change(StockChange::Withdraw(Want::Seats(seats(withdrawn)))));
    side
}

fn judge(side: &mut Side, want: Want) -> Verdict {
    side.decide(root(), |draft| {
        let seating = draft.seating(ITEM);
        Availability::of(draft.item(ITEM).unwrap()).judge(&want, seating.as_deref())
    })
}

#[test]
fn a_withdrawn_seat_is_not_said_to_be_taken_and_does_not_hide_a_sell_out() {
    let mut side = with_withdrawn("A", "A");
    assert_eq!(judge(&mut side, Want::Seats(seats("A"))), Verdict::Refuse(Refusal::NoneNow));
    assert_eq!(judge(&mut side, Want::Count(1)), Verdict::Refuse(Refusal::SoldOut));
}

#[test]
fn a_seat_is_put_back_between_its_old_neighbours_and_only_once() {
    let mut side = with_withdrawn("A B C", "B");
    assert!(!side.change(StockChange::Add(row("B B"))));
    assert!(!side.change(StockChange::Add(row("B C"))));
    assert_eq!(side.item(root()).stock, 2);

    assert!(side.change(StockChange::Add(row("X B Y"))));
    let item = side.item(root());
    assert_eq!((item.stock, item.free, item.withdrawn), (5, (0..5).into(), Units::default()));
    let map = side.decide(root(), |draft| draft.seat_map(ITEM)).unwrap();
    assert_eq!(map.0, ["A B C", "X", "Y"].map(seats));
    assert!(!side.change(StockChange::Add(row("B"))));
    assert!(side.change(StockChange::Create(row("A B C"))), "its catalog can be imported again");
}

/// The seat had been put back and sold in a future that the cluster has lost.
#[test]
fn a_seat_whose_late_sale_came_while_it_was_withdrawn_is_put_back_as_sold() {
    for is_restored in [false, true] {
        let mut side = with_withdrawn("A B", "B");
        if is_restored {
            side.restore();
        }
        side.send(made_up_word(&lost_grant(ITEM, 1), (1..2).into(), "B"));
        assert!(side.change(StockChange::Add(row("C"))));
        side.send(Vec::new());
        assert!(side.change(StockChange::Add(row("B"))));
        side.send(Vec::new());
        let verdict = judge(&mut side, Want::Seats(seats("B")));
        assert_eq!(verdict, Verdict::Refuse(Refusal::SeatTaken), "restored: {is_restored}");
    }
}

#[test]
fn a_seat_that_one_epoch_put_back_and_sold_is_sold_just_once_and_can_be_refunded() {
    for is_put_back_by_old in [true, false] {
        let mut old = with_withdrawn("A B C", "B");
        let mut forced = old.divide();
        let (seller, other) =
            if is_put_back_by_old { (&mut old, &mut forced) } else { (&mut forced, &mut old) };
        assert!(seller.change(StockChange::Add(row("B"))));
        let sale = seller.sell(root(), Want::Seats(seats("B"))).unwrap();
        assert!(sells(other, "A"));
        forced.heal(old);
        assert!(!forced.change(StockChange::Add(row("B"))));
        assert!(!sells(&mut forced, "B"));
        assert_eq!(forced.item(root()).stock, 3);
        forced.refund(&sale.grant, sale.units);
        assert_eq!(["A", "B", "B", "C"].map(|seat| sells(&mut forced, seat)), [false, true, false, true]);
    }
}

#[test]
fn an_unsold_seat_that_only_one_epoch_put_back_sells_once_after_the_healing() {
    for is_put_back_by_old in [true, false] {
        let mut old = with_withdrawn("A B C", "B");
        let mut forced = old.divide();
        let (adder, other) =
            if is_put_back_by_old { (&mut old, &mut forced) } else { (&mut forced, &mut old) };
        assert!(adder.change(StockChange::Add(row("B"))));
        assert!(sells(other, "A"));
        forced.heal(old);
        assert_eq!(["B", "B", "C"].map(|seat| sells(&mut forced, seat)), [true, false, true]);
    }
}

/// The backup has the seat as withdrawn. The future that the restore lost put it back and sold it.
#[test]
fn a_seat_that_is_put_back_after_a_restore_is_taken_by_its_late_sale() {
    let mut side = with_withdrawn("A B", "B");
    side.restore();
    assert!(side.change(StockChange::Add(row("B"))));
    side.send(made_up_word(&lost_grant(ITEM, 1), (1..2).into(), "B"));
    assert_eq!(judge(&mut side, Want::Seats(seats("B"))), Verdict::Refuse(Refusal::SeatTaken));
}
