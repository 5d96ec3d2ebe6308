//! The requests that a leader has yet to decide.
//!
//! A leader that is behind, and goes on in order, reaches each claim just as its customer leaves. It then grants
//! nothing that is sold, and every such grant costs it a return as well. So it skips what is past its deadline,
//! and while it is behind it takes the newest first. Dropping a request is always safe: any message may be lost.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use seamline_core::{Moment, ServerId, codec};

use super::message::{Request, RequestNumber};

/// Requests beyond this are dropped. Their routers send them again.
const BYTES_MAX: usize = 16 << 20;
/// The leader is behind once a claim has waited this long.
const WAIT_MAX: Duration = Duration::from_millis(500);

/// The router that a request came from, and its number there.
pub(super) type Sender = (ServerId, RequestNumber);

/// A request that is being decided.
pub(super) struct Asked {
    pub sender: Sender,
    pub request: Request,
    pub taken_up_at: Moment,
    /// When its answer stops being of use.
    pub deadline: Moment,
}

impl Asked {
    /// Whether a customer is waiting at a till for it.
    pub fn is_live(&self) -> bool {
        matches!(&self.request, Request::Claim(_, claim) if claim.is_live())
    }
}

#[derive(Default)]
pub(super) struct Queue {
    /// Oldest first, each with the moment at which it came.
    requests: VecDeque<(Moment, Sender, Request)>,
    bytes: usize,
}

impl Queue {
    pub fn is_empty(&self) -> bool {
        self.requests.is_empty()
    }

    pub fn has_room(&self) -> bool {
        self.bytes < BYTES_MAX
    }

    pub fn push(&mut self, now: Moment, sender: Sender, request: Request) {
        self.bytes += codec::encoded_len(&request);
        self.requests.push_back((now, sender, request));
    }

    /// The next request to decide. Those that it drops are taken out of `unanswered`.
    pub fn pop(&mut self, now: Moment, unanswered: &mut BTreeSet<Sender>) -> Option<Asked> {
        loop {
            let (came_at, _, oldest) = self.requests.front()?;
            let is_behind = matches!(oldest, Request::Claim(..))
                && (WAIT_MAX..oldest.patience()).contains(&(now - *came_at));
            let (came_at, sender, request) =
                if is_behind { self.requests.pop_back() } else { self.requests.pop_front() }?;
            self.bytes -= codec::encoded_len(&request);
            let deadline = came_at + request.patience();
            if now < deadline {
                return Some(Asked { sender, request, taken_up_at: now, deadline });
            }
            unanswered.remove(&sender);
        }
    }
}
