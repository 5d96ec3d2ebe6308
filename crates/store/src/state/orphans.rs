//! Groups whose causes were lost in a restore.
//!
//! Merging relies on a write arriving before whatever replaces it. After a restore that can fail. Two outboxes may
//! hold a write and its replacement, the order between them was in lanes that are gone, and each is uploaded when its
//! device comes back. Hosts that got them in different orders would differ for good.
//!
//! So in a restored cluster, an edit that replaces a version which has not arrived leaves a note, and that version
//! is dropped when it comes. A note goes when its group comes, or its writer's mark passes it. Which notes there are thus
//! depends on which groups were merged and not on their order, so they can be ordinary rows, copied and compared.
//!
//! | key | its count |
//! | --- | --- |
//! | `$replaced/<writer>` | how many notes there are for the writer, so that a group with none costs one lookup |
//! | `$replaced/<writer>/<sequence>/<digest of the key>` | 1: that version was replaced before it came |

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use seamline_core::{Dot, Group, Op, Row, Scope, WriterId};

use super::merge::{Marks, Rows};
use super::{State, late};
use crate::disk::Result;

pub(super) const NOTES_PREFIX: &str = "$replaced/";

fn count_key(writer: WriterId) -> String {
    format!("{NOTES_PREFIX}{writer}")
}

fn notes_prefix(dot: Dot) -> String {
    format!("{NOTES_PREFIX}{}/{:016x}/", dot.writer, dot.sequence)
}

fn note_key(dot: Dot, key: &str) -> String {
    format!("{}{}", notes_prefix(dot), dot.writer.derive("note", key.as_bytes()))
}

impl State {
    /// Turns a group's writes that are already replaced into removals, and notes what it replaces ahead of time.
    /// `marks` must include the group itself, and `scopes` are those that it is new to. Returns how many notes it left.
    pub(super) fn adopt(
        &mut self,
        group: &mut Group,
        scopes: &[Scope],
        marks: &Marks,
        rows: &mut Rows,
    ) -> Result<usize> {
        let mut left = 0;
        for &scope in scopes {
            let notes = self.take_notes(scope, group, rows)?;
            for edit in group.edits.iter_mut().filter(|edit| edit.scope == scope) {
                let (Op::Write { replaces, .. } | Op::Remove { replaces }) = &mut edit.op else { continue };
                for &early in replaces.iter() {
                    if !self.has_merged(scope, early, marks)? {
                        self.leave_note(scope, early, &edit.key, rows)?;
                        left += 1;
                    }
                }
                if !notes.is_empty() && notes.contains(&note_key(group.dot, &edit.key)) {
                    edit.op = Op::Remove { replaces: std::mem::take(replaces) };
                }
            }
        }
        Ok(left)
    }

    fn changing_note<'a>(&mut self, scope: Scope, key: String, rows: &'a mut Rows) -> Result<&'a mut Row> {
        rows.notes.insert((scope, key.clone()));
        let index = self.open_row((scope, key), rows)?;
        Ok(&mut rows.all[index])
    }

    fn leave_note(&mut self, scope: Scope, early: Dot, key: &str, rows: &mut Rows) -> Result<()> {
        let earlier = std::mem::replace(&mut self.changing_note(scope, note_key(early, key), rows)?.count, 1);
        self.changing_note(scope, count_key(early.writer), rows)?.count += 1 - earlier;
        Ok(())
    }

    /// Removes the notes for a group and for any that can no longer come, and returns their keys.
    fn take_notes(&mut self, scope: Scope, group: &Group, rows: &mut Rows) -> Result<BTreeSet<String>> {
        let (dot, place) = (group.dot, (scope, count_key(group.dot.writer)));
        let count = rows
            .all
            .get(&place)
            .map_or_else(|| self.row(scope, &place.1).map(|it| it.count), |it| Ok(it.count));
        if count? == 0 {
            return Ok(BTreeSet::new());
        }
        let prefix = if late::is_late(group) { notes_prefix(dot) } else { format!("{}/", place.1) };
        let end = format!("{}~", notes_prefix(dot));
        let changing = rows.notes.range((scope, prefix.clone())..(scope, end.clone()));
        let mut notes: BTreeSet<_> = changing.map(|(_, key)| key.clone()).collect();
        self.scan(scope, &prefix, None, |stored| {
            if stored.key >= end.as_str() {
                return Ok(ControlFlow::Break(()));
            }
            notes.insert(stored.key.to_owned());
            Ok(ControlFlow::Continue(()))
        })?;
        let mut taken = BTreeSet::new();
        for note in notes {
            if std::mem::take(&mut self.changing_note(scope, note.clone(), rows)?.count) > 0 {
                taken.insert(note);
            }
        }
        self.changing_note(scope, place.1, rows)?.count -= taken.len() as i64;
        Ok(taken)
    }
}

