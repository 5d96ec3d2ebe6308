//! The native part of `sdk/typescript`. JSON goes in and JSON comes out, so whatever `seamline-api` can do, Node can.
//!
//! Requests run on JavaScript's own thread: Node's event loop polls them, a [`RawDevice::turn`] at a time. That is
//! what lets a transaction call an app's closure directly, with no hop between threads while the device is locked.
//! Sockets, timers and the syncing of the disk are on a tokio thread that all devices share.
//!
//! | file | what is in it |
//! | --- | --- |
//! | `calls` | the requests that JSON lines lack, because they take a closure or return a handle |
//! | `closure` | how a JavaScript closure is run, and borrows a view or a transaction |

#![allow(missing_docs, reason = "napi generates public items with no comments")]

mod calls;
mod closure;

use std::cell::RefCell;
use std::future::pending;
use std::rc::Rc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock, Mutex, PoisonError};
use std::task::{Context, Poll, Wake, Waker};

use futures::FutureExt;
use napi::Status;
use napi::bindgen_prelude::Function;
use napi::threadsafe_function::{ThreadsafeFunction, ThreadsafeFunctionCallMode};
use napi_derive::napi;
use seamline_api::commands::Reply;
use seamline_api::failure::despite_a_panic;
use seamline_api::output::{Message, Output};
use serde_json::{Value, json};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::mpsc::Receiver;
use tokio::task::LocalSet;

use self::calls::Calls;
use self::closure::Closures;

static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let runtime = Builder::new_multi_thread().worker_threads(1).thread_name("seamline").enable_all().build();
    runtime.expect("the system can start a thread")
});

/// One device's requests. It keeps Node running until it is freed, as an open socket does.
#[napi]
pub struct RawDevice {
    /// None once it is freed.
    running: RefCell<Option<Running>>,
    bell: Arc<Bell>,
}

struct Running {
    tasks: LocalSet,
    calls: Rc<Calls>,
    output: Receiver<Message>,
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
        let (sender, output) = Output::channel();
        let running = Running { tasks: LocalSet::new(), calls: Rc::new(Calls::new(sender)), output };
        // A set with no tasks counts as finished.
        running.tasks.spawn_local(pending::<()>());
        let bell = Arc::new(Bell { has_rung: AtomicBool::new(false), ring });
        bell.wake_by_ref();
        Ok(Self { running: RefCell::new(Some(running)), bell })
    }

    /// Starts a request, and returns its answer if that takes no waiting. Otherwise a later turn has the answer.
    #[napi(catch_unwind)]
    pub fn start(&self, id: i64, request: String, closures: Closures<'_>) -> napi::Result<Option<String>> {
        let running = self.running.try_borrow().map_err(failed)?;
        let Running { tasks, calls, .. } = running.as_ref().ok_or_else(|| failed("the device is closed"))?;
        let _contexts = (RUNTIME.enter(), tasks.enter());
        let output = calls.output.clone();
        let mut work = Box::pin(Rc::clone(calls).carry_out(id, request));
        let reply = closure::with(&closures, || work.as_mut().now_or_never());
        if reply.is_none() {
            tasks.spawn_local(async move { output.send(answer(id, despite_a_panic(work).await)).await });
        }
        Ok(reply.map(|reply| answer(id, reply).to_string()))
    }

    /// Does what can be done now, and returns the answers and events that came of it.
    #[napi(catch_unwind)]
    pub fn turn(&self, closures: Closures<'_>) -> napi::Result<Vec<String>> {
        let mut running = self.running.try_borrow_mut().map_err(failed)?;
        let Some(Running { tasks, output, .. }) = running.as_mut() else { return Ok(Vec::new()) };
        self.bell.has_rung.store(false, Ordering::SeqCst);
        let waker = Waker::from(Arc::clone(&self.bell));
        let mut context = Context::from_waker(&waker);
        let _runtime = RUNTIME.enter();
        let _never_ready = closure::with(&closures, || tasks.poll_unpin(&mut context));
        let mut lines = Vec::new();
        while let Poll::Ready(Some(message)) = output.poll_recv(&mut context) {
            match message {
                Message::Value(value) => lines.push(value.to_string()),
                Message::Stock(answer) => lines.push(answer.into_pieces().collect()),
                Message::Text(_) | Message::Flush(_) => {}
            }
        }
        Ok(lines)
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
    answer(0, closure::use_loan(&call)).to_string()
}

fn answer(id: i64, reply: Reply) -> Value {
    match reply {
        Ok(result) => json!({ "id": id, "ok": result }),
        Err(failure) => json!({ "id": id, "error": failure }),
    }
}

fn failed(reason: impl ToString) -> napi::Error {
    napi::Error::from_reason(reason.to_string())
}
