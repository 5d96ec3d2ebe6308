//! This server's own lane: when to seal a batch, and what it comes after.
//!
//! Other lanes' batches are never applied on their own. They [queue](super::causes) here until an own batch names
//! them as causes, and are applied with it once a peer has acknowledged it. So every cut is some own batch and
//! exactly its past, all of it on two disks.
//!
//! Any peer's disk makes a batch safe. But a device that has been shown a cut can go on only at a host that has that
//! cut. So while its neighbours are silent, a server does not go by other peers' acknowledgements until it has been
//! isolated, and has sent its devices away. If the neighbours are only split off, they can then take the whole site.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use seamline_cluster::Tuning;
use seamline_core::{Group, LaneId, Moment, Position, fail_point};
use seamline_store::Frontier;

use super::cause_credit::{CauseCredit, weight};
use super::causes::{Cause, Unnamed};
use super::{Batch, Contents, StoreSummary};

/// How much a server seals that no peer has acknowledged, or its store has yet to merge. Beyond it, groups stay in their devices' outboxes.
const UNACKNOWLEDGED_BATCHES_MAX: usize = 64;
const UNACKNOWLEDGED_BYTES_MAX: usize = 4 << 20;
/// A lane with this many batches under way has no time to spare, and seals nothing ahead of its beat.
const BUSY_BATCHES: usize = 2;
/// For each so many under way, the beat is one interval longer. So slow commits make larger batches, and not a full lane.
const BATCHES_PER_INTERVAL: usize = 8;
/// Groups of scopes that are not hosted here change no row, but a cut should pass them before long.
const IDLE_SEAL_DELAY: Duration = Duration::from_secs(1);

/// An own batch that is not yet applied.
pub(super) struct Sealed {
    pub position: Position,
    pub batch: Arc<Batch>,
    pub causes: Vec<Cause>,
    pub groups: Vec<Group>,
    pub bytes: usize,
    pub at: Moment,
}

pub(super) struct OwnLane {
    pub id: LaneId,
    /// The number of the last batch sealed, and of the last that a peer has acknowledged.
    sealed_number: u64,
    acknowledged: u64,
    /// The last that a peer other than a neighbour has acknowledged. It counts only as the header says.
    far_acknowledged: u64,
    /// Whether no neighbour has been heard since this server started, or was last isolated.
    is_alone: bool,
    sealed_at: Moment,
    progress_at: Moment,
    /// How long the last batch that is safe took to become so.
    pub last_wait: Duration,
    sealed: VecDeque<Sealed>,
    /// The safe batches that the store has yet to merge, each with its size.
    unmerged: VecDeque<(Position, usize)>,
    /// The past of the last batch sealed, or before that, of the recovered state.
    named: Frontier,
    unnamed: Unnamed,
    pub credit: CauseCredit,
    /// The log as far as its last batch that is news.
    last_news: Option<Position>,
    /// The same for its last that may have a grant for a till here.
    last_grant: Option<Position>,
    /// Each lane's last batch that has groups, or was skipped, of those that the recovered state lacked.
    pub filled: Frontier,
}

impl OwnLane {
    pub fn new(id: LaneId, applied: Frontier, tuning: &Tuning, now: Moment) -> Self {
        Self {
            id,
            sealed_number: 0,
            acknowledged: 0,
            far_acknowledged: 0,
            is_alone: true,
            sealed_at: now,
            progress_at: now,
            last_wait: Duration::ZERO,
            sealed: VecDeque::new(),
            unmerged: VecDeque::new(),
            named: applied,
            unnamed: Unnamed::default(),
            credit: CauseCredit::new(tuning.causes_bytes),
            last_news: None,
            last_grant: None,
            filled: Frontier::default(),
        }
    }

    /// Notes a batch that has been appended to the log. It is news if it touches a scope that is hosted here. If it is not,
    /// and `deferrable_at` says when it came from an outsider, it is [deferred](super::causes).
    pub fn add_cause(&mut self, batch: &Arc<Batch>, state: &StoreSummary, deferrable_at: Option<Moment>) {
        let Batch { position, contents, .. } = &**batch;
        if self.named.includes(*position) {
            return;
        }
        let (me, topology) = (self.id.server, state.cluster_map.topology());
        // Nobody waits for a far host's cuts, and whatever it names at once, all its neighbours must.
        let is_news = contents.touches(|scope| {
            state.hosts(scope)
                && (topology.is_host(me, scope) || state.cluster_map.keepers(scope).is_level(me))
        });
        let may_have_grant = batch.may_have_grant_for(me, topology);
        self.last_news = is_news.then_some(*position).or(self.last_news);
        self.last_grant = may_have_grant.then_some(*position).or(self.last_grant);
        self.filled.extend((contents.groups > 0).then_some(*position));
        self.unnamed.push(Cause {
            position: *position,
            bytes: weight(batch, state),
            has_groups: contents.groups > 0,
            is_skipped: false,
            deferred_until: deferrable_at
                .filter(|_| !is_news && !may_have_grant)
                .map(|at| at + IDLE_SEAL_DELAY),
            batch: Some(batch.clone()),
        });
    }

