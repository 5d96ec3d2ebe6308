//! What the server that takes a device's group tells the hosts that will merge it.
//!
//! Only that server knows whose the group is, what its role allows, and its salt. It says so in one more edit, after the
//! device's own and before any [late marker](super::late). That edit is never merged. A group with no write and no creation needs none.

use seamline_core::erasure::VOUCHER_KEY;
use seamline_core::{DeviceId, Edit, Group, Op, Salt, Scope, codec};
use serde::{Deserialize, Serialize};

use super::late::LATE_KEY;

const REMARKS_KEY: &str = "$r";

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Remarks {
    /// Whose the group is.
    pub device: DeviceId,
    /// The edits that its role allows only as creations, by their places among those of keys that are not Seamline's.
    pub creations: Vec<usize>,
    /// For the name of the versions that it writes. See [`super::orphans`].
    pub salt: Salt,
}

impl Remarks {
    /// The edit that carries them.
    pub fn edit(&self, home: Scope) -> Edit {
        let op = Op::Write { replaces: Vec::new(), value: codec::encode(self).into() };
        Edit { scope: home, key: REMARKS_KEY.into(), op }
    }

    /// Leaves a group with its writer's own edits, and returns its remarks.
    pub fn take(group: &mut Group) -> Option<Self> {
        let own = own_edits(&group.edits).len();
        group.edits.drain(own..).find_map(|edit| match edit.op {
            Op::Write { value, .. } => codec::decode(&value).ok(),
            _ => None,
        })
    }
}

/// A group's edits, less those that a server has added.
pub(super) fn own_edits(edits: &[Edit]) -> &[Edit] {
    let added =
        edits.iter().rev().take_while(|edit| [LATE_KEY, REMARKS_KEY, VOUCHER_KEY].contains(&&*edit.key));
    &edits[..edits.len() - added.count()]
}
