//! What a link's TLS runs over: a socket, or a tunnel through one.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll};

use seamline_platform::net::TcpStream;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// A stream of bytes inside another protocol, such as a WebSocket.
pub trait Tunnel: AsyncRead + AsyncWrite + Send + Sync + Unpin {
    /// The socket beneath it.
    fn socket(&mut self) -> &mut TcpStream;
}

/// The bytes of one connection.
pub enum Transport {
    /// As they are.
    Tcp(TcpStream),
    /// Inside another protocol.
    Tunnel(Box<dyn Tunnel>),
}

impl Transport {
    pub(crate) fn socket(&mut self) -> &mut TcpStream {
        match self {
            Self::Tcp(stream) => stream,
            Self::Tunnel(tunnel) => tunnel.socket(),
        }
    }

    fn writer(self: Pin<&mut Self>) -> Pin<&mut (dyn AsyncWrite + Unpin)> {
        Pin::new(match self.get_mut() {
            Self::Tcp(stream) => stream,
            Self::Tunnel(tunnel) => tunnel,
        })
    }
}

impl From<TcpStream> for Transport {
    fn from(stream: TcpStream) -> Self {
        Self::Tcp(stream)
    }
}

impl AsyncRead for Transport {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        match self.get_mut() {
            Self::Tcp(stream) => Pin::new(stream).poll_read(context, buffer),
            Self::Tunnel(tunnel) => Pin::new(tunnel).poll_read(context, buffer),
        }
    }
}

impl AsyncWrite for Transport {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.writer().poll_write(context, bytes)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.writer().poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        matches!(self, Self::Tcp(_))
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.writer().poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.writer().poll_shutdown(context)
    }
}
