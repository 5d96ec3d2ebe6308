//! The thread that owns the [`Summarizer`], and the store's way of handing it work. It gives way to every other thread.

use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, mpsc};
use std::thread::{self, Scope};

use seamline_core::protocol::Bookmark;
use seamline_core::summary::Summary;
use seamline_core::{DeviceId, Position};
use seamline_store::disk::Result;
use seamline_store::{ScopeSnapshot, Stamp, State};
use seamline_sync::SummaryJob;
use tokio::sync::oneshot;

use super::bulk_thread::give_way;
use super::inbox::{Inbox, Input};
use super::log_thread::AbortOnPanic;
use crate::store_part::StorePart;
use crate::summaries::{Notes, Source, Summarizer};
use crate::{Changed, Changes, Finding, OperatorAnswer};

/// For a cut whose rows have since been replaced. It is before every stretch's last change, so no part is used or kept.
const OUTDATED: Stamp = Stamp(0);

/// The thread ends when this is dropped, or at a disk error, with which it stops the store.
pub(super) struct SummaryThread(mpsc::Sender<Delivery>);

struct Delivery {
    notes: Option<Notes>,
    noted_through: Stamp,
    jobs: Vec<Job>,
}

struct Job {
    cut: Arc<ScopeSnapshot>,
    stamp: Stamp,
    task: Task,
}

enum Task {
    Answer(Box<SummaryJob>),
    Prepare { after: Option<String> },
    List(Box<Listing>),
}

struct Listing {
    changes: Changes,
    window: (Option<Stamp>, Stamp),
    has_lost_removals: bool,
    reply: oneshot::Sender<OperatorAnswer>,
}

impl SummaryThread {
    pub fn start<'scope>(
        scope: &'scope Scope<'scope, '_>,
        inbox: &'scope Inbox,
        server: &mut StorePart,
        summaries: &[Summary],
    ) -> io::Result<Self> {
        let (_, note_taker, sessions) = server.for_summaries();
        note_taker.is_on = true;
        sessions.summary_jobs().known = [&seamline_stock_report::SUMMARIES, summaries].concat();
        let (sender, deliveries) = mpsc::channel();
        thread::Builder::new().name("summaries".into()).spawn_scoped(scope, move || {
            let _guard = AbortOnPanic;
            give_way();
            if let Err(failure) = run(&deliveries, inbox) {
                inbox.post(Input::Stop(Err(failure)));
            }
        })?;
        Ok(Self(sender))
    }

    /// Passes on devices' questions. Notes alone wait for a tick.
    pub fn hand_over(&self, server: &mut StorePart, is_tick: bool) {
        let questions = server.for_summaries().2.summary_jobs().take();
        if is_tick || !questions.is_empty() {
            self.deliver(
                server,
                questions.into_iter().map(|(cut, job)| (cut, Task::Answer(job.into()))).collect(),
            );
        }
    }

    pub fn list_changes(
        &self,
        server: &mut StorePart,
        changes: Changes,
        reply: oneshot::Sender<OperatorAnswer>,
    ) {
        let (scope, is_fit) = (changes.shape.scope, server.is_fit());
        let (state, ..) = server.for_summaries();
        let since = changes.since.map_or(Some(None), |since| stamp_of(state, since).map(Some));
        let window = since.zip(stamp_of(state, changes.until));
        let Some((cut, (since, until))) = state.snapshot(scope).filter(|_| is_fit).zip(window) else {
            return drop(reply.send(OperatorAnswer::Inquiry(Finding::NotAHost)));
        };
        let has_lost_removals = Some(state.horizon(scope)) > since;
        let listing = Listing { changes, window: (since, until), has_lost_removals, reply };
        self.deliver(server, vec![(cut.into(), Task::List(listing.into()))]);
    }

    fn deliver(&self, server: &mut StorePart, mut tasks: Vec<(Arc<ScopeSnapshot>, Task)>) {
        let (state, note_taker, _) = server.for_summaries();
        note_taker.review(state);
        tasks.iter().for_each(|(cut, _)| note_taker.follow(cut.scope()));
        // With no cut yet, the scopes that are new could not be prepared.
        let notes = state.position().and_then(|_| note_taker.take());
        let new_cuts = notes.iter().flat_map(|notes| &notes.replaced).filter_map(|&it| state.snapshot(it));
        tasks.extend(new_cuts.map(|cut| (cut.into(), Task::Prepare { after: None })));
        let job = |(cut, task): (Arc<ScopeSnapshot>, Task)| {
            let is_latest = state.whole_digest(cut.scope()).is_some_and(|it| it.rows == cut.digest.rows);
            let stamp = stamp_of(state, cut.at).filter(|&stamp| is_latest || stamp < state.stamp());
            Job { cut, stamp: stamp.unwrap_or(OUTDATED), task }
        };
        if notes.is_some() || !tasks.is_empty() {
            let jobs = tasks.into_iter().map(job).collect();
            // If the thread has ended, the failure that ended it is already in the inbox.
            self.0.send(Delivery { notes, noted_through: state.stamp(), jobs }).ok();
        }
    }
}

