//! The root's record of the devices that have each tag, by which a site refuses the twin of another site's device.
//!
//! The record merges like any row, so a site with no uplink still enrols, by what it has heard. A device is recorded when it
//! greets a server. That also covers the devices of earlier formats, and those whose record a restore has lost.

use seamline_cluster::Current;
use seamline_core::{DeviceId, Dot, Edit, Group, Op, WriterId};
use seamline_store::disk::Result;

fn prefix(device: DeviceId) -> String {
    format!("$tag/{}/", device.tag())
}

fn key(device: DeviceId) -> String {
    format!("{}{device}", prefix(device))
}

fn is_recorded(device: DeviceId, current: &Current) -> Result<bool> {
    Ok(current.state.row(current.topology.root, &key(device))?.count > 0)
}

/// The group that records a device's tag, unless the root has that. Every server makes the same one.
pub(crate) fn note(device: DeviceId, current: &Current) -> Result<Option<Group>> {
    let root = current.topology.root;
    if !current.state.hosts(root) || is_recorded(device, current)? {
        return Ok(None);
    }
    let edit = Edit { scope: root, key: key(device), op: Op::Add(1) };
    let writer = WriterId::of_seam(root).derive("tag", edit.key.as_bytes());
    Ok(Some(Group { dot: Dot { writer, sequence: 1 }, home: root, edits: vec![edit] }))
}

/// Whether a newcomer's tag is on record only for other devices.
pub fn is_tag_taken(device: DeviceId, current: &Current) -> Result<bool> {
    let (root, state) = (current.topology.root, current.state);
    let is_known = state.hosts(root) && !state.rows(root, &prefix(device), None, 1)?.is_empty();
    Ok(is_known && !is_recorded(device, current)?)
}
