//! Answering questions about many rows for the price of those that have changed: devices' [summaries](seamline_core::summary),
//! and consoles' [`Changes`].
//!
//! All that is kept here is in memory, is made when it is first asked for, and can be dropped at any time. The store sends
//! its `notes` ahead of any cut that has those changes, and `stretches` says why that makes every answer a true one.

mod helpers;
mod notes;
mod stretches;
#[cfg(test)]
#[cfg(feature = "shell")]
mod tests;

use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind};

use seamline_core::protocol::{Page, Standing};
use seamline_core::rights::RIGHT_PREFIX;
use seamline_core::summary::{ANSWER_BYTES, Summary};
use seamline_core::{Entry, Scope, Shape, codec};
use seamline_stock_report::USED_TWICE;
use seamline_store::disk::Result;
use seamline_store::{ScopeSnapshot, Stamp, StoredRow};

pub(crate) use self::notes::{NoteTaker, Notes};
use self::stretches::{Reader, Stretches};
use crate::{Changed, Changes};

/// How many rows one page reads afresh. That takes a tenth of a second, and other questions then get a turn.
const PAGE_ROWS_MAX: usize = 1 << 17;
/// How many stretches one page goes through, which takes about as long.
const PAGE_STRETCHES_MAX: usize = 1 << 16;
/// It holds the customers of some two million orders. Other parts are far smaller.
const KEPT_BYTES_MAX: usize = 256 << 20;
/// Each change is compared with every prefix.
const PREFIXES_MAX: usize = 128;

/// What stands in the place of a summary's name for the stretches that tell of [`Changes`].
const LAST_CHANGED: &str = "";

#[derive(Default)]
pub(crate) struct Summarizer {
    /// Each with its summary's name. The last was used last.
    kept: Vec<(&'static str, Stretches)>,
}

/// A cut to answer from.
#[derive(Clone, Copy)]
pub(crate) struct Source<'a> {
    pub cut: &'a ScopeSnapshot,
    pub stamp: Stamp,
    /// No notes of later cuts have been taken, and all will be.
    pub noted_through: Stamp,
}

impl Summarizer {
    pub fn take_notes(&mut self, notes: &Notes) {
        self.kept.retain(|(_, stretches)| !notes.replaced.contains(&stretches.shape.scope));
        for (name, stretches) in &mut self.kept {
            // Every sale changes a right, and would otherwise have its stretch read again.
            let is_any_news = *name != USED_TWICE.name;
            for (change, key) in notes.changes().filter(|(change, _)| is_any_news || change.is_used_twice) {
                if key.starts_with(&stretches.shape.prefix) && change.scope == stretches.shape.scope {
                    stretches.note_change(key, change.stamp);
                }
            }
        }
    }

    /// The rights of a scope, which even a report on one item asks about. So a host reads them before it is asked.
    pub fn worth_preparing(scope: Scope) -> (&'static Summary, Shape) {
        (&USED_TWICE, Shape::new(scope, RIGHT_PREFIX))
    }

    /// One page of the answer about the rows of a shape that come after a key.
    ///
    /// A summary reads what any device wrote, so its panic must not end the server. The page then has no answer, and that read fails.
    pub fn summarize(
        &mut self,
        (summary, shape): (&Summary, Shape),
        after: Option<String>,
        detail: &[u8],
        source: Source<'_>,
    ) -> Result<Page> {
        let (scope, (mut stretches, mut reader)) = (shape.scope, self.take(summary.name, shape, source));
        let entry = |stored: &StoredRow| {
            let row = stored.decode()?;
            Ok(Some(Entry { scope, key: stored.key.to_owned(), row }).filter(|entry| !entry.is_removed()))
        };
        let (mut next, mut ready, mut outcome) = (Some(after.unwrap_or_default()), VecDeque::new(), Ok(()));
        next.iter().for_each(|after| stretches.start_after(after));
        let parts = std::iter::from_fn(|| {
            let start = next.as_deref()?;
            if ready.is_empty() {
                ready.extend(
                    stretches.part(start, reader.stamp).map(|it| (it.clone(), stretches.end_of(start))),
                );
            }
            if ready.is_empty() && reader.rows < PAGE_ROWS_MAX && outcome.is_ok() {
                outcome =
                    stretches.read(start, &mut reader, entry, summary.condense).map(|it| ready.extend(it));
            }
            let (part, end) = ready.pop_front()?;
            next = end;
            Some(part)
        });
        let answer = || (summary.answer)(detail, &mut parts.take(PAGE_STRETCHES_MAX));
        let answer = catch_unwind(AssertUnwindSafe(answer)).ok();
        if answer.is_some() {
            self.put_back(summary.name, stretches);
        }
        outcome.map(|()| Page {
            rows: Vec::from_iter(answer.map(|answer| Page::answer_row(answer.into()))),
            stopped_at: next,
            marks: Vec::new(),
            late: Default::default(),
            standing: Some(Standing { since: source.cut.at.number, at: source.cut.at }),
        })
    }

