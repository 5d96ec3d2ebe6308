//! The WebAssembly part of `sdk/typescript`: for a browser's worker what `crates/node` is for Node.
//!
//! The requests are `seamline_api::embedded`, and all that they run on is `seamline_platform::browser`. `scripts/build-browser`
//! builds it.

#![cfg(target_family = "wasm")]

mod locks;
mod vfs;

use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Wake, Waker};

use js_sys::Function;
use seamline_api::embedded::{self, Requests};
use seamline_platform::browser::{self, within_runtime};
use wasm_bindgen::prelude::*;
use web_sys::FileSystemDirectoryHandle;

/// To be called first. `on_panic` is given the message of a panic, after which nothing of this module may be called.
/// `start_slow_job` is as `allow_giving_way` says.
#[wasm_bindgen]
pub fn prepare(on_panic: Function, start_slow_job: Option<Function>) {
    std::panic::set_hook(Box::new(move |panic| {
        _ = on_panic.call1(&JsValue::NULL, &panic.to_string().into())
    }));
    browser::allow_giving_way(start_slow_job);
    vfs::install();
}

/// Makes a folder the directory `/NAME`. It returns false while another worker has the files.
#[wasm_bindgen]
pub async fn mount(name: String, folder: FileSystemDirectoryHandle) -> Result<bool, JsError> {
    match browser::mount(&name, folder).await {
        Err(error) if error.kind() == ErrorKind::ResourceBusy => Ok(false),
        outcome => Ok(outcome.map(|()| true)?),
    }
}

/// Lets another worker have a directory, once its device is closed.
#[wasm_bindgen]
pub fn unmount(name: &str) {
    browser::unmount(name);
}

/// Does the device's own work, for a caller that cannot return to the event loop.
#[wasm_bindgen]
pub fn pause() {
    browser::run_ready();
}

/// Reads or edits through what the running closure has borrowed.
#[wasm_bindgen]
pub fn borrowed(call: &str) -> String {
    embedded::borrowed(call)
}

/// One device's requests.
#[wasm_bindgen]
pub struct RawDevice {
    /// None only as it is dropped.
    requests: Option<Requests>,
    bell: Arc<Bell>,
}

/// Asks JavaScript for a turn.
struct Bell {
    has_rung: AtomicBool,
    ring: Function,
}

#[wasm_bindgen]
impl RawDevice {
    /// `ring` is called whenever [`Self::turn`] has something to do, and must leave that call to the event loop.
    #[wasm_bindgen(constructor)]
    pub fn new(ring: Function) -> Self {
        let bell = Arc::new(Bell { has_rung: AtomicBool::new(false), ring });
        bell.wake_by_ref();
        Self { requests: Some(Requests::default()), bell }
    }

    /// As [`Requests::start`].
    pub fn start(&self, id: f64, request: String, closures: &Function) -> Option<String> {
        within_runtime(|| {
            self.requests.as_ref()?.start(id as i64, request, &|id, given| run(closures, id, given))
        })
    }

    /// As [`Requests::turn`].
    pub fn turn(&mut self, closures: &Function) -> Vec<String> {
        let Some(requests) = &mut self.requests else { return Vec::new() };
        self.bell.has_rung.store(false, Ordering::Relaxed);
        let waker = Waker::from(Arc::clone(&self.bell));
        within_runtime(|| requests.turn(&waker, &|id, given| run(closures, id, given)))
    }
}

impl Drop for RawDevice {
    fn drop(&mut self) {
        within_runtime(|| self.requests = None);
    }
}

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        if !self.has_rung.swap(true, Ordering::Relaxed) {
            self.ring.call0(&JsValue::NULL).ok();
        }
    }
}

fn run(closures: &Function, id: i64, given: String) -> Option<String> {
    closures.call2(&JsValue::NULL, &(id as f64).into(), &given.into()).ok()?.as_string()
}
