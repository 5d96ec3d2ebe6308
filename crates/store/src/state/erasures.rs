//! Merging [erasures](seamline_core::erasure).
//!
//! After a restore, an erasure can come before the version that it blanks, which a till then offers again. So such an
//! erasure leaves a note, as [a replacement does](super::orphans), and the version is blanked as it comes.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use seamline_core::erasure::{PUT_AWAY_KEY, blanked, erasable};
use seamline_core::{Dot, Edit, Op, Position, Scope, Units, codec};

use super::layout::{self, Changes, Drawer};
use super::merge::Marks;
use super::part::Part;
use super::spill::Shelf;
use super::{PARKED_PREFIX, State};
use crate::disk::Result;
use crate::frontier::Frontier;

/// The notes that the merge under way has met, by their keys in the store: the bytes that each named, and those that it will.
pub(super) type EarlyErasures = BTreeMap<(Scope, Vec<u8>), (Units, Units)>;

impl State {
    /// Notes an erasure whose version has not come, or blanks a write that has such a note. The edit's group names its
    /// versions `name`.
    pub(super) fn erase_in_any_order(
        &self,
        name: Dot,
        edit: &mut Edit,
        marks: &Marks,
        notes: &mut EarlyErasures,
    ) -> Result<()> {
        let has_notes = || self.scopes[&edit.scope].digest.drawer(Drawer::Notes).bytes > 0;
        match &mut edit.op {
            Op::Erase(version, bytes) if !self.has_merged(edit.scope, version.unsalted(), marks)? => {
                let noted = self.early_erasure((edit.scope, &edit.key), *version, notes)?;
                *noted = &*noted | bytes;
            }
            Op::Write { value, .. } if !notes.is_empty() || has_notes() => {
                let noted = self.early_erasure((edit.scope, &edit.key), name, notes)?;
                if !noted.is_empty() {
                    *value = blanked(value, &erasable(&edit.key, value, noted));
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// Whether the files must be rewritten after an edit. No erasure blanks a parked group, and a restore may have repeated one
    /// long before that group's row is removed.
    pub(super) fn leaves_details_in_files(&self, edit: &Edit) -> Result<bool> {
        if matches!(edit.op, Op::Remove { .. }) && edit.key.starts_with(PARKED_PREFIX) {
            return Ok(self.floor_request()?.is_some());
        }
        Ok(matches!(edit.op, Op::Erase(..)) || edit.key == PUT_AWAY_KEY)
    }

    /// The last tally, and the cut that the floor has yet to pass for it. None if the cluster has never erased anything.
    fn floor_request(&self) -> Result<Option<(i64, Option<Position>)>> {
        layout::load(&*self.store, layout::RECLAIM_AT_FLOOR)
    }

    fn early_erasure<'a>(
        &self,
        (scope, key): (Scope, &str),
        version: Dot,
        notes: &'a mut EarlyErasures,
    ) -> Result<&'a mut Units> {
        // The key begins with the version, so that the note can go once that has come.
        let name = codec::encode(&(version, version.writer.derive("erased", key.as_bytes())));
        let (_, bytes) = match notes.entry((scope, Drawer::Notes.key(scope, &name))) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let stored: Units = layout::load(&*self.store, &entry.key().1)?.unwrap_or_default();
                entry.insert((stored.clone(), stored))
            }
        };
        Ok(bytes)
    }

    pub(super) fn change_early_erasures(
        &mut self,
        notes: EarlyErasures,
        marks: &Marks,
        changes: &mut Changes,
    ) -> Result<()> {
        for ((scope, key), (old, new)) in notes.into_iter().filter(|(_, (_, new))| !new.is_empty()) {
            let name = &key[Drawer::Notes.key(scope, &[]).len()..];
            let (version, _) = codec::decode_front::<Dot>(name).expect("this merge has made the key");
            let value = (!self.has_merged(scope, version.unsalted(), marks)?).then(|| codec::encode(&new));
            let sum = self.kept_mut(scope).digest.drawer_mut(Drawer::Notes);
            if !old.is_empty() {
                sum.subtract(&key, &codec::encode(&old));
            }
            value.iter().for_each(|value| sum.add(&key, value));
            changes.push((key, value));
        }
        Ok(())
    }

    /// Asks for the files to be rewritten once more, if that was ever asked.
    pub fn reclaim_again(&mut self) -> Result<()> {
        let Some(request) = self.store.get(layout::RECLAIM)? else { return Ok(()) };
        self.store.write(Changes::from_iter([(layout::RECLAIM.into(), Some([&request[..], &[0]].concat()))]))
    }

    /// Asks for the files to be rewritten once more, when the floor has passed an erasure. Any server's may have the erased
    /// value in a stored tail of the log, or in a scope that it has dropped. Returns whether that time is now.
    pub fn reclaim_below(&mut self, floor: &Frontier, tally: i64) -> Result<bool> {
        let old = self.floor_request()?.unwrap_or_default();
        let (mut new, mut changes) = (old, Changes::default());
        if let Some(cut) = new.1.take_if(|cut| floor.includes(*cut)) {
            changes.push((layout::RECLAIM.into(), Some(codec::encode(&cut))));
        }
        if new.1.is_none() && new.0 != tally {
            new = (tally, self.position);
        }
        if new != old {
            changes.push((layout::RECLAIM_AT_FLOOR.into(), Some(codec::encode(&new))));
            self.store.write(changes)?;
        }
        Ok(old.1.is_some_and(|cut| floor.includes(cut)))
    }

