//! The one thread on which the device is driven, and sales and reservations are made.
//!
//! A sale takes the device's lock dozens of times. Threads that sold side by side would spend more on waking each other than
//! on selling. So the others only speak HTTP, turn crowds away at the [door](super::door), and serve the rarer requests.
//!
//! All the work that is brought here is one task, which gives way after each millisecond. As a thousand tasks, it would keep
//! the device's driver waiting until its lease had lapsed, and then the whole crowd would come here too.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::{Arc, Mutex, PoisonError};
use std::task::Poll;
use std::time::{Duration, Instant};
use std::{io, panic};

use futures::channel::{mpsc, oneshot};
use futures::future::{BoxFuture, Either, select};
use futures::{FutureExt, StreamExt};
use tokio::runtime::{Builder, Runtime};

const SLICE_TIME: Duration = Duration::from_millis(1);
/// After so many turns of its tasks, the thread looks at its sockets and timers.
const EVENT_INTERVAL_TURNS: u32 = 2;
/// With so much work under way, the desk has the device's lock for most of the time.
const BUSY_WORK_MIN: usize = 16;
const ERRANDS_IN_TURN_MAX: usize = 128;

type Errand = Box<dyn FnOnce() + Send>;

pub struct Desk {
    runtime: Option<Runtime>,
    /// The [places](super::places) bound it.
    queue: mpsc::UnboundedSender<BoxFuture<'static, ()>>,
    /// Each connection has at most one here.
    errands: mpsc::UnboundedSender<Errand>,
    /// Each piece of work has a clone, so it counts those.
    under_way: Arc<()>,
}

impl Desk {
    pub fn open() -> io::Result<Self> {
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(1).thread_name("desk").event_interval(EVENT_INTERVAL_TURNS).enable_all();
        let (runtime, (queue, work)) = (builder.build()?, mpsc::unbounded());
        runtime.spawn(in_slices(work));
        let (errands, due) = mpsc::unbounded();
        runtime.spawn(due.ready_chunks(ERRANDS_IN_TURN_MAX).for_each(async |errands: Vec<Errand>| {
            errands.into_iter().for_each(|errand| errand());
            tokio::task::yield_now().await;
        }));
        Ok(Self { runtime: Some(runtime), queue, errands, under_way: Arc::new(()) })
    }

    /// Makes a short call that takes the device's lock. While the desk is busy it is made there, after the present slice.
    /// A thread that waited for the lock instead would hold up all its connections, and then the desk.
    pub async fn call<T: Send + 'static>(&self, call: impl FnOnce() -> T + Send + 'static) -> Option<T> {
        if Arc::strong_count(&self.under_way) <= BUSY_WORK_MIN {
            return Some(call());
        }
        let (reply, outcome) = oneshot::channel();
        self.errands.unbounded_send(Box::new(move || drop(reply.send(call())))).ok();
        outcome.await.ok()
    }

    /// Does some work there. Dropping this drops the work.
    ///
    /// A sale's future has tens of kilobytes. Unboxed, every request would copy those, even one that never came here.
    pub async fn run<T: Send + 'static>(&self, work: BoxFuture<'static, T>) -> T {
        let _counted = Arc::clone(&self.under_way);
        let (mut reply, outcome) = oneshot::channel();
        let working = async move {
            let outcome =
                match select(reply.cancellation(), panic::AssertUnwindSafe(work).catch_unwind()).await {
                    Either::Left(_) => return,
                    Either::Right((outcome, _)) => outcome,
                };
            reply.send(outcome).ok();
        };
        self.queue.unbounded_send(Box::pin(working)).ok();
        outcome
            .await
            .expect("the desk works until it is dropped")
            .unwrap_or_else(|it| panic::resume_unwind(it))
    }
}

/// A runtime that is simply dropped waits for its threads, which no task may do.
impl Drop for Desk {
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

async fn in_slices(work: mpsc::UnboundedReceiver<BoxFuture<'static, ()>>) {
    let slice_ends_at = Mutex::new(Instant::now());
    let slice_ends_at = || slice_ends_at.lock().unwrap_or_else(PoisonError::into_inner);
    let in_its_turn = |mut work: BoxFuture<'static, ()>| {
        poll_fn(move |context| {
            if Instant::now() < *slice_ends_at() {
                return work.poll_unpin(context);
            }
            // The set of futures returns to the runtime once its members have begun to yield.
            context.waker().wake_by_ref();
            Poll::Pending
        })
    };
    let mut all = pin!(tokio::task::unconstrained(work.for_each_concurrent(None, in_its_turn)));
    poll_fn(|context| {
        *slice_ends_at() = Instant::now() + SLICE_TIME;
        all.poll_unpin(context)
    })
    .await
}
