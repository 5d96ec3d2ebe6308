//! Connections. `axum::serve` would take any number, and wait for ever on one that says nothing.

use std::convert::Infallible;
use std::time::Duration;

use axum::Router;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use tokio::time::sleep;

/// Within the usual limit of 1,024 open files. More wait in the system's queue.
const CONNECTIONS_MAX: usize = 900;
/// Also how long an idle connection is kept.
const HEADERS_TIME: Duration = Duration::from_secs(10);
const BUFFER_BYTES_MAX: usize = 32 << 10;
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Dropping this ends every connection.
pub async fn serve(listener: TcpListener, router: Router) -> Infallible {
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(HEADERS_TIME).max_buf_size(BUFFER_BYTES_MAX);
    let mut connections = JoinSet::new();
    loop {
        while connections.try_join_next().is_some() {}
        if connections.len() >= CONNECTIONS_MAX {
            connections.join_next().await;
        }
        match listener.accept().await {
            Ok((socket, _)) => {
                socket.set_nodelay(true).ok();
                let service = TowerToHyperService::new(router.clone());
                connections.spawn(http.serve_connection(TokioIo::new(socket), service));
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                sleep(ACCEPT_RETRY_INTERVAL).await;
            }
        }
    }
}
