//! The test bench: it drives a replica, and lets a test say what its server does.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use seamline_core::protocol::{
    Bookmark, Cut, Hello, KeyedRow, Past, Progress, ShapeId, Stage, ToDevice, ToServer,
};
use seamline_core::rights::{Claim, Right, TopUp};
use seamline_core::{
    Edit, Format, Incarnation, LaneId, Moment, Op, Position, RunId, Salt, ServerInfo, Topology, codec,
};
use seamline_device::*;

pub const WAIT: Duration = Duration::from_secs(4);
/// A device's first shape is its rights.
pub const RIGHTS: ShapeId = ShapeId(1);
pub const FIRST_SHAPE: ShapeId = ShapeId(2);

pub type Records = BTreeMap<Vec<u8>, Vec<u8>>;

#[derive(Default)]
pub struct Platter {
    pub written: Records,
    pub synced: Records,
    pub witness: Option<Witness>,
    pub is_full: bool,
    /// While this is set, each batch uses some up, and one that needs more fails.
    pub free_bytes: Option<usize>,
    pub room_bytes: Option<u64>,
    pub writes: usize,
}

#[derive(Clone, Default)]
pub struct Disk(pub Rc<RefCell<Platter>>);

impl Disk {
    pub fn open(&self) -> MemoryStorage<Self> {
        MemoryStorage::new(self.0.borrow().written.clone(), self.clone())
    }
}

impl Backing for Disk {
    fn room_bytes(&self) -> Option<u64> {
        self.0.borrow().room_bytes
    }

    fn append(&mut self, batch: &WriteBatch) -> Result<(), StorageError> {
        let mut platter = self.0.borrow_mut();
        if platter.is_full {
            return Err(StorageError::Full);
        }
        if let Some(free) = &mut platter.free_bytes {
            let sizes =
                batch.changes.iter().map(|(key, value)| key.len() + value.as_ref().map_or(0, Vec::len));
            *free = free.checked_sub(sizes.sum()).ok_or(StorageError::Full)?;
        }
        platter.writes += 1;
        for (key, value) in batch.changes.clone() {
            match value {
                Some(value) => platter.written.insert(key, value),
                None => platter.written.remove(&key),
            };
        }
        Ok(())
    }
}

pub struct Bench {
    pub replica: Replica<MemoryStorage<Disk>>,
    pub disk: Disk,
    pub now: Moment,
    /// Every attempt to connect so far, and those of them that have been closed.
    pub dialled: Vec<(ConnectionId, ServerId)>,
    pub closed: BTreeSet<ConnectionId>,
    pub connection: ConnectionId,
    pub sent: Vec<ToServer>,
    /// What came before the last greeting.
    pub past: Past,
    pub events: Vec<Event>,
    /// While this is set, a sync waits in `held_sync` for the test to end it.
    pub holds_syncs: bool,
    /// Of the next run.
    pub tenure: Tenure,
    pub held_sync: Option<Option<Witness>>,
    /// While this is set, the app asks for every row at every poll, so each cut with news is synced at once.
    pub is_eager: bool,
    /// What was written when the last sync began.
    syncing: Records,
    runs: u64,
    /// The run of each writer that has uploaded.
    uploaded_runs: BTreeMap<WriterId, RunId>,
    grants: u64,
}

pub fn home() -> Scope {
    "leeds".parse().unwrap()
}

pub fn root() -> Scope {
    "tour".parse().unwrap()
}

pub fn setup(device: u64, seed: u64, witness: Option<Witness>, now: Moment) -> Setup {
    let ids = [1, 2, 3].map(ServerId);
    let servers = ids.map(|id| (id, ServerInfo { address: format!("server-{id}"), region: String::new() }));
    let scopes = [home(), root(), "york".parse().unwrap()].map(|scope| (scope, ids.to_vec()));
    Setup {
        identity: Identity {
            device: DeviceId(device),
            name: "till".into(),
            home: home(),
            role: Role::Member,
        },
        topology: Topology {
            incarnation: Incarnation::FIRST,
            roles: Default::default(),
            revoked: Default::default(),
            distrust: Default::default(),
            sealed_scopes: Default::default(),
            stock_scopes: Default::default(),
            version: 1,
            root: root(),
            servers: servers.into(),
            scopes: scopes.into(),
        },
        witness,
        seed,
        unix_time: now.0,
        tidy_step_rows: Setup::TIDY_STEP_ROWS,
        tenure: Default::default(),
    }
}

