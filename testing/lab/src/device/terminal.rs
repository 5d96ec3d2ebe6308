//! The pipe to one run of a device. Sending never waits, so a slow device cannot slow its own schedule.

use std::io;
use std::process::{ChildStdin, ChildStdout};

use bytes::{Buf, Bytes, BytesMut};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::unix::pipe;

/// A device that leaves this much unread has stopped, and further actions count as never answered.
const UNSENT_BYTES_MAX: usize = 16 << 20;
const READ_BYTES_MIN: usize = 4 << 10;

pub struct Terminal {
    output: pipe::Receiver,
    unread: BytesMut,
    /// How much of `unread` is known to have no line end. A final read is one line of many megabytes.
    searched: usize,
    input: pipe::Sender,
    unsent: BytesMut,
}

impl Terminal {
    pub fn new((input, output): (ChildStdin, ChildStdout)) -> io::Result<Self> {
        let (input, output) =
            (pipe::Sender::from_owned_fd(input.into())?, pipe::Receiver::from_owned_fd(output.into())?);
        Ok(Self { output, unread: BytesMut::new(), searched: 0, input, unsent: BytesMut::new() })
    }

    pub fn is_backed_up(&self) -> bool {
        self.unsent.len() > UNSENT_BYTES_MAX
    }

    /// Sends as much of a line as the pipe takes. The rest goes while waiting in [`Self::next_line`].
    pub fn send(&mut self, line: &[u8]) {
        self.unsent.extend_from_slice(line);
        let sent = self.input.try_write(&self.unsent).unwrap_or(0);
        self.unsent.advance(sent);
    }

    /// The next whole line of output, or none once the process has ended. Safe to cancel.
    pub async fn next_line(&mut self) -> Option<Bytes> {
        loop {
            if let Some(end) = memchr::memchr(b'\n', &self.unread[self.searched..]) {
                return Some(self.unread.split_to(std::mem::take(&mut self.searched) + end + 1).freeze());
            }
            self.searched = self.unread.len();
            if self.unread.capacity() - self.searched < READ_BYTES_MIN {
                self.unread.reserve(4 * READ_BYTES_MIN);
            }
            tokio::select! {
                read = self.output.read_buf(&mut self.unread) => {
                    read.ok().filter(|&count| count > 0)?;
                }
                sent = self.input.write_buf(&mut self.unsent), if !self.unsent.is_empty() => {
                    if sent.is_err() {
                        self.unsent.clear();
                    }
                }
            }
        }
    }
}
