//! Writes this host's part of the record, on threads of its own.
//!
//! The disk is shared with thousands of databases, and a write that stalled on it must not hold up the
//! schedule or the proxy. Each device's lines go through one queue to one file, so they stay in order.

use std::io;
use std::path::Path;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use seamline_check::record::{self, DeviceNumber, FaultKind, Remark, Target, Writer};

use crate::clock::Clock;
use crate::workload::Harm;
use crate::world::{DeviceIndex, Node};

/// The checker reads files side by side, so more of them is also a quicker check.
const FILES: usize = 8;
/// Several seconds of a flash sale. If the disk stalls for longer, the lab waits, and is reported as late.
const QUEUE_LINES: usize = 1 << 16;
/// A thread that waited on its queue would be woken for every line, at the sender's expense.
const NAP: Duration = Duration::from_millis(10);

enum Entry {
    Sent(DeviceNumber, Bytes),
    Got(DeviceNumber, Bytes),
    Remark(Box<Remark>),
    End,
}

/// Adds to the record. Clones add to the same one.
#[derive(Clone)]
pub struct Recorder {
    clock: Clock,
    queues: Vec<SyncSender<(i64, Entry)>>,
}

/// The threads that write the record. Until they are finished, it is incomplete.
pub struct Recording {
    recorder: Recorder,
    threads: Vec<JoinHandle<io::Result<()>>>,
}

impl Recording {
    /// Creates a host's files in a folder. The clock is already corrected, but is only so certain.
    pub fn start(folder: &Path, host: usize, clock: Clock, uncertainty_s: f64) -> Result<Self> {
        let header = record::Clock { offset_us: 0, uncertainty_us: (uncertainty_s * 1e6).ceil() as u32 };
        let (mut queues, mut threads) = (Vec::new(), Vec::new());
        for file in 0..FILES {
            let writer = Writer::create(&folder.join(format!("host{host}-{file}.jsonl.zst")), header)
                .with_context(|| format!("cannot write to {}", folder.display()))?;
            let (queue, entries) = sync_channel(QUEUE_LINES);
            queues.push(queue);
            threads.push(thread::spawn(move || write(writer, &entries)));
        }
        Ok(Self { recorder: Recorder { clock, queues }, threads })
    }

    pub fn recorder(&self) -> Recorder {
        self.recorder.clone()
    }

    /// Writes out all that was recorded, and reports any failure to write along the way.
    pub fn finish(self) -> Result<()> {
        (0..FILES).for_each(|file| self.recorder.add(file, Entry::End));
        let mut outcomes =
            self.threads.into_iter().map(|thread| thread.join().expect("a writer never panics"));
        outcomes.try_for_each(|outcome| outcome.context("cannot write the record"))
    }
}

impl Recorder {
    /// Call this before the line is sent.
    pub fn sent(&self, device: DeviceIndex, line: Bytes) {
        self.add(file_of(device), Entry::Sent(DeviceNumber(device.0), line));
    }

    pub fn got(&self, device: DeviceIndex, line: Bytes) {
        self.add(file_of(device), Entry::Got(DeviceNumber(device.0), line));
    }

    /// Records something that concerns a device, or that it was told to do.
    pub fn remark(&self, device: DeviceIndex, remark: Remark) {
        self.add(file_of(device), Entry::Remark(Box::new(remark)));
    }

    pub fn quiet(&self) {
        self.add(0, Entry::Remark(Box::new(Remark::Quiet)));
    }

    pub fn mended(&self, scope: &str) {
        self.add(0, Entry::Remark(Box::new(Remark::Mended(scope.to_owned()))));
    }

    pub fn restless(&self, what: String) {
        self.add(0, Entry::Remark(Box::new(Remark::Restless(what))));
    }

    /// Records the start or the end of a harm. For a rollback, the disk was copied just after `copied_us`.
    pub fn fault(&self, node: Node, harm: Harm, copied_us: i64, is_healed: bool) {
        let (file, target) = match node {
            Node::Device(device) => (file_of(device), Target::Device(DeviceNumber(device.0))),
            Node::Server(server) => (0, Target::Server(server.id() as u64)),
        };
        let kind = match harm {
            Harm::Kill => FaultKind::Kill,
            Harm::Pause => FaultKind::Pause,
            Harm::Wipe => FaultKind::Wipe,
            Harm::Rollback { .. } => FaultKind::Rollback { as_of_us: copied_us },
            Harm::Split => FaultKind::Split,
            Harm::Clock { .. } => FaultKind::Clock,
            Harm::SlowLink { .. } if !harm.cuts_off() => FaultKind::SlowLink,
            Harm::Isolate | Harm::Uplink | Harm::SlowLink { .. } => FaultKind::Isolate,
            Harm::DiskFull => FaultKind::DiskFull,
            Harm::SlowDisk { .. } => FaultKind::SlowDisk,
        };
        let remark = if is_healed { Remark::Healed { target, kind } } else { Remark::Fault { target, kind } };
        self.add(file, Entry::Remark(Box::new(remark)));
    }

    fn add(&self, file: usize, entry: Entry) {
        // A writer that has failed says why when it is finished.
        let _ = self.queues[file].send((self.clock.unix_us(), entry));
    }
}

/// Devices are dealt to hosts in turn, so one host's share is scattered before it is dealt to files.
fn file_of(device: DeviceIndex) -> usize {
    (device.0.wrapping_mul(0x9e37_79b9) >> 16) as usize % FILES
}

fn write(mut writer: Writer, entries: &Receiver<(i64, Entry)>) -> io::Result<()> {
    loop {
        match entries.try_recv() {
            Ok((at_us, Entry::Sent(device, line))) => writer.sent(at_us, device, &line)?,
            Ok((at_us, Entry::Got(device, line))) => writer.got(at_us, device, &line)?,
            Ok((at_us, Entry::Remark(remark))) => writer.remark(at_us, &remark)?,
            Err(std::sync::mpsc::TryRecvError::Empty) => thread::sleep(NAP),
            Ok((_, Entry::End)) | Err(_) => return writer.finish(),
        }
    }
}
