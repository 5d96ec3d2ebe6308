//! The way in to the store's thread, and through [`LogInbox`] to the log's.
//!
//! There are two queues. Syncs and peers' messages finish work that is under way, so they go first and are
//! taken in full. Devices bring new work, so each turn takes only a helping of theirs. Each kind of caller has a
//! budget of bytes; when it is spent their connections stop reading, and TCP passes the wait back to them.
//!
//! Waking the thread costs more than most messages do. So on a busy server, what devices say
//! gathers for a moment. One that was idle is woken at once.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, mpsc};
use std::thread::{self, Thread};
use std::time::Duration;

use prometheus::Histogram;
use seamline_cluster::SessionId;
use seamline_core::ServerId;
use seamline_core::limits::{FRAME_BYTES_MAX, UPLOAD_FRAME_BYTES_MAX};
use seamline_log::FromLog;
use seamline_store::disk::{DiskError, Volume};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use super::Meters;
use super::driver::Clock;
use super::log_thread::{LogInbox, LogInput};
use crate::admin::Report;
use crate::calls::{OperatorAnswer, OperatorCall};
use crate::event::Routed;
use crate::net::Reply;
use crate::{Event, PeerMessage};

/// What a message costs besides its bytes, so that tiny ones are bounded too.
const MESSAGE_OVERHEAD_BYTES: usize = 256;
const DEVICE_BUDGET_BYTES: usize = UPLOAD_FRAME_BYTES_MAX;
const PEER_BUDGET_BYTES: usize = FRAME_BYTES_MAX;
const DEVICE_BYTES_PER_TURN: usize = 128 << 10;
/// Less than an upload would usually have waited for its batch anyway.
const GATHERING_MAX: Duration = Duration::from_millis(2);

pub(crate) enum Input {
    Event(Event),
    Log(Vec<FromLog>),
    /// A session's first event, and where its answers go.
    Opened(SessionId, Reply, Event),
    Ended(SessionId),
    Report(oneshot::Sender<Report>),
    Operator(SessionId, OperatorCall, oneshot::Sender<OperatorAnswer>),
    Stop(Result<(), DiskError>),
}

/// An input, its share of a budget, and a clock that was started before it waited for that.
type Queued = (Input, Option<OwnedSemaphorePermit>, Clock);

/// The sending side. Whatever is sent after the server has stopped is dropped.
#[derive(Clone)]
pub(crate) struct Inbox {
    pub(super) log: LogInbox,
    urgent: mpsc::Sender<Queued>,
    devices: mpsc::Sender<Queued>,
    peer_budget: Budget,
    device_budget: Budget,
    reader: Thread,
    is_gathering: Arc<AtomicBool>,
}

/// The receiving side, which belongs to the thread that made it.
pub(super) struct Inputs {
    urgent: mpsc::Receiver<Queued>,
    devices: mpsc::Receiver<Queued>,
    /// Whether the reader will soon look for inputs without being woken.
    is_gathering: Arc<AtomicBool>,
    urgent_waits: Histogram,
    device_waits: Histogram,
}

pub(super) fn open(meters: &Meters) -> (Inbox, Inputs) {
    let (urgent, devices) = (mpsc::channel(), mpsc::channel());
    let inbox = Inbox {
        log: LogInbox::default(),
        urgent: urgent.0,
        devices: devices.0,
        peer_budget: Budget::new(PEER_BUDGET_BYTES),
        device_budget: Budget::new(DEVICE_BUDGET_BYTES),
        reader: thread::current(),
        is_gathering: Arc::default(),
    };
    let inputs = Inputs {
        urgent: urgent.1,
        devices: devices.1,
        is_gathering: inbox.is_gathering.clone(),
        urgent_waits: meters.inbox("peers"),
        device_waits: meters.inbox("devices"),
    };
    (inbox, inputs)
}

impl Inbox {
    /// For the shell's own inputs, of which only a few can be outstanding.
    pub fn post(&self, input: Input) {
        self.urgent.send((input, None, Clock::start())).ok();
        self.reader.unpark();
    }

