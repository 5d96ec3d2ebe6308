//! Connections. All TLS, encoding and decoding happens here, off the state machine's thread.
//!
//! Devices, peers, operators and newcomers all call one port, and are told apart by their certificates.

mod devices;
mod operators;
mod outlet;
mod peers;

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use seamline_link::{Acceptor, Caller, ServerIdentity};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

pub(crate) use self::devices::Reply;
pub(crate) use self::peers::PeerLinks;
use crate::OperatorCall;
use crate::SessionId;
use crate::shell::Inbox;

/// Room for all of a site's devices to call at once.
const BACKLOG: u32 = 4096;
/// How many callers may be unidentified at a time. Further ones wait in the backlog.
const STRANGERS_MAX: usize = 2048;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Claims a port without listening on it, so that callers are refused at once while the server recovers.
pub(crate) fn bind(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    Ok(socket)
}

pub(crate) fn listen(socket: TcpSocket) -> io::Result<TcpListener> {
    socket.listen(BACKLOG)
}

/// Takes incoming connections, and hands each to the code for its kind of caller.
pub(crate) struct Reception {
    pub identity: Arc<ServerIdentity>,
    pub acceptor: Acceptor,
    /// Handshakes get threads to themselves, so that a flood of them cannot slow established connections.
    pub handshakes: Handle,
    pub inbox: Inbox,
}

impl Reception {
    pub async fn run(self, listener: TcpListener) {
        let (reception, strangers) = (Arc::new(self), Arc::new(Semaphore::new(STRANGERS_MAX)));
        for session in (1..).map(SessionId) {
            let place = strangers.clone().acquire_owned().await.expect("the semaphore is never closed");
            match listener.accept().await {
                Ok((stream, address)) => {
                    tokio::spawn(reception.clone().serve(session, stream, address, place));
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
    }

    async fn serve(
        self: Arc<Self>,
        session: SessionId,
        stream: TcpStream,
        address: SocketAddr,
        place: OwnedSemaphorePermit,
    ) {
        let acceptor = self.acceptor.clone();
        let (caller, link) = match self.handshakes.spawn(async move { acceptor.accept(stream).await }).await {
            Ok(Ok(accepted)) => accepted,
            Ok(Err(error)) => return tracing::debug!(%address, %error, "a handshake failed"),
            Err(_stopping) => return,
        };
        match caller {
            Caller::Stranger => devices::enrol(session, link, &self.identity, &self.inbox).await,
            Caller::Device(certificate) => {
                drop(place);
                let renewal = devices::Renewal { issuer: self.identity.clone(), certificate };
                devices::serve(session, renewal, link, &self.inbox).await;
            }
            Caller::Operator => {
                drop(place);
                operators::serve(session, link, |_| true, &self.inbox).await;
            }
            Caller::Observer => {
                drop(place);
                operators::serve(session, link, OperatorCall::only_looks, &self.inbox).await;
            }
            Caller::Server(peer) => {
                drop(place);
                let Err(error) = peers::receive(peer, link, &self.inbox).await;
                tracing::debug!(%peer, %error, "a link from a peer ended");
            }
        }
    }
}