pub fn bookmark() -> Bookmark {
    Bookmark {
        position: Position { lane: LaneId { server: ServerId(1), nonce: 0 }, number: 1 },
        includes: Vec::new(),
    }
}

/// A register that another device wrote.
pub fn register(key: &str, value: impl Into<Bytes>) -> KeyedRow {
    let mut row = Row::default();
    row.merge(
        Dot { writer: WriterId([9; 10]), sequence: 1 },
        &Op::Write { replaces: Vec::new(), value: value.into() },
    );
    Arc::new((key.to_owned(), row))
}

pub fn gone(key: &str) -> KeyedRow {
    Arc::new((key.to_owned(), Row::default()))
}

impl Bench {
    /// A new device that has not connected yet.
    pub fn new() -> Self {
        let (disk, now) = (Disk::default(), Moment::default());
        let mut bench = Self {
            replica: Replica::open(now, disk.open(), setup(7, 0, None, now)).unwrap(),
            disk,
            now,
            dialled: Vec::new(),
            closed: BTreeSet::new(),
            connection: ConnectionId(0),
            sent: Vec::new(),
            past: Past::default(),
            events: Vec::new(),
            holds_syncs: false,
            held_sync: None,
            is_eager: true,
            syncing: Records::new(),
            runs: 0,
            tenure: Tenure::Lasting,
            uploaded_runs: BTreeMap::new(),
            grants: 0,
        };
        bench.poll();
        bench
    }

    /// A new device that is up to date, and holds all of its home as [`FIRST_SHAPE`], empty.
    pub fn online() -> Self {
        let mut bench = Self::new();
        bench.replica.watch(Shape::new(home(), ""), Duration::ZERO).unwrap();
        bench.connect();
        bench
    }

    /// Kills the process, and opens the device again.
    pub fn restart(&mut self) {
        self.runs += 1;
        let setup =
            Setup { tenure: self.tenure, ..setup(7, self.runs, self.disk.0.borrow().witness, self.now) };
        self.replica = Replica::open(self.now, self.disk.open(), setup).unwrap();
        (self.dialled, self.closed, self.sent, self.held_sync) = Default::default();
        self.poll();
    }

    pub fn cut_power(&mut self) {
        let synced = self.disk.0.borrow().synced.clone();
        self.restore(synced);
    }

    pub fn backup(&self) -> Records {
        self.disk.0.borrow().written.clone()
    }

    pub fn restore(&mut self, backup: Records) {
        self.disk.0.borrow_mut().written = backup;
        self.restart();
    }

    pub fn poll(&mut self) {
        loop {
            if self.is_eager {
                self.replica.save_point_of_all_rows();
            }
            let outputs = self.replica.poll(self.now);
            if outputs.is_empty() {
                assert!(self.replica.wake_at().is_none_or(|at| at > self.now), "the replica would spin");
                return;
            }
            for output in outputs {
                match output {
                    Output::Connect { connection, server, .. } => self.dialled.push((connection, server)),
                    Output::Send(_, message) => self.sent.push(message),
                    Output::Close(connection) => drop(self.closed.insert(connection)),
                    Output::Sync(witness) => {
                        self.syncing = self.backup();
                        if self.holds_syncs { self.held_sync = Some(witness) } else { self.sync(witness) }
                    }
                    Output::Event(event) => self.events.push(event),
                    Output::Signal(_) => {}
                }
            }
        }
    }

    pub fn sync(&mut self, witness: Option<Witness>) {
        let mut platter = self.disk.0.borrow_mut();
        platter.synced.clone_from(&self.syncing);
        platter.witness = witness.or(platter.witness);
        drop(platter);
        self.replica.synced(self.now, Ok(()));
    }

    /// Ends the sync that is held.
    pub fn end_sync(&mut self) {
        let witness = self.held_sync.take().expect("a sync is under way");
        self.sync(witness);
        self.poll();
    }

