//! Keeps one process in the state that the faults on it call for, however they overlap.
//!
//! A process that ends by itself is started again a second later, as an init system would.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::Process;
use crate::workload::{Cause, Harm};

const RESTART_DELAY: Duration = Duration::from_secs(1);
/// Where a device keeps its witness, and whatever else it puts beside that. A wipe erases it, and a rollback does not.
pub const WITNESS_FOLDER: &str = "secure";

/// One step of a fault, for one process.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Blow {
    /// Copy its disk, for a rollback to come.
    CopyDisk(Cause),
    /// Begin to harm it.
    Strike(Cause, Harm),
    /// Stop harming it.
    Heal(Cause),
}

/// A process ended by itself, and was started again.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Exit {
    pub at_s: f64,
    pub was_under_fault: bool,
    /// Its exit status and the end of its log.
    pub how: String,
}

/// A process and the faults that it is under.
pub struct Supervisor {
    /// Its owner starts it, whenever [`Self::start_due`] says so.
    pub process: Process,
    harms: BTreeMap<Cause, Harm>,
    not_before: Instant,
}

impl Supervisor {
    /// Supervises a process that is under no fault yet.
    pub fn new(process: Process) -> Self {
        Self { process, harms: BTreeMap::new(), not_before: Instant::now() }
    }

    /// What is being done to it for a cause.
    pub fn harm(&self, cause: Cause) -> Option<Harm> {
        self.harms.get(&cause).copied()
    }

    /// Whether it is under a harm that passes a test.
    pub fn is_under(&self, test: impl Fn(Harm) -> bool) -> bool {
        self.harms.values().any(|&harm| test(harm))
    }

    /// When to start it, if it is not running and should be.
    pub fn start_due(&self) -> Option<Instant> {
        let is_held_down = self.is_under(|harm| harm.kills() || harm == Harm::Pause);
        (self.process.id().is_none() && !is_held_down).then_some(self.not_before)
    }

    /// If the process has ended by itself, says how, and arranges its restart.
    pub fn notice_exit(&mut self) -> Option<String> {
        let status = self.process.exited()?;
        self.not_before = Instant::now() + RESTART_DELAY;
        Some(format!("{status}: {}", self.process.last_words()))
    }

    /// Carries out a step. Harms to the network are only noted: the proxy does those.
    pub async fn take(&mut self, blow: Blow) -> Result<()> {
        let copy = |cause| format!("data-for-{cause:?}");
        let changed = match blow {
            Blow::CopyDisk(cause) => {
                self.process.copy_disk(&copy(cause)).await?;
                Some(Harm::Pause)
            }
            Blow::Strike(cause, harm) => {
                self.harms.insert(cause, harm);
                if harm.kills() {
                    self.process.kill().await;
                }
                if harm == Harm::Wipe {
                    self.process.erase("data").await?;
                    self.process.erase(WITNESS_FOLDER).await?;
                } else if harm.loses_data() {
                    self.process.restore_disk(&copy(cause)).await?;
                }
                Some(harm)
            }
            Blow::Heal(cause) => self.harms.remove(&cause),
        };
        match changed {
            Some(Harm::Pause) => self.process.set_paused(self.is_under(|harm| harm == Harm::Pause)),
            Some(Harm::DiskFull) => {
                self.process.set_disk_full(self.is_under(|harm| harm == Harm::DiskFull))?
            }
            Some(Harm::SlowDisk { .. }) => {
                let sync_times = self.harms.values().filter_map(|harm| match harm {
                    Harm::SlowDisk { sync_ms } => Some(Duration::from_secs_f64(sync_ms / 1e3)),
                    _ => None,
                });
                self.process.slow_disk(sync_times.max())?;
            }
            Some(Harm::Clock { .. }) => {
                let skew_s = |harm: &Harm| if let Harm::Clock { skew_s } = *harm { skew_s } else { 0.0 };
                self.process.skew_clock(self.harms.values().map(skew_s).sum())?;
            }
            _ => {}
        }
        Ok(())
    }
}
