//! One real server, on a thread of this process.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::thread::{self, JoinHandle};

use seamline_core::{ServerId, Topology};
use seamline_link::Authority;
use seamline_server::Tuning;
use seamline_server::shell::{self, Options};
use tokio::net::TcpSocket;
use tokio::sync::oneshot;

/// Dropping it stops the server, and waits until its directory is free.
pub(crate) struct Server {
    serving: oneshot::Receiver<()>,
    running: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl Server {
    pub fn start(id: ServerId, authority: &Authority, topology: &Topology, directory: &Path) -> Self {
        let data = directory.join(format!("server-{id}"));
        let options = Options {
            identity: authority.server_identity(id, topology.incarnation),
            topology: topology.clone(),
            tuning: Tuning::default(),
            found: !data.exists(),
            raise_format: false,
            data,
            listen: None,
            admin: None,
            web: None,
            proxy: None,
            addresses: Default::default(),
            real_time: false,
            summaries: &[],
        };
        let (stop, stopped) = oneshot::channel();
        let (announce, serving) = oneshot::channel();
        let thread = thread::spawn(move || {
            let until_stopped = async { stopped.await.unwrap_or_default() };
            let outcome = shell::run(options, until_stopped, |_| announce.send(()).unwrap_or_default());
            outcome.unwrap_or_else(|error| panic!("server {id} failed: {error}"));
        });
        Self { serving, running: Some((stop, thread)) }
    }

    pub async fn until_serving(&mut self) {
        (&mut self.serving).await.expect("the server starts: if not, its thread has said why");
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.running.take() {
            drop(stop);
            assert!(thread.join().is_ok() || thread::panicking(), "a server panicked");
        }
    }
}

/// Binds a free port without listening on it. The system then gives it to nobody else, but a server can still take it.
pub(crate) fn reserve_port() -> TcpSocket {
    let reserve = || {
        let socket = TcpSocket::new_v4()?;
        socket.set_reuseaddr(true)?;
        socket.bind(SocketAddr::from((Ipv4Addr::LOCALHOST, 0))).map(|()| socket)
    };
    reserve().expect("the loopback has a free port")
}
