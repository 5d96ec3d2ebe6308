//! One server or device across all its runs, and what can be done to it from outside.
//!
//! Its directory holds `data`, which is its disk, beside what a fault to that disk leaves alone: its log, its
//! clock's offset, a device's witness, and earlier copies of `data`.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdin, ChildStdout, Command, ExitStatus, Stdio};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use nix::sys::personality::{self, Persona};
use rustix::process::{Pid, Resource, Rlimit, Signal, kill_process, prlimit, setpriority_process};
use tokio::task::spawn_blocking;

use super::disk::CONTROL_VARIABLE;
use super::{Cores, Disk, Nursery, copy_tree, usage};

const REAL_TIME: &str = "SEAMLINE_REAL_TIME";
/// The lowest priority. At a tenth of the ordinary weight, a few ready devices on each core still kept the proxy waiting.
const NICEST: i32 = 19;

/// What a process must be started with, so that faults can reach it later. Most need only the disk.
#[derive(Debug, Clone, Default)]
pub struct Exposure {
    /// The libfaketime to preload, if its clock may be skewed.
    pub libfaketime: Option<PathBuf>,
    /// Whether its disk may fill.
    pub to_full_disk: bool,
    /// What slows and counts its durable writes.
    pub disk: Option<Disk>,
}

/// A program with a directory of its own. It is killed when dropped.
pub struct Process {
    nursery: Arc<Nursery>,
    program: PathBuf,
    directory: PathBuf,
    exposure: Exposure,
    /// The only cores that it may run on, if it is pinned.
    cores: Option<Cores>,
    is_real_time: bool,
    child: Option<Child>,
    is_disk_full: bool,
    /// The CPU time of its runs that have ended.
    earlier_cpu: Duration,
    /// What those runs wrote to a real disk.
    earlier_written_bytes: u64,
}

impl Process {
    /// Makes the directory. Nothing runs yet.
    pub fn new(
        nursery: Arc<Nursery>,
        program: &Path,
        directory: PathBuf,
        exposure: Exposure,
    ) -> Result<Self> {
        fs::create_dir_all(&directory).with_context(|| format!("cannot create {}", directory.display()))?;
        let (program, earlier_cpu) = (program.to_owned(), Duration::ZERO);
        let process = Self {
            nursery,
            program,
            directory,
            exposure,
            cores: None,
            is_real_time: false,
            child: None,
            is_disk_full: false,
            earlier_cpu,
            earlier_written_bytes: 0,
        };
        if process.exposure.libfaketime.is_some() {
            process.skew_clock(0.0)?;
        }
        Ok(process)
    }

    /// Keeps its later runs to some cores.
    pub fn pin(&mut self, cores: Cores) {
        self.cores = Some(cores);
    }

    /// Has its later runs, as a server, come before any other program on its cores.
    pub fn run_in_real_time(&mut self) {
        self.is_real_time = true;
    }

    /// The only cores that it may run on, if it is pinned.
    pub fn cores(&self) -> Option<&Cores> {
        self.cores.as_ref()
    }

    /// A path in its directory.
    pub fn path(&self, name: &str) -> PathBuf {
        self.directory.join(name)
    }

    /// Its process id, while it has been started and not yet found to have ended.
    pub fn id(&self) -> Option<u32> {
        self.child.as_ref().map(Child::id)
    }

    /// Starts a run. Returns the pipes to and from it. A socket would wake each end whenever the other reads.
    pub fn start(&mut self, arguments: &[OsString]) -> Result<(ChildStdin, ChildStdout)> {
        assert!(self.child.is_none(), "two runs would share one disk");
        let mut log = File::options().create(true).append(true).open(self.path("log"))?;
        let mut command = self.command();
        command.args(arguments).stdin(Stdio::piped()).stdout(Stdio::piped());
        // A process that can write to no file could not say why it stopped, so the lab writes its log.
        command.stderr(if self.exposure.to_full_disk { Stdio::piped() } else { log.try_clone()?.into() });
        let mut spawn = || self.nursery.spawn(&mut command);
        let mut child = match &self.cores {
            Some(cores) => cores.pinning(spawn)?,
            None => spawn()?,
        };
        if let Some(mut pipe) = child.stderr.take() {
            std::thread::spawn(move || io::copy(&mut pipe, &mut log));
        }
        let pipes = child.stdin.take().zip(child.stdout.take()).expect("both are piped");
        self.child = Some(child);
        Ok(pipes)
    }

