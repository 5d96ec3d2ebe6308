//! `seamline up` starts a cluster that works, and leaves no server behind.

use std::fs::File;
use std::path::Path;
use std::process::Stdio;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use seamline_device::{Device, Options};
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Child;

use crate::harness::*;

/// Returns once it has printed the whole of its welcome.
async fn up(directory: &Path, arguments: &[&str]) -> Child {
    let mut child =
        seamline("up").arg("--dir").arg(directory).args(arguments).stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(child.stdout.as_mut().unwrap()).lines();
    while !in_time("a welcome", lines.next_line()).await.unwrap().unwrap().contains("Ctrl-C") {}
    child
}

async fn stop(mut up: Child, signal: Signal) -> bool {
    kill(Pid::from_raw(up.id().unwrap().cast_signed()), signal).unwrap();
    in_time("`up` to stop", up.wait()).await.unwrap().success()
}

async fn new_device(directory: &Path, name: &str) -> Device {
    let arguments = ["--home", "north", "--name", name, "--role", "member", "--cluster"];
    let token = output_of(seamline("token").args(arguments).arg(directory)).await;
    Device::open(Options::new(directory.join(name)).token(token.parse().unwrap())).await.unwrap()
}

/// A server holds a lock on its directory for as long as it lives.
fn running_servers(directory: &Path, server_count: u16) -> usize {
    let is_running =
        |server: &u16| File::open(directory.join(format!("server-{server}"))).unwrap().try_lock().is_err();
    (1..=server_count).filter(is_running).count()
}

async fn starts_stops_and_carries_on(arguments: &[&str], server_count: u16) {
    let temporary = TempDir::new().unwrap();
    let directory = temporary.path();
    let first = up(directory, arguments).await;
    assert_eq!(running_servers(directory, server_count), usize::from(server_count));
    assert_fails(seamline("up").arg("--dir").arg(directory), "another `seamline up`").await;

    let author = new_device(directory, "author").await;
    receipt(&bump(&author, north(), "sold").await).await;
    author.close().await;
    assert!(stop(first, Signal::SIGINT).await);
    assert_eq!(running_servers(directory, server_count), 0);
    assert_fails(seamline("up").args(["--servers", "9", "--dir"]).arg(directory), "other servers or sites")
        .await;

    let second = up(directory, &[]).await;
    let reader = new_device(directory, "reader").await;
    reader.watch(north(), "sold").unwrap();
    in_time("a first sync", reader.held(north(), "sold")).await.unwrap();
    until_count(&reader, north(), "sold", 1).await;
    assert!(stop(second, Signal::SIGTERM).await);
    assert_eq!(running_servers(directory, server_count), 0);
}

#[tokio::test]
async fn with_three_servers_by_default() {
    starts_stops_and_carries_on(&[], 3).await;
}

#[tokio::test]
async fn with_one_server() {
    starts_stops_and_carries_on(&["--servers", "1", "--accept-one-disk"], 1).await;
}

#[tokio::test]
async fn but_only_if_its_user_accepts_that_a_receipt_means_one_disk() {
    let directory = TempDir::new().unwrap();
    let mut command = seamline("up");
    command.args(["--supervised", "--servers", "1", "--dir"]).arg(directory.path()).stdin(Stdio::null());
    assert_fails(&mut command, "a receipt would mean one disk").await;
    assert_eq!(std::fs::read_dir(directory.path()).unwrap().count(), 0);
}

#[tokio::test]
async fn with_two_servers() {
    starts_stops_and_carries_on(&["--servers", "2"], 2).await;
}

#[tokio::test]
async fn with_five_servers_and_three_sites() {
    starts_stops_and_carries_on(&["--servers", "5", "--sites", "north,east,west"], 5).await;
}

#[tokio::test]
async fn its_servers_stop_if_it_is_killed() {
    let directory = TempDir::new().unwrap();
    stop(up(directory.path(), &[]).await, Signal::SIGKILL).await;
    eventually("the servers to stop", async || running_servers(directory.path(), 3) == 0).await;
}
