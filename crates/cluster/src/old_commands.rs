//! Whether a command of format 33 or 34 can have reached the cluster after some cut.
//!
//! Such a command noted none of its changes, so no restore can tell what it did after a backup. A server that speaks neither
//! format says so once in each incarnation, at its start. A cut with every member's row is followed by no such command,
//! unless an operator goes back to a release that takes them. Servers of that release merge these rows, and write none.
//!
//! | key in the root | value |
//! | --- | --- |
//! | `$speaks-from-35/<incarnation>/<server>` | a count, above zero |

use seamline_core::{Dot, Edit, Group, Op, ServerId, Topology, WriterId};
use seamline_store::State;
use seamline_store::disk::Result;

use crate::Current;

fn key(server: ServerId, topology: &Topology) -> String {
    format!("$speaks-from-35/{}/{server}", topology.incarnation)
}

impl Current<'_> {
    /// The group that writes this server's row, unless the root has that.
    pub fn bar_to_old_commands(&self) -> Result<Option<Group>> {
        let root = self.topology.root;
        let edit = Edit { scope: root, key: key(self.me, self.topology), op: Op::Add(1) };
        let dot = Dot { writer: WriterId::of_seam(root).derive("speaks", edit.key.as_bytes()), sequence: 1 };
        Ok((!self.state.is_merged(root, dot)?).then(|| Group { dot, home: root, edits: vec![edit] }))
    }
}

/// Whether a state has the row of every member of its topology.
pub fn bars_old_commands(state: &State, topology: &Topology) -> Result<bool> {
    for &server in topology.servers.keys() {
        if state.row(topology.root, &key(server, topology))?.count <= 0 {
            return Ok(false);
        }
    }
    Ok(true)
}
