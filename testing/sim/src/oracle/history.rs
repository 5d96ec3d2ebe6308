//! Every group that was ever committed, and what any set of them must look like.
//!
//! A replica shows merged rows, not groups. To tell which groups those are, each group also writes a *tracer* in
//! every bucket that it edits: a register that only its writer uses, so that nobody else ever replaces it. The
//! dots in a view, with all their causes, are then the least that the view must include. And since nothing can
//! change a bucket without moving a tracer, the view must be *exactly* the merge of that set. This one comparison
//! catches half a group, a missing cause, a step backwards, a lost write and a double count.
//!
//! The merge here is declarative, and shares no code with [`Row::merge`].

use std::collections::BTreeMap;
use std::fmt;

use seamline_core::{Bytes, Dot, Row, Scope, Version, WriterId, register};

use super::{GroupId, Knowledge, Past, Rows};
use crate::violation::{Rule, Verdict, Violation};

/// The keys of one scope that start with one letter. A device holds a bucket whole or not at all.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Bucket {
    pub scope: Scope,
    pub letter: char,
}

/// The rows found in a bucket, in key order.
pub(crate) struct Reading {
    pub bucket: Bucket,
    pub rows: Vec<(String, Row)>,
    /// The last key that was looked at, if not all were.
    pub stopped_at: Option<String>,
}

/// What an app asked for, in the oracle's terms.
#[derive(Debug, Clone)]
pub(crate) struct Effect {
    pub bucket: Bucket,
    pub key: String,
    pub change: Change,
}

#[derive(Debug, Clone)]
pub(crate) enum Change {
    Add(i64),
    /// Writes a value, or with none removes, in place of what its author had seen.
    Write(Option<Bytes>, Seen, Style),
}

/// Which of the library's calls made a write or a removal.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Style {
    /// It replaces its own run's writes, and concurrent ones rank by their values.
    Greatest,
    /// It also replaces those of this style that earlier runs made on the same disk. Concurrent ones rank by their
    /// devices' clocks first. A member has no clock.
    Latest { clock_ms: Option<u64> },
}

/// Which writes to a key an author had seen, besides its own.
#[derive(Debug, Clone)]
pub(crate) enum Seen {
    /// It holds the key, so all that happened before.
    Everything,
    /// These, from a detached read. None, for a blind write.
    Only(Vec<Dot>),
}

#[derive(Default)]
pub(crate) struct History {
    writers: BTreeMap<WriterId, usize>,
    /// Each group's past, itself included.
    pasts: BTreeMap<Dot, Past>,
    buckets: BTreeMap<Bucket, BTreeMap<String, Key>>,
}

/// The groups that a restore may have lost: those that were committed before it, less those that its backup surely has.
pub(super) struct Loss {
    pub before: Past,
    pub kept: Past,
}

#[derive(Default)]
struct Key {
    additions: Vec<(GroupId, i64)>,
    writes: Vec<Write>,
}

struct Write {
    group: GroupId,
    version: Version,
    style: Style,
    replaced_by: Vec<GroupId>,
}

impl Bucket {
    pub fn all_in(scope: Scope) -> [Self; 2] {
        ['a', 'b'].map(|letter| Self { scope, letter })
    }

    pub fn prefix(self) -> String {
        format!("{}/", self.letter)
    }

    pub fn key(self, name: impl fmt::Display) -> String {
        format!("{}/{name}", self.letter)
    }

    /// Tracers sort first, so a page that stops short has all of them or nothing else.
    pub fn tracer_key(self, writer: WriterId) -> String {
        self.key(format_args!("!{:.12}", writer.to_string()))
    }
}

impl fmt::Display for Bucket {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}/", self.scope, self.letter)
    }
}

