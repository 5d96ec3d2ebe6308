//! A web shop's connections to its gateway. A general client would cost the lab more for each request than the gateway does.

use std::cell::RefCell;
use std::net::SocketAddr;

use anyhow::{Context, Result, ensure};
use bytes::{Buf, Bytes, BytesMut};
use futures::{StreamExt, stream};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::Semaphore;

/// A little fewer than a gateway takes. A request that finds none free waits, and that is part of its time.
pub const CONNECTIONS_MAX: usize = 2000;
/// Fewer than wait in a listener's queue.
const OPENED_AT_ONCE: usize = 32;
const HEADERS_MAX: usize = 16;
const READ_BYTES: usize = 2 << 10;

#[derive(Clone)]
pub(super) struct Address {
    pub socket: SocketAddr,
    pub bearer_token: String,
}

pub(super) struct Reply {
    pub status: u16,
    pub body: Bytes,
}

pub(super) struct Connection {
    stream: TcpStream,
    unread: BytesMut,
}

pub(super) struct Shop {
    pub address: Address,
    idle: RefCell<Vec<Connection>>,
    places: Semaphore,
}

impl Address {
    pub fn get(&self, path: &str) -> String {
        format!("GET {path} HTTP/1.1\r\nhost: gateway\r\nauthorization: Bearer {}\r\n\r\n", self.bearer_token)
    }

    pub fn post(&self, path: &str, idempotency_key: Option<&str>, body: &str) -> String {
        let key = idempotency_key.map(|key| format!("idempotency-key: {key}\r\n")).unwrap_or_default();
        format!(
            "POST {path} HTTP/1.1\r\nhost: gateway\r\nauthorization: Bearer {}\r\n{key}\
             content-type: application/json\r\ncontent-length: {}\r\n\r\n{body}",
            self.bearer_token,
            body.len()
        )
    }
}

impl Connection {
    pub async fn open(address: &Address) -> Result<Self> {
        let stream = TcpStream::connect(address.socket).await?;
        stream.set_nodelay(true)?;
        Ok(Self { stream, unread: BytesMut::new() })
    }

    pub async fn ask(&mut self, request: &str) -> Result<Reply> {
        self.stream.write_all(request.as_bytes()).await?;
        loop {
            self.unread.reserve(READ_BYTES);
            ensure!(self.stream.read_buf(&mut self.unread).await? > 0, "the gateway hung up");
            if let Some(reply) = self.take_reply()? {
                return Ok(reply);
            }
        }
    }

    fn take_reply(&mut self) -> Result<Option<Reply>> {
        let mut headers = [httparse::EMPTY_HEADER; HEADERS_MAX];
        let mut head = httparse::Response::new(&mut headers);
        let httparse::Status::Complete(head_bytes) = head.parse(&self.unread)? else { return Ok(None) };
        let length = head.headers.iter().find(|header| header.name.eq_ignore_ascii_case("content-length"));
        let body_bytes: usize = str::from_utf8(length.context("an answer has no length")?.value)?.parse()?;
        let status = head.code.context("an answer has no status")?;
        if self.unread.len() < head_bytes + body_bytes {
            return Ok(None);
        }
        self.unread.advance(head_bytes);
        Ok(Some(Reply { status, body: self.unread.split_to(body_bytes).freeze() }))
    }
}

impl Shop {
    pub fn new(address: Address) -> Self {
        Self { address, idle: RefCell::default(), places: Semaphore::new(CONNECTIONS_MAX) }
    }

    /// Opens so many connections ahead of need, as a shop does that expects a rush.
    pub async fn warm_up(&self, count: usize) {
        let open = async |_| {
            let mut connection = Connection::open(&self.address).await.ok()?;
            connection.ask(&self.address.get("/v1/status")).await.ok().map(|_| connection)
        };
        let opening = stream::iter(0..count.min(CONNECTIONS_MAX)).map(open).buffer_unordered(OPENED_AT_ONCE);
        let opened: Vec<_> = opening.collect().await;
        self.idle.borrow_mut().extend(opened.into_iter().flatten());
    }

    /// The request must be safe to repeat, since the gateway closes connections that have been idle.
    pub async fn ask(&self, request: &str) -> Result<Reply> {
        let _place = self.places.acquire().await?;
        loop {
            let idle = self.idle.borrow_mut().pop();
            let is_new = idle.is_none();
            let mut connection = match idle {
                Some(connection) => connection,
                None => Connection::open(&self.address).await?,
            };
            let reply = connection.ask(request).await;
            if reply.is_ok() {
                self.idle.borrow_mut().push(connection);
            }
            if reply.is_ok() || is_new {
                return reply;
            }
        }
    }
}
