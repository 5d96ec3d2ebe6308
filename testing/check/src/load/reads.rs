//! Turns events of watches, and answers to reads, into looks.

use super::{Loader, Origin, books};
use crate::Rule;
use crate::findings::{Findings, Subject, because};
use crate::history::{
    Change, Digest, Extent, Fact, History, LaterPayment, Look, Name, Part, Place, SaleId, Shape, SiteDay,
    SoldLine, Source, Stock, View,
};
use crate::record::DeviceNumber;
use crate::record::reader::{Moment, WatchKind};
use crate::record::traffic::{
    Answer, BookLine, Gate, Order, Parts, Request, RequestId, RowRead, Selection, Tickets,
};

#[derive(Clone, PartialEq, Eq, Hash)]
pub struct ViewKey {
    device: DeviceNumber,
    epoch: u32,
    shape: Shape,
    source: Source,
}

pub struct Watch {
    view: usize,
    asked_us: i64,
    granted: Option<Moment>,
    /// Whether the state that it began with is in its view yet.
    begun: bool,
}

/// The facts of a look, as they are gathered.
#[derive(Default)]
struct Gathered {
    facts: Vec<Fact>,
    flagged: Vec<Fact>,
}

impl Loader {
    pub(super) fn watching(
        &mut self,
        origin: Origin,
        id: &RequestId,
        kind: WatchKind,
        selection: &Selection,
    ) {
        let shape = if selection.initial && selection.events {
            self.shape(origin, kind, selection)
        } else {
            Shape::Glimpse
        };
        let others = self.watches.get(&origin.device).into_iter().flat_map(|watches| watches.values());
        let ordinal = others.filter(|other| self.history.views[other.view].shape == shape).count() as u32;
        let view = self.view(origin, shape, Source::Watch { ordinal });
        let watch = Watch { view, asked_us: origin.moment.at_us, granted: None, begun: false };
        self.watches.entry(origin.device).or_default().insert(id.clone(), watch);
    }

    pub(super) fn watch_granted(&mut self, origin: Origin, id: &RequestId, told: Moment) {
        let Some(watch) = self.watches.get_mut(&origin.device).and_then(|watches| watches.get_mut(id)) else {
            return;
        };
        watch.granted = Some(told);
        self.history.views[watch.view].granted_in_run = Some(origin.run);
        // The initial event comes before the answer, so without one there was nothing to show.
        if !watch.begun {
            self.shown(
                Origin { moment: told, ..origin },
                &Tickets { watch: id.clone(), ..Tickets::default() },
            );
        }
    }

    /// An `unwatch` may name a prefix, which could be behind any of the device's watches.
    pub(super) fn unwatched(&mut self, origin: Origin) {
        for watch in self.watches.get(&origin.device).into_iter().flat_map(|watches| watches.values()) {
            self.history.views[watch.view].dropped = true;
        }
    }

    pub(super) fn shown(&mut self, origin: Origin, tickets: &Tickets) {
        let Some(watch) =
            self.watches.get_mut(&origin.device).and_then(|watches| watches.get_mut(&tickets.watch))
        else {
            return self.strays.push(origin.moment);
        };
        let extent = match (std::mem::replace(&mut watch.begun, true), tickets.initial) {
            (false, _) | (_, true) => Extent::Complete,
            _ if tickets.sales.is_empty() => Extent::News,
            _ => Extent::WholeSales,
        };
        let (view, asked) = (watch.view, Moment { at_us: watch.asked_us, ..origin.moment });
        self.look(Origin { moment: asked, ..origin }, view, origin.moment, extent, tickets);
    }