fn stamp_of(state: &State, position: Position) -> Option<Stamp> {
    state.stamp_of(&Bookmark { position, includes: Vec::new() })
}

fn run(deliveries: &mpsc::Receiver<Delivery>, inbox: &Inbox) -> Result<()> {
    let (mut summarizer, mut waiting) = (Summarizer::default(), VecDeque::<Job>::new());
    let (mut noted_through, mut last_asker) = (Stamp::default(), None);
    loop {
        match if waiting.is_empty() { deliveries.recv().map_err(Into::into) } else { deliveries.try_recv() } {
            Ok(delivery) => {
                if let Some(notes) = delivery.notes {
                    summarizer.take_notes(&notes);
                    let outdated = waiting.iter_mut().filter(|job| notes.replaced.contains(&job.cut.scope()));
                    outdated.for_each(|job| job.stamp = OUTDATED);
                }
                noted_through = delivery.noted_through;
                waiting.extend(delivery.jobs);
            }
            Err(mpsc::TryRecvError::Disconnected) => return Ok(()),
            Err(mpsc::TryRecvError::Empty) => {
                // Askers take turns.
                waiting.make_contiguous().sort_by_key(|job| job.asker() == last_asker);
                let job = waiting.pop_front().expect("with none, it would have waited");
                last_asker = job.asker();
                waiting.extend(job.carry_out(&mut summarizer, noted_through, inbox)?);
            }
        }
    }
}

impl Job {
    fn asker(&self) -> Option<DeviceId> {
        if let Task::Answer(job) = &self.task { Some(job.device) } else { None }
    }

    /// Returns what is left to do.
    fn carry_out(
        self,
        summarizer: &mut Summarizer,
        noted_through: Stamp,
        inbox: &Inbox,
    ) -> Result<Option<Self>> {
        let Self { cut, stamp, task } = self;
        let source = Source { cut: &cut, stamp, noted_through };
        match task {
            Task::Answer(job) => {
                let subject = (&job.summary, job.shape.clone());
                let page = summarizer.summarize(subject, job.after.clone(), &job.detail, source)?;
                inbox.post(Input::Summarized(job, page.into()));
            }
            Task::Prepare { after } => {
                let subject = Summarizer::worth_preparing(cut.scope());
                let after = summarizer.summarize(subject, after, &[], source)?.stopped_at;
                let goes_on = after.is_some() && stamp != OUTDATED;
                return Ok(goes_on.then_some(Self { cut, stamp, task: Task::Prepare { after } }));
            }
            Task::List(listing) => {
                let Listing { changes, window, has_lost_removals, reply } = *listing;
                let page = Changed { has_lost_removals, ..summarizer.changes(changes, window, source)? };
                reply.send(OperatorAnswer::Inquiry(Finding::Changes(page))).ok();
            }
        }
        Ok(None)
    }
}
