//! Detached reads and stock requests that await an answer. Both are harmless to repeat, so they follow the
//! device from server to server.

use std::collections::BTreeMap;
use std::time::Duration;

use seamline_core::Moment;
use seamline_core::limits::READS_MAX;
use seamline_core::protocol::{Page, RequestId, ToServer};
use seamline_core::rights::{StockError, StockRequest};

use crate::{Error, Output, Signal};

/// Outlasts several failovers and elections, so that an app seldom has to ask again.
const ANSWER_TIME: Duration = Duration::from_secs(30);
/// A stock request can be lost between servers, when its seam changes leader.
const STOCK_RESEND_INTERVAL: Duration = Duration::from_secs(3);

/// A server's answer to a request.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Reply {
    /// To a detached read.
    Page(Page),
    /// To a stock request.
    Done,
    /// To the library's own request to blank a group.
    Voucher(Option<seamline_core::erasure::Voucher>),
}

#[derive(Debug, Default)]
pub(super) struct Requests {
    waiting: BTreeMap<RequestId, Request>,
    answered: BTreeMap<RequestId, Result<Reply, Error>>,
    /// How many messages have been sent.
    sent: u64,
}

#[derive(Debug)]
struct Request {
    message: ToServer,
    deadline: Moment,
    /// The place of its last copy among all that were sent.
    turn: u64,
    /// How many copies have been sent on this connection, to the scope that it now names.
    copies: u32,
    /// None while the current server can be relied on to answer.
    send_at: Option<Moment>,
    /// Whether it may have had an effect, so that "offline" would be a misleading answer.
    may_have_acted: bool,
    /// The server counts it against [`READS_MAX`] until it answers, whether anyone still cares or not.
    abandoned: bool,
    /// Whether the library asks for itself, so that no caller is told of the answer.
    is_own: bool,
    /// Whether it is for a transaction, whose own sync will cover the cut before the answer.
    is_peek: bool,
}

impl Requests {
    pub fn add(&mut self, now: Moment, id: RequestId, message: ToServer, is_own: bool) -> Result<(), Error> {
        if self.waiting.len() >= READS_MAX {
            return Err(Error::Busy);
        }
        let deadline = now + ANSWER_TIME;
        let request = Request {
            message,
            deadline,
            turn: 0,
            copies: 0,
            send_at: Some(now),
            may_have_acted: false,
            abandoned: false,
            is_own,
            is_peek: false,
        };
        self.waiting.insert(id, request);
        Ok(())
    }

    pub fn mark_as_peek(&mut self, id: RequestId) {
        self.waiting.entry(id).and_modify(|request| request.is_peek = true);
    }

    pub fn is_peek(&self, id: RequestId) -> bool {
        self.waiting.get(&id).is_some_and(|request| request.is_peek)
    }

    /// Gives the reads that were sent after this one their whole time again. On a thin link or a small budget they wait
    /// their turn behind it. Later ones give it no time, so a read that is lost still ends.
    pub fn note_page(&mut self, now: Moment, id: RequestId) {
        let Some(turn) = self.waiting.get(&id).map(|request| request.turn) else { return };
        let behind = self.waiting.values_mut().filter(|it| it.turn > turn && !it.may_have_acted);
        behind.for_each(|request| request.deadline = now + ANSWER_TIME);
    }

    /// Gives every request the time that a message has spent arriving. It may be the answer, or be ahead of that.
    /// A request gets none of the time from before it was made, which is long if the device has slept.
    pub fn postpone(&mut self, now: Moment, time: Duration) {
        for request in self.waiting.values_mut() {
            request.deadline = (request.deadline + time).min(now + ANSWER_TIME);
        }
    }

    /// The server says that what the device has sent is arriving, or is in a queue that moves. A request may be that, or be
    /// behind it. One that has been repeated gets no time, or its own copies could keep it from ever ending.
    pub fn note_credit(&mut self, now: Moment) {
        let first_copies = self.waiting.values_mut().filter(|request| request.copies == 1);
        first_copies.for_each(|request| request.deadline = now + ANSWER_TIME);
    }

