//! Turns requests for edits, and their answers, into acts.

use super::{Loader, Origin, codes};
use crate::Rule;
use crate::findings::{Subject, because};
use crate::history::{
    Act, ActId, Change, Changes, Deed, Fact, Fate, Goods, Group, Outcome, Part, SaleId, Saved, SoldLine,
    Units, unit_count, units,
};
use crate::record::reader::Moment;
use crate::record::traffic::{Answer, Failure, LineOrId, Request, Sell, WantedLine, Written};
use crate::record::{Line, UPGRADE_UNSEEN};

impl Loader {
    pub(super) fn edit(
        &mut self,
        origin: Origin,
        request: &Request,
        reply: Option<&(Moment, Result<Answer, Failure>)>,
    ) {
        if let Some(&(told, Ok(Answer::Written(ref written)))) = reply {
            self.handed_out(told, &written.codes);
            if let Request::Scan { code: Some(code), .. } = request {
                self.shown_code(origin, code, told, written);
            }
        }
        let Some((sale, deed)) = self.deed(request) else { return };
        let outcome = match reply {
            Some(&(told, Ok(Answer::Written(ref written)))) => {
                if let Some(whole_name) = &written.sale {
                    self.sale(whole_name);
                }
                let outcome = self.outcome(sale, &deed, told, written);
                if let Outcome::Saved(saved) = &outcome {
                    self.match_request(origin, sale, request, saved, written);
                }
                outcome
            }
            Some(&(told, Err(Failure { ref code, ref message }))) if code != "failed" => {
                let is_whole_refund = matches!(deed, Deed::Refund { lines: None, places: None });
                let blames_upgrade =
                    is_whole_refund && code == "unavailable" && message.starts_with(UPGRADE_UNSEEN);
                Outcome::Refused { told, why: self.name(if blames_upgrade { UPGRADE_UNSEEN } else { code }) }
            }
            Some(_) => Outcome::Failed,
            None => Outcome::Unanswered,
        };
        if let Request::Sell(sell) = request
            && !matches!(outcome, Outcome::Refused { .. })
        {
            self.place(sale, sell);
            self.note_days(sale, sell);
        }
        if deed.places().is_some() && !matches!(outcome, Outcome::Refused { .. }) {
            self.history.sales[sale].is_in_parts = true;
        }
        self.push_act(origin, sale, deed, outcome);
    }

    pub(super) fn settled(&mut self, origin: Origin, written: &Written) {
        // One without a sale is of a plain `spend`, which no rule is about.
        let Some(sale) = written.sale.as_deref().map(|name| self.sale(name)) else { return };
        let outcome = self.outcome(sale, &Deed::Settle, origin.moment, written);
        self.push_act(origin, sale, Deed::Settle, outcome);
    }

    pub(super) fn preloaded(&mut self, moment: Moment, name: &str, lines: &[Line]) {
        let sale = self.sale(name);
        self.history.sales[sale].preloaded = true;
        self.history.sales[sale].first_line_count = Some(lines.len() as u32);
        for line in lines {
            self.told_line(sale, line, Change::Sold, moment);
        }
    }

    pub(super) fn group(&mut self, text: &str) -> Option<Group> {
        let (writer, sequence) = text.rsplit_once(':')?;
        Some(Group { writer: self.name(writer), sequence: sequence.parse().ok()? })
    }

    pub(super) fn goods(
        &mut self,
        scope: &str,
        item: &str,
        ranges: &[(u64, u64)],
        seats: &[String],
        price: i64,
    ) -> Goods {
        let seats = seats.iter().map(|seat| self.name(seat)).collect();
        let units =
            units(ranges).ranges().map(|range| (*range.start(), range.end() - range.start() + 1)).collect();
        Goods { item: self.history.names.item(scope, item), units, seats, price }
    }

