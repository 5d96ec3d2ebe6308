//! Makes one process's durable writes slow, and counts them, from outside it.
//!
//! The process preloads `disk.c`, which maps a small control file. The lab writes the delay there and reads the counts,
//! so both outlast the process's restarts.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::time::Duration;

use rustix::fs::{MemfdFlags, memfd_create};

const LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/disk.so"));
/// Names the control file to the library.
pub(super) const CONTROL_VARIABLE: &str = "SEAMLINE_LAB_DISK";
const WORD_BYTES: u64 = 8;

/// The control file's fields, in the order of `disk.c`.
#[derive(Clone, Copy)]
enum Word {
    SyncNs,
    IsSerial,
    CountsBytes,
    Syncs,
    WrittenBytes,
    FreeAtNs,
}

/// What kind of disk a process has.
#[derive(Debug, Clone, Copy, Default)]
pub struct DiskModel {
    /// What each durable write takes, on top of the real one, while there is no fault.
    pub sync_time: Duration,
    /// Whether durable writes go one at a time, as on a handheld's flash.
    pub is_serial: bool,
    /// Whether its files are in memory, where the kernel does not count what is written.
    pub is_in_memory: bool,
}

/// The library, in a file of no file system, since a temporary folder may not allow programs.
pub struct DiskLibrary(File);

impl DiskLibrary {
    /// Unpacks it. Processes can load it for as long as this lasts.
    pub fn unpack() -> io::Result<Self> {
        let mut file = File::from(memfd_create("disk.so", MemfdFlags::CLOEXEC)?);
        file.write_all(LIBRARY)?;
        Ok(Self(file))
    }

    fn path(&self) -> PathBuf {
        format!("/proc/{}/fd/{}", std::process::id(), self.0.as_raw_fd()).into()
    }
}

/// The lab's hold on one process's disk.
#[derive(Debug, Clone)]
pub struct Disk {
    pub(super) library: PathBuf,
    pub(super) control: PathBuf,
    model: DiskModel,
}

impl Disk {
    /// Makes the control file, which should be in memory, or it would add writes of its own.
    pub fn new(library: &DiskLibrary, control: PathBuf, model: DiskModel) -> io::Result<Self> {
        File::create(&control)?.set_len((Word::FreeAtNs as u64 + 1) * WORD_BYTES)?;
        let disk = Self { library: library.path(), control, model };
        disk.write(Word::IsSerial, model.is_serial.into())?;
        disk.write(Word::CountsBytes, model.is_in_memory.into())?;
        disk.slow_down(None)?;
        Ok(disk)
    }

    /// Has each durable write take another time than the model's, or with none that time again.
    pub fn slow_down(&self, sync_time: Option<Duration>) -> io::Result<()> {
        let sync_ns = sync_time.unwrap_or(self.model.sync_time).as_nanos() as u64;
        let is_quicker = sync_ns < self.read(Word::SyncNs)?;
        self.write(Word::SyncNs, sync_ns)?;
        // The writes that are waiting end now, so later ones have none to queue behind.
        if is_quicker { self.write(Word::FreeAtNs, 0) } else { Ok(()) }
    }

    /// How many durable writes all the process's runs have made.
    pub fn syncs(&self) -> io::Result<u64> {
        self.read(Word::Syncs)
    }

    /// How much they have written to files in memory. The kernel counts what goes to a real disk.
    pub(super) fn bytes_written_in_memory(&self) -> io::Result<u64> {
        self.read(Word::WrittenBytes)
    }

    fn write(&self, word: Word, value: u64) -> io::Result<()> {
        let file = File::options().write(true).open(&self.control)?;
        file.write_all_at(&value.to_ne_bytes(), word as u64 * WORD_BYTES)
    }

    fn read(&self, word: Word) -> io::Result<u64> {
        let mut bytes = [0; WORD_BYTES as usize];
        File::open(&self.control)?.read_exact_at(&mut bytes, word as u64 * WORD_BYTES)?;
        Ok(u64::from_ne_bytes(bytes))
    }
}

#[cfg(test)]
mod tests {
    use std::process::{Child, Command};
    use std::time::Instant;