    pub fn answer(&mut self, id: RequestId, answer: Result<Reply, Error>, outputs: &mut Vec<Output>) {
        if let Some(request) = self.waiting.remove(&id).filter(|request| !request.abandoned) {
            self.answered.insert(id, answer);
            outputs.extend((!request.is_own).then_some(Output::Signal(Signal::Answered(id))));
        }
    }

    /// Sends a stock request on to the one stock scope that keeps all its items, if that is what the root has answered.
    pub fn redirect(&mut self, now: Moment, id: RequestId, outcome: &Result<(), StockError>) -> bool {
        let Err(StockError::KeptElsewhere(keepers)) = outcome else { return false };
        let Some(&keeper) = keepers.first().filter(|first| keepers.iter().all(|other| other == *first))
        else {
            return false;
        };
        // The root answers every copy that it got, and only the first answer is news.
        if let Some(Request { message: ToServer::Stock(request), send_at, copies, .. }) =
            self.waiting.get_mut(&id)
            && request.scope != keeper
        {
            request.scope = keeper;
            *send_at = Some(now);
            *copies = 0;
        }
        true
    }

    pub fn has_stock_requests(&self) -> bool {
        self.waiting.values().any(|request| matches!(request.message, ToServer::Stock(_)))
    }

    pub fn unsent_stock_requests(&self) -> impl Iterator<Item = &StockRequest> {
        self.waiting.values().filter_map(|request| match &request.message {
            ToServer::Stock(stock) if !request.may_have_acted => Some(stock),
            _ => None,
        })
    }

    pub fn take_answer(&mut self, id: RequestId) -> Option<Result<Reply, Error>> {
        self.answered.remove(&id)
    }

    pub fn abandon(&mut self, id: RequestId) {
        self.answered.remove(&id);
        match self.waiting.get_mut(&id) {
            Some(request) if request.send_at.is_none() => request.abandoned = true,
            _ => drop(self.waiting.remove(&id)),
        }
    }

    pub fn connection_lost(&mut self, now: Moment) {
        self.waiting.retain(|_, request| !request.abandoned);
        for request in self.waiting.values_mut() {
            request.send_at = Some(now);
            request.copies = 0;
        }
    }

    /// Fails the requests that should wait no longer.
    pub fn expire(&mut self, now: Moment, is_offline: bool, outputs: &mut Vec<Output>) {
        let failure = |(id, request): (&RequestId, &Request)| {
            if is_offline && !request.may_have_acted {
                Some((*id, Error::Offline))
            } else {
                (request.deadline <= now).then_some((*id, Error::TimedOut))
            }
        };
        for (id, error) in self.waiting.iter().filter_map(failure).collect::<Vec<_>>() {
            self.answer(id, Err(error), outputs);
        }
    }

    /// The messages to send now. A congested link gets no repeats.
    pub fn take_due(&mut self, now: Moment, is_congested: bool) -> Vec<ToServer> {
        let due = self.waiting.values_mut().filter(|request| request.send_at.is_some_and(|at| at <= now));
        due.filter_map(|request| {
            if is_congested && request.copies > 0 {
                request.send_at = Some(now + STOCK_RESEND_INTERVAL);
                return None;
            }
            request.copies += 1;
            self.sent += 1;
            request.turn = self.sent;
            request.may_have_acted = matches!(request.message, ToServer::Stock(_));
            request.send_at = request.may_have_acted.then_some(now + STOCK_RESEND_INTERVAL);
            Some(request.message.clone())
        })
        .collect()
    }

    pub fn wake_at(&self, can_send: bool) -> Option<Moment> {
        let times = |request: &Request| [Some(request.deadline), request.send_at.filter(|_| can_send)];
        self.waiting.values().flat_map(times).flatten().min()
    }
}
