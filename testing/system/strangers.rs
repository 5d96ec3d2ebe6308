//! Callers that have no certificate or password, and say nothing, keep nobody else out.

use std::net::SocketAddr;

use nix::sys::resource::{Resource, getrlimit, setrlimit};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::process::Command;

use crate::harness::*;

/// The limit on open files under which the servers run. A quarter of it is for strangers.
const FILES_MAX: usize = 1024;
const IDLE_SOCKETS: usize = FILES_MAX + 200;

/// More idle connections than a server may have files, from an address that no honest caller has.
async fn besiege(address: SocketAddr) -> Vec<TcpStream> {
    let (_, hard) = getrlimit(Resource::RLIMIT_NOFILE).unwrap();
    setrlimit(Resource::RLIMIT_NOFILE, hard, hard).unwrap();
    let mut streams = Vec::new();
    for _ in 0..IDLE_SOCKETS {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind("127.99.99.99:0".parse().unwrap()).unwrap();
        streams.push(in_time("a connection", socket.connect(address)).await.unwrap());
    }
    streams
}

/// Whether a new connection is served. It is behind all the idle ones in the system's queue.
async fn answers_http(address: SocketAddr, path: &str) -> bool {
    let response = http_client().get(format!("http://{address}{path}")).send();
    in_time("an answer", response).await.is_ok_and(|response| response.status().is_success())
}

#[tokio::test]
async fn idle_sockets_neither_use_up_a_servers_files_nor_keep_callers_out() {
    let mut cluster = Cluster::start(3).await;
    let raw = RawDevice::join(&cluster, north()).await;
    cluster.stop(1).await;
    let server = cluster.server_command(1);
    let mut limited = Command::new("prlimit");
    limited.arg(format!("--nofile={FILES_MAX}")).arg(SEAMLINE).args(server.as_std().get_args());
    cluster.spawn(1, limited.current_dir(cluster.path(".")));
    cluster.until_all_serve().await;

    let _idle = (besiege(cluster.address(1)).await, besiege(cluster.admin_address(1)).await);
    raw.upload(&cluster, 1, vec![add(north(), "sold")]).await.unwrap();
    assert!(answers_http(cluster.admin_address(1), "/healthz").await);
    assert!(!cluster.log(1).contains("cannot accept"), "{}", cluster.log(1));
    assert_eq!(cluster.report(1).await.unwrap().disk.failures, 0);
}

#[tokio::test]
async fn strangers_displace_each_other_and_not_a_caller_that_has_logged_in() {
    let cluster = Cluster::start(3).await;
    let address = cluster.admin_address(1);
    let mut callers = Vec::new();
    for secret in [cluster.secret("monitor.token"), "a guess".to_owned()] {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind("127.99.99.99:0".parse().unwrap()).unwrap();
        let mut stream = socket.connect(address).await.unwrap();
        // The request says that it has a body, so the connection is not idle, and no time limit ends it.
        let login = "POST /login HTTP/1.1\r\nContent-Type: application/x-www-form-urlencoded\r\nContent-Length: 10\r\n\r\n";
        let request = format!("HEAD /status HTTP/1.1\r\nAuthorization: Bearer {secret}\r\n\r\n{login}");
        stream.write_all(request.as_bytes()).await.unwrap();
        assert!(stream.read(&mut [0; 4096]).await.unwrap() > 0);
        callers.push(stream);
    }
    let _idle = besiege(address).await;
    // This takes the place of the oldest stranger at the address that has them all.
    assert!(answers_http(address, "/healthz").await);

    let [monitor, stranger] = &mut callers[..] else { unreachable!() };
    assert_eq!(in_time("a hang-up", stranger.read(&mut [0; 4096])).await.unwrap_or(0), 0);
    monitor.write_all(b"password=x").await.unwrap();
    assert!(in_time("an answer", monitor.read(&mut [0; 4096])).await.unwrap() > 0);
}
