//! The native part of `sdk/typescript`. JSON goes in and JSON comes out, so whatever `seamline-api` can do, Node can.
//!
//! The requests are [`seamline_api::embedded`]. Sockets, timers and the syncing of the disk are on a tokio thread that all
//! devices share.

#![allow(missing_docs, reason = "napi generates public items with no comments")]

use std::cell::RefCell;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock, Mutex, PoisonError};
use std::task::{Wake, Waker};

use napi::Status;
use napi::bindgen_prelude::{FnArgs, Function};
use napi::threadsafe_function::{ThreadsafeFunction, ThreadsafeFunctionCallMode};
use napi_derive::napi;
use seamline_api::embedded::{self, Requests};
use tokio::runtime::{Builder, Runtime};

type Closures<'a> = Function<'a, FnArgs<(i64, String)>, Option<String>>;

static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let runtime = Builder::new_multi_thread().worker_threads(1).thread_name("seamline").enable_all().build();
    runtime.expect("the system can start a thread")
});

/// One device's requests. It keeps Node running until it is freed, as an open socket does.
#[napi]
pub struct RawDevice {
    /// None once it is freed.
    running: RefCell<Option<Requests>>,
    bell: Arc<Bell>,
}

/// Asks JavaScript for a turn, from any thread.
struct Bell {
    has_rung: AtomicBool,
    ring: Mutex<Option<ThreadsafeFunction<(), (), (), Status, false>>>,
}

#[napi]
impl RawDevice {
    /// `ring` is called whenever [`Self::turn`] has something to do.
    #[napi(constructor)]
    pub fn new(ring: Function<'_, (), ()>) -> napi::Result<Self> {
        let ring = Mutex::new(Some(ring.build_threadsafe_function().build()?));
        let bell = Arc::new(Bell { has_rung: AtomicBool::new(false), ring });
        bell.wake_by_ref();
        Ok(Self { running: RefCell::new(Some(Requests::default())), bell })
    }

    /// Starts a request, and returns its answer if that takes no waiting. Otherwise a later turn has the answer.
    #[napi(catch_unwind)]
    pub fn start(&self, id: i64, request: String, closures: Closures<'_>) -> napi::Result<Option<String>> {
        let running = self.running.try_borrow().map_err(failed)?;
        let requests = running.as_ref().ok_or_else(|| failed("the device is closed"))?;
        let _runtime = RUNTIME.enter();
        Ok(requests.start(id, request, &|id, given| run(&closures, id, given)))
    }

    /// Does what can be done now, and returns the answers and events that came of it.
    #[napi(catch_unwind)]
    pub fn turn(&self, closures: Closures<'_>) -> napi::Result<Vec<String>> {
        let mut running = self.running.try_borrow_mut().map_err(failed)?;
        let Some(requests) = running.as_mut() else { return Ok(Vec::new()) };
        self.bell.has_rung.store(false, Ordering::SeqCst);
        let waker = Waker::from(Arc::clone(&self.bell));
        let _runtime = RUNTIME.enter();
        Ok(requests.turn(&waker, &|id, given| run(&closures, id, given)))
    }

    /// Drops whatever is still under way, and lets Node exit.
    #[napi(catch_unwind)]
    pub fn free(&self) -> napi::Result<()> {
        let _runtime = RUNTIME.enter();
        self.running.try_borrow_mut().map_err(failed)?.take();
        self.bell.ring.lock().unwrap_or_else(PoisonError::into_inner).take();
        Ok(())
    }
}

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        if !self.has_rung.swap(true, Ordering::SeqCst)
            && let Some(ring) = &*self.ring.lock().unwrap_or_else(PoisonError::into_inner)
        {
            ring.call((), ThreadsafeFunctionCallMode::NonBlocking);
        }
    }
}

/// Reads or edits through what the running closure has borrowed.
#[napi(catch_unwind)]
pub fn borrowed(call: String) -> String {
    embedded::borrowed(&call)
}

fn run(closures: &Closures<'_>, id: i64, given: String) -> Option<String> {
    closures.call((id, given).into()).ok().flatten()
}

fn failed(reason: impl ToString) -> napi::Error {
    napi::Error::from_reason(reason.to_string())
}
