//! One of the tour's items runs out at many sites at once. Its units must stay near their buyers, and none may lie unsold.

use std::collections::BTreeSet;

use seamline_core::rights::{Refusal, Shortage};
use seamline_core::{ServerId, ServerInfo};
use seamline_device::{Expect, Forecast};

use super::{ms, stage};
use crate::dice::Dice;
use crate::oracle::{Stock, is_of_slice};
use crate::plan::{Plan, STOCK_SCOPES, scope};
use crate::steps::{audit, heal};
use crate::violation::Verdict;
use crate::world::World;

/// Sites are dealt to the regions in turn, and tills to the sites. The first region keeps the item.
#[derive(Debug, Clone, Copy)]
struct Fleet {
    regions: usize,
    sites: usize,
    tills: usize,
    customers_per_s: u64,
    /// How long the stock lasts, and how long trade does.
    stock_s: u64,
    trade_s: u64,
    /// Each refund comes within five seconds of its sale.
    refund_percent: u32,
}

/// What became of the customers.
#[derive(Debug, Default)]
struct Takings {
    sales: usize,
    /// Those that claimed from across the backbone.
    far_sales: usize,
    refunds: usize,
    /// When a customer was first turned away, in milliseconds, and how many units were unsold then.
    first_refusal: Option<(u64, u64)>,
}

struct Till {
    /// The customers that it has in a million milliseconds.
    rate: u64,
    has_dropped_item: bool,
}

fn plan(fleet: Fleet) -> Plan {
    let mut plan = Plan::calm(0);
    let hosts = |region: usize| Vec::from_iter((1..=3).map(|place| ServerId((3 * region + place) as u16)));
    let info = |id: ServerId, region| ServerInfo {
        address: format!("server-{}", id.0),
        region: format!("region-{region}"),
    };
    let servers = (0..fleet.regions).flat_map(|region| hosts(region).into_iter().map(move |id| (id, region)));
    plan.topology.servers = servers.map(|(id, region)| (id, info(id, region))).collect();
    let site = |number: usize| scope(&format!("site-{number}"));
    plan.topology.scopes =
        (0..fleet.sites).map(|number| (site(number), hosts(number % fleet.regions))).collect();
    plan.topology.scopes.insert(plan.topology.root, [1, 4, 7].map(ServerId).to_vec());
    plan.topology.scopes.insert(scope(STOCK_SCOPES[0]), hosts(0));
    plan.topology.stock_scopes.insert(scope(STOCK_SCOPES[0]));
    plan.homes = (0..fleet.tills).map(|till| site(till % fleet.sites)).collect();
    plan.stock = vec![Stock::new(0, plan.topology.root, false, fleet.customers_per_s * fleet.stock_s)];
    plan.sync_time = ms(3);
    plan
}

/// Sites and tills differ in size, and each till prepares for three minutes of its own trade.
fn open(fleet: Fleet, seed: u64, dice: &mut Dice) -> Verdict<(World, Vec<Till>)> {
    let mut world = stage(plan(fleet), seed)?;
    let weight = |till| dice.within(100..=200) as f64 / ((1 + till % fleet.sites) as f64).powf(0.4);
    let weights = Vec::from_iter((0..fleet.tills).map(weight));
    let mut tills = Vec::new();
    for (till, weight) in weights.iter().enumerate() {
        let units_per_s = fleet.customers_per_s as f64 * weight / weights.iter().sum::<f64>();
        let Stock { scope, item, .. } = world.plan.stock[0].clone();
        let expect = Expect::Rate { units_per_hour: units_per_s * 3600.0, hours: 0.05 };
        world.with_app(till, |app| {
            let outcome = app.run.replica.prepare(&[Forecast { scope, item, expect }]);
            app.tolerate(outcome)
        })?;
        tills.push(Till { rate: (units_per_s * 1000.0) as u64, has_dropped_item: false });
    }
    world.run_for(ms(3000))?;
    Ok((world, tills))
}

/// Lets a millisecond's customers come, and says whether a till has turned any away. It takes the item off its shelf while
/// that is short, and drops it once it is sold out.
fn serve(world: &mut World, tills: &mut [Till], dice: &mut Dice) -> Verdict<bool> {
    let Stock { scope, item, .. } = world.plan.stock[0].clone();
    let (shortage, mut has_refused) = (Shortage { scope, item, seat: None }, false);
    for (number, till) in tills.iter_mut().enumerate() {
        let run = world.handhelds[number].run.as_ref().expect("the app is running");
        let refusal = run.insistent.and_then(|(_, answer)| answer?.err());
        has_refused |= refusal.is_some();
        till.has_dropped_item |= refusal == Some(Refusal::SoldOut);
        if dice.within(0..1_000_000) < till.rate && !till.has_dropped_item && !run.replica.is_short(&shortage)
        {
            world.with_app(number, |app| app.insist(0, 1))?;
        }
    }
    Ok(has_refused)
}

fn trade(fleet: Fleet, seed: u64) -> Verdict<Takings> {
    let mut dice = Dice::new(seed);
    let (mut world, mut tills) = open(fleet, seed, &mut dice)?;
    let (mut takings, mut refunds) = (Takings::default(), BTreeSet::new());
    for step in 0..fleet.trade_s * 1000 {
        if serve(&mut world, &mut tills, &mut dice)? {
            let unsold = world.plan.stock[0].created + takings.refunds as u64 - takings.sales as u64;
            takings.first_refusal.get_or_insert((step, unsold));
        }
        for (index, sale) in world.oracle.sales.made.iter().enumerate().skip(takings.sales) {
            let is_seller = |till: &usize| world.handhelds[*till].memory.writers.contains(&sale.dot.writer);
            let seller = (0..fleet.tills).find(is_seller).expect("a till has made it");
            let is_far =
                !is_of_slice(&sale.spends[0].grant) && !(seller % fleet.sites).is_multiple_of(fleet.regions);
            takings.sales += 1;
            takings.far_sales += usize::from(is_far);
            if dice.percent(fleet.refund_percent) {
                refunds.insert((step + dice.scale(10..=5000), seller, index));
            }
        }
        while let Some((_, seller, index)) = refunds.first().copied().filter(|(at, ..)| *at <= step) {
            refunds.pop_first();
            world.with_app(seller, |app| app.refund_sale(index))?;
            takings.refunds += 1;
        }
        world.run_for(ms(1))?;
    }
    heal(&mut world)?;
    audit(&mut world, false).map(|()| takings)
}

/// Two customers in three are far from the keeper. The units that are unsold at the first refusal are on their way to customers.
#[test]
fn a_best_seller_is_sold_near_its_buyers_to_the_end() -> Verdict {
    let fleet = Fleet {
        regions: 3,
        sites: 9,
        tills: 45,
        customers_per_s: 300,
        stock_s: 5,
        trade_s: 7,
        refund_percent: 5,
    };
    for seed in 0..2 {
        let takings = trade(fleet, seed)?;
        let (_, unsold) = takings.first_refusal.expect("the item runs out");
        assert!(takings.far_sales < 100 && unsold < 60, "{takings:?}");
    }
    Ok(())
}
