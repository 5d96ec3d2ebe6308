//! The steps that phases and scripts are made of: healing, waiting for progress, and auditing a cluster at rest.

use std::collections::BTreeMap;
use std::time::Duration;

use seamline_core::rights::{Claim, Right};
use seamline_core::{Dot, Scope, ServerId, Shape};
use seamline_device::Replica;

use crate::oracle::{Bucket, Copies, Holders};
use crate::theme::Theme;
use crate::violation::{Rule, Verdict};
use crate::world::World;

/// Long enough for the most patient device to give up on a silent server, twice over.
pub(crate) const RECOVERY_TIME_MAX: Duration = Duration::from_secs(90);
/// How long healthy servers and devices may take over a group, with no timeout to wait for.
pub(crate) const SPREAD_TIME_MAX: Duration = Duration::from_secs(15);
/// Longer than any delay that a server puts before a batch of its own accord.
const QUIET_TIME: Duration = Duration::from_millis(2500);
/// Several times as long as leaders last, when each is deserted like the one before.
const ELECTION_QUIET_TIME: Duration = Duration::from_secs(10);
/// By now every server that is cut off has sent its devices away.
pub(crate) const STANDOFF_SETTLING_TIME: Duration = Duration::from_secs(4);
pub(crate) const CHECK_INTERVAL: Duration = Duration::from_millis(100);
pub(crate) const FOR_GOOD: Duration = Duration::from_secs(3600);

/// Ends the traffic and every fault, and waits for the cluster to come to rest.
pub(crate) fn heal(world: &mut World) -> Verdict {
    mend_all(world);
    come_to_rest(world)
}

/// The same without the wait.
pub(crate) fn mend_all(world: &mut World) {
    tracing::warn!("healing");
    world.has_traffic = false;
    world.mend_servers();
    world.mend_devices();
    world.clear_weather();
    world.handhelds.iter_mut().for_each(|handheld| handheld.offline_until = Duration::ZERO);
}

/// Waits until nothing is left to do, and for a good while no server has sealed a batch and no seam has held an election.
pub(crate) fn come_to_rest(world: &mut World) -> Verdict {
    let (halfway, deadline) = (world.now + RECOVERY_TIME_MAX / 2, world.now + RECOVERY_TIME_MAX);
    let sealed = |world: &World| -> u64 {
        world
            .hosts
            .values()
            .filter_map(|host| host.status(world.now))
            .map(|status| status.counters.sealed_batches)
            .sum()
    };
    let terms = |world: &World| -> u64 {
        let statuses = world.hosts.values().filter_map(|host| host.status(world.now));
        statuses.flat_map(|status| status.seams).map(|seam| seam.term).sum()
    };
    let (mut batches, mut quiet_since) = (0, world.now);
    let mut led_by = world.now;
    // A till that has only just handed a grant back has yet to tell its server, so the wait does not shrink until a batch follows.
    let mut quiet_for = quiet_time(world);
    while world.now - quiet_since < quiet_for || world.now < led_by {
        wait(world, deadline.saturating_sub(world.now), |world| {
            unrest(world).filter(|_| world.now < halfway)
        })?;
        if unrest(world).is_some() {
            // No pending sale is declined while two removed servers may have a refund. The operator heeds their alarm.
            crate::stranding::insist(world, World::shut_out_scrapped_servers)?;
            wait(world, deadline.saturating_sub(world.now), unrest)?;
        }
        wait(world, deadline.saturating_sub(world.now), lagging_server)?;
        quiet_for = quiet_for.max(quiet_time(world));
        if std::mem::replace(&mut batches, sealed(world)) != batches {
            quiet_since = world.now;
            quiet_for = quiet_time(world);
            Rule::Quiet.require(world.now < deadline, || "the servers never stop sealing batches".into())?;
        }
        let terms = terms(world);
        if world.terms_at_rest.replace(terms).is_some_and(|before| before != terms) {
            led_by = world.now + ELECTION_QUIET_TIME;
            Rule::Quiet.require(led_by < deadline, || "the seams never stop holding elections".into())?;
        }
    }
    Ok(())
}

/// A till may keep a late grant for its next customer, for as long as a claim can last, and says nothing meanwhile.
fn quiet_time(world: &World) -> Duration {
    let has_grant_for_now = |replica: &Replica<_>| {
        let rows = replica.latest_view().scan(replica.identity().home, &Right::prefix(replica.holder()));
        let mut rights = rows.iter().flatten().filter_map(|entry| Right::from_row(&entry.row));
        rights.any(|(right, left)| !right.for_later && !left.is_empty())
    };
    let mut runs = world.handhelds.iter().filter_map(|handheld| handheld.run.as_ref());
    if runs.any(|run| has_grant_for_now(&run.replica)) { QUIET_TIME + Claim::TIME_MAX } else { QUIET_TIME }
}

/// Every move that was agreed must finish, and a server that was lost must be replaced.
pub(crate) fn finish_changes(world: &mut World) -> Verdict {
    tracing::warn!("finishing the changes");
    world.has_traffic = false;
    world.mend_servers();
    world.clear_weather();
    let (started, mut tidy_since) = (world.now, world.now);
    while world.now - tidy_since < QUIET_TIME {
        world.run_for(CHECK_INTERVAL)?;
        let obstacle = world.tidy_cluster(world.now - started > SPREAD_TIME_MAX);
        let keeps_limits = world.plan.theme == Theme::Sundry;
        if let Some(obstacle) = obstacle.or_else(|| (!keeps_limits).then(|| world.restore_access())?) {
            tidy_since = world.now;
            Rule::Progress.require(world.now - started < RECOVERY_TIME_MAX, || obstacle)?;
        }
    }
    world.scrap_removed_servers();
    world.note_charters();
    Ok(())
}

