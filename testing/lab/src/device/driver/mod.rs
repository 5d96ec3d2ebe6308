//! The task that owns one device: its loop, its orders, and what it sends.

mod admission;
mod dialect;
mod hear;
mod life;
mod refunds;
mod stock;

use std::collections::{BTreeMap, HashMap};
use std::iter::Peekable;
use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use serde_json::value::RawValue;
use serde_json::{Value, json};
use tokio::sync::{mpsc, oneshot};

use self::admission::Admission;
use self::dialect::Dialect;
use super::Order;
use super::queue::Showing;
use super::receipts::Receipts;
use super::terminal::Terminal;
use super::trade::Trader;
use crate::clock::wake_at;
use crate::host::{Count, Venue};
use crate::machine::{Supervisor, usage};
use crate::timings::{Action, Answer, DeviceTimings, Holdings, TicketUse};
use crate::workload::{Cause, Harm};
use crate::world::{ActionId, Device, DeviceIndex, ItemIndex, Job, Kind, Line, Node, Schedule};

const READ_BACK_ONE_IN: u32 = 5;

pub(super) struct Driver {
    venue: Arc<Venue>,
    index: DeviceIndex,
    supervisor: Supervisor,
    admission: Admission,
    dialect: Dialect,
    run: Option<Run>,
    last_request: u64,
    awaiting_idle: Option<oneshot::Sender<Result<()>>>,
    schedule: Option<Peekable<Schedule>>,
    trader: Trader,
    /// The number of the action that waits for each group, and whether that group confirms it.
    receipts: Receipts<(u32, bool)>,
    /// What it said it held, for each fault that is about to cut it off.
    braced: BTreeMap<Cause, Holdings>,
    /// While it is cut off, how many units of each item the tally has as stranded with it.
    stranded: Option<BTreeMap<ItemIndex, u64>>,
    /// The requests for units that are unanswered or pending, by their numbers, with the sale that each is about.
    undecided: BTreeMap<u32, ActionId>,
    /// Whether the report needs to know when it showed each sale and scan.
    are_sightings_kept: bool,
    /// When its disk was copied for each rollback, on the record's clock.
    copied_us: BTreeMap<Cause, i64>,
    timings: DeviceTimings,
}

/// One run of the process.
struct Run {
    terminal: Terminal,
    is_ready: bool,
    is_connected: bool,
    /// The requests with no answer yet, and whether each is in the record.
    open: HashMap<u64, (Purpose, bool)>,
}

/// What to do with a request's answer.
enum Purpose {
    /// An action, with the sale that it is about.
    Action {
        number: u32,
        sale: ActionId,
        /// The lines that it names, if it is a refund that is tried again.
        lines: Vec<String>,
    },
    /// Reading an order that could not be refunded whole.
    LinesToRefund {
        number: u32,
        sale: ActionId,
    },
    /// One of the requests that the app makes whenever it starts.
    StartUp,
    /// Finding out which fields its build knows.
    Dialect,
    /// A request whose answer changes nothing.
    Unheeded,
    /// Finding out what became of the action with this number.
    LookUp {
        number: u32,
    },
    Call(oneshot::Sender<Result<Box<RawValue>>>),
    Brace(Cause),
}

impl Driver {
    pub fn new(venue: Arc<Venue>, index: DeviceIndex) -> Result<Self> {
        Ok(Self {
            supervisor: Supervisor::new(venue.process(Node::Device(index))?),
            trader: Trader::new(&venue.world, index),
            are_sightings_kept: venue.world.fleet[index].job == Job::Gate { is_timed: true }
                || venue.may_be_struck(index),
            venue,
            index,
            admission: Admission::default(),
            dialect: Dialect::default(),
            run: None,
            last_request: 0,
            awaiting_idle: None,
            schedule: None,
            receipts: Receipts::default(),
            braced: BTreeMap::new(),
            stranded: None,
            undecided: BTreeMap::new(),
            copied_us: BTreeMap::new(),
            timings: DeviceTimings::new(index),
        })
    }

    /// Drives the device until there are no more orders, and then kills it.
    pub async fn run(mut self, mut orders: mpsc::Receiver<Order>) -> Result<DeviceTimings> {
        loop {
            let next_turn = self.schedule.as_mut().and_then(Peekable::peek);
            let turn_due = next_turn.map(|&(at_s, _)| self.venue.clock.instant(at_s));
            tokio::select! {
                order = orders.recv() => match order {
                    Some(order) => self.obey(order).await?,
                    None => break,
                },
                line = next_line(&mut self.run) => match line {
                    Some(line) => self.hear(line)?,
                    None => self.mourn().await,
                },
                () = wake_at(turn_due) => self.take_turn(),
                () = wake_at(self.supervisor.start_due()) => self.start().await?,
            }
        }
        self.supervisor.process.kill().await;
        self.end_run();
        Ok(DeviceTimings { turned_away: self.trader.turned_away, ..self.timings })
    }

    fn device(&self) -> &Device {
        &self.venue.world.fleet[self.index]
    }

