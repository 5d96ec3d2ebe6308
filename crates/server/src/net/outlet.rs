//! The way from a feed to one device's socket.
//!
//! The feed writes there itself, since a socket nearly always has room, and waking the connection's task would cost a
//! fifth as much again as the write. The task only goes on with a write that was blocked, and ends the connection.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Waker};

use seamline_core::limits::FRAME_BYTES_MAX;
use seamline_core::protocol::ToDevice;
use seamline_link::{LinkError, Sender};
use tokio::task::coop::unconstrained;

/// The state machine keeps only a few messages in flight to a device, so this is a backstop.
const QUEUED_BYTES_MAX: usize = FRAME_BYTES_MAX;

/// The feed's end. Dropping it ends the connection, once what was queued has gone out.
pub(super) struct Outlet(Shared);

/// The task's end.
pub(super) struct Drain(Shared);

#[derive(Clone)]
struct Shared(Arc<Mutex<State>>);

struct State {
    /// None once the task has taken it back.
    sender: Option<Sender<ToDevice>>,
    task: Waker,
    /// Why the connection is over, if it is. Nothing is queued after that, so a device never sees a gap.
    end: Option<Result<(), LinkError>>,
}

pub(super) fn open(sender: Sender<ToDevice>) -> (Outlet, Drain) {
    let state = State { sender: Some(sender), task: Waker::noop().clone(), end: None };
    let shared = Shared(Arc::new(Mutex::new(state)));
    (Outlet(shared.clone()), Drain(shared))
}

impl Outlet {
    /// Adds an encoded message to the next write.
    pub fn queue(&self, message: &[u8]) {
        self.0.lock().queue(message);
    }

    /// Writes as much as the socket takes, and leaves the rest to the task.
    pub fn write(&self) {
        self.0.lock().write();
    }
}

impl Drop for Outlet {
    fn drop(&mut self) {
        self.0.lock().end(Ok(()));
    }
}

impl Drain {
    /// Returns once the feed has let go, or the connection has failed.
    pub async fn run(&self) -> Result<(), LinkError> {
        poll_fn(|context| {
            let mut state = self.0.lock();
            state.task.clone_from(context.waker());
            state.write();
            state.end.as_mut().map_or(Poll::Pending, |end| Poll::Ready(std::mem::replace(end, Ok(()))))
        })
        .await
    }

    /// Sends an encoded message of the connection's own, between those of the feed.
    pub fn send(&self, message: &[u8]) {
        let mut state = self.0.lock();
        state.queue(message);
        state.write();
    }

    /// For the last words, which follow whatever is still queued.
    pub fn into_sender(self) -> Sender<ToDevice> {
        self.0.lock().sender.take().expect("only this takes it")
    }
}

impl Shared {
    fn lock(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("nothing panics while it holds an outlet")
    }
}

impl State {
    fn queue(&mut self, message: &[u8]) {
        match self.sender.as_mut().filter(|_| self.end.is_none()) {
            Some(sender) if sender.queued_bytes() <= QUEUED_BYTES_MAX => drop(sender.queue_encoded(message)),
            _ => self.end(Err(LinkError::TimedOut)),
        }
    }

    /// If the socket is full, it is the task that is woken when there is room.
    fn write(&mut self) {
        let Some(sender) = self.sender.as_mut().filter(|sender| !sender.is_flushed()) else { return };
        let written = pin!(unconstrained(sender.flush())).poll(&mut Context::from_waker(&self.task));
        if let Poll::Ready(Err(error)) = written {
            self.end(Err(error));
        }
    }

    fn end(&mut self, outcome: Result<(), LinkError>) {
        self.end.get_or_insert(outcome);
        self.task.wake_by_ref();
    }
}
