//! A crowd in the north hears "sold out" by a lease, while the south restocks the item. The oracle judges each refusal.

use std::time::Duration;

use seamline_core::ServerId;
use seamline_core::rights::Refusal;
use seamline_server::PeerMessage;

use super::restocks::{ask, sold_out};
use super::{catch_moment, ids, machine, ms, server_of, show};
use crate::plan::scope;
use crate::steps::{FOR_GOOD, audit, heal};
use crate::violation::{Rule, Verdict};
use crate::world::World;

const NORTH: [u16; 3] = [1, 2, 3];
const SOUTH: [u16; 3] = [4, 5, 6];
/// Less than a round trip between the regions.
const AT_ONCE: Duration = ms(60);

/// The till's customers come one after another, for so long.
fn crowd(world: &mut World, time: Duration) -> Verdict {
    let until = world.now + time;
    while world.now < until {
        world.with_app(0, |app| app.insist(0, 1))?;
        world.run_for(ms(5))?;
    }
    Ok(())
}

fn require_lease(world: &mut World) -> Verdict {
    crowd(world, ms(600))?;
    let asked_at = world.now;
    let (answer, waited) = (ask(world)?, world.now - asked_at);
    Rule::Progress.require(answer == Err(Refusal::SoldOut) && waited < AT_ONCE, || {
        format!("a crowd hears {answer:?} after {waited:?}")
    })
}

/// The item's seam is in the south.
fn leased() -> Verdict<World> {
    let mut world = sold_out(&SOUTH)?;
    require_lease(&mut world)?;
    Ok(world)
}

fn leader(world: &mut World) -> ServerId {
    show(world, ServerId(SOUTH[0])).leader(scope("root")).expect("the seam is at work")
}

fn set_rate(world: &mut World, servers: &[u16], permille: u32) {
    let now = world.now;
    ids(servers).into_iter().for_each(|server| machine(world, server).clock.set_rate(permille, now));
}

fn is_restocked(world: &mut World) -> bool {
    world.oracle.sales.stock[0].surely_gained() > 0
}

/// The crowd goes on asking until something is so, and a little longer.
fn ask_until(world: &mut World, what: &str, is_so: impl Fn(&mut World) -> bool) -> Verdict {
    let mut next_at = world.now;
    let mut verdict = Ok(());
    catch_moment(world, what, |world| {
        if next_at <= world.now {
            next_at = world.now + ms(20);
            verdict = world.with_app(0, |app| app.insist(0, 1));
        }
        verdict.is_err() || is_so(world)
    })?;
    verdict?;
    crowd(world, ms(100))
}

fn finish(mut world: World) -> Verdict {
    set_rate(&mut world, &[NORTH, SOUTH].concat(), 1000);
    heal(&mut world)?;
    audit(&mut world, false)
}

/// The north hears nothing more, and its clocks are as slow as the south's are fast. Those leap too.
fn lose_touch(world: &mut World) {
    world.links.divide(&ids(&SOUTH), &ids(&NORTH), false, FOR_GOOD);
    set_rate(world, &NORTH, 333);
    set_rate(world, &SOUTH, 3000);
}

#[cfg_attr(test, test)]
pub(crate) fn new_stock_waits_out_a_silent_lease_whatever_the_clocks_do() -> Verdict {
    let mut world = leased()?;
    lose_touch(&mut world);
    world.with_app(1, |app| app.replenish(0))?;
    crowd(&mut world, ms(60))?;
    ids(&SOUTH).into_iter().for_each(|server| machine(&mut world, server).clock.leap(ms(3_600_000)));
    ask_until(&mut world, "the item is restocked", is_restocked)?;
    finish(world)
}

#[cfg_attr(test, test)]
pub(crate) fn so_does_a_refund() -> Verdict {
    let mut world = leased()?;
    lose_touch(&mut world);
    world.with_app(1, |app| app.refund_sale(0))?;
    ask_until(&mut world, "the refund is booked", |world| {
        world.note_freed_units();
        world.oracle.sales.awaited_books().is_empty()
    })?;
    finish(world)
}

