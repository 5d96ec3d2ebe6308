//! HTTP connections, for the admin port and the gateway. `axum::serve` would take any number, and wait for ever on
//! one that says nothing, or reads nothing.
//!
//! A connection is a stranger's, and has a place in a [lobby](super::lobby), until one of its requests shows a secret.
//! After that no stranger can displace it.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::Request;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, Semaphore};
use tokio::task::JoinSet;
use tokio_io_timeout::TimeoutWriter;

use super::lobby::{Lobby, Place};

/// Also how long an idle connection is kept.
const HEADERS_TIME: Duration = Duration::from_secs(10);
/// How long a caller may take nothing of an answer that waits for it. It then loses its place, and the answer is freed.
const WRITE_TIME: Duration = Duration::from_secs(120);
const BUFFER_BYTES_MAX: usize = 32 << 10;

/// An extension of each request, by which a handler vouches for its connection.
#[derive(Clone, Default)]
struct Recognition(Arc<Notify>);

/// Serves up to `connections_max` connections of callers that are [recognised](recognise), and as many of strangers.
/// Dropping this ends them all.
pub async fn serve(listener: TcpListener, router: Router, connections_max: usize) -> Infallible {
    let lobby = Lobby::new(connections_max);
    let recognised = Arc::new(Semaphore::new(connections_max));
    let mut connections = JoinSet::new();
    loop {
        let (stream, _, place) = lobby.accept(&listener).await;
        while connections.try_join_next().is_some() {}
        connections.spawn(serve_connection(stream, place, router.clone(), recognised.clone()));
    }
}

/// Says that a request has shown a secret, so its connection is no stranger's.
pub fn recognise(request: &Request) {
    if let Some(Recognition(recognition)) = request.extensions().get() {
        recognition.notify_one();
    }
}

async fn serve_connection(stream: TcpStream, mut place: Place, router: Router, recognised: Arc<Semaphore>) {
    stream.set_nodelay(true).ok();
    // Linux would queue megabytes, and report no progress until a slow caller had read a third of them.
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(&stream).set_tcp_notsent_lowat(4 * BUFFER_BYTES_MAX as u32).ok();
    let mut stream = TimeoutWriter::new(stream);
    stream.set_timeout(Some(WRITE_TIME));
    let stream = pin!(stream);
    let (recognition, router) = (Recognition::default(), TowerToHyperService::new(router));
    let service = service_fn(|mut request| {
        request.extensions_mut().insert(recognition.clone());
        router.call(request)
    });
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(HEADERS_TIME).max_buf_size(BUFFER_BYTES_MAX);
    let mut connection = pin!(http.serve_connection(TokioIo::new(stream), service));
    let promotion = async {
        recognition.0.notified().await;
        recognised.acquire().await
    };
    let _permit = tokio::select! {
        _ = place.while_held(&mut connection) => return,
        permit = promotion => permit,
    };
    drop(place);
    connection.await.ok();
}
