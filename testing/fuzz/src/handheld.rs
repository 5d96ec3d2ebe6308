//! A real replica, under an app that stocks, writes, reads, sells and refunds as far as its server lets it.

use std::time::Duration;

use seamline_core::Format;
use seamline_core::Moment;
use seamline_core::protocol::{ToDevice, ToServer};
use seamline_device::{
    BasketId, ConnectionId, Error, MemoryStorage, Need, Output, Read, Replica, SeatMap, Setup, Shape, Signal,
    Spend, StockChange, Supply, Witness,
};

use crate::cluster::{home, identity, root, topology};
use crate::memory::{Memory, Rows};

pub struct Handheld {
    replica: Replica<MemoryStorage<Memory<Rows>>>,
    connection: Option<ConnectionId>,
    has_reserved: bool,
    pub witness: Option<Witness>,
    pub sold: Vec<Spend>,
}

impl Handheld {
    pub fn open(storage: Memory<Rows>, witness: Option<Witness>, now: Moment) -> Result<Self, Error> {
        let (identity, topology) = (identity(), topology(1));
        // A store that is opened again must not draw the id of the run that wrote it.
        let seed = 1 + storage.contents().len() as u64;
        let setup = Setup {
            identity,
            topology,
            witness,
            seed,
            unix_time: Duration::ZERO,
            tidy_step_rows: Setup::TIDY_STEP_ROWS,
            tenure: Default::default(),
        };
        let mut replica = Replica::open(now, MemoryStorage::new(storage.contents(), storage), setup)?;
        replica.watch(Shape::new(home(), ""), Duration::ZERO)?;
        replica.commit(now, |transaction| {
            transaction.put(home(), "register", "value")?;
            transaction.add(home(), "counter", 3)?;
            transaction.insert_member(home(), "set", "member")
        })?;
        Ok(Self { replica, connection: None, has_reserved: false, witness, sold: Vec::new() })
    }

    pub fn receive(&mut self, message: ToDevice, now: Moment) {
        let is_welcome = matches!(message, ToDevice::Welcome);
        if let Some(connection) = self.connection {
            self.replica.receive(now, connection, message);
        }
        if is_welcome {
            self.create_stock(now).ok();
        }
    }

    /// Does all that is due, and returns what to send.
    pub fn poll(&mut self, now: Moment) -> Vec<ToServer> {
        let mut messages = Vec::new();
        for output in self.replica.poll(now) {
            match output {
                Output::Connect { connection, .. } => {
                    self.connection = Some(connection);
                    self.replica.connected(now, connection, Format::LATEST);
                }
                Output::Send(_, message) => messages.push(message),
                Output::Sync(witness) => {
                    self.witness = witness.or(self.witness);
                    self.replica.synced(now, Ok(()));
                }
                Output::Signal(Signal::Answered(_)) if !self.has_reserved => drop(self.reserve(now)),
                Output::Signal(Signal::Decided(basket)) => drop(self.sell(basket, now)),
                Output::Close(_) | Output::Signal(_) | Output::Event(_) => {}
            }
        }
        messages
    }

    /// Reads all that it has stored, and hands back its rights.
    pub fn close(&mut self, now: Moment) {
        self.replica.view().scan(home(), "").ok();
        self.replica.status(now);
        self.replica.read_holdings().ok();
        self.replica.end_shift(now).ok();
    }

    fn create_stock(&mut self, now: Moment) -> Result<(), Error> {
        let seats = SeatMap(vec![["A1", "A2", "A3", "A4"].map(String::from).into()]);
        let items = [("pass", Supply::Count(1000)), ("hall", Supply::Seats(seats))];
        let changes = Vec::from(items.map(|(name, supply)| (name.to_owned(), StockChange::Create(supply))));
        for scope in [root(), home()] {
            self.replica.request_stock(now, scope, changes.clone(), false, None)?;
        }
        Ok(())
    }

    fn reserve(&mut self, now: Moment) -> Result<(), Error> {
        self.has_reserved = true;
        let read = Read { scope: root(), keys: vec!["key".into()], prefixes: vec!["$".into()], after: None };
        self.replica.request_read(now, read)?;
        let needs = [
            Need::count(root(), "pass", 2),
            Need::seats(home(), "hall", ["A1"]),
            Need::together(root(), "hall", 2),
        ];
        for need in needs {
            self.replica.reserve(now, &[need], Duration::from_secs(5))?;
        }
        Ok(())
    }

    fn sell(&mut self, basket: BasketId, now: Moment) -> Result<(), Error> {
        let mut sold = Vec::new();
        self.replica.confirm(now, basket, |transaction, spends| {
            sold = spends.concat();
            transaction.remove(home(), "register")
        })?;
        self.replica.commit(now, |transaction| {
            sold.iter().for_each(|spend| transaction.refund(spend));
            transaction.add(root(), "refunds", 1)
        })?;
        self.sold.extend(sold);
        Ok(())
    }
}
