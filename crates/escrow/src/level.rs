//! The sharing rule: everybody should run out at the same time.
//!
//! A *parent* is a seam with units of an item, and its *children* are the tills or the sites that it hands them on to.
//! The parent keeps a reserve for customers whose own till or site has none. It finds the one [`Level`] at which its
//! children's *targets* use up the rest. It tops up the children that are well under their targets. It trims those
//! that are over only when its reserve runs short, and only down to their targets.
//!
//! This is arithmetic on counts, and nothing in it can oversell. `journal/decisions/levels.md` has the measurements.

use std::cmp::Reverse;

use seamline_core::rights::{Demand, Level};

/// The search for a level runs between these, in milliseconds, and ends within 0.2% of it.
const LEVEL_MS_MIN: f64 = 1.0;
const LEVEL_MS_MAX: f64 = 1e11;
const SEARCH_STEPS: usize = 14;
/// Every reserve has this many units besides those for its rate, since customers come at random.
const RESERVE_UNITS_MIN: f64 = 2.0;
/// A site wants so many seconds of sales besides what its tills want, for the customers of those that have none.
const SITE_AHEAD_S: f64 = 10.0;

/// How much a parent keeps back: a part of its stock, but no less than it sells while more comes back.
#[derive(Debug, Clone, Copy)]
pub(super) struct Reserve {
    divisor: u64,
    refill_s: f64,
    /// Those sales count for no more than this share of the stock.
    refill_share_max: f64,
}

/// A seam that shares an item out.
#[derive(Debug, Clone, Copy)]
pub(super) struct Parent {
    pub free: u64,
    /// The units that it must give up, and so cannot share.
    pub owed: u64,
    /// How fast it and its children sell, all together.
    pub units_per_s: f64,
    pub reserve: Reserve,
    /// Whether it may trim for its own sake, and not only to pay what it owes.
    pub may_trim: bool,
}

/// A till or a site, as its parent knows it.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Child {
    pub demand: Demand,
    pub stock: u64,
    /// Whether it has asked for more.
    pub is_asking: bool,
    /// The part of its stock that it has been asked to return.
    pub returning: u64,
}

/// What to do for one child.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Move {
    Leave,
    Give(u64),
    TrimTo(u64),
}

/// What a parent is to do.
#[derive(Debug)]
pub(super) struct Plan {
    pub level: Level,
    /// How many of the units that it owes it can give up now.
    pub repaid: u64,
    /// For each child, in order.
    pub moves: Vec<Move>,
}

impl Reserve {
    /// A till's demand is lumpy, and a trim takes it two trips within the region.
    pub const OVER_TILLS: Self = Self { divisor: 5, refill_s: 0.5, refill_share_max: 1.0 };
    /// A site has a reserve of its own, but may be across the backbone. So this one shrinks with an item's last seconds, or all
    /// of it would be sold from afar.
    pub const OVER_SITES: Self = Self { divisor: 10, refill_s: 1.0, refill_share_max: 0.2 };

    fn units(self, stock: u64, units_per_s: f64) -> u64 {
        let for_refill = (units_per_s * self.refill_s).min(stock as f64 * self.refill_share_max);
        let for_customers = (for_refill + RESERVE_UNITS_MIN) as u64;
        (stock / self.divisor).max(for_customers).min(stock)
    }
}

/// How many units a child should have: its mean sales over the level, and one standard deviation of them.
pub(super) fn target(demand: Demand, level: Level) -> u64 {
    match level {
        Level::Plenty => demand.want,
        Level::Milliseconds(level_ms) => {
            let mean = demand.units_per_s() * level_ms as f64 / 1000.0;
            demand.want.min((mean + mean.sqrt() + 0.5) as u64)
        }
    }
}

/// A site's demand, from that of its tills and customers: it wants half as much again, for its reserve and so that it
/// need not ask at once.
pub(super) fn of_site(demand: Demand) -> Demand {
    if demand == Demand::default() {
        return demand;
    }
    let want = demand.want as f64 + demand.units_per_s() * SITE_AHEAD_S + 2.0 * RESERVE_UNITS_MIN;
    Demand { want: (want * 1.5) as u64, ..demand }
}

/// Whether so much stock is far enough under a target to be worth a top-up, each of which costs a decision.
pub(super) fn is_low(stock: u64, target: u64) -> bool {
    stock < target && target - stock >= target.div_ceil(4)
}

/// Whether so much stock meets all of a demand, and leaves the reserve of a parent of sites.
pub(super) fn is_plenty(stock: u64, demand: Demand) -> bool {
    demand.want <= stock - Reserve::OVER_SITES.units(stock, demand.units_per_s())
}

/// A parent's free units and all that its children have.
pub(super) fn total_stock(free: u64, children: &[Child]) -> u64 {
    children.iter().map(|child| child.stock).fold(free, u64::saturating_add)
}

/// Shares a parent's stock among its children.
pub(super) fn share(parent: Parent, children: &[Child]) -> Plan {
    let stock = total_stock(parent.free, children).saturating_sub(parent.owed);
    let reserve = parent.reserve.units(stock, parent.units_per_s);
    let level = find_level(children, stock - reserve);
    let targets: Vec<u64> = children.iter().map(|child| target(child.demand, level)).collect();

    // Nothing that can wait takes the reserve below half.
    let spare = parent.free.saturating_sub(reserve.div_ceil(2));
    let repaid = parent.owed.min(spare);
    let mut moves = vec![Move::Leave; children.len()];
    let lacking = top_up(children, &targets, spare - repaid, &mut moves);

    let coming = children.iter().map(|child| child.returning).fold(parent.free, u64::saturating_add);
    let shortfall = reserve.saturating_add(lacking).saturating_add(parent.owed).saturating_sub(coming);
    if shortfall > reserve / 2 && (parent.may_trim || parent.owed > 0) {
        trim(children, &targets, shortfall, &mut moves);
    }
    Plan { level, repaid, moves }
}