impl History {
    /// Notes a group, and adds it to what its author knew.
    pub fn commit(&mut self, dot: Dot, known: &mut Knowledge, effects: Vec<Effect>) -> Verdict {
        let Knowledge { all: past, own, .. } = known;
        let writers = self.writers.len();
        let group =
            GroupId { writer: *self.writers.entry(dot.writer).or_insert(writers), sequence: dot.sequence };
        past.add(group);
        own.add(group);
        let is_new = self.pasts.insert(dot, past.clone()).is_none();
        Rule::Durability.require(is_new, || format!("two groups are named {dot}, so one will be skipped"))?;
        for Effect { bucket, key, change } in effects {
            let key = self.buckets.entry(bucket).or_default().entry(key).or_default();
            match change {
                Change::Add(amount) => key.additions.push((group, amount)),
                Change::Write(value, seen, style) => {
                    for write in key.writes.iter_mut().filter(|write| write.survives_in(past)) {
                        if write.group.writer == group.writer
                            || own.includes(write.group)
                            || seen.includes(write.version.dot)
                        {
                            write.replaced_by.push(group);
                        }
                    }
                    let write = |value| Write {
                        group,
                        version: Version { dot, value },
                        style,
                        replaced_by: Vec::new(),
                    };
                    key.writes.extend(value.map(write));
                }
            }
        }
        Ok(())
    }

    pub fn past_of(&self, dot: Dot) -> &Past {
        &self.pasts[&dot]
    }

    /// The past of a writer's last known group up to `dot`. The library commits hand-backs without the app.
    pub fn past_through(&self, dot: Dot) -> Option<&Past> {
        self.pasts.range(Dot { sequence: 0, ..dot }..=dot).next_back().map(|(_, past)| past)
    }

    /// Every group so far.
    pub fn everything(&self) -> Past {
        let mut all = Past::default();
        self.pasts.values().for_each(|past| all.join(past));
        all
    }

    /// Whether each of a group's tracers shows that group, or a later one of its writer's.
    pub fn has_arrived(&self, dot: Dot, scopes: &BTreeMap<Scope, Rows>) -> bool {
        self.buckets.iter().all(|(bucket, keys)| {
            let key = bucket.tracer_key(dot.writer);
            let is_traced =
                keys.get(&key).is_some_and(|it| it.writes.iter().any(|write| write.version.dot == dot));
            let shown = scopes[&bucket.scope].get(&key).map(Row::dots).unwrap_or_default();
            !is_traced || shown.iter().any(|shown| shown.unsalted().sequence >= dot.sequence)
        })
    }

    /// The groups that `due` has and `past` lacks.
    pub fn missing(&self, due: &Past, past: &Past) -> impl Iterator<Item = Dot> {
        self.pasts.keys().copied().filter(|&dot| self.is_in(dot, due) && !self.is_in(dot, past))
    }

    pub fn is_in(&self, dot: Dot, past: &Past) -> bool {
        self.writers
            .get(&dot.writer)
            .is_some_and(|&writer| past.includes(GroupId { writer, sequence: dot.sequence }))
    }

    /// Adds to `past` the groups that a reading shows, of the writers that `counts`, with all their causes.
    pub fn learn(&self, reading: &Reading, past: &mut Past, counts: impl Fn(WriterId) -> bool) -> Verdict {
        for (key, row) in &reading.rows {
            for dot in
                row.versions.iter().map(|version| version.dot.unsalted()).filter(|dot| counts(dot.writer))
            {
                let unknown =
                    || Rule::Exactness.broken(format!("{key:?} shows {dot}, which nobody committed"));
                past.join(self.pasts.get(&dot).ok_or_else(unknown)?);
            }
        }
        Ok(())
    }

    /// Requires a reading to be exactly the merge of the groups in `past`.
    pub fn check(&self, reading: &Reading, past: &Past, reader: &dyn fmt::Display) -> Verdict {
        let is_read = |key: &String| reading.stopped_at.as_ref().is_none_or(|last| key <= last);
        let keys = self.buckets.get(&reading.bucket).into_iter().flatten().filter(|(key, _)| is_read(key));
        let mut shown = reading.rows.iter().peekable();
        let empty = Row::default();
        for (key, edits) in keys {
            let row = shown.next_if(|(other, _)| other == key).map_or(&empty, |(_, row)| row);
            let due = edits.merged(past);
            if as_read(row) != due {
                return Err(mismatch(reader, reading.bucket, key, &as_read(row), &due));
            }
        }
        shown.next().map_or(Ok(()), |(key, row)| Err(mismatch(reader, reading.bucket, key, row, &empty)))
    }

