//! The `[[fault]]` tables, and schedules of them drawn at random.

use std::fmt;

use rand::Rng;
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};

use super::Workload;
use crate::random::{Stream, seeded};

/// A device is asked what it holds this long before it is cut off, so that the fault itself is not delayed.
const BRACE_S: f64 = 0.25;

/// Something that goes wrong for a while.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "FaultTable")]
pub struct Fault {
    /// When it starts.
    pub at_s: f64,
    /// How long it lasts, if not for ever.
    pub for_s: Option<f64>,
    /// What is done.
    #[serde(flatten)]
    pub harm: Harm,
    /// To what.
    pub target: Target,
    /// To how many of them.
    pub count: usize,
}

/// What a fault does to a process, always from outside it.
#[derive(Debug, Clone, Copy, PartialEq, Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Harm {
    /// Kills it, and starts it again when the fault ends.
    Kill,
    /// Freezes it.
    Pause,
    /// Cuts it off from everything.
    Isolate,
    /// Kills it and empties its disk.
    Wipe,
    /// Kills it and puts back an earlier copy of its disk.
    Rollback {
        /// How long before the fault the copy is made.
        age_s: f64,
    },
    /// Cuts servers off from the other servers, but not from devices.
    Split,
    /// Shifts its wall clock.
    Clock {
        /// By how much.
        skew_s: f64,
    },
    /// Makes its connections slow and lossy.
    SlowLink {
        /// Added to every round trip.
        delay_ms: f64,
        /// The share of packets lost, each way.
        loss: f64,
    },
    /// Makes its writes to files fail.
    DiskFull,
    /// Makes its durable writes slow.
    SlowDisk {
        /// What each takes.
        sync_ms: f64,
    },
    /// Cuts devices off from the servers, but not from each other.
    Uplink,
}

/// What a fault is done to.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Target {
    /// Servers drawn from the seed.
    Server,
    /// The servers with the most devices connected.
    BusiestServer,
    /// The leader of the running flash sale's seam, or else of the busiest seam.
    SeamLeader,
    /// All the servers of regions drawn from the seed.
    Region,
    /// All the servers of the regions with the most devices.
    LargestRegion,
    /// Devices drawn from the seed.
    Device,
    /// The devices with the highest rates.
    BusiestDevice,
    /// All the devices of sites drawn from the seed.
    Site,
    /// All the devices of the sites with the most devices.
    LargestSite,
    /// The servers of the last fault above this one that strikes servers.
    SameServer,
    /// The devices of the last fault above this one that strikes devices.
    SameDevices,
}

/// Why a process is being harmed. It may have several causes at once.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Cause {
    /// Its site is one of the backlog's, and has not returned yet.
    Backlog,
    /// The workload's fault with this index.
    Fault(usize),
}

/// A fault as it is written. Serde cannot refuse unknown keys beside a flattened enum, so this does.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct FaultTable {
    at_s: f64,
    for_s: Option<f64>,
    kind: String,
    target: Target,
    count: Option<usize>,
    age_s: Option<f64>,
    skew_s: Option<f64>,
    delay_ms: Option<f64>,
    loss: Option<f64>,
    sync_ms: Option<f64>,
}

impl TryFrom<FaultTable> for Fault {
    type Error = String;