    async fn obey(&mut self, order: Order) -> Result<()> {
        match order {
            Order::Call { request, is_recorded, reply } => {
                self.send(request, Purpose::Call(reply), is_recorded)
            }
            Order::AwaitIdle(reply) => {
                self.awaiting_idle = Some(reply);
                self.announce_if_idle();
            }
            Order::SellBacklog(baskets) => {
                for basket in baskets {
                    let wanted = basket.into_iter().map(Line::Item).collect();
                    self.act(Action { wanted, ..Action::new(Kind::Backlog, f64::NEG_INFINITY) });
                }
            }
            Order::BeginTraffic => {
                self.schedule = Some(Schedule::new(&self.venue.world, self.index).peekable());
                self.timings.add_usage(&self.supervisor.process, -1.0);
            }
            Order::EndTraffic => {
                self.timings.add_usage(&self.supervisor.process, 1.0);
                if let Some(id) = self.supervisor.process.id() {
                    let reading = tokio::task::spawn_blocking(move || usage::proportional_bytes(id));
                    self.timings.proportional_bytes = reading.await?;
                }
            }
            Order::Brace(cause) => self.send(json!({"op": "holdings"}), Purpose::Brace(cause), false),
            Order::Suffer(blow) => self.suffer(blow).await?,
        }
        Ok(())
    }

    fn take_turn(&mut self) {
        let Some((at_s, kind)) = self.schedule.as_mut().and_then(Iterator::next) else { return };
        // One that is down with no fault to blame keeps its turns, and they count as never answered.
        let is_under_fault = self.timings.spells.iter().any(|spell| spell.until_s == f64::INFINITY);
        let is_running = self.run.as_ref().is_some_and(|run| run.is_ready);
        if !self.supervisor.is_under(|harm| harm == Harm::Pause) && (is_running || !is_under_fault) {
            self.tend_shelf(at_s);
            self.act(Action::new(kind, at_s));
            // The customer goes first.
            self.restock(at_s);
        }
    }

    fn act(&mut self, mut action: Action) {
        let venue = Arc::clone(&self.venue);
        let id = ActionId { device: self.index, number: self.timings.actions.len() as u32 };
        let showing = (action.kind == Kind::Scan)
            .then(|| self.trader.next_code(&venue.world, &venue.queues, venue.clock.now_s()))
            .flatten();
        let request = match &showing {
            Some(showing) => Some((showing.request(id), showing.ticket.sale)),
            None => self.trader.act(&venue.world, &venue.noticeable, id, &mut action),
        };
        let Some((request, sale)) = request else {
            self.timings.idle_turns += 1;
            return;
        };
        self.send(request, Purpose::Action { number: id.number, sale, lines: Vec::new() }, true);
        if !action.wanted.is_empty() {
            self.undecided.insert(id.number, sale);
        }
        self.note_ticket_use(id.number, action.kind, sale, showing);
        action.issued_s = venue.clock.now_s();
        venue.progress.add(Count::Issued, 1);
        self.timings.actions.push(action);
    }

    fn note_ticket_use(&mut self, number: u32, kind: Kind, sale: ActionId, showing: Option<Showing>) {
        let is_needed = self.venue.world.workload.faults.iter().any(|fault| fault.harm == Harm::Uplink);
        let is_forged = showing.as_ref().is_some_and(|showing| showing.is_forged);
        if is_needed && matches!(kind, Kind::Scan | Kind::Refund | Kind::Upgrade) && !is_forged {
            let code_place = showing.as_ref().map(|showing| showing.ticket.place);
            let is_exit = showing.is_some_and(|showing| showing.is_exit);
            self.timings.ticket_uses.insert(number, TicketUse { sale, code_place, is_exit, places: None });
        }
    }

    /// Reads what an action has just changed, so that the record shows whether the device sees its own edits.
    /// Only a sample of what is watched is read, which asks nothing of a server.
    fn read_back(&mut self, number: u32, sale: ActionId) {
        let action = &self.timings.actions[number as usize];
        let is_saved = matches!(action.answer, Answer::Confirmed | Answer::Pending);
        let op = match action.kind {
            Kind::Scan => "ticket",
            Kind::Sale | Kind::Refund | Kind::Upgrade | Kind::Note if action.other_site.is_none() => "order",
            _ => return,
        };
        if is_saved && self.device().is_watch_recorded && number.is_multiple_of(READ_BACK_ONE_IN) {
            self.send(json!({"op": op, "sale": self.venue.world.sale_name(sale)}), Purpose::Unheeded, true);
        }
    }

    /// Sends a request. If the process is not there to take it, it is dropped and never answered.
    fn send(&mut self, mut request: Value, purpose: Purpose, is_recorded: bool) {
        let Some(run) = self.run.as_mut().filter(|run| run.is_ready && !run.terminal.is_backed_up()) else {
            return;
        };
        self.last_request += 1;
        self.dialect.translate(&mut request);
        request["id"] = self.last_request.into();
        let mut line = serde_json::to_vec(&request).expect("a JSON value can be written");
        line.push(b'\n');
        let line = Bytes::from(line);
        if is_recorded {
            self.venue.recorder.sent(self.index, line.clone());
        }
        run.terminal.send(&line);
        run.open.insert(self.last_request, (purpose, is_recorded));
    }
}

async fn next_line(run: &mut Option<Run>) -> Option<Bytes> {
    match run {
        Some(run) => run.terminal.next_line().await,
        None => std::future::pending().await,
    }
}