    /// Notes that the log has skipped ahead in some lanes. Returns whether that passes over batches that the state
    /// never had, in which case no scope may be hosted until it has been copied anew.
    pub fn skip_to(&mut self, base: &Frontier) -> bool {
        let skipped: Vec<_> = base.beyond(&self.named).collect();
        if skipped.is_empty() {
            return false;
        }
        for cause in self.causes_mut() {
            cause.is_skipped |= base.includes(cause.position);
        }
        // They weigh nothing, so one batch names them all, and its cut is causally whole.
        for &position in &skipped {
            self.unnamed.push(Cause {
                position,
                bytes: 0,
                has_groups: false,
                is_skipped: true,
                deferred_until: None,
                batch: None,
            });
        }
        self.filled.extend(skipped.iter().copied());
        self.last_news = skipped.last().copied().or(self.last_news);
        true
    }

    /// A scope has become hosted, so batches that were not news when they came may be now.
    pub fn reconsider_news(&mut self) {
        self.unnamed.iter_mut().for_each(|cause| cause.deferred_until = None);
        self.last_news = self.last_with_groups().or(self.last_news);
    }

    /// Lets the next batch name the deferred causes that are `copied` or overdue. See [`Unnamed::release`].
    pub fn release_causes(&mut self, copied: &mut Frontier, now: Moment) {
        self.unnamed.release(copied, now);
    }

    fn last_with_groups(&self) -> Option<Position> {
        self.unnamed.iter().rfind(|cause| cause.has_groups).map(|cause| cause.position)
    }

    fn causes_mut(&mut self) -> impl Iterator<Item = &mut Cause> {
        self.sealed.iter_mut().flat_map(|sealed| &mut sealed.causes).chain(self.unnamed.iter_mut())
    }

    /// When the next batch should be sealed, if there is a reason to.
    ///
    /// An empty batch of another lane is never a reason, or two quiet servers would answer each other for ever.
    pub fn seal_at(
        &self,
        has_groups: bool,
        awaited: &Frontier,
        held: &Frontier,
        tuning: &Tuning,
    ) -> Option<Moment> {
        let sizes = self.sealed.iter().map(|sealed| sealed.bytes).chain(self.unmerged.iter().map(|it| it.1));
        if sizes.clone().count() >= UNACKNOWLEDGED_BATCHES_MAX
            || sizes.sum::<usize>() >= UNACKNOWLEDGED_BYTES_MAX
        {
            return None;
        }
        if self.sealed_number == 0 {
            // A damaged log may have to be refilled as far as the state before anything can come after that.
            return held.covers(&self.named).then_some(self.sealed_at);
        }
        let is_unnamed = |position: Option<Position>| position.is_some_and(|last| !self.named.includes(last));
        let is_awaited = awaited
            .beyond(&self.named)
            .any(|Position { lane, .. }| lane != self.id && held.number(lane) > self.named.number(lane));
        let is_awaited = is_awaited || (fail_point!("seal-for-empty-batches") && !self.unnamed.is_empty());
        if has_groups || is_awaited || is_unnamed(self.last_news) {
            Some(self.beat_at(tuning))
        } else {
            self.last_with_groups().map(|_| self.sealed_at + IDLE_SEAL_DELAY)
        }
    }

    /// When the next batch has gathered groups for long enough.
    pub fn beat_at(&self, tuning: &Tuning) -> Moment {
        self.sealed_at + tuning.seal_interval * (1 + self.batches_under_way() / BATCHES_PER_INTERVAL) as u32
    }

    pub fn has_time_to_spare(&self) -> bool {
        self.batches_under_way() < BUSY_BATCHES
    }

    fn batches_under_way(&self) -> usize {
        self.sealed.len() + self.unmerged.len()
    }

    /// Whether another lane may have brought a grant that no own batch names yet.
    pub fn has_unnamed_grant(&self) -> bool {
        self.last_grant.is_some_and(|last| !self.named.includes(last))
    }

    pub fn next_position(&self) -> Position {
        Position { lane: self.id, number: self.sealed_number + 1 }
    }