    pub(super) fn read(&mut self, origin: Origin, request: &Request, told: Moment, answer: &Answer) {
        match (request, answer) {
            (request, Answer::Tickets(tickets)) => {
                self.tickets(origin, request, told, tickets);
            }
            (Request::Read(rows), Answer::Digest { digest }) => {
                self.digest(origin, "read", rows, told, digest)
            }
            (Request::Fetch(rows), Answer::Digest { digest }) => {
                self.digest(origin, "fetch", rows, told, digest)
            }
            (Request::Stock(read), Answer::Stock(reports)) => {
                let scope = read.scope.as_deref().map_or(origin.home, |scope| self.name(scope));
                let names = &mut self.history.names;
                let reports = reports
                    .iter()
                    .map(|report| (names.item(&report.scope, &report.item), report.clone()))
                    .collect();
                let stock = Stock {
                    scope: read.item.is_none().then_some(scope),
                    touched_only: read.touched,
                    reports,
                };
                self.history.stocks.push(origin.reading(told, stock));
            }
            (_, Answer::Holdings(holdings)) => {
                let names = &mut self.history.names;
                let rights = holdings
                    .rights
                    .iter()
                    .map(|right| (names.item(&right.scope, &right.item), right.units.clone()));
                self.history.holdings.push(origin.reading(told, rights.collect()));
            }
            _ => {}
        }
    }

    /// Adds a read of sales as the last look of a view, and returns that view.
    pub(super) fn tickets(
        &mut self,
        origin: Origin,
        request: &Request,
        told: Moment,
        tickets: &Tickets,
    ) -> usize {
        let (shape, detached) = match request {
            Request::Audit(of) => (self.shape(origin, WatchKind::Audit, of), of.detached),
            Request::GateList(of) => (self.shape(origin, WatchKind::Gate, of), of.detached),
            _ => (Shape::Glimpse, false),
        };
        let view = self.view(origin, shape, if detached { Source::Detached } else { Source::Local });
        self.look(origin, view, told, Extent::Complete, tickets);
        view
    }

    /// Whether a device held a sale's order when it was asked something.
    pub(super) fn watches_order(&self, asked: Origin, sale: SaleId) -> bool {
        let Place { sold_at, stall, .. } = self.history.sales[sale].place;
        let mut watches = self.watches.get(&asked.device).into_iter().flat_map(|watches| watches.values());
        watches.any(|watch| {
            let view = &self.history.views[watch.view];
            let was_granted = watch.granted.is_some_and(|granted| granted < asked.moment);
            was_granted && !view.dropped && view.shape == Shape::Orders(sold_at, stall)
        })
    }

    fn digest(&mut self, origin: Origin, op: &str, rows: &RowRead, told: Moment, value: &str) {
        let scope = rows.scope.as_deref().unwrap_or(self.history.names.text(origin.home));
        let [keys, prefixes] = [&rows.keys, &rows.prefixes].map(|list| serde_json::Value::from(list.clone()));
        let of = format!("{op} in {scope} of keys {keys} and prefixes {prefixes}");
        let server = self.history.devices[&origin.device].server;
        self.history.digests.push(origin.reading(told, Digest { of, value: value.to_owned(), server }));
    }

    fn shape(&mut self, origin: Origin, kind: WatchKind, selection: &Selection) -> Shape {
        let site = selection.site.as_deref().map_or(origin.home, |site| self.name(site));
        let of = SiteDay { site, day: self.name(&selection.day) };
        match (kind, selection.stall.as_deref().map(|stall| self.name(stall))) {
            (WatchKind::Gate, _) => Shape::Gate(of),
            (WatchKind::Orders, Some(stall)) => Shape::Orders(of, stall),
            (WatchKind::Orders, None) => Shape::Glimpse,
            (WatchKind::Audit, stall) => Shape::Audit { of, stall, id_prefix: selection.id_prefix.clone() },
        }
    }

    fn view(&mut self, Origin { device, epoch, .. }: Origin, shape: Shape, source: Source) -> usize {
        let views = &mut self.history.views;
        *self.views.entry(ViewKey { device, epoch, shape, source }).or_insert_with_key(|key| {
            views.push(View {
                device,
                shape: key.shape.clone(),
                source,
                looks: Vec::new(),
                granted_in_run: None,
                dropped: false,
            });
            views.len() - 1
        })
    }

