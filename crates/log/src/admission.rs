//! Whom the log listens to after a start on an empty disk.
//!
//! Such a server does not know that a region was given up, and that region's servers may run again. One batch of theirs would
//! become a cause of this server's own, and so bring the lost history back to every member.
//!
//! Every member outside a region hears of its giving up. So it listens to another region only once some member outside that
//! region has shown that it knows no later placement. Its own region needs no such word, since it would have been given up too.
//! A site that has no uplink therefore waits for nobody.
//!
//! A disk that has merged anything is believed. Otherwise two survivors in different regions could not work together after a restart.

use seamline_cluster::ClusterMap;
use seamline_core::{ServerId, fail_point};
use seamline_store::Frontier;

use crate::LaneMessage;

/// A region can be given up only if its scopes find so many hosts elsewhere.
const SURVIVORS_MIN: usize = 3;

pub(super) struct Admission {
    is_disk_empty: bool,
    /// Members that have had no news for this start. Each is of another region, so two speak for all.
    witnesses: Vec<ServerId>,
}

impl Admission {
    pub fn new(merged: &Frontier) -> Self {
        Self { is_disk_empty: merged.positions().next().is_none(), witnesses: Vec::new() }
    }

    /// Whether a message may be acted on. Every message must be shown here.
    pub fn admits(
        &mut self,
        (from, me): (ServerId, ServerId),
        message: &LaneMessage,
        cluster_map: &ClusterMap,
    ) -> bool {
        if !self.is_disk_empty || self.witnesses.len() > 1 {
            return true;
        }
        let topology = cluster_map.topology();
        let has_no_news = match message {
            LaneMessage::Gossip(gossip) => {
                gossip.report.as_ref().is_some_and(|it| it.placement == topology.version)
            }
            LaneMessage::Tell { edition, .. } => *edition == cluster_map.edition(),
            _ => false,
        };
        // A removed server is of no region, and was not lost with any.
        if !topology.servers.contains_key(&from) {
            return true;
        }
        let is_inside = |witness: &ServerId| topology.are_near(*witness, from);
        if has_no_news && !self.witnesses.iter().any(is_inside) {
            self.witnesses.push(from);
        }
        let inside = topology.servers.keys().filter(|it| is_inside(it)).count();
        let outside = topology.servers.len() - inside;
        let may_be_given_up = outside > inside && outside >= SURVIVORS_MIN;
        // A file may list a region's new servers beside its lost ones.
        let is_own_region = topology.version > 0 && topology.are_near(me, from);
        !may_be_given_up
            || is_own_region
            || !self.witnesses.iter().all(is_inside)
            || fail_point!("start-listens-to-a-lost-region")
    }
}
