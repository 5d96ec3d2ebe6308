//! One device of a dark site: its mesh, and what it keeps through a kill or a power cut.

use std::sync::Arc;
use std::time::Duration;

use seamline_core::{Identity, Moment, Permissions, Topology};
use seamline_nearby::wire::Message;
use seamline_nearby::{Hint, Mesh, Record, Setup};

use super::PlainPapers;
use crate::plan::Plan;

pub(crate) const CHANNEL: &str = "gate/";

/// What a device does, which is also its role.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Job {
    /// It scans, and wants every hint.
    Gate,
    /// It refunds, and may read hints.
    Supervisor,
    /// It may read none.
    Till,
}

pub(crate) struct Handheld {
    pub identity: Identity,
    pub job: Job,
    /// The cluster as it believes it to be.
    pub topology: Topology,
    /// None while it is down.
    pub mesh: Option<Mesh>,
    /// What a thief does to each packet that it sends.
    pub tampering: Option<fn(&mut Vec<Message>)>,
    pub started_at: Duration,
    pub wakes_at: Option<Duration>,
    /// Until then its radio is busy with what is on its way to it.
    pub busy_until: Duration,
    file: Vec<Record>,
    synced_records: usize,
    /// Its own hints that the synced part of the file may lack.
    memos: Vec<Hint>,
}

impl Job {
    pub fn role(self) -> &'static str {
        match self {
            Self::Gate => "gate",
            Self::Supervisor => "supervisor",
            Self::Till => "till",
        }
    }
}

/// A cluster with those parts of the shipped roles that are about gate lists.
pub(crate) fn topology() -> Topology {
    let mut topology = Plan::calm(0).topology;
    for (job, read, create) in [
        (Job::Gate, "@home:gate/", "@home:gate/*/*/*/*/*/scan/*{device}"),
        (Job::Supervisor, "@sites:gate/", "@sites:gate/*/*/*/*/*/end/*/*{device}"),
        (Job::Till, "@home:order/", "@sites:gate/*/*/*/*/*{device}/"),
    ] {
        let area = |text: &str| vec![text.parse().expect("it is an area")];
        let permissions = Permissions { read: area(read), create: area(create), ..Permissions::default() };
        topology.roles.define(job.role().parse().expect("it is a name"), permissions).expect("it is a role");
    }
    topology
}

impl Handheld {
    pub fn new(identity: Identity, job: Job) -> Self {
        let (mesh, tampering, started_at, wakes_at, busy_until, file, synced_records, memos) =
            Default::default();
        let topology = topology();
        Self {
            identity,
            job,
            topology,
            mesh,
            tampering,
            started_at,
            wakes_at,
            busy_until,
            file,
            synced_records,
            memos,
        }
    }

    pub fn moment(&self, now: Duration) -> Moment {
        Moment(now - self.started_at)
    }

    /// Its wall clock always says 1970.
    pub fn start(&mut self, now: Duration, seed: [u8; 32]) {
        let (identity, topology) = (self.identity.clone(), self.topology.clone());
        let papers = Arc::new(PlainPapers(identity.clone()));
        let mut mesh = Mesh::open(
            Setup { identity, topology, papers, seed, unix_time: Duration::ZERO },
            self.file.clone(),
        );
        mesh.join(CHANNEL);
        mesh.set_watched(Vec::from_iter((self.job == Job::Gate).then(|| "gate/friday/".to_owned())));
        for hint in &self.memos {
            if mesh.hints(&hint.topic).is_empty() {
                mesh.publish(hint);
            }
        }
        self.mesh = Some(mesh);
        self.started_at = now;
    }

    pub fn publish(&mut self, hint: &Hint) {
        self.mesh.as_mut().expect("only a running device writes").publish(hint);
        self.memos.push(hint.clone());
    }

    pub fn has(&self, hint: &Hint) -> bool {
        self.mesh.as_ref().is_some_and(|mesh| mesh.hints(&hint.topic).iter().any(|heard| heard.hint == *hint))
    }

    /// Brings the file up to the mesh, by a snapshot if it must or if `is_afresh`.
    pub fn write(&mut self, is_afresh: bool) {
        let Some(mesh) = &mut self.mesh else { return };
        if let Some(records) = mesh.take_records().filter(|_| !is_afresh) {
            return self.file.extend(records);
        }
        let mut after;
        (self.file, after) = mesh.snapshot(None);
        while after.is_some() {
            let records;
            (records, after) = mesh.snapshot(after);
            self.file.extend(records);
        }
        self.synced_records = self.file.len();
        self.memos.clear();
    }

    /// Ends its run, and keeps this share of the records that were not synced.
    pub fn stop(&mut self, kept_share: f64) {
        self.write(false);
        let unsynced = self.file.len() - self.synced_records;
        self.file.truncate(self.synced_records + (unsynced as f64 * kept_share) as usize);
        self.mesh = None;
        self.wakes_at = None;
    }
}
