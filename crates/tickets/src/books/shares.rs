//! What each place of an order is *worth*: what ending it pays back.
//!
//! The places of a basket share what it took, so its negative lines are a discount on the rest. A place keeps its discount
//! through upgrades and transfers. Its worth does not depend on which other places have ended. So tills that are out of contact
//! pay back no more than was taken, unless both end one place.
//!
//! An order's own discount is shared once, as the sale is made. All of it is then in the lines' prices, which are all that a till of
//! format 35 reads. A line's tax is rounded once, and its places share that. So the tax of refunds adds up to that of the sale too.
//!
//! A refund that does not say its [`Deed`] paid its places' prices. Those places have left the basket, and the others share the rest.

use std::collections::BTreeMap;

use seamline_core::Units;
use serde::{Deserialize, Serialize};

use super::line::Deed;
use super::pages::Page;
use super::{Line, Order, Purchase};
use crate::{Money, Name, Tax};

/// What a line, or a part of one, comes to after every discount. Refunding it pays just that back.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Charge {
    /// With tax.
    pub total: Money,
    /// The tax in that.
    pub tax: Money,
}

/// What an order's discount has done to one line's price.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share {
    /// What it took off each unit.
    pub(crate) each: Money,
    /// Whether the line was rung up as a part of the one before it, whose units cost a penny more.
    pub(crate) is_split_off: bool,
}

/// The prices of a basket's lines once they have shared an order's discount.
pub(crate) struct SharedPrices {
    prices: Vec<Money>,
    /// The index of the one line that must become two, and how many of its units cost a penny more than its price.
    pub split: Option<(usize, u64)>,
}

/// Works out the charges of one order's lines.
pub(crate) struct Pricing<'a> {
    discounts: Discounts,
    /// By the id of each line that a transfer added, the line that was paid for.
    origins: BTreeMap<&'a Name, &'a Line<Purchase>>,
}

/// By how much each of some places is worth less than its price. A negative line's are worth more.
struct Discounts(Vec<(Units, Money)>);

impl<'a> Pricing<'a> {
    pub fn of(order: &'a Order) -> Self {
        Self { discounts: Discounts::of(order), origins: order.origins() }
    }

    /// The charge for each line of a basket.
    pub fn of_basket(basket: &[Line<Purchase>]) -> Vec<Charge> {
        let discounts = Discounts::new(basket, &Units::default());
        let pricing = Pricing { discounts, origins: BTreeMap::new() };
        basket.iter().map(|line| pricing.charge(line, line)).collect()
    }

    /// The line under which a line's units were paid for.
    pub fn origin(&self, line: &'a Line<Purchase>) -> &'a Line<Purchase> {
        self.origins.get(&line.id).copied().unwrap_or(line)
    }

    /// The charge for a [part](Line::part) of a line, which may be all of it.
    pub fn charge(&self, line: &'a Line<Purchase>, part: &Line<Purchase>) -> Charge {
        let origin = self.origin(line);
        let total = |part: &Line<Purchase>| self.discounts.worth(part);
        let tax = origin.detail.tax_rate.map(|rate| {
            let (each, first, odd_penny) = spread(rate.tax_in(total(origin)), &origin.places);
            each.times(part.places.len()) + odd_penny.times((&first & &part.places).len())
        });
        Charge { total: total(part), tax: tax.unwrap_or_default() }
    }
}

impl Charge {
    /// The tax at each rate in some lines' charges.
    pub fn taxes<'a>(charged: impl IntoIterator<Item = (&'a Line<Purchase>, Self)>) -> Vec<Tax> {
        let mut taxes = Vec::new();
        for (line, Self { total, tax }) in charged {
            line.detail.tax_rate.into_iter().for_each(|rate| Tax { rate, total, tax }.add_to(&mut taxes));
        }
        taxes
    }

    pub(crate) fn paid_back(self) -> Self {
        Self { total: -self.total, tax: -self.tax }
    }
}