    /// Adds a batch to the lane, and returns it. It defers no cause that is `awaited`.
    pub fn seal(
        &mut self,
        (groups, contents): (Vec<Group>, Contents),
        floor: &Frontier,
        awaited: &Frontier,
        now: Moment,
    ) -> Arc<Batch> {
        // A quiet lane may not have another batch for a while.
        let may_defer = now < self.sealed_at + IDLE_SEAL_DELAY;
        let causes = self.unnamed.take(self.credit.bytes_max(), may_defer, awaited);
        let causes_bytes = causes.iter().map(|cause| cause.bytes).sum();
        let mut after: Frontier = causes.iter().map(|cause| cause.position).collect();
        if self.sealed_number == 0 {
            // The floor is in the past of the batch that raised it, which is itself beyond the floor.
            after.extend(self.named.beyond(floor));
        }
        self.named.extend(after.positions());
        let position = self.next_position();
        self.sealed_number = position.number;
        self.sealed_at = now;
        self.filled.extend((contents.groups > 0).then_some(position));
        self.credit.on_sealed(position, causes_bytes, self.unnamed.bytes());
        let bytes = contents.bytes as usize + causes_bytes;
        let batch = Arc::new(Batch { position, after: after.positions().collect(), contents });
        self.sealed.push_back(Sealed { position, batch: batch.clone(), causes, groups, bytes, at: now });
        batch
    }

    /// Whether there are batches in the log and in no step, and nothing will cause them to be named.
    pub fn has_tail(&self) -> bool {
        let is_empty_batch = |cause: &Cause| !cause.has_groups && !cause.is_skipped;
        self.sealed.is_empty() && !self.unnamed.is_empty() && self.unnamed.iter().all(is_empty_batch)
    }

    /// When the oldest batch after this number that nobody has acknowledged was sealed, and the number of the latest.
    pub fn unacknowledged_after(&self, number: u64) -> Option<(Moment, u64)> {
        let oldest =
            self.sealed.iter().find(|sealed| sealed.position.number > number.max(self.acknowledged))?;
        Some((oldest.at, self.sealed_number))
    }

    /// A peer holds this much of the lane on disk, with all its causes. Returns whether that is news which counts.
    pub fn on_acknowledged(&mut self, number: u64, is_neighbour: bool) -> bool {
        let before = self.acknowledged;
        if is_neighbour || self.is_alone || fail_point!("minority-shows-cuts") {
            self.acknowledged = self.acknowledged.max(number);
        } else {
            self.far_acknowledged = self.far_acknowledged.max(number);
        }
        self.acknowledged > before
    }

    /// A neighbour has gossiped. So it is only slow to acknowledge, and not split off, as far as concerns the batches
    /// that were sealed more than `margin` ago.
    pub fn on_neighbour_heard(&mut self, margin: Duration, now: Moment) {
        self.is_alone = false;
        if let Some(last) = self.sealed.iter().rfind(|sealed| now - sealed.at >= margin) {
            self.acknowledged = self.acknowledged.max(self.far_acknowledged.min(last.position.number));
        }
    }

    pub fn on_isolated(&mut self) {
        self.is_alone = true;
    }

    /// The next batch to apply: one that is on a peer's disk and on this server's.
    pub fn take_safe(&mut self, durable: &Frontier, now: Moment) -> Option<Sealed> {
        let oldest = self.sealed.front()?.position;
        let is_acknowledged = oldest.number <= self.acknowledged || fail_point!("receipt-from-one-disk");
        if !is_acknowledged || !durable.includes(oldest) {
            return None;
        }
        self.progress_at = now;
        self.last_wait = now - self.sealed[0].at;
        self.sealed.pop_front().inspect(|safe| self.unmerged.push_back((safe.position, safe.bytes)))
    }

    pub fn on_merged(&mut self, cut: &Frontier) {
        self.credit.on_merged(cut);
        self.unmerged.retain(|&(position, _)| !cut.includes(position));
    }

    pub fn is_acknowledged(&self, position: Position) -> bool {
        position.lane == self.id && position.number <= self.acknowledged
    }

    /// Whether the next batch could name all the groups that the log holds.
    pub fn is_current(&self) -> bool {
        self.credit.covers(self.unnamed.bytes()) || self.credit.covers(self.unnamed.due_bytes())
    }

    /// For how long the oldest batch that is not yet safe has been sealed.
    pub fn oldest_wait(&self, now: Moment) -> Duration {
        self.sealed.front().map_or(Duration::ZERO, |oldest| now - oldest.at)
    }

    /// For how long sealed batches have waited without any becoming safe.
    pub fn stalled_for(&self, now: Moment) -> Duration {
        self.sealed.front().map_or(Duration::ZERO, |oldest| now - oldest.at.max(self.progress_at))
    }
}
