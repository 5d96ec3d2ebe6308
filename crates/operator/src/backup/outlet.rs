//! Where a backup goes: to a file, to standard output, or into a command.
//!
//! The cluster notes a backup as its latest only once the outlet has finished. So each kind finishes with the best proof that
//! it can get: a file is synced, a pipe has been read to its end, and a command has succeeded.

use std::fmt;
use std::fs::File;
use std::io::{self, ErrorKind, IsTerminal};
use std::os::fd::AsFd;
use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Result, ensure};
use rustix::io::ioctl_fionread;
use rustix::process::Pid;
use seamline_core::Format;
use seamline_server::shell::{Packed, Sink, Writer};
use seamline_server::{BackupError, Heritage, Label};
use tokio::io::{AsyncWriteExt, Interest, Stdout};
use tokio::net::unix::pipe;
use tokio::process::{Child, ChildStdin, Command};
use tokio::time::{sleep, timeout};

use super::session;

const DRAIN_INTERVAL: Duration = Duration::from_millis(10);

/// Where to put a backup.
pub enum Destination {
    /// It replaces only a backup, all of which it has.
    File(PathBuf),
    /// Nothing else may be written there meanwhile.
    StandardOutput,
    /// The standard input of a command line, which `bash` runs with `pipefail`.
    Command(String),
}

pub(super) enum Outlet {
    File(Writer),
    StandardOutput(Stdout),
    Command(Uploader),
}

/// If it is dropped unfinished, it is killed before its input ends. It would otherwise store half a backup as if that were all.
pub(super) struct Uploader {
    child: Child,
    input: Option<ChildStdin>,
}

impl From<PathBuf> for Destination {
    /// `-` is standard output.
    fn from(path: PathBuf) -> Self {
        if path == Path::new("-") { Self::StandardOutput } else { Self::File(path) }
    }
}

impl Destination {
    pub(super) fn check(&self) -> Result<()> {
        ensure!(
            !matches!(self, Self::StandardOutput) || !io::stdout().is_terminal(),
            "standard output is a terminal: pipe the backup to a program, or name a file"
        );
        Ok(())
    }

    pub(super) async fn open(
        &self,
        format: Format,
        label: &Label,
        heritage: &Heritage,
    ) -> Result<Outlet, BackupError> {
        let mut outlet = match self {
            Self::File(path) => return Writer::create(path, format, label, heritage).map(Outlet::File),
            Self::StandardOutput => Outlet::StandardOutput(tokio::io::stdout()),
            Self::Command(line) => Outlet::Command(Uploader::start(line)?),
        };
        outlet.append(&Packed::head(format, label)?).await?;
        Ok(outlet)
    }
}

impl fmt::Display for Destination {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::File(path) => path.display().fmt(f),
            Self::StandardOutput => f.write_str("standard output"),
            // It may have a password in it.
            Self::Command(_) => f.write_str("the command"),
        }
    }
}

impl Sink for Outlet {
    async fn append(&mut self, packed: &Packed) -> io::Result<()> {
        match self {
            Self::File(writer) => writer.append(packed),
            Self::StandardOutput(output) => output.write_all(packed.bytes()).await.map_err(in_words),
            Self::Command(uploader) => uploader.input().write_all(packed.bytes()).await.map_err(in_words),
        }
    }

    async fn finish(self) -> io::Result<()> {
        match self {
            Self::File(writer) => writer.finish(),
            Self::StandardOutput(mut output) => {
                output.flush().await.map_err(in_words)?;
                until_taken(&output).await
            }
            Self::Command(uploader) => uploader.finish().await,
        }
    }
}

impl Uploader {
    fn start(line: &str) -> io::Result<Self> {
        let mut command = Command::new("bash");
        command.args(["-o", "pipefail", "-c", line]).stdin(Stdio::piped());
        session::give_own(&mut command);
        let mut child =
            command.spawn().map_err(|error| io::Error::other(format!("cannot run bash: {error}")))?;
        Ok(Self { input: child.stdin.take(), child })
    }

    fn input(&mut self) -> &mut ChildStdin {
        self.input.as_mut().expect("only finishing closes the input")
    }

    async fn finish(mut self) -> io::Result<()> {
        until_taken(self.input()).await?;
        self.input = None;
        let status = self.child.wait().await?;
        if status.success() { Ok(()) } else { Err(io::Error::other(format!("it failed ({status})"))) }
    }
}

impl Drop for Uploader {
    fn drop(&mut self) {
        // A child that has been waited for has no id, so this reaches no stranger.
        if let Some(leader) = self.child.id().and_then(|id| Pid::from_raw(id.cast_signed())) {
            session::kill(leader);
        }
    }
}

/// Syncs a file, or waits until a pipe is empty. A write succeeds once its bytes are in the pipe, and a small backup fits there whole.
async fn until_taken(output: &impl AsFd) -> io::Result<()> {
    let file = File::from(output.as_fd().try_clone_to_owned()?);
    let kind = file.metadata()?.file_type();
    if !kind.is_fifo() {
        return if kind.is_file() { file.sync_all() } else { Ok(()) };
    }
    let pipe = pipe::Sender::from_file_unchecked(file)?;
    let mut is_reader_gone = false;
    while ioctl_fionread(&pipe)? > 0 {
        if is_reader_gone {
            return Err(in_words(ErrorKind::BrokenPipe.into()));
        }
        sleep(DRAIN_INTERVAL).await;
        let readiness = timeout(DRAIN_INTERVAL, pipe.ready(Interest::WRITABLE)).await;
        is_reader_gone = readiness.is_ok_and(|ready| ready.map_or(true, |ready| ready.is_write_closed()));
    }
    Ok(())
}

fn in_words(error: io::Error) -> io::Error {
    match error.kind() {
        ErrorKind::BrokenPipe => {
            io::Error::other("the pipe was closed before the end, so there is no backup")
        }
        _ => error,
    }
}
