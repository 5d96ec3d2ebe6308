//! The giving end of a copy. It goes on serving meanwhile: a snapshot costs it nothing but space.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use seamline_cluster::Current;
use seamline_core::{Moment, Scope, ServerId};
use seamline_store::ScopeSnapshot;

use super::copy::{Ask, CopyMessage, Page, patience};
use crate::bulk::{BulkJob, Job};
use crate::retention::Outbox;

/// The least time that a snapshot is kept for a server that has stopped asking. Long enough for it to restart.
const PATIENCE_MIN: Duration = Duration::from_secs(60);
/// How many pages may be on their way, so that reading, sending and writing them all overlap.
const PAGES_IN_FLIGHT_MAX: usize = 8;

/// At most one copy for each other server and scope.
#[derive(Default)]
pub(super) struct Source(BTreeMap<(ServerId, Scope), Giving>);

struct Giving {
    snapshot: Arc<ScopeSnapshot>,
    began_at: Moment,
    asked_at: Moment,
    /// The last key of each page that was sent and is not known to have arrived.
    in_flight: VecDeque<Bytes>,
    /// The key after which the next page starts. None once the last has been sent.
    next: Option<Bytes>,
    is_reading: bool,
}

impl Source {
    pub fn on_ask(&mut self, from: ServerId, scope: Scope, ask: Ask, current: &Current, outbox: &mut Outbox) {
        let key = (from, scope);
        let after = match ask {
            Ask::First { no_older_than } => {
                if !self.0.get(&key).is_some_and(|giving| giving.snapshot.frontier.includes(no_older_than)) {
                    // Saying nothing is enough: the other server asks again, here or elsewhere.
                    let is_ready = outbox.await_position(no_older_than, current.state);
                    let Some(snapshot) = is_ready.then(|| current.state.snapshot(scope)).flatten() else {
                        return;
                    };
                    self.0.insert(
                        key,
                        Giving {
                            snapshot: snapshot.into(),
                            began_at: current.now,
                            asked_at: current.now,
                            in_flight: VecDeque::new(),
                            next: None,
                            is_reading: false,
                        },
                    );
                }
                Bytes::new()
            }
            Ask::Next { at, after } if self.0.get(&key).is_some_and(|giving| giving.snapshot.at == at) => {
                after
            }
            Ask::Keep => {
                self.0.entry(key).and_modify(|giving| giving.asked_at = current.now);
                return;
            }
            Ask::Next { at, .. } => {
                return outbox.tell_peer(from, CopyMessage::Lost { scope, at });
            }
        };
        let giving = self.0.get_mut(&key).expect("the snapshot was just found or made");
        match giving.in_flight.iter().position(|through| *through == after) {
            Some(index) => drop(giving.in_flight.drain(..=index)),
            // No news of those that were sent, so they were lost.
            None => (giving.in_flight, giving.next) = (VecDeque::new(), Some(after)),
        }
        giving.asked_at = current.now;
    }

    /// Has the next page read, for each copy that has room.
    pub fn poll(&mut self, bytes_max: usize, jobs: &mut Vec<BulkJob>) {
        for (&(to, scope), Giving { snapshot, in_flight, next, is_reading, .. }) in &mut self.0 {
            if let Some(after) =
                next.clone().filter(|_| !*is_reading && in_flight.len() < PAGES_IN_FLIGHT_MAX)
            {
                *is_reading = true;
                jobs.push(BulkJob(Job::Copy { to, scope, snapshot: snapshot.clone(), after, bytes_max }));
            }
        }
    }

    /// Sends a page that has been read, unless the copy has meanwhile begun again or gone back.
    pub fn on_read(&mut self, to: ServerId, scope: Scope, page: Box<Page>, outbox: &mut Outbox) {
        let Some(giving) = self.0.get_mut(&(to, scope)).filter(|it| it.snapshot.at == page.at) else {
            return;
        };
        giving.is_reading = false;
        if giving.next.as_ref() == Some(&page.after) {
            giving.in_flight.extend(page.through.clone());
            giving.next.clone_from(&page.through);
            outbox.tell_peer(to, CopyMessage::Page { scope, page });
        }
    }

    pub fn tick(&mut self, now: Moment) {
        self.0.retain(|_, giving| {
            now - giving.asked_at < patience(PATIENCE_MIN, giving.asked_at - giving.began_at)
        });
    }
}
