//! Calls that are made without waiting for each other give the answers that they would give one after another.
//!
//! A call has a *turn* from when it is made until it has taken effect. It starts once no earlier call with a turn has
//! the same [`Subject`], and calls that may start do so in order. Calls about different things pass each other.
//!
//! Most calls act before they first wait, and then wait only for the disk. One that waits for a server must hold up no other.
//! So a call's turn ends at its first wait, unless the call marks that wait with [`before_acting`].
//!
//! Some calls need no network, and ask a server all the same if there is one. They keep their turns for that, but no call waits
//! longer than [`ASKING_TIME`] for all the questions before it together. The exception is takings, which wait for
//! a sale that is still asking, since they would lack it.

mod queue;
mod subject;
#[cfg(test)]
mod tests;

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use queue::{CallNumber, Queue};
use seamline_device::{Device, Need};
use seamline_platform::timer::{Instant, timeout};
pub use subject::Subject;

/// A little longer than a sale waits for a listing.
pub(crate) const ASKING_TIME: Duration = Duration::from_millis(1250);

thread_local! {
    /// Outside a [`CallOrder`] it is the default, and what is written there is never read.
    static POLLED: Cell<Polled> = Cell::default();
}

/// What passes between a [`CallOrder`] and the call that it is polling.
#[derive(Clone, Copy, Default)]
struct Polled {
    /// How much longer the call may ask servers in its turn. None if it has no turn.
    asking_time_left: Option<Duration>,
    /// Whether it has its turn, and a later call has made a sale.
    is_overtaken: bool,
    has_sold: bool,
    /// Whether it has stopped inside [`before_acting`], and whether for a question.
    has_yet_to_act: bool,
    is_asking: bool,
    /// Whether it has stopped for a question that has outlasted its turn.
    is_late: bool,
}

/// Starts each call once the earlier ones about the same things have taken effect.
pub struct CallOrder {
    queue: RefCell<Queue>,
    /// How many units of a need's item the device could give to a new basket.
    unreserved_units: Box<dyn Fn(&Need) -> u64>,
    /// The latest of the calls that have made a sale.
    last_sale: Cell<CallNumber>,
}

/// A call's turn, which ends when this is dropped.
struct Place<'a> {
    queue: &'a RefCell<Queue>,
    number: CallNumber,
}

impl CallOrder {
    /// For the calls of one app on a device.
    pub fn new(device: Device) -> Self {
        Self::with_units(move |need| device.unreserved_units(need.scope, &need.item))
    }

    fn with_units(unreserved_units: impl Fn(&Need) -> u64 + 'static) -> Self {
        let unreserved_units = Box::new(unreserved_units);
        Self { queue: RefCell::default(), unreserved_units, last_sale: Cell::default() }
    }

    /// Whether no call has a turn, so that the next starts at once whatever it is about.
    pub fn is_idle(&self) -> bool {
        self.queue.borrow().is_empty()
    }

    /// Makes a call once every earlier one with its subject has taken effect, or is waiting for a server.
    pub async fn run<T>(&self, subject: Subject, call: impl Future<Output = T>) -> T {
        let asked_before = self.queue.borrow().time_asked(Instant::now());
        let number = self.queue.borrow_mut().join(subject);
        let mut place = Some(Place { queue: &self.queue, number });
        let (mut call, mut is_late) = (pin!(call), false);
        poll_fn(|context| {
            let mut polled = Polled::default();
            if place.is_some() && !is_late {
                let mut queue = self.queue.borrow_mut();
                if !queue.may_run(number, context.waker(), &self.unreserved_units) {
                    return Poll::Pending;
                }
                let held_up = queue.time_asked(Instant::now()) - asked_before;
                polled.asking_time_left = Some(ASKING_TIME.saturating_sub(held_up));
                polled.is_overtaken = self.last_sale.get() > number;
            }
            let polled_at = Instant::now();
            let outer = POLLED.replace(polled);
            let poll = call.as_mut().poll(context);
            let polled = POLLED.replace(outer);
            if polled.has_sold {
                self.last_sale.set(self.last_sale.get().max(number));
            }
            place.take_if(|_| !polled.has_yet_to_act && !polled.is_late);
            is_late |= polled.is_late && !polled.has_yet_to_act;
            if place.is_some() && is_late {
                self.queue.borrow_mut().let_pass(number, Instant::now());
            } else if place.is_some() {
                // A question counts from before its timeout began, so one that runs out leaves no allowance.
                let at = if polled.is_asking { polled_at } else { Instant::now() };
                self.queue.borrow_mut().keep_turn(number, polled.is_asking, at);
            }
            poll
        })
        .await
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.queue.borrow_mut().leave(self.number, Instant::now());
    }
}

/// Marks a wait that comes before the effect of a call that needs no network. The wait must not be for a server.
pub async fn before_acting<T>(wait: impl Future<Output = T>) -> T {
    keeping_turn(wait, false).await
}

/// Asks a server, and keeps the call's turn for at most `turn_time` of the wait. Later calls then go first.
pub(crate) async fn asking<T>(turn_time: Duration, question: impl Future<Output = T>) -> T {
    let mut question = pin!(question);
    match asking_in_turn(turn_time, &mut question).await {
        Some(answer) => answer,
        None => {
            poll_fn(|context| {
                let poll = question.as_mut().poll(context);
                POLLED.set(Polled { is_late: poll.is_pending(), ..POLLED.get() });
                poll
            })
            .await
        }
    }
}

/// Runs a query, and keeps the call's turn unless that is slow, as while its tables are built. It takes nothing from the time
/// in which later calls may ask a server.
pub async fn querying<T>(query: impl Future<Output = T>) -> T {
    let mut query = pin!(query);
    match before_acting(timeout(ASKING_TIME, &mut query)).await {
        Ok(answer) => answer,
        Err(_) => query.await,
    }
}

/// Like [`asking`], but it gives up the question, and not the turn.
pub(crate) async fn asking_in_turn<T>(turn_time: Duration, question: impl Future<Output = T>) -> Option<T> {
    let time = POLLED.get().asking_time_left.map_or(turn_time, |left| left.min(turn_time));
    if time.is_zero() {
        return None;
    }
    keeping_turn(timeout(time, question), true).await.ok()
}

/// Notes that the call is writing a sale, and says whether that is the till's last. It is not if a later sale has passed it
/// while it asked a server, since it would have come first otherwise.
pub(crate) fn note_sale() -> bool {
    let polled = POLLED.get();
    POLLED.set(Polled { has_sold: true, ..polled });
    !polled.is_overtaken
}

async fn keeping_turn<T>(wait: impl Future<Output = T>, is_question: bool) -> T {
    let mut wait = pin!(wait);
    poll_fn(|context| {
        let poll = wait.as_mut().poll(context);
        if poll.is_pending() {
            let polled = POLLED.get();
            POLLED.set(Polled { has_yet_to_act: true, is_asking: polled.is_asking || is_question, ..polled });
        }
        poll
    })
    .await
}
