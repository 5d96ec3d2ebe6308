//! Each final read of a counter lies between what must have been added to it and what may have been.

use std::ops::RangeInclusive;

use crate::Rule;
use crate::findings::{Findings, Subject, because};
use crate::history::{Addition, Counter, Counts, History, Reading};

pub fn judge(history: &History, findings: &mut Findings) {
    let describe = |counter: Counter| {
        format!("{}/{}", history.names.text(counter.scope), history.names.text(counter.key))
    };
    let finals: Vec<_> = history.finals(&history.counts).collect();
    let mut unread = Vec::new();
    for (&counter, additions) in &history.additions {
        let covers = |Reading { content: Counts { scope, prefixes, .. }, .. }: &&&Reading<Counts>| {
            *scope == counter.scope
                && prefixes.iter().any(|prefix| history.names.text(counter.key).starts_with(prefix))
        };
        let mut reads = finals.iter().filter(covers).peekable();
        unread.extend(reads.peek().is_none().then_some(counter));
        let possible = possible_sums(additions);
        for read in reads {
            let count = read.content.counts.get(&counter.key).copied().unwrap_or(0);
            findings.require(
                Rule::CountersAddUp,
                possible.contains(&count.into()),
                Subject::Counter(counter),
                || {
                    let asked = additions
                        .iter()
                        .take(2)
                        .map(|addition| (addition.sent, format!("{} was added", addition.amount)));
                    let shown = (read.told, format!("device {}'s final read has {count}", read.device.0));
                    let (least, most) = (possible.start(), possible.end());
                    let summary = format!(
                        "the counter {} is {count}, but its additions come to between {least} and {most}",
                        describe(counter)
                    );
                    because(summary, asked.chain([shown]))
                },
            );
        }
    }
    findings.gap_if_any("counters with no final `fetch`", unread.into_iter().map(describe));
}

/// An addition with no receipt may have died with its device.
fn possible_sums(additions: &[Addition]) -> RangeInclusive<i128> {
    let sum = |counts: fn(&Addition) -> bool| {
        let counted = additions.iter().filter(|addition| addition.has_receipt || counts(addition));
        counted.map(|addition| i128::from(addition.amount)).sum()
    };
    sum(|addition| addition.amount < 0)..=sum(|addition| addition.amount > 0)
}
