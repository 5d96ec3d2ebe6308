//! Real processes on this machine: starting them, harming them from outside, and measuring what they use.

mod cores;
mod disk;
mod nursery;
mod process;
mod starvation;
mod supervisor;
pub mod usage;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

pub use cores::Cores;
pub use disk::{Disk, DiskLibrary, DiskModel};
pub use nursery::Nursery;
pub use process::{Exposure, Process};
pub use starvation::{Starvation, StarvationMeter};
pub(crate) use supervisor::Exit;
pub use supervisor::{Blow, Supervisor, WITNESS_FOLDER};

/// How a full disk is brought about, for the report.
pub const DISK_FULL_METHOD: &str = "RLIMIT_FSIZE set to 0 from outside: every write to a file fails";

/// Its two pipes, and the proxy's two ends of its connection.
const FILES_PER_DEVICE: u64 = 4;
/// For servers' links, logs, and old connections that have not closed yet.
const FILES_SPARE: u64 = 200;

/// The `seamline` binary: the one given, or else the one beside this program.
pub fn find_seamline(given: Option<&Path>) -> Result<PathBuf> {
    let path = match given {
        Some(path) => path.to_owned(),
        None => std::env::current_exe()?.with_file_name("seamline"),
    };
    path.canonicalize().with_context(|| {
        format!("no seamline binary at {}: run `cargo build --release`, or pass --seamline", path.display())
    })
}

/// Finds the library that skews one process's clock.
pub fn find_libfaketime() -> Result<PathBuf> {
    let architecture = format!("/usr/lib/{}-linux-gnu", std::env::consts::ARCH);
    let folders = [architecture.as_str(), "/usr/lib64", "/usr/lib", "/usr/local/lib"];
    let mut paths = folders.iter().map(|folder| Path::new(folder).join("faketime/libfaketimeMT.so.1"));
    paths
        .find(|path| path.exists())
        .context("this machine cannot do `clock` faults: install libfaketime (`apt install libfaketime`)")
}

/// Raises this process's limit on open files as far as it may, and checks that that is enough.
pub fn make_room_for(devices: usize, server_links: usize) -> Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    let needed = devices as u64 * FILES_PER_DEVICE + server_links as u64 * 4 + FILES_SPARE;
    let allowed = maximum.unwrap_or(u64::MAX);
    ensure!(
        needed <= allowed,
        "{devices} devices need {needed} open files, and this machine allows {allowed}: raise `ulimit -Hn`, \
         or spread the run over more hosts"
    );
    Ok(())
}

/// Whether a directory is in memory, where a sync costs nothing.
pub fn is_in_memory(directory: &Path) -> bool {
    const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;
    rustix::fs::statfs(directory).is_ok_and(|filesystem| filesystem.f_type == TMPFS_MAGIC)
}

/// Copies a directory and all that is in it. A file that vanishes meanwhile is an error.
pub fn copy_tree(from: &Path, to: &Path) -> std::io::Result<()> {
    std::fs::create_dir_all(to)?;
    for entry in std::fs::read_dir(from)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            copy_tree(&entry.path(), &to.join(entry.file_name()))?;
        } else {
            std::fs::copy(entry.path(), to.join(entry.file_name()))?;
        }
    }
    Ok(())
}