#[cfg(test)]
#[cfg(feature = "rocksdb")]
mod tests {
    use seamline_core::{Edit, Incarnation};

    use super::*;
    use crate::frontier::Frontier;
    use crate::state::Readiness;
    use crate::storage::Database;

    fn dot(writer: u8, sequence: u64) -> Dot {
        Dot { writer: WriterId([writer; 10]), sequence }
    }

    /// Writer 1's write is in its outbox, 2 replaced it, and 3 replaced that and also a write of 1's that is lost.
    #[test]
    fn writes_and_their_replacements_merge_alike_in_any_order() -> Result<()> {
        let scope = "north".parse().unwrap();
        let write = |dot: Dot, replaces| {
            let op = Op::Write { replaces, value: dot.to_string().into() };
            Group { dot, home: scope, edits: vec![Edit { scope, key: "key".into(), op }] }
        };
        let groups = [
            write(dot(1, 5), vec![]),
            write(dot(2, 1), vec![dot(1, 5)]),
            write(dot(3, 1), vec![dot(2, 1), dot(1, 4), dot(4, 1)]),
        ];
        let mut digests = Vec::new();
        for order in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
            for together in [1, 3] {
                let directory = tempfile::tempdir().unwrap();
                let mut state = State::open(Box::new(Database::open(directory.path())?), 10)?;
                state.expect_orphans(Incarnation(1));
                state.start_scope(scope, Readiness::Replaying(Frontier::default()))?;
                for step in order.map(|index| groups[index].clone()).chunks(together) {
                    state.replay(scope, step.to_vec(), Frontier::default())?;
                }
                assert_eq!(state.row(scope, "key")?.dots(), [dot(3, 1)]);
                digests.push(state.digest(scope));
            }
        }
        assert!(digests.iter().all(|digest| *digest == digests[0]));
        Ok(())
    }

    #[test]
    fn notes_make_no_large_row_and_all_go_when_their_writer_passes_them() -> Result<()> {
        let (scope, directory) = ("north".parse().unwrap(), tempfile::tempdir().unwrap());
        let mut state = State::open(Box::new(Database::open(directory.path())?), 10)?;
        state.expect_orphans(Incarnation(1));
        state.start_scope(scope, Readiness::Hosted)?;
        let mut remove = |dot, replaces| {
            let edits = vec![Edit { scope, key: "k".repeat(500), op: Op::Remove { replaces } }];
            state.replay(scope, vec![Group { dot, home: scope, edits }], Frontier::default())?;
            let mut sizes = Vec::new();
            state.scan(scope, NOTES_PREFIX, None, |stored| {
                sizes.push(stored.bytes());
                Ok(ControlFlow::Continue(()))
            })?;
            Result::Ok(sizes)
        };
        let sizes = remove(dot(2, 1), (1..=1000).map(|sequence| dot(1, sequence)).collect())?;
        assert!(sizes.len() == 1001 && sizes.iter().all(|&bytes| bytes < 100));
        assert_eq!(remove(dot(1, 400), Vec::new())?.len(), 601);
        assert_eq!(remove(dot(1, 1000), Vec::new())?.len(), 0);
        Ok(())
    }
}