    fn try_from(mut table: FaultTable) -> Result<Self, String> {
        let harm = match table.kind.as_str() {
            "kill" => Harm::Kill,
            "pause" => Harm::Pause,
            "isolate" => Harm::Isolate,
            "wipe" => Harm::Wipe,
            "rollback" => Harm::Rollback { age_s: table.age_s.take().ok_or("a rollback needs age_s")? },
            "split" => Harm::Split,
            "clock" => Harm::Clock { skew_s: table.skew_s.take().ok_or("a clock fault needs skew_s")? },
            "slow_link" => match (table.delay_ms.take(), table.loss.take()) {
                (None, None) => return Err("a slow_link needs delay_ms, loss or both".into()),
                (delay_ms, loss) => {
                    Harm::SlowLink { delay_ms: delay_ms.unwrap_or(0.0), loss: loss.unwrap_or(0.0) }
                }
            },
            "disk_full" => Harm::DiskFull,
            "slow_disk" => {
                Harm::SlowDisk { sync_ms: table.sync_ms.take().ok_or("a slow_disk needs sync_ms")? }
            }
            "uplink" => Harm::Uplink,
            unknown => {
                return Err(format!(
                    "unknown kind `{unknown}`: use kill, pause, isolate, wipe, rollback, split, clock, \
                     slow_link, disk_full, slow_disk or uplink"
                ));
            }
        };
        let FaultTable { at_s, for_s, kind, target, count, age_s, skew_s, delay_ms, loss, sync_ms } = table;
        let unused = [
            ("age_s", age_s),
            ("skew_s", skew_s),
            ("delay_ms", delay_ms),
            ("loss", loss),
            ("sync_ms", sync_ms),
        ];
        if let Some((key, _)) = unused.iter().find(|(_, value)| value.is_some()) {
            return Err(format!("{key} means nothing to a fault of kind {kind}"));
        }
        Ok(Self { at_s, for_s, harm, target, count: count.unwrap_or(1) })
    }
}

impl Fault {
    /// When its targets are chosen: at its start, or when a rollback's copy is made. Which devices are chosen
    /// does not depend on the moment, so they are chosen in time to be asked what they hold.
    pub fn aimed_at_s(&self) -> f64 {
        let age_s = if let Harm::Rollback { age_s } = self.harm { age_s } else { 0.0 };
        (self.at_s - age_s).min(self.braced_at_s().unwrap_or(self.at_s))
    }

    /// When its devices are asked what they hold, if it cuts any off.
    pub fn braced_at_s(&self) -> Option<f64> {
        (!self.target.is_server() && self.harm.cuts_off()).then_some(self.at_s - BRACE_S)
    }

    /// When it ends in a run of this length. Infinite if it has no `for_s`.
    pub fn until_s(&self, duration_s: f64) -> f64 {
        self.for_s.map_or(f64::INFINITY, |for_s| (self.at_s + for_s).min(duration_s))
    }
}

impl Workload {
    /// Each split that ends, by its index, with the time of its end.
    pub fn ended_splits(&self) -> impl Iterator<Item = (usize, f64)> {
        let splits = self.faults.iter().enumerate().filter(|(_, fault)| fault.harm == Harm::Split);
        splits
            .map(|(index, fault)| (index, fault.until_s(self.duration_s)))
            .filter(|(_, until_s)| until_s.is_finite())
    }

    /// The fault whose targets another takes over, if that has `same-server` or `same-devices`.
    pub fn fault_followed_by(&self, index: usize) -> Option<usize> {
        let target = self.faults[index].target;
        let above =
            self.faults[..index].iter().rposition(|other| other.target.is_server() == target.is_server());
        above.filter(|_| matches!(target, Target::SameServer | Target::SameDevices))
    }
}

impl Harm {
    /// Whether the process is down for as long as it lasts.
    pub fn kills(self) -> bool {
        self == Self::Kill || self.loses_data()
    }

    /// Whether the process comes back without some of what it had written.
    pub fn loses_data(self) -> bool {
        matches!(self, Self::Wipe | Self::Rollback { .. })
    }

    /// Whether a device goes on working, and reaches no server.
    pub fn takes_offline(self) -> bool {
        matches!(self, Self::Isolate | Self::Uplink | Self::SlowLink { .. }) && self.cuts_off()
    }

    /// Whether a device can neither ask for rights nor hand them back for as long as it lasts.
    pub fn cuts_off(self) -> bool {
        match self {
            Self::Clock { .. } | Self::SlowDisk { .. } => false,
            Self::SlowLink { loss, .. } => loss >= 1.0,
            _ => true,
        }
    }
}

