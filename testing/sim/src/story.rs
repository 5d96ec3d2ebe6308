//! The phases of one run. Safety is checked all the time; each phase adds what must have been achieved by its end.
//!
//! 1. **Founding.** The cluster starts, and the items are created.
//! 2. **Turmoil.** Traffic and faults, and in some runs changes to the cluster, which must then come to an end.
//! 3. **Standoff**, in some runs. All but two or so servers fail and stay down, and work must go on.
//! 4. **Healing.** Faults and traffic end. Everything must arrive everywhere by itself, and then all must go quiet.
//!    Every till with a forecast for a plentiful item must then have some of it, or soon get some.
//! 5. **Famine**, in some runs. Every machine is starved of CPU and has a slow disk. Work must go on, and then heal.
//! 6. **Closing.** The quiet cluster must still answer reads, and take back every unsold right.
//! 7. **Selling off.** No till may have a free unit greyed out. One customer must be able to buy all that is free,
//!    wherever it is, and the next is told the truth.
//! 8. **[Disaster](crate::disaster)**, in some runs. The cluster is backed up, destroyed and restored.
//! 9. **[Relapse](crate::relapse)**, in some others. A till sells the same units twice, which must raise an alarm.
//! 10. **[Stranding](crate::stranding)**, in yet others. An offline till's units are refunded or released.
//!
//! The books are [audited](audit) after healing, closing and selling off.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use seamline_core::rights::{Refusal, Shortage};
use seamline_core::{Scope, ServerId, Units};

use crate::coverage::Coverage;
use crate::dice::Dice;
use crate::disaster::disaster;
use crate::oracle::{Rows, seat_label};
use crate::relapse::relapse;
use crate::steps::{
    CHECK_INTERVAL, FOR_GOOD, RECOVERY_TIME_MAX, SPREAD_TIME_MAX, STANDOFF_SETTLING_TIME, audit,
    come_to_rest, finish_changes, heal, require_spreading, unfit_server, unrest, wait,
};
use crate::theme::Theme;
use crate::violation::{Rule, Verdict, Violation};
use crate::workload::Action;
use crate::world::{DEVICE_NAMED, HOSTS_DIFFERED, World};
use crate::{
    abandonment, afterlife, box_office, churn, darkness, forgery, ousting, parting, revival, rot, stranding,
    swindle, thinning, usurping,
};

/// For a router to notice a lost update, ask afresh, and wake its whole waitlist.
const OFFER_TIME: Duration = Duration::from_secs(4);
/// So many free units are more than all of a run's tills could want.
const PLENTY_UNITS: u64 = 200;
/// For a till that has long been refused to ask twice more.
const STOCKING_TIME_MAX: Duration = Duration::from_secs(70);
/// How long starved machines may take over a sale, and how long traffic lasts before that is asked of them.
const FAMINE_TIME_MAX: Duration = Duration::from_secs(180);
const FAMINE_TRAFFIC_TIME: Duration = Duration::from_secs(3);
const FAIR_WEATHER_TIME: Duration = Duration::from_secs(3);

/// How a run went.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Outcome {
    /// Its seed.
    pub seed: u64,
    /// The first rule that it broke, if any.
    pub violation: Option<Violation>,
    /// The simulated time at which it ended.
    pub ended_at: Duration,
    /// A hash of the time of every event and of every byte sent. Two runs of one seed have the same.
    pub trace_hash: u64,
    /// What happened in it.
    pub coverage: Coverage,
}

/// Runs one seed.
pub fn run(seed: u64) -> Outcome {
    let mut dice = Dice::new(seed);
    let plan = Theme::of(seed).draw_plan(&mut dice.fork());
    tracing::warn!(?plan);
    let mut world = World::new(plan, dice);
    let verdict = survive(|| tell(&mut world));
    let (ended_at, trace_hash) = (world.now, world.trace_hash());
    Outcome { seed, violation: verdict.err(), ended_at, trace_hash, coverage: world.coverage }
}

