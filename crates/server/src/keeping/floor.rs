//! The floor: how much history the whole cluster has agreed to forget.
//!
//! Everything at or below the floor is in the durable state of at least two hosts of every scope. So servers may
//! delete it from their logs, and need no longer mention a lane that ends there. A server that is itself below
//! the floor copies its scopes instead of replaying them.
//!
//! There is one floor, and it only rises, because the root's seam agrees each step. Judging alone is not enough:
//! three servers that each pruned what *some* two had could leave no host able to catch up with the others.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use bytes::Bytes;
use seamline_core::{Position, Row, Scope, ServerId, Topology, codec};
use serde::{Deserialize, Serialize};

use crate::disk::{Result, Volume};
use crate::lanes::Frontier;
use crate::state::{Applied, State};

/// In the root scope: this row holds the [`Edition`], and one row under it holds each lane's position.
pub(crate) const FLOOR_KEY: &str = "$floor/";

/// Raising the floor makes a few batches itself. It must pass more than that, or an idle cluster would never rest.
const BATCHES_PER_SERVER_MIN: u64 = 8;

#[derive(Default)]
pub(crate) struct Floor {
    pub edition: Edition,
    pub frontier: Frontier,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Edition {
    /// How many times the floor has been raised.
    pub number: u64,
    /// The topology that it was last raised under. Scopes added since have nothing below the floor.
    pub topology_version: u64,
}

/// What a server would still have after a power cut.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Checkpoint {
    pub frontier: Frontier,
    pub scopes: Vec<Scope>,
}

impl Floor {
    /// The floor in the latest cut. Until the root is hosted, there is none.
    pub fn load(state: &State, root: Scope) -> Result<Self> {
        let mut floor = Self::default();
        if state.hosts(root) {
            state.scan(root, FLOOR_KEY, None, |stored| {
                floor.absorb(stored.key, &stored.decode()?).map(ControlFlow::Continue)
            })?;
        }
        Ok(floor)
    }

    pub fn on_cut(&mut self, applied: &Applied, root: Scope) -> Result<()> {
        let mut rows =
            applied.rows.iter().filter(|(scope, keyed)| *scope == root && keyed.0.starts_with(FLOOR_KEY));
        rows.try_for_each(|(_, keyed)| self.absorb(&keyed.0, &keyed.1))
    }

    fn absorb(&mut self, key: &str, row: &Row) -> Result<()> {
        let Some(value) = row.value() else { return Ok(()) };
        if key == FLOOR_KEY {
            self.edition = codec::decode(value).map_err(Volume::State.damaged())?;
        } else {
            self.frontier.advance(codec::decode(value).map_err(Volume::State.damaged())?);
        }
        Ok(())
    }

    /// The value that [`FLOOR_KEY`] has now, which a raise must find unchanged.
    pub fn guard(&self) -> Option<Bytes> {
        (self.edition.number > 0).then(|| codec::encode(&self.edition).into())
    }

    /// The rows that raise the floor to what the servers have made durable, if that is possible and worthwhile.
    ///
    /// It waits for every server, so that a short absence costs no copying. Only when logs have grown too long
    /// does it leave some behind, and then never so many that a scope has fewer than two hosts above it.
    pub fn raise(
        &self,
        checkpoints: &BTreeMap<ServerId, Checkpoint>,
        me: ServerId,
        topology: &Topology,
        may_leave_behind: bool,
    ) -> Option<Vec<(String, Bytes)>> {
        let scopes_of =
            |server| topology.scopes.keys().filter(move |&&scope| topology.is_host(server, scope));
        let is_above = |server: ServerId, checkpoint: &Checkpoint| {
            checkpoint.frontier.covers(&self.frontier)
                && scopes_of(server).all(|scope| checkpoint.scopes.contains(scope))
        };
        let above: BTreeMap<_, _> = topology
            .servers
            .keys()
            .filter_map(|&server| {
                Some((server, checkpoints.get(&server).filter(|&at| is_above(server, at))?))
            })
            .collect();
        let is_safe = |&scope: &Scope| {
            topology.hosts(scope).iter().filter(|host| above.contains_key(host)).count() >= 2
        };
        let may_rise = above.len() == topology.servers.len()
            || (may_leave_behind && topology.scopes.keys().all(is_safe));
        if !may_rise || !above.contains_key(&me) {
            return None;
        }
        let common = above
            .values()
            .map(|checkpoint| checkpoint.frontier.clone())
            .reduce(|one, other| one.meet(&other))?;
        let risen: Vec<Position> = common.beyond(&self.frontier).collect();
        let batches: u64 =
            risen.iter().map(|position| position.number - self.frontier.number(position.lane)).sum();
        if batches < BATCHES_PER_SERVER_MIN * topology.servers.len() as u64 {
            return None;
        }
        let edition = Edition { number: self.edition.number + 1, topology_version: topology.version };
        let lanes = risen
            .iter()
            .map(|position| (format!("{FLOOR_KEY}{}", position.lane), codec::encode(position).into()));
        Some(lanes.chain([(FLOOR_KEY.to_owned(), codec::encode(&edition).into())]).collect())
    }
}
