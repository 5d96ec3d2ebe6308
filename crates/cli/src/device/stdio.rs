//! Lines in and lines out, both bounded. Pipes and sockets are polled directly, which saves a thread and a hop each way.

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::FileTypeExt;

use seamline_api::failure::Failure;
use seamline_api::output::{Message, Output, UNWRITTEN_MAX};
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::UnixStream;
use tokio::net::unix::pipe;

const LINE_BYTES_MAX: usize = 16 << 20;

/// A long answer is written in pieces of about this size.
const WRITE_BYTES: usize = 64 << 10;

pub struct Input(BufReader<Box<dyn AsyncRead + Unpin>>);

impl Input {
    pub fn open() -> Self {
        let source: Box<dyn AsyncRead + Unpin> =
            if let Ok(pipe) = own(io::stdin()).and_then(pipe::Receiver::from_owned_fd) {
                Box::new(pipe)
            } else if let Ok(socket) = own(io::stdin()).and_then(socket) {
                Box::new(socket)
            } else {
                Box::new(tokio::io::stdin())
            };
        Self(BufReader::new(source))
    }

    /// The next line, or why it cannot be used. None at the end of the input.
    pub async fn line(&mut self) -> io::Result<Option<Result<String, Failure>>> {
        let Some(line) = self.piece().await? else { return Ok(None) };
        if line.len() < LINE_BYTES_MAX || line.ends_with(b"\n") {
            return Ok(Some(
                String::from_utf8(line).map_err(|_| Failure::bad_request("the line is not UTF-8")),
            ));
        }
        while self.piece().await?.is_some_and(|rest| !rest.ends_with(b"\n")) {}
        Ok(Some(Err(Failure::bad_request(format!("the line is longer than {LINE_BYTES_MAX} bytes")))))
    }

    async fn piece(&mut self) -> io::Result<Option<Vec<u8>>> {
        let mut piece = Vec::new();
        (&mut self.0).take(LINE_BYTES_MAX as u64).read_until(b'\n', &mut piece).await?;
        Ok((!piece.is_empty()).then_some(piece))
    }
}

/// Also returns the work of writing, which ends only if standard output is closed.
pub fn open_output(is_json: bool) -> (Output, impl Future<Output = io::Result<()>>) {
    let mut sink: Box<dyn AsyncWrite + Unpin> =
        if let Ok(pipe) = own(io::stdout()).and_then(pipe::Sender::from_owned_fd) {
            Box::new(pipe)
        } else if let Ok(socket) = own(io::stdout()).and_then(socket) {
            Box::new(socket)
        } else {
            Box::new(tokio::io::stdout())
        };
    let format = if is_json { super::json_lines::format } else { super::prompt::format };
    let (output, mut receiver) = Output::channel();
    let writing = async move {
        let mut messages = Vec::new();
        while receiver.recv_many(&mut messages, UNWRITTEN_MAX).await > 0 {
            let (mut bytes, mut flushes) = (Vec::new(), Vec::new());
            for message in messages.drain(..) {
                match message {
                    Message::Value(value) => format(&value, &mut bytes),
                    Message::Stock(answer) if is_json => {
                        for piece in answer.into_pieces().chain(["\n".to_owned()]) {
                            bytes.extend(piece.bytes());
                            if bytes.len() > WRITE_BYTES {
                                sink.write_all(&std::mem::take(&mut bytes)).await?;
                            }
                        }
                    }
                    Message::Stock(answer) => format(&answer.into_value(), &mut bytes),
                    Message::Text(text) => bytes.extend(text.bytes()),
                    Message::Flush(done) => flushes.push(done),
                }
            }
            sink.write_all(&bytes).await?;
            sink.flush().await?;
            drop(flushes);
        }
        Ok(())
    };
    (output, writing)
}

fn own(stream: impl AsFd) -> io::Result<OwnedFd> {
    stream.as_fd().try_clone_to_owned()
}

/// Many runtimes, Node's for one, give a child sockets where a shell would give it pipes.
fn socket(descriptor: OwnedFd) -> io::Result<UnixStream> {
    let file = File::from(descriptor);
    if !file.metadata()?.file_type().is_socket() {
        return Err(io::ErrorKind::InvalidInput.into());
    }
    let socket = std::os::unix::net::UnixStream::from(OwnedFd::from(file));
    socket.set_nonblocking(true)?;
    UnixStream::from_std(socket)
}
