//! Where each line of an order comes from, by way of the lines that it replaces.
//!
//! Nothing limits how many lines devices add to one order, or how long a chain those make. So each question here is
//! answered for all lines at once, and passes each line once.

use std::collections::BTreeMap;

use seamline_core::codec;

use super::{Customer, Line, Order, Purchase};
use crate::Name;

/// How much of its holders' details one order repeats on the lines that upgrades added. That is 256 of the largest.
const REPEATED_BYTES_MAX: usize = 4 << 20;

impl Order {
    /// Whom a line was transferred to, or the line that it is an upgrade of. None if it is the buyer's.
    ///
    /// It goes through the whole order. To show every line, use [`Self::holders`].
    pub fn holder_of<'a>(&'a self, line: &'a Line<Purchase>) -> Option<&'a Customer> {
        self.transfers.get(&line.id).or_else(|| {
            let replaced = line.detail.replaces.as_ref()?;
            let index = self.lines.iter().position(|other| other.id == *replaced)?;
            self.transfers.get(&self.lines[self.last_transfers()[index]?].id)
        })
    }

    /// The holder of each of its lines, in their order. A line of the buyer's has none.
    ///
    /// Each is the id of the line that its transfer added, and the details. That line always has those. The lines of later
    /// upgrades go without once the order has repeated megabytes of details, ended lines first.
    pub fn holders(&self) -> Vec<Option<(&Name, Option<&Customer>)>> {
        let sizes = BTreeMap::from_iter(self.transfers.iter().map(|(id, it)| (id, codec::encoded_len(it))));
        let transfers = self.last_transfers().into_iter().enumerate();
        let mut held = Vec::from_iter(transfers.filter_map(|(index, transfer)| Some((index, transfer?))));
        held.sort_by_key(|&(index, _)| self.lines[index].ended);
        let mut holders = vec![None; self.lines.len()];
        let mut repeated_bytes = 0_usize;
        for (index, transfer) in held {
            let line = &self.lines[transfer].id;
            if index != transfer {
                repeated_bytes = repeated_bytes.saturating_add(sizes[line]);
            }
            let has_details = index == transfer || repeated_bytes <= REPEATED_BYTES_MAX;
            holders[index] = Some((line, has_details.then(|| &self.transfers[line])));
        }
        holders
    }

    /// By the id of each line that a transfer added, the line under which its units were paid for.
    pub(crate) fn origins(&self) -> BTreeMap<&Name, &Line<Purchase>> {
        if self.transfers.is_empty() {
            return BTreeMap::new();
        }
        let is_heir = |line: &Line<Purchase>| self.transfers.contains_key(&line.id);
        let origins = self.lines.iter().zip(nearest(&self.lines, |line| !is_heir(line)));
        let heirs = origins.filter(|(line, _)| is_heir(line));
        heirs.filter_map(|(line, origin)| Some((&line.id, &self.lines[origin?]))).collect()
    }

    fn last_transfers(&self) -> Vec<Option<usize>> {
        if self.transfers.is_empty() {
            return vec![None; self.lines.len()];
        }
        nearest(&self.lines, |line| self.transfers.contains_key(&line.id))
    }
}

/// For each line, the index of the first that is wanted among itself, the one that it replaces, and so on.
fn nearest(lines: &[Line<Purchase>], is_wanted: impl Fn(&Line<Purchase>) -> bool) -> Vec<Option<usize>> {
    let mut indexes = BTreeMap::new();
    for (index, line) in lines.iter().enumerate() {
        indexes.entry(&line.id).or_insert(index);
    }
    let mut nearest =
        Vec::from_iter(lines.iter().enumerate().map(|(index, it)| is_wanted(it).then_some(index)));
    let mut is_reached = Vec::from_iter(nearest.iter().map(Option::is_some));
    for first in 0..lines.len() {
        let mut path = Vec::new();
        let mut next = Some(first);
        // Only a forger makes a cycle. It ends at a line of this path, which has no answer.
        while let Some(index) = next.filter(|&index| !is_reached[index]) {
            is_reached[index] = true;
            path.push(index);
            next = lines[index].detail.replaces.as_ref().and_then(|id| indexes.get(id).copied());
        }
        let found = next.and_then(|index| nearest[index]);
        path.into_iter().for_each(|index| nearest[index] = found);
    }
    nearest
}
