//! However many covered groups a device has kept, they go back into its outbox in a handheld's memory. One that ran out
//! would do so at every start, and its newer sales would never leave.
//!
//! This is a program of its own, so that the memory is all this test's.
#![cfg(target_os = "linux")]
#![allow(clippy::unwrap_used, clippy::disallowed_methods, reason = "it measures real files")]

#[allow(dead_code, reason = "only its names are needed")]
#[path = "scripted/bench.rs"]
mod bench;

use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use bench::{bookmark, home, setup};
use seamline_core::Format;
use seamline_core::Moment;
use seamline_core::protocol::{Cut, ToDevice, ToServer};
use seamline_device::*;
use seamline_device_store::{Disk, Store};

/// Of about a kilobyte each.
const GROUPS: u64 = 200_000;
const GROWTH_MIB_MAX: u64 = 100;

struct Till {
    replica: Replica<Store>,
    disk: Disk,
    connection: ConnectionId,
    /// The last group that it has uploaded, and how many.
    uploaded: Option<Dot>,
    uploads: u64,
}

impl Till {
    fn open(directory: &Path) -> Self {
        let (mut store, disk, witness) = Disk::open(directory, &directory.join("witness")).unwrap();
        // A salvage insists on credentials.
        store.write(&WriteBatch { changes: vec![(b"a".to_vec(), Some(Vec::new()))] }).unwrap();
        let now = Moment::default();
        let mut replica = Replica::open(now, store, setup(7, rand::random(), witness, now)).unwrap();
        replica.watch(Shape::new(home(), ""), Duration::ZERO).unwrap();
        let mut till = Self { replica, disk, connection: ConnectionId(0), uploaded: None, uploads: 0 };
        till.poll();
        till
    }

    fn poll(&mut self) {
        let now = Moment::default();
        while let outputs @ [_, ..] = &self.replica.poll(now)[..] {
            for output in outputs {
                match output {
                    Output::Connect { connection, .. } => {
                        self.connection = *connection;
                        self.replica.connected(now, *connection, Format::LATEST);
                    }
                    Output::Sync(witness) => self.replica.synced(now, self.disk.sync(*witness)),
                    Output::Send(_, ToServer::Upload(upload)) => {
                        let sequence = upload.first + upload.groups.len() as u64 - 1;
                        self.uploaded =
                            Some(Dot { writer: WriterId::of_run(DeviceId(7), upload.run), sequence });
                        self.uploads += upload.groups.len() as u64;
                    }
                    _ => {}
                }
            }
        }
    }

    fn receive(&mut self, message: ToDevice) {
        self.replica.receive(Moment::default(), self.connection, message);
        self.poll();
    }

    fn cut(&mut self, mark: Option<Dot>) {
        self.receive(ToDevice::Cut(Cut {
            bookmark: bookmark(),
            marks: Vec::from_iter(mark),
            shapes: Vec::new(),
        }));
    }

    /// Returns the last group.
    fn sell_and_cover(&mut self) -> Dot {
        self.receive(ToDevice::Welcome);
        let mut last = None;
        for number in 1..=GROUPS {
            let value = Vec::from_iter((0..125).flat_map(|_| rand::random::<[u8; 8]>()));
            let key = format!("{number:08}");
            last = self.replica.commit(Moment::default(), |tx| tx.put(home(), &key, value)).unwrap().dot;
            if number % 2000 == 0 {
                self.poll();
                self.cut(last);
            }
        }
        // As a close does. Otherwise the last cut is lost, and its groups are not among the covered ones.
        self.replica.sync_cuts();
        self.poll();
        last.unwrap()
    }
}

fn memory_mib(kind: &str) -> u64 {
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find(|line| line.starts_with(kind)).unwrap();
    line.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap() >> 10
}

#[tokio::test]
async fn covered_groups_go_back_in_a_handhelds_memory() {
    let scratch = tempfile::tempdir().unwrap();
    let directory = scratch.path();
    let last = Till::open(directory).sell_and_cover();
    let (before_mib, mut peaks) = (memory_mib("VmHWM"), Vec::new());
    let mut began = Instant::now();
    let mut measure = |what: &'static str| {
        peaks.push((what, memory_mib("VmHWM") - before_mib, began.elapsed()));
        began = Instant::now();
    };

    let mut till = Till::open(directory);
    till.receive(ToDevice::StartOver(till.replica.topology().clone()));
    let groups = till.replica.status(Moment::default()).outbox_groups;
    measure("starting over");
    drop(till);

    let mut till = Till::open(directory);
    till.receive(ToDevice::Welcome);
    till.cut(None);
    while let Some(dot) = till.uploaded.take() {
        till.receive(ToDevice::Receipt(dot));
    }
    assert_eq!(till.uploads, groups);
    measure("uploading to a server that has none");
    drop(till);

    fs::write(directory.join("device.saved"), []).unwrap();
    fs::write(directory.join("device.journal-0"), "damaged").unwrap();
    Device::salvage(&Options::new(directory)).await.unwrap().unwrap();
    let mut till = Till::open(directory);
    measure("a salvage");

    till.receive(ToDevice::Welcome);
    till.cut(Some(last));
    assert_eq!(till.replica.status(Moment::default()).outbox_groups, 0);
    measure("a cut that covers all");
    println!("{groups} groups, from {before_mib} MiB: {peaks:?}");
    assert!(peaks.iter().all(|(_, mib, _)| *mib < GROWTH_MIB_MAX), "it takes too much memory: {peaks:?}");
}