/// Alone it would take two and a half seconds to wait a lease out.
#[test]
fn new_stock_waits_only_for_a_round_trip_to_a_holder_that_answers() -> Verdict {
    let mut world = leased()?;
    let asked_at = world.now;
    world.with_app(1, |app| app.replenish(0))?;
    catch_moment(&mut world, "the item is restocked", is_restocked)?;
    assert!((ms(80)..ms(250)).contains(&(world.now - asked_at)), "{:?}", world.now - asked_at);
    ask_until(&mut world, "the new unit is sold", |world| world.oracle.sales.made.len() == 2)?;
    require_lease(&mut world)?;
    finish(world)
}

#[test]
fn a_router_that_was_paused_has_no_lease() -> Verdict {
    let mut world = leased()?;
    let (router, until) = (server_of(&world, 0).expect("the till is online"), world.now + ms(3000));
    world.handhelds[0].confined_to = Some(router);
    machine(&mut world, router).paused_until = until;
    world.links.divide(&ids(&SOUTH), &ids(&NORTH), false, FOR_GOOD);
    world.with_app(1, |app| app.replenish(0))?;
    ask_until(&mut world, "the item is restocked", is_restocked)?;
    ask_until(&mut world, "the router goes on", |world| until < world.now)?;
    world.handhelds[0].confined_to = None;
    finish(world)
}

/// The north's clocks are slow enough for a lease to outlast an election.
fn restock_under_a_new_leader(mut world: World) -> Verdict {
    let old = leader(&mut world);
    world.links.divide(&ids(&SOUTH), &ids(&NORTH), false, FOR_GOOD);
    set_rate(&mut world, &NORTH, 112);
    world.cut_server_power(old, FOR_GOOD);
    world.with_app(1, |app| app.replenish(0))?;
    ask_until(&mut world, "the item is restocked", is_restocked)?;
    finish(world)
}

#[cfg_attr(test, test)]
pub(crate) fn a_new_leader_waits_out_the_leases_of_the_last() -> Verdict {
    restock_under_a_new_leader(leased()?)
}

/// The leader's disk is slow, so its checks pass while its decisions reach nobody.
#[cfg_attr(test, test)]
pub(crate) fn no_lease_is_given_that_the_next_leader_could_miss() -> Verdict {
    let mut world = sold_out(&SOUTH)?;
    assert_eq!(ask(&mut world)?, Err(Refusal::SoldOut));
    let old = leader(&mut world);
    machine(&mut world, old).seam_sync_delay = ms(2000);
    crowd(&mut world, ms(300))?;
    machine(&mut world, old).seam_sync_delay = Duration::ZERO;
    restock_under_a_new_leader(world)
}

/// Of all that the leader sends, the router first gets only the order to let go, and then only a lease from before that.
#[cfg_attr(test, test)]
pub(crate) fn a_lease_that_comes_after_its_end_is_worth_nothing() -> Verdict {
    let mut world = leased()?;
    let (leader, router) = (leader(&mut world), server_of(&world, 0).expect("the till is online"));
    let others = ids(&SOUTH).into_iter().filter(|&server| server != leader).collect::<Vec<_>>();
    world.links.divide(&others, &ids(&NORTH), true, FOR_GOOD);
    world.links.hold(leader, router);
    crowd(&mut world, ms(60))?;
    set_rate(&mut world, &NORTH, 333);
    let has = |message: &PeerMessage, word| format!("{message:?}").contains(word);
    let take = |world: &mut World, word| {
        let held = world.links.take_held(leader, router);
        world.links.hold(leader, router);
        Vec::from_iter(held.into_iter().filter(|message| has(message, word)))
    };
    let leases = take(&mut world, "Checked");
    assert!(!leases.is_empty(), "a lease is on its way");
    world.with_app(1, |app| app.replenish(0))?;
    catch_moment(&mut world, "the item is restocked", |world| {
        take(world, "EndLeases").into_iter().for_each(|ending| world.deliver_to_peer(leader, router, ending));
        is_restocked(world)
    })?;
    leases.into_iter().for_each(|lease| world.deliver_to_peer(leader, router, lease));
    crowd(&mut world, ms(100))?;
    world.links.take_held(leader, router);
    finish(world)
}