    use super::*;

    const SYNC_TIME: Duration = Duration::from_millis(40);

    /// Runs Python statements on a modelled disk, with `fd` open on a file. Returns the disk, and the time taken.
    fn run(model: DiskModel, statements: &str) -> (Disk, Duration, tempfile::TempDir) {
        let directory = tempfile::tempdir().unwrap();
        let library = DiskLibrary::unpack().unwrap();
        let disk = Disk::new(&library, directory.path().join("control"), model).unwrap();
        let began = Instant::now();
        assert!(start(&disk, statements).wait().unwrap().success());
        (disk, began.elapsed(), directory)
    }

    fn start(disk: &Disk, statements: &str) -> Child {
        let script = format!(
            "import ctypes, mmap, os, threading\nfd = os.open('file', os.O_RDWR | os.O_CREAT)\n{statements}"
        );
        let mut python = Command::new("python3");
        python.args(["-B", "-c", &script]).current_dir(disk.control.parent().unwrap());
        python.env("LD_PRELOAD", &disk.library).env(CONTROL_VARIABLE, &disk.control).spawn().unwrap()
    }

    #[test]
    fn a_stalled_write_ends_with_its_fault_and_holds_up_no_later_one() {
        const STALL: Duration = Duration::from_secs(60);
        let (directory, library) = (tempfile::tempdir().unwrap(), DiskLibrary::unpack().unwrap());
        let model = DiskModel { sync_time: SYNC_TIME, is_serial: true, is_in_memory: false };
        let disk = Disk::new(&library, directory.path().join("control"), model).unwrap();
        disk.slow_down(Some(STALL)).unwrap();
        let began = Instant::now();
        let mut python = start(&disk, "os.fsync(fd); os.fsync(fd)");
        while disk.read(Word::FreeAtNs).unwrap() == 0 {
            std::thread::sleep(SYNC_TIME);
        }
        disk.slow_down(None).unwrap();
        assert!(python.wait().unwrap().success());
        assert!(began.elapsed() < STALL);
    }

    #[test]
    fn a_durable_write_is_counted_and_slowed_by_whatever_call_it_is_made() {
        let raw_fsync = if cfg!(target_arch = "x86_64") { 74 } else { 82 };
        let statements = format!(
            "os.write(fd, b'plain'); os.fsync(fd); os.fdatasync(fd); ctypes.CDLL(None).syscall({raw_fsync}, fd)\n\
             os.pwritev(fd, [b'a'], 0, os.RWF_DSYNC); mmap.mmap(fd, 1).flush()\n\
             durable = os.open('file', os.O_RDWR | os.O_DSYNC); os.write(durable, b'b'); os.pwrite(durable, b'c', 0)\n\
             os.close(durable); assert os.open('file', os.O_RDWR) == durable; os.write(durable, b'plain')"
        );
        let (disk, taken, _kept) =
            run(DiskModel { sync_time: SYNC_TIME, ..DiskModel::default() }, &statements);
        assert_eq!(disk.syncs().unwrap(), 7);
        assert!(taken >= 7 * SYNC_TIME);
    }

    #[test]
    fn a_handhelds_durable_writes_go_one_at_a_time() {
        let model = DiskModel { sync_time: SYNC_TIME, is_serial: true, is_in_memory: false };
        let at_once = "[threading.Thread(target=os.fsync, args=[fd]).start() for _ in range(20)]";
        assert!(run(model, at_once).1 >= 20 * SYNC_TIME);
    }

    #[test]
    fn only_writes_to_files_are_counted_and_a_failed_sync_keeps_its_error() {
        let statements = "os.write(fd, b'12345'); os.pwrite(fd, b'678', 9); os.write(os.pipe()[1], b'not a file')\n\
                          try: os.fsync(99)\nexcept OSError as error: assert error.errno == 9\nelse: assert False";
        let (disk, _, _kept) = run(DiskModel { is_in_memory: true, ..DiskModel::default() }, statements);
        assert_eq!((disk.bytes_written_in_memory().unwrap(), disk.syncs().unwrap()), (8, 0));
    }
}
