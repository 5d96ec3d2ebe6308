//! The tail: the last batches of a quiet cluster, which few states include, if any.
//!
//! An empty batch of another lane is no reason to seal, so each server's last batch stays outside its peers' cuts. Yet
//! a device may have been shown that cut, and can go on only at a server that has it.
//!
//! If every log lost such a batch, that device's cut would be lost. So the state stores the tail too, and a log that has lost
//! those batches takes them back from there. They are the very batches that it once held. It does the same with the batches
//! that the seams' log has kept, which may also be beyond the state.

use std::collections::VecDeque;
use std::sync::Arc;

use seamline_core::Moment;
use seamline_store::Frontier;
use seamline_store::disk::Result;

use super::refill::{COPY_TIMEOUTS, Refill};
use super::{Batch, Condition, Lanes};
use crate::Context;

/// Room for a few decrees, and for the empty batch with which every server answers each.
const BATCHES_MAX: usize = 128;
const BODY_BYTES_MAX: usize = 32 << 10;

#[derive(Default)]
pub(super) struct Tail {
    /// What the start found elsewhere on the disk, and the log has yet to hold.
    recovered: Vec<Arc<Batch>>,
    /// When the log last took any of that back.
    taken_back_at: Option<Moment>,
    /// The end of the log, and the size of its groups.
    latest: VecDeque<Arc<Batch>>,
    body_bytes: usize,
    /// Whether the log has grown since the last tick, and since the tail of a lull was last sent.
    has_grown: bool,
    is_unsent: bool,
}

impl Tail {
    /// Takes what the start has found, once the log has been read as far as `held`.
    pub fn on_opened(&mut self, stored: Vec<Arc<Batch>>, held: &Frontier) {
        self.recovered = stored.into_iter().filter(|batch| !held.includes(batch.position)).collect();
    }

    pub fn has_recovered(&self) -> bool {
        !self.recovered.is_empty()
    }

    pub fn on_appended(&mut self, batch: &Arc<Batch>) {
        (self.has_grown, self.is_unsent) = (true, true);
        self.body_bytes += batch.contents.body.len();
        self.latest.push_back(batch.clone());
        while (self.latest.len() > BATCHES_MAX || self.body_bytes > BODY_BYTES_MAX)
            && let Some(oldest) = self.latest.pop_front()
        {
            self.body_bytes -= oldest.contents.body.len();
        }
    }

    /// None while it would replace batches that the log has yet to take back.
    fn to_store(&self) -> Option<Vec<Arc<Batch>>> {
        self.recovered.is_empty().then(|| self.latest.iter().cloned().collect())
    }
}

impl Lanes {
    /// Appends what the log has lost of the stored tail, as far as it holds the causes. They may come in any order.
    pub(super) fn recover_tail(&mut self, context: &Context) -> Result<()> {
        let mut waiting = usize::MAX;
        while self.tail.recovered.len() < waiting {
            waiting = self.tail.recovered.len();
            for batch in std::mem::take(&mut self.tail.recovered) {
                if self.take_back(&batch, context)? {
                    self.tail.taken_back_at = None;
                } else {
                    self.tail.recovered.push(batch);
                }
            }
        }
        // No member has the causes of the rest, unless other sites are still taking theirs back.
        let waited = context.now - *self.tail.taken_back_at.get_or_insert(context.now);
        let is_hopeless = (!context.is_chained() || waited >= COPY_TIMEOUTS * self.peers.timeout())
            && self.refill.as_ref().is_none_or(Refill::has_read_all);
        let has_asked_all = || context.peers().into_iter().all(|peer| self.has_caught_up_with(peer));
        if self.tail.has_recovered() && is_hopeless && self.condition == Condition::Serving && has_asked_all()
        {
            self.tail.recovered.clear();
        }
        Ok(())
    }

    /// Whether a skip to `base` must wait, since it would pass over batches that the state lacks, and that the log may take
    /// back once it is refilled. That would lose what may be the last copy, and cost this server its scopes.
    pub(super) fn is_tail_at_stake(&mut self, base: &Frontier, context: &Context) -> Result<bool> {
        self.recover_tail(context)?;
        let is_passed_over =
            |position| base.includes(position) && !context.state.frontier().includes(position);
        let is_refilling = !self.log.held().covers(context.state.frontier())
            || self.refill.as_ref().is_some_and(|refill| !refill.has_read_all());
        Ok(is_refilling && self.tail.recovered.iter().any(|batch| is_passed_over(batch.position)))
    }

    /// The tail, once, when the log has stood still since the last tick and ends in batches that no step will bring.
    pub(super) fn take_tail_of_lull(&mut self) -> Option<Vec<Arc<Batch>>> {
        let is_due = !std::mem::take(&mut self.tail.has_grown) && self.tail.is_unsent && self.own.has_tail();
        is_due.then(|| self.tail.to_store()).flatten().inspect(|_| self.tail.is_unsent = false)
    }
}

#[cfg(test)]
mod tests {
    use seamline_cluster::{ClusterMap, Tuning};
    use seamline_core::{LaneId, Moment, Position, ServerId, ServerInfo, Topology};
    use seamline_store::State;
    use seamline_store::storage::{Database, Folder};

    use super::*;
    use crate::StoreSummary;

    fn lone_server(me: ServerId) -> Topology {
        let root = "root".parse().unwrap();
        Topology {
            incarnation: Default::default(),
            version: 0,
            roles: Default::default(),
            revoked: Default::default(),
            distrust: Default::default(),
            sealed_scopes: Default::default(),
            stock_scopes: Default::default(),
            root,
            servers: [(me, ServerInfo { address: "server".into(), region: String::new() })].into(),
            scopes: [(root, vec![me])].into(),
        }
    }

    /// The server serves and has nobody left to ask, so it drops whatever it does not take back now.
    #[test]
    fn batches_are_taken_back_although_each_is_found_before_its_cause() -> Result<()> {
        let (directory, me, now) = (tempfile::tempdir().unwrap(), ServerId(1), Moment::default());
        let state = State::open(Box::new(Database::open(&directory.path().join("state"))?), 1)?;
        let topology = &lone_server(me);
        let cluster_map = &Arc::new(ClusterMap::seed(topology.clone()));
        let summary =
            StoreSummary::new(&state, cluster_map.clone(), &Default::default(), &Default::default());

        let lane = |nonce| LaneId { server: me, nonce };
        let positions = [1, 2, 3].map(|nonce| Position { lane: lane(nonce), number: 1 });
        let found = positions.iter().enumerate().map(|(index, &position)| {
            let after = Vec::from_iter(positions.get(index + 1).copied());
            Arc::new(Batch { position, after, contents: Default::default() })
        });
        let files = Box::new(Folder::open(directory.path().join("lanes"))?);
        let saved = (state.copies(), found.collect());
        let mut lanes = Lanes::open(lane(4), files, &summary, saved, Tuning::default(), now)?;
        lanes.condition = Condition::Serving;

        let (actions, output) = (&mut Vec::new(), &mut Default::default());
        lanes.recover_tail(&Context { now, me, cluster_map, topology, state: &summary, actions, output })?;
        assert_eq!(positions.map(|it| lanes.log.held().includes(it)), [true; 3], "a batch is dropped");
        Ok(())
    }
}