    /// Starts one of thousands that would each have a processor of their own. It gives way to all else, and has its code
    /// at the same addresses as the others, so that they share what a core has learnt of its branches.
    pub fn start_in_crowd(&mut self, arguments: &[OsString]) -> Result<(ChildStdin, ChildStdout)> {
        // A child takes this from the thread that starts it. Some containers forbid it, which costs only CPU.
        let usual = personality::get().and_then(|usual| personality::set(usual | Persona::ADDR_NO_RANDOMIZE));
        let started = self.start(arguments);
        let _ = usual.and_then(personality::set);
        if let Some(child) = &self.child {
            // It fails only for a process that has already died.
            let _ = setpriority_process(Some(Pid::from_child(child)), NICEST);
        }
        started
    }

    fn command(&self) -> Command {
        let mut command = Command::new(&self.program);
        if self.exposure.to_full_disk {
            // With the signal ignored, a write beyond the limit fails with an error, as on a full disk.
            let limit = if self.is_disk_full { "ulimit -S -f 0;" } else { "" };
            command = Command::new("sh");
            command.args(["-c", &format!("trap '' XFSZ; {limit} exec \"$0\" \"$@\"")]).arg(&self.program);
        }
        let mut preloaded = OsString::new();
        if let Some(disk) = &self.exposure.disk {
            preloaded.push(&disk.library);
            command.env(CONTROL_VARIABLE, &disk.control);
        }
        if let Some(libfaketime) = &self.exposure.libfaketime {
            preloaded.extend([":".as_ref(), libfaketime.as_os_str()]);
            command.env("FAKETIME_TIMESTAMP_FILE", self.path("clock"));
            // Setting a real clock never moves the monotonic one.
            command.env("FAKETIME_DONT_FAKE_MONOTONIC", "1").env("FAKETIME_FORCE_MONOTONIC_FIX", "0");
            command.env("FAKETIME_CACHE_DURATION", "1");
        }
        if !preloaded.is_empty() {
            command.env("LD_PRELOAD", preloaded);
        }
        if self.is_real_time {
            // An older binary would refuse the option. The caller's own choice stands.
            command.env(REAL_TIME, std::env::var_os(REAL_TIME).unwrap_or("true".into()));
        }
        command.env("NO_COLOR", "1");
        command
    }

    /// How the run ended, if it has ended by itself. It can then be started again.
    pub fn exited(&mut self) -> Option<ExitStatus> {
        let id = self.id()?;
        // Once it has been waited for, what it has used can no longer be read.
        let cpu = usage::cpu_time(id);
        let written_bytes = usage::written_bytes(id);
        let status = self.child.as_mut()?.try_wait().ok()??;
        self.earlier_cpu += cpu.unwrap_or_default();
        self.earlier_written_bytes += written_bytes.unwrap_or_default();
        self.forget(id);
        Some(status)
    }

    /// Kills it with no warning, and waits until it has let go of its files and ports.
    pub async fn kill(&mut self) {
        self.signal(Signal::KILL);
        while self.child.is_some() && self.exited().is_none() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    }

    /// Freezes or thaws it.
    pub fn set_paused(&self, is_paused: bool) {
        self.signal(if is_paused { Signal::STOP } else { Signal::CONT });
    }

    /// Makes its writes to files fail, or succeed again, in this run and later ones.
    pub fn set_disk_full(&mut self, is_full: bool) -> Result<()> {
        assert!(self.exposure.to_full_disk, "it would be killed by SIGXFSZ");
        self.is_disk_full = is_full;
        if let Some(child) = &self.child {
            let limit = Rlimit { current: is_full.then_some(0), maximum: None };
            prlimit(Some(Pid::from_child(child)), Resource::Fsize, limit)
                .context("cannot limit file sizes")?;
        }
        Ok(())
    }

    /// Has its durable writes take another time than usual, or with none the usual time again.
    pub fn slow_disk(&self, sync_time: Option<Duration>) -> Result<()> {
        Ok(self.exposure.disk.as_ref().context("its disk cannot be slowed")?.slow_down(sync_time)?)
    }

    /// Sets its wall clock's offset from the true time. It takes effect within a second.
    pub fn skew_clock(&self, skew_s: f64) -> Result<()> {
        assert!(self.exposure.libfaketime.is_some(), "its clock would not change");
        fs::write(self.path("clock.new"), format!("{skew_s:+}\n"))?;
        Ok(fs::rename(self.path("clock.new"), self.path("clock"))?)
    }

