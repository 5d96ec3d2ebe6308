//! The thin shell that does the I/O for a [`Mesh`].
#![allow(clippy::disallowed_methods, reason = "this is where real clocks, threads and randomness come in")]
#![cfg_attr(target_family = "wasm", allow(dead_code, reason = "a browser has no neighbours"))]

#[cfg(not(target_family = "wasm"))]
mod driver;
mod file;
#[cfg(not(target_family = "wasm"))]
mod interfaces;
#[cfg(not(target_family = "wasm"))]
mod listener;
#[cfg(not(target_family = "wasm"))]
mod multicast;

use std::collections::BTreeSet;
use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use seamline_core::nearby::CheckIn;
use seamline_core::{DeviceId, Identity, Moment, Revocation, Topology};
use seamline_link::{Doorway, Passport, Proxy};
use seamline_platform::task::{JoinSet, spawn_blocking};
use seamline_platform::time::{Instant, SystemTime};
use seamline_platform::timer::{sleep, timeout};
use tokio::runtime;
use tokio::sync::{Notify, watch};

use self::file::RecordFile;
pub use self::file::read_records;
use crate::{Heard, Hint, Mesh, Setup};

/// Records are gathered for this long. A kill loses no more, and neighbours have that.
const WRITE_DELAY: Duration = Duration::from_millis(200);
/// A power cut loses what was heard in this time, until a neighbour says it again. A handheld's disk does one sync at a
/// time, so each may hold up a sale.
pub const SYNC_INTERVAL: Duration = Duration::from_secs(30);

/// What a [`Neighbourhood`] must be told when it opens.
pub struct Options {
    /// Where to take calls. With port 0 it takes that of its last run, if that is free. With none it has no neighbours,
    /// and only holds what earlier runs have heard. If the device lacks this address for now, it takes calls once it has it.
    pub address: Option<SocketAddr>,
    /// The file that it keeps.
    pub path: PathBuf,
    /// Who the device is.
    pub identity: Identity,
    /// The proof of that.
    pub passport: Passport,
    /// The cluster, as the device last heard.
    pub topology: Topology,
    /// Revocations that the device has kept elsewhere, in case the file has lost them.
    pub revocations: Vec<Revocation>,
    /// Carries its calls.
    pub proxy: Option<Proxy>,
    /// Starts it [cut off](Neighbourhood::set_cut_off).
    pub is_cut_off: bool,
}

/// A running mesh.
pub struct Neighbourhood {
    /// Held for one message at a time, and never across I/O.
    mesh: Mutex<Mesh>,
    /// None once it is closed. Whoever needs both takes this first.
    file: Mutex<Option<RecordFile>>,
    address: Mutex<Option<SocketAddr>>,
    started: Instant,
    is_cut_off: AtomicBool,
    poke_driver: Notify,
    poke_keeper: Notify,
    standing: watch::Sender<Standing>,
    saved_revoked: Mutex<BTreeSet<DeviceId>>,
    runtime: runtime::Handle,
}

/// What the rest of a device must know of its mesh. Reading it never waits for the mesh.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Standing {
    /// How many neighbours are answering.
    pub neighbours: usize,
    /// As [`Mesh::revoked`].
    pub revoked: BTreeSet<DeviceId>,
    /// As [`Mesh::revocations`].
    pub revocations: Vec<Revocation>,
    /// As [`Mesh::check_in`].
    pub check_in: CheckIn,
    /// As [`Mesh::has_forgotten`].
    pub has_forgotten: bool,
}

impl Neighbourhood {
    /// Reads the file and starts to take calls. The mesh runs until the tasks are dropped.
    pub async fn open(options: Options) -> io::Result<(Arc<Self>, JoinSet<()>)> {
        let Options { address, path, identity, passport, topology, revocations, proxy, is_cut_off } = options;
        let passport = Arc::new(passport);
        let doorway = Doorway::new(passport.clone(), proxy).map_err(io::Error::other)?;
        let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let setup = Setup { identity, topology, papers: passport.clone(), seed: rand::random(), unix_time };
        let (file, mut mesh) = spawn_blocking(move || RecordFile::open(path, setup)).await?;
        revocations.into_iter().for_each(|revocation| _ = mesh.revoke(revocation));

        let neighbourhood = Arc::new(Self {
            standing: watch::Sender::new(standing_of(&mesh)),
            saved_revoked: Mutex::new(standing_of(&mesh).revoked),
            mesh: Mutex::new(mesh),
            file: Mutex::new(Some(file)),
            address: Mutex::new(address),
            started: Instant::now(),
            is_cut_off: is_cut_off.into(),
            poke_driver: Notify::new(),
            poke_keeper: Notify::new(),
            runtime: runtime::Handle::current(),
        });
        neighbourhood.poke_keeper.notify_one();
        let mut tasks = JoinSet::new();
        if let Some(address) = address {
            neighbourhood.take_calls(address, doorway, passport, &mut tasks)?;
        }
        tasks.spawn(neighbourhood.clone().keep_records());
        Ok((neighbourhood, tasks))
    }

    #[cfg(not(target_family = "wasm"))]
    fn take_calls(
        self: &Arc<Self>,
        address: SocketAddr,
        doorway: Doorway,
        passport: Arc<Passport>,
        tasks: &mut JoinSet<()>,
    ) -> io::Result<()> {
        let mut file = lock(&self.file);
        let file = file.as_mut().ok_or(io::ErrorKind::NotConnected)?;
        let last_port = file.port();
        let listener = match listener::listen(address, last_port) {
            Err(error) if error.kind() == io::ErrorKind::AddrNotAvailable => {
                tracing::warn!(?address, "this device has no neighbours until it has its `nearby` address");
                None
            }
            outcome => Some(outcome?),
        };
        if let Some(bound) = listener.as_ref().map(|listener| listener.local_addr()).transpose()? {
            file.set_port(bound.port());
            *lock(&self.address) = Some(bound);
        }
        tasks.spawn(driver::Driver::new(self.clone(), doorway, passport, listener, last_port).run());
        Ok(())
    }

