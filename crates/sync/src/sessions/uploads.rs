//! Groups on their way from devices into this server's lane.
//!
//! Each device has its own short queue, and batches are filled from the queues in turn. A device that has just
//! made one sale goes first, so a site that drains hours of backlog delays it by one batch at most.
//!
//! A group that its home has already merged gets a receipt, and stays out of the lane. Marks are kept for each scope,
//! so a different group under that dot would be merged wherever the first made no edit.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use seamline_cluster::{SessionId, Tuning, Wait};
use seamline_core::limits::{UPLOAD_WINDOW_BYTES, UPLOAD_WINDOW_GROUPS};
use seamline_core::protocol::{ToDevice, Upload};
use seamline_core::{Dot, Edit, Group, Identity, Moment, Position, WriterId, check_edits, codec, invariant};
use seamline_store::late_marker;

use super::Trouble;
use super::backlogs::{Backlogs, GROUPS_PER_TURN};
use super::forgers::Forgers;
use super::uses::Uses;
use crate::access::{Clerk, Custody, Entitlement, check_creations};
use crate::cuts::Context;

pub(super) struct Uploads {
    pub clerk: Clerk,
    pub forgers: Forgers,
    queues: BTreeMap<SessionId, Queue>,
    /// Sessions with groups to seal: those that had none until just now, and the rest.
    fresh: VecDeque<SessionId>,
    pub backlogs: Backlogs,
    /// What was taken for the batch being sealed, and then for each sealed batch that is not yet applied.
    taken: Vec<Owed>,
    sealed: VecDeque<(Position, Vec<Owed>)>,
}

#[derive(Default)]
struct Queue {
    groups: VecDeque<Queued>,
    /// For each of the device's runs, the last group known to be in this lane or its past.
    admitted: BTreeMap<WriterId, u64>,
    /// The runs that began before the cluster was restored.
    late: BTreeSet<WriterId>,
    /// Uploaded and not yet given a receipt.
    window_groups: usize,
    window_bytes: usize,
    /// For each of those groups, oldest first, how it waits and since when.
    arrivals: VecDeque<(Wait, Moment)>,
    /// Set if the device is revoked. Its groups then wait here already wrapped for quarantine.
    custody: Option<Custody>,
    uses: Uses,
}

struct Queued {
    group: Group,
    bytes: usize,
    /// If so, it waits only for its turn at a receipt.
    is_merged: bool,
}

/// A receipt that is owed, and how much of the window it frees.
struct Owed {
    session: SessionId,
    dot: Dot,
    groups: usize,
    bytes: usize,
}

impl Uploads {
    pub fn new(clerk: Clerk, tuning: &Tuning) -> Self {
        let (forgers, queues, fresh, taken, sealed) = Default::default();
        Self { clerk, forgers, queues, fresh, backlogs: Backlogs::new(tuning), taken, sealed }
    }

    pub fn open(
        &mut self,
        session: SessionId,
        writers: &[WriterId],
        late_runs: usize,
        custody: Option<Custody>,
    ) {
        let admitted = writers.iter().map(|&writer| (writer, 0)).collect();
        let late = writers.iter().copied().take(late_runs).collect();
        self.queues.insert(session, Queue { admitted, late, custody, ..Queue::default() });
    }

    /// Drops what is not yet sealed. The device still has it.
    pub fn close(&mut self, session: SessionId) {
        self.queues.remove(&session);
    }

    pub fn admit(
        &mut self,
        session: SessionId,
        (identity, entitlement): (&Identity, &mut Entitlement),
        upload: Upload,
        context: &mut Context,
    ) -> Result<(), Trouble> {
        let queue = self.queues.get_mut(&session).expect("the session has a queue");
        let (writer, home) = (WriterId::of_run(identity.device, upload.run), identity.home);
        let admitted = queue.admitted.get_mut(&writer).ok_or("the run was not named in the greeting")?;
        let mark = context.state.mark(home, writer)?;
        // Marks only work if no group can overtake an earlier one of its writer.
        // A late run may, since a restore has lost groups that its device saw in a cut. It is merged without marks.
        let is_late = queue.late.contains(&writer);
        let first_max = if is_late { u32::MAX.into() } else { mark.max(*admitted) + 1 };
        if !(1..=first_max).contains(&upload.first) {
            return Err(
                format!("group {} of run {writer} came before the one it follows", upload.first).into()
            );
        }
        if upload.first <= *admitted {
            return Err(format!("group {} of run {writer} came twice on one connection", upload.first).into());
        }
        self.forgers.note_run(writer, identity);
        let counters = &mut context.output.counters;
        counters.uploaded_groups += upload.groups.len() as u64;
        counters.uploaded_metadata_bytes += codec::encoded_len(&(upload.run, upload.first)) as u64;

        let mut groups = Vec::with_capacity(upload.groups.len());
        for (mut edits, sequence) in upload.groups.into_iter().zip(upload.first..) {
            let bytes = check_edits(&edits, home, context.topology).map_err(|error| error.to_string())?;
            let creations = entitlement.check_group(identity, &edits, context)?;
            let dot = Dot { writer, sequence };
            let is_merged = context.state.is_merged(home, dot)?;
            if !is_merged {
                queue.uses.check(&edits, identity, context)?;
            }
            // Refusing would keep the rest of a revoked device's outbox from the operator, who judges it anyway.
            if !is_merged && queue.custody.is_none() {
                check_creations(&creations, dot, identity, context)??;
            }
            context.output.counters.uploaded_metadata_bytes +=
                edits.iter().map(Edit::metadata_bytes).sum::<u64>();
            (queue.window_groups, queue.window_bytes) = (queue.window_groups + 1, queue.window_bytes + bytes);
            if queue.window_groups > UPLOAD_WINDOW_GROUPS || queue.window_bytes > UPLOAD_WINDOW_BYTES {
                return Err("too much was uploaded without waiting for receipts".into());
            }
            *admitted = sequence;
            edits.extend(is_late.then(|| late_marker(home)));
            let mut group = Group { dot, home, edits };
            if is_merged && context.state.has_namesake(&group) {
                self.forgers.catch(dot, context);
                return Err(format!("a different group has already been merged as {dot}").into());
            }
            if let Some(custody) = &queue.custody {
                group.edits = custody.wrap(identity, dot, &group.edits, context.state)?;
                context.output.counters.quarantined_groups += u64::from(!group.edits.is_empty());
            }
            groups.push(Queued { group, bytes, is_merged });
        }
        let is_live = queue.window_groups <= GROUPS_PER_TURN;
        let wait = if is_live { Wait::UploadToReceipt } else { Wait::BacklogToReceipt };
        queue.arrivals.resize(queue.window_groups, (wait, context.now));
        if queue.groups.is_empty() && !groups.is_empty() {
            if is_live {
                self.fresh.push_back(session);
            } else {
                self.backlogs.push(home, session, context.now);
            }
        }
        queue.groups.extend(groups);
        Ok(())
    }

