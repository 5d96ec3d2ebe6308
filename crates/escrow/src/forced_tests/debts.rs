//! Late sales that have no unit.

use super::*;

/// A cluster that has lost an item, by a restore or with a cut, and the right on which three units of it were sold.
fn lose_item(supply: Supply, is_restored: bool, stock_scope: Option<Scope>) -> (Side, Right) {
    let mut lost = Side::with(supply);
    let sold = lost.claim(root(), Want::Count(3)).unwrap();
    let mut side = Side { counter: lost.counter, ..Side::empty(stock_scope) };
    if is_restored {
        side.restore();
    }
    (side, sold)
}

#[test]
fn an_item_that_is_created_again_counts_its_late_sales_whatever_its_kind_and_its_keeper() {
    let supplies = [Supply::Count(5), row("A B C D E")];
    for case in 0..32 {
        let [was, is, restored, kept, first] = [0, 1, 2, 3, 4].map(|bit| (case >> bit) & 1);
        let keeper = (kept == 1).then(|| scopes()[2]);
        let (mut side, sold) = lose_item(supplies[was].clone(), restored == 1, keeper);
        side.upload(if first == 1 { word_of(&sold) } else { Vec::new() });
        assert!(side.change(StockChange::Create(supplies[is].clone())));
        side.upload(if first == 1 { Vec::new() } else { word_of(&sold) });
        let item = side.item(keeper.unwrap_or(root()));
        assert_eq!((item.free.len(), item.frozen.len(), out_twice(&side)), (2, 0, vec![]), "{case:05b}");
    }
}

#[test]
fn a_debt_is_paid_by_the_very_decision_that_adds_units_and_no_site_is_dealt_them() {
    let (mut side, sold) = lose_item(Supply::Count(5), true, None);
    side.upload(word_of(&sold));
    let changes = vec![(ITEM.into(), StockChange::Create(Supply::Count(100)))];
    let request = StockRequest { id: RequestId(0), scope: root(), changes, dry_run: false, key: None };
    side.decide(root(), |draft| {
        draft.change_stock(DeviceId(0), &request).unwrap();
        assert_eq!(draft.item(ITEM).unwrap().free.len(), 97);
    });
}

#[test]
fn a_frozen_unit_pays_no_debt_until_it_is_released() {
    let mut side = Side::with(Supply::Count(4));
    let grant = side.claim(root(), Want::Count(1)).unwrap().grant;
    side.restore();
    sell_late(&mut side, &grant, (4..7).into());
    assert_eq!(side.item(root()).frozen.len(), 4);
    assert!(side.change(StockChange::Add(Supply::Count(2))));
    assert_eq!(side.item(root()).free.len(), 0);
    // A debt outlasts its leader, and a second restore.
    side.restore();
    assert!(side.change(StockChange::ReleaseAll));
    assert_eq!(side.item(root()).free.len(), 3);
}

#[test]
fn a_refund_frees_the_unit_that_paid_for_its_sale_and_a_repeated_word_takes_none() {
    for case in 0..4 {
        let (is_restored, is_refund_first) = (case & 1 == 1, case & 2 == 2);
        let (mut side, sold) = lose_item(Supply::Count(5), is_restored, None);
        side.upload(word_of(&sold));
        side.refund(&sold.grant, sold.units.lowest(is_refund_first.into()));
        assert!(side.change(StockChange::Create(Supply::Count(5))));
        side.refund(&sold.grant, sold.units.lowest((!is_refund_first).into()));
        side.upload(word_of(&sold));
        assert!(side.change(StockChange::ReleaseAll));
        assert_eq!(side.item(root()).free.len(), 3, "{case}");
    }
}

/// A unit that is lent again before its late sale comes stays on both loans, so that its number is not sold a third time.
#[test]
fn an_oversold_item_sells_no_refunded_or_added_unit_until_every_sale_has_one() {
    let (mut side, sold) = lose_item(Supply::Count(5), false, None);
    assert!(side.change(StockChange::Create(Supply::Count(5))));
    let again = side.sell(root(), Want::Count(5)).unwrap();
    side.upload(word_of(&sold));
    assert_eq!(out_twice(&side), [(0..3).into()]);

    side.refund(&again.grant, Units::from_iter([0, 4]));
    assert_eq!(
        (side.item(root()).free.len(), out_twice(&side)[0].len()),
        (0, 2),
        "an oversold item has a unit on sale"
    );
    assert!(side.change(StockChange::Add(Supply::Count(3))));
    side.settle();
    assert_eq!((side.item(root()).free.len(), out_twice(&side)), (2, vec![(1..3).into()]));
    assert!(side.change(StockChange::ReleaseAll));
    assert_eq!(side.item(root()).free.len(), 2, "a spare is released");

    side.refund(&again.grant, (1..2).into());
    side.refund(&sold.grant, (2..3).into());
    let item = side.item(root());
    assert_eq!((item.free.len(), item.frozen.len(), out_twice(&side)), (4, 0, vec![]));
    assert!((&item.free & &(0..4).into()).is_empty(), "a valid ticket's number is on sale");
}

