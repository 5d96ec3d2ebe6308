//! The production state machines of servers and devices, under a seeded network, disk and clock.
//!
//! One seed decides everything about a run, so a failure replays exactly. `testing/sim/README.md` is the tour.
//!
//! | part | what it is |
//! | --- | --- |
//! | `plan` | what a seed draws: the cluster, its tuning, the traffic and the kinds of fault |
//! | `theme` | kinds of run, which aim at what chance seldom arranges |
//! | `story` | the phases of a run, and what must hold at the end of each |
//! | `disaster`, `relapse` | the phases that end some runs |
//! | `churn`, `forgery`, `ousting`, `parting`, `revival`, `rot`, `thinning`, `twins` | the scripts that themes add |
//! | `steps` | what all those are made of: healing, waiting and auditing |
//! | `world` | time, the network, the processes, and the faults that befall them |
//! | `machine` | the clock and the disks under one process |
//! | `workload` | an app, on the device library's public API |
//! | `oracle` | what really happened, and whether the store agrees |
//! | `fail_points` | known bugs, and the runs that must catch them |
//! | `script` | runs the scripts in `traces/`, which leave nothing to chance and print their messages |
//! | `metadata` | a calm run that measures what causality costs |
//! | `nearby` | a site with no uplink, whose devices pass hints to each other |
//! | `scenes` | troubles that are set up by hand, since no seed is sure to reach them |

mod abandonment;
mod afterlife;
mod box_office;
mod churn;
mod coverage;
mod darkness;
mod dice;
mod disaster;
mod fail_points;
mod forgery;
mod machine;
mod metadata;
mod nearby;
mod oracle;
mod ousting;
mod parting;
mod plan;
mod relapse;
mod revival;
mod rot;
mod scenes;
mod script;
mod steps;
mod story;
mod stranding;
mod swindle;
mod theme;
mod thinning;
mod twins;
mod usurping;
mod violation;
mod workload;
mod world;

pub use coverage::Coverage;
pub use fail_points::{Catch, Guard, Miss};
pub use metadata::{Metadata, measure_metadata};
pub use nearby::{DarkSite, PlainPapers, measure_dark_site, run_dark_site};
pub use script::Script;
pub use story::{Outcome, run};
pub use theme::Theme;
pub use violation::{Rule, Violation};
