//! What a part of a server may read during one call.

use std::time::Duration;

use seamline_core::{Format, Moment, ServerId, Topology};
use seamline_store::State;

use crate::cluster_map::ClusterMap;

/// How often a server gossips, sends heartbeats and looks at its timeouts.
pub const TICK_INTERVAL: Duration = Duration::from_millis(100);

/// The time, the cluster and the latest cut. Nothing can be changed or said through it: a part answers in its own
/// [`Outbox`](crate::Outbox).
pub struct Current<'a> {
    pub now: Moment,
    pub me: ServerId,
    pub cluster_map: &'a ClusterMap,
    /// The part of the cluster map that most need.
    pub topology: &'a Topology,
    /// The latest cut.
    pub state: &'a State,
}

impl<'a> Current<'a> {
    pub fn new(now: Moment, me: ServerId, cluster_map: &'a ClusterMap, state: &'a State) -> Self {
        Self { now, me, cluster_map, topology: cluster_map.topology(), state }
    }

    /// The cluster's format, as far as this server knows. No message, edit, decision or row of a later one may be made.
    pub fn format(&self) -> Format {
        self.state.format()
    }

    /// Every other server.
    pub fn peers(&self) -> Vec<ServerId> {
        self.cluster_map.others(self.me).collect()
    }
}
