//! Edits that replace a version which has not arrived.
//!
//! Merging relies on a write arriving before whatever replaces it. An honest device breaks that only when history is lost:
//! the order between a write and its replacement was in lanes that are gone. A dishonest one can break it at will, by
//! uploading its own write to one server and the removal to another.
//!
//! So an edit leaves a *note* for each version that it names and that may yet come, and a version that has a note is dropped
//! as it comes, with the note. A write and its replacement then commute, and no server has to judge which was first.
//!
//! A version cannot come once the scope has merged a group under its dot, since any other copy is skipped. So hosts that met
//! two groups in different orders have the same rows, but may not have the same notes, and do not compare those.
//!
//! That is safe because a version's name is [salted](Dot::salted). A device can name only what it was shown or wrote
//! itself, so it cannot cancel what another has yet to write.
//!
//! Seamline's own rows need no notes. No device may replace their versions, and a server replaces only those in its cut.

use std::collections::BTreeMap;

use seamline_core::{Dot, Edit, Group, Op, Scope, codec, fail_point, key};

use super::layout::{Changes, Drawer};
use super::merge::{Applied, Marks};
use super::{State, Surcharge};
use crate::disk::Result;

/// What a note is charged as. An honest device leaves few, and each is a guess at a salt if a thief does.
const GUESS_ENTRIES: usize = 256;

/// The notes that the merge under way has met, by their keys in the store: whether each was there, and whether it will be.
pub(super) type Notes = BTreeMap<(Scope, Vec<u8>), (bool, bool)>;

fn of_note(version: Dot, edit: &Edit) -> (Scope, Vec<u8>) {
    let name = version.writer.derive("note", &codec::encode(&(version.sequence, &edit.key)));
    (edit.scope, Drawer::Notes.key(edit.scope, &name.0))
}

impl State {
    /// Leaves the notes of a group that is new to a scope.
    pub(super) fn leave_notes(
        &self,
        scope: Scope,
        group: &Group,
        (marks, notes): (&Marks, &mut Notes),
        applied: &mut Applied,
    ) -> Result<()> {
        let mut guesses = 0;
        for edit in group.edits.iter().filter(|edit| edit.scope == scope && !key::is_system(&edit.key)) {
            for &version in edit.replaces() {
                if !self.has_merged(scope, version.unsalted(), marks)? || fail_point!("needless-notes") {
                    let note = of_note(version, edit);
                    let was_there = self.store.get(&note.1)?.is_some();
                    let (_, stays) = notes.entry(note).or_insert((was_there, was_there));
                    guesses += usize::from(!std::mem::replace(stays, true));
                }
            }
        }
        if guesses > 0 {
            let (writer, entries) = (group.dot.writer, guesses * GUESS_ENTRIES);
            applied.surcharges.push(Surcharge { writer, entries, bytes: 0 });
        }
        Ok(())
    }

    /// Whether an edit writes a version that was replaced before it came. Its note goes with this merge.
    pub(super) fn is_replaced_already(&self, version: Dot, edit: &Edit, notes: &mut Notes) -> Result<bool> {
        if !matches!(edit.op, Op::Write { .. })
            || key::is_system(&edit.key)
            || (notes.is_empty() && self.scopes[&edit.scope].digest.drawer(Drawer::Notes).bytes == 0)
            || fail_point!("replaced-version-comes-back")
        {
            return Ok(false);
        }
        let note = of_note(version, edit);
        // One that has been used still counts here, since a group may write a key twice.
        if let Some((_, stays)) = notes.get_mut(&note) {
            *stays = false;
            return Ok(true);
        }
        let was_there = self.store.get(&note.1)?.is_some();
        notes.extend(was_there.then_some((note, (true, false))));
        Ok(was_there)
    }

    pub(super) fn change_notes(&mut self, notes: Notes, changes: &mut Changes) {
        for ((scope, key), (_, stays)) in notes.into_iter().filter(|(_, (was, stays))| was != stays) {
            let sum = self.kept_mut(scope).digest.drawer_mut(Drawer::Notes);
            if stays {
                sum.add(&key, &[1])
            } else {
                sum.subtract(&key, &[1])
            }
            changes.push((key, stays.then(|| vec![1])));
        }
    }
}
