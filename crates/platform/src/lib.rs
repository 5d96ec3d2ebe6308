//! What a device asks of its platform: files, clocks, tasks and streams.
//!
//! Natively, nearly every item is that of `std` or tokio with the same name. In a browser it is built on what a dedicated
//! worker has. The device's crates use nothing else of a platform, which `scripts/lint` checks, so they are one copy for both.
//!
//! | module | natively | in a browser |
//! | --- | --- | --- |
//! | [`fs`] | `std::fs` | a `volume` of names, over a pool of files in the origin's private file system (OPFS) |
//! | [`time`], [`timer`] | `std::time`, `tokio::time` | `performance.now`, `Date.now` and `setTimeout` |
//! | [`task`] | `tokio::task` | tokio's scheduler, run from the event loop |
//! | [`thread`] | `std::thread` | none: the work is done before `spawn` returns |
//! | [`net`] | `tokio::net` | WebSockets |
//!
//! A browser has one thread. So code may wait there only by `await`, and a mutex that is locked twice panics.

#[cfg(target_family = "wasm")]
pub mod browser;
#[cfg(not(target_family = "wasm"))]
mod native;
#[cfg(any(target_family = "wasm", test))]
mod volume;

#[cfg(target_family = "wasm")]
pub use self::browser::{fs, net, process, task, thread, time, timer};
#[cfg(not(target_family = "wasm"))]
pub use self::native::{fs, net, process, task, thread, time, timer};

/// Whether this is the build for browsers.
pub const IS_BROWSER: bool = cfg!(target_family = "wasm");
