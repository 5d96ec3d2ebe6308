//! What format 34 did not record.

use seamline_core::Format;

use super::*;

fn finalize(side: &mut Side) {
    for scope in scopes() {
        let mut backfill = side.decide(scope, |draft| Backfill::new(scope, draft.cut));
        while backfill.has_work() {
            side.decide(scope, |draft| backfill.step(draft));
        }
    }
    side.settle();
}

/// A cluster of format 34 that has lost an item by a restore, and has since had the sale of three units of it.
/// Its seam dropped the word of that.
fn with_dropped_sale(keeper: Option<Scope>) -> (Side, Right) {
    let mut lost = Side::with(Supply::Count(5));
    let sold = lost.claim(root(), Want::Count(3)).unwrap();
    let mut side = Side { counter: lost.counter, ..Side::empty(keeper) };
    side.restore();
    let usage = Some(Box::new(Usage { spent: sold.units.clone(), ..Usage::default() }));
    side.rows.get_mut(&side.home).unwrap().insert(sold.grant.right_key(), Row { usage, ..Row::default() });
    (side, sold)
}

#[test]
fn a_sale_of_lost_stock_is_a_debt_unless_that_stock_was_added_again_at_format_34() {
    for (keeper, refunded) in [None, Some(scopes()[2])].into_iter().flat_map(|it| [(it, 0), (it, 1)]) {
        for created_at in [Some(Format::V34), Some(Format::V35), None] {
            let (mut side, sold) = with_dropped_sale(keeper);
            side.refund(&sold.grant, sold.units.lowest(refunded));
            if created_at.is_none() {
                finalize(&mut side);
            }
            assert!(side.change(StockChange::Create(Supply::Count(5))));
            if created_at == Some(Format::V34) {
                side.forget("$unreplaced/");
            }
            finalize(&mut side);
            let free = if created_at == Some(Format::V34) { 5 } else { 2 + refunded };
            assert_eq!(
                side.item(keeper.unwrap_or(root())).free.len(),
                free,
                "{keeper:?} {refunded} {created_at:?}"
            );
        }
    }
}

#[test]
fn so_it_is_if_the_items_numbers_were_ahead_of_the_restores_clock() {
    let stock = 2 * Incarnation(1).first_unit();
    let mut side = Side::with(Supply::Count(stock));
    let grant = side.claim(root(), Want::Count(1)).unwrap().grant;
    side.restore();
    let key = Grant { number: grant.number + 1, ..grant }.right_key();
    side.upload(vec![Edit { scope: side.home, key, op: Op::Spend((stock..stock + 3).into(), Vec::new()) }]);
    assert!(side.change(StockChange::Add(Supply::Count(5))));
    finalize(&mut side);
    assert_eq!(side.item(root()).free.len(), 2);
}

#[test]
fn an_item_that_was_unlimited_at_format_34_gets_no_stock_once_its_listing_is_gone() {
    let mut side = Side::empty(None);
    let edit = |key, op| Edit { scope: root(), key, op };
    let set = |key| edit(key, Op::Write { replaces: Vec::new(), value: "true".into() });
    let earlier_pages = (0..3000).map(|item| Switch::Closed.key(&format!("a-{item}")));
    let key = Switch::Unlimited.key(ITEM);
    side.upload(earlier_pages.chain([key.clone()]).map(set).collect());
    finalize(&mut side);
    let replaces = side.rows[&root()].row(&key).dots();
    side.upload(vec![edit(key, Op::Remove { replaces })]);
    assert!(!side.change(StockChange::Create(Supply::Count(2))));
}