/// The highest level at which the children's targets fit into so many units.
fn find_level(children: &[Child], budget: u64) -> Level {
    let fits = |level| {
        children.iter().map(|child| target(child.demand, level)).fold(0, u64::saturating_add) <= budget
    };
    if fits(Level::Plenty) {
        return Level::Plenty;
    }
    if budget == 0 || !fits(Level::Milliseconds(LEVEL_MS_MIN as u64)) {
        return Level::Milliseconds(0);
    }
    let (mut low, mut high) = (LEVEL_MS_MIN, LEVEL_MS_MAX);
    for _ in 0..SEARCH_STEPS {
        let middle = (low * high).sqrt();
        if fits(Level::Milliseconds(middle as u64)) { low = middle } else { high = middle }
    }
    Level::Milliseconds(low as u64)
}

/// Gives `spare` units to the children that ask and are low, the emptiest first. Returns how many they lacked in all.
fn top_up(children: &[Child], targets: &[u64], mut spare: u64, moves: &mut [Move]) -> u64 {
    // With plenty, a child that asks knows best when it is low.
    let is_due = |(child, &target): (&Child, &u64)| {
        let can_have_all = target == child.demand.want && child.stock < target;
        child.is_asking && child.returning == 0 && (can_have_all || is_low(child.stock, target))
    };
    let mut due: Vec<usize> =
        (0..children.len()).filter(|&at| is_due((&children[at], &targets[at]))).collect();
    due.sort_by_key(|&at| u128::from(children[at].stock) * 1024 / u128::from(targets[at]));
    let mut lacking = 0u64;
    for at in due {
        let lack = targets[at] - children[at].stock;
        lacking = lacking.saturating_add(lack);
        // Less than half is not worth a loan, since the child would ask again at once.
        if spare >= lack.div_ceil(2) {
            moves[at] = Move::Give(lack.min(spare));
            spare -= lack.min(spare);
        }
    }
    lacking
}

/// Trims the children that are furthest over their targets, until that should bring back `shortfall` units.
fn trim(children: &[Child], targets: &[u64], mut shortfall: u64, moves: &mut [Move]) {
    let excess = |at: usize| children[at].stock.saturating_sub(targets[at]);
    let mut over: Vec<usize> =
        (0..children.len()).filter(|&at| children[at].returning == 0 && excess(at) > 0).collect();
    over.sort_by_key(|&at| Reverse(excess(at)));
    for at in over {
        if shortfall == 0 {
            break;
        }
        moves[at] = Move::TrimTo(targets[at]);
        shortfall = shortfall.saturating_sub(excess(at));
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn parent(free: u64) -> Parent {
        Parent { free, owed: 0, units_per_s: 0.0, reserve: Reserve::OVER_TILLS, may_trim: true }
    }

    fn asking(units_per_hour: u64, want: u64, stock: u64) -> Child {
        Child { demand: Demand { units_per_hour, want }, stock, is_asking: true, returning: 0 }
    }

    #[test]
    fn with_plenty_each_gets_what_it_wants() {
        let plan = share(parent(1000), &[asking(60, 100, 90), asking(600, 300, 0)]);
        assert_eq!(plan.level, Level::Plenty);
        assert_eq!(plan.moves, [Move::Give(10), Move::Give(300)]);
    }

    #[test]
    fn scarce_units_go_by_the_rate_of_sale_and_not_by_who_wants_most() {
        let plan = share(parent(1000), &[asking(100, 9000, 0), asking(300, 1000, 0)]);
        assert_eq!(plan.moves, [Move::Give(204), Move::Give(595)]);
    }

    #[test]
    fn a_child_keeps_its_excess_until_the_reserve_is_short_and_then_loses_only_that() {
        let first = Child { is_asking: false, ..asking(100, 800, 800) };
        assert_eq!(share(parent(120), &[first]).moves, [Move::Leave]);
        let plan = share(parent(200), &[first, asking(100, 800, 0)]);
        assert_eq!(plan.moves, [Move::TrimTo(400), Move::Leave]);
        let returning = Child { returning: 400, ..first };
        assert_eq!(share(parent(200), &[returning, asking(100, 800, 0)]).moves, [Move::Leave; 2]);
    }

    fn any_count() -> impl Strategy<Value = u64> {
        prop_oneof![4 => 0..20u64, 4 => 0..5000u64, 1 => any::<u64>()]
    }

    proptest! {
        #[test]
        fn no_plan_gives_more_than_is_free_or_wanted(
            (free, owed) in (any_count(), any_count()),
            children in prop::collection::vec((any_count(), any_count(), any_count()), 0..8),
        ) {
            let children: Vec<_> = children.into_iter().map(|(rate, want, stock)| asking(rate, want, stock)).collect();
            let plan = share(Parent { owed, ..parent(free) }, &children);
            let mut given = u128::from(plan.repaid);
            for (child, step) in children.iter().zip(plan.moves) {
                match step {
                    Move::Give(count) => {
                        prop_assert!(count > 0 && child.stock + count <= child.demand.want);
                        given += u128::from(count);
                    }
                    Move::TrimTo(keep) => prop_assert!(keep < child.stock),
                    Move::Leave => {}
                }
            }
            prop_assert!(given <= u128::from(free) && plan.repaid <= owed);
        }
    }
}
