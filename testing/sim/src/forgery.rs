//! The phases that a run with a forger adds. Every promise to the honest devices holds meanwhile, as in any other.
//!
//! Hosts and devices must come to agree on the forged rows whatever else goes wrong. They must do so again after a
//! second round, in which devices are chased from host to host. And an outvoted host must serve on when the others fail.

use std::collections::BTreeMap;
use std::time::Duration;

use seamline_core::{Scope, ServerId};

use crate::oracle::{Rows, agreed_scopes};
use crate::steps::{FOR_GOOD, RECOVERY_TIME_MAX, STANDOFF_SETTLING_TIME, copies, heal, require_spreading};
use crate::violation::Verdict;
use crate::world::{Fault, World};

const FORGERIES: u32 = 3;
/// These are outside every bucket, but within some shapes.
const FIRST_PREFIX: &str = "a-forged/";
const SECOND_PREFIX: &str = "a-forged-again/";
const SECOND_ROUND_TIME: Duration = Duration::from_secs(2);
const DESERTED_PREFIX: &str = "a-forged-first/";
/// Long enough for hosts to compare their rows, and for one to begin copying.
const OUTVOTING_TIME: Duration = Duration::from_secs(3);
const WATCH_INTERVAL: Duration = Duration::from_millis(1);

/// Just as an outvoted host is replacing its rows, the scope's other hosts fail. Its devices must not need them.
pub(crate) fn desertion(world: &mut World) -> Verdict {
    (0..FORGERIES).for_each(|_| world.forge(DESERTED_PREFIX));
    let deadline = world.now + OUTVOTING_TIME;
    while world.now < deadline && outvoted(world).is_none() {
        world.run_for(WATCH_INTERVAL)?;
    }
    if let Some((host, scope)) = outvoted(world) {
        let hosts = world.plan.topology.hosts(scope);
        if let Some(helper) = world.servers().into_iter().find(|server| !hosts.contains(server)) {
            tracing::warn!(%host, %scope, "desertion");
            world.coverage.note("fault: an outvoted host lost the others");
            hosts.iter().filter(|&&it| it != host).for_each(|&it| world.cut_server_power(it, FOR_GOOD));
            world.run_for(STANDOFF_SETTLING_TIME)?;
            require_spreading(world, &[host, helper], &[scope])?;
        }
    }
    require_agreement(world, DESERTED_PREFIX)
}

/// In a cluster with no faults, only an outvoted host copies a site or lacks one. The root has hosts to spare.
pub(crate) fn outvoted(world: &World) -> Option<(ServerId, Scope)> {
    world.hosts.values().filter_map(|host| host.status(world.now)).find_map(|status| {
        let kept_whole = |scope: &Scope| {
            status.scopes.iter().any(|it| it.scope == *scope && it.hosted && it.copying_bytes.is_none())
        };
        let topology = &world.plan.topology;
        let mut its_own = topology
            .scopes
            .keys()
            .copied()
            .filter(|&it| it != topology.root && topology.is_host(status.id, it));
        Some((status.id, its_own.find(|scope| !kept_whole(scope))?))
    })
}

pub(crate) fn turmoil(world: &mut World) -> Verdict {
    (0..FORGERIES).try_for_each(|_| {
        world.forge(FIRST_PREFIX);
        world.run_for(world.plan.turmoil_time / FORGERIES)
    })
}

pub(crate) fn require_mending(world: &mut World) -> Verdict {
    require_agreement(world, FIRST_PREFIX)?;
    tracing::warn!("forging again");
    (world.plan.faults, world.plan.changes) = (vec![Fault::Chase], Vec::new());
    world.is_ambush_set = false;
    world.begin_turmoil();
    world.forge(SECOND_PREFIX);
    world.run_for(SECOND_ROUND_TIME)?;
    world.has_faults = false;
    require_agreement(world, SECOND_PREFIX)
}

/// Hosts, and then devices, must come to have the same forged rows.
pub(crate) fn require_agreement(world: &mut World, prefix: &str) -> Verdict {
    let scopes = await_agreement(world)?;
    let mut devices = world.running_devices().into_iter();
    devices.try_for_each(|device| world.with_app(device, |app| app.check_prefix_is_of(prefix, &scopes)))
}

/// With no help, the hosts of each scope must come to have the same rows. Returns those.
pub(crate) fn await_agreement(world: &mut World) -> Verdict<BTreeMap<Scope, Rows>> {
    let deadline = world.now + RECOVERY_TIME_MAX;
    loop {
        heal(world)?;
        let agreed = copies(world).and_then(agreed_scopes);
        if agreed.is_ok() || world.now >= deadline {
            return agreed;
        }
    }
}
