//! The phases that a run with a forger adds. Every promise to the honest devices holds meanwhile, as in any other.
//!
//! Hosts and devices must come to agree on the forged rows whatever else goes wrong. They must do so again after a
//! second round, in which devices are chased from host to host.

use std::collections::BTreeMap;
use std::time::Duration;

use seamline_core::Scope;

use crate::oracle::{Rows, agreed_scopes};
use crate::story::{RECOVERY_TIME_MAX, copies, heal};
use crate::violation::Verdict;
use crate::world::{Fault, World};

const FORGERIES: u32 = 3;
/// These are outside every bucket, but within some shapes.
const FIRST_PREFIX: &str = "a-forged/";
const SECOND_PREFIX: &str = "a-forged-again/";
const SECOND_ROUND_TIME: Duration = Duration::from_secs(2);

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
fn require_agreement(world: &mut World, prefix: &str) -> Verdict {
    let scopes = await_agreement(world)?;
    let mut devices = world.running_devices().into_iter();
    devices.try_for_each(|device| world.with_app(device, |app| app.check_prefix_is_of(prefix, &scopes)))
}

/// With no help, the hosts of each scope must come to have the same rows. Returns those.
fn await_agreement(world: &mut World) -> Verdict<BTreeMap<Scope, Rows>> {
    let deadline = world.now + RECOVERY_TIME_MAX;
    loop {
        heal(world)?;
        let agreed = copies(world).and_then(agreed_scopes);
        if agreed.is_ok() || world.now >= deadline {
            return agreed;
        }
    }
}
