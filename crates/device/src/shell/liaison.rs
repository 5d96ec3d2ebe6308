//! Carries news between a device's replica and its mesh of neighbours, which know nothing of each other.
//!
//! The mesh is told of roles, revocations, shapes and saved hints. The server is told where the device takes calls, and of
//! revocations that were made on site. The replica's lock is always taken before the mesh's.
//!
//! A device that has once had neighbours opens its mesh in every later run, if need be with no network, so that it goes on
//! refusing what it has refused. The replica keeps a copy of the revocations, since the mesh's file is dropped if it is damaged.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use seamline_core::nearby::CheckIn;
use seamline_core::protocol::{ToDevice, ToServer};
use seamline_core::{EditionId, Moment, Shape, codec};
use seamline_device_store::Store;
use seamline_link::{Enrolled, Passport, Proxy};
use seamline_nearby::shell::{Neighbourhood, Options, SYNC_INTERVAL};
use seamline_nearby::{CHANNELS_MAX, Hint};
use seamline_platform::task::{JoinSet, yield_now};
use seamline_platform::timer::{Instant, sleep, sleep_until};
use tokio::sync::mpsc;

use super::hint_ageing::age_hints;
use super::hints::{MEMO_PREFIX, Nearby};
use super::past_hints::{TopicOf, publish_past};
use super::shared::Shared;
use crate::view::{MemoOwner, MemoSweep};
use crate::{ConnectionId, Error, Output, Replica, StorageError};

/// The mesh's file, in the device's directory.
const FILE_NAME: &str = "nearby";
/// How often a device checks in. One that has news does so sooner, and so at first does one that has no neighbour, or a
/// revocation to deliver.
const CHECK_IN_INTERVAL: Duration = Duration::from_secs(60);
const CHECK_IN_INTERVAL_MIN: Duration = Duration::from_millis(500);
const DISK_RETRY_INTERVAL: Duration = Duration::from_millis(250);

/// The driver's part.
pub(super) struct Liaison {
    nearby: Arc<Nearby>,
    tasks: JoinSet<()>,
    /// Its task takes this when it starts.
    past_requests: Option<mpsc::Receiver<TopicOf>>,
    /// What the mesh was last told: the topology's version and its count of revoked devices, and the shapes.
    topology: Option<(EditionId, usize)>,
    shapes: Vec<Shape>,
    /// The connection on which a server last welcomed the device.
    session: Option<ConnectionId>,
    /// The last check-in on that connection.
    checked_in: Option<Sent>,
}

struct Sent {
    check_in: CheckIn,
    /// When the device first said just this, and when it last did.
    first_at: Moment,
    last_at: Moment,
}

impl Liaison {
    /// None if the device is to have no neighbours, and has nothing from earlier ones.
    pub async fn open(
        (address, enrolled): (Option<SocketAddr>, Enrolled),
        (directory, proxy): (&std::path::Path, Option<Proxy>),
        replica: &mut Replica<Store>,
        is_cut_off: bool,
    ) -> Result<Option<Self>, Error> {
        let revocations = replica.revocations_on_site()?;
        let may_have_file = seamline_platform::fs::exists(directory.join(FILE_NAME)).unwrap_or(true);
        if address.is_none() && revocations.is_empty() && !may_have_file {
            return Ok(None);
        }
        let passport = Passport::new(&enrolled).map_err(|error| StorageError::Damaged(error.to_string()))?;
        let identity = replica.identity().clone();
        let topology = replica.topology().clone();
        let options = Options {
            address,
            path: directory.join(FILE_NAME),
            identity,
            passport,
            topology,
            revocations,
            proxy,
            is_cut_off,
        };
        let (neighbourhood, tasks) = Neighbourhood::open(options).await.map_err(|error| {
            let place = address.map(|address| format!(" at {address}")).unwrap_or_default();
            Error::InvalidArgument(format!("cannot take neighbours' calls{place}: {error}"))
        })?;
        let (sender, receiver) = mpsc::channel(CHANNELS_MAX);
        let nearby = Arc::new(Nearby::new(neighbourhood, sender));
        let mut liaison = Self {
            nearby,
            tasks,
            past_requests: Some(receiver),
            topology: None,
            shapes: Vec::new(),
            session: None,
            checked_in: None,
        };
        liaison.follow(replica, &mut Vec::new(), Moment::default());
        Ok(Some(liaison))
    }

    /// Starts to pass on the device's own hints, and to have the driver poll when the mesh has news.
    pub fn start(&mut self, shared: &Arc<Shared>) -> Arc<Nearby> {
        self.tasks.spawn(publish(shared.clone(), self.nearby.clone()));
        self.tasks.spawn(age_hints(shared.clone(), self.nearby.clone()));
        if let Some(requests) = self.past_requests.take() {
            self.tasks.spawn(publish_past(shared.clone(), self.nearby.clone(), requests));
        }
        let (shared, mut standing) = (shared.clone(), self.nearby.standing.clone());
        self.tasks.spawn(async move {
            while standing.changed().await.is_ok() {
                shared.poke.notify_one();
            }
        });
        self.nearby.clone()
    }

