//! Reduces a record to a [`History`] in one pass.
//!
//! Rules that need only one line of the record, such as the agreement of a sale's four parts, are applied
//! here, so that the line need not be kept.

mod admissions;
mod books;
mod codes;
mod counters;
mod days;
mod edits;
mod parts;
mod read_backs;
mod reads;

use std::hash::{BuildHasher, Hash};
use std::mem::discriminant;
use std::path::PathBuf;

use foldhash::HashMap;
use foldhash::quality::FixedState;

use self::parts::Places;
use self::reads::{ViewKey, Watch};
use crate::Rule;
use crate::findings::{Findings, Subject, because};
use crate::history::{Fact, Fate, Group, History, Name, Outcome, Reading, SaleId};
use crate::record::reader::{self, Entry, Error, Exchange, Moment, Traffic};
use crate::record::traffic::{Answer, Request, RequestId};
use crate::record::{DeviceNumber, FaultKind, Remark, Target};

pub fn load(files: &[PathBuf]) -> Result<(History, Findings), Error> {
    let mut loader = Loader::default();
    reader::read(files, |entry| match entry {
        Entry::Remark(moment, remark) => loader.remark(*moment, remark),
        Entry::Traffic(device, moment, traffic) => loader.traffic(*device, *moment, traffic),
    })?;
    Ok(loader.finish())
}

#[derive(Default)]
struct Loader {
    history: History,
    findings: Findings,
    /// The highest sequence number of each writer that has a receipt.
    receipts: HashMap<Name, u64>,
    /// The same, for each run of a device in which a receipt was told.
    receipts_by_run: HashMap<(DeviceNumber, u32, Name), u64>,
    /// The watches of each device's current run.
    watches: HashMap<DeviceNumber, HashMap<RequestId, Watch>>,
    views: HashMap<ViewKey, usize>,
    /// A hash of what goes with a fact (a customer, a text, a verdict), and where that was first said.
    details: HashMap<Fact, (u64, Moment)>,
    places: Places,
    /// Lines that belong to no run, request or watch.
    strays: Vec<Moment>,
}

/// The process that a line of traffic is from, and when it was recorded.
#[derive(Clone, Copy)]
struct Origin {
    device: DeviceNumber,
    run: u32,
    epoch: u32,
    home: Name,
    moment: Moment,
}

impl Origin {
    fn reading<T>(self, told: Moment, content: T) -> Reading<T> {
        Reading { device: self.device, asked_us: self.moment.at_us, told, content }
    }
}

impl Loader {
    fn remark(&mut self, moment: Moment, remark: &Remark) {
        let history = &mut self.history;
        match *remark {
            Remark::Header { clock, .. } => {
                history.uncertainty_us.insert(moment.file, clock.uncertainty_us);
            }
            Remark::Catalog { ref scope, ref items } => {
                for (item, stock) in items {
                    *history.catalog.entry(history.names.item(scope, item)).or_default() += stock;
                }
            }
            Remark::PastSales { ref scope, ref items } => {
                for (item, units) in items {
                    let item = history.names.item(scope, item);
                    history.past_sales.entry(item).or_insert((moment, Vec::new())).1.extend(units);
                }
            }
            Remark::Preloaded { ref sale, ref lines } => self.preloaded(moment, sale, lines),
            Remark::Fault { target: Target::Device(device), kind } => {
                history.devices.entry(device).or_default().suffer(moment.at_us, kind);
            }
            Remark::Healed { target: Target::Device(device), kind } => {
                let faults = &mut history.devices.entry(device).or_default().faults;
                end_one(faults, |fault| discriminant(fault) == discriminant(&kind));
            }
            Remark::Fault { target: Target::Server(server), kind } => {
                let loses_disk = |kind| matches!(kind, FaultKind::Wipe | FaultKind::Rollback { .. });
                let mut others = history.server_faults.iter().filter(|(other, _)| *other != server);
                history.two_disks_lost |= loses_disk(kind) && others.any(|&(_, kind)| loses_disk(kind));
                history.server_faults.push((server, kind));
            }
            Remark::Healed { target: Target::Server(server), kind } => {
                let faults = &mut history.server_faults;
                end_one(faults, |(hit, fault)| *hit == server && discriminant(fault) == discriminant(&kind));
            }
            Remark::Quiet => history.quiet = history.quiet.max(Some(moment)),
            Remark::Restless(ref what) => history.unrest.push(what.clone()),
            Remark::Mended(ref scope) => history.mended.push((moment, scope.clone())),
        }
    }