/// Devices that have seen what only the failed servers hold must wait. Nobody else may, least of all a newcomer.
/// There is one of those for each of `homes`.
pub(crate) fn require_spreading(world: &mut World, survivors: &[ServerId], homes: &[Scope]) -> Verdict {
    let topology = world.plan.topology.clone();
    let is_served = |server: Option<ServerId>| server.is_some_and(|server| survivors.contains(&server));
    let mut devices = world.running_devices();
    devices.retain(|&device| {
        let handheld = &world.handhelds[device];
        world.is_wired(device) && handheld.status(world.now).is_some_and(|status| is_served(status.server))
    });
    devices.extend(homes.iter().map(|&home| world.add_device(home)));
    world.run_for(CHECK_INTERVAL)?;

    let [bucket, _] = Bucket::all_in(topology.root);
    let mut marks = Vec::new();
    for &device in &devices {
        world.with_app(device, |app| app.watch(Shape::new(bucket.scope, bucket.prefix())))?;
        marks.extend(world.with_app(device, |app| app.leave_mark(bucket))?);
    }
    wait(world, SPREAD_TIME_MAX, |world| {
        let lacks = |device: usize, dot: Dot| {
            !world.oracle.history.is_in(dot, &world.handhelds[device].memory.known.all)
        };
        let (device, dot) = devices
            .iter()
            .find_map(|&device| Some((device, marks.iter().find(|&&dot| lacks(device, dot))?)))?;
        Some(format!("servers {survivors:?} are in touch, but device {device} is not shown {dot}"))
    })
}

/// Has the oracle check the hosts' rows and the seams' books, and then checks each device's view against them.
pub(crate) fn audit(world: &mut World, shift_is_over: bool) -> Verdict {
    let copies = copies(world)?;
    world.note_alarms();
    let survivors = || {
        world.handhelds.iter().filter_map(|handheld| Some((handheld.answerable_holder()?, &handheld.memory)))
    };
    let saved: Vec<_> = survivors().flat_map(|(_, memory)| memory.saved.clone()).collect();
    let living = survivors().map(|(holder, _)| holder).collect();
    let kept = world.oracle.audit(copies, &saved, &Holders { living, shift_is_over })?;
    for device in world.running_devices() {
        let verdict = world.with_app(device, |app| app.check_view_against(&kept));
        verdict.map_err(|violation| Rule::Convergence.broken(violation.evidence))?;
    }
    Ok(())
}

/// The rows of every scope, as each of its hosts has them.
pub(crate) fn copies(world: &mut World) -> Verdict<Copies> {
    let topology = world.plan.topology.clone();
    let mut copies = BTreeMap::new();
    for &scope in topology.scopes.keys() {
        let copy = |host| Ok((host, world.inspect(host, scope)?));
        copies.insert(scope, topology.hosts(scope).into_iter().map(copy).collect::<Verdict<_>>()?);
    }
    Ok(copies)
}

/// Lets time pass until `obstacle` finds none.
pub(crate) fn wait(
    world: &mut World,
    limit: Duration,
    obstacle: impl Fn(&World) -> Option<String>,
) -> Verdict {
    let deadline = world.now + limit;
    loop {
        world.run_for(CHECK_INTERVAL)?;
        match obstacle(world) {
            None => return Ok(()),
            Some(obstacle) if world.now >= deadline => return Err(Rule::Progress.broken(obstacle)),
            Some(_) => {}
        }
    }
}

pub(crate) fn unfit_server(world: &World) -> Option<String> {
    let (server, host) = world.hosts.iter().find(|(_, host)| !host.is_gone && !host.is_fit(world.now))?;
    let Some(status) = host.status(world.now) else { return Some(format!("server {server} never starts")) };
    let missing: Vec<_> =
        status.scopes.iter().filter(|scope| !scope.hosted).map(|scope| scope.scope).collect();
    let seams: Vec<_> = status.seams.iter().map(|seam| (seam.scope, seam.condition)).collect();
    let (condition, repaired) = (status.condition, status.repaired);
    Some(format!(
        "server {server} stays {condition:?}, repaired {repaired}, replaying {missing:?}, seams {seams:?}"
    ))
}

/// A server that is still pulling a backlog may have no reason to seal for a long while.
fn lagging_server(world: &World) -> Option<String> {
    world.hosts.values().filter_map(|host| host.status(world.now)).find_map(|status| {
        let peer = status.peers.iter().find(|peer| peer.batches_missing > 0)?;
        Some(format!(
            "server {} never gets {} batches that server {} has",
            status.id, peer.batches_missing, peer.id
        ))
    })
}

/// Someone who still has something to do.
pub(crate) fn unrest(world: &World) -> Option<String> {
    unfit_server(world).or_else(|| {
        world.handhelds.iter().enumerate().filter(|(_, handheld)| !handheld.is_gone).find_map(
            |(device, handheld)| {
                let status = handheld.status(world.now);
                let is_done = world.is_wired(device)
                    && status.as_ref().is_some_and(|status| status.is_synced() && status.pending == 0)
                    && handheld.run.as_ref().is_some_and(|run| !run.is_waiting());
                (!is_done).then(|| format!("{} never finishes: {status:?}", handheld.identity.name))
            },
        )
    })
}
