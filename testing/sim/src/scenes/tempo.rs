//! What waits for a lane's beat, and what does not.

use std::time::Duration;

use seamline_core::rights::Refusal;
use seamline_core::{ServerId, ServerInfo};

use super::{ids, ms, stage, trade};
use crate::oracle::Stock;
use crate::plan::{Plan, STOCK_SCOPES, scope};
use crate::steps::{FOR_GOOD, heal};
use crate::violation::Verdict;
use crate::world::World;

/// The items: seats of `north`, where the till is, and seats that the other region keeps.
const NEAR: usize = 0;
const FAR: usize = 1;
const TILL: usize = 0;

fn two_regions() -> Plan {
    let (mut plan, keeper) = (Plan::calm(40), scope(STOCK_SCOPES[0]));
    plan.topology.scopes.insert(keeper, ids(&[4, 5, 6]));
    plan.topology.stock_scopes.insert(keeper);
    plan.stock =
        vec![Stock::new(NEAR, scope("north"), true, 100), Stock::new(FAR, plan.topology.root, true, 100)];
    plan
}

/// Has customers ask for an item, one after another, while all devices write. Returns their answers and waits.
fn queue_for(
    world: &mut World,
    item: usize,
    seconds: usize,
) -> Verdict<Vec<(Result<(), Refusal>, Duration)>> {
    let (mut answers, mut asked_at) = (Vec::new(), world.now);
    world.with_app(TILL, |app| app.insist(item, 1))?;
    trade(world, seconds, |world| {
        if let Some(answer) = world.handhelds[TILL].run.as_ref().and_then(|run| run.insistent?.1) {
            answers.push((answer, world.now - asked_at));
            asked_at = world.now;
            world.with_app(TILL, |app| app.insist(item, 1))?;
        }
        Ok(())
    })?;
    Ok(answers)
}

/// Rounded up to 10 ms.
fn median_wait_for_grant(world: &mut World, item: usize) -> Verdict<Duration> {
    let mut answers = queue_for(world, item, 2)?;
    assert!(answers.iter().all(|(answer, _)| answer.is_ok()), "{answers:?}");
    answers.sort_by_key(|&(_, wait)| wait);
    Ok(answers[answers.len() / 2].1)
}

fn most_batches_sealed(world: &World) -> u64 {
    let counts =
        world.hosts.values().filter_map(|host| Some(host.status(world.now)?.counters.sealed_batches));
    counts.max().expect("some server runs")
}

#[test]
fn a_claim_waits_for_no_beat() -> Verdict {
    let waits = |beat| {
        let mut plan = two_regions();
        plan.tuning.seal_interval = beat;
        let mut world = stage(plan, 0)?;
        Ok([median_wait_for_grant(&mut world, NEAR)?, median_wait_for_grant(&mut world, FAR)?])
    };
    for (with_short_beat, with_long_beat) in waits(ms(1))?.into_iter().zip(waits(ms(250))?) {
        assert!(
            with_long_beat <= with_short_beat + ms(10),
            "{with_long_beat:?}, against {with_short_beat:?}"
        );
    }
    Ok(())
}

/// With eighteen servers, batches go to other regions in bundles.
///
/// One run's median is of a dozen waits, in steps of 10 ms, and moves by a step with the draws. So this takes the mean of several.
#[test]
fn a_far_grant_waits_for_no_bundle() -> Verdict {
    const SEEDS: u32 = 16;
    let wait_in = |servers: u16, seed: u32| {
        let mut plan = two_regions();
        plan.tuning.seal_interval = ms(100);
        for id in 7..=servers {
            let info = ServerInfo { address: format!("server-{id}"), region: "elsewhere".into() };
            plan.topology.servers.insert(ServerId(id), info);
        }
        median_wait_for_grant(&mut stage(plan, seed.into())?, FAR)
    };
    let wait =
        |servers| (0..SEEDS).map(|seed| Ok(wait_in(servers, seed)? / SEEDS)).sum::<Verdict<Duration>>();
    let (unbundled, bundled) = (wait(6)?, wait(18)?);
    assert!(bundled <= unbundled + ms(10), "{bundled:?}, against {unbundled:?}");
    Ok(())
}

#[test]
fn uploads_still_share_a_batch_for_each_beat() -> Verdict {
    let mut plan = two_regions();
    plan.tuning.seal_interval = ms(100);
    let mut world = stage(plan, 0)?;
    let before = most_batches_sealed(&world);
    trade(&mut world, 10, |_| Ok(()))?;
    let batches = most_batches_sealed(&world) - before;
    assert!(batches <= 120, "{batches} batches in 100 beats");
    Ok(())
}

#[test]
fn a_customer_hears_at_once_that_a_seam_is_out_of_reach() -> Verdict {
    let mut world = stage(two_regions(), 0)?;
    world.links.divide(&ids(&[1, 2, 3]), &ids(&[4, 5, 6]), false, FOR_GOOD);
    world.run_for(ms(2000))?;
    let answers = queue_for(&mut world, FAR, 5)?;
    let is_prompt = |&(answer, wait): &(_, Duration)| answer == Err(Refusal::Unavailable) && wait <= ms(100);
    assert!(!answers.is_empty() && answers.iter().all(is_prompt), "{answers:?}");
    median_wait_for_grant(&mut world, NEAR)?;
    heal(&mut world)?;
    median_wait_for_grant(&mut world, FAR).map(drop)
}

#[test]
fn a_seam_of_which_one_voter_is_heard_is_out_of_reach_unless_that_one_leads() -> Verdict {
    let mut granted = 0;
    for (heard, unheard) in [(4, [5, 6]), (5, [4, 6]), (6, [4, 5])] {
        let mut world = stage(two_regions(), 0)?;
        median_wait_for_grant(&mut world, FAR)?;
        world.links.divide(&ids(&[1, 2, 3]), &ids(&unheard), false, FOR_GOOD);
        world.run_for(ms(3000))?;
        let answers = queue_for(&mut world, FAR, 5)?;
        let is_prompt = |&(answer, wait): &(Result<(), Refusal>, _)| answer.is_ok() || wait <= ms(100);
        assert!(!answers.is_empty() && answers.iter().all(is_prompt), "{heard}: {answers:?}");
        granted += usize::from(answers.iter().all(|(answer, _)| answer.is_ok()));
        heal(&mut world)?;
        median_wait_for_grant(&mut world, FAR)?;
    }
    assert_eq!(granted, 1);
    Ok(())
}
