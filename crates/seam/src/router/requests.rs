//! The requests that a router has sent to a seam: it finds the leader, and sends each again until it is answered or
//! its deadline has passed.

use std::collections::BTreeMap;
use std::time::Duration;

use seamline_cluster::Epoch;
use seamline_core::{Moment, ServerId, codec};

use crate::message::{Request, RequestNumber};

/// Before a request is first sent again. Each further wait is longer by all the waiting so far, because a leader
/// that is merely behind must not get every claim a dozen times. A new leader is sent everything at once.
const RESEND_INTERVAL: Duration = Duration::from_millis(400);
/// The longest such wait. Stock requests, which are large, start with it. So do top-ups, which a leader may keep for a while.
const RESEND_INTERVAL_MAX: Duration = Duration::from_secs(2);
/// Bounds the requests that one router holds. Only customers' claims and enrolments may take more than half of it.
const BYTES_MAX: usize = 32 << 20;
/// What holding a request costs, besides its encoded size.
const OVERHEAD_BYTES: usize = 256;
const MESSAGE_BYTES_MAX: usize = 1 << 20;

/// `Client` is whatever the router wants back with the answer.
pub(super) struct Requests<Client> {
    /// The last leader heard from, and its epoch and term.
    leader: Option<(ServerId, (Epoch, u64))>,
    leader_heard_at: Moment,
    /// Whether the leader has left something unanswered, so that it may be the wrong one.
    is_leader_in_doubt: bool,
    next_number: u64,
    pending: BTreeMap<RequestNumber, Pending<Client>>,
    bytes: usize,
    /// Those that are due to be sent, for the first time or again.
    unsent: Vec<RequestNumber>,
}

struct Pending<Client> {
    client: Client,
    request: Request,
    taken_at: Moment,
    /// None if it is kept here, and never sent.
    sent_at: Option<Moment>,
}

impl<Client> Requests<Client> {
    pub fn new(seed: u64) -> Self {
        Self {
            leader: None,
            leader_heard_at: Moment::default(),
            is_leader_in_doubt: false,
            next_number: seed >> 1,
            pending: BTreeMap::new(),
            bytes: 0,
            unsent: Vec::new(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.pending.is_empty()
    }

    pub fn leader_heard_at(&self) -> Moment {
        self.leader_heard_at
    }

    pub fn has_room_for(&self, request: &Request) -> bool {
        let is_urgent = match request {
            Request::Claim(_, claim) => claim.is_live(),
            other => matches!(other, Request::Enrol(_)),
        };
        self.bytes < if is_urgent { BYTES_MAX } else { BYTES_MAX / 2 }
    }

    /// Keeps a request until it is [removed](Self::remove).
    pub fn insert(&mut self, now: Moment, client: Client, request: Request) -> RequestNumber {
        let number = self.take_number();
        self.unsent.push(number);
        self.bytes += bytes_of(&request);
        self.pending.insert(number, Pending { client, request, taken_at: now, sent_at: Some(now) });
        number
    }

    /// Keeps back a request that has only just been inserted. It is never sent.
    pub fn keep_back(&mut self, number: RequestNumber) {
        self.pending.get_mut(&number).into_iter().for_each(|pending| pending.sent_at = None);
    }

    /// A request, and for how much longer it is worth any work.
    pub fn get(&self, now: Moment, number: RequestNumber) -> Option<(&Request, Duration)> {
        self.pending.get(&number).map(|pending| (&pending.request, pending.time_left(now)))
    }

    pub fn client_mut(&mut self, number: RequestNumber) -> Option<&mut Client> {
        self.pending.get_mut(&number).map(|pending| &mut pending.client)
    }

    pub fn remove(&mut self, number: RequestNumber) -> Option<(Client, Request)> {
        let Pending { client, request, .. } = self.pending.remove(&number)?;
        self.bytes -= bytes_of(&request);
        Some((client, request))
    }

    pub fn take_number(&mut self) -> RequestNumber {
        self.next_number += 1;
        RequestNumber(self.next_number - 1)
    }

    /// Notes a message from a leader, and says whether that one is new. It knows nothing of what the last was asked.
    pub fn hear(&mut self, now: Moment, from: ServerId, reign: (Epoch, u64)) -> bool {
        let is_new = self.leader.is_none_or(|(_, known)| known < reign);
        if is_new {
            self.leader = Some((from, reign));
            self.resend(now, |_, _| Duration::ZERO);
        }
        if self.is_leader(from, reign) {
            self.leader_heard_at = now;
        }
        is_new
    }

    pub fn is_leader(&self, server: ServerId, reign: (Epoch, u64)) -> bool {
        self.leader == Some((server, reign))
    }

    pub fn matching(&self, test: impl Fn(&Request) -> bool) -> Vec<RequestNumber> {
        self.pending.iter().filter(|(_, pending)| test(&pending.request)).map(|(&number, _)| number).collect()
    }

    /// The requests that are past their deadlines.
    pub fn expired(&self, now: Moment) -> Vec<RequestNumber> {
        let expired = self.pending.iter().filter(|(_, pending)| pending.time_left(now).is_zero());
        expired.map(|(&number, _)| number).collect()
    }

    pub fn resend_overdue(&mut self, now: Moment) {
        let has_resent = self.resend(now, |request, waited| match request {
            Request::Stock(..) | Request::TopUp(..) => RESEND_INTERVAL_MAX,
            _ => (RESEND_INTERVAL + waited).min(RESEND_INTERVAL_MAX),
        });
        self.is_leader_in_doubt |= has_resent && now - self.leader_heard_at >= RESEND_INTERVAL;
    }

    /// Whom to send to, and the requests of each message. With no leader named, they go to every voter.
    pub fn take_messages(&mut self, now: Moment) -> (Option<ServerId>, Vec<Vec<(RequestNumber, Request)>>) {
        let (mut messages, mut bytes) = (Vec::<Vec<_>>::new(), 0);
        self.unsent.sort_unstable();
        self.unsent.dedup();
        for number in self.unsent.drain(..) {
            let Some(pending) = self.pending.get(&number).filter(|it| it.sent_at.is_some()) else { continue };
            let mut request = pending.request.clone();
            if let Request::Claim(_, claim) = &mut request {
                claim.time_left = pending.time_left(now);
            }
            if messages.is_empty() || bytes >= MESSAGE_BYTES_MAX {
                messages.push(Vec::new());
                bytes = 0;
            }
            bytes += codec::encoded_len(&request);
            messages.last_mut().expect("one was just made if there was none").push((number, request));
        }
        let is_in_doubt = std::mem::take(&mut self.is_leader_in_doubt);
        (self.leader.filter(|_| !is_in_doubt).map(|(leader, _)| leader), messages)
    }

    /// Sends again whatever has been unanswered for so long, and says whether there was anything.
    fn resend(&mut self, now: Moment, interval: impl Fn(&Request, Duration) -> Duration) -> bool {
        let before = self.unsent.len();
        for (&number, pending) in &mut self.pending {
            if pending.sent_at.is_some_and(|at| now - at >= interval(&pending.request, at - pending.taken_at))
            {
                pending.sent_at = Some(now);
                self.unsent.push(number);
            }
        }
        self.unsent.len() > before
    }
}

/// What holding a request costs.
pub(super) fn bytes_of(request: &Request) -> usize {
    OVERHEAD_BYTES + codec::encoded_len(request)
}

impl<Client> Pending<Client> {
    fn time_left(&self, now: Moment) -> Duration {
        self.taken_at + self.request.patience() - now
    }
}
