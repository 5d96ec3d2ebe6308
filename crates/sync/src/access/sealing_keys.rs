//! The root's record of the keys with which each server has [sealed rights](seamline_core::rights::SealedRight).
//!
//! Only a server that is heard can add to the record. A shut-out copies that server's part onto the roll, which outlives a
//! restore. So the restored cluster can tell the seals that the member made from those made later with its key file.

use std::ops::ControlFlow;

use seamline_cluster::Current;
use seamline_core::{Dot, Edit, Group, KeyPrint, Op, RollDay, Scope, ServerId, WriterId, codec};
use seamline_store::State;
use seamline_store::disk::Result;

/// Years of daily restarts. More would let a server that keeps crashing fill the roll, which devices need too.
const ON_ROLL_MAX: usize = 1024;

fn prefix(server: ServerId) -> String {
    format!("$sealer/{server}/")
}

/// The group that records this server's key as of a date. The latest keys sort first.
pub(crate) fn note(sealing_key: KeyPrint, unix_s: u64, current: &Current) -> Group {
    let (root, key) = (current.topology.root, format!("{}{:016x}", prefix(current.me), !unix_s));
    let value = codec::encode(&(sealing_key, RollDay::of(unix_s))).into();
    let edit = Edit { scope: root, key, op: Op::Write { replaces: Vec::new(), value } };
    let writer = WriterId::of_seam(root).derive("sealing key", &codec::encode(&edit));
    Group { dot: Dot { writer, sequence: 1 }, home: root, edits: vec![edit] }
}

/// A server's latest keys. Only the root has any.
pub(super) fn latest(server: ServerId, scope: Scope, state: &State) -> Result<Vec<(KeyPrint, RollDay)>> {
    let mut keys = Vec::new();
    state.scan(scope, &prefix(server), None, |stored| {
        for version in &stored.decode()?.versions {
            keys.extend(codec::decode::<(KeyPrint, RollDay)>(&version.value));
        }
        Ok(if keys.len() < ON_ROLL_MAX { ControlFlow::Continue(()) } else { ControlFlow::Break(()) })
    })?;
    Ok(keys)
}
