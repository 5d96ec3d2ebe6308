//! The whole device as a state machine with no I/O but its [`Storage`], and no clock or randomness of its own.
//!
//! Every change follows one pattern: work out a batch without touching anything, write it, and only then
//! update what is in memory. A write that fails, as on a full disk, therefore leaves nothing to undo.
//!
//! | file | its part of [`Replica`] |
//! | --- | --- |
//! | `commit` | from a transaction to a saved group |
//! | `connection` | finding a server, uploading, and hearing back |
//! | `cuts` | shapes, and what servers send of them |
//! | `incarnation` | following a cluster that was restored from a backup |
//! | `index` | local secondary indexes |
//! | `life` | telling a restart from a restore |
//! | `limited` | transactions that need rights, and getting and returning those |
//! | `pending` | such transactions that could not be answered yet |
//! | `permission` | keeping within its role, and being revoked or expired |
//! | `salvage` | going on from what is left of damaged files |
//! | `shift` | ending a shift with no right left on its way |
//! | `status` | why it isn't synced |

mod commit;
mod connection;
mod cuts;
mod incarnation;
mod index;
mod life;
mod limited;
mod outbox;
mod output;
mod pending;
mod permission;
pub(crate) mod salvage;
mod shift;
mod status;

use std::collections::BTreeSet;
use std::mem;
use std::num::NonZeroUsize;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use seamline_core::protocol::{Bar, Bookmark};
use seamline_core::rights::Right;
use seamline_core::{HolderId, Identity, LifeId, Moment, RunId, Shape, Topology, WriterId};

pub use commit::Committed;
use commit::Durability;
pub use index::{Indexer, Lookup};
use life::Life;
pub use life::Witness;
pub use outbox::GroupNumber;
use outbox::Outbox;
pub use output::{Event, Output, Signal, SyncFailure};
use pending::Pendings;
pub use pending::{Pending, PendingRow, PendingState};
use shift::Cancellation;
pub use status::{Status, WaitingFor};

use crate::rights::Till;
use crate::rows::{DetachedReads, Overlay, Queries, Shapes};
use crate::storage::{self, Storage, StorageError, Table, WriteBatch};
use crate::uplink::{Dialer, Patience, Requests, Session};
use crate::{Error, QueryId, QueryStep, View};

/// How long work that nobody asked for waits after the disk has failed it.
const DISK_RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// What a replica must be told when it opens.
#[derive(Debug, Clone)]
pub struct Setup {
    /// Who the device is.
    pub identity: Identity,
    /// The cluster as of enrolment. A newer one in storage takes its place.
    pub topology: Topology,
    /// What the last [`Output::Sync`] that carried one wrote, if it can still be read.
    pub witness: Option<Witness>,
    /// The source of the run's id. It must never have been used before, also not by a copy of this device.
    pub seed: u64,
    /// The wall clock, as time since 1970. It is used only to tell people how old the outbox is.
    pub unix_time: Duration,
    /// How many rows are filed at a time after a catch-up. Normally [`Self::TIDY_STEP_ROWS`].
    pub tidy_step_rows: NonZeroUsize,
}

impl Setup {
    /// Few enough that a commit which arrives during a step hardly notices.
    pub const TIDY_STEP_ROWS: NonZeroUsize = NonZeroUsize::new(200).unwrap();
}

/// A device's logic, for a simulator or a runtime of your own. Apps want [`crate::Device`].
///
/// After any call that takes `&mut self`, and at [`Self::wake_at`], call [`Self::poll`] and do as it says.
/// Making several calls before one poll lets them share a sync and a frame.
pub struct Replica<S> {
    storage: S,
    identity: Identity,
    topology: Topology,
    life: Life,
    holder: HolderId,
    /// A run begins at every open, and on hearing that the cluster was restored.
    run: RunId,
    writer: WriterId,
    /// How many groups this run has committed.
    sequence: u64,
    /// The runs that were in the outbox when it last heard of a restore.
    late_runs: Vec<RunId>,
    restored: bool,

