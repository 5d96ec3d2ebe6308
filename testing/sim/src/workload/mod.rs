//! An app on one device. It uses the library's public API, and tells the oracle all that it does and sees.

mod edits;
mod memory;
mod sales;
mod sundries;

use std::time::Duration;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

pub(crate) use memory::Memory;
use seamline_core::protocol::{ReadError, RequestId};
use seamline_core::rights::Refusal;
use seamline_core::rights::{StockChange, StockError};
use seamline_core::{Dot, Moment, Role, Scope, Shape};
use seamline_device::{
    BasketId, Committed, Error, GroupNumber, Need, Replica, Reply, SavePoint, Signal, StorageError, View,
};

use crate::coverage::Coverage;
use crate::dice::Dice;
use crate::machine::DeviceStorage;
use crate::oracle::{Bucket, Call, Effect, Oracle, Past, Reading, Rows, with_prefix};
use crate::violation::{Rule, Verdict};

/// Something that a person does with a device.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Action {
    Edit,
    /// Many edits at once, so that they share a sync and an upload.
    Burst,
    /// A detached read, and then an edit of what it found.
    Fetch,
    /// Watches a shape, or stops.
    Reshape,
    Sell,
    Defer,
    Refund,
    /// Gets rights for later: some named units, or a forecast.
    StockUp,
    HandBack,
    /// Adds or withdraws stock.
    Restock,
    /// These are only in their themes. See [`sundries`].
    Fill,
    Create,
    Rehearse,
    ForecastByRate,
    RestockTwice,
    Abandon,
}

impl Action {
    pub const UNLIMITED: [Self; 4] = [Self::Edit, Self::Burst, Self::Fetch, Self::Reshape];
    pub const LIMITED: [Self; 7] =
        [Self::Sell, Self::Defer, Self::Refund, Self::Refund, Self::StockUp, Self::HandBack, Self::Restock];
}

/// How a run follows what other devices do. Each leaves the device other reasons to sync.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Habit {
    /// It reads the view that is shown, at every turn.
    Reads,
    /// It reads the latest view at every turn, and waits for the save point.
    Asks,
    /// It reads the view that is shown only after a sync and beside an unsaved group, so most cuts lie unsynced for a while.
    Glances,
}

/// One run of the app: all that a crash takes with it.
pub(crate) struct Run {
    pub replica: Replica<DeviceStorage>,
    unsaved: VecDeque<(GroupNumber, Dot)>,
    /// With the needs to sell, or with none if the units are only to be held.
    baskets: BTreeMap<BasketId, Option<(Vec<Need>, Call)>>,
    requests: BTreeMap<RequestId, Request>,
    /// How many writes the disk had had when the view was last checked.
    checked_writes: Option<u64>,
    /// The same for the view that is shown, with the last sync.
    checked_shown: Option<(u64, SavePoint)>,
    pub habit: Habit,
    /// What it has read of the latest view, and will tell once each point is reached.
    answers: VecDeque<(SavePoint, Past)>,
    /// How many changes to stock it has asked for. Every other one has an idempotency key.
    stock_changes: u64,
    /// How many requests have gone unanswered, or been answered with an error other than a refusal of their change.
    pub failed_requests: u64,
    /// The basket of a customer who will not walk away, and its answer once it has one.
    pub insistent: Option<(BasketId, Option<Result<(), Refusal>>)>,
    /// The items for which this run has made a forecast that surely still stands.
    pub forecasts: BTreeSet<String>,
    /// How the last read of rows that the oracle does not know has ended.
    pub unchecked_answer: Option<Result<(), Error>>,
    has_failed_to_settle: bool,
    /// Whether its first sync has ended, which an open waits for.
    is_open: bool,
}

enum Request {
    /// The answer must be no older than `since`.
    Fetch { bucket: Bucket, since: Past },
    /// Of rows that the oracle does not know.
    Unchecked,
    /// A change by so many units to the item with this index.
    Restock { index: usize, units: i64, keyed: Option<(String, StockChange)>, may_be_refused: bool },
    /// Such a change again, under its idempotency key.
    Repeat { may_be_refused: bool },
}

/// The app during one turn, with all that it can reach.
pub(crate) struct App<'a> {
    pub now: Moment,
    pub run: &'a mut Run,
    pub memory: &'a mut Memory,
    pub oracle: &'a mut Oracle,
    pub dice: &'a mut Dice,
    pub coverage: &'a mut Coverage,
}

