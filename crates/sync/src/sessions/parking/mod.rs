//! Receipts while a home's hosts are all down. Its far host *parks* the devices' groups, and a host merges them later.
//!
//! A device has often seen a cut that only its own region has, so its groups cannot enter a lane elsewhere. The far host
//! keeps them as [`rows`] instead, with the name of that cut. They are then on two disks, and have no effect. It never asks whether
//! it has the cut, so it keeps nobody waiting, and takes nothing for lost history.
//!
//! The device keeps its groups until a cut covers them, and so usually brings them to a host itself. For the case that it does
//! not, a host runs a [`courier`], which says to that host just what the device would have said.
//!
//! Whoever must have every receipt goes by the root's [`Notice`].
//!
//! During the [roll call](super::lost_region) after a region is lost, a host parks too, for the devices that have started over.

mod courier;
mod lookout;
mod resumption;
mod rows;

use std::collections::{BTreeMap, BTreeSet};

use seamline_cluster::{Current, Notice, SessionId};
use seamline_core::protocol::{Goodbye, Hello, OwnGroup, ToDevice};
use seamline_core::rights::{SealedRight, ShownSeals};
use seamline_core::{Edit, Format, Moment, Op, Position, Scope, ServerId, WriterId, fail_point};
use seamline_log::Census;
use seamline_store::disk::Result;

pub(super) use self::courier::{Couriers, is_courier};
use self::rows::{Greeting, Parked};
pub(super) use self::rows::{has_parked, is_parked};
use super::past::{self, Verdict};
use super::{Phase, Session, Sessions, Trouble};

/// What the log knows of the other servers.
pub struct Peers<'a> {
    /// Whether this server takes devices.
    pub is_fit: bool,
    /// The latest moment since this server started of which, by its census, the cut has every group that is safe in any log. Some
    /// may still be parked.
    pub logs_heard_at: Option<Moment>,
    /// Whether a server takes devices, and has a scope. It may be this one.
    pub serves: &'a dyn Fn(ServerId, Scope) -> bool,
    /// Whether more than half of the members have a batch.
    pub is_widely_held: &'a dyn Fn(Position) -> bool,
    /// What the members hold between them. None unless this server serves.
    pub census: &'a dyn Fn() -> Option<Census>,
}

/// A far host's part.
#[derive(Default)]
pub(super) struct Parking {
    /// The homes whose far host this is, and that no host serves. And those that it hosts, during a roll call.
    unserved: BTreeMap<Scope, Stage>,
    openings: u64,
    /// The homes whose notices an earlier start of this server had left open.
    inherited: BTreeSet<Scope>,
}

/// How far the notice for one of those has come.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// No device has asked yet.
    Unasked,
    Written(u64),
    /// This cut has it.
    Spreading(Position),
    Open,
}

/// Parks the uploads of one session.
pub(super) struct Attendant {
    greeting: Greeting,
    last: Option<OwnGroup>,
}

impl Attendant {
    /// The edits that park a group, if any are needed.
    pub fn wrap(
        &mut self,
        (name, is_late): (OwnGroup, bool),
        mut edits: Vec<Edit>,
        seals: &ShownSeals<SealedRight>,
        current: &Current,
    ) -> Result<Vec<Edit>> {
        let mut proofs = Vec::new();
        for Edit { scope, key, .. } in
            edits.iter().filter(|it| matches!(it.op, Op::Spend(..) | Op::HandBack(_)))
        {
            if let Some(right) = seals.get(key)
                && current.state.dots(*scope, key, 1)?.is_empty()
            {
                proofs.push(right.edit(*scope));
            }
        }
        edits.extend(proofs);
        let follows = self.last.replace(name).filter(|last| last.run != name.run);
        Parked { greeting: self.greeting.clone(), name, is_late, follows, edits }.wrap(current.state)
    }
}

impl Sessions {
    /// Whether a session may stay although this server is no host of its home. A barred device is for a host to judge.
    pub(super) fn may_park(&self, id: SessionId, current: &Current) -> bool {
        let Session { identity, entitlement, .. } = &self.sessions[&id];
        self.parking.unserved.contains_key(&identity.home)
            && current.state.hosts(identity.home)
            && entitlement.bar.is_none()
    }

    /// Answers the greeting of a session that [may park](Self::may_park).
    pub(super) fn on_hello_from_afar(
        &mut self,
        id: SessionId,
        hello: Hello,
        current: &Current,
    ) -> std::result::Result<(), Trouble> {
        let session = &self.sessions[&id];
        let home = session.identity.home;
        let is_given_up = matches!(past::judge(session, &hello, current)?, Verdict::GivenUp(_));
        if !session.insists || is_given_up || hello.topology_version > current.topology.version {
            self.send_on(id, current);
        } else if self.open_notice(home, current)? {
            self.begin_parking(id, hello, current)?;
        } else {
            self.dismiss(id, Goodbye::CatchingUp);
        }
        Ok(())
    }

