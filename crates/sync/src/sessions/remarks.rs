//! Working out the [`Remarks`] on a device's group.

use seamline_core::{DeviceId, Edit, Op, Salt, key};
use seamline_store::Remarks;

/// The remarks on a group, if it needs any. `creations` are among `edits`.
pub(super) fn remark_on(
    device: DeviceId,
    salt: Salt,
    edits: &[Edit],
    creations: &[&Edit],
) -> Option<Remarks> {
    let (mut places, mut creations) = (Vec::new(), creations.iter().peekable());
    for (place, edit) in edits.iter().filter(|edit| !key::is_system(&edit.key)).enumerate() {
        if creations.next_if(|creation| std::ptr::eq(**creation, edit)).is_some() {
            places.push(place);
        }
    }
    let has_write = edits.iter().any(|edit| matches!(edit.op, Op::Write { .. }));
    has_write.then_some(Remarks { device, creations: places, salt })
}
