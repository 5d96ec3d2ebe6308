//! Regions whose loss would stop more than their own sites and stock scopes.

use std::collections::BTreeSet;

use seamline_core::{ServerId, Topology};

use crate::{Alarm, AlarmKind};

/// A cluster in one region has no other site to keep going, so it gets none.
pub(crate) fn warnings(topology: &Topology) -> Vec<Alarm> {
    let regions = BTreeSet::from_iter(topology.servers.values().map(|info| info.region.as_str()));
    if regions.len() < 2 {
        return Vec::new();
    }
    let (voters, members) =
        (topology.voters(topology.root), Vec::from_iter(topology.servers.keys().copied()));
    let warning = |region: &str| {
        let is_inside =
            |server: &ServerId| topology.servers.get(server).is_some_and(|info| info.region == region);
        let has_half = |servers: &[ServerId]| {
            2 * servers.iter().filter(|server| is_inside(server)).count() >= servers.len()
        };
        let mut details = Vec::new();
        if has_half(voters) {
            details.push(format!(
                "It has most of the voters of {}, so without it no site could create an item or change the tour's stock. \
                 Move that scope to three regions.",
                topology.root
            ));
        }
        if has_half(&members) {
            details.push(
                "It has at least half of the servers, so without it the cluster would take no orders. Add servers elsewhere."
                    .to_owned(),
            );
        }
        let (subject, detail) = (format!("region {region:?}"), details.join(" "));
        (!details.is_empty()).then_some(Alarm { kind: AlarmKind::VitalRegion, subject, device: None, detail })
    };
    regions.into_iter().filter_map(warning).collect()
}
