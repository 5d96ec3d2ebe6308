//! Sales of units that an operator has released, taken by a host that had not seen the release and so sent no word.

use super::*;

fn release_and_sell(side: &mut Side, Right { grant, units, .. }: &Right) {
    side.upload(vec![Return::new(grant.clone(), units.clone(), true).release_edit()]);
    let uses = [Op::HandBack(units.clone()), Op::Spend(units.clone(), Vec::new())];
    side.upload(uses.map(|op| Edit { scope: side.home, key: grant.right_key(), op }).into());
}

fn look_at(side: &mut Side, right: &Right) {
    side.decide(side.home, |draft| draft.take_returns(&right.grant.right_key()));
    side.settle();
}

fn free(side: &mut Side) -> u64 {
    scopes().into_iter().map(|scope| side.item(scope).free.len()).sum()
}

#[test]
fn a_released_unit_that_was_sold_is_off_sale_until_its_refund_whoever_lent_it() {
    let lendings = [
        (row("A B C"), root(), 3),
        (Supply::Count(100), root(), 100),
        (Supply::Count(100), scopes()[1], 100),
    ];
    for ((supply, lender, stock), is_sold_again) in lendings.iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut side = Side::with(supply.clone());
        let right = side.claim(*lender, Want::Count(1)).unwrap();
        release_and_sell(&mut side, &right);
        let again = is_sold_again.then(|| side.sell(*lender, Want::Count(1)).unwrap());
        look_at(&mut side, &right);
        if let Some(again) = again {
            assert_eq!(again.units, right.units);
            assert_eq!(free(&mut side), stock - if right.seats.is_empty() { 2 } else { 1 });
            side.refund(&again.grant, again.units);
        }
        look_at(&mut side, &right);
        assert_eq!(free(&mut side), stock - 1, "{lender} {is_sold_again}");

        side.refund(&right.grant, right.units.clone());
        look_at(&mut side, &right);
        assert_eq!(free(&mut side), *stock, "{lender} {is_sold_again}");
    }
}

#[test]
fn its_refund_may_come_first() {
    let mut side = Side::with(row("A B"));
    let right = side.claim(root(), Want::Count(2)).unwrap();
    release_and_sell(&mut side, &right);
    side.refund(&right.grant, right.units.lowest(1));
    look_at(&mut side, &right);
    assert_eq!(["A", "B"].map(|seat| sells(&mut side, seat)), [true, false]);
}

#[test]
fn one_that_was_refunded_at_format_34_is_not_booked_afterwards() {
    let mut side = Side::with(row("A"));
    let right = side.claim(root(), Want::Count(1)).unwrap();
    // Its refund left no trace.
    release_and_sell(&mut side, &right);
    side.forget("$bookable/");
    look_at(&mut side, &right);
    assert!(sells(&mut side, "A"));
}

/// Lets a new leader of each seam make up for format 34, as often as word may be passed on.
fn backfill(side: &mut Side) {
    for scope in scopes().into_iter().cycle().take(4 * scopes().len()) {
        let mut backfill = side.decide(scope, |draft| Backfill::new(scope, draft.cut));
        while backfill.has_work() {
            side.decide(scope, |draft| backfill.step(draft));
        }
        side.settle();
    }
}

#[test]
fn one_that_was_sold_at_format_34_is_frozen_once_whoever_lent_it() {
    let lendings = [
        (row("A B C"), root(), 3),
        (Supply::Count(100), root(), 100),
        (Supply::Count(100), scopes()[1], 100),
    ];
    for (supply, lender, stock) in lendings {
        let mut side = Side::with(supply);
        let right = side.claim(lender, Want::Count(1)).unwrap();
        release_and_sell(&mut side, &right);
        side.forget("$bookable/");
        backfill(&mut side);
        assert_eq!((free(&mut side), side.item(root()).frozen.len()), (stock - 1, 1), "{lender}");
        assert!(side.change(StockChange::ReleaseAll));
        backfill(&mut side);
        assert_eq!(free(&mut side), stock, "{lender}");
    }
}
