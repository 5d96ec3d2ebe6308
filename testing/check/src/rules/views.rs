//! One view, look by look: it has the causes of all that it shows, never goes back, and ends up complete.
//!
//! Two watches of one device report one change in two lines, with nothing to say that they belong together.
//! So each watch is judged alone, and only `audit` can show a sale torn across the books.

use foldhash::{HashMap, HashSet};
use smallvec::SmallVec;

use super::causes::{Causes, Need, Walk};
use super::ending::Ending;
use crate::Rule;
use crate::findings::{Citation, Findings, Subject, because};
use crate::history::{
    Act, ActId, Change, Deed, Extent, Fact, History, Look, Outcome, SaleId, Saved, Shape, Source, Units, View,
};
use crate::record::UPGRADE_UNSEEN;

/// Only a view that `is_suspect` is walked: the sweep has found that the others lack no cause.
pub fn judge(
    history: &History,
    causes: &Causes,
    ending: &Ending,
    view: &View,
    is_suspect: bool,
    findings: &mut Findings,
) {
    if view.shape == Shape::Glimpse {
        return;
    }
    let mut viewer = Viewer { history, causes, view, shown: HashMap::default() };
    let mut walk = is_suspect.then(|| Walk::new(causes));
    for look in looks_in_run(history, view) {
        if view.source != Source::Detached {
            viewer.judge_continuity(look, findings);
        } else if !viewer.facts().all(|(fact, _)| look.shows(fact)) {
            viewer.shown.clear();
            walk = Some(Walk::new(causes));
        }
        viewer.take_in(look, walk.as_mut(), findings);
    }
    if view.source != Source::Detached && !view.dropped {
        let acts = history.devices[&view.device].acts.iter().map(|&id| history.act(id));
        acts.for_each(|act| viewer.judge_answer(act, findings));
    }
    if is_live_at_end(history, view) && has_synced(history, view) {
        viewer.judge_completeness(ending, findings);
    }
}

/// The looks of a view that are before the final reads.
pub fn looks_in_run<'a>(history: &'a History, view: &'a View) -> impl Iterator<Item = &'a Look> {
    view.looks.iter().filter(|look| !history.is_final_look(view, look))
}

/// The last of its device's own edits, if a look must have that and all its past.
pub fn own_head(history: &History, view: &View, look: &Look) -> Option<ActId> {
    let is_own_replica = look.extent == Extent::Complete && view.source != Source::Detached;
    is_own_replica
        .then(|| history.devices[&view.device].runs[look.run as usize].head_before(look.asked_us))?
}

/// Whether `view` is a watch that is still reporting when the record ends.
pub fn is_live_at_end(history: &History, view: &View) -> bool {
    let was_cut_short = |run| history.devices[&view.device].was_cut_short(run);
    view.shape != Shape::Glimpse
        && !view.dropped
        && view.granted_in_run.is_some_and(|run| !was_cut_short(run))
}

pub fn has_synced(history: &History, view: &View) -> bool {
    history.devices[&view.device].synced_us.is_some_and(|asked_us| history.is_final(view.device, asked_us))
}

