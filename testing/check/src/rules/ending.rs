//! The final state: the union of the final reads, each of which must then have all of it that it covers.

use foldhash::{HashMap, HashSet};

use super::causes::{Causes, Walk};
use crate::Rule;
use crate::findings::{Citation, Findings, Subject, because};
use crate::history::{
    Change, Changes, Digest, Fact, History, Look, Name, Reading, SaleId, Shape, SiteDay, View,
};

type Read<'a> = (&'a View, &'a Look);

pub struct Ending<'a> {
    history: &'a History,
    reads: Vec<Read<'a>>,
    /// By sale.
    states: Vec<State>,
    by_stall: HashMap<SiteDay, HashMap<Name, Vec<SaleId>>>,
    by_gate: HashMap<SiteDay, Vec<SaleId>>,
    /// For a pass, the first final read that covers its entry in each other day's list.
    other_days: HashMap<(SaleId, SiteDay), u32>,
    /// Whether the final reads cover every sale that anyone may have changed in the run.
    pub is_complete: bool,
}

#[derive(Clone, Default)]
struct State {
    changes: Changes,
    /// The first final read that covers its order, and the first that covers its gate entry.
    audit: Option<u32>,
    gate: Option<u32>,
}

impl<'a> Ending<'a> {
    pub fn gather(history: &'a History, findings: &mut Findings) -> Self {
        let looks = history.views.iter().flat_map(|view| view.looks.iter().map(move |look| (view, look)));
        let mut ending = Self {
            history,
            reads: looks.filter(|(view, look)| history.is_final_look(view, look)).collect(),
            states: vec![State::default(); history.sales.len()],
            by_stall: HashMap::default(),
            by_gate: HashMap::default(),
            other_days: HashMap::default(),
            is_complete: false,
        };
        for (id, sale) in history.sales.iter() {
            ending
                .by_stall
                .entry(sale.place.sold_at)
                .or_default()
                .entry(sale.place.stall)
                .or_default()
                .push(id);
            sale.lists().for_each(|list| ending.by_gate.entry(list).or_default().push(id));
        }
        for fact in ending.reads.iter().flat_map(|(_, look)| &look.facts) {
            let changes = &mut ending.states[fact.sale.index()].changes;
            if !changes.contains(&fact.change) {
                changes.push(fact.change);
            }
        }
        let flagged = ending.reads.iter().flat_map(|(_, look)| look.flagged.iter().copied()).collect();
        for index in 0..ending.reads.len() {
            ending.compare(index, &flagged, findings);
        }
        compare_digests(history, findings);
        for (moment, scope) in &history.mended {
            findings.require(Rule::Convergence, false, Subject::Read(*moment), || {
                because(
                    format!("the hosts of {scope} had differed"),
                    [(*moment, "they mended it".to_owned())],
                )
            });
        }
        let unread = history.sales.iter().filter(|&(id, _)| ending.is_unread(id));
        ending.is_complete =
            !findings.gap_if_any("sales with no final read", unread.map(|(id, _)| history.sales.name(id)));
        ending
    }

    /// The sales that `shape` may cover.
    pub fn sales_near(&self, shape: &Shape) -> Vec<SaleId> {
        let in_stalls = |of, wanted: Option<Name>| {
            let stalls = self.by_stall.get(of).into_iter().flatten();
            let stalls = stalls.filter(|(stall, _)| wanted.is_none_or(|wanted| wanted == **stall));
            let mut sales: Vec<_> = stalls.flat_map(|(_, sales)| sales).copied().collect();
            sales.sort_unstable();
            sales
        };
        match shape {
            Shape::Gate(list) => self.by_gate.get(list).cloned().unwrap_or_default(),
            Shape::Orders(of, stall) => in_stalls(of, Some(*stall)),
            Shape::Audit { of, stall, .. } => in_stalls(of, *stall),
            Shape::Glimpse => Vec::new(),
        }
    }

    pub fn facts_of(&self, sale: SaleId) -> impl Iterator<Item = Fact> {
        self.states[sale.index()].changes.iter().map(move |&change| Fact { sale, change })
    }

    /// Whether any final read covers `fact`, so that its absence means something.
    pub fn knows(&self, fact: Fact) -> bool {
        self.witness(fact).is_some()
    }

    pub fn has(&self, fact: Fact) -> bool {
        self.states[fact.sale.index()].changes.iter().any(|change| change.implies(fact.change))
    }

    pub fn lacks(&self, fact: Fact) -> bool {
        self.knows(fact) && !self.has(fact)
    }

    /// Cites a final read that has `fact`, or else one that lacks it.
    pub fn cite(&self, fact: Fact) -> Option<Citation> {
        let having = self.reads.iter().copied().find(|(_, look)| look.shows(fact));
        let (view, look) = having.or(self.witness(fact))?;
        let verb = if having.is_some() { "has" } else { "lacks" };
        Some(self.history.cite_look(
            view,
            look,
            &format!("is final, and {verb} {}", self.history.describe(fact)),
        ))
    }

