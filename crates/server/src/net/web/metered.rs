//! A bound on what a WebSocket reads besides its messages' bytes.
//!
//! Every other budget counts those bytes. But a message can have any number of empty frames, and the WebSocket shows nothing
//! until the last. So reading uses up an allowance, which only a message with bytes restores.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// Room for the longest request, the longest message, and what is read ahead.
const ALLOWANCE_BYTES_MAX: usize = 128 << 10;
/// A message earns twice its bytes and this, which pays for its headers, and for a proxy's pings and fragments.
const FRAMING_BYTES: usize = 32;

pub(super) struct Metered<Stream> {
    pub stream: Stream,
    allowance_bytes: usize,
}

impl<Stream> Metered<Stream> {
    pub fn new(stream: Stream) -> Self {
        Self { stream, allowance_bytes: ALLOWANCE_BYTES_MAX }
    }

    pub fn note_message(&mut self, bytes: usize) {
        self.allowance_bytes = ALLOWANCE_BYTES_MAX.min(self.allowance_bytes + 2 * bytes + FRAMING_BYTES);
    }
}

impl<Stream: AsyncRead + Unpin> AsyncRead for Metered<Stream> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.allowance_bytes == 0 {
            return Poll::Ready(Err(io::Error::other("too many frames were empty")));
        }
        let filled = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
        self.allowance_bytes = self.allowance_bytes.saturating_sub(buffer.filled().len() - filled);
        Poll::Ready(Ok(()))
    }
}

impl<Stream: AsyncWrite + Unpin> AsyncWrite for Metered<Stream> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
