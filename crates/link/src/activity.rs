//! Telling a thin link from a dead one.
//!
//! A limit on the time for a whole message or handshake is a limit on the link's speed: below that, every try starts again
//! from nothing. So limits are on silence. Bytes are noted beneath TLS, which shows nothing of a record until it has it all.

use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::sync::{Arc, Mutex, PoisonError};
use std::task::{Context, Poll};
use std::time::Duration;

use seamline_platform::timer::{Instant, timeout_at};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::{LinkError, Transport};

/// When the other end of a connection was last heard from. Connections that share a link may share one, since each then
/// waits behind the others' bytes. Clones are the same.
#[derive(Clone, Default)]
pub struct Activity(Arc<Mutex<Option<Instant>>>);

impl Activity {
    /// Does some work, unless nothing at all arrives for so long.
    pub async fn unless_silent<T>(
        &self,
        silence_max: Duration,
        work: impl Future<Output = T>,
    ) -> Result<T, LinkError> {
        let (mut work, mut since) = (pin!(work), Instant::now());
        loop {
            if let Ok(outcome) = timeout_at(since + silence_max, &mut work).await {
                return Ok(outcome);
            }
            since = self.heard_at().filter(|&at| at > since).ok_or(LinkError::TimedOut)?;
        }
    }

    /// Does some work that reads the connection, but stops with none as soon as bytes have come that do not finish it.
    pub async fn or_progress<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        let (mut work, before) = (pin!(work), self.heard_at());
        poll_fn(|context| match work.as_mut().poll(context) {
            Poll::Pending if self.heard_at() != before => Poll::Ready(None),
            polled => polled.map(Some),
        })
        .await
    }

    fn heard_at(&self) -> Option<Instant> {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(crate) fn note(&self) {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner) = Some(Instant::now());
    }
}

/// A socket that notes when bytes arrive.
pub(crate) struct Socket {
    pub stream: Transport,
    pub activity: Activity,
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        let polled = Pin::new(&mut self.stream).poll_read(context, buffer);
        if buffer.filled().len() > before {
            self.activity.note();
        }
        polled
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