    /// Requires readings to show all of each group that they show part of, and each group of `past` but for an excused writer's lost ones.
    pub(super) fn check_tracers(
        &self,
        readings: &[Reading],
        past: &Past,
        (loss, is_excused): (&Loss, &dyn Fn(WriterId) -> bool),
        reader: &dyn fmt::Display,
    ) -> Verdict {
        let rows = readings.iter().flat_map(|reading| &reading.rows);
        let shown = Vec::from_iter(rows.flat_map(|(_, row)| row.dots()));
        let is_due = |write: &&Write| {
            let is_safe = loss.kept.includes(write.group)
                || !loss.before.includes(write.group)
                || !is_excused(write.version.dot.writer);
            (is_safe && past.includes(write.group)) || shown.contains(&write.version.dot)
        };
        for Reading { bucket, rows, stopped_at } in readings {
            let is_read =
                |key: &String| key.contains('!') && stopped_at.as_ref().is_none_or(|last| key <= last);
            for (key, edits) in self.buckets.get(bucket).into_iter().flatten().filter(|(key, _)| is_read(key))
            {
                let Some(due) = edits.writes.iter().rfind(is_due).map(|write| write.version.dot) else {
                    continue;
                };
                let traced = rows
                    .iter()
                    .find(|(other, _)| other == key)
                    .map(|(_, row)| row.dots())
                    .unwrap_or_default();
                Rule::Causality.require(traced.iter().any(|dot| dot.sequence >= due.sequence), || {
                    format!("{reader} shows {traced:?} in {bucket}, but all that it has seen implies {due}")
                })?;
            }
        }
        Ok(())
    }
}

impl Key {
    fn merged(&self, past: &Past) -> Row {
        let mut surviving: Vec<_> = self.writes.iter().filter(|write| write.survives_in(past)).collect();
        surviving.sort_by_key(|&write| (write.style, &write.version.value, write.version.dot));
        let versions = surviving.iter().rev().map(|write| write.version.clone()).collect();
        let added = self.additions.iter().filter(|(group, _)| past.includes(*group));
        Row { versions, count: added.map(|(_, amount)| amount).sum(), ..Row::default() }
    }
}

impl Write {
    fn survives_in(&self, past: &Past) -> bool {
        past.includes(self.group) && !self.replaced_by.iter().any(|&later| past.includes(later))
    }
}

impl Seen {
    fn includes(&self, dot: Dot) -> bool {
        match self {
            Self::Everything => true,
            Self::Only(dots) => dots.iter().any(|seen| seen.unsalted() == dot),
        }
    }
}

/// A row with its values as an app gets them, each under the name of its group.
fn as_read(row: &Row) -> Row {
    let mut row = row.clone();
    for Version { dot, value } in &mut row.versions {
        *dot = dot.unsalted();
        *value = value.slice_ref(register::value_of(value));
    }
    row
}

/// A tracer that lags means that a whole group is missing from the bucket. Any other difference is a wrong merge.
fn mismatch(reader: &dyn fmt::Display, bucket: Bucket, key: &str, shown: &Row, due: &Row) -> Violation {
    let describe = |row: &Row| {
        let dots: Vec<_> = row.dots().iter().map(Dot::to_string).collect();
        format!("writes [{}] and count {}", dots.join(", "), row.count)
    };
    let rule = if key.contains('!') { Rule::Causality } else { Rule::Exactness };
    let (scope, shown, due) = (bucket.scope, describe(shown), describe(due));
    rule.broken(format!(
        "{reader} shows {scope}:{key:?} with {shown}, but all that it has seen implies {due}"
    ))
}