    fn deed(&mut self, request: &Request) -> Option<(SaleId, Deed)> {
        let names = &mut self.history.names;
        let mut id = |text: &Option<String>| text.as_deref().map(|text| names.intern(text));
        let named;
        let (sale, deed) = match request {
            Request::Sell(sell) => (&sell.sale, Deed::Sell { may_pend: sell.pending }),
            Request::Refund { sale, lines, places } => {
                let lines = lines.as_ref().map(|lines| lines.iter().map(|line| names.intern(line)).collect());
                (sale, Deed::Refund { lines, places: places.as_deref().map(Box::from) })
            }
            Request::Upgrade { sale, line, places, new_line, .. } => {
                let places = places.as_deref().map(Box::from);
                (sale, Deed::Upgrade { line: id(line), places, new_line: id(new_line) })
            }
            Request::Scan { sale, code, day, scan, exit } => {
                named = sale.clone().or_else(|| codes::sale_of(code.as_ref()?))?;
                let sale = &named;
                let day = day.as_deref().or(sale.split('/').nth(1)).unwrap_or_default();
                (
                    sale,
                    Deed::Scan {
                        id: id(scan),
                        day: names.intern(day),
                        by_code: code.is_some(),
                        is_exit: *exit,
                    },
                )
            }
            Request::Note { sale, note, .. } => (sale, Deed::Note { id: id(note) }),
            _ => return None,
        };
        Some((self.sale(sale), deed))
    }

    fn place(&mut self, sale: SaleId, sell: &Sell) {
        let [site, day] =
            [&sell.gate_site, &sell.gate_day].map(|part| part.as_deref().map(|text| self.name(text)));
        let sale = &mut self.history.sales[sale];
        sale.place.gate.site = site.unwrap_or(sale.place.sold_at.site);
        sale.place.gate.day = day.unwrap_or(sale.place.sold_at.day);
        sale.first_line_count = Some(sell.lines.len() as u32);
    }

    fn outcome(&mut self, sale: SaleId, deed: &Deed, told: Moment, written: &Written) -> Outcome {
        let Some(group) = written.group.as_deref().and_then(|group| self.group(group)) else {
            let why = written.reason.as_deref().or(written.verdict.as_deref()).unwrap_or("no group");
            return Outcome::Refused { told, why: self.name(why) };
        };
        let ended = match deed {
            Deed::Refund { .. } => &written.lines[..],
            _ => written.ended.as_ref().map_or(&[][..], |ended| ended.as_slice()),
        };
        let mut endings = self.told_endings(group, ended, deed.places().is_some());
        let names = &mut self.history.names;
        let changes: Changes = match (deed, written.outcome.as_deref()) {
            (Deed::Sell { .. } | Deed::Settle, Some("confirmed")) => Changes::from_elem(Change::Sold, 1),
            (Deed::Sell { .. } | Deed::Settle, Some("pending")) => Changes::from_elem(Change::Pending, 1),
            (Deed::Sell { .. } | Deed::Settle, _) => Changes::from_elem(Change::Declined, 1),
            (Deed::Refund { .. }, _) => endings,
            (Deed::Upgrade { .. }, _) => {
                endings.extend(written.lines.iter().map(|line| Change::Added(names.intern(line.id()))));
                endings
            }
            (Deed::Scan { .. }, _) => {
                written.scan.iter().map(|id| Change::Scanned(names.intern(id))).collect()
            }
            (Deed::Note { .. }, _) => written.note.iter().map(|id| Change::Noted(names.intern(id))).collect(),
        };
        if !matches!(deed, Deed::Refund { .. }) {
            for line in new_lines(written) {
                let added = Change::Added(self.name(&line.line));
                self.told_line(sale, line, if changes.contains(&added) { added } else { Change::Sold }, told);
                self.agree(Fact { sale, change: added }, (&line.item, unit_count(&units(&line.units))), told);
            }
        }
        let total = written.total.unwrap_or(0);
        let places = || written.places.as_ref().map_or_else(|| Units::from_iter([0..=u64::MAX]), units);
        let admitted = (written.verdict.as_deref() == Some("admitted")).then(|| Box::new(places()));
        Outcome::Saved(Saved {
            told,
            group,
            changes,
            admitted,
            is_duplicate: written.verdict.as_deref() == Some("duplicate"),
            listed_line: written.line.as_deref().filter(|_| !written.on_trust).map(|line| self.name(line)),
            amount: if matches!(deed, Deed::Refund { .. }) { total.saturating_neg() } else { total },
            previous: None,
            fate: Fate::AtRisk,
            outlived_its_run: false,
        })
    }

