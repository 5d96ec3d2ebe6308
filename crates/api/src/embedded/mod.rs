//! The requests of a device that is embedded in JavaScript, for the TypeScript SDK in Node and in a browser's worker.
//!
//! Requests run on JavaScript's own thread: its event loop polls them, a [`Requests::turn`] at a time. That is what lets a
//! transaction call an app's closure directly, with no hop between threads while the device is locked. Sockets, timers and
//! the syncing of the disk are on a tokio runtime, which the caller must have entered.
//!
//! | file | what is in it |
//! | --- | --- |
//! | `calls` | the requests that JSON lines lack, because they take a closure or return a handle |
//! | `closure` | how a JavaScript closure is run, and borrows a view or a transaction |

mod calls;
mod closure;

use std::future::pending;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};

use futures::FutureExt;
use seamline_platform::task::LocalSet;
use serde_json::{Value, json};
use tokio::sync::mpsc::Receiver;

use self::calls::Calls;
pub use self::closure::Closures;
use crate::commands::Reply;
use crate::failure::despite_a_panic;
use crate::output::{Message, Output};

/// One device's requests. Dropping it drops whatever is still under way.
pub struct Requests {
    tasks: LocalSet,
    calls: Rc<Calls>,
    output: Receiver<Message>,
}

impl Default for Requests {
    fn default() -> Self {
        let (sender, output) = Output::channel();
        let tasks = LocalSet::new();
        // A set with no tasks counts as finished.
        tasks.spawn_local(pending::<()>());
        Self { tasks, calls: Rc::new(Calls::new(sender)), output }
    }
}

impl Requests {
    /// Starts a request, and returns its answer if that takes no waiting. Otherwise a later turn has the answer.
    pub fn start(&self, id: i64, request: String, closures: Closures<'_>) -> Option<String> {
        let _tasks = self.tasks.enter();
        let output = self.calls.output.clone();
        let mut work = Box::pin(Rc::clone(&self.calls).carry_out(id, request));
        let reply = closure::with(closures, || work.as_mut().now_or_never());
        if reply.is_none() {
            self.tasks.spawn_local(async move { output.send(answer(id, despite_a_panic(work).await)).await });
        }
        reply.map(|reply| answer(id, reply).to_string())
    }

    /// Does what can be done now, and returns the answers and events that came of it. The waker asks for the next turn.
    pub fn turn(&mut self, waker: &Waker, closures: Closures<'_>) -> Vec<String> {
        let mut context = Context::from_waker(waker);
        let _never_ready = closure::with(closures, || self.tasks.poll_unpin(&mut context));
        let mut lines = Vec::new();
        while let Poll::Ready(Some(message)) = self.output.poll_recv(&mut context) {
            match message {
                Message::Value(value) => lines.push(value.to_string()),
                Message::Stock(answer) => lines.push(answer.into_pieces().collect()),
                Message::Text(_) | Message::Flush(_) => {}
            }
        }
        lines
    }
}

/// Reads or edits through what the running closure has borrowed.
pub fn borrowed(call: &str) -> String {
    answer(0, closure::use_loan(call)).to_string()
}

fn answer(id: i64, reply: Reply) -> Value {
    match reply {
        Ok(result) => json!({ "id": id, "ok": result }),
        Err(failure) => json!({ "id": id, "error": failure }),
    }
}