    shapes: Shapes,
    shown: Option<Bookmark>,
    outbox: Outbox,
    overlay: Overlay,
    /// Eight bytes for each key that this run has created under a role that may not change it.
    created: BTreeSet<permission::KeyHash>,
    queries: Queries,
    detached_reads: DetachedReads,
    durability: Durability,
    received: GroupNumber,

    dialer: Dialer,
    session: Option<Session>,
    /// What the last server to answer held against it.
    bar: Option<Bar>,
    patience: Patience,
    requests: Requests,

    till: Till,
    pendings: Pendings,
    cancellation: Option<Cancellation>,

    /// Handing back and tidying wait until then.
    chores_at: Moment,
    tidy_step_rows: NonZeroUsize,
    /// As of the last poll.
    was_offline: bool,
    /// The monotonic and the wall clock at one instant.
    opened: (Moment, Duration),
    last_error: Option<String>,
    stopped: Option<String>,
    random: ChaCha8Rng,
    outputs: Vec<Output>,
}

impl<S: Storage> Replica<S> {
    /// Begins a new run on empty or used storage. It connects once its first sync is done.
    pub fn open(now: Moment, storage: S, setup: Setup) -> Result<Self, Error> {
        let Setup { identity, topology, witness, seed, unix_time, tidy_step_rows } = setup;
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let stored_life: Option<Life> = storage::load(&storage, &Table::Life.key())?;
        let run = RunId(random.random());
        let life = Life::resume(stored_life, witness, run, LifeId(random.random()));
        let stored_topology: Option<Topology> = storage::load(&storage, &Table::Topology.key())?;
        let topology = stored_topology.filter(|stored| stored.supersedes(&topology)).unwrap_or(topology);
        let shown = storage::load(&storage, &Table::Bookmark.key())?;
        let shapes = Shapes::load(&storage)?;
        let (outbox, overlay) = Outbox::load(&storage, &shapes)?;
        // A database with no past lacks its witness because its very first open crashed.
        let has_past = shown.is_some() || !outbox.is_empty();

        let mut replica = Self {
            holder: HolderId::of_life(identity.device, life.id),
            run,
            writer: WriterId::of_run(identity.device, run),
            sequence: 0,
            late_runs: storage::load(&storage, &Table::LateRuns.key())?.unwrap_or_default(),
            restored: has_past && stored_life.is_some_and(|stored| stored.id != life.id),
            queries: Queries::default(),
            detached_reads: DetachedReads::default(),
            created: BTreeSet::new(),
            durability: Durability::new(outbox.covered),
            received: outbox.covered,
            dialer: Dialer::new(now, random.random(), &identity, &topology),
            session: None,
            bar: None,
            patience: Patience::default(),
            requests: Requests::default(),
            till: Till::new(life.first_claim()),
            pendings: Pendings::load(&storage)?,
            cancellation: None,
            chores_at: now,
            tidy_step_rows,
            was_offline: false,
            opened: (now, unix_time),
            last_error: None,
            stopped: None,
            outputs: Vec::new(),
            storage,
            identity,
            topology,
            life,
            shapes,
            shown,
            outbox,
            overlay,
            random,
        };
        replica.begin_run()?;
        replica.load_rights(now)?;
        Ok(replica)
    }

    /// Does what is due, and returns what the driver must do, in order.
    pub fn poll(&mut self, now: Moment) -> Vec<Output> {
        if self.stopped.is_none() {
            self.keep_connected(now);
            let is_offline = self.is_offline(now);
            if is_offline && !self.was_offline {
                self.signal(Signal::Restocked);
            }
            self.was_offline = is_offline;
            self.requests.expire(now, is_offline, &mut self.outputs);
            self.till.expire(now, is_offline);
            self.start_pendings(now);
            self.announce_decisions(now);
            self.do_chores(now);
            self.speak(now);
            self.pursue_cancellation(now);
            self.ask_for_sync(now);
        }
        let news = self.queries.take_news();
        self.outputs.extend(news.into_iter().map(|query| Output::Signal(Signal::Changed(query))));
        mem::take(&mut self.outputs)
    }

