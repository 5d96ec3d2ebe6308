//! A customer whose order needs the sites' slices waits for them for as long as that customer has time.

use std::time::Duration;

use seamline_core::rights::Refusal;
use seamline_device::Need;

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

/// That is longer than a server pursues a pending sale's claim.
#[cfg_attr(test, test)]
pub(crate) fn a_patient_customer_gets_all_that_is_free_although_a_site_is_very_slow() -> Verdict {
    let mut world = stage_with_silent_south(ms(5000))?;
    world.with_app(0, |app| {
        let all = Need::count(scope("root"), &app.oracle.sales.stock[0].item, STOCK);
        let basket = app.run.replica.reserve(app.now, &[all], ms(12_000)).expect("the till may sell");
        app.run.insistent = Some((basket, None));
        Ok(())
    })?;
    world.run_for(ms(12_500))?;
    let answer = world.handhelds[0].run.as_ref().and_then(|run| run.insistent?.1);
    Rule::NoLeak
        .require(answer == Some(Ok(())), || format!("all is free, and the customer got {answer:?}"))?;
    heal(&mut world)?;
    audit(&mut world, false)
}

#[test]
fn only_the_first_customer_waits_for_a_site_that_stays_silent() -> Verdict {
    let mut world = stage_with_silent_south(ms(60_000))?;
    assert_eq!(ask_for_all(&mut world, ms(3900))?, Some(Err(Refusal::NoneNow)));
    assert_eq!(ask_for_all(&mut world, ms(300))?, Some(Err(Refusal::NoneNow)));
    heal(&mut world)?;
    audit(&mut world, false)
}

/// A customer is served after this silence, with as much time.
#[test]
fn a_lone_hold_gets_all_that_is_free_although_a_site_is_slow() {
    let hold_all = |silence_ms| -> Verdict<_> {
        let mut world = stage_with_silent_south(ms(silence_ms))?;
        world.with_app(0, |app| {
            let all = Need::count(scope("root"), &app.oracle.sales.stock[0].item, STOCK);
            let basket = app.run.replica.hold(app.now, all, ms(4000)).expect("the till may hold");
            app.run.insistent = Some((basket, None));
            Ok(())
        })?;
        world.run_for(ms(4500))?;
        Ok(world.handhelds[0].run.as_ref().and_then(|run| run.insistent?.1))
    };
    assert_eq!(hold_all(300).unwrap(), Some(Ok(())), "a prompt site serves the hold");
    let answer = hold_all(2000).unwrap();
    assert!(answer == Some(Ok(())), "all is free, and the hold got {answer:?}");
}

/// The first customer begins a gathering, and has left when the second asks.
#[test]
fn a_customer_who_comes_late_to_a_gathering_gets_all_that_is_free() {
    let ask_after = |earlier_customers| -> Verdict<_> {
        let mut world = stage_with_silent_south(ms(1200))?;
        for _ in 0..earlier_customers {
            world.with_app(0, |app| {
                let all = Need::count(scope("root"), &app.oracle.sales.stock[0].item, STOCK);
                app.run.replica.reserve(app.now, &[all], ms(400)).expect("the till may sell");
                Ok(())
            })?;
        }
        world.run_for(ms(700))?;
        let answer = ask_for_all(&mut world, ms(4500))?;
        if answer != Some(Ok(())) {
            assert_eq!(ask_for_all(&mut world, ms(4500))?, Some(Ok(())), "nobody has taken any");
        }
        Ok(answer)
    };
    assert_eq!(ask_after(0).unwrap(), Some(Ok(())), "one who begins the gathering is served");
    let answer = ask_after(1).unwrap();
    assert!(answer == Some(Ok(())), "all is free, and the second customer got {answer:?}");
}

/// The first customer is refused, so the router has the item in its cache. The recall is over when the second asks.
#[test]
fn a_customer_who_comes_after_a_recall_has_ended_waits_for_a_slow_site() -> Verdict {
    let mut world = stage_with_silent_south(ms(2800))?;
    world.with_app(0, |app| {
        let all = Need::count(scope("root"), &app.oracle.sales.stock[0].item, STOCK);
        app.run.replica.reserve(app.now, &[all], ms(1900)).expect("the till may sell");
        Ok(())
    })?;
    world.run_for(ms(2200))?;
    assert_eq!(ask_for_all(&mut world, ms(4500))?, Some(Ok(())));
    heal(&mut world)?;
    audit(&mut world, false)
}
