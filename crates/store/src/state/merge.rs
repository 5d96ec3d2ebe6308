//! Merging groups into the store.
//!
//! A group may come by twice: its device may upload it through two servers, and a copied scope replays part of the
//! log that the copy already had. Each scope keeps a *mark* for each writer and skips what is at or below it,
//! which works because a writer's groups arrive in order. Only a restore breaks that: see [`late`].

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use foldhash::fast::RandomState;
use indexmap::IndexMap;
use seamline_core::rights::TWICE_PREFIX;
use seamline_core::{Dot, Edit, Group, Op, Row, Scope, WriterId, codec, fail_point, invariant};

use super::large::{Surcharge, Unread};
use super::layout::{self, Changes};
use super::{DOUBTED_KEY, EncodedRows, MENDED_KEY, State, StoredRow, is_watchable, late, uses};
use crate::disk::Result;

/// What a [note](super::orphans) is charged as. It is dear because one group may have to remove all that have piled
/// up, and an honest device leaves few.
const NOTE_ENTRIES: usize = 256;
const CACHED_MARKS_MAX: usize = 1 << 18;

/// What some groups changed.
#[derive(Default)]
pub struct Applied {
    /// The rows' keys and new values, each once.
    pub rows: Vec<(Scope, (String, Row))>,
    /// Those of them that a device may watch, to be kept for longer.
    pub encoded: EncodedRows,
    /// The rows that changed too, but were too large to be among those. None is a system row.
    pub unread: Vec<Unread>,
    pub surcharges: Vec<Surcharge>,
    /// The groups that were new to their writers' homes.
    pub marks: Vec<Dot>,
    /// The scopes whose devices must be sent their shapes afresh.
    pub mended: Vec<Scope>,
    /// The scopes that met a second, different group under a dot.
    pub forged: Vec<(Scope, Dot)>,
    pub groups: u64,
    pub double_spends: u64,
}

/// Marks as they were and as they will be.
pub(super) type Marks = BTreeMap<(Scope, WriterId), (u64, u64)>;

/// The rows that a merge is changing.
#[derive(Default)]
pub(super) struct Rows {
    /// In the order in which they were first edited, which no hasher's seed can change.
    pub all: IndexMap<(Scope, String), Row, RandomState>,
    /// Those that are a restore's [notes](super::orphans), which are looked for by range.
    pub notes: BTreeSet<(Scope, String)>,
}

/// Whether a changed row calls for its scope's devices to be sent their shapes afresh.
fn voids_what_was_shown(key: &str, row: &Row) -> bool {
    key == MENDED_KEY || (key == DOUBTED_KEY && row.is_empty())
}

impl State {
    /// Merges groups into `scopes`, and returns the changes that the caller must write.
    pub(super) fn merge(&mut self, groups: Vec<Group>, scopes: &[Scope]) -> Result<(Applied, Changes)> {
        let (mut applied, mut rows, mut marks) = (Applied::default(), Rows::default(), Marks::new());
        rows.all.reserve(groups.iter().map(|group| group.edits.len()).sum());
        let mut edits = groups.iter().flat_map(|group| &group.edits).filter(|it| scopes.contains(&it.scope));
        self.store.prefetch(&mut |key| edits.next().map(|edit| layout::put_row(key, edit.scope, &edit.key)));
        for mut group in groups {
            let (dot, is_late) = (group.dot, late::is_late(&group));
            let fresh = self.note_group(&group, scopes, &mut marks, &mut applied)?;
            if self.incarnation.is_restored() {
                let entries = self.adopt(&mut group, &fresh, &marks, &mut rows)? * NOTE_ENTRIES;
                applied.surcharges.extend((entries > 0).then_some(Surcharge {
                    writer: dot.writer,
                    entries,
                    bytes: 0,
                }));
            }
            let is_recounted = |edit: &Edit| {
                fail_point!("repeated-add-counted")
                    && matches!(edit.op, Op::Add(_))
                    && scopes.contains(&edit.scope)
            };
            for mut edit in
                group.edits.into_iter().filter(|edit| fresh.contains(&edit.scope) || is_recounted(edit))
            {
                let dot = if is_late { self.put_in_order(dot, &mut edit, &mut marks)? } else { dot };
                applied.double_spends += u64::from(self.merge_edit(dot, edit, &mut rows)?);
            }
        }
        let spilled = self.settle_spills(&mut rows, &mut applied)?;
        applied.rows = rows.all.into_iter().map(|((scope, key), row)| (scope, (key, row))).collect();
        invariant!(
            applied.rows.iter().all(|(scope, _)| scopes.contains(scope)),
            "a merge changes only the scopes it is for"
        );
        applied.encoded = EncodedRows::with_capacity(applied.rows.len());
        let mut changes = Changes::with_capacity(applied.rows.len() + marks.len() + 8);
        for &scope in scopes {
            self.change_rows(scope, &mut applied, &mut changes)?;
        }
        spilled.iter().for_each(|(key, value)| changes.set(key, value));
        self.change_marks(marks, &mut changes);
        Ok((applied, changes))
    }