    /// When to poll next if nothing else happens. Valid after a poll.
    pub fn wake_at(&self) -> Option<Moment> {
        if self.stopped.is_some() {
            return None;
        }
        let has_chores = !self.shapes.is_tidy() || !self.till.to_review.is_empty() && self.may_hand_back();
        let times = [
            self.connection_wake_at(),
            self.requests.wake_at(self.is_welcome()),
            self.till.wake_at(self.is_up_to_date()),
            self.pendings.wake_at().filter(|_| self.is_up_to_date()),
            self.cancellation.as_ref().filter(|_| self.is_welcome()).map(|cancellation| cancellation.send_at),
            self.durability.wake_at(),
            has_chores.then_some(self.chores_at),
        ];
        times.into_iter().flatten().min()
    }

    /// The device's state, to read.
    pub fn view(&self) -> View<'_> {
        View::new(&self.storage, &self.shapes, &self.overlay)
    }

    /// Starts a live query of the rows under some prefixes. Its first step is due at once.
    pub fn add_query(&mut self, shapes: Vec<Shape>) -> QueryId {
        self.queries.add(shapes)
    }

    /// Does a bounded amount of a live query's work.
    pub fn step_query(&mut self, query: QueryId) -> Result<QueryStep, Error> {
        self.queries.step(query, &View::new(&self.storage, &self.shapes, &self.overlay))
    }

    /// Ends a live query.
    pub fn remove_query(&mut self, query: QueryId) {
        self.queries.remove(query);
    }

    /// Who the device is.
    pub fn identity(&self) -> &Identity {
        &self.identity
    }

    /// The cluster's layout, as last heard.
    pub fn topology(&self) -> &Topology {
        &self.topology
    }

    /// Whose rights it spends.
    pub fn holder(&self) -> HolderId {
        self.holder
    }

    /// The writer of this run's groups.
    pub fn writer(&self) -> WriterId {
        self.writer
    }

    /// Fails once the replica has stopped, after which it only reads.
    pub fn check_running(&self) -> Result<(), Error> {
        self.stopped.clone().map_or(Ok(()), |reason| Err(Error::Stopped(reason)))
    }

    /// Stops for good.
    pub fn stop(&mut self, now: Moment, reason: String) {
        if self.stopped.is_none() {
            self.leave(now, &reason);
            self.stopped = Some(reason);
            self.signal(Signal::Stopped);
        }
    }

    /// Records the run, and watches this life's rights in place of any earlier life's.
    fn begin_run(&mut self) -> Result<(), Error> {
        let mut batch = WriteBatch::default();
        let mut shapes = self.shapes.clone();
        let rights = self.rights_shape();
        if shapes.find(&rights).is_none() {
            if let Some(earlier) = storage::load::<Life>(&self.storage, &Table::Life.key())? {
                let prefix = Right::prefix(HolderId::of_life(self.identity.device, earlier.id));
                let earlier_rights = shapes.find(&Shape::new(self.identity.home, prefix));
                earlier_rights.into_iter().for_each(|id| shapes.remove(id, &mut batch));
            }
            shapes.add(rights, Duration::ZERO, &mut batch);
        }
        batch.put(Table::Life.key(), &self.life);
        self.write(&batch)?;
        self.shapes = shapes;
        Ok(())
    }

    fn rights_shape(&self) -> Shape {
        Shape::new(self.identity.home, Right::prefix(self.holder))
    }

    /// Hands back what is owed, and takes a step of tidying up.
    fn do_chores(&mut self, now: Moment) {
        if self.chores_at <= now
            && let Err(error) = self.hand_back_owed(now).and_then(|()| self.tidy(now))
        {
            self.last_error = Some(error.to_string());
            self.chores_at = now + DISK_RETRY_INTERVAL;
        }
    }

    fn write(&mut self, batch: &WriteBatch) -> Result<(), Error> {
        self.check_running()?;
        self.storage
            .write(batch)
            .inspect_err(|error: &StorageError| self.last_error = Some(error.to_string()))?;
        self.durability.note_write(batch);
        Ok(())
    }

    fn signal(&mut self, signal: Signal) {
        self.outputs.push(Output::Signal(signal));
    }
}
