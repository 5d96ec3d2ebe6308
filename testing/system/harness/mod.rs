//! What the tests share: a cluster of server processes, a network that can be cut, and patient waiting.

mod cluster;
#[path = "../../../crates/cli/src/demo/handheld.rs"]
pub mod handheld;
mod network;
mod raw;
mod seals;
mod shop;
mod staff;
mod tills;

use std::process::Stdio;
use std::time::Duration;

use seamline_core::Scope;
use seamline_device::{Commit, Device, Error};
use tokio::process::Command;
use tokio::time::{sleep, timeout};

pub use self::cluster::{Cluster, free_addresses, listen_within};
pub use self::network::Network;
pub use self::raw::{RUN, RawDevice, RawSession, add, blind_write, hello};
pub use self::shop::{Answer, BEARER_TOKEN, Events, Gateway, Shop};
pub use self::staff::{Staff, assert_has, disconnect, has, line, sale, unstamped, without_nulls};
pub use self::tills::{Tills, hold_shirts, sell_held_shirt, sell_shirt, stock_up};

pub const SEAMLINE: &str = env!("CARGO_BIN_EXE_seamline");
pub const SHIPPED_ROLES: &str = include_str!("../../../docs/roles.toml");
/// Long enough for a machine that is busy with much else. No test measures speed.
pub const PATIENCE: Duration = Duration::from_secs(90);

pub fn tour() -> Scope {
    "tour".parse().unwrap()
}

pub fn north() -> Scope {
    "north".parse().unwrap()
}

pub fn south() -> Scope {
    "south".parse().unwrap()
}

/// Waits for a future, and fails the test if it never ends.
pub async fn in_time<T>(what: &str, future: impl Future<Output = T>) -> T {
    timeout(PATIENCE, future).await.unwrap_or_else(|_| panic!("gave up waiting for {what}"))
}

pub async fn eventually(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    in_time(what, async {
        while !holds().await {
            sleep(Duration::from_millis(10)).await;
        }
    })
    .await;
}

/// Listens where something has just stopped listening. A process that another test is starting may have a copy of that socket.
pub async fn take_over(address: std::net::SocketAddr) -> tokio::net::TcpListener {
    in_time("a free address", async {
        loop {
            match tokio::net::TcpListener::bind(address).await {
                Ok(listener) => return listener,
                Err(_) => sleep(Duration::from_millis(10)).await,
            }
        }
    })
    .await
}

/// A `seamline` command that does not outlive its test.
pub fn seamline(subcommand: &str) -> Command {
    let mut command = Command::new(SEAMLINE);
    command.arg(subcommand).stdin(Stdio::null()).kill_on_drop(true);
    command
}

/// Runs a command that must succeed, and returns what it printed.
pub async fn output_of(command: &mut Command) -> String {
    let output = in_time("a command to end", command.output()).await.unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

/// Runs a command that must fail, without a crash, and with a message that contains `expected`.
pub async fn assert_fails(command: &mut Command, expected: &str) {
    let output = in_time("a command to fail", command.output()).await.unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(1), "{message}");
    assert!(message.contains(expected), "expected {expected:?} in: {message}");
}

/// Makes a process's writes fail beyond this many bytes into any file, as they would on a full disk.
pub async fn limit_file_size(process_id: u32, bytes: Option<u64>) {
    let limit = bytes.map_or("unlimited".to_owned(), |bytes| bytes.to_string());
    output_of(Command::new("prlimit").args([format!("--pid={process_id}"), format!("--fsize={limit}:")]))
        .await;
}

/// Watches all of a device's home and the root, and waits until it has them.
pub async fn hold_everything(device: &Device) {
    for scope in [device.home(), device.root()] {
        device.watch(scope, "").unwrap();
        in_time("a first sync", device.held(scope, "")).await.unwrap();
    }
}

/// Adds one to a counter, and returns once that is saved.
pub async fn bump(device: &Device, scope: Scope, key: &str) -> Commit {
    device.transact(|tx| tx.add(scope, key, 1)).await.unwrap()
}

pub async fn receipt(commit: &Commit) {
    in_time("a receipt", commit.received()).await.unwrap();
}

pub fn count(device: &Device, scope: Scope, key: &str) -> i64 {
    device.read(|view| Ok::<_, Error>(view.count(scope, key).unwrap())).unwrap()
}

/// Waits until a counter has reached `expected`, and checks that it has not passed it.
pub async fn until_count(device: &Device, scope: Scope, key: &str, expected: i64) {
    eventually(&format!("{key} to reach {expected} on {device:?}"), async || {
        count(device, scope, key) >= expected
    })
    .await;
    assert_eq!(count(device, scope, key), expected);
}

/// It follows no redirects, so that a test sees the cookies that come with them.
pub fn http_client() -> reqwest::Client {
    reqwest::Client::builder().no_proxy().redirect(reqwest::redirect::Policy::none()).build().unwrap()
}
