//! A customer whose order needs the sites' slices waits for them for as long as that customer has time.

use std::time::Duration;

use seamline_core::rights::Refusal;

use super::{ids, ms, stage};
use crate::oracle::Stock;
use crate::plan::{Plan, scope};
use crate::steps::{audit, heal};
use crate::violation::{Rule, Verdict};
use crate::world::World;

const STOCK: u64 = 1000;

/// The south has a slice, and is out of reach for so long from now.
fn stage_with_silent_south(silence: Duration) -> Verdict<World> {
    let mut plan = Plan::calm(1);
    plan.stock = vec![Stock::new(0, scope("root"), false, STOCK)];
    let mut world = stage(plan, 0)?;
    world.links.divide(&ids(&[1, 2, 3]), &ids(&[4, 5, 6]), false, world.now + silence);
    Ok(world)
}

/// What a customer in the north has heard after so long. That customer waits for four seconds.
fn ask_for_all(world: &mut World, time: Duration) -> Verdict<Option<Result<(), Refusal>>> {
    world.with_app(0, |app| app.insist(0, STOCK))?;
    world.run_for(time)?;
    Ok(world.handhelds[0].run.as_ref().and_then(|run| run.insistent?.1))
}

/// A recall lasts for 1.5 s.
#[cfg_attr(test, test)]
pub(crate) fn a_lone_customer_gets_all_that_is_free_although_a_site_is_slow() -> Verdict {
    for silence_ms in [1600, 2000, 2400] {
        let mut world = stage_with_silent_south(ms(silence_ms))?;
        let answer = ask_for_all(&mut world, ms(4500))?;
        Rule::NoLeak.require(answer == Some(Ok(())), || {
            format!("all is free, a site is {silence_ms} ms late, and the customer got {answer:?}")
        })?;
        heal(&mut world)?;
        audit(&mut world, false)?;
    }
    Ok(())
}

#[test]
fn only_the_first_customer_waits_for_a_site_that_stays_silent() -> Verdict {
    let mut world = stage_with_silent_south(ms(60_000))?;
    assert_eq!(ask_for_all(&mut world, ms(3900))?, Some(Err(Refusal::NoneNow)));
    assert_eq!(ask_for_all(&mut world, ms(300))?, Some(Err(Refusal::NoneNow)));
    heal(&mut world)?;
    audit(&mut world, false)
}