    /// Copies its disk under a name, freezing it meanwhile. It is left frozen.
    pub async fn copy_disk(&self, name: &str) -> Result<()> {
        self.set_paused(true);
        while self.id().is_some_and(|id| !usage::is_still(id)) {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        let (data, copy) = (self.path("data"), self.path(name));
        let copying = move || if data.exists() { copy_tree(&data, &copy) } else { fs::create_dir(copy) };
        spawn_blocking(copying).await?.context("cannot copy a disk")
    }

    /// Puts an earlier copy in place of its disk.
    pub async fn restore_disk(&self, name: &str) -> Result<()> {
        self.erase("data").await?;
        fs::rename(self.path(name), self.path("data")).context("cannot restore a disk")
    }

    /// Removes a file or a folder from its directory, if it is there.
    pub async fn erase(&self, name: &str) -> Result<()> {
        assert!(self.child.is_none(), "it is still using its files");
        let path = self.path(name);
        let erasing = move || if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) };
        match spawn_blocking(erasing).await? {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(error).context("cannot erase a disk"),
            _ => Ok(()),
        }
    }

    /// The CPU time of all its runs so far.
    pub fn cpu_time(&self) -> Duration {
        self.earlier_cpu + self.id().and_then(usage::cpu_time).unwrap_or_default()
    }

    /// How many durable writes all its runs have made so far.
    pub fn syncs(&self) -> u64 {
        self.exposure.disk.as_ref().and_then(|disk| disk.syncs().ok()).unwrap_or(0)
    }

    /// How much all its runs have written to files so far.
    pub fn written_bytes(&self) -> u64 {
        let in_memory = self.exposure.disk.as_ref().and_then(|disk| disk.bytes_written_in_memory().ok());
        let on_disk = self.id().and_then(usage::written_bytes);
        self.earlier_written_bytes + on_disk.unwrap_or(0) + in_memory.unwrap_or(0)
    }

    /// The end of its log, to explain a failure.
    pub fn last_words(&self) -> String {
        let log = fs::read(self.path("log")).unwrap_or_default();
        String::from_utf8_lossy(&log[log.len().saturating_sub(600)..]).trim().to_owned()
    }

    fn signal(&self, signal: Signal) {
        // The id is still ours, since the child has not been waited for. It fails only for one that has died.
        if let Some(child) = &self.child {
            let _ = kill_process(Pid::from_child(child), signal);
        }
    }

    fn forget(&mut self, id: u32) {
        self.child = None;
        if self.exposure.libfaketime.is_some() {
            // It removes these itself only on a clean exit, and refuses to start if it finds them.
            let _ = fs::remove_file(format!("/dev/shm/faketime_shm_{id}"));
            let _ = fs::remove_file(format!("/dev/shm/sem.faketime_sem_{id}"));
        }
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.signal(Signal::KILL);
        if let Some(mut child) = self.child.take() {
            let _ = child.wait();
            self.forget(child.id());
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};

    use super::*;

    /// A shell that appends each line it is sent to a file on its disk, and says whether that worked.
    fn scribe(directory: &Path) -> (Process, impl FnMut(&str) -> bool + use<>) {
        let exposure = Exposure { to_full_disk: true, ..Exposure::default() };
        let nursery = Arc::new(Nursery::new().unwrap());
        let mut process = Process::new(nursery, Path::new("sh"), directory.to_owned(), exposure).unwrap();
        fs::create_dir(process.path("data")).unwrap();
        let script = "while read -r line; do echo $line >> $0; echo $?; done";
        let (input, output) =
            process.start(&["-c".into(), script.into(), process.path("data/file").into()]).unwrap();
        let mut answers = BufReader::new(output).lines();
        let write = move |line: &str| {
            writeln!(&input, "{line}").unwrap();
            answers.next().unwrap().unwrap() == "0"
        };
        (process, write)
    }

    #[test]
    fn a_full_disk_fails_writes_until_there_is_room_again() {
        let directory = tempfile::tempdir().unwrap();
        let (mut process, mut write) = scribe(directory.path());
        assert!(write("before"));
        process.set_disk_full(true).unwrap();
        assert!(!write("during"));
        process.set_disk_full(false).unwrap();
        assert!(write("after"));
    }

    #[tokio::test]
    async fn a_restored_disk_is_as_it_was_when_copied() {
        let directory = tempfile::tempdir().unwrap();
        let (mut process, mut write) = scribe(directory.path());
        assert!(write("kept"));
        process.copy_disk("copy").await.unwrap();
        process.set_paused(false);
        assert!(write("lost"));
        process.kill().await;
        process.restore_disk("copy").await.unwrap();
        assert_eq!(fs::read_to_string(process.path("data/file")).unwrap(), "kept\n");
    }
}
