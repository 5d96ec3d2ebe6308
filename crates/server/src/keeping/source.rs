//! The giving end of a copy. It goes on serving meanwhile: a snapshot costs it nothing but space.

use std::collections::BTreeMap;
use std::time::Duration;

use seamline_core::{Moment, Scope, ServerId};

use super::copy::{Ask, CopyMessage, Page};
use crate::disk::Result;
use crate::event::Context;
use crate::state::ScopeSnapshot;

/// How long a snapshot is kept for a server that has stopped asking. Long enough for it to restart.
const PATIENCE: Duration = Duration::from_secs(60);

/// At most one snapshot for each other server and scope.
#[derive(Default)]
pub(super) struct Source(BTreeMap<(ServerId, Scope), (ScopeSnapshot, Moment)>);

impl Source {
    pub fn on_ask(
        &mut self,
        from: ServerId,
        scope: Scope,
        ask: Ask,
        page_bytes: usize,
        context: &mut Context,
    ) -> Result<()> {
        let key = (from, scope);
        let after = match ask {
            Ask::First { no_older_than } => {
                let is_usable =
                    |(snapshot, _): &(ScopeSnapshot, _)| snapshot.frontier.includes(no_older_than);
                if !self.0.get(&key).is_some_and(is_usable) {
                    // Saying nothing is enough: the other server asks again, here or elsewhere.
                    let is_ready = context.await_position(no_older_than);
                    let Some(snapshot) = is_ready.then(|| context.state.snapshot(scope)).flatten() else {
                        return Ok(());
                    };
                    self.0.insert(key, (snapshot, context.now));
                }
                bytes::Bytes::new()
            }
            Ask::Next { at, after } if self.0.get(&key).is_some_and(|(snapshot, _)| snapshot.at == at) => {
                after
            }
            Ask::Next { at, .. } => {
                context.tell_peer(from, CopyMessage::Lost { scope, at }.into());
                return Ok(());
            }
        };
        let (snapshot, asked_at) = self.0.get_mut(&key).expect("the snapshot was just found or made");
        *asked_at = context.now;
        let (entries, through) = snapshot.page(&after, page_bytes)?;
        let frontier = if through.is_none() { snapshot.frontier.clone() } else { Default::default() };
        let page = Page { at: snapshot.at, digest: snapshot.digest, after, entries, through, frontier };
        context.tell_peer(from, CopyMessage::Page { scope, page }.into());
        Ok(())
    }

    pub fn tick(&mut self, now: Moment) {
        self.0.retain(|_, (_, asked_at)| now - *asked_at < PATIENCE);
    }
}