/// Only an item's keeper has spares.
#[test]
fn so_it_is_if_a_site_has_lent_the_unit_again_from_its_slice() {
    let [mut lost, mut side] = [(); 2].map(|()| Side::with(Supply::Count(100)));
    let sold = lost.claim(lost.home, Want::Count(3)).unwrap();
    side.counter = lost.counter;
    let again = side.sell(side.home, Want::Count(3)).unwrap();
    assert_eq!(again.units, sold.units);
    side.upload(word_of(&Right { grant: Grant { number: sold.grant.number + 1, ..sold.grant }, ..sold }));
    let left = std::iter::from_fn(|| scopes().into_iter().find_map(|at| side.sell(at, Want::Count(1)).ok()));
    assert_eq!(left.count(), 94, "too many units are on sale");
}

#[test]
fn a_restore_leaves_a_spare_frozen_until_it_is_released_and_its_sale_is_refunded() {
    let (mut side, sold) = lose_item(Supply::Count(5), false, None);
    assert!(side.change(StockChange::Create(Supply::Count(8))));
    let again = side.sell(root(), Want::Count(3)).unwrap();
    side.upload(word_of(&sold));
    assert_eq!(side.item(root()).free.len(), 2);
    side.restore();
    side.refund(&again.grant, (0..1).into());
    assert_eq!(side.item(root()).free.len(), 0);
    for _ in 0..2 {
        assert!(side.change(StockChange::ReleaseAll));
        assert_eq!(side.item(root()).free.len(), 3);
    }
}

#[test]
fn a_release_keeps_a_unit_frozen_for_each_sale_that_shares_its_number() {
    let mut side = Side::with(Supply::Count(4));
    let real = side.claim(root(), Want::Count(1)).unwrap().grant;
    side.restore();
    let grants = [1, 2, 3].map(|number| Grant { number, claim: ClaimId(0), ..real.clone() });
    grants.iter().for_each(|grant| side.upload(made_up_word(grant, (0..1).into(), "")));
    assert!(side.change(StockChange::ReleaseAll));
    assert_eq!(side.item(root()).free.len(), 1);
    for (grant, free) in grants.iter().zip(2..) {
        side.refund(grant, (0..1).into());
        assert!(side.change(StockChange::ReleaseAll));
        assert_eq!(side.item(root()).free.len(), free);
    }
}

#[test]
fn a_debt_that_is_too_large_for_a_loan_is_paid_all_the_same() {
    let (mut side, sold) = lose_item(Supply::Count(5), true, None);
    side.upload(made_up_word(&sold.grant, (0..1 << 40).into(), ""));
    assert!(side.change(StockChange::Create(Supply::Count((1 << 40) + 2))));
    assert_eq!(side.item(root()).free.len(), 2);
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, max_shrink_iters: 0, ..ProptestConfig::default() })]

    /// Four lost grants have each sold some of the same few units, which the seam lends again meanwhile.
    #[test]
    fn what_is_on_sale_is_the_stock_less_the_sales_that_stand_in_whatever_order_they_come(
        is_restored: bool,
        lost in prop::array::uniform4((0..8u64, 1..4u64, any::<bool>())),
        steps in Just(Vec::from_iter(0..28usize)).prop_shuffle(),
    ) {
        let mut side = Side::with(Supply::Count(4));
        let real = side.claim(root(), Want::Count(1)).unwrap();
        side.use_up(&real.grant, real.units, false);
        if is_restored {
            side.restore();
        }
        let mut new_sales = [const { None::<Right> }; 4];
        for (step, at) in steps.into_iter().map(|it| (it / 4, it % 4)) {
            let (first, count, is_refunded) = lost[at];
            let grant = Grant { number: 1 + at as u64, claim: ClaimId(0), ..real.grant.clone() };
            match step {
                0 => side.upload(made_up_word(&grant, (first..first + 1).into(), "")),
                1 => side.upload(made_up_word(&grant, (first..first + count).into(), "")),
                2 if is_refunded => side.refund(&grant, (first..first + count).into()),
                3 => prop_assert!(side.change(StockChange::Add(Supply::Count(2)))),
                4 => new_sales[at] = side.sell(root(), Want::Count(1)).ok(),
                5 => new_sales[at].take().into_iter().for_each(|sale| side.refund(&sale.grant, sale.units)),
                _ => prop_assert!(side.change(StockChange::ReleaseAll)),
            }
        }
        prop_assert!(side.change(StockChange::ReleaseAll));
        side.settle();
        let late: u64 = lost.iter().filter(|(.., is_refunded)| !is_refunded).map(|(_, count, _)| count).sum();
        let sold = late + new_sales.iter().flatten().count() as u64;
        prop_assert_eq!(side.item(root()).free.len(), 12_u64.saturating_sub(sold), "what is on sale is not what is left");
    }
}
