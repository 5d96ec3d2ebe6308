//! Keeping gates of release 0.1.0 from lists that an archive has thinned. Such a gate admits any code that its list lacks.
//!
//! An archiver first *closes* each list, after which servers give that list to no device of format 33 that lacks it. The
//! archiver then makes sure that no enrolled gate is that old, and only then removes anything.

use std::collections::BTreeSet;

use seamline_core::{Edit, Identity, Op, Scope, Shape, Topology, WriterId};
use seamline_device::{Entry, Error, Transaction};

use super::MARKER;
use crate::books::{Book, Slot};
use crate::{GateList, Name, SaleName};

/// The gate lists that some rows are in.
pub fn lists_in(rows: &[Entry]) -> BTreeSet<GateList> {
    let listed = rows.iter().filter(|entry| entry.key.starts_with("gate/"));
    listed.filter_map(|entry| GateList::of_key(entry.scope, &entry.key)).collect()
}

/// The key that has a row once a day's list is closed.
fn closing_key(day: &str) -> String {
    format!("{MARKER}/gate/{day}")
}

/// If a prefix overlaps any gate lists: what the closing keys of those lists begin with.
pub fn closing_prefix(prefix: &str) -> Option<String> {
    let rest = if "gate/".starts_with(prefix) { "" } else { prefix.strip_prefix("gate/")? };
    rest.split('/').next().map(closing_key)
}

/// The list that a closing key of a site closes.
pub fn closed_list(site: Scope, key: &str) -> Option<GateList> {
    Some(GateList { site, day: key.strip_prefix(&closing_key(""))?.parse().ok()? })
}

/// Whether a closing key keeps a shape from a device of format 33.
///
/// A shape that is wider than the closed list is kept only from a device that may scan for that list.
pub fn closes(key: &str, shape: &Shape, topology: &Topology, identity: &Identity) -> bool {
    let Some(list) = closed_list(shape.scope, key) else { return false };
    let prefix = list.shape().prefix;
    shape.prefix.starts_with(&prefix)
        || (shape.covers(list.site, &prefix) && may_scan(topology, identity, &list))
}

/// Closes a list to devices of format 33.
pub fn close(transaction: &mut Transaction<'_>, list: &GateList) -> Result<(), Error> {
    transaction.put_unrecorded(list.site, &closing_key(list.day.as_str()), vec![1])
}

/// Whether a device's role lets it save scans in a list.
pub fn may_scan(topology: &Topology, identity: &Identity, list: &GateList) -> bool {
    let stamp = Name::stamp(identity.device, WriterId([0; 10]));
    let name = list.day.stamped(&stamp);
    let sale = SaleName { site: list.site, day: list.day.clone(), stall: list.day.clone(), id: name.clone() };
    let (scope, key) = Book::Gate(list).place(&sale, &Slot::Scan(name));
    let scan = Edit { scope, key, op: Op::Write { replaces: Vec::new(), value: Vec::new().into() } };
    topology.permit(identity).check_group(&[scan]).is_ok()
}
