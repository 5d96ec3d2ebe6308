//! Edits that replace a version which has not arrived.
//!
//! Merging relies on a write arriving before whatever replaces it. An honest device breaks that only when history is lost:
//! the order between a write and its replacement was in lanes that are gone. A dishonest one can break it at will, by
//! uploading its own write to one server and the removal to another.
//!
//! So an edit leaves a *note* for each version that it names, and a version that has a note is dropped as it comes. A write
//! and its replacement then commute, and no server has to judge which was first. A note is left even if its version has
//! arrived, since it may not have at another host. Notes are marks, so equal marks still mean equal rows.
//!
//! That is safe because a version's name is [salted](Dot::salted). A device can name only what it was shown or wrote
//! itself, so it cannot cancel what another has yet to write.
//!
//! Seamline's own rows need no notes. No device may replace their versions, and a server replaces only those in its cut.

use seamline_core::{Dot, Edit, Group, Op, Scope, WriterId, codec, fail_point, key};

use super::merge::{Applied, Marks};
use super::{State, Surcharge};
use crate::disk::Result;

/// What a note is charged as, if its version's group has not arrived. An honest device leaves few such, and each is a guess
/// at a salt if a thief does.
const GUESS_ENTRIES: usize = 256;

fn of_note(version: Dot, key: &str) -> WriterId {
    version.writer.derive("note", &codec::encode(&(version.sequence, key)))
}

impl State {
    /// Leaves a group's notes in a scope. Every copy of it does, so that hosts' marks agree even if one is a forgery.
    pub(super) fn leave_notes(
        &self,
        scope: Scope,
        group: &Group,
        marks: &mut Marks,
        applied: &mut Applied,
    ) -> Result<()> {
        let mut guesses = 0;
        for edit in group.edits.iter().filter(|edit| edit.scope == scope && !key::is_system(&edit.key)) {
            for &version in edit.replaces() {
                let note = Dot { writer: of_note(version, &edit.key), sequence: 1 };
                let is_new = self.advance_mark(scope, note, marks)?;
                guesses += usize::from(is_new && !self.has_merged(scope, version.unsalted(), marks)?);
            }
        }
        if guesses > 0 {
            let (writer, entries) = (group.dot.writer, guesses * GUESS_ENTRIES);
            applied.surcharges.push(Surcharge { writer, entries, bytes: 0 });
        }
        Ok(())
    }

    /// Whether an edit writes a version that was replaced before it came.
    pub(super) fn is_replaced_already(&self, version: Dot, edit: &Edit, marks: &Marks) -> Result<bool> {
        Ok(matches!(edit.op, Op::Write { .. })
            && !key::is_system(&edit.key)
            && !fail_point!("replaced-version-comes-back")
            && self.coming_mark(edit.scope, of_note(version, &edit.key), marks)? > 0)
    }
}
