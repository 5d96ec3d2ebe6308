//! Matches receipts to the actions that wait for them. One receipt covers all its writer's earlier groups.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Context, Result};

#[derive(Default)]
pub(super) struct Receipts<T> {
    writers: HashMap<String, Writer<T>>,
}

#[derive(Default)]
struct Writer<T> {
    received_through: u64,
    waiting: BTreeMap<u64, T>,
}

impl<T: Default> Receipts<T> {
    /// Has something wait for a group's receipt. It is handed straight back if that has already come.
    pub fn expect(&mut self, group: &str, waiter: T) -> Result<Option<T>> {
        let (writer, sequence) = self.find(group)?;
        if sequence <= writer.received_through {
            return Ok(Some(waiter));
        }
        writer.waiting.insert(sequence, waiter);
        Ok(None)
    }

    /// Takes a receipt, and returns all that were waiting for it.
    pub fn receive(&mut self, group: &str) -> Result<impl Iterator<Item = T> + use<T>> {
        let (writer, sequence) = self.find(group)?;
        writer.received_through = writer.received_through.max(sequence);
        let later = writer.waiting.split_off(&(sequence + 1));
        Ok(std::mem::replace(&mut writer.waiting, later).into_values())
    }

    fn find(&mut self, group: &str) -> Result<(&mut Writer<T>, u64)> {
        let (writer, sequence) = group.split_once(':').context("a group's name has no colon")?;
        Ok((self.writers.entry(writer.to_owned()).or_default(), sequence.parse()?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_receipt_covers_the_earlier_groups_of_its_own_writer_only() {
        let mut receipts = Receipts::default();
        for (group, action) in [("a:1", 1), ("a:2", 2), ("b:1", 3), ("a:9", 4)] {
            assert_eq!(receipts.expect(group, action).unwrap(), None);
        }
        assert_eq!(receipts.receive("a:5").unwrap().collect::<Vec<_>>(), [1, 2]);
        assert_eq!(receipts.receive("a:5").unwrap().count(), 0);
        assert_eq!(receipts.expect("a:4", 5).unwrap(), Some(5));
    }
}