struct Viewer<'a> {
    history: &'a History,
    causes: &'a Causes<'a>,
    view: &'a View,
    /// All that it has shown so far, each with the look that first did.
    shown: HashMap<SaleId, SmallVec<[(Change, &'a Look); 1]>>,
}

impl<'a> Viewer<'a> {
    fn facts_of(&self, sale: SaleId) -> impl Iterator<Item = (Fact, &'a Look)> {
        self.shown.get(&sale).into_iter().flatten().map(move |&(change, look)| (Fact { sale, change }, look))
    }

    fn facts(&self) -> impl Iterator<Item = (Fact, &'a Look)> {
        self.shown.keys().flat_map(|&sale| self.facts_of(sale))
    }

    fn has_shown(&self, fact: Fact) -> bool {
        self.facts_of(fact.sale).any(|(shown, _)| shown.change.implies(fact.change))
    }

    fn cite(&self, look: &Look, verb: &str, fact: Fact) -> Citation {
        self.history.cite_look(self.view, look, &format!("{verb} {}", self.history.describe(fact)))
    }

    fn judge_continuity(&self, look: &Look, findings: &mut Findings) {
        let sales = look.facts.chunk_by(|one, next| one.sale == next.sale).map(|facts| facts[0].sale);
        let mut earlier: Vec<_> = match look.extent {
            Extent::Complete => self.facts().collect(),
            Extent::WholeSales => sales.flat_map(|sale| self.facts_of(sale)).collect(),
            // News cannot leave anything out, but it can call a sale pending again.
            Extent::News => {
                let pending = look.facts.iter().filter(|fact| fact.change == Change::Pending);
                let is_state = |(fact, _): &(Fact, _)| fact.change.implies(Change::Pending);
                pending.flat_map(|fact| self.facts_of(fact.sale)).filter(is_state).collect()
            }
        };
        earlier.sort_unstable_by_key(|&(fact, _)| fact);
        for (fact, first) in earlier {
            let rule = if matches!(fact.change, Change::Ended(..)) {
                Rule::RemovalsStay
            } else {
                Rule::MonotonicViews
            };
            findings.require(rule, look.shows(fact), Subject::Sale(fact.sale), || {
                let summary = format!("a view went back on {}", self.history.describe(fact));
                because(summary, [self.cite(first, "showed", fact), self.cite(look, "no longer has", fact)])
            });
        }
    }

    fn take_in(&mut self, look: &'a Look, walk: Option<&mut Walk>, findings: &mut Findings) {
        let (history, view) = (self.history, self.view);
        let mut news = Vec::new();
        for &fact in &look.facts {
            let shown = self.shown.entry(fact.sale).or_default();
            if shown.iter().all(|&(change, _)| change != fact.change) {
                shown.push((fact.change, look));
                news.push(fact);
            }
        }
        for &fact in &news {
            findings.count(Rule::CausalOrder);
            findings.require(
                Rule::Unaltered,
                history.covers(&view.shape, fact),
                Subject::Sale(fact.sale),
                || because("a sale is in a list that it was not sold for", [self.cite(look, "showed", fact)]),
            );
        }
        let own = own_head(history, view, look).map(|own| (own, self.judge_own_edits(look, own, findings)));
        let Some(walk) = walk else { return };
        let covers = |need: &Need| view.shape.covers(need.place, need.fact, &history.sales);
        if let Some((own, lacking)) = own {
            walk.back_from_act(own, |need| {
                if covers(&need) && !lacking.contains(&need.fact) {
                    self.judge_own_past(look, &need, findings);
                }
            });
        }
        for fact in news {
            walk.back_from_fact(fact, |need| {
                if covers(&need) {
                    self.judge_cause(look, fact, &need, findings);
                }
            });
        }
    }

    fn judge_cause(&self, look: &Look, fact: Fact, need: &Need, findings: &mut Findings) {
        findings.require(need.rule(), self.has_shown(need.fact), Subject::Sale(need.fact.sale), || {
            let (device, shown) = (self.view.device.0, self.history.describe(fact));
            let summary = format!("device {device} showed {shown} {}", self.causes.lack(need));
            because(summary, self.causes.cite(need).chain([self.cite(look, "showed", fact)]))
        });
    }

    /// A complete look has every edit that is on its device's disk, whether or not an earlier look had it.
    /// Returns those that it lacks.
    fn judge_own_edits(&self, look: &Look, last: ActId, findings: &mut Findings) -> HashSet<Fact> {
        let history = self.history;
        let mut lacking = HashSet::default();
        let earlier = |act: &&Act| Some(history.act(act.saved()?.previous?));
        for act in std::iter::successors(Some(history.act(last)), earlier) {
            let changes = act.saved().into_iter().flat_map(|saved| &saved.changes);
            let facts = changes.map(|&change| Fact { sale: act.sale, change });
            for fact in facts.filter(|&fact| history.covers(&self.view.shape, fact)) {
                let is_shown = look.shows(fact);
                lacking.extend((!is_shown).then_some(fact));
                findings.require(Rule::ReadYourWrites, is_shown, Subject::Sale(act.sale), || {
                    let summary = format!("device {} does not show its own edit", act.device.0);
                    because(summary, [history.cite_act(act), self.cite(look, "lacks", fact)])
                });
            }
        }
        lacking
    }

    fn judge_own_past(&self, look: &Look, need: &Need, findings: &mut Findings) {
        findings.require(Rule::CausalOrder, self.has_shown(need.fact), Subject::Sale(need.fact.sale), || {
            let citations = self.causes.cite(need).chain([self.cite(look, "lacks", need.fact)]);
            because(format!("device {} does not show a cause of its own edit", self.view.device.0), citations)
        });
    }

    /// Whether another device may have added a line to a sale before this refusal, and the view had not shown it when asked.
    fn may_lack_an_upgrade(&self, act: &Act) -> bool {
        let Outcome::Refused { told, .. } = act.outcome else { return false };
        let runs = &self.history.devices[&self.view.device].runs;
        let is_shown = |change: Change| {
            self.facts_of(act.sale).any(|(fact, look)| {
                fact.change == change
                    && look.told.at_us < act.sent.at_us
                    && runs[look.run as usize].epoch == runs[act.run as usize].epoch
            })
        };
        let is_unseen_line = |&change: &Change| matches!(change, Change::Added(_)) && !is_shown(change);
        self.history.acts_on(act.sale).any(|other| {
            matches!(other.deed, Deed::Upgrade { .. })
                && other.device != act.device
                && !self.history.certainly_before(told, other.sent)
                && other.saved().map_or(other.is_unknown(), |saved| saved.changes.iter().any(is_unseen_line))
        })
    }

    /// An edit is prepared on the same replica as this view, so its answer must fit what was shown before.
    fn judge_answer(&self, act: &Act, findings: &mut Findings) {
        let (history, runs) = (self.history, &self.history.devices[&self.view.device].runs);
        let known = self.facts_of(act.sale).filter(|(_, look)| {
            look.told.at_us < act.sent.at_us && runs[look.run as usize].epoch == runs[act.run as usize].epoch
        });
        let has_orders = !matches!(self.view.shape, Shape::Gate(_));
        let is_exit = |act: &Act| matches!(act.deed, Deed::Scan { is_exit: true, .. });
        for (fact, look) in known {
            let (rule, holds, flaw) = match (&act.deed, fact.change) {
                (Deed::Refund { .. } | Deed::Upgrade { .. }, Change::Ended(..)) if has_orders => {
                    (Rule::RemovalsStay, !act.made(fact.change), "ended a line that it had shown as ended")
                }
                (Deed::Refund { .. }, Change::Sold) if has_orders => {
                    let refused = history.was_refused(act, &["unavailable", "not_held"])
                        || (history.was_refused(act, &[UPGRADE_UNSEEN]) && !self.may_lack_an_upgrade(act));
                    (Rule::NeverRefused, !refused, "wanted a server to refund a sale that it holds")
                }
                (Deed::Scan { day, .. }, Change::Sold) if matches!(self.view.shape, Shape::Gate(list) if list.day == *day) =>
                {
                    let refused = history.was_refused(act, &["unknown", "not_held"]);
                    (Rule::MonotonicViews, !refused, "did not know a ticket that it had shown")
                }
                (Deed::Scan { by_code: true, .. }, Change::Ended(line, part)) => {
                    let has_it = |places: &Units| part.place().is_none_or(|place| places.contains(place));
                    let is_let_in = |saved: &Saved| {
                        saved.admitted.as_deref().is_some_and(has_it) && saved.listed_line == Some(line)
                    };
                    (
                        Rule::RemovalsStay,
                        !act.saved().is_some_and(is_let_in),
                        "admitted a code of a line that it had shown as ended",
                    )
                }
                (Deed::Scan { .. }, Change::Scanned(_)) if !history.acts_on(act.sale).any(is_exit) => {
                    let again = history.authors(fact).any(|earlier| act.admitted_the_same_as(earlier));
                    (Rule::SecondScansFlagged, !again, "admitted someone whom it had shown as admitted")
                }
                _ => continue,
            };
            findings.require(rule, holds, Subject::Sale(act.sale), || {
                because(
                    format!("device {} {flaw}", act.device.0),
                    [self.cite(look, "showed", fact), history.cite_act(act)],
                )
            });
        }
    }

    fn judge_completeness(&self, ending: &Ending, findings: &mut Findings) {
        let finals = ending.sales_near(&self.view.shape).into_iter().flat_map(|sale| ending.facts_of(sale));
        for fact in finals.filter(|&fact| self.history.covers(&self.view.shape, fact)) {
            findings.require(Rule::Convergence, self.has_shown(fact), Subject::Sale(fact.sale), || {
                let last = self
                    .view
                    .looks
                    .last()
                    .map(|look| self.history.cite_look(self.view, look, "changed for the last time"));
                let summary = format!(
                    "device {} is in sync, but never showed {}",
                    self.view.device.0,
                    self.history.describe(fact)
                );
                because(summary, ending.cite(fact).into_iter().chain(last))
            });
        }
    }
}