    /// Lets time pass in silence.
    pub fn wait_ms(&mut self, milliseconds: u64) {
        let end = self.now + Duration::from_millis(milliseconds);
        self.poll();
        while self.now < end {
            self.now = self.replica.wake_at().map_or(end, |at| at.min(end));
            self.poll();
        }
    }

    /// Lets time pass with a server that only heartbeats.
    pub fn idle_ms(&mut self, milliseconds: u64) {
        for _ in 0..milliseconds / 100 {
            self.wait_ms(100);
            self.receive(ToDevice::Heartbeat);
        }
    }

    pub fn is_connected(&self) -> bool {
        !self.closed.contains(&self.connection)
    }

    /// Lets the latest attempt connect, waiting for one if need be.
    pub fn accept(&mut self) -> Hello {
        while self.dialled.last().is_none_or(|(connection, _)| self.closed.contains(connection)) {
            self.wait_ms(10);
        }
        self.connection = self.dialled.last().unwrap().0;
        self.sent.clear();
        self.replica.connected(self.now, self.connection, Format::LATEST);
        self.poll();
        let past = self.sent.extract_if(.., |message| matches!(message, ToServer::Past(_))).last();
        self.past = if let Some(ToServer::Past(past)) = past { past } else { Past::default() };
        self.sent.retain(|message| !matches!(message, ToServer::Report(_)));
        let [ToServer::Hello(hello)] = &mem::take(&mut self.sent)[..] else {
            panic!("expected just a hello")
        };
        hello.clone()
    }

    /// Accepts, welcomes, and sends a first cut that makes every shape held.
    pub fn connect(&mut self) -> Hello {
        let hello = self.accept();
        self.receive(ToDevice::Welcome);
        self.cut(&[], hello.shapes.iter().map(|watched| (watched.id, Vec::new())).collect());
        hello
    }

    pub fn go_offline(&mut self) {
        self.replica.disconnected(self.now, self.connection, "reset");
        self.wait_ms(2500);
        assert!(self.replica.is_offline(self.now));
    }

    pub fn receive(&mut self, message: ToDevice) {
        self.replica.receive(self.now, self.connection, message);
        self.poll();
    }

    pub fn cut(&mut self, marks: &[Dot], shapes: Vec<(ShapeId, Vec<KeyedRow>)>) {
        self.receive(ToDevice::Cut(Cut { bookmark: bookmark(), marks: marks.to_vec(), shapes }));
    }

    pub fn stage(&mut self, from_scratch: bool, rows: Vec<KeyedRow>) {
        let through = rows.last().map(|keyed| keyed.0.clone()).unwrap_or_default();
        let progress = Progress { through, began: bookmark(), since: None, latest: bookmark().position };
        self.receive(ToDevice::Stage(Stage { shape: FIRST_SHAPE, from_scratch, rows, progress }));
    }

