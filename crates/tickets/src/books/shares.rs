//! What each place of an order is *worth*: what ending it pays back.
//!
//! The places of a basket share what it took, so its negative lines are a discount on the rest. A place keeps its discount
//! through upgrades and transfers. Its worth does not depend on which other places have ended. So tills that are out of contact
//! pay back no more than was taken, unless both end one place.
//!
//! A refund that does not say its [`Deed`] paid its places' prices. Those places have left the basket, and the others share the rest.

use std::collections::BTreeMap;

use seamline_core::Units;

use super::line::Deed;
use super::pages::Page;
use super::{Line, Order, Purchase};
use crate::Money;

/// By how much each of some places is worth less than its price. A negative line's are worth more.
pub(super) struct Discounts(Vec<(Units, Money)>);

impl Discounts {
    pub fn of(order: &Order) -> Self {
        if !has_negative_line(&order.lines) {
            return Self(Vec::new());
        }
        let basket = Vec::from_iter(
            order
                .lines
                .iter()
                .filter(|line| line.id.is_of_basket())
                .map(|line| (&line.places - &order.refunded_at_price, line.detail.price)),
        );
        let costs = Vec::from_iter(basket.iter().map(|(places, price)| price.times(places.len())));
        let mut discounts = Vec::new();
        for ((places, price), share) in basket.iter().zip(shares(&costs)) {
            let each = share.part(1, places.len());
            let odd_pennies = share - each.times(places.len());
            let dearer = places.lowest(odd_pennies.0.unsigned_abs());
            discounts.push((places - &dearer, *price - each));
            discounts.push((dearer, *price - each - Money(odd_pennies.0.signum())));
        }
        Self(discounts)
    }

    /// What a line is worth, or a [part](Line::part) of one. A discount takes no price below nothing.
    pub fn worth(&self, line: &Line<Purchase>) -> Money {
        let most = line.detail.price.max(Money(0));
        let off = self.0.iter().map(|(places, each)| most.min(*each).times((places & &line.places).len()));
        line.detail.cost() - off.sum()
    }
}

impl Order {
    /// What refunding all that is valid would pay back.
    pub fn worth(&self) -> Money {
        let discounts = Discounts::of(self);
        self.valid_lines().map(|line| discounts.worth(&line.part(&line.valid_places()))).sum()
    }
}

/// Each line's share of what a basket took, from the lines' costs. The shares add up to exactly that.
///
/// The lines with the sign of the total share it in proportion to their costs. So a basket may also pay out, as for a deposit.
fn shares(costs: &[Money]) -> Vec<Money> {
    let total: Money = costs.iter().copied().sum();
    let weight = |cost: &Money| if cost.0.signum() == total.0.signum() { cost.0.unsigned_abs() } else { 0 };
    let mut weight_left = costs.iter().map(weight).fold(0, u64::saturating_add);
    let mut left = total;
    let take_share = |cost| {
        let share = left.part(weight(cost), weight_left);
        left = left - share;
        weight_left = weight_left.saturating_sub(weight(cost));
        share
    };
    costs.iter().map(take_share).collect()
}

/// The [`Order::refunded_at_price`] of a sale in the order book.
pub(super) fn refunded_at_price(page: &Page, lines: &[Line<Purchase>]) -> Units {
    if !has_negative_line(lines) {
        return Units::default();
    }
    let mut successors = BTreeMap::<_, Vec<_>>::new();
    for line in lines {
        successors.entry(line.detail.replaces.as_ref()).or_default().extend(line.places.ranges());
    }
    let (handovers, mut refunded) = (page.handovers(), Vec::new());
    for line in lines {
        let endings = handovers.get(&line.id).into_iter().flatten().filter(|it| it.note.deed == Deed::Unsaid);
        let ended: Units = endings.flat_map(|it| it.ending.part().unwrap_or(&line.places).ranges()).collect();
        let replaced = Units::from_iter(successors.remove(&Some(&line.id)).unwrap_or_default());
        refunded.extend((&ended - &replaced).ranges());
    }
    refunded.into_iter().collect()
}

