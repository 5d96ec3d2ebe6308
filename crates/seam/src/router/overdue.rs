//! The pending sales' claims that a router has given up, but whose refusals it would still pass on.
//!
//! Such a refusal waits at the leader for a commit. Where that takes longer than one copy of a claim is pursued, every copy
//! would be given up first, and the sale would stay pending for as long as the seam is slow. A late refusal ends the sale, or
//! at least shows its till how long to wait the next time, as a late grant does.

use std::collections::BTreeMap;
use std::time::Duration;

use seamline_core::Moment;

use crate::message::RequestNumber;

/// As long as a till's longest turn.
const KEPT_TIME: Duration = Duration::from_secs(80);
/// When it is full the newest are left out, so that some always stay for long enough.
const BYTES_MAX: usize = 8 << 20;

pub(super) struct Overdue<Client> {
    /// Each with when it was given up, and its size.
    claims: BTreeMap<RequestNumber, (Client, Moment, usize)>,
    bytes: usize,
}

impl<Client> Overdue<Client> {
    pub fn new() -> Self {
        Self { claims: BTreeMap::new(), bytes: 0 }
    }

    pub fn is_empty(&self) -> bool {
        self.claims.is_empty()
    }

    pub fn add(&mut self, now: Moment, number: RequestNumber, client: Client, bytes: usize) {
        if self.bytes < BYTES_MAX {
            self.bytes += bytes;
            self.claims.insert(number, (client, now, bytes));
        }
    }

    pub fn take(&mut self, number: RequestNumber) -> Option<Client> {
        let (client, _, bytes) = self.claims.remove(&number)?;
        self.bytes -= bytes;
        Some(client)
    }

    pub fn sweep(&mut self, now: Moment) {
        while let Some(oldest) = self.claims.first_entry().filter(|it| now - it.get().1 >= KEPT_TIME) {
            self.bytes -= oldest.remove().2;
        }
    }
}
