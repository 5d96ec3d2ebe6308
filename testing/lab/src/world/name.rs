//! The names of sales and scans. Each holds the id of the action that made it, so that whichever host sees
//! it at a gate knows which tap it was.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::{DeviceIndex, Job, SiteIndex, World};

/// The day that the run is on.
pub const TODAY: &str = "today";

/// What the keys of the counters begin with.
pub const COUNTER_PREFIX: &str = "count/";

/// What the ids of the sales that auditors watch begin with, and what the others do.
const AUDITED: &str = "a";
const UNAUDITED: &str = "b";
const AUDITED_STALLS_MAX: usize = 8;
/// About how many of a site's sales its auditors see each second, if it has that many.
const AUDITED_SALES_PER_S: f64 = 25.0;

/// Names one action of one device, across all its restarts.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ActionId {
    /// Who acted.
    pub device: DeviceIndex,
    /// How many actions it had taken before.
    pub number: u32,
}

impl ActionId {
    /// Finds the id in the name of a sale or a scan, with or without the stamp that a device adds.
    pub fn in_name(name: &str) -> Option<Self> {
        let id = name.rsplit('/').next()?.trim_start_matches(|letter: char| letter.is_ascii_lowercase());
        let (device, number) = id.split('~').next()?.split_once('-')?;
        Some(Self { device: DeviceIndex(device.parse().ok()?), number: number.parse().ok()? })
    }
}

impl fmt::Display for ActionId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}", self.device.0, self.number)
    }
}

impl World {
    /// A stall's name.
    pub fn stall_name(stall: usize) -> String {
        format!("stall{stall}")
    }

    /// The name of a past day, counted from 0. The names sort as the days do.
    pub fn past_day_name(day: u32) -> String {
        format!("past{day:03}")
    }

    /// The name of the sale that an action of a till makes today.
    pub fn sale_name(&self, id: ActionId) -> String {
        let device = &self.fleet[id.device];
        let stall = if let Job::Till { stall } | Job::Gateway { stall, .. } = device.job { stall } else { 0 };
        let sales_per_stall = self.workload.traffic.actions_per_s
            / self.fleet.sites.iter().map(|site| site.stalls).sum::<usize>() as f64;
        let audited_stalls = self.fleet[device.site].stalls.min(AUDITED_STALLS_MAX);
        let one_in = (sales_per_stall * audited_stalls as f64 / AUDITED_SALES_PER_S).ceil().max(1.0) as u32;
        let sample = if id.number.is_multiple_of(one_in) { AUDITED } else { UNAUDITED };
        format!("{}/{TODAY}/{}/{sample}{id}", self.fleet[device.site].name, Self::stall_name(stall))
    }

    /// The sample that a site's auditors watch: each stall in it, with the start of its sales' ids.
    pub fn audited(&self, site: SiteIndex) -> impl Iterator<Item = (String, &'static str)> + use<> {
        (0..self.fleet[site].stalls.min(AUDITED_STALLS_MAX)).map(|stall| (Self::stall_name(stall), AUDITED))
    }
}

#[cfg(test)]
mod tests {
    use super::super::example_world;
    use super::*;

    #[test]
    fn an_action_is_found_again_in_the_name_of_its_sale_or_scan() {
        let id = ActionId { device: DeviceIndex(20), number: 7 };
        assert_eq!(ActionId::in_name(&example_world("smoke").sale_name(id)), Some(id));
        assert_eq!(ActionId::in_name(&id.to_string()), Some(id));
    }
}
