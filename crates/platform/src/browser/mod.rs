//! Files, clocks, tasks and streams in a browser's dedicated worker. `native` has the same items, and says what they do.

#![allow(missing_docs, reason = "each item is documented where `native` has it")]

mod event_loop;
mod file;
pub mod fs;
mod mounts;
pub mod net;
mod opfs;
mod slow;
pub mod task;
pub mod timer;

use std::io;

use wasm_bindgen::{JsCast, JsValue};
use web_sys::{DomException, WorkerGlobalScope};

pub use self::event_loop::{run_ready, within_runtime};
pub use self::mounts::{mount, unmount};
pub use self::slow::allow_giving_way;

pub mod process {
    /// A worker never forks.
    pub fn id() -> u32 {
        1
    }
}

/// The work is done before `spawn` returns.
pub mod thread {
    use std::sync::mpsc::Receiver;
    use std::time::Duration;

    pub fn receive<T>(receiver: &Receiver<T>, _: Duration) -> Option<T> {
        receiver.try_recv().ok()
    }

    #[derive(Default)]
    pub struct Builder;

    #[derive(Debug)]
    pub struct JoinHandle<T>(T);

    impl Builder {
        pub fn new() -> Self {
            Self
        }

        pub fn name(self, _: String) -> Self {
            self
        }

        pub fn stack_size(self, _: usize) -> Self {
            self
        }

        pub fn spawn<T>(self, work: impl FnOnce() -> T) -> std::io::Result<JoinHandle<T>> {
            Ok(JoinHandle(work()))
        }
    }

    impl<T> JoinHandle<T> {
        pub fn is_finished(&self) -> bool {
            true
        }

        pub fn join(self) -> std::thread::Result<T> {
            Ok(self.0)
        }
    }
}

pub mod time {
    pub use web_time::{Instant, SystemTime, UNIX_EPOCH};
}

fn worker() -> WorkerGlobalScope {
    js_sys::global().unchecked_into()
}

/// What a browser has thrown. A full quota is a full disk.
fn failed(thrown: JsValue) -> io::Error {
    let Some(exception) = thrown.dyn_ref::<DomException>() else {
        return io::Error::other(format!("{thrown:?}"));
    };
    let kind = match exception.name().as_str() {
        "QuotaExceededError" => io::ErrorKind::StorageFull,
        "NoModificationAllowedError" => io::ErrorKind::ResourceBusy,
        _ => io::ErrorKind::Other,
    };
    io::Error::new(kind, exception.message())
}