impl Discounts {
    fn of(order: &Order) -> Self {
        Self::new(&order.lines, &order.refunded_at_price)
    }

    fn new(lines: &[Line<Purchase>], refunded_at_price: &Units) -> Self {
        if !has_negative_line(lines) {
            return Self(Vec::new());
        }
        let basket = lines.iter().filter(|line| line.id.is_of_basket());
        let basket = Vec::from_iter(basket.map(|line| (&line.places - refunded_at_price, line.detail.price)));
        let costs = Vec::from_iter(basket.iter().map(|(places, price)| price.times(places.len())));
        let mut discounts = Vec::new();
        for ((places, price), share) in basket.iter().zip(shares(&costs)) {
            let (each, dearer, odd_penny) = spread(share, places);
            discounts.push((places - &dearer, *price - each));
            discounts.push((dearer, *price - each - odd_penny));
        }
        Self(discounts)
    }

    /// What a line is worth, or a [part](Line::part) of one. A discount takes no price below nothing.
    fn worth(&self, line: &Line<Purchase>) -> Money {
        let most = line.detail.price.max(Money(0));
        let off = self.0.iter().map(|(places, each)| most.min(*each).times((places & &line.places).len()));
        line.detail.cost() - off.sum()
    }
}

impl SharedPrices {
    /// From each line's price and count. The discount is above zero, and at most what the lines come to.
    ///
    /// Each price above zero shrinks in proportion, rounded down. Each such line in turn then gets a penny a unit back, if that
    /// many are left. Any that remain are fewer than the units of the last line that got none, so that line can take them.
    pub fn of(basket: &[(Money, u64)], discount: Money) -> Self {
        let cost = |&(price, count): &(Money, u64)| price.times(count);
        let total = (basket.iter().map(cost).sum::<Money>() - discount).0.unsigned_abs();
        let full = basket.iter().map(|line| cost(line).max(Money(0))).sum::<Money>().0.unsigned_abs();
        let mut prices =
            Vec::from_iter(basket.iter().map(|(price, _)| Money(price.0.max(0)).part(total, full)));
        let shared: Money = prices.iter().zip(basket).map(|(price, (_, count))| price.times(*count)).sum();
        let mut odd_pennies = total.saturating_sub(shared.0.unsigned_abs());
        let mut passed_over = None;
        for (index, &(_, count)) in basket.iter().enumerate().filter(|(_, (price, _))| price.0 > 0) {
            if count <= odd_pennies {
                prices[index] = prices[index] + Money(1);
                odd_pennies -= count;
            } else {
                passed_over = Some(index);
            }
        }
        Self { prices, split: passed_over.filter(|_| odd_pennies > 0).map(|index| (index, odd_pennies)) }
    }
}

/// Takes an order's discount off the prices of its basket. Every unit keeps its place.
pub(super) fn share_discount(basket: Vec<Line<Purchase>>, discount: Money) -> Vec<Line<Purchase>> {
    if discount.0 == 0 {
        return basket;
    }
    let rung_up = Vec::from_iter(basket.iter().map(|line| (line.detail.price, line.places.len())));
    let SharedPrices { prices, split } = SharedPrices::of(&rung_up, discount);
    let mut purchases = Vec::new();
    let mut sell = |purchase: Purchase, price: Money, is_split_off| {
        let share = Share { each: purchase.price - price, is_split_off };
        purchases.push((purchase.count(), Purchase { price, share, ..purchase }));
    };
    for (index, (line, price)) in basket.into_iter().zip(prices).enumerate() {
        match split.filter(|(its_index, _)| *its_index == index) {
            Some((_, odd_pennies)) => {
                let dearer = line.places.lowest(odd_pennies);
                sell(line.part(&dearer).detail, price + Money(1), false);
                sell(line.part(&(&line.places - &dearer)).detail, price, true);
            }
            None => sell(line.detail, price, false),
        }
    }
    Line::basket(purchases)
}