/// Turns a panic into a violation.
pub(crate) fn survive(story: impl FnOnce() -> Verdict) -> Verdict {
    catch_unwind(AssertUnwindSafe(story)).unwrap_or_else(|panic| {
        let message = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref().copied());
        Err(Rule::Soundness.broken(format!("panic: {}", message.unwrap_or("no message"))))
    })
}

fn tell(world: &mut World) -> Verdict {
    found(world)?;
    match world.plan.theme {
        Theme::Revival => revival::revive(world),
        Theme::Tickets | Theme::Festival => box_office::trade(world),
        Theme::Abandonment => abandonment::abandon(world).and_then(|()| sell_off_after_a_loss(world)),
        _ => live(world),
    }?;
    require_no_false_alarm(world)
}

/// All the phases after the founding.
fn live(world: &mut World) -> Verdict {
    match world.plan.theme {
        Theme::Ousting => ousting::oust(world)?,
        Theme::Usurping => usurping::usurp(world)?,
        Theme::Regions => darkness::darken(world)?,
        Theme::Thin => thinning::thin(world)?,
        Theme::Forgery if world.plan.has_desertion => forgery::desertion(world)?,
        _ => {}
    }
    world.begin_turmoil();
    if world.plan.theme == Theme::Forgery {
        forgery::turmoil(world)?;
    } else {
        world.run_for(world.plan.turmoil_time)?;
    }
    world.has_faults = false;
    if !world.plan.changes.is_empty() {
        finish_changes(world)?;
        world.begin_traffic();
    }
    if world.plan.has_standoff {
        standoff(world)?;
    }
    heal(world)?;
    match world.plan.theme {
        Theme::Forgery => forgery::require_mending(world)?,
        Theme::Churn => churn::churn(world)?,
        Theme::Outage => rot::rot(world)?,
        Theme::Parting => parting::part(world)?,
        _ => {}
    }
    audit(world, false)?;
    if matches!(world.plan.theme, Theme::Siege | Theme::Crowd | Theme::Sundry) {
        bind_some_devices(world)?;
        fair_weather(world)?;
    }
    if world.plan.theme == Theme::Sundry {
        stranding::insist(world, World::restore_access)?;
        come_to_rest(world)?;
    }
    require_stocked(world)?;
    if world.plan.famine.is_some() {
        allow_censuses(world)?;
        famine(world)?;
        heal(world)?;
    }
    close(world)?;
    audit(world, true)?;
    sell_off(world)?;
    audit(world, true)?;
    world.handhelds.iter_mut().for_each(|handheld| handheld.bound_to = None);
    if world.plan.has_disaster {
        disaster(world)?;
        if world.plan.theme == Theme::Afterlife {
            afterlife::afterlife(world)?;
        }
        sell_off_after_a_loss(world)?;
    } else if world.dice.percent(25) {
        relapse(world)?;
    } else if world.dice.percent(25) {
        stranding::stranding(world)?;
    }
    if world.plan.theme == Theme::Forgery && !world.plan.has_disaster {
        swindle::swindle(world)?;
    }
    world.coverage.add("sale: twice, by a forced seam", world.oracle.sales.disputes() as u64);
    Ok(())
}

fn sell_off_after_a_loss(world: &mut World) -> Verdict {
    close(world)?;
    release_unsold_seats(world)?;
    sell_off(world)
}

