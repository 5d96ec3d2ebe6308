//! The pipe to one run of a device. Sending never waits, so a slow device cannot slow its own schedule.

use std::io::{self, Read};
use std::process::{ChildStdin, ChildStdout};

use bytes::{Buf, Bytes, BytesMut};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::unix::pipe;

/// A device that leaves this much unread has stopped, and further actions count as never answered.
const UNSENT_BYTES_MAX: usize = 16 << 20;
const READ_BYTES_MIN: usize = 4 << 10;

pub struct Terminal {
    output: Option<pipe::Receiver>,
    /// The same pipe, while the lab [looks away](Self::look_away). It does not block.
    unwatched: Option<ChildStdout>,
    has_ended: bool,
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
        Ok(Self {
            output: Some(output),
            unwatched: None,
            has_ended: false,
            unread: BytesMut::new(),
            searched: 0,
            input,
            unsent: BytesMut::new(),
        })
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

    /// Has the output wake nobody until [`Self::next_line`] is called. Returns false if that call is due.
    pub fn look_away(&mut self) -> io::Result<bool> {
        let may = self.unsent.is_empty() && !self.has_ended;
        if let Some(output) = self.output.take_if(|_| may) {
            self.unwatched = Some(output.into_nonblocking_fd()?.into());
        }
        Ok(may)
    }

    /// The whole lines that have been printed while the lab looked away.
    pub fn missed_lines(&mut self) -> Vec<Bytes> {
        let Some(output) = &mut self.unwatched else { return Vec::new() };
        let mut bytes = Vec::with_capacity(4 * READ_BYTES_MIN);
        self.has_ended =
            !output.read_to_end(&mut bytes).is_err_and(|it| it.kind() == io::ErrorKind::WouldBlock);
        self.unread.extend_from_slice(&bytes);
        Vec::from_iter(std::iter::from_fn(|| self.take_line()))
    }

    fn take_line(&mut self) -> Option<Bytes> {
        let Some(end) = memchr::memchr(b'\n', &self.unread[self.searched..]) else {
            self.searched = self.unread.len();
            return None;
        };
        Some(self.unread.split_to(std::mem::take(&mut self.searched) + end + 1).freeze())
    }

    /// The next whole line of output, or none once the process has ended. Safe to cancel.
    pub async fn next_line(&mut self) -> Option<Bytes> {
        if let Some(output) = self.unwatched.take() {
            self.output = pipe::Receiver::from_owned_fd_unchecked(output.into()).ok();
        }
        loop {
            if let Some(line) = self.take_line() {
                return Some(line);
            }
            let output = self.output.as_mut()?;
            if self.unread.capacity() - self.searched < READ_BYTES_MIN {
                self.unread.reserve(4 * READ_BYTES_MIN);
            }
            tokio::select! {
                read = output.read_buf(&mut self.unread) => {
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

#[cfg(test)]
mod tests {
    use std::process::{Command, Stdio};

    use super::*;

    async fn await_missed(
        terminal: &mut Terminal,
        is_done: impl Fn(&Terminal, &[Bytes]) -> bool,
    ) -> Vec<Bytes> {
        let mut lines = Vec::new();
        while !is_done(terminal, &lines) {
            tokio::time::sleep(std::time::Duration::from_millis(1)).await;
            lines.extend(terminal.missed_lines());
        }
        lines
    }

    #[tokio::test]
    async fn looking_away_loses_neither_a_line_nor_the_end() {
        let mut cat = Command::new("cat").stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let mut terminal = Terminal::new(cat.stdin.take().zip(cat.stdout.take()).unwrap()).unwrap();
        terminal.send(b"one\ntwo\nthr");
        assert_eq!(terminal.next_line().await.unwrap(), "one\n");
        assert!(terminal.look_away().unwrap());
        assert_eq!(await_missed(&mut terminal, |_, lines| !lines.is_empty()).await, ["two\n"]);
        terminal.send(b"ee\n");
        assert_eq!(terminal.next_line().await.unwrap(), "three\n");

        assert!(terminal.look_away().unwrap());
        cat.kill().and_then(|()| cat.wait()).unwrap();
        await_missed(&mut terminal, |terminal, _| terminal.has_ended).await;
        assert!(!terminal.look_away().unwrap());
        assert_eq!(terminal.next_line().await, None);
    }
}
