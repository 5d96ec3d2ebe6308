//! Streams of bytes, in the binary messages of a WebSocket.
//!
//! A writer waits while the browser has much to send. A page cannot make the other end wait, but the protocol's windows
//! do, so a stream that runs far beyond those is ended.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;
use std::{future, iter};

use js_sys::{ArrayBuffer, Uint8Array};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use wasm_bindgen::prelude::*;
use web_sys::{BinaryType, MessageEvent, WebSocket};

use super::timer::{Sleep, sleep};
use super::{failed, within_runtime};

const MESSAGE_BYTES_MAX: usize = 16 << 10;
/// As much as an operating system would take for a socket.
const UNSENT_BYTES_MAX: u32 = 256 << 10;
/// No event says that the browser has sent what it had.
const DRAIN_INTERVAL: Duration = Duration::from_millis(4);
const UNREAD_BYTES_MAX: usize = 128 << 20;

/// What stands for a TCP connection. Its address is a `ws://` or `wss://` URL.
pub struct TcpStream {
    socket: WebSocket,
    inbox: Arc<Mutex<Inbox>>,
    draining: Option<Sleep>,
}

#[derive(Default)]
struct Inbox {
    unread: VecDeque<u8>,
    is_closed: bool,
    reader: Option<Waker>,
}

/// A page is told no IP address.
pub async fn lookup_host(_: impl AsRef<str>) -> io::Result<iter::Empty<SocketAddr>> {
    Err(ErrorKind::Unsupported.into())
}

impl TcpStream {
    pub async fn connect(url: impl ToString) -> io::Result<Self> {
        let stream = Self::begin(&url.to_string())?;
        future::poll_fn(|context| match stream.socket.ready_state() {
            WebSocket::CONNECTING => {
                lock(&stream.inbox).reader = Some(context.waker().clone());
                Poll::Pending
            }
            _ => Poll::Ready(()),
        })
        .await;
        if stream.socket.ready_state() != WebSocket::OPEN && lock(&stream.inbox).unread.is_empty() {
            // A browser keeps the reason from the page, and shows it in its console.
            let message = format!("no WebSocket could be opened to {}", stream.socket.url());
            return Err(io::Error::new(ErrorKind::ConnectionRefused, message));
        }
        Ok(stream)
    }

    fn begin(url: &str) -> io::Result<Self> {
        let socket = WebSocket::new(url).map_err(failed)?;
        socket.set_binary_type(BinaryType::Arraybuffer);
        let inbox = Arc::<Mutex<Inbox>>::default();
        let weak_inbox = Arc::downgrade(&inbox);
        let on_event = Closure::<dyn Fn(MessageEvent)>::new(move |event: MessageEvent| {
            let reader = weak_inbox.upgrade().and_then(|inbox| lock(&inbox).take_in(&event));
            within_runtime(|| reader.map(Waker::wake));
        });
        // The garbage collector frees it with the socket.
        let on_event = on_event.into_js_value();
        socket.set_onopen(Some(on_event.unchecked_ref()));
        socket.set_onmessage(Some(on_event.unchecked_ref()));
        socket.set_onclose(Some(on_event.unchecked_ref()));
        Ok(Self { socket, inbox, draining: None })
    }

    pub fn set_nodelay(&self, _: bool) -> io::Result<()> {
        Ok(())
    }

    pub fn peer_addr(&self) -> io::Result<SocketAddr> {
        Err(ErrorKind::Unsupported.into())
    }

    fn poll_room(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while self.socket.ready_state() == WebSocket::OPEN {
            if self.socket.buffered_amount() <= UNSENT_BYTES_MAX {
                self.draining = None;
                return Poll::Ready(Ok(()));
            }
            ready!(Pin::new(self.draining.get_or_insert_with(|| sleep(DRAIN_INTERVAL))).poll(context));
            self.draining = None;
        }
        Poll::Ready(Err(ErrorKind::BrokenPipe.into()))
    }
}

impl Inbox {
    /// Returns whom to wake.
    fn take_in(&mut self, event: &MessageEvent) -> Option<Waker> {
        match event.data().dyn_into::<ArrayBuffer>() {
            Ok(bytes) if !self.is_closed && self.unread.len() < UNREAD_BYTES_MAX => {
                self.unread.extend(Uint8Array::new(&bytes).to_vec());
            }
            _ => self.is_closed |= event.type_() != "open",
        }
        self.reader.take()
    }
}

impl AsyncRead for TcpStream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let mut inbox = lock(&self.inbox);
        if inbox.unread.is_empty() && !inbox.is_closed {
            inbox.reader = Some(context.waker().clone());
            return Poll::Pending;
        }
        let count = io::Read::read(&mut inbox.unread, buffer.initialize_unfilled())?;
        buffer.advance(count);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for TcpStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        ready!(self.poll_room(context))?;
        let message = &bytes[..bytes.len().min(MESSAGE_BYTES_MAX)];
        Poll::Ready(self.socket.send_with_u8_array(message).map(|()| message.len()).map_err(failed))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    /// A WebSocket cannot be closed in one direction. TLS has told the other end already.
    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

impl Drop for TcpStream {
    fn drop(&mut self) {
        self.socket.close().ok();
    }
}

fn lock(inbox: &Mutex<Inbox>) -> MutexGuard<'_, Inbox> {
    inbox.lock().unwrap_or_else(PoisonError::into_inner)
}