fn require_no_false_alarm(world: &mut World) -> Verdict {
    world.servers().into_iter().for_each(|server| world.note_counters(server));
    let is_true = world.plan.theme != Theme::Sundry || world.coverage.times("access: quarantined") == 0;
    Rule::Soundness.require(is_true, || "a group was quarantined although its role allows it".into())?;
    let is_true = world.plan.theme == Theme::Forgery || world.coverage.times(DEVICE_NAMED) == 0;
    Rule::Soundness.require(is_true, || "an honest device was named for a forgery or a lost cut".into())?;
    // No seed loses two disks at once, so none may need an operator's step, let alone a restore.
    Rule::Soundness.require(!world.has_doubted(), || "the cluster has stopped for lost history".into())?;
    // Hosts mend a difference by themselves, which must not hide one that no forger made.
    let is_excused = world.plan.theme == Theme::Forgery || world.coverage.times(HOSTS_DIFFERED) == 0;
    Rule::Convergence.require(is_excused, || "hosts merged the same groups into different rows".into())
}

pub(crate) fn found(world: &mut World) -> Verdict {
    wait(world, RECOVERY_TIME_MAX, unrest)?;
    for item in 0..world.plan.stock.len() {
        world.with_app(0, |app| app.create_item(item))?;
    }
    wait(world, SPREAD_TIME_MAX, unrest)
}

/// The failure comes in mid-traffic, so those who fail leave batches half spread and decisions half made.
fn standoff(world: &mut World) -> Verdict {
    tracing::warn!("mending the servers for a standoff");
    world.mend_servers();
    world.mend_devices();
    world.clear_weather();
    wait(world, RECOVERY_TIME_MAX, unfit_server)?;

    let servers = world.dice.shuffled(world.servers());
    let (survivors, failed) = servers.split_at(world.dice.one_of([2, 2, servers.len() - 1]));
    tracing::warn!(?survivors, "standoff");
    world.coverage.note("standoffs");
    // Some of what the others send last reaches only one survivor, or none.
    world.links.divide(failed, &survivors[1..], true, FOR_GOOD);
    let notice = world.dice.millis(1..=300);
    world.run_for(notice)?;
    world.links.divide(failed, &servers, false, FOR_GOOD);
    for &server in failed {
        if world.dice.percent(50) {
            world.cut_server_power(server, FOR_GOOD);
        }
    }
    for device in world.running_devices() {
        if world.dice.percent(30) {
            world.take_offline(device, FOR_GOOD);
        }
    }
    world.has_traffic &= world.dice.percent(50);
    world.run_for(STANDOFF_SETTLING_TIME)?;
    world.has_traffic = false;
    let topology = world.plan.topology.clone();
    let home_at = |&survivor: &ServerId| {
        let homes: Vec<_> =
            topology.scopes.keys().copied().filter(|&scope| topology.is_host(survivor, scope)).collect();
        world.dice.pick(&homes).expect("every server hosts the root")
    };
    let homes: Vec<_> = survivors[..2].iter().map(home_at).collect();
    require_spreading(world, survivors, &homes)
}

/// Nothing is sold out, and no pending sale is declined, while two removed servers may have a refund.
fn allow_censuses(world: &mut World) -> Verdict {
    if world.shut_out_scrapped_servers().is_some() {
        stranding::insist(world, World::shut_out_scrapped_servers)?;
        come_to_rest(world)?;
    }
    Ok(())
}

/// Nobody is quicker than anyone else, so no timeout may keep a device from a receipt, or a sale from its answer.
fn famine(world: &mut World) -> Verdict {
    tracing::warn!("famine");
    world.coverage.note("famines");
    let servers = world.hosts.values_mut().map(|host| &mut host.machine);
    for machine in servers.chain(world.handhelds.iter_mut().map(|handheld| &mut handheld.machine)) {
        machine.starvation = world.plan.famine;
    }
    world.begin_traffic();
    world.run_for(FAMINE_TRAFFIC_TIME)?;
    world.has_traffic = false;
    if world.dice.percent(30) {
        let server = world.dice.pick(&world.servers()).expect("there is a server");
        world.stop_server(server, Duration::ZERO);
    }
    let action = if world.plan.stock.is_empty() { Action::Edit } else { Action::Defer };
    let mut waiting = world.running_devices();
    waiting.iter().try_for_each(|&device| world.with_app(device, |app| app.act(action)))?;

    let deadline = world.now + FAMINE_TIME_MAX;
    while let Some(&device) = waiting.first() {
        let status = |world: &World, device: usize| world.handhelds[device].status(world.now);
        Rule::Progress.require(world.now < deadline, || {
            format!("device {device} gets nothing done in a famine: {:?}", status(world, device))
        })?;
        world.run_for(CHECK_INTERVAL)?;
        waiting.retain(|&device| !status(world, device).is_some_and(|it| it.is_synced() && it.pending == 0));
    }
    Ok(())
}