    /// One page of the rows that have changed after the first of two cuts. A stretch's part is the stamp of its last change.
    pub fn changes(
        &mut self,
        Changes { shape, after, .. }: Changes,
        (since, until): (Option<Stamp>, Stamp),
        source: Source<'_>,
    ) -> Result<Changed> {
        let (mut stretches, mut reader) = self.take(LAST_CHANGED, shape, source);
        let mut page = Changed { stopped_at: Some(after.unwrap_or_default()), ..Changed::default() };
        page.stopped_at.iter().for_each(|after| stretches.start_after(after));
        let (mut bytes, mut passed) = (0, 0);
        while let Some(start) = page.stopped_at.clone()
            && bytes < ANSWER_BYTES
            && reader.rows < PAGE_ROWS_MAX
            && passed < PAGE_STRETCHES_MAX
        {
            passed += 1;
            let last_change = stretches.part(&start, reader.stamp).and_then(|part| codec::decode(part).ok());
            if last_change.is_some_and(|stamp: Stamp| Some(stamp) <= since) {
                page.stopped_at = stretches.end_of(&start);
                continue;
            }
            let take = |stored: &StoredRow| {
                if Some(stored.stamp) > since && bytes < ANSWER_BYTES {
                    bytes += stored.bytes();
                    page.rows.push(((stored.key.to_owned(), stored.decode()?).into(), stored.stamp > until));
                }
                Ok(Some(stored.stamp))
            };
            let latest = |stamps: &[Stamp]| codec::encode(&stamps.iter().max().copied().unwrap_or_default());
            let end = stretches.read(&start, &mut reader, take, latest)?.pop().and_then(|(_, end)| end);
            let last_row = page.rows.last().filter(|_| bytes >= ANSWER_BYTES);
            page.stopped_at = last_row.map(|(keyed, _)| keyed.0.clone()).or(end);
        }
        self.put_back(LAST_CHANGED, stretches);
        Ok(page)
    }

    fn take<'a>(&mut self, name: &str, shape: Shape, source: Source<'a>) -> (Stretches, Reader<'a>) {
        let place =
            self.kept.iter().position(|(other, stretches)| *other == name && stretches.shape == shape);
        let stretches = match place {
            Some(place) => self.kept.remove(place).1,
            None => Stretches::new(shape, source.noted_through),
        };
        // The rest is left to the others, so that one vast prefix does not push them all out.
        let may_keep = stretches.bytes < KEPT_BYTES_MAX / 4 * 3;
        (stretches, Reader { cut: source.cut, stamp: source.stamp, rows: 0, may_keep })
    }

    fn put_back(&mut self, name: &'static str, stretches: Stretches) {
        let (prepared, shape) = Self::worth_preparing(stretches.shape.scope);
        let is_prepared = name == prepared.name && stretches.shape == shape;
        self.kept.extend((is_prepared || !stretches.are_few()).then_some((name, stretches)));
        if self.kept.len() > PREFIXES_MAX {
            let oldest = self.kept.iter().position(|(name, _)| *name != USED_TWICE.name);
            self.kept.remove(oldest.unwrap_or(0));
        }
        while self.kept.iter().map(|(_, stretches)| stretches.bytes).sum::<usize>() > KEPT_BYTES_MAX
            && let Some(large) =
                self.kept.iter().position(|(_, it)| it.bytes * self.kept.len() > KEPT_BYTES_MAX)
        {
            self.kept.remove(large);
        }
    }
}