impl Target {
    /// Whether it stands for servers, and not for devices.
    pub fn is_server(self) -> bool {
        matches!(
            self,
            Self::Server
                | Self::BusiestServer
                | Self::SeamLeader
                | Self::Region
                | Self::LargestRegion
                | Self::SameServer
        )
    }
}

impl fmt::Display for Harm {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Kill => "kill",
            Self::Pause => "pause",
            Self::Isolate => "isolate",
            Self::Wipe => "wipe",
            Self::Rollback { .. } => "rollback",
            Self::Split => "split",
            Self::Clock { .. } => "clock",
            Self::SlowLink { .. } => "slow_link",
            Self::DiskFull => "disk_full",
            Self::SlowDisk { .. } => "slow_disk",
            Self::Uplink => "uplink",
        })
    }
}

/// The least time between the end of one drawn server fault and the start of the next. The promises cover
/// the loss of one server's disk at a time, so a server gets this long to catch up.
const SERVER_RECOVERY_S: f64 = 10.0;

/// Draws a schedule for a workload: servers fail one after another, and devices at any time.
pub fn draw_faults(workload: &Workload, seed: u64) -> Vec<Fault> {
    let mut random = seeded(seed, Stream::FaultSchedule, 0);
    let mut faults = Vec::new();
    let mut device_targets = vec![Target::Device, Target::BusiestDevice];
    if workload.fleet.sites > workload.backlog.as_ref().map_or(0, |backlog| backlog.sites) {
        device_targets.push(Target::Site);
    }
    for targets in [vec![Target::Server, Target::BusiestServer, Target::SeamLeader], device_targets] {
        let mut at_s: f64 = random.random_range(2.0..8.0_f64).round();
        while at_s < workload.duration_s {
            let for_s = random.random_range(1.0..12.0_f64).round();
            let target = *targets.choose(&mut random).expect("there are targets");
            let count = match target {
                Target::Device | Target::BusiestDevice => {
                    random.random_range(1..=workload.fleet.devices.div_ceil(20))
                }
                _ => 1,
            };
            let harm = draw_harm(&mut random, target, at_s);
            faults.push(Fault { at_s, for_s: Some(for_s), harm, target, count });
            let earliest_s = if target.is_server() { for_s + SERVER_RECOVERY_S } else { 1.0 };
            at_s += earliest_s + random.random_range(0.0..10.0_f64).round();
        }
    }
    faults.sort_by(|one, other| one.at_s.total_cmp(&other.at_s));
    faults
}

fn draw_harm(random: &mut impl Rng, target: Target, at_s: f64) -> Harm {
    let mut harms = vec![
        Harm::Kill,
        Harm::Pause,
        Harm::Isolate,
        Harm::Wipe,
        Harm::Rollback { age_s: random.random_range(1.0..=at_s.min(30.0)).round() },
        Harm::Clock { skew_s: random.random_range(-172_800.0..172_800.0_f64).round() },
        Harm::SlowLink {
            delay_ms: random.random_range(20.0..800.0_f64).round(),
            loss: f64::from(random.random_range(0..20)) / 100.0,
        },
        Harm::DiskFull,
    ];
    if target.is_server() {
        harms.push(Harm::Split);
    }
    *harms.choose(random).expect("there are harms")
}

#[cfg(test)]
mod tests {
    use super::super::example;
    use super::*;

    #[test]
    fn drawn_schedules_are_valid_and_fail_one_server_at_a_time() {
        for seed in 0..50 {
            let mut workload = example("faults");
            workload.faults = draw_faults(&workload, seed);
            workload.validate().unwrap();
            assert_eq!(workload.faults, draw_faults(&workload, seed));
            let on_servers: Vec<_> =
                workload.faults.iter().filter(|fault| fault.target.is_server()).collect();
            assert!(on_servers.len() > 3);
            assert!(on_servers.windows(2).all(|pair| pair[0].until_s(f64::MAX) < pair[1].at_s));
        }
    }
}