/// Until the selling off is over, these can reach just one host of their home, whichever leads.
fn bind_some_devices(world: &mut World) -> Verdict {
    for device in world.running_devices() {
        if world.dice.percent(30) {
            let hosts = world.plan.topology.hosts(world.handhelds[device].identity.home);
            world.handhelds[device].bound_to = world.dice.pick(&hosts);
            world.take_offline(device, world.now);
        }
    }
    come_to_rest(world)
}

/// With traffic and no fault, every request must be answered.
fn fair_weather(world: &mut World) -> Verdict {
    tracing::warn!("fair weather");
    let failed_before = failed_requests(world);
    world.begin_traffic();
    world.run_for(FAIR_WEATHER_TIME)?;
    heal(world)?;
    Rule::Progress.require(failed_requests(world) == failed_before, || {
        "a cluster with no fault failed a request".into()
    })?;
    audit(world, false)
}

fn failed_requests(world: &World) -> u64 {
    world.handhelds.iter().filter_map(|handheld| Some(handheld.run.as_ref()?.failed_requests)).sum()
}

/// In a quiet cluster each server's last cut is one that the others have no reason to name, unless someone waits.
fn close(world: &mut World) -> Verdict {
    tracing::warn!("closing");
    let failed_before = failed_requests(world);
    for device in world.running_devices() {
        world.with_app(device, |app| app.act(Action::Fetch))?;
    }
    wait(world, SPREAD_TIME_MAX, unrest)?;
    Rule::Progress.require(failed_requests(world) == failed_before, || {
        "a healthy cluster failed a detached read".into()
    })?;
    for device in world.running_devices() {
        world.with_app(device, |app| app.end_shift())?;
    }
    come_to_rest(world)
}

pub(crate) fn sell_off(world: &mut World) -> Verdict {
    tracing::warn!("selling off");
    allow_censuses(world)?;
    let disputes = world.oracle.sales.disputes();
    let scopes = rows_of_scopes(world)?;
    for (index, stock) in world.plan.stock.clone().iter().enumerate() {
        let (account, devices) = (stock.account(&scopes)?, world.running_devices());
        world.coverage.add("stock: slice topped up", account.topped_up_slices);
        world.coverage.add("stock: slice gathered", account.gathered_slices);
        let free: u64 = account.free.values().map(Units::len).sum();
        require_offered(
            world,
            &stock.item,
            &account.free.values().fold(Units::default(), |all, free| &all | free),
        )?;
        let none_left =
            if account.is_held || !account.frozen.is_empty() { Refusal::NoneNow } else { Refusal::SoldOut };
        for (count, due) in [(free, Ok(())), (1, Err(none_left))] {
            let Some(device) = world.dice.pick(&devices).filter(|_| count > 0) else { continue };
            world.with_app(device, |app| app.insist(index, count))?;
            come_to_rest(world)?;
            let answer = world.handhelds[device].run.as_ref().and_then(|run| run.insistent?.1);
            Rule::NoLeak.require(answer == Some(due), || {
                format!("{} had {free} units free, and a customer for {count} got {answer:?}", stock.item)
            })?;
        }
    }
    // Every overruled decision has turned up by now, so no forcing excuses another double sale.
    Rule::NoOversell.require(world.oracle.sales.disputes() == disputes, || {
        "a unit that a forced site had sold was still on sale at rest".into()
    })
}