    #[cfg(target_family = "wasm")]
    fn take_calls(&self, _: SocketAddr, _: Doorway, _: Arc<Passport>, _: &mut JoinSet<()>) -> io::Result<()> {
        Err(io::Error::new(io::ErrorKind::Unsupported, "a browser cannot take calls: leave out `nearby`"))
    }

    /// Where it takes calls, or will once the device has that address.
    pub fn address(&self) -> Option<SocketAddr> {
        *lock(&self.address)
    }

    /// Makes a call that may give the mesh something to do.
    pub fn call<T>(&self, call: impl FnOnce(&mut Mesh, Moment) -> T) -> T {
        let mut mesh = lock(&self.mesh);
        let result = call(&mut mesh, self.now());
        self.announce(&mesh);
        self.poke_driver.notify_one();
        result
    }

    /// As [`Mesh::caught_up`].
    pub fn caught_up(&self, topology: &Topology, lacks: impl Fn(&Hint) -> bool) -> bool {
        let has_more = self.call(|mesh, now| mesh.caught_up(now, topology, lacks));
        self.poke_keeper.notify_one();
        has_more
    }

    /// As [`Mesh::hints`].
    pub fn hints(&self, topic: &str) -> Vec<Heard> {
        lock(&self.mesh).hints(topic)
    }

    /// Follows how it stands.
    pub fn standing(&self) -> watch::Receiver<Standing> {
        self.standing.subscribe()
    }

    /// The [revoked](Standing::revoked) devices as of the file's last sync.
    pub fn saved_revoked(&self) -> BTreeSet<DeviceId> {
        lock(&self.saved_revoked).clone()
    }

    /// Cuts it off from every neighbour, or lets it call again. Once this has cut it off, it takes in and sends nothing new.
    pub fn set_cut_off(&self, is_cut_off: bool) {
        self.call(|_, _| self.is_cut_off.store(is_cut_off, Ordering::Relaxed));
    }

    /// Returns once all that the mesh holds now would outlast a power cut.
    pub async fn sync(self: &Arc<Self>) -> io::Result<()> {
        self.with_file(|file, neighbourhood| {
            let revoked = neighbourhood.standing.borrow().revoked.clone();
            file.write(neighbourhood)?;
            file.sync()?;
            *lock(&neighbourhood.saved_revoked) = revoked;
            Ok(())
        })
        .await
    }

    /// Syncs the file for the last time. Drop the tasks first.
    pub async fn close(self: &Arc<Self>) -> io::Result<()> {
        let synced = self.sync().await;
        lock(&self.file).take();
        synced
    }

    fn now(&self) -> Moment {
        Moment(self.started.elapsed())
    }

    /// Ask only with the mesh locked, so that the answer holds for whatever is done with it.
    fn is_cut_off(&self) -> bool {
        self.is_cut_off.load(Ordering::Relaxed)
    }

    fn announce(&self, mesh: &Mesh) {
        let standing = standing_of(mesh);
        if *self.standing.borrow() != standing {
            self.standing.send_replace(standing);
            self.poke_keeper.notify_one();
        }
    }

    async fn with_file(
        self: &Arc<Self>,
        work: fn(&mut RecordFile, &Self) -> io::Result<()>,
    ) -> io::Result<()> {
        let neighbourhood = self.clone();
        let work = move || {
            work(lock(&neighbourhood.file).as_mut().ok_or(io::ErrorKind::NotConnected)?, &neighbourhood)
        };
        self.runtime.spawn(async { spawn_blocking(work).await? }).await?
    }

    /// Two things are synced at once: a revocation, and the addresses of a run's first neighbours. If a whole site lost those
    /// in one power cut, nobody could say them again.
    ///
    /// A disk that fails costs only what a restart would have remembered, so the mesh goes on.
    async fn keep_records(self: Arc<Self>) {
        let mut sync_at = None::<Instant>;
        let mut revoked = self.standing.borrow().revoked.clone();
        let mut most_neighbours = 0;
        loop {
            let patience = sync_at.map_or(Duration::MAX, |at| at.saturating_duration_since(Instant::now()));
            timeout(patience, self.poke_keeper.notified()).await.ok();
            let earlier_revoked = std::mem::replace(&mut revoked, self.standing.borrow().revoked.clone());
            let earlier_most = most_neighbours;
            most_neighbours = most_neighbours.max(self.standing.borrow().neighbours);
            let is_sync_due = sync_at.take_if(|at| *at <= Instant::now()).is_some();
            let outcome = if is_sync_due || revoked != earlier_revoked || most_neighbours > earlier_most {
                self.sync().await
            } else {
                sync_at.get_or_insert(Instant::now() + SYNC_INTERVAL);
                self.with_file(RecordFile::write).await
            };
            if let Err(error) = outcome {
                tracing::warn!(%error, "could not keep the neighbours' hints");
                sync_at = Some(Instant::now());
                sleep(SYNC_INTERVAL / 6).await;
            }
            sleep(WRITE_DELAY).await;
        }
    }
}

fn standing_of(mesh: &Mesh) -> Standing {
    let neighbours = mesh.neighbours().filter(|&(_, is_answering)| is_answering).count();
    Standing {
        neighbours,
        revoked: mesh.revoked().collect(),
        revocations: mesh.revocations().cloned().collect(),
        check_in: mesh.check_in(),
        has_forgotten: mesh.has_forgotten(),
    }
}

/// Hints are only advice, so a panic among them must not fail a scan.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
