//! A WebSocket as a stream of bytes. Where one binary message ends and the next begins means nothing.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use futures::{FutureExt, SinkExt, StreamExt};
use seamline_link::Tunnel;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio_rustls::server::TlsStream;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
use tokio_tungstenite::tungstenite::{self, Message};
use tokio_tungstenite::{WebSocketStream, accept_async_with_config};
use tokio_util::either::Either;

use super::metered::Metered;
use crate::net::handshakes::Call;

/// A message is held until it is whole, so this is what a stranger can make a server keep. It has room for any TLS record.
const RECEIVED_BYTES_MAX: usize = 32 << 10;
/// A browser shows nothing of a message until it has it all, and a device leaves a server that seems silent.
const SENT_BYTES_MAX: usize = 4 << 10;
/// So many bytes of messages share a write.
const WRITE_BYTES: usize = 32 << 10;
/// Messages with no bytes are in no device's budget. A proxy may ping, but a device speaks every second.
const EMPTY_MESSAGES_MAX: u32 = 64;

type Outer = Either<TcpStream, TlsStream<TcpStream>>;

pub(in crate::net) struct WebSocket {
    messages: WebSocketStream<Metered<Outer>>,
    /// The rest of the last message.
    unread: Bytes,
    /// How many messages in a row have had no bytes.
    empty_messages: u32,
}

impl WebSocket {
    /// Answers a request for any path, since a reverse proxy may route by that.
    pub(super) async fn accept(outer: Outer) -> Result<Self, tungstenite::Error> {
        let config = WebSocketConfig::default()
            .read_buffer_size(SENT_BYTES_MAX)
            .write_buffer_size(WRITE_BYTES)
            .max_write_buffer_size(2 * WRITE_BYTES)
            .max_message_size(Some(RECEIVED_BYTES_MAX))
            .max_frame_size(Some(RECEIVED_BYTES_MAX));
        let messages = accept_async_with_config(Metered::new(outer), Some(config)).await?;
        Ok(Self { messages, unread: Bytes::new(), empty_messages: 0 })
    }

    /// The next message's bytes, or none at the end.
    fn poll_bytes(&mut self, context: &mut Context<'_>) -> Poll<io::Result<Bytes>> {
        while self.empty_messages < EMPTY_MESSAGES_MAX {
            match ready!(self.messages.poll_next_unpin(context)).transpose().map_err(io::Error::other)? {
                None | Some(Message::Close(_)) => return Poll::Ready(Ok(Bytes::new())),
                Some(Message::Binary(bytes)) if !bytes.is_empty() => {
                    self.empty_messages = 0;
                    self.messages.get_mut().note_message(bytes.len());
                    return Poll::Ready(Ok(bytes));
                }
                Some(Message::Text(_)) => return Poll::Ready(Err(io::Error::other("a message was text"))),
                Some(_) => self.empty_messages += 1,
            }
        }
        Poll::Ready(Err(io::Error::other("too many messages were empty")))
    }

    fn poll_fill(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if self.unread.is_empty() {
            self.unread = ready!(self.poll_bytes(context))?;
        }
        Poll::Ready(Ok(()))
    }
}

impl Call for WebSocket {
    async fn until_spoken(&mut self) -> io::Result<()> {
        poll_fn(|context| self.poll_fill(context)).await
    }

    /// A browser says so in a message, and keeps its socket open for the answer.
    async fn has_hung_up(&mut self) -> bool {
        match poll_fn(|context| self.poll_bytes(context)).now_or_never() {
            None => false,
            Some(Ok(more)) if !more.is_empty() => {
                self.unread = [&self.unread[..], &more].concat().into();
                false
            }
            Some(_) => true,
        }
    }
}

impl Tunnel for WebSocket {
    fn socket(&mut self) -> &mut TcpStream {
        match &mut self.messages.get_mut().stream {
            Either::Left(stream) => stream,
            Either::Right(stream) => stream.get_mut().0,
        }
    }
}

impl AsyncRead for WebSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        ready!(self.poll_fill(context))?;
        let count = self.unread.len().min(buffer.remaining());
        buffer.put_slice(&self.unread.split_to(count));
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for WebSocket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        ready!(self.messages.poll_ready_unpin(context)).map_err(io::Error::other)?;
        let bytes = &bytes[..bytes.len().min(SENT_BYTES_MAX)];
        self.messages.start_send_unpin(Message::binary(bytes.to_vec())).map_err(io::Error::other)?;
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.messages.poll_flush_unpin(context).map_err(io::Error::other)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.messages.poll_close_unpin(context).map_err(io::Error::other)
    }
}
