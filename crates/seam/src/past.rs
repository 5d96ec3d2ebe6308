//! The past of the decisions that a voter remembers: the batches that its server has merged since its last checkpoint.
//!
//! A decision is synced at once, and the cut that it was made at only with the next checkpoint. If the lanes' logs then lost
//! a batch of that cut, the voters would remember a decision that can never be emitted, and whose units may have been sold.
//! The seam could neither go on nor safely be forced. So each record of the seams' log carries the steps that were merged
//! since the record before, and a start hands their batches to the lanes' log. Whoever remembers a decision that it has made,
//! or has forgotten one because its cut had it, can then bring that cut back.
//!
//! The lanes' log cannot take a step whose cause is lost, and a member that is away may yet bring that cause. Such a step is
//! carried along by every rewrite, or it would keep its file, and all later ones, for as long as the member stays away.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use seamline_core::{Bytes, LaneId, Position, codec, fail_point};
use seamline_log::Batch;
use seamline_store::Frontier;
use seamline_store::disk::{Result, Volume};

/// With so much waiting, it is written although no voter has anything to write. It would hold up the next decision.
const UNWRITTEN_BYTES_MAX: usize = 256 << 10;
/// So it is at the second tick that finds it waiting. A busy seam has written it by then.
const UNWRITTEN_TICKS_MAX: u32 = 2;
/// A sync that sees so many ticks has taken longer than the time between two.
const SLOW_SYNC_TICKS: u32 = 2;

/// The cut that a step led to, and an encoded list of its batches.
pub(super) type Step = (Position, Bytes);

#[derive(Default)]
pub(super) struct Past {
    unwritten: VecDeque<Step>,
    unwritten_bytes: usize,
    /// How many ticks have found some of that waiting, while far servers wait to hear that it is durable.
    waited_ticks: u32,
    /// How many ticks the sync under way, or else the last, has taken.
    sync_ticks: u32,
    is_syncing: bool,
    /// The last cut whose steps are written, the last that the sync under way covers, and the last that is synced.
    written_cut: Option<Position>,
    syncing_cut: Option<Position>,
    synced_cut: Option<Position>,
    /// The files with steps that no checkpoint is known to have, and the last cut of each lane in them.
    files: BTreeMap<u64, Frontier>,
    /// The steps of earlier starts that the lanes' log is not known to hold, each with a file that has it.
    /// A start may find one in many files, and must carry only one copy along.
    unheld: BTreeMap<(LaneId, u64, Bytes), u64>,
    /// What the start has found beyond the state.
    pub found: Vec<Arc<Batch>>,
}

impl Past {
    /// Takes the steps of a record that the start has read. The state has `applied`.
    pub fn replay(&mut self, file: u64, steps: Vec<Step>, applied: &Frontier) -> Result<()> {
        for (cut, batches) in steps.into_iter().filter(|(cut, _)| !applied.includes(*cut)) {
            self.found.extend(codec::decode::<Vec<_>>(&batches).map_err(Volume::Seams.damaged())?);
            self.unheld.entry((cut.lane, cut.number, batches)).or_insert(file);
        }
        Ok(())
    }

    pub fn add(&mut self, step: Step) {
        self.unwritten_bytes += step.1.len();
        self.unwritten.push_back(step);
    }

    pub fn is_due(&self) -> bool {
        self.unwritten_bytes >= UNWRITTEN_BYTES_MAX || self.waited_ticks >= UNWRITTEN_TICKS_MAX
    }

    /// Call it at every tick, if far servers keep no copies of what this one has declared.
    ///
    /// On a slow disk it does nothing. The word would come too late, and a decision would have to wait for that sync too.
    pub fn hurry(&mut self) {
        self.sync_ticks = self.sync_ticks.saturating_add(self.is_syncing.into());
        let is_worthwhile = !self.unwritten.is_empty() && self.sync_ticks < SLOW_SYNC_TICKS;
        self.waited_ticks = if is_worthwhile { self.waited_ticks + 1 } else { 0 };
    }

    pub fn on_sync_started(&mut self) {
        self.syncing_cut = self.written_cut;
        self.sync_ticks = 0;
        self.is_syncing = true;
    }

    pub fn on_synced(&mut self) {
        self.synced_cut = self.syncing_cut;
        self.is_syncing = false;
    }

    pub fn durable_cut(&self) -> Option<Position> {
        if fail_point!("unwritten-copies-are-declared") {
            return self.unwritten.back().map(|(cut, _)| *cut).or(self.written_cut);
        }
        self.synced_cut
    }

    /// The steps for the next record, which goes into this file.
    pub fn take_unwritten(&mut self, file: u64) -> VecDeque<Step> {
        if let Some((cut, _)) = self.unwritten.back() {
            self.files.entry(file).or_default().advance(*cut);
            self.written_cut = Some(*cut);
        }
        self.unwritten_bytes = 0;
        self.waited_ticks = 0;
        std::mem::take(&mut self.unwritten)
    }

    pub fn unheld(&self) -> impl Iterator<Item = Step> {
        self.unheld.keys().cloned().map(|(lane, number, batches)| (Position { lane, number }, batches))
    }

    /// Says that the unheld steps are durable in this file.
    pub fn on_carried(&mut self, file: u64) {
        self.unheld.values_mut().for_each(|kept_in| *kept_in = file);
    }

    /// Forgets the steps whose cuts need no keeping any more. The lanes' log has `held`.
    pub fn forget(&mut self, held: &Frontier, is_spent: impl Fn(Position) -> bool) {
        self.unheld.retain(|&(lane, number, _), &mut file| {
            let cut = Position { lane, number };
            let is_settled = held.includes(cut) || is_spent(cut);
            if is_settled {
                self.files.entry(file).or_default().advance(cut);
            }
            !is_settled
        });
        while self.unwritten.front().is_some_and(|(cut, _)| is_spent(*cut))
            && let Some((_, batches)) = self.unwritten.pop_front()
        {
            self.unwritten_bytes -= batches.len();
        }
        self.files.retain(|_, cuts| !cuts.positions().all(&is_spent));
    }

    /// The oldest file that must be kept.
    pub fn oldest_file(&self) -> Option<u64> {
        self.files.keys().chain(self.unheld.values()).min().copied()
    }
}