    fn look(&mut self, asked: Origin, view: usize, told: Moment, extent: Extent, tickets: &Tickets) {
        let mut gathered = Gathered::default();
        self.gather_news(tickets, &mut gathered);
        let mut findings = Findings::default();
        let mut judge = books::Judge { findings: &mut findings, device: asked.device, told };
        for parts in &tickets.sales {
            judge.parts(self.sale(&parts.sale), parts);
            self.count_credits(parts, told);
        }
        let orders =
            tickets.sales.iter().filter_map(|parts| parts.order.as_ref()).chain(tickets.order.as_deref());
        for order in orders.filter(|order| order.broken.is_none()) {
            self.gather_order(order, told, &mut gathered);
        }
        for gate in tickets.sales.iter().filter_map(|parts| parts.gate.as_ref()) {
            self.gather_scans(gate, told, &mut gathered);
        }
        for gate in tickets.tickets.iter().chain(tickets.ticket.as_deref()) {
            judge.gate(self.sale(&gate.sale), gate);
            self.gather_gate(gate, told, &mut gathered);
        }
        self.findings.absorb(findings);
        let [facts, flagged] = [gathered.facts, gathered.flagged].map(|mut facts| {
            facts.sort_unstable();
            facts.dedup();
            facts.into_boxed_slice()
        });
        let look = Look { run: asked.run, asked_us: asked.moment.at_us, told, extent, facts, flagged };
        self.history.views[view].looks.push(look);
    }

    fn count_credits(&mut self, parts: &Parts, shown: Moment) {
        let Some(ledger) = &parts.ledger else { return };
        let Some(payments) = &ledger.payments else { return };
        self.history.lists_payments = true;
        let sale = self.sale(&parts.sale);
        for line in ledger.ended.keys() {
            let credits = payments.iter().filter(|payment| payment.ended.contains_key(line)).count();
            if credits > 1 {
                let fact = Fact { sale, change: Change::Ended(self.name(line), Part::WHOLE) };
                let most = self.history.repeated_credits.entry(fact).or_default();
                *most = credits.max(*most);
            }
        }
        for payment in payments.iter().skip(1) {
            let mut lines = parts.order.iter().flat_map(|order| &order.lines);
            let is_partial = lines.any(|line| {
                payment
                    .ended
                    .get(&line.line)
                    .is_some_and(|&credit| i128::from(credit) != -line.worth(line.count))
            });
            let (group, amount) = (self.group(&payment.group), payment.amount);
            let known = self.history.later_payments.entry(sale).or_default();
            if !known.iter().any(|it| (it.group, it.amount, it.is_partial) == (group, amount, is_partial)) {
                known.push(LaterPayment { group, amount, is_partial, shown });
            }
        }
    }

    fn gather_news(&mut self, tickets: &Tickets, gathered: &mut Gathered) {
        let states = [
            (&tickets.sold, Change::Sold),
            (&tickets.pending, Change::Pending),
            (&tickets.declined, Change::Declined),
        ];
        for (sales, change) in states {
            gathered.facts.extend(sales.iter().map(|sale| Fact { sale: self.sale(sale), change }));
        }
        let lists = [&tickets.added, &tickets.ended, &tickets.scans, &tickets.notes];
        let ended = |line| Change::Ended(line, Part::WHOLE);
        let changes: [fn(Name) -> Change; 4] = [Change::Added, ended, Change::Scanned, Change::Noted];
        for (list, change) in lists.into_iter().zip(changes) {
            gathered.facts.extend(
                list.iter().map(|(sale, id)| Fact { sale: self.sale(sale), change: change(self.name(id)) }),
            );
        }
        for (sale, line, places) in &tickets.ended_places {
            let (sale, line) = (self.sale(sale), self.name(line));
            gathered
                .facts
                .extend(self.endings_of(line, places).into_iter().map(|change| Fact { sale, change }));
        }
    }

    fn gather_endings(&mut self, sale: SaleId, id: Name, line: &BookLine, gathered: &mut Gathered) {
        self.note_places(sale, id, &line.places);
        if line.ended {
            gathered.facts.push(Fact { sale, change: Change::Ended(id, Part::WHOLE) });
        } else {
            let endings = self.endings_of(id, &line.ended_places);
            gathered.facts.extend(endings.into_iter().map(|change| Fact { sale, change }));
        }
    }