    /// Notes the present cut as that of the last erasure, if the tally has changed.
    pub fn note_tally(&mut self, tally: i64) -> Result<()> {
        let noted: Option<(i64, Position)> = layout::load(&*self.store, layout::LAST_ERASURE)?;
        let Some(cut) = self.position.filter(|_| noted.is_none_or(|(old, _)| old != tally)) else {
            return Ok(());
        };
        self.store
            .write([(layout::LAST_ERASURE.into(), Some(codec::encode(&(tally, cut))))].into_iter().collect())
    }

    /// A cut that has the last erasure which was noted. The log up to there may have erased values.
    pub fn cut_of_last_erasure(&self) -> Result<Option<Position>> {
        let noted: Option<(i64, Position)> = layout::load(&*self.store, layout::LAST_ERASURE)?;
        Ok(noted.map(|(_, cut)| cut))
    }
}

impl Part<'_> {
    /// Turns an erasure into a write of what is left of its version, under the same name. Any other edit stays as it is.
    pub(super) fn as_write(&self, index: usize, edit: (Dot, Op)) -> Result<(Dot, Op)> {
        let (_, Op::Erase(version, bytes)) = &edit else { return Ok(edit) };
        let (place, row) = self.rows.get_index(index).expect("the row was just opened");
        let shelf = Shelf { store: self.store, scope: place.0, key: &place.1 };
        let value = match (row.versions.iter().find(|inline| inline.dot == *version), self.spills.get(place))
        {
            (None, Some((spill, _))) => spill.value_of(*version, shelf)?,
            (inline, _) => inline.map(|inline| inline.value.clone()),
        };
        let Some(value) = value.map(|value| blanked(&value, &erasable(shelf.key, &value, bytes))) else {
            return Ok(edit);
        };
        Ok((*version, Op::Write { replaces: Vec::new(), value }))
    }
}

#[cfg(test)]
#[cfg(feature = "rocksdb")]
mod tests {
    use seamline_core::erasure::{BLANK, Erasure};
    use seamline_core::{DeviceId, Group, RunId, Salt, WriterId};

    use super::*;
    use crate::state::{Digest, Readiness, Remarks};
    use crate::storage::Database;

    fn scope() -> Scope {
        "north".parse().unwrap()
    }

    fn with_state<T>(work: impl FnOnce(State) -> Result<T>) -> T {
        let directory = tempfile::tempdir().unwrap();
        let mut state = State::open(Box::new(Database::open(directory.path()).unwrap()), 10).unwrap();
        state.start_scope(scope(), Readiness::Replaying(Frontier::default())).unwrap();
        work(state).unwrap()
    }

    /// The row's value, the whole digest, and whether any group was taken for a forgery.
    fn merged(groups: &[Group], together: usize) -> (Vec<u8>, Option<Digest>, bool) {
        with_state(|mut state| {
            let mut is_forged = false;
            for step in groups.chunks(together) {
                let (applied, changes) = state.merge(step.to_vec(), &[scope()])?;
                state.store.write(changes)?;
                is_forged |= !applied.forged.is_empty();
            }
            Ok((state.row(scope(), "key")?.value().unwrap().to_vec(), state.whole_digest(scope()), is_forged))
        })
    }

    /// A write of so many ones, two erasures of it, and the write as its device keeps it after both.
    fn history(length: usize) -> [Group; 4] {
        let (dot, salt) = (Dot { writer: WriterId([7; 10]), sequence: 1 }, Salt::of(RunId(1), 1));
        let remarks = Remarks { device: DeviceId(1), creations: Vec::new(), salt }.edit(scope());
        let op = Op::Write { replaces: Vec::new(), value: vec![1; length].into() };
        let (mut edits, mut voucher) = (vec![Edit { scope: scope(), key: "key".into(), op }], None);
        let group =
            |edits: Vec<Edit>| Group { dot, home: scope(), edits: [edits, vec![remarks.clone()]].concat() };
        let original = group(edits.clone());
        let [first, second] = [2..5, 4..7].map(|bytes| {
            let erasure =
                Erasure { scope: scope(), key: "key".into(), version: dot.salted(salt), bytes: bytes.into() };
            voucher =
                with_state(|state| Ok(state.vouch((dot, edits.clone()), voucher.take(), erasure.clone())));
            erasure.blank(&mut edits);
            erasure.group(scope())
        });
        edits.push(voucher.unwrap().edit(scope()));
        [original, first, second, group(edits)]
    }

    #[test]
    fn a_write_its_erasures_and_its_blanked_copy_merge_alike_in_any_order() {
        for length in [9, 5000] {
            let groups = history(length);
            let expected = merged(&groups[..3], 1);
            assert_eq!(expected.0[..8], [1, 1, BLANK, BLANK, BLANK, BLANK, BLANK, 1]);
            for order in [[0, 1, 2, 3], [1, 0, 2, 3], [2, 1, 0, 3], [1, 2, 3, 0]] {
                for together in 1..=4 {
                    let outcome = merged(&order.map(|index| groups[index].clone()), together);
                    assert_eq!(outcome, expected, "{order:?}, {together} at a time");
                }
            }
        }
    }

    #[test]
    fn a_voucher_covers_no_other_change() {
        let mut groups = history(9);
        let Op::Write { value, .. } = &mut groups[3].edits[0].op else { unreachable!() };
        *value = blanked(value, &(8..9).into());
        assert!(merged(&groups, 1).2);
    }
}