    /// Advances the marks for a group, and returns those of `scopes` that it is new to.
    fn note_group(
        &mut self,
        group: &Group,
        scopes: &[Scope],
        marks: &mut Marks,
        applied: &mut Applied,
    ) -> Result<Vec<Scope>> {
        let (dot, is_late) = (group.dot, late::is_late(group));
        let (mut fresh, mut is_forged) = (Vec::new(), None);
        for scope in group.scopes().into_iter().filter(|scope| scopes.contains(scope)) {
            if *is_forged.get_or_insert_with(|| self.namesakes.meet(group)) {
                applied.forged.push((scope, dot));
            }
            let note = if is_late && !fail_point!("late-group-skipped") {
                Self::note_late
            } else {
                Self::advance_mark
            };
            if note(self, scope, dot, marks)? {
                fresh.push(scope);
            }
        }
        if fresh.contains(&group.home) {
            if is_late {
                self.note_latest(group.home, dot, marks)?;
            }
            applied.marks.push(dot);
        }
        applied.groups += u64::from(!fresh.is_empty());
        Ok(fresh)
    }

    /// A mark as it will be once `marks` are written.
    pub(super) fn coming_mark(&self, scope: Scope, writer: WriterId, marks: &Marks) -> Result<u64> {
        marks.get(&(scope, writer)).map_or_else(|| self.mark(scope, writer), |&(_, mark)| Ok(mark))
    }

    /// Returns whether the group is new to the scope.
    pub(super) fn advance_mark(&self, scope: Scope, dot: Dot, marks: &mut Marks) -> Result<bool> {
        match marks.entry((scope, dot.writer)) {
            Entry::Occupied(mut entry) if dot.sequence > entry.get().1 => entry.get_mut().1 = dot.sequence,
            Entry::Occupied(_) => return Ok(false),
            Entry::Vacant(entry) => match self.mark(scope, dot.writer)? {
                mark if dot.sequence > mark => drop(entry.insert((mark, dot.sequence))),
                mark if fail_point!("group-merged-twice") => drop(entry.insert((mark, mark))),
                _ => return Ok(false),
            },
        }
        Ok(true)
    }

    /// Returns whether the edit used a unit of a right for a second time, or says that one is out on two rights.
    fn merge_edit(&mut self, dot: Dot, edit: Edit, rows: &mut Rows) -> Result<bool> {
        let index = self.open_row((edit.scope, edit.key), rows)?;
        let (place, row) = rows.all.get_index_mut(index).expect("the row was just opened");
        self.merge_op(place, row, dot, &edit.op)
    }

    fn merge_op(&mut self, place: &(Scope, String), row: &mut Row, dot: Dot, op: &Op) -> Result<bool> {
        let (scope, key) = place;
        let is_out_twice = key.starts_with(TWICE_PREFIX) && uses::lists_more_twice(row, op);
        let twice = uses::merge(row, dot, op, uses::may_be_lost(key, self.incarnation));
        self.merge_spilled(place, row, dot, op)?;
        if twice {
            tracing::error!(%dot, %scope, "alarm: a right was used twice; both uses are kept");
        }
        Ok(twice || is_out_twice)
    }

