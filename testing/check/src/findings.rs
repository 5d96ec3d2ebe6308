//! Collects what the rules find: every check is counted, and only the first few failures are explained.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use strum::{EnumCount, IntoEnumIterator};

use crate::history::{Counter, Item, SaleId};
use crate::record::reader::Moment;
use crate::{Evidence, Rule, Tally, Violation};

const EXPLAINED_PER_RULE: usize = 5;

/// What a violation is about. One lost sale is one violation of a rule, however many reads miss it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Subject {
    Sale(SaleId),
    Item(Item),
    Counter(Counter),
    Read(Moment),
}

/// A line of the record, and what it says.
pub type Citation = (Moment, String);

pub struct Explanation {
    summary: String,
    citations: Vec<Citation>,
}

pub fn because(summary: impl Into<String>, citations: impl IntoIterator<Item = Citation>) -> Explanation {
    Explanation { summary: summary.into(), citations: citations.into_iter().collect() }
}

#[derive(Default)]
pub struct Findings {
    checked: [u64; Rule::COUNT],
    broken: BTreeMap<Rule, Broken>,
    pub gaps: Vec<String>,
}

#[derive(Default)]
struct Broken {
    subjects: BTreeSet<Subject>,
    explained: Vec<(Subject, Explanation)>,
}

impl Findings {
    /// Counts one check of `rule` whose failures, if any, are reported one by one.
    pub fn count(&mut self, rule: Rule) {
        self.checked[rule as usize] += 1;
    }

    /// Counts one check of `rule`, and a violation unless it `holds`.
    pub fn require(
        &mut self,
        rule: Rule,
        holds: bool,
        subject: Subject,
        explain: impl FnOnce() -> Explanation,
    ) {
        self.count(rule);
        if !holds {
            let broken = self.broken.entry(rule).or_default();
            if broken.subjects.insert(subject) && broken.explained.len() < EXPLAINED_PER_RULE {
                broken.explained.push((subject, explain()));
            }
        }
    }

    /// Notes a gap in the evidence if there is anything in `missing`, giving the first as an example.
    pub fn gap_if_any(
        &mut self,
        what: &str,
        mut missing: impl Iterator<Item = impl std::fmt::Display>,
    ) -> bool {
        let Some(first) = missing.next() else { return false };
        self.gaps.push(format!("{what}: {}, such as {first}", 1 + missing.count()));
        true
    }

    pub fn merge(mut self, other: Self) -> Self {
        self.absorb(other);
        self
    }

    pub fn absorb(&mut self, other: Self) {
        self.checked.iter_mut().zip(other.checked).for_each(|(ours, theirs)| *ours += theirs);
        self.gaps.extend(other.gaps);
        for (rule, theirs) in other.broken {
            let ours = self.broken.entry(rule).or_default();
            let new = theirs.explained.into_iter().filter(|(subject, _)| !ours.subjects.contains(subject));
            ours.explained.extend(new);
            ours.explained.truncate(EXPLAINED_PER_RULE);
            ours.subjects.extend(theirs.subjects);
        }
    }

    pub fn tally(&self, rule: Rule) -> Tally {
        let violated = self.broken.get(&rule).map_or(0, |broken| broken.subjects.len() as u64);
        Tally { rule, checked: self.checked[rule as usize], violated }
    }

    pub fn tallies(&self) -> Vec<Tally> {
        Rule::iter().map(|rule| self.tally(rule)).collect()
    }

    pub fn violations(&self, files: &[PathBuf]) -> Vec<Violation> {
        let violation = |rule: Rule, explanation: &Explanation| {
            let in_order: BTreeSet<_> = explanation.citations.iter().cloned().collect();
            let evidence = in_order.into_iter().map(|(Moment { at_us, file, line }, says)| Evidence {
                at_us,
                file: files[file as usize].clone(),
                line,
                says,
            });
            Violation {
                promise: rule.promise(),
                rule,
                summary: explanation.summary.clone(),
                evidence: evidence.collect(),
            }
        };
        let by_rule = self.broken.iter();
        by_rule
            .flat_map(|(&rule, broken)| broken.explained.iter().map(move |(_, why)| violation(rule, why)))
            .collect()
    }
}
