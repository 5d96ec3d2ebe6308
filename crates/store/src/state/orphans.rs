//! Edits that replace a version which has not arrived.
//!
//! Merging relies on a write arriving before whatever replaces it. An honest device breaks that only when history is lost:
//! two outboxes hold a write and its replacement, and the order between them was in lanes that are gone. A dishonest one
//! can break it at will, since another run's next dots are easy to guess.
//!
//! A host cannot tell such an edit by itself, since the version may have reached that host first. But the server that took
//! the group can, and [remarks](super::remarks) that the version is *early*. Then, at every host and in any order:
//!
//! | the version comes | so it is |
//! | --- | --- |
//! | on time, or in a cluster that was never restored | kept, beside the edit as if they were concurrent |
//! | as a [late](super::late) group, after a restore | replaced. The edit leaves a *note* for that |
//! | so, after the edit's device was revoked | kept. The server that takes it remarks on that |
//! | before another upload of the same edit | replaced, by that upload |
//!
//! So no device can cancel what another writes in touch with its servers, nor anything once it is revoked.
//! Notes are marks, and so is each list of early
//! versions that a group has come with. Which marks there are thus says what was merged, whatever the order.
//!
//! A server cannot check a scope that it does not host. There the edit replaces whatever has come, and hosts that differ
//! for that mend as after a forgery.

use seamline_core::{DeviceId, Dot, Edit, Group, Op, Scope, WriterId, codec};

use super::merge::{Applied, Marks};
use super::{Remarks, State, Surcharge};
use crate::disk::Result;

/// What a note is charged as. It is dear because it is kept for good, and an honest device leaves few.
const NOTE_ENTRIES: usize = 256;

/// Its mark is the id of the device that left it, or of the greatest of those.
fn of_note(version: Dot, key: &str) -> WriterId {
    version.writer.derive("note", &codec::encode(&(version.sequence, key)))
}

/// The versions that an edit of the group named `dot` names, but for those that it replaces by being its writer's next.
pub fn named_versions(dot: Dot, edit: &Edit) -> impl Iterator<Item = Dot> + '_ {
    edit.replaces().iter().copied().filter(move |it| it.writer != dot.writer || it.sequence > dot.sequence)
}

/// A removal of just these versions: its writer has none of its own.
pub(super) fn removal(edit: &Edit, replaces: Vec<Dot>) -> (Dot, Edit) {
    let edit = Edit { scope: edit.scope, key: edit.key.clone(), op: Op::Remove { replaces } };
    (Dot { writer: WriterId(*b"no-writer."), sequence: 0 }, edit)
}

impl State {
    /// Leaves a group's notes in a scope, and takes out of its edits there the early versions that they must not replace.
    /// Returns whether the group names any version there, and has not come with these early ones before.
    pub(super) fn spare_early_versions(
        &self,
        (scope, group): (Scope, &mut Group),
        remarks: &Remarks,
        marks: &mut Marks,
        applied: &mut Applied,
    ) -> Result<bool> {
        let (dot, is_restored) = (group.dot, self.incarnation.is_restored());
        let (mut names_any, mut notes) = (false, 0);
        for edit in group.edits.iter_mut().filter(|edit| edit.scope == scope) {
            let mut spared = std::collections::BTreeSet::new();
            for version in named_versions(dot, edit) {
                names_any = true;
                let is_early = remarks.early.contains(&(scope, version));
                let is_unchecked = remarks.unchecked.contains(&(scope, version));
                if is_restored && (is_early || is_unchecked) {
                    let note = Dot { writer: of_note(version, &edit.key), sequence: remarks.device.0.max(1) };
                    let is_new = self.advance_mark(scope, note, marks)?;
                    notes += usize::from(is_new && is_early);
                }
                if is_early && !self.yields_to_notes(scope, version, marks)? {
                    spared.insert(version);
                }
                if is_unchecked && !self.has_merged(scope, version, marks)? {
                    applied.suspects.insert(remarks.device);
                }
            }
            if let Op::Write { replaces, .. } | Op::Remove { replaces } = &mut edit.op {
                replaces.retain(|version| !spared.contains(version));
            }
        }
        if notes > 0 {
            applied.surcharges.push(Surcharge {
                writer: dot.writer,
                entries: notes * NOTE_ENTRIES,
                bytes: 0,
            });
        }
        if !names_any {
            return Ok(false);
        }
        let early: Vec<_> = remarks.early.iter().filter(|(other, _)| *other == scope).collect();
        let writer = dot.writer.derive("early", &codec::encode(&(dot.sequence, early)));
        self.advance_mark(scope, Dot { writer, sequence: 1 }, marks)
    }

    /// Whether an edit of a late group writes a version that was replaced before it came.
    pub(super) fn is_replaced_already(&self, dot: Dot, edit: &Edit, marks: &Marks) -> Result<bool> {
        Ok(matches!(edit.op, Op::Write { .. })
            && self.yields_to_notes(edit.scope, dot, marks)?
            && self.coming_mark(edit.scope, of_note(dot, &edit.key), marks)? > 0)
    }

    /// The device that has replaced what an edit writes, before it came.
    pub fn replacer(&self, dot: Dot, edit: &Edit) -> Result<Option<DeviceId>> {
        let may_have_note = self.incarnation.is_restored() && self.hosts(edit.scope);
        let mark = if may_have_note { self.mark(edit.scope, of_note(dot, &edit.key))? } else { 0 };
        Ok((mark > 0).then_some(DeviceId(mark)))
    }
}
