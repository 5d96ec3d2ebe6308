//! Work that cannot await, and yet must not hold up a sale, such as one step of a query.
//!
//! It runs on a stack of its own, which [`give_way`] suspends by WebAssembly's promise integration (JSPI). Rust's locals are on
//! a second stack, in memory, and there is only one of those. That is sound while one job at most has begun: all else that
//! runs meanwhile is above the job's frames, and has returned before the job is resumed.
//!
//! In a browser without JSPI a job keeps the thread, and is told when it has done so for too long.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use js_sys::Function;
use tokio::sync::{Mutex, oneshot};
use tokio::task::{JoinHandle, spawn};
use wasm_bindgen::JsValue;

use super::time::Instant;
use super::within_runtime;

/// How long a job keeps the thread at a time.
const SLICE: Duration = Duration::from_millis(4);

/// The same without JSPI.
const ONLY_SLICE: Duration = Duration::from_secs(2);

static TURN: Mutex<()> = Mutex::const_new(());

thread_local! {
    static STARTER: RefCell<Option<Function>> = RefCell::default();
    static NEXT_JOB: Cell<Option<Box<dyn FnOnce()>>> = Cell::default();
    /// None unless a job has the thread.
    static SLICE_END: Cell<Option<Instant>> = Cell::default();
}

// No JavaScript may be between the two ends of a suspended stack, so these have none of wasm-bindgen's.
#[allow(unsafe_code, reason = "the import takes and returns nothing")]
#[link(wasm_import_module = "../browser/suspend.js")]
unsafe extern "C" {
    safe fn suspend();
}

#[allow(unsafe_code, reason = "no other symbol has this name")]
#[unsafe(no_mangle)]
extern "C" fn seamline_run_slow_job() {
    SLICE_END.set(Some(Instant::now() + SLICE));
    NEXT_JOB.take().into_iter().for_each(|job| job());
    SLICE_END.set(None);
}

/// Takes a function that has the event loop call the export `seamline_run_slow_job`, on a stack that can be suspended.
pub fn allow_giving_way(starter: Option<Function>) {
    STARTER.set(starter);
}

pub fn spawn_slow<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> JoinHandle<T> {
    spawn(async {
        let Some(starter) = STARTER.with_borrow(Clone::clone) else {
            SLICE_END.set(Some(Instant::now() + ONLY_SLICE));
            let result = work();
            SLICE_END.set(None);
            return result;
        };
        let (turn, (sender, outcome)) = (TURN.lock().await, oneshot::channel());
        // The job has the turn, since it goes on if this task is aborted.
        NEXT_JOB.set(Some(Box::new(move || {
            let result = work();
            within_runtime(|| drop((sender.send(result), turn)));
        })));
        starter.call0(&JsValue::NULL).expect("it only asks for a call");
        outcome.await.expect("a job runs to its end")
    })
}

pub fn give_way() -> bool {
    if SLICE_END.get().is_some_and(|end| end <= Instant::now()) {
        if STARTER.with_borrow(Option::is_none) {
            return false;
        }
        SLICE_END.set(None);
        // For the tasks that the job has woken.
        within_runtime(|| ());
        suspend();
        SLICE_END.set(Some(Instant::now() + SLICE));
    }
    true
}