    fn gather_order(&mut self, order: &Order, told: Moment, gathered: &mut Gathered) {
        let sale = self.sale(&order.sale);
        let fact = |change| Fact { sale, change };
        gathered.facts.push(fact(match order.state.as_str() {
            "confirmed" => Change::Sold,
            "pending" => Change::Pending,
            _ => Change::Declined,
        }));
        if self.history.sales[sale].first_line_count.is_none() || self.history.sales[sale].preloaded {
            // No request has said where it admits to, so far.
            self.history.sales[sale].place.gate =
                SiteDay { site: self.name(&order.gate_site), day: self.name(&order.gate_day) };
        }
        if !order.customer.is_empty() {
            self.agree(fact(Change::Sold), &order.customer, told);
        }
        for (id, text) in &order.notes {
            let noted = fact(Change::Noted(self.name(id)));
            self.agree(noted, text.as_str(), told);
            gathered.facts.push(noted);
        }
        for line in &order.lines {
            let (id, goods) = (
                self.name(&line.line),
                self.goods(&line.scope, &line.item, &line.units, &line.seats, line.price),
            );
            let made_by = if line.replaces.is_some() { Change::Added(id) } else { Change::Sold };
            self.history.sales[sale].learn(SoldLine {
                id,
                part: Part::WHOLE,
                goods,
                made_by,
                known_at: told,
                told: false,
                read: true,
            });
            gathered.facts.push(fact(made_by));
            self.gather_endings(sale, id, line, gathered);
        }
    }

    /// A gate's entry does not say which lines came with the sale, so all count as added for now.
    fn gather_gate(&mut self, gate: &Gate, told: Moment, gathered: &mut Gathered) {
        if gate.broken.is_some() {
            return;
        }
        let sale = self.sale(&gate.sale);
        gathered.facts.extend((gate.listed != Some(false)).then_some(Fact { sale, change: Change::Sold }));
        for line in &gate.lines {
            let id = self.name(&line.line);
            self.agree(Fact { sale, change: Change::Added(id) }, (&line.item, line.count), told);
            gathered.facts.push(Fact { sale, change: Change::Added(id) });
            self.gather_endings(sale, id, line, gathered);
        }
        self.gather_scans(gate, told, gathered);
    }

    fn gather_scans(&mut self, gate: &Gate, told: Moment, gathered: &mut Gathered) {
        for scan in &gate.scans {
            let fact = Fact { sale: self.sale(&gate.sale), change: Change::Scanned(self.name(&scan.scan)) };
            self.agree(fact, scan.verdict.as_str(), told);
            gathered.facts.push(fact);
            gathered.flagged.extend(scan.flagged.then_some(fact));
        }
    }

    /// Now that every sale's own lines are known, takes them out of what gates seemed to show as added.
    pub(super) fn resolve_gate_lines(&mut self) {
        let History { views, sales, names, .. } = &mut self.history;
        let is_first_line = |fact: &Fact| {
            let Change::Added(id) = fact.change else { return false };
            let count = sales[fact.sale].first_line_count.unwrap_or(u32::MAX);
            names.text(id).parse().is_ok_and(|number| (1..=count).contains(&number))
        };
        for view in views {
            let is_gate_list =
                matches!((&view.shape, view.source), (Shape::Gate(_), Source::Local | Source::Detached));
            if !is_gate_list && view.shape != Shape::Glimpse {
                continue;
            }
            for look in &mut view.looks {
                for entry in look.facts.chunk_by(|one, next| one.sale == next.sale).filter(|_| is_gate_list) {
                    let (sale, listed) =
                        (entry[0].sale, entry.iter().filter(|fact| is_first_line(fact)).count());
                    // An entry that is not listed has only scans of its codes.
                    let is_listed = entry.iter().any(|fact| fact.change == Change::Sold);
                    let due = if is_listed { sales[sale].first_line_count } else { Some(0) };
                    let holds = due.is_none_or(|count| count as usize == listed);
                    self.findings.require(Rule::WholeGroups, holds, Subject::Sale(sale), || {
                        let says = format!("device {}'s gate list has {listed} of them", view.device.0);
                        because(
                            format!("a gate lacks some lines of {}", sales.name(sale)),
                            [(look.told, says)],
                        )
                    });
                }
                look.facts = look.facts.iter().filter(|fact| !is_first_line(fact)).copied().collect();
            }
        }
    }
}