impl Run {
    pub fn new(replica: Replica<DeviceStorage>) -> Self {
        let (unsaved, baskets, requests, checked_writes, failed_requests) = Default::default();
        Self {
            habit: [Habit::Reads, Habit::Asks, Habit::Glances][usize::from(replica.writer().0[0]) % 3],
            checked_shown: None,
            answers: VecDeque::new(),
            replica,
            unsaved,
            baskets,
            requests,
            checked_writes,
            stock_changes: 0,
            failed_requests,
            insistent: None,
            forecasts: BTreeSet::new(),
            unchecked_answer: None,
            has_failed_to_settle: false,
            is_open: false,
        }
    }

    /// Whether all that it has committed has been confirmed as saved.
    pub fn has_saved_all(&self) -> bool {
        self.replica.saved_through() == self.replica.committed_through()
    }

    pub fn is_waiting(&self) -> bool {
        !self.baskets.is_empty() || !self.requests.is_empty() || self.replica.is_ending_shift()
    }
}

impl App<'_> {
    /// Checks what the disk has kept. A device that watches nothing picks some shapes.
    pub fn on_opened(&mut self, first_shapes: usize) -> Verdict {
        self.check_view()?;
        let count = if self.run.replica.shapes().is_empty() { first_shapes } else { 0 };
        (0..count).try_for_each(|_| self.reshape())
    }

    pub fn act(&mut self, action: Action) -> Verdict {
        tracing::info!(?action);
        match action {
            Action::Edit => self.edit(),
            Action::Burst => (0..self.dice.scale(2..=12)).try_for_each(|_| self.edit()),
            Action::Fetch => self.fetch(),
            Action::Reshape => self.reshape(),
            Action::Sell => self.sell(),
            Action::Defer => self.defer(),
            Action::Refund => self.refund(),
            Action::StockUp => self.stock_up(),
            Action::HandBack => self.hand_back(),
            Action::Restock => self.restock(),
            Action::Fill => self.fill(),
            Action::Create => self.create(),
            Action::Rehearse => self.rehearse(),
            Action::ForecastByRate => self.forecast_by_rate(),
            Action::RestockTwice => self.restock_twice(),
            Action::Abandon => self.abandon(),
        }?;
        self.check_view()
    }

    pub fn on_signal(&mut self, signal: Signal) -> Verdict {
        match signal {
            Signal::Saved(through) => {
                self.run.is_open = true;
                self.take_for_saved(through);
                Ok(())
            }
            Signal::Decided(basket) => self.on_decided(basket),
            Signal::Answered(request) => self.on_answered(request),
            _ => Ok(()),
        }
    }

    /// From now on, the oracle holds the device to these groups.
    fn take_for_saved(&mut self, through: GroupNumber) {
        let count = self.run.unsaved.partition_point(|(number, _)| *number <= through);
        for (_, dot) in self.run.unsaved.drain(..count) {
            self.memory.saved.push(dot);
            self.oracle.sales.on_saved(dot);
        }
    }

    pub fn check_view(&mut self) -> Verdict {
        self.check_latest_view()?;
        if !self.run.is_open {
            return Ok(());
        }
        let synced = self.run.replica.synced_through();
        for (_, told) in self.run.answers.iter().filter(|(point, _)| *point <= synced) {
            self.memory.known.shown.join(told);
        }
        self.run.answers.retain(|(point, _)| *point > synced);
        self.check_shown_view()
    }

    /// Readers get one state, with the saved groups and all that was ever shown or told. To show a group is to say that it
    /// is saved: it must then outlast a power cut, and its units must not be sold again.
    fn check_shown_view(&mut self) -> Verdict {
        let writes = if self.run.habit == Habit::Glances && self.run.unsaved.is_empty() {
            0
        } else {
            self.memory.writes()
        };
        let state = Some((writes, self.run.replica.synced_through()));
        if std::mem::replace(&mut self.run.checked_shown, state) == state {
            return Ok(());
        }
        let readings = self.read(&self.run.replica.view())?;
        let shown = readings.iter().flat_map(|it| &it.rows).flat_map(|(_, row)| row.dots());
        let shown = BTreeSet::from_iter(shown.map(|version| version.unsalted()));
        if let Some(&(number, _)) = self.run.unsaved.iter().rfind(|(_, dot)| shown.contains(dot)) {
            self.take_for_saved(number);
        }
        self.coverage.add("views checked beside an unsaved group", u64::from(!self.run.unsaved.is_empty()));
        let from_servers = self.others_in(&readings)?;
        let (known, history) = (&mut self.memory.known, &self.oracle.history);
        known.shown.join(&from_servers);
        let mut due = known.shown.clone();
        self.memory.saved.last().into_iter().for_each(|dot| due.join(history.past_of(*dot)));
        self.coverage.add(
            "views checked beside an unsynced cut",
            u64::from(self.run.replica.is_view_behind() && self.run.unsaved.is_empty()),
        );
        self.oracle.check_state(&readings, due, &self.run.replica.identity().name).map(drop)
    }

    /// The other devices' groups that some readings show, with their causes.
    fn others_in(&self, readings: &[Reading]) -> Verdict<Past> {
        let mut past = Past::default();
        for reading in readings {
            self.oracle.history.learn(reading, &mut past, |writer| !self.memory.writers.contains(&writer))?;
        }
        Ok(past)
    }

    /// Checks what a transaction sees, if it can have changed. All of that has happened before the next group.
    fn check_latest_view(&mut self) -> Verdict {
        let writes = Some(self.memory.writes());
        if std::mem::replace(&mut self.run.checked_writes, writes) == writes {
            return Ok(());
        }
        let readings = self.read_view()?;
        self.coverage.add("views checked", u64::from(!readings.is_empty()));
        self.oracle.learn(&readings, &self.memory.writers, &mut self.memory.known)?;
        self.memory.keep();
        if self.run.habit == Habit::Asks {
            let told = self.others_in(&readings)?;
            self.run.answers.push_back((self.run.replica.save_point(), told));
        }
        self.require_view(&readings, &self.memory.known.all)
    }

    /// Requires the view to be the merge of exactly these groups.
    pub fn check_view_against(&self, past: &Past) -> Verdict {
        self.require_view(&self.read_view()?, past)
    }

    /// Requires the view to have just the rows that the servers have.
    pub fn check_view_is_of(&self, scopes: &BTreeMap<Scope, Rows>) -> Verdict {
        self.read_view()?.iter().try_for_each(|Reading { bucket, rows, .. }| {
            let is_same = with_prefix(&scopes[&bucket.scope], &bucket.prefix())
                .eq(rows.iter().map(|(key, row)| (key, row)));
            let name = &self.run.replica.identity().name;
            Rule::Convergence.require(is_same, || format!("{name} and the servers differ in {bucket}"))
        })
    }

    /// The same for rows outside the buckets, wherever the view holds them.
    pub fn check_prefix_is_of(&self, prefix: &str, scopes: &BTreeMap<Scope, Rows>) -> Verdict {
        let (view, name) = (self.run.replica.view(), &self.run.replica.identity().name);
        scopes.iter().filter(|(scope, _)| view.holds(**scope, prefix)).try_for_each(|(&scope, rows)| {
            let is_same = view.scan(scope, prefix).is_ok_and(|entries| {
                with_prefix(rows, prefix).eq(entries.iter().map(|entry| (&entry.key, &entry.row)))
            });
            Rule::Convergence
                .require(is_same, || format!("{name} and the servers differ in {scope}:{prefix}"))
        })
    }

    pub fn watch(&mut self, shape: Shape) -> Verdict {
        // Some shapes ask for their changes promptly, and some at leisure.
        let interval = Duration::from_millis(if shape.prefix.len().is_multiple_of(2) { 0 } else { 200 });
        let outcome = self.run.replica.watch(shape, interval);
        self.tolerate(outcome).map(drop)
    }

    fn require_view(&self, readings: &[Reading], past: &Past) -> Verdict {
        self.oracle.check_readings(readings, past, &self.run.replica.identity().name)
    }

    fn read_view(&self) -> Verdict<Vec<Reading>> {
        self.read(&self.run.replica.latest_view())
    }

    fn read(&self, view: &View<'_>) -> Verdict<Vec<Reading>> {
        let read = |bucket: Bucket| {
            let entries = view.scan(bucket.scope, &bucket.prefix());
            let entries =
                entries.map_err(|error| Rule::Soundness.broken(format!("a read failed: {error}")))?;
            let rows = entries.into_iter().map(|entry| (entry.key, entry.row)).collect();
            Ok(Reading { bucket, rows, stopped_at: None })
        };
        self.buckets()
            .into_iter()
            .filter(|bucket| view.holds(bucket.scope, &bucket.prefix()))
            .map(read)
            .collect()
    }

    fn buckets(&self) -> Vec<Bucket> {
        self.run.replica.topology().scopes.keys().flat_map(|&scope| Bucket::all_in(scope)).collect()
    }

    fn on_answered(&mut self, id: RequestId) -> Verdict {
        let (Some(request), Some(reply)) = (self.run.requests.remove(&id), self.run.replica.take_reply(id))
        else {
            return Err(Rule::Soundness.broken("a request was answered twice"));
        };
        if let Err(error) = &reply {
            self.judge_failure(&request, error)?;
        }
        match (request, reply) {
            (Request::Fetch { bucket, since }, Ok(Reply::Page(page))) => self.on_fetched(bucket, since, page),
            (Request::Unchecked, reply) => {
                self.run.unchecked_answer = Some(reply.map(drop));
                Ok(())
            }
            (Request::Restock { index, units, keyed, .. }, reply) => {
                if matches!(reply, Ok(_) | Err(Error::Stock(_) | Error::Offline)) {
                    self.coverage.note(if reply.is_ok() {
                        "stock: changed"
                    } else {
                        "stock: change refused"
                    });
                    self.oracle.sales.stock[index].on_change_answered(units, reply.is_ok());
                }
                match (keyed, reply) {
                    (Some((key, change)), Ok(_) | Err(Error::TimedOut)) => {
                        self.repeat_change(index, key, change)
                    }
                    _ => Ok(()),
                }
            }
            _ => Ok(()),
        }
    }

    /// A request may fail for lack of an answer, or of a permission. Only a withdrawal can be refused for what it asks.
    fn judge_failure(&mut self, request: &Request, error: &Error) -> Verdict {
        let is_true = match (request, error) {
            (
                Request::Restock { may_be_refused, .. } | Request::Repeat { may_be_refused },
                Error::Stock(StockError::Change { .. }),
            ) if *may_be_refused => return Ok(()),
            (_, Error::Stock(StockError::NotYet(_))) => self.oracle.has_lost_region,
            (_, Error::Offline | Error::TimedOut | Error::Read(ReadError::Unavailable(_))) => true,
            (_, Error::Barred(_) | Error::Read(ReadError::Forbidden(_))) => self.has_own_role(),
            _ => false,
        };
        self.run.failed_requests += 1;
        Rule::TrueRefusal.require(is_true, || format!("a request failed with {error:?}"))
    }

    /// Whether its role is one that an operator has defined, which may limit what it does.
    fn has_own_role(&self) -> bool {
        !matches!(self.run.replica.identity().role, Role::Member | Role::Operator)
    }

    /// Tells the oracle of a group that has just been committed.
    fn record<T>(&mut self, committed: &Committed<T>, effects: Vec<Effect>) -> Verdict<Dot> {
        let dot = committed.dot.expect("every group has a tracer");
        tracing::info!(%dot, "committed");
        self.coverage.note("groups committed");
        self.oracle.history.commit(dot, &mut self.memory.known, effects)?;
        self.run.unsaved.push_back((committed.number, dot));
        self.check_view().map(|()| dot)
    }

    /// Only a full disk, too many requests at once, the narrow role or a revocation is a reason for a call to fail.
    pub fn tolerate<T>(&mut self, outcome: Result<T, Error>) -> Verdict<Option<T>> {
        match outcome {
            Ok(value) => Ok(Some(value)),
            Err(Error::Storage(StorageError::Full)) if self.memory.disk.borrow().is_full => {
                self.coverage.note("device: a call failed on a full disk");
                Ok(None)
            }
            // Only a full disk fails a sync here.
            Err(error) if self.run.replica.check_saving().as_ref() == Err(&error) => {
                self.coverage.note("device: a call failed on a full disk");
                Ok(None)
            }
            Err(Error::Forbidden(_)) if !self.run.replica.permit().permissions.refund => {
                self.coverage.note("access: the library refused a call");
                Ok(None)
            }
            Err(Error::Barred(_)) if self.run.replica.bar().is_some() => {
                self.coverage.note("access: a barred device refused a call");
                Ok(None)
            }
            Err(Error::Busy) if self.run.is_waiting() => Ok(None),
            Err(error) => Err(Rule::NeverRefused.broken(error.to_string())),
        }
    }
}