    pub fn unreceived_groups(&self, session: SessionId) -> usize {
        self.queues.get(&session).map_or(0, |queue| queue.window_groups)
    }

    /// The sessions that are waiting for a receipt.
    pub fn unreceived(&self) -> impl Iterator<Item = SessionId> {
        self.queues.iter().filter(|(_, queue)| queue.window_groups > 0).map(|(&session, _)| session)
    }

    /// From when there are groups for a batch.
    pub fn groups_at(&self) -> Option<Moment> {
        let has_fresh = !self.fresh.is_empty() || self.clerk.has_groups();
        has_fresh.then(Moment::default).or_else(|| self.backlogs.due_at())
    }

    /// Groups for the next batch. [`Self::on_sealed`] must follow.
    pub fn take(&mut self, bytes_max: usize, now: Moment) -> Vec<Group> {
        invariant!(self.taken.is_empty(), "each receipt is owed for the batch that has its groups");
        self.backlogs.begin_batch();
        let (mut groups, mut bytes) = (Vec::new(), 0);
        while bytes < bytes_max
            && let Some((session, groups_max)) = self.next_turn(now)
        {
            let Some(queue) = self.queues.get_mut(&session) else { continue };
            let turn: Vec<_> = queue.groups.drain(..queue.groups.len().min(groups_max)).collect();
            let last = &turn.last().expect("a session waits for its turn only with groups").group;
            let turn_bytes = turn.iter().map(|queued| queued.bytes).sum();
            self.taken.push(Owed { session, dot: last.dot, groups: turn.len(), bytes: turn_bytes });
            bytes += turn_bytes;
            for Queued { group, .. } in turn.into_iter().filter(|queued| !queued.is_merged) {
                let dot = if queue.custody.is_some() { self.clerk.next_dot() } else { group.dot };
                groups.push(Group { dot, ..group });
            }
            if let Some(next) = queue.groups.front() {
                self.backlogs.push(next.group.home, session, now);
            }
        }
        while bytes < bytes_max
            && let Some(group) = self.clerk.accepted.pop_front()
        {
            bytes += codec::encoded_len(&group);
            groups.push(group);
        }
        groups.extend(self.clerk.take_release());
        if let Some(edit) = self.clerk.note.take() {
            groups.push(Group { dot: self.clerk.next_dot(), home: edit.scope, edits: vec![edit] });
        }
        groups
    }

    fn next_turn(&mut self, now: Moment) -> Option<(SessionId, usize)> {
        self.fresh
            .pop_front()
            .map(|session| (session, GROUPS_PER_TURN))
            .or_else(|| self.backlogs.next_turn(now))
    }

    pub fn on_sealed(&mut self, position: Position) {
        let is_next = self.sealed.back().is_none_or(|(last, _)| last.number < position.number);
        invariant!(is_next, "receipts are owed in the order of the lane");
        self.sealed.push_back((position, std::mem::take(&mut self.taken)));
    }

    /// Gives receipts for the batches in the latest cut, which are on two disks.
    pub fn on_cut(&mut self, context: &mut Context) {
        let mut receipts = BTreeMap::new();
        while self.sealed.front().is_some_and(|(position, _)| context.state.includes(*position)) {
            for owed in self.sealed.pop_front().into_iter().flat_map(|(_, owed)| owed) {
                if let Some(queue) = self.queues.get_mut(&owed.session) {
                    queue.window_groups -= owed.groups;
                    queue.window_bytes -= owed.bytes;
                    for (wait, arrived_at) in queue.arrivals.drain(..owed.groups) {
                        context.output.probe.waited(wait, context.now - arrived_at);
                    }
                    if queue.window_groups == 0 {
                        queue.uses = Uses::default();
                    }
                    receipts.insert(owed.session, owed.dot);
                }
            }
        }
        receipts.into_iter().for_each(|(session, dot)| context.tell_device(session, ToDevice::Receipt(dot)));
    }
}
