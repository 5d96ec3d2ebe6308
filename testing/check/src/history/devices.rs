//! Devices: their runs, and which saved acts each run found on its disk.
//!
//! Saved acts form a tree. Each hangs on the one before it on the same disk; a wipe starts a new root, and a
//! rollback a new branch. Only the path from the last act back to its root is on the disk at the end.

use super::{Act, ActId, Fate, Name, Outcome};
use crate::record::FaultKind;
use crate::record::reader::Moment;

#[derive(Default)]
pub struct Device {
    pub runs: Vec<Run>,
    pub acts: Vec<ActId>,
    /// Faults that have begun and not ended.
    pub faults: Vec<FaultKind>,
    /// What its next run will find.
    pub next_disk: Disk,
    /// When a fault replaced its disk, and with what.
    replacements: Vec<(i64, Disk)>,
    pub server: Option<u64>,
    /// When the last `sync` that succeeded in its last run was asked for.
    pub synced_us: Option<i64>,
}

/// What a run found on the disk, from least lost to most.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Disk {
    #[default]
    Intact,
    RolledBack {
        as_of_us: i64,
    },
    Wiped,
}

impl Disk {
    pub fn lost_edits(self) -> bool {
        matches!(self, Self::RolledBack { .. } | Self::Wiped)
    }
}

/// One start of a device's process.
pub struct Run {
    pub ready: Moment,
    pub name: Name,
    pub home: Name,
    pub holder: Name,
    pub disk: Disk,
    /// Runs of one epoch continue one view, which must never go back.
    pub epoch: u32,
    /// The last saved act that it found on the disk.
    inherited: Option<ActId>,
    /// After each answer, the last of this run's acts that was known to be saved.
    heads: Vec<(i64, ActId)>,
    /// Its saved acts, in the order of their groups.
    pub saved: Vec<ActId>,
}

impl Run {
    /// The last act that the device was known to have on its disk before `at_us`.
    pub fn head_before(&self, at_us: i64) -> Option<ActId> {
        let known = self.heads.partition_point(|&(told_us, _)| told_us < at_us);
        self.heads[..known].last().map(|&(_, head)| head).or(self.inherited)
    }
}

impl Device {
    pub fn start(&mut self, ready: Moment, name: Name, home: Name, holder: Name) {
        let disk = std::mem::take(&mut self.next_disk);
        let epoch = self.runs.last().map_or(0, |last| last.epoch + u32::from(disk != Disk::Intact));
        self.synced_us = None;
        self.runs.push(Run {
            ready,
            name,
            home,
            holder,
            disk,
            epoch,
            inherited: None,
            heads: Vec::new(),
            saved: Vec::new(),
        });
    }

    pub fn suffer(&mut self, at_us: i64, kind: FaultKind) {
        self.faults.push(kind);
        self.next_disk = match kind {
            FaultKind::Wipe => Disk::Wiped,
            FaultKind::Rollback { as_of_us } => self.disk_copied_at(as_of_us),
            _ => self.next_disk,
        };
        if matches!(kind, FaultKind::Wipe | FaultKind::Rollback { .. }) {
            self.replacements.push((at_us, self.next_disk));
        }
    }

    /// A copy is of what the last run left, unless an earlier fault had replaced that and no run had begun since.
    fn disk_copied_at(&self, as_of_us: i64) -> Disk {
        let replacement = self.replacements.iter().rfind(|&&(at_us, _)| at_us < as_of_us);
        let has_run_since = |at_us| self.runs.iter().any(|run| (at_us..as_of_us).contains(&run.ready.at_us));
        let untouched = replacement.filter(|&&(at_us, _)| !has_run_since(at_us));
        untouched.map_or(Disk::RolledBack { as_of_us }, |&(_, disk)| disk)
    }

    /// Whether it is still unable to sync at the end of the record.
    pub fn is_away(&self) -> bool {
        self.faults.iter().any(|kind| {
            !matches!(kind, FaultKind::Clock | FaultKind::SlowLink | FaultKind::SlowDisk | FaultKind::Split)
        })
    }

    /// Whether the process of `run` stopped, or may have, before the record did.
    pub fn was_cut_short(&self, run: u32) -> bool {
        run as usize + 1 < self.runs.len() || self.is_away()
    }

    /// Links its saved acts into their tree, and marks those that it still has at the end as kept.
    pub fn trace_lineage(&mut self, acts: &mut [Act]) {
        for &id in &self.acts {
            let act = &acts[id.0 as usize];
            if let Some(saved) = act.saved() {
                let run = &mut self.runs[act.run as usize];
                let sequence = |id: ActId| acts[id.0 as usize].saved().map(|saved| saved.group.sequence);
                let head =
                    run.heads.last().map(|&(_, head)| head).filter(|&head| sequence(head) > sequence(id));
                run.heads.push((saved.told.at_us, head.unwrap_or(id)));
                run.saved.push(id);
            }
        }
        for index in 0..self.runs.len() {
            let mut previous = head_found(&self.runs[..index], self.runs[index].disk);
            let run = &mut self.runs[index];
            run.inherited = previous;
            run.saved.sort_by_key(|id| acts[id.0 as usize].saved().map(|saved| saved.group.sequence));
            for &id in &run.saved {
                if let Outcome::Saved(saved) = &mut acts[id.0 as usize].outcome {
                    saved.previous = previous.replace(id);
                }
            }
        }
        let mut kept = head_found(&self.runs, self.next_disk).filter(|_| !self.is_away());
        while let Some(Outcome::Saved(saved)) = kept.map(|id| &mut acts[id.0 as usize].outcome) {
            saved.fate = Fate::Kept;
            kept = saved.previous;
        }
    }
}

/// The last saved act that is certain to be on `disk` after the `earlier` runs.
fn head_found(earlier: &[Run], disk: Disk) -> Option<ActId> {
    let as_of_us = match disk {
        Disk::Intact => i64::MAX,
        Disk::RolledBack { as_of_us } => as_of_us,
        Disk::Wiped => return None,
    };
    earlier.iter().rfind(|run| run.ready.at_us < as_of_us)?.head_before(as_of_us)
}
