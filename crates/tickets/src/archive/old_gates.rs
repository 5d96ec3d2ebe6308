//! Keeping gates of release 0.1.0 from lists that an archive has thinned. Such a gate admits any code that its list lacks.
//!
//! An archiver first *closes* each list, after which servers give that list to no device of format 33 that lacks it. The
//! archiver then makes sure that no enrolled gate is that old, and only then removes anything.

use std::collections::BTreeSet;

use seamline_core::{Edit, Identity, Op, Topology, WriterId};
use seamline_device::{Entry, Error, Transaction};

use super::MARKER;
use crate::books::{Book, Slot};
use crate::{GateList, Name, SaleName};

/// The gate lists that some rows are in.
pub fn lists_in(rows: &[Entry]) -> BTreeSet<GateList> {
    let listed = rows.iter().filter(|entry| entry.key.starts_with("gate/"));
    listed.filter_map(|entry| GateList::of_key(entry.scope, &entry.key)).collect()
}

/// If a prefix lies within one gate list: the key that has a row once that list is closed.
pub fn closing_key(prefix: &str) -> Option<String> {
    let (day, _) = prefix.strip_prefix("gate/")?.split_once('/')?;
    Some(format!("{MARKER}/gate/{day}"))
}

/// Closes a list to devices of format 33.
pub fn close(transaction: &mut Transaction<'_>, list: &GateList) -> Result<(), Error> {
    let key = closing_key(&list.shape().prefix).expect("a list lies within itself");
    transaction.put_greatest(list.site, &key, vec![1])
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
