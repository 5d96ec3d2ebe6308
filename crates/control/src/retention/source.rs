//! The giving end of a copy. It goes on serving meanwhile: a snapshot costs it nothing but space.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use seamline_core::{Moment, Scope, ServerId};
use seamline_store::ScopeSnapshot;
use seamline_store::disk::Result;

use super::copy::{Ask, CopyMessage, Page};
use crate::retention::Context;

/// How long a snapshot is kept for a server that has stopped asking. Long enough for it to restart.
const PATIENCE: Duration = Duration::from_secs(60);
/// How many pages may be on their way, so that reading, sending and writing them all overlap.
const PAGES_IN_FLIGHT_MAX: usize = 8;

/// At most one copy for each other server and scope.
#[derive(Default)]
pub(super) struct Source(BTreeMap<(ServerId, Scope), Giving>);

struct Giving {
    snapshot: ScopeSnapshot,
    asked_at: Moment,
    /// The last key of each page that was sent and is not known to have arrived.
    in_flight: VecDeque<Bytes>,
    /// The key after which the next page starts. None once the last has been sent.
    next: Option<Bytes>,
}

impl Source {
    pub fn on_ask(&mut self, from: ServerId, scope: Scope, ask: Ask, context: &mut Context) {
        let key = (from, scope);
        let after = match ask {
            Ask::First { no_older_than } => {
                if !self.0.get(&key).is_some_and(|giving| giving.snapshot.frontier.includes(no_older_than)) {
                    // Saying nothing is enough: the other server asks again, here or elsewhere.
                    let is_ready = context.await_position(no_older_than);
                    let Some(snapshot) = is_ready.then(|| context.state.snapshot(scope)).flatten() else {
                        return;
                    };
                    self.0.insert(
                        key,
                        Giving { snapshot, asked_at: context.now, in_flight: VecDeque::new(), next: None },
                    );
                }
                Bytes::new()
            }
            Ask::Next { at, after } if self.0.get(&key).is_some_and(|giving| giving.snapshot.at == at) => {
                after
            }
            Ask::Next { at, .. } => {
                return context.tell_peer(from, CopyMessage::Lost { scope, at });
            }
        };
        let giving = self.0.get_mut(&key).expect("the snapshot was just found or made");
        match giving.in_flight.iter().position(|through| *through == after) {
            Some(index) => drop(giving.in_flight.drain(..=index)),
            // No news of those that were sent, so they were lost.
            None => (giving.in_flight, giving.next) = (VecDeque::new(), Some(after)),
        }
        giving.asked_at = context.now;
    }

    /// Sends one page of each copy that has room, so that live traffic goes in between. Says whether it sent any.
    pub fn poll(&mut self, page_bytes: usize, context: &mut Context) -> Result<bool> {
        let mut has_sent = false;
        for (&(to, scope), Giving { snapshot, in_flight, next, .. }) in &mut self.0 {
            let Some(after) = next.take_if(|_| in_flight.len() < PAGES_IN_FLIGHT_MAX) else { continue };
            let (entries, through) = snapshot.page(&after, page_bytes)?;
            let frontier = if through.is_none() { snapshot.frontier.clone() } else { Default::default() };
            in_flight.extend(through.clone());
            next.clone_from(&through);
            let page = Page { at: snapshot.at, digest: snapshot.digest, after, entries, through, frontier };
            context.tell_peer(to, CopyMessage::Page { scope, page });
            has_sent = true;
        }
        Ok(has_sent)
    }

    pub fn tick(&mut self, now: Moment) {
        self.0.retain(|_, giving| now - giving.asked_at < PATIENCE);
    }
}
