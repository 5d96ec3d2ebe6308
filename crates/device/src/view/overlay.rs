//! The net effect on each row of the device's own groups that no cut covers yet.
//!
//! Replaying a row's edits at every read would make a hot counter, or a right that sells all day, slower
//! with each sale made offline. So edits are folded in as they are committed, and folded out again, oldest
//! first, as cuts cover them. Both take constant time, and so does a read.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound;

use seamline_core::{Dot, Edit, Op, Row, Scope, Units, WriterId};

use super::Place;

#[derive(Debug, Default)]
pub(super) struct Overlay {
    scopes: BTreeMap<Scope, BTreeMap<String, Delta>>,
}

#[derive(Debug, Clone, Default)]
struct Delta {
    /// How many edits are folded in.
    edits: usize,
    /// Each run's last write or removal, oldest first. It also names all that the run's earlier ones replaced.
    writes: Vec<(Dot, Op)>,
    /// Oldest first.
    erasures: VecDeque<Op>,
    count: i64,
    spent: Units,
    handed_back: Units,
}

impl Overlay {
    /// Adds an edit of the newest group.
    pub fn fold(&mut self, dot: Dot, edit: &Edit) {
        let delta = self.scopes.entry(edit.scope).or_default().entry(edit.key.clone()).or_default();
        delta.edits += 1;
        match &edit.op {
            Op::Write { .. } | Op::Remove { .. } => {
                let mut op = edit.op.clone();
                if let Some((_, mut earlier)) = delta.writes.pop_if(|(last, _)| last.writer == dot.writer) {
                    replaced(&mut op).append(replaced(&mut earlier));
                }
                delta.writes.push((dot, op));
            }
            Op::Erase(..) => delta.erasures.push_back(edit.op.clone()),
            Op::Add(amount) => delta.count = delta.count.wrapping_add(*amount),
            Op::Spend(units, _) => delta.spent = &delta.spent | units,
            Op::HandBack(units) => delta.handed_back = &delta.handed_back | units,
            Op::Revise(_) | Op::Retire | Op::ConfirmHandBack(_) => {}
        }
    }

    /// Takes out an edit of the oldest group, if its row is kept here at all.
    pub fn unfold(&mut self, dot: Dot, edit: &Edit) {
        let Some(rows) = self.scopes.get_mut(&edit.scope) else { return };
        let Some(delta) = rows.get_mut(&edit.key) else { return };
        match &edit.op {
            Op::Write { replaces, .. } | Op::Remove { replaces } => {
                delta.writes.retain(|(last, _)| *last != dot);
                if let Some((_, later)) = delta.writes.first_mut() {
                    let replaces = BTreeSet::from_iter(replaces);
                    replaced(later).retain(|named| !replaces.contains(named));
                }
            }
            Op::Erase(..) => drop(delta.erasures.pop_front()),
            Op::Add(amount) => delta.count = delta.count.wrapping_sub(*amount),
            Op::Spend(units, _) => delta.spent = &delta.spent - units,
            Op::HandBack(units) => delta.handed_back = &delta.handed_back - units,
            Op::Revise(_) | Op::Retire | Op::ConfirmHandBack(_) => {}
        }
        delta.edits -= 1;
        if delta.edits == 0 {
            rows.remove(&edit.key);
        }
    }

    /// Lays the edits of one row over what the cut has there.
    pub fn apply(&self, scope: Scope, key: &str, row: &mut Row) {
        /// Sums and unions ignore the dot that they are merged under.
        const ANY: Dot = Dot { writer: WriterId([0; 10]), sequence: 0 };

        let Some(delta) = self.scopes.get(&scope).and_then(|rows| rows.get(key)) else { return };
        for (dot, op) in &delta.writes {
            row.merge(*dot, op);
        }
        delta.erasures.iter().for_each(|erasure| row.merge(ANY, erasure));
        row.merge(ANY, &Op::Add(delta.count));
        if !delta.spent.is_empty() {
            row.merge(ANY, &Op::Spend(delta.spent.clone(), Vec::new()));
        }
        if !delta.handed_back.is_empty() {
            row.merge(ANY, &Op::HandBack(delta.handed_back.clone()));
        }
    }

    /// Copies what another overlay has for a row, be that nothing, unless this one has the row already.
    pub fn remember(&mut self, other: &Self, scope: Scope, key: &str) {
        if !self.touches(scope, key) {
            let delta = other.scopes.get(&scope).and_then(|rows| rows.get(key)).cloned();
            self.scopes.entry(scope).or_default().insert(key.to_owned(), delta.unwrap_or_default());
        }
    }

    /// Takes another overlay's rows, except those that this one has.
    pub fn fill_from(&mut self, other: Self) {
        for (scope, mut rows) in other.scopes {
            let own = self.scopes.entry(scope).or_default();
            rows.append(own);
            *own = rows;
        }
    }

    /// [Remembers](Self::remember) every row of an `old` overlay, and every row that only the `new` one has.
    pub fn remember_all(&mut self, old: Self, new: &Self) {
        self.fill_from(old);
        new.places().for_each(|(scope, key)| self.remember(&Self::default(), scope, &key));
    }

    /// Whether a row is here.
    pub fn touches(&self, scope: Scope, key: &str) -> bool {
        self.scopes.get(&scope).is_some_and(|rows| rows.contains_key(key))
    }

    /// Every row that is here.
    pub fn places(&self) -> impl Iterator<Item = Place> {
        self.scopes.iter().flat_map(|(&scope, rows)| rows.keys().map(move |key| (scope, key.clone())))
    }

    /// The edited keys of a scope from `start` on, in order.
    pub fn keys(&self, scope: Scope, start: Bound<&str>) -> impl Iterator<Item = &String> {
        let rows = self.scopes.get(&scope).map(|rows| rows.range::<str, _>((start, Bound::Unbounded)));
        rows.into_iter().flatten().map(|(key, _)| key)
    }
}

fn replaced(op: &mut Op) -> &mut Vec<Dot> {
    match op {
        Op::Write { replaces, .. } | Op::Remove { replaces } => replaces,
        _ => unreachable!("only writes and removals are kept whole"),
    }
}
