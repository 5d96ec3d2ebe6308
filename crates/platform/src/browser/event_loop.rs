//! Runs tokio's scheduler from the worker's event loop, which must never be blocked to wait.
//!
//! The scheduler cannot tell the event loop that a task has been woken. So whatever enters from JavaScript, and may wake one,
//! does so through [`within_runtime`], which asks for a run afterwards.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::task::{Poll, Waker};
use std::time::Duration;

use tokio::runtime::{Builder, Runtime};
use wasm_bindgen::prelude::*;
use web_sys::MessageChannel;

use super::time::Instant;
use super::{timer, worker};

/// Far below what overflows `setTimeout`.
const ALARM_MAX: Duration = Duration::from_secs(3600);

struct EventLoop {
    runtime: Runtime,
    /// Whom to wake when the scheduler has nothing to do. Taking it says that.
    runner: RefCell<Option<Waker>>,
    /// Its messages come at once, where a timeout of zero takes 4 ms.
    channel: MessageChannel,
    is_run_due: Cell<bool>,
    /// The timeout that is set, and for when.
    alarm: Cell<Option<(i32, Instant)>>,
    on_alarm: Closure<dyn Fn()>,
}

thread_local!(static LOOP: EventLoop = EventLoop::new());

impl EventLoop {
    fn new() -> Self {
        let on_idle = || LOOP.with(|it| it.runner.take()).into_iter().for_each(Waker::wake);
        let runtime = Builder::new_current_thread().on_thread_park(on_idle).build();
        let channel = MessageChannel::new().expect("a worker has message channels");
        let on_message = Closure::<dyn Fn()>::new(|| {
            LOOP.with(|it| it.is_run_due.set(false));
            run_ready();
        });
        channel.port1().set_onmessage(Some(on_message.into_js_value().unchecked_ref()));
        let on_alarm = Closure::new(|| {
            LOOP.with(|it| it.alarm.set(None));
            run_ready();
        });
        Self {
            runtime: runtime.expect("this runtime asks nothing of a system"),
            runner: RefCell::default(),
            channel,
            is_run_due: Cell::default(),
            alarm: Cell::default(),
            on_alarm,
        }
    }

    fn run_soon(&self) {
        if !self.is_run_due.replace(true) {
            self.channel.port2().post_message(&JsValue::NULL).expect("null can be sent");
        }
    }

    /// An alarm that comes too early does no harm, so only a later one is replaced.
    fn set_alarm(&self, due: Instant) {
        let now = Instant::now();
        if due <= now {
            return self.run_soon();
        }
        match self.alarm.get() {
            Some((_, at)) if at <= due => return,
            Some((timeout, _)) => worker().clear_timeout_with_handle(timeout),
            None => {}
        }
        let delay = (due - now).min(ALARM_MAX);
        let (callback, delay_ms) =
            (self.on_alarm.as_ref().unchecked_ref(), delay.as_micros().div_ceil(1000) as i32);
        let timeout = worker().set_timeout_with_callback_and_timeout_and_arguments_0(callback, delay_ms);
        self.alarm.set(Some((timeout.expect("a worker has timeouts"), now + delay)));
    }
}

/// Does some work that may start, wake or time tasks.
pub fn within_runtime<T>(work: impl FnOnce() -> T) -> T {
    LOOP.with(|it| {
        let _runtime = it.runtime.enter();
        it.run_soon();
        work()
    })
}

/// Fires the timers that are due, and runs tasks until all of them wait. A spawned task must not call this.
pub fn run_ready() {
    LOOP.with(|it| {
        timer::fire_due();
        let mut has_begun = false;
        it.runtime.block_on(poll_fn(|context| {
            if std::mem::replace(&mut has_begun, true) && it.runner.borrow().is_none() {
                return Poll::Ready(());
            }
            it.runner.replace(Some(context.waker().clone()));
            Poll::Pending
        }));
        timer::next_due().inspect(|due| it.set_alarm(*due));
    });
}
