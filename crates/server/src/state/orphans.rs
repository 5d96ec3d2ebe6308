//! Groups whose causes were lost in a restore.
//!
//! Merging relies on a write arriving before whatever replaces it. After a restore that can fail. Two outboxes may
//! hold a write and its replacement, the order between them was in lanes that are gone, and each is uploaded when its
//! device comes back. Hosts that got them in different orders would differ for good.
//!
//! So in a restored cluster, an edit that replaces a version which has not arrived leaves a note, and that version
//! is dropped when it comes. A note goes when its group comes, or its writer's mark passes it. Which notes there are thus
//! depends on which groups were merged and not on their order, so they can be ordinary rows, copied and compared.

use seamline_core::{Bytes, Group, Op, Scope, Version, WriterId};

use super::merge::{Marks, Rows};
use super::{State, late};
use crate::disk::Result;

/// Each version in this row is one of the writer's that was replaced before it came. Its value is the key.
fn notes_key(writer: WriterId) -> String {
    format!("$replaced/{writer}")
}

impl State {
    /// Turns a group's writes that are already replaced into removals, and notes what it replaces ahead of time.
    /// `marks` must include the group itself, and `scopes` are those that it is new to.
    pub(super) fn adopt(
        &mut self,
        group: &mut Group,
        scopes: &[Scope],
        marks: &Marks,
        rows: &mut Rows,
    ) -> Result<()> {
        for &scope in scopes {
            let replaced_keys = self.take_notes(scope, group, rows)?;
            for edit in group.edits.iter_mut().filter(|edit| edit.scope == scope) {
                let (Op::Write { replaces, .. } | Op::Remove { replaces }) = &mut edit.op else { continue };
                for &early in replaces.iter() {
                    if !self.has_merged(scope, early, marks)? {
                        self.leave_note(scope, Version { dot: early, value: edit.key.clone().into() }, rows)?;
                    }
                }
                if replaced_keys.iter().any(|key| key == edit.key.as_bytes()) {
                    edit.op = Op::Remove { replaces: std::mem::take(replaces) };
                }
            }
        }
        Ok(())
    }

    fn leave_note(&mut self, scope: Scope, note: Version, rows: &mut Rows) -> Result<()> {
        let notes = &mut self.changing_row(scope, notes_key(note.dot.writer), rows)?.versions;
        if let Err(index) = notes.binary_search_by_key(&(note.dot, &note.value), |it| (it.dot, &it.value)) {
            notes.insert(index, note);
        }
        Ok(())
    }

    /// Removes the notes for a group and for any that can no longer come, and returns the keys of the former.
    fn take_notes(&mut self, scope: Scope, group: &Group, rows: &mut Rows) -> Result<Vec<Bytes>> {
        let (dot, place) = (group.dot, (scope, notes_key(group.dot.writer)));
        if !rows.contains_key(&place) && self.row(scope, &place.1)?.is_empty() {
            return Ok(Vec::new());
        }
        let notes = &mut self.changing_row(scope, place.1, rows)?.versions;
        let first = if late::is_late(group) { notes.partition_point(|note| note.dot < dot) } else { 0 };
        let passed = notes.drain(first..notes.partition_point(|note| note.dot <= dot));
        Ok(passed.filter(|note| note.dot == dot).map(|note| note.value).collect())
    }
}

#[cfg(test)]
#[cfg(feature = "shell")]
mod tests {
    use seamline_core::{Dot, Edit, Incarnation};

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
}