    fn told_line(&mut self, sale: SaleId, line: &Line, made_by: Change, known_at: Moment) {
        let (id, goods) = (
            self.name(&line.line),
            self.goods(&line.scope, &line.item, &line.units, &line.seats, line.price),
        );
        self.note_places(sale, id, &line.places);
        self.history.sales[sale].learn(SoldLine {
            id,
            part: Part::WHOLE,
            goods,
            made_by,
            known_at,
            told: true,
            read: false,
        });
    }

    /// Checks that what was saved is what was asked for, and notes what reads must show with it.
    fn match_request(
        &mut self,
        origin: Origin,
        sale: SaleId,
        request: &Request,
        saved: &Saved,
        written: &Written,
    ) {
        let fact = saved.changes.first().map(|&change| Fact { sale, change });
        let wanted = match (request, fact) {
            (Request::Sell(sell), Some(fact)) => {
                if !sell.customer.is_empty() {
                    self.agree(Fact { sale, change: Change::Sold }, &sell.customer, origin.moment);
                }
                if fact.change != Change::Sold {
                    return;
                }
                sell.lines.as_slice()
            }
            (Request::Upgrade { to, .. }, _) => std::slice::from_ref(to),
            (Request::Scan { .. }, Some(fact)) => {
                return self.agree(fact, written.verdict.as_deref().unwrap_or_default(), saved.told);
            }
            (Request::Note { text, .. }, Some(fact)) => {
                return self.agree(fact, text.as_str(), origin.moment);
            }
            _ => return,
        };
        let home = self.history.names.text(origin.home);
        let total = wanted.iter().map(|line| i128::from(line.price) * i128::from(line.unit_count())).sum();
        let holds = new_lines(written).count() == wanted.len()
            && wanted.iter().zip(new_lines(written)).all(|(wanted, line)| fulfils(line, wanted, home))
            && (matches!(request, Request::Upgrade { .. }) || written.total.map(i128::from) == Some(total));
        self.findings.require(Rule::Unaltered, holds, Subject::Sale(sale), || {
            let asked = (origin.moment, format!("device {} was asked for {wanted:?}", origin.device.0));
            let told = (saved.told, format!("it confirmed {:?}, total {:?}", written.lines, written.total));
            because(format!("{} is not what was asked for", self.history.sales.name(sale)), [asked, told])
        });
    }

    fn push_act(&mut self, origin: Origin, sale: SaleId, deed: Deed, outcome: Outcome) {
        let history = &mut self.history;
        let id = ActId(history.acts.len() as u32);
        history.acts.push(Act {
            device: origin.device,
            run: origin.run,
            sale,
            deed,
            sent: origin.moment,
            outcome,
        });
        history.sales[sale].acts.push(id);
        history.devices.entry(origin.device).or_default().acts.push(id);
    }
}

fn new_lines(written: &Written) -> impl Iterator<Item = &Line> {
    written.lines.iter().filter_map(|line| match line {
        LineOrId::Line(line) => Some(line),
        LineOrId::Id(_) => None,
    })
}

fn fulfils(line: &Line, wanted: &WantedLine, home: &str) -> bool {
    (line.scope.as_str(), &line.item, line.price)
        == (wanted.scope.as_deref().unwrap_or(home), &wanted.item, wanted.price)
        && unit_count(&units(&line.units)) == wanted.unit_count()
        && wanted.seats.iter().flatten().all(|seat| line.seats.contains(seat))
}
