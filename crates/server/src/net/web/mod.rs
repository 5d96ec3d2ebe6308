//! The optional port for browsers, which can open only WebSockets.
//!
//! ```text
//! TCP ─ the outer TLS, if the port has a certificate ─ WebSocket ─ the cluster's own TLS, as on the main port
//! ```
//!
//! The outer layers only satisfy the browser, and prove nothing. No cookie or header counts for anything, so a page of another
//! origin gains nothing by calling. The port has a [lobby](super::lobby) of its own: behind a reverse proxy all its callers
//! share one address, which may also be a peer's.

mod certificate;
mod metered;
mod tunnel;

use std::io;
use std::net::SocketAddr;

use seamline_link::LinkError;
use tokio::net::TcpStream;
use tokio_util::either::Either;

pub use self::certificate::{CertificateError, OuterCertificate};
pub(super) use self::tunnel::WebSocket;
use super::handshakes::Handshakes;

/// A server's port for browsers.
pub struct Web {
    /// Where it listens.
    pub address: SocketAddr,
    /// What browsers trust it by. Without one it speaks `ws://`, which suits a reverse proxy and pages on `localhost`.
    pub certificate: Option<OuterCertificate>,
}

/// Takes a caller through the outer layers.
pub(super) async fn upgrade(
    stream: TcpStream,
    certificate: Option<&OuterCertificate>,
    handshakes: &Handshakes,
) -> Result<WebSocket, LinkError> {
    stream.set_nodelay(true)?;
    let outer = match certificate {
        None => Either::Left(stream),
        Some(certificate) => {
            let accept = async |stream| Ok(certificate.acceptor().accept(stream).await?);
            Either::Right(handshakes.shake(stream, accept).await?)
        }
    };
    Ok(WebSocket::accept(outer).await.map_err(io::Error::other)?)
}