    pub async fn post_from_peer(&self, peer: ServerId, message: PeerMessage, bytes: usize) {
        let waiting = Clock::start();
        let share = self.peer_budget.take(bytes).await;
        self.route(Event::Peer(peer, message), Some(share), waiting);
    }

    pub(super) fn post_synced(&self, volume: Volume) {
        self.route(Event::Synced(volume), None, Clock::start());
    }

    fn route(&self, event: Event, share: Option<OwnedSemaphorePermit>, waiting: Clock) {
        match event.route() {
            Routed::Log(event) => self.log.post(LogInput::Event(event, share)),
            Routed::Store(event) => {
                self.urgent.send((Input::Event(event), share, waiting)).ok();
                self.reader.unpark();
            }
        }
    }

    /// Callers wait their turn in order, so one that floods gets no more turns than any other.
    pub async fn post_from_caller(&self, input: Input, bytes: usize) {
        let waiting = Clock::start();
        let share = self.device_budget.take(bytes).await;
        self.devices.send((input, Some(share), waiting)).ok();
        self.wake_soon();
    }

    fn wake_soon(&self) {
        if !self.is_gathering.swap(true, SeqCst) {
            self.reader.unpark();
        }
    }
}

impl Inputs {
    /// One turn's inputs. Waits at most `patience` for any.
    pub fn take(&self, patience: Duration) -> Vec<Input> {
        let inputs = self.take_queued();
        if !inputs.is_empty() || patience.is_zero() {
            return inputs;
        }
        let is_gathering = self.is_gathering.load(SeqCst);
        thread::park_timeout(if is_gathering { patience.min(GATHERING_MAX) } else { patience });
        let inputs = self.take_queued();
        if !inputs.is_empty() {
            return inputs;
        }
        // It looks once more after clearing the flag, so that an input which woke nobody is never left behind.
        self.is_gathering.swap(false, SeqCst);
        self.take_queued()
    }

    fn take_queued(&self) -> Vec<Input> {
        // Shares are given back only at the end, so the budget bounds this turn too.
        let mut taken: Vec<_> = self.urgent.try_iter().collect();
        taken.iter().for_each(|(.., waiting)| self.urgent_waits.observe(waiting.now().0.as_secs_f64()));
        let mut bytes = 0;
        while bytes < DEVICE_BYTES_PER_TURN
            && let Ok(queued) = self.devices.try_recv()
        {
            bytes += queued.1.as_ref().map_or(0, OwnedSemaphorePermit::num_permits);
            self.device_waits.observe(queued.2.now().0.as_secs_f64());
            taken.push(queued);
        }
        taken.into_iter().map(|(input, ..)| input).collect()
    }
}

#[derive(Clone)]
struct Budget {
    free_bytes: Arc<Semaphore>,
    total_bytes: usize,
}

impl Budget {
    fn new(total_bytes: usize) -> Self {
        Self { free_bytes: Arc::new(Semaphore::new(total_bytes)), total_bytes }
    }

    async fn take(&self, bytes: usize) -> OwnedSemaphorePermit {
        let bytes =
            u32::try_from(self.total_bytes.min(bytes + MESSAGE_OVERHEAD_BYTES)).expect("budgets are small");
        self.free_bytes.clone().acquire_many_owned(bytes).await.expect("a budget is never closed")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_flood_from_devices_is_held_back_and_overtaken() {
        let (inbox, inputs) = open(&Meters::default());
        let flood = || {
            inbox.post_from_caller(Input::Ended(SessionId(1)), DEVICE_BYTES_PER_TURN - MESSAGE_OVERHEAD_BYTES)
        };
        for _ in 0..DEVICE_BUDGET_BYTES / DEVICE_BYTES_PER_TURN {
            flood().await;
        }
        assert!(tokio::time::timeout(Duration::from_millis(10), flood()).await.is_err());

        inbox.post_synced(Volume::Seams);
        assert!(matches!(inputs.take(Duration::ZERO)[..], [Input::Event(Event::Synced(_)), Input::Ended(_)]));
        flood().await;
    }
}
