//! Working out the [`Remarks`] on a device's group.

use seamline_core::erasure::PUT_AWAY_KEY;
use seamline_core::{Edit, Identity, Op, Role, Roles, Salt, key};
use seamline_store::Remarks;

/// The remarks on a group, if it needs any. `creations` are among `edits`.
///
/// A built-in role may change any row, so no edit of its is refused. But one of a key that other roles write only once
/// counts as a creation too, so that the hosts raise the alarm if it changes or erases what is there.
/// Archiving is meant to do that, and an erasure can [change no sale](seamline_core::erasure::erasable).
pub(super) fn remark_on(
    (identity, roles): (&Identity, &Roles),
    salt: Salt,
    edits: &[Edit],
    creations: &[&Edit],
) -> Option<Remarks> {
    let (mut places, mut creations) = (Vec::new(), creations.iter().peekable());
    let is_built_in = !matches!(identity.role, Role::Defined(_));
    let is_archiving = is_built_in && edits.iter().any(|edit| edit.key == PUT_AWAY_KEY);
    let is_meant = |edit: &Edit| match edit.op {
        Op::Remove { .. } => is_archiving,
        Op::Erase(..) => true,
        _ => false,
    };
    for (place, edit) in edits.iter().filter(|edit| !key::is_system(&edit.key)).enumerate() {
        if creations.next_if(|creation| std::ptr::eq(**creation, edit)).is_some()
            || (is_built_in && !is_meant(edit) && roles.is_written_once(&edit.key))
        {
            places.push(place);
        }
    }
    let has_write = edits.iter().any(|edit| matches!(edit.op, Op::Write { .. }));
    (has_write || !places.is_empty()).then_some(Remarks { device: identity.device, creations: places, salt })
}