    /// The final state must have the causes of all that it has, like any other.
    pub fn judge_causes(&self, causes: &Causes, findings: &mut Findings) {
        let mut walk = Walk::new(causes);
        for fact in self.history.sales.iter().flat_map(|(sale, _)| self.facts_of(sale)) {
            walk.back_from_fact(fact, |need| {
                if self.knows(need.fact) {
                    findings.require(need.rule(), self.has(need.fact), Subject::Sale(need.fact.sale), || {
                        let summary = format!(
                            "the final state has {} {}",
                            self.history.describe(fact),
                            causes.lack(&need)
                        );
                        because(
                            summary,
                            causes.cite(&need).chain(self.cite(fact)).chain(self.cite(need.fact)),
                        )
                    });
                }
            });
        }
    }

    fn witness(&self, fact: Fact) -> Option<Read<'a>> {
        let State { audit, gate, .. } = self.states[fact.sale.index()];
        let index = match fact.change {
            Change::Scanned(scan) => {
                self.read_of_entry(fact.sale, self.history.sales[fact.sale].list_of_scan(scan))
            }
            Change::Pending | Change::Declined | Change::Noted(_) => audit,
            Change::Sold | Change::Added(_) | Change::Ended(..) => audit.or(gate),
        };
        index.map(|index| self.reads[index as usize])
    }

    /// The first final read that covers a sale's entry in a list.
    fn read_of_entry(&self, sale: SaleId, list: SiteDay) -> Option<u32> {
        if list == self.history.sales[sale].place.gate {
            self.states[sale.index()].gate
        } else {
            self.other_days.get(&(sale, list)).copied()
        }
    }

    /// Whether any final read has a sale's ledger.
    pub fn has_audited(&self, sale: SaleId) -> bool {
        self.states[sale.index()].audit.is_some()
    }

    fn is_unread(&self, sale: SaleId) -> bool {
        let lacks_list =
            self.history.sales[sale].lists().any(|list| self.read_of_entry(sale, list).is_none());
        (!self.has_audited(sale) || lacks_list)
            && self.history.acts_on(sale).any(|act| act.saved().is_some() || act.is_unknown())
    }

    fn compare(&mut self, index: usize, flagged: &HashSet<Fact>, findings: &mut Findings) {
        let (history, (view, look)) = (self.history, self.reads[index]);
        for sale in self.sales_near(&view.shape) {
            if !history.covers(&view.shape, Fact { sale, change: Change::Sold }) {
                continue;
            }
            for fact in self.facts_of(sale).filter(|&fact| history.covers(&view.shape, fact)) {
                let same_flag = flagged.contains(&fact) == look.flagged.binary_search(&fact).is_ok();
                let agrees = look.shows(fact) && same_flag;
                // The first read of a fact agrees with itself, which is no evidence.
                if !agrees || self.knows(fact) {
                    findings.require(Rule::Convergence, agrees, Subject::Sale(sale), || {
                        let lack = if look.shows(fact) {
                            "is final, and does not flag it"
                        } else {
                            "is final, and lacks it"
                        };
                        let citations =
                            self.cite(fact).into_iter().chain([history.cite_look(view, look, lack)]);
                        because(format!("final reads differ on {}", history.describe(fact)), citations)
                    });
                }
            }
            let (state, place) = (&mut self.states[sale.index()], history.sales[sale].place);
            if matches!(view.shape, Shape::Audit { .. }) {
                state.audit.get_or_insert(index as u32);
            }
            let list = if let Shape::Gate(list) = view.shape { list } else { place.sold_at };
            if list == place.gate {
                state.gate.get_or_insert(index as u32);
            } else if history.sales[sale].days.is_some() {
                self.other_days.entry((sale, list)).or_insert(index as u32);
            }
        }
    }
}

fn compare_digests(history: &History, findings: &mut Findings) {
    let mut firsts = HashMap::<&str, &Reading<Digest>>::default();
    for reading in history.finals(&history.digests) {
        let Some(first) = firsts.get(reading.content.of.as_str()) else {
            firsts.insert(&reading.content.of, reading);
            continue;
        };
        findings.require(
            Rule::Convergence,
            first.content.value == reading.content.value,
            Subject::Read(first.told),
            || {
                let cite = |Reading { device, told, content, .. }: &Reading<Digest>| {
                    let through =
                        content.server.map(|server| format!(", on server {server},")).unwrap_or_default();
                    (*told, format!("device {}{through} got {}", device.0, content.value))
                };
                because(
                    format!("replicas differ on the final {}", first.content.of),
                    [cite(first), cite(reading)],
                )
            },
        );
    }
}