fn has_negative_line(lines: &[Line<Purchase>]) -> bool {
    lines.iter().any(|line| line.id.is_of_basket() && line.detail.price.0 < 0)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::{Customer, GateList, SaleName, State, Unlimited};

    fn order(basket: &[(i64, u64)]) -> Order {
        let sale: SaleName = "leeds/fri/bar/1".parse().unwrap();
        let purchase = |&(price, count)| {
            let unlimited = Some(Unlimited { scope: sale.site, item: "item".into(), count });
            let (spends, days) = (Vec::new(), Vec::new());
            (count, Purchase { price: Money(price), spends, admits: false, replaces: None, days, unlimited })
        };
        Order {
            gate: GateList::of(&sale),
            lines: Line::basket(basket.iter().map(purchase)),
            sale,
            state: State::Confirmed,
            customer: Customer::new(),
            notes: BTreeMap::new(),
            transfers: BTreeMap::new(),
            refunded_at_price: Units::default(),
        }
    }

    fn each_place(order: &Order) -> Vec<Line<Purchase>> {
        order
            .lines
            .iter()
            .flat_map(|line| line.places.iter().map(|at| line.part(&(at..at + 1).into())))
            .collect()
    }

    fn worth_of_each_place(order: &Order) -> Vec<i64> {
        let discounts = Discounts::of(order);
        each_place(order).iter().map(|part| discounts.worth(part).0).collect()
    }

    #[test]
    fn a_discount_is_shared_by_price_and_a_deposit_is_paid_out() {
        assert_eq!(worth_of_each_place(&order(&[(2000, 1), (1000, 1), (-1500, 1)])), [1000, 500, 0]);
        assert_eq!(worth_of_each_place(&order(&[(100, 3), (-200, 1)])), [34, 33, 33, 0]);
        assert_eq!(worth_of_each_place(&order(&[(-200, 2)])), [-200, -200]);
        assert_eq!(worth_of_each_place(&order(&[(100, 1), (-200, 2)])), [0, -150, -150]);
    }

    proptest! {
        /// Each change gives a place another price, or with none refunds it.
        #[test]
        fn no_run_of_upgrades_and_refunds_pays_back_more_than_was_taken(
            basket in prop::collection::vec((-99_i64..99, 1_u64..4), 1..5),
            changes in prop::collection::vec((any::<prop::sample::Index>(), prop::option::of(0_i64..200)), 0..20),
        ) {
            let order = order(&basket);
            let discounts = Discounts::of(&order);
            let total: Money = order.lines.iter().map(|line| line.detail.cost()).sum();
            let (mut balance, mut valid) = (total, each_place(&order));
            for (index, price) in changes {
                let mut line = valid.swap_remove(index.index(valid.len()));
                balance = balance - discounts.worth(&line);
                if let Some(price) = price {
                    line.detail.price = Money(price);
                    balance = balance + discounts.worth(&line);
                    valid.push(line);
                }
                prop_assert!(balance >= total.min(Money(0)));
                if valid.is_empty() {
                    break;
                }
            }
            prop_assert_eq!(balance, valid.iter().map(|line| discounts.worth(line)).sum());
        }

        #[test]
        fn a_forged_basket_is_read_without_a_panic(
            basket in prop::collection::vec((prop_oneof![Just(i64::MIN), Just(i64::MAX), any::<i64>()], any::<u64>()), 1..5)
        ) {
            let order = order(&basket);
            for line in &order.lines {
                prop_assert!(line.detail.price.0 < 0 || Discounts::of(&order).worth(line).0 >= 0);
            }
        }

        #[test]
        fn places_add_up_to_what_was_taken_and_none_is_worth_more_than_its_price(
            basket in prop::collection::vec((prop_oneof![-9_i64..9, -100_000_000_000_i64..100_000_000_000], 1_u64..8), 1..7)
        ) {
            let (order, total) = (order(&basket), basket.iter().map(|(price, count)| price * *count as i64).sum::<i64>());
            let worths = worth_of_each_place(&order);
            prop_assert_eq!(worths.iter().sum::<i64>(), total);
            prop_assert_eq!(order.lines.iter().map(|line| Discounts::of(&order).worth(line).0).sum::<i64>(), total);
            let prices = basket.iter().flat_map(|&(price, count)| (0..count).map(move |_| price));
            for (worth, price) in worths.into_iter().zip(prices) {
                prop_assert!(worth == 0 || (worth.signum() == total.signum() && worth.abs() <= price.abs()));
            }
        }
    }
}