    pub fn commit(
        &mut self,
        edit: impl FnOnce(&mut Transaction<'_>) -> Result<(), Error>,
    ) -> Result<Dot, Error> {
        let committed = self.replica.commit(self.now, edit);
        self.poll();
        Ok(committed?.dot.unwrap())
    }

    /// The home's registers.
    pub fn shown(&self) -> Vec<String> {
        let line =
            |entry: Entry| format!("{}={}", entry.key, str::from_utf8(entry.value().unwrap()).unwrap());
        self.replica.view().scan(home(), "").unwrap().into_iter().map(line).collect()
    }

    /// Takes the groups that have been uploaded.
    pub fn uploads(&mut self) -> Vec<(Dot, Vec<Edit>)> {
        let mut groups = Vec::new();
        for message in self.sent.extract_if(.., |message| matches!(message, ToServer::Upload(_))) {
            let ToServer::Upload(upload) = message else { unreachable!() };
            let writer = WriterId::of_run(DeviceId(7), upload.run);
            self.uploaded_runs.insert(writer, upload.run);
            groups.extend((upload.first..).map(|sequence| Dot { writer, sequence }).zip(upload.groups));
        }
        groups
    }

    /// The name that a server gives to the versions of an uploaded group.
    pub fn version_of(&self, dot: Dot) -> Dot {
        dot.salted(Salt::of(self.uploaded_runs[&dot.writer], dot.sequence))
    }

    /// Takes the uploaded groups and gives a receipt for them. Returns their edits.
    pub fn receipt(&mut self) -> Vec<Edit> {
        let groups = self.uploads();
        groups.last().into_iter().for_each(|(dot, _)| self.receive(ToDevice::Receipt(*dot)));
        groups.into_iter().flat_map(|(_, edits)| edits).collect()
    }

    /// Takes the claims that have been sent.
    pub fn claims(&mut self) -> Vec<Claim> {
        self.poll();
        let messages = self.sent.extract_if(.., |message| matches!(message, ToServer::Claims(_)));
        messages
            .flat_map(|message| if let ToServer::Claims(claims) = message { claims } else { Vec::new() })
            .collect()
    }

    pub fn claim(&mut self) -> Claim {
        let [claim] = self.claims().try_into().expect("exactly one claim");
        claim
    }

    /// Takes the top-ups that have been sent.
    pub fn top_ups(&mut self) -> Vec<TopUp> {
        self.poll();
        let messages = self.sent.extract_if(.., |message| matches!(message, ToServer::TopUps(_)));
        messages
            .flat_map(|message| if let ToServer::TopUps(all) = message { all } else { Vec::new() })
            .collect()
    }

    pub fn top_up(&mut self) -> TopUp {
        let [top_up] = self.top_ups().try_into().expect("exactly one top-up");
        top_up
    }

    /// Grants a top-up.
    pub fn fill(&mut self, TopUp { id, scope, item, .. }: &TopUp, units: Range<u64>) -> Right {
        let claim = Claim { for_later: true, ..Claim::new(*id, *scope, item, Want::Count(0)) };
        let right = Right { firm: false, ..self.right(&claim, units) };
        self.deliver(&right);
        right
    }

    /// The right that a seam would make for a claim.
    pub fn right(&mut self, claim: &Claim, units: Range<u64>) -> Right {
        self.grants += 1;
        let (holder, units) = (self.replica.holder(), Units::from(units));
        Right {
            grant: Grant {
                incarnation: Incarnation::FIRST,
                lender: claim.scope,
                scope: claim.scope,
                item: claim.item.clone(),
                number: self.grants,
                holder,
                claim: claim.id,
            },
            device: DeviceId(7),
            for_later: claim.for_later,
            firm: claim.for_later,
            units,
            seats: Vec::new(),
            recalled: false,
        }
    }

    pub fn deliver(&mut self, right: &Right) {
        self.cut(&[], vec![(RIGHTS, vec![register(&right.grant.right_key(), codec::encode(right))])]);
    }

    pub fn grant(&mut self, claim: &Claim, units: Range<u64>) -> Right {
        let right = self.right(claim, units);
        self.deliver(&right);
        right
    }

    /// Gets units of one of the home's items to keep.
    pub fn stock_up(&mut self, item: &str, units: Range<u64>) -> Right {
        let forecast = |count| [Forecast { scope: home(), item: item.into(), expect: Expect::Units(count) }];
        self.replica.prepare(&forecast(units.end - units.start)).unwrap();
        let top_up = self.top_up();
        let right = self.fill(&top_up, units);
        self.replica.prepare(&forecast(0)).unwrap();
        let withdrawal = self.top_up();
        self.receive(ToDevice::Refused(vec![(withdrawal.id, Refusal::NoneNow)]));
        self.poll();
        right
    }

    pub fn reserve(&mut self, needs: &[Need]) -> BasketId {
        let basket = self.replica.reserve(self.now, needs, WAIT).unwrap();
        self.poll();
        basket
    }

    /// Returns the units that were sold.
    pub fn confirm(&mut self, basket: BasketId) -> Result<Vec<u64>, Error> {
        let committed = self.replica.confirm(self.now, basket, |_, spends| Ok::<_, Error>(spends));
        self.poll();
        Ok(committed?.value.iter().flatten().flat_map(|spend| spend.units.iter()).collect())
    }

    /// A sale that must be answered at once.
    pub fn sell(&mut self, item: &str, count: u64) -> Result<Vec<u64>, Refusal> {
        let basket = self.reserve(&[Need::count(home(), item, count)]);
        let decision = self.replica.decision(basket).expect("an answer at once");
        decision.map(|()| self.confirm(basket).unwrap()).map_err(|refused| refused.reason)
    }
}