    /// Returns where a row is among those that this merge will write.
    pub(super) fn open_row(&mut self, place: (Scope, String), rows: &mut Rows) -> Result<usize> {
        let entry = rows.all.entry(place);
        let index = entry.index();
        if let indexmap::map::Entry::Vacant(entry) = entry {
            let row = self.take_out_row(entry.key().0, &entry.key().1)?;
            entry.insert(row);
        }
        Ok(index)
    }

    /// Reads a row that is about to change, and takes it out of its scope's digest.
    fn take_out_row(&mut self, scope: Scope, key: &str) -> Result<Row> {
        layout::put_row(&mut self.key_buffer, scope, key);
        let Some(value) = self.store.get(&self.key_buffer)? else { return Ok(Row::default()) };
        let stored = StoredRow::parse(&*self.store, scope, key.as_bytes(), &value)?;
        let (row, tally) = stored.head()?;
        if !row.is_empty() || tally.is_some() {
            let kept = self.scopes.get_mut(&scope).expect("only kept scopes change");
            kept.digest.rows.subtract(&self.key_buffer, stored.encoded);
        }
        if let Some(tally) = tally {
            self.open_spill(scope, key, tally);
        }
        Ok(row)
    }

    fn change_rows(&mut self, scope: Scope, applied: &mut Applied, changes: &mut Changes) -> Result<()> {
        let rows = || applied.rows.iter().filter(|(other, _)| *other == scope).map(|(_, keyed)| keyed);
        let (kept, stamp) =
            (self.scopes.get_mut(&scope).expect("only kept scopes change"), self.history.stamp);
        // No device has seen a scope that is not hosted yet, so none needs to be told of its changes.
        let is_hosted = kept.is_hosted();
        let may_be_watched = |key: &str| is_hosted && is_watchable(key);
        let removed = rows().filter(|(key, row)| row.is_empty() && may_be_watched(key));
        let removed: Vec<&str> = removed.map(|(key, _)| key.as_str()).collect();
        kept.graveyard.bury(&*self.store, (scope, stamp), &removed, self.tombstones, changes)?;

        let (stored_key, mut value) = (&mut self.key_buffer, codec::encode(&stamp));
        let stamp_bytes = value.len();
        for (key, row) in rows() {
            layout::put_row(stored_key, scope, key);
            value.truncate(stamp_bytes);
            value = codec::encode_onto(value, row);
            if !row.is_empty() {
                kept.digest.rows.add(stored_key, &value[stamp_bytes..]);
            }
            if may_be_watched(key) {
                applied.encoded.push(scope, key, &value[stamp_bytes..]);
            }
            changes.set(stored_key, (!row.is_empty() || may_be_watched(key)).then_some(&value));
        }
        if rows().any(|(key, row)| voids_what_was_shown(key, row)) {
            if !fail_point!("devices-keep-mended-rows") {
                kept.graveyard.horizon = stamp;
            }
            applied.mended.push(scope);
        }
        Ok(())
    }

    fn change_marks(&mut self, marks: Marks, changes: &mut Changes) {
        if self.cached_marks.len() > CACHED_MARKS_MAX {
            self.cached_marks.clear();
        }
        let mut scopes = Vec::new();
        for ((scope, writer), (old, new)) in marks {
            invariant!(new > old, "a watermark only rises");
            let (key, value) = (layout::mark(scope, writer), codec::encode(&new));
            let digest = &mut self.kept_mut(scope).digest;
            if old > 0 {
                digest.marks.subtract(&key, &codec::encode(&old));
            }
            digest.marks.add(&key, &value);
            changes.push((key, Some(value)));
            self.cached_marks.insert((scope, writer), new);
            scopes.push(scope);
        }
        scopes.dedup();
        changes.extend(scopes.into_iter().map(|scope| self.kept_change(scope)));
    }
}