/// The operator takes stock after a restore, and releases the frozen seats that nobody has a ticket for.
fn release_unsold_seats(world: &mut World) -> Verdict {
    let scopes = rows_of_scopes(world)?;
    for (index, stock) in world.plan.stock.clone().iter().enumerate().filter(|(_, stock)| stock.is_seated) {
        let is_kept = |dot| world.oracle.history.has_arrived(dot, &scopes);
        let unsold = &stock.account(&scopes)?.frozen - &world.oracle.sales.unrefunded(&stock.item, &is_kept);
        let Some(&device) = world.running_devices().first().filter(|_| !unsold.is_empty()) else { continue };
        world.coverage.note("stock: frozen seats released");
        stranding::insist(world, World::shut_out_scrapped_servers)?;
        world.with_app(device, |app| app.release_frozen(index, &unsold))?;
        come_to_rest(world)?;
        let free = stock.account(&rows_of_scopes(world)?)?.free;
        Rule::NoLeak.require(free.values().any(|free| unsold.is_subset(free)), || {
            format!("{unsold:?} of {} were released, and {free:?} are free", stock.item)
        })?;
    }
    Ok(())
}

pub(crate) fn rows_of_scopes(world: &mut World) -> Verdict<BTreeMap<Scope, Rows>> {
    let topology = world.plan.topology.clone();
    let rows = |&scope| Ok((scope, world.inspect(topology.hosts(scope)[0], scope)?));
    topology.scopes.keys().map(rows).collect()
}

/// Requires that no till of a cluster at rest would go offline with nothing of a plentiful item that it expects to sell.
pub(crate) fn require_stocked(world: &mut World) -> Verdict {
    let (scopes, mut due) = (rows_of_scopes(world)?, Vec::new());
    for stock in &world.plan.stock {
        let is_plentiful = stock.account(&scopes)?.free.values().map(Units::len).sum::<u64>() >= PLENTY_UNITS;
        let expects = |&device: &usize| {
            world.handhelds[device].run.as_ref().is_some_and(|run| {
                run.forecasts.contains(&stock.item) && run.replica.permit().may_sell(stock.scope, &stock.item)
            })
        };
        let tills = world.running_devices().into_iter().filter(expects);
        due.extend(tills.filter(|_| is_plentiful).map(|device| (device, stock.item.clone())));
    }
    world.coverage.add("stock: a forecast of a plentiful item was judged", due.len() as u64);
    let lacks = |world: &World, (device, item): &(usize, String)| {
        let run = world.handhelds[*device].run.as_ref();
        run.is_some_and(|run| run.replica.holdings().iter().all(|holding| holding.item != *item))
    };
    let began = world.now;
    while let Some((device, item)) = due.iter().find(|due| lacks(world, due)) {
        Rule::Stocked.require(world.now - began < STOCKING_TIME_MAX, || {
            format!("device {device} expects to sell {item}, and holds none although there is plenty")
        })?;
        world.run_for(CHECK_INTERVAL)?;
    }
    if world.now > began { come_to_rest(world) } else { Ok(()) }
}

/// Requires that no till goes on taking an item, or a seat of it, to be short while these units of it are free.
fn require_offered(world: &mut World, item: &str, free: &Units) -> Verdict {
    let is_free = |shortage: &Shortage| {
        let is_asked_for = |unit| shortage.seat.as_ref().is_none_or(|seat| *seat == seat_label(unit));
        shortage.item == item && free.iter().any(is_asked_for)
    };
    let unoffered = |world: &World| {
        let runs = world.handhelds.iter().filter_map(|handheld| handheld.run.as_ref());
        runs.flat_map(|run| run.replica.shortages()).find(is_free)
    };
    if unoffered(world).is_some() {
        world.run_for(OFFER_TIME)?;
    }
    let shortage = unoffered(world);
    Rule::OfferedAgain.require(shortage.is_none(), || format!("{shortage:?} was never offered again"))
}