    pub fn on_message(&mut self, connection: ConnectionId, message: &ToDevice) {
        match message {
            ToDevice::Welcome => {
                self.session = Some(connection);
                self.checked_in = None;
            }
            ToDevice::Directory(directory) => {
                self.nearby.neighbourhood.call(|mesh, _| mesh.take_directory(directory.clone()));
            }
            _ => {}
        }
    }

    /// Brings the mesh and the replica up to each other, and adds a check-in if one is due. Returns when the next is.
    pub fn follow(
        &mut self,
        replica: &mut Replica<Store>,
        outputs: &mut Vec<Output>,
        now: Moment,
    ) -> Option<Moment> {
        let Nearby { neighbourhood, standing, new_topology, .. } = &*self.nearby;
        let topology = Some((replica.topology().next_edition(), replica.topology().revoked.len()));
        if std::mem::replace(&mut self.topology, topology) != topology {
            neighbourhood.call(|mesh, _| mesh.set_topology(replica.topology().clone()));
            new_topology.notify_one();
            // It may reinstate a device, and only the answer to a check-in lifts a revocation that was made on site.
            self.checked_in = None;
        }
        let shapes = replica.shapes();
        if shapes != self.shapes {
            let at_home = shapes.iter().filter(|shape| shape.scope == replica.identity().home);
            neighbourhood
                .call(|mesh, _| mesh.set_watched(at_home.map(|shape| shape.prefix.clone()).collect()));
            self.shapes = shapes;
        }
        let standing = standing.borrow();
        replica.keep_revocations_on_site(&standing.revocations);
        replica.set_revoked_on_site(standing.revoked.contains(&replica.identity().device));

        let connection = self.session.filter(|_| replica.is_recovering() || !replica.is_offline(now))?;
        let check_in = &standing.check_in;
        if neighbourhood.address().is_none() && standing.revoked.is_empty() {
            return None;
        }
        let due_at = |sent: &Sent| {
            let interval = if sent.check_in != *check_in {
                Duration::ZERO
            } else if standing.neighbours == 0 || !check_in.revocations.is_empty() {
                sent.last_at - sent.first_at
            } else {
                CHECK_IN_INTERVAL
            };
            sent.last_at + interval.clamp(CHECK_IN_INTERVAL_MIN, CHECK_IN_INTERVAL)
        };
        if self.checked_in.as_ref().is_none_or(|sent| due_at(sent) <= now) {
            outputs.push(Output::Send(connection, ToServer::CheckIn(check_in.clone())));
            let first_at = self
                .checked_in
                .take()
                .filter(|sent| sent.check_in == *check_in)
                .map_or(now, |sent| sent.first_at);
            self.checked_in = Some(Sent { check_in: check_in.clone(), first_at, last_at: now });
        }
        self.checked_in.as_ref().map(due_at)
    }

    /// Hangs up on the neighbours, and frees the port and the file.
    pub async fn close(mut self) {
        self.tasks.shutdown().await;
        if let Err(error) = self.nearby.neighbourhood.close().await {
            tracing::warn!(%error, "could not keep the neighbours' hints");
        }
    }
}

/// Publishes each hint once its group is saved. Its memo stays until the mesh's file has it for good, so a hint outlasts
/// every crash that its group does.
async fn publish(shared: Arc<Shared>, nearby: Arc<Nearby>) {
    let mut next_draft = 0;
    let mut published = publish_memos(&shared, &nearby, MEMO_PREFIX);
    let mut sync_at = Instant::now() + SYNC_INTERVAL;
    loop {
        tokio::select! {
            () = nearby.poke_publisher.notified() => {}
            () = sleep_until(sync_at), if !published.is_empty() => {
                sync_at = Instant::now() + SYNC_INTERVAL;
                if nearby.neighbourhood.sync().await.is_ok() {
                    for name in published.drain(..) {
                        let mut sweep = MemoSweep::new(MemoOwner::Library, &name);
                        shared.call(|replica, _| replica.forget_memos(&mut sweep)).ok();
                        yield_now().await;
                    }
                }
            }
        }
        if published.is_empty() {
            sync_at = Instant::now() + SYNC_INTERVAL;
        }
        let drafts = nearby.drafts.load(Ordering::Relaxed);
        while shared.all_saved().await.is_err() {
            sleep(DISK_RETRY_INTERVAL).await;
        }
        for draft in std::mem::replace(&mut next_draft, drafts)..drafts {
            published.extend(publish_memos(&shared, &nearby, &nearby.memo_name(draft)));
        }
    }
}

/// Publishes the saved memos that have a prefix, unless the mesh has their hints already. Returns their names.
fn publish_memos(shared: &Shared, nearby: &Nearby, prefix: &str) -> Vec<String> {
    let read = |replica: &Replica<Store>| {
        Ok::<_, Error>((replica.identity().device, replica.view().memos(prefix, usize::MAX)?))
    };
    let Ok((device, memos)) = shared.look(read) else { return Vec::new() };
    for hint in memos.iter().filter_map(|(_, value)| codec::decode::<Hint>(value).ok()) {
        nearby.publish_once(device, &hint);
    }
    memos.into_iter().map(|(name, _)| name).collect()
}