/// A unit is added ten times a second. Three customers in four are far from the seam.
#[test]
fn a_far_crowd_wins_its_share_of_the_units_that_come_free() -> Verdict {
    let mut world = leased()?;
    for step in 0..800 {
        world.with_app(usize::from(step % 4 == 0), |app| app.insist(0, 1))?;
        if step % 20 == 19 {
            world.with_app(1, |app| app.replenish(0))?;
        }
        world.run_for(ms(5))?;
    }
    let sales = &world.oracle.sales.made;
    let far = sales.iter().filter(|sale| sale.dot.writer == sales[0].dot.writer).count();
    assert!(sales.len() > 35 && (24..=34).contains(&far), "{far} of {}", sales.len());
    finish(world)
}

/// The till is a web shop, which refuses its crowd by itself. Its clock then runs at this rate.
fn sublet(permille: u32) -> Verdict<World> {
    let mut world = sold_out(&SOUTH)?;
    world.handhelds[0].run.iter_mut().for_each(|run| run.replica.expect_crowds());
    crowd(&mut world, ms(800))?;
    let answer = world.with_app(0, |app| {
        app.insist(0, 1)?;
        Ok(app.run.insistent.and_then(|(basket, _)| app.run.replica.decision(basket)))
    })?;
    let is_refused = answer.is_some_and(|it| it.is_err_and(|refused| refused.reason == Refusal::SoldOut));
    Rule::Progress.require(is_refused, || format!("a web shop says {answer:?} by itself"))?;
    world.handhelds[0].machine.clock.set_rate(permille, world.now);
    Ok(world)
}

fn finish_sublet(mut world: World) -> Verdict {
    world.handhelds[0].confined_to = None;
    world.handhelds[0].machine.clock.set_rate(1000, world.now);
    finish(world)
}

/// Its clock all but stands still, so only its router's word ends the lease.
#[cfg_attr(test, test)]
pub(crate) fn a_web_shop_lets_go_before_new_stock_is_answered() -> Verdict {
    let mut world = sublet(10)?;
    world.with_app(1, |app| app.replenish(0))?;
    ask_until(&mut world, "the item is restocked", is_restocked)?;
    finish_sublet(world)
}

/// No word comes, and it has yet to give its router up.
#[cfg_attr(test, test)]
pub(crate) fn a_web_shops_lease_ends_by_itself_while_its_router_is_paused() -> Verdict {
    let mut world = sublet(150)?;
    let (router, until) = (server_of(&world, 0).expect("the till is online"), world.now + ms(4000));
    world.handhelds[0].confined_to = Some(router);
    machine(&mut world, router).paused_until = until;
    world.with_app(1, |app| app.replenish(0))?;
    ask_until(&mut world, "the item is restocked", is_restocked)?;
    ask_until(&mut world, "the router goes on", |world| until < world.now)?;
    finish_sublet(world)
}

/// The shop hears nothing more, and its clock is so slow that its lease lasts for about a second.
fn restock_beside_a_deaf_shop(restarts_router: bool) -> Verdict {
    let mut world = sublet(100)?;
    let router = server_of(&world, 0).expect("the till is online");
    world.deafen(0);
    if restarts_router {
        world.stop_server(router, ms(20));
    }
    world.with_app(1, |app| app.replenish(0))?;
    ask_until(&mut world, "the item is restocked", is_restocked)?;
    finish_sublet(world)
}

#[cfg_attr(test, test)]
pub(crate) fn a_router_waits_out_a_web_shop_that_does_not_answer() -> Verdict {
    restock_beside_a_deaf_shop(false)
}

#[cfg_attr(test, test)]
pub(crate) fn a_router_waits_out_the_web_shops_of_its_last_start() -> Verdict {
    restock_beside_a_deaf_shop(true)
}