    fn traffic(&mut self, device: DeviceNumber, moment: Moment, traffic: &Traffic) {
        let History { devices, names, .. } = &mut self.history;
        let state = devices.entry(device).or_default();
        if let Traffic::Ready(ready) = traffic {
            state.start(
                moment,
                names.intern(&ready.name),
                names.intern(&ready.home),
                names.intern(&ready.holder),
            );
            self.watches.remove(&device);
        }
        let Some(run) = state.runs.last() else { return self.strays.push(moment) };
        let origin =
            Origin { device, run: state.runs.len() as u32 - 1, epoch: run.epoch, home: run.home, moment };
        match traffic {
            Traffic::Ready(_) => {}
            Traffic::Connection(server) => state.server = *server,
            Traffic::Received(group) => {
                let Some(group) = self.group(group) else { return self.strays.push(moment) };
                let in_run = self.receipts_by_run.entry((device, origin.run, group.writer)).or_default();
                for highest in [self.receipts.entry(group.writer).or_default(), in_run] {
                    *highest = group.sequence.max(*highest);
                }
            }
            Traffic::Settled(written) => self.settled(origin, written),
            Traffic::Watching(id, kind, selection) => self.watching(origin, id, *kind, selection),
            Traffic::Shown(tickets) => self.shown(origin, tickets),
            Traffic::Exchange(exchange) => self.exchange(origin, exchange),
            Traffic::StrayAnswer => self.strays.push(moment),
        }
    }

    fn exchange(&mut self, origin: Origin, Exchange { id, request, reply }: &Exchange) {
        match (request, reply) {
            (
                request @ (Request::Sell(_)
                | Request::Refund { .. }
                | Request::Upgrade { .. }
                | Request::Scan { .. }
                | Request::Note { .. }),
                reply,
            ) => self.edit(origin, request, reply.as_ref()),
            (
                Request::WatchGate(_) | Request::WatchOrders(_) | Request::WatchAudit(_),
                Some((told, Ok(_))),
            ) => {
                self.watch_granted(origin, id, *told);
            }
            (Request::Commit { edits }, reply) => {
                self.commit(origin, edits, reply.as_ref().map(|(_, reply)| reply))
            }
            (Request::Fetch(read), Some((told, Ok(Answer::Rows(rows))))) => {
                self.counts(origin, read, *told, rows)
            }
            (Request::Order { .. } | Request::Ticket { .. }, Some((told, reply))) => {
                self.read_back(origin, request, *told, reply)
            }
            (Request::Takings { day, site }, Some((told, Ok(Answer::Takings(sums))))) => {
                self.takings(origin, day, site.as_deref(), *told, sums)
            }
            (Request::Unwatch, _) => self.unwatched(origin),
            (Request::Sync, Some((_, Ok(_)))) => {
                let device = self.history.devices.entry(origin.device).or_default();
                device.synced_us = device.synced_us.max(Some(origin.moment.at_us));
            }
            (_, Some((_, Ok(Answer::Done)))) => {}
            (request, Some((told, Ok(answer)))) => self.read(origin, request, *told, answer),
            _ => {}
        }
    }

    fn sale(&mut self, name: &str) -> SaleId {
        self.history.sales.intern(name, &mut self.history.names)
    }

    fn name(&mut self, text: &str) -> Name {
        self.history.names.intern(text)
    }

    /// Checks that all who were told or shown `fact` were given the same `detail` with it.
    fn agree(&mut self, fact: Fact, detail: impl Hash + std::fmt::Debug, moment: Moment) {
        let hash = FixedState::default().hash_one(&detail);
        let (first_hash, first) = *self.details.entry(fact).or_insert((hash, moment));
        if first != moment {
            self.findings.require(Rule::Unaltered, hash == first_hash, Subject::Sale(fact.sale), || {
                let citations =
                    [(moment, format!("it has {detail:?}")), (first, "it has something else".to_owned())];
                because(format!("there are two versions of {}", self.history.describe(fact)), citations)
            });
        }
    }

    fn finish(mut self) -> (History, Findings) {
        self.resolve_gate_lines();
        self.split_into_parts();
        self.resolve_days();
        let Self { mut history, mut findings, receipts, receipts_by_run, strays, .. } = self;
        for device in history.devices.values_mut() {
            device.trace_lineage(&mut history.acts);
        }
        let has_receipt = |group: Group| receipts.get(&group.writer) >= Some(&group.sequence);
        for act in &mut history.acts {
            let Outcome::Saved(saved) = &mut act.outcome else { continue };
            let in_own_run = receipts_by_run.get(&(act.device, act.run, saved.group.writer));
            saved.outlived_its_run = saved.fate == Fate::Kept && in_own_run < Some(&saved.group.sequence);
            if has_receipt(saved.group) {
                saved.fate = Fate::Received;
            }
        }
        for addition in history.additions.values_mut().flatten() {
            addition.has_receipt = addition.group.is_some_and(has_receipt);
        }
        let strays = strays.iter().map(|stray| format!("line {} of file {}", stray.line, stray.file + 1));
        findings.gap_if_any("lines that belong to no recorded start, request or watch", strays);
        (history, findings)
    }
}

/// Faults of one kind may overlap, and each is healed by itself.
fn end_one<T>(faults: &mut Vec<T>, matches: impl FnMut(&T) -> bool) {
    if let Some(index) = faults.iter().position(matches) {
        faults.remove(index);
    }
}