/// Shares an amount among some places. Returns what each gets, the first few, and the odd penny that each of those gets too.
fn spread(amount: Money, places: &Units) -> (Money, Units, Money) {
    let each = amount.part(1, places.len());
    let odd_pennies = amount - each.times(places.len());
    (each, places.lowest(odd_pennies.0.unsigned_abs()), Money(odd_pennies.0.signum()))
}

impl Order {
    /// What each of its lines came to, ended places included, in their order.
    pub fn charges(&self) -> Vec<Charge> {
        let pricing = Pricing::of(self);
        self.lines.iter().map(|line| pricing.charge(line, line)).collect()
    }

    /// What refunding all that is valid would pay back.
    pub fn worth(&self) -> Money {
        let pricing = Pricing::of(self);
        self.valid_lines().map(|line| pricing.charge(line, &line.part(&line.valid_places())).total).sum()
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
    use crate::books::Terms;
    use crate::payments::Bill;
    use crate::{GateList, SaleName, TaxRate, Unlimited};

    fn order(basket: &[(i64, u64)]) -> Order {
        let sale: SaleName = "leeds/fri/bar/1".parse().unwrap();
        let purchase = |&(price, count)| {
            let unlimited = Some(Unlimited { scope: sale.site, item: "item".into(), count });
            let terms =
                Terms { price: Money(price), admits: None, days: Vec::new(), unlimited, is_listed: None };
            (count, terms.purchase(&mut std::iter::empty(), None))
        };
        let lines = Line::basket(basket.iter().map(purchase));
        Order::as_sold(sale.clone(), GateList::of(&sale), lines, &Bill::default())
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
        #[test]
        fn an_orders_discount_is_all_in_its_prices_and_shared_within_a_penny(
            basket in prop::collection::vec((-99_i64..999, 1_u64..9), 1..6), discount in 1_i64..999
        ) {
            let (mut order, rung_up) = (order(&basket), each_place(&order(&basket)));
            let total = order.worth() - Money(discount);
            prop_assume!(total.0 >= 0);
            order.lines = share_discount(order.lines, Money(discount));
            prop_assert_eq!(order.lines.iter().map(|line| line.detail.cost()).sum::<Money>(), total);
            prop_assert_eq!(order.worth(), total);
            let split_off = order.lines.iter().filter(|line| line.detail.share.is_split_off).count();
            prop_assert!(split_off <= 1 && order.lines.len() == basket.len() + split_off);
            let full: i64 = rung_up.iter().map(|place| place.detail.price.0.max(0)).sum();
            let sold = each_place(&order);
            prop_assert_eq!(sold.len(), rung_up.len());
            for (sold, rung_up) in sold.iter().zip(rung_up) {
                prop_assert_eq!((&sold.places, sold.detail.full_price()), (&rung_up.places, rung_up.detail.price));
                let (price, most) = (sold.detail.price.0, rung_up.detail.price.0.max(0));
                prop_assert!((0..=most).contains(&price) && (price * full - most * total.0).abs() <= full);
            }
        }

        #[test]
        fn the_tax_of_a_lines_places_adds_up_to_the_lines(
            basket in prop::collection::vec((-99_i64..999, 1_u64..9), 1..5), discount in 0_i64..99, percent in 0_u8..=100
        ) {
            let rate = TaxRate::from_percent(percent.into()).unwrap();
            let mut order = order(&basket);
            let discount = Money(discount).min(order.worth()).max(Money(0));
            order.lines = share_discount(order.lines, discount);
            order.lines.iter_mut().for_each(|line| line.detail.tax_rate = Some(rate));
            let pricing = Pricing::of(&order);
            for (line, whole) in order.lines.iter().zip(order.charges()) {
                let tax = |at| pricing.charge(line, &line.part(&(at..at + 1).into())).tax;
                prop_assert_eq!(line.places.iter().map(tax).sum::<Money>(), whole.tax);
                prop_assert_eq!(whole.tax, rate.tax_in(whole.total));
            }
        }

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