    pub(super) fn begin_parking(&mut self, id: SessionId, hello: Hello, current: &Current) -> Result<()> {
        let session = self.sessions.get_mut(&id).expect("the session has just spoken");
        session.phase = Phase::Delivering;
        session.has_more_runs = false;
        let Session { identity, entitlement, .. } = session;
        let writers = Vec::from_iter(hello.runs.iter().map(|&run| WriterId::of_run(identity.device, run)));
        let marks = resumption::marks((identity.home, identity.device), &hello, current.state)?;
        let greeting = Greeting {
            identity: identity.clone(),
            issuance: entitlement.issuance(),
            lost_editions: entitlement.lost_editions().to_vec(),
            incarnation: hello.incarnation,
            shown: hello.shown.filter(|_| !fail_point!("parked-group-forgets-its-causes")),
        };
        self.uploads.open(id, &writers, hello.late_runs.len(), None);
        self.uploads.park(id, Attendant { greeting, last: None });
        // The device begins to upload at the second of these.
        self.answer(id, (!marks.is_empty()).then_some(ToDevice::Marks(marks)));
        self.outbox.tell_device(id, ToDevice::Parking);
        Ok(())
    }

    /// Writes the notice for a home, unless that is done. Returns whether groups may be parked under it.
    pub(super) fn open_notice(&mut self, home: Scope, current: &Current) -> Result<bool> {
        let Parking { unserved, openings, .. } = &mut self.parking;
        let Some(stage) = unserved.get_mut(&home) else { return Ok(false) };
        if *stage == Stage::Unasked {
            tracing::warn!(%home, "no host serves this home, or its roll is being called, so some groups are parked here");
            *openings += 1;
            *stage = Stage::Written(*openings);
            let notice = notice(home, Some(*openings), current).write(current)?;
            self.uploads.clerk.own.push_back((notice.scope, vec![notice]));
        }
        Ok(*stage == Stage::Open)
    }

    /// Begins and ends parking, and the delivery of what is parked. Call it at every tick.
    pub fn follow_hosts(&mut self, peers: &Peers, current: &Current) -> Result<()> {
        let Current { me, topology, state, .. } = *current;
        if current.format() < Format::V36 || !state.hosts(topology.root) {
            return Ok(());
        }
        let (mut unserved, mut to_deliver) = (BTreeSet::new(), BTreeSet::new());
        for home in state.scopes().filter(|_| peers.is_fit) {
            let hosts = topology.succession(home, topology.voters(home));
            match hosts.into_iter().find(|&host| (peers.serves)(host, home)) {
                Some(first) => to_deliver.extend((first == me).then_some(home)),
                None => unserved.extend((topology.far_host(home) == Some(me)).then_some(home)),
            }
            unserved.extend(
                (topology.is_host(me, home) && self.lost_history.region.awaits(home)).then_some(home),
            );
        }
        self.follow_unserved(&unserved, current);
        self.tend_notices(peers, current)?;
        if peers.is_fit {
            self.call_the_regions_roll(&to_deliver, peers, current)?;
        }
        self.couriers.logs_heard_at = peers.logs_heard_at;
        self.tend_couriers(&to_deliver, current)
    }

    fn follow_unserved(&mut self, unserved: &BTreeSet<Scope>, current: &Current) {
        let ended = Vec::from_iter(self.parking.unserved.keys().copied().filter(|it| !unserved.contains(it)));
        for home in ended {
            self.parking.unserved.remove(&home);
            let is_host = current.topology.is_host(current.me, home);
            let must_go = |&(&id, session): &(&SessionId, &Session)| {
                session.identity.home == home && (!is_host || self.uploads.is_parking(id))
            };
            for id in Vec::from_iter(self.sessions.iter().filter(must_go).map(|(&id, _)| id)) {
                self.send_on(id, current);
            }
        }
        for &home in unserved {
            self.parking.unserved.entry(home).or_insert(Stage::Unasked);
        }
    }

    /// Follows this server's notices as they spread, and closes those under which it no longer parks.
    fn tend_notices(&mut self, peers: &Peers, current: &Current) -> Result<()> {
        let clerk = &mut self.uploads.clerk;
        for (version, found) in current.parking_notices()? {
            if found.far_host != current.me || !found.is_open(current) {
                continue;
            }
            self.parking.inherited.extend((!clerk.is_own(version)).then_some(found.home));
            // If this server has lost its disk, what it parked before may be only on a silent one.
            let has_its_groups = peers.logs_heard_at.is_some()
                || !self.parking.inherited.contains(&found.home)
                || fail_point!("emptied-far-host-closes-its-notice");
            match self.parking.unserved.get_mut(&found.home).filter(|stage| **stage != Stage::Unasked) {
                Some(stage) => {
                    let is_latest =
                        clerk.is_own(version) && found.opening.map(Stage::Written) == Some(*stage);
                    if let Some(cut) = current.state.position().filter(|_| is_latest) {
                        *stage = Stage::Spreading(cut);
                    }
                }
                None if has_its_groups && clerk.own.is_empty() => {
                    let closed = notice(found.home, None, current).write(current)?;
                    clerk.own.push_back((closed.scope, vec![closed]));
                }
                None => {}
            }
        }
        for stage in self.parking.unserved.values_mut() {
            if let Stage::Spreading(cut) = *stage
                && ((peers.is_widely_held)(cut)
                    || !Notice::needs_majority(current.topology)
                    || fail_point!("parks-before-notice-has-spread"))
            {
                *stage = Stage::Open;
            }
        }
        Ok(())
    }
}

fn notice(home: Scope, opening: Option<u64>, current: &Current) -> Notice {
    Notice { home, far_host: current.me, incarnation: current.topology.incarnation, opening }
}
