//! An operating system's own files, clocks, tasks and streams. `browser` has the same items.

/// Files.
pub mod fs {
    use std::ffi::OsStr;
    pub use std::fs::*;
    use std::io;
    pub use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt, PermissionsExt};
    use std::path::Path;
    pub use std::path::absolute;

    use rustix::fs::{AtFlags, FallocateFlags, FlockOperation};
    use rustix::io::Errno;

    /// As `Path::exists`: false after any error.
    pub fn is_there(path: impl AsRef<Path>) -> bool {
        path.as_ref().exists()
    }

    /// Takes the room for some bytes of a file, and makes the file that long.
    pub fn allocate(file: &File, offset: u64, bytes: u64) -> io::Result<()> {
        Ok(rustix::fs::fallocate(file, FallocateFlags::empty(), offset, bytes)?)
    }

    /// The free room on a file's disk.
    pub fn room_bytes(file: &File) -> io::Result<u64> {
        let disk = rustix::fs::fstatvfs(file)?;
        Ok(disk.f_bavail.saturating_mul(disk.f_frsize))
    }

    /// Locks a file, unless another handle has. Before Rust 1.98 the standard library's file locks always fail on Android.
    pub fn try_lock(file: &File) -> io::Result<bool> {
        match rustix::fs::flock(file, FlockOperation::NonBlockingLockExclusive) {
            Err(Errno::WOULDBLOCK) => Ok(false),
            outcome => Ok(outcome.map(|()| true)?),
        }
    }

    /// Gives up a lock, even if a child process shares the handle.
    pub fn unlock(file: &File) -> io::Result<()> {
        Ok(rustix::fs::flock(file, FlockOperation::Unlock)?)
    }

    /// Renames an entry of an open directory, whatever that is now called.
    pub fn rename_in(directory: &File, from: &OsStr, to: &OsStr) -> io::Result<()> {
        Ok(rustix::fs::renameat(directory, from, directory, to)?)
    }

    /// Removes a file of an open directory, whatever that is now called.
    pub fn remove_in(directory: &File, name: &OsStr) -> io::Result<()> {
        Ok(rustix::fs::unlinkat(directory, name, AtFlags::empty())?)
    }

    /// Replaces a file durably, whole or not at all, with one that only its owner may read.
    pub fn replace(path: &Path, text: &str) -> io::Result<()> {
        seamline_output::write(path, text, seamline_output::Readers::Owner)
    }
}

/// Streams.
pub mod net {
    pub use tokio::net::{TcpStream, lookup_host};
}

/// The process.
pub mod process {
    pub use std::process::id;
}

/// Tasks.
pub mod task {
    pub use futures::executor::block_on;
    pub use tokio::task::{
        AbortHandle, JoinError, JoinHandle, JoinSet, LocalSet, spawn, spawn_blocking, spawn_local, yield_now,
    };

    /// Runs work that may take seconds, and that often calls [`give_way`]. A browser runs one such job at a time.
    pub fn spawn_slow<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> JoinHandle<T> {
        spawn_blocking(work)
    }

    /// Lets a browser's only thread run its other tasks, from within [`spawn_slow`]. Hold no mutex that those take.
    ///
    /// It returns false where a browser cannot do that, once the job has held up all else for two seconds. A query then stops.
    pub fn give_way() -> bool {
        true
    }
}

/// Threads.
pub mod thread {
    use std::sync::mpsc::Receiver;
    pub use std::thread::{Builder, JoinHandle};
    use std::time::Duration;

    /// What a spawned thread sends within a time. A browser's has sent all that it will.
    pub fn receive<T>(receiver: &Receiver<T>, time: Duration) -> Option<T> {
        receiver.recv_timeout(time).ok()
    }
}

/// Clocks.
pub mod time {
    pub use std::time::{Instant, SystemTime, UNIX_EPOCH};
}

/// Timers.
pub mod timer {
    pub use tokio::time::{Instant, Sleep, error, sleep, sleep_until, timeout, timeout_at};
}
