//! Reading a sale whose tickets have changed hands.
//!
//! A transfer ends some places of a line, and adds an *heir*: a line with those places and the very same units. To a reader of
//! format 33 that is an upgrade, so its gate voids the old code and admits the new. But nothing is paid, and no unit is freed.
//!
//! So a line and all its heirs are one *family* with one set of units, and tills that are out of contact can each act on them.
//! Two rules give every unit one valid ticket at most, whatever the order in which rows arrive:
//!
//! - A refund or an upgrade frees a place's unit, so it ends that place in the whole family.
//! - Of two transfers of one place, the heir with the lesser id has it.

use std::collections::{BTreeMap, BTreeSet};

use rangemap::RangeSet;
use seamline_core::Units;
use seamline_device::Entry;

use super::line::AddedRow;
use super::{Endings, Line, Purchase, Slot, parse, row};
use crate::{Customer, Name};

/// An heir's row in the order book, with its new holder.
pub(super) type HeirRow = (AddedRow<Purchase>, Customer);

/// One sale's transfers.
#[derive(Default)]
pub(super) struct Transfers {
    /// By the id of each heir, that of the line which it came from.
    pub parents: BTreeMap<Name, Name>,
    /// By line, what refunds and upgrades have ended of it.
    pub freed: BTreeMap<Name, Endings>,
}

/// An heir, the line that it came from, and the line that was sold, each by its index among the sale's lines.
#[derive(Clone, Copy)]
pub(super) struct Descent {
    pub heir: usize,
    pub parent: usize,
    pub origin: usize,
}

impl Transfers {
    /// Every heir after its parent, and one parent's heirs in order of id. Only a forger makes a cycle, and that is left out.
    pub fn descents<T>(&self, lines: &[Line<T>]) -> Vec<Descent> {
        let indexes = BTreeMap::from_iter(lines.iter().enumerate().map(|(index, line)| (&line.id, index)));
        let pairs = self
            .parents
            .iter()
            .filter_map(|(heir, parent)| Some((*indexes.get(heir)?, *indexes.get(parent)?)));
        let (mut children, mut heirs) = (BTreeMap::<_, Vec<_>>::new(), BTreeSet::new());
        for (heir, parent) in pairs {
            children.entry(parent).or_default().push(heir);
            heirs.insert(heir);
        }
        let origins = children.keys().filter(|line| !heirs.contains(*line));
        let mut unvisited = Vec::from_iter(origins.map(|&origin| (origin, origin)));
        let mut descents = Vec::new();
        while let Some((parent, origin)) = unvisited.pop() {
            for heir in children.remove(&parent).unwrap_or_default() {
                descents.push(Descent { heir, parent, origin });
                unvisited.push((heir, origin));
            }
        }
        descents
    }

    /// By the origin of each family, the places whose units have been freed.
    pub fn freed_places<T>(&self, lines: &[Line<T>], descents: &[Descent]) -> BTreeMap<usize, Units> {
        let members = BTreeSet::from_iter(
            descents.iter().flat_map(|it| [(it.origin, it.origin), (it.origin, it.heir)]),
        );
        let mut freed = BTreeMap::<_, RangeSet<u64>>::new();
        for (origin, member) in members {
            let (line, places) = (&lines[member], freed.entry(origin).or_default());
            if let Some(endings) = self.freed.get(&line.id) {
                places.extend((&line.places & endings.joined().part().unwrap_or(&line.places)).ranges());
            }
        }
        freed.into_iter().map(|(origin, places)| (origin, places.into_iter().collect())).collect()
    }

    /// Applies the two rules.
    pub fn settle<T>(&self, lines: &mut [Line<T>]) {
        let family = self.with_absent_parents(lines);
        let descents = self.descents(&family);
        let freed = self.freed_places(&family, &descents);
        // What each line has come by, and has not passed on.
        let mut owned = BTreeMap::from_iter(
            freed.iter().map(|(&origin, freed)| (origin, &family[origin].places - freed)),
        );
        for Descent { heir, parent, .. } in descents {
            let left = owned.entry(parent).or_default();
            let passed = &*left & &family[heir].places;
            *left = &*left - &passed;
            owned.insert(heir, passed);
        }
        for (&index, owned) in owned.range(..lines.len()) {
            let lost = &lines[index].places - owned;
            lines[index].end_places(&lost);
        }
    }

    /// Some lines, and after them each parent that is not among them, with the places that its heirs show it to have had.
    /// A gate that lacks a sale can have hints of its transfers, and must settle those as the whole list will.
    fn with_absent_parents<T>(&self, lines: &[Line<T>]) -> Vec<Line<()>> {
        let present = BTreeSet::from_iter(lines.iter().map(|line| &line.id));
        let mut absent = BTreeMap::<_, RangeSet<u64>>::new();
        for heir in lines {
            if let Some(parent) = self.parents.get(&heir.id).filter(|parent| !present.contains(parent)) {
                absent.entry(parent).or_default().extend(heir.places.ranges());
            }
        }
        let present = lines.iter().map(|line| (&line.id, line.places.clone()));
        let absent = absent.into_iter().map(|(id, places)| (id, places.into_iter().collect()));
        present.chain(absent).map(|(id, places)| Line::new(id.clone(), places, ())).collect()
    }
}

/// The new holder, if this row of the order book is a transfer's.
pub(crate) fn holder_in(entry: &Entry) -> Option<Customer> {
    let (_, Slot::Added(_)) = parse(entry.scope, &entry.key)? else { return None };
    row::decode::<HeirRow>(&entry.row.versions.first()?.value).ok().map(|(_, holder)| holder)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Ending;

    /// The valid places of line `1`, which has places 1 to 4, and then of each heir.
    fn valid(heirs: &[(&str, &str, std::ops::Range<u64>)], refunds: &[(&str, u64)]) -> Vec<Vec<u64>> {
        let name = |id: &str| id.parse::<Name>().unwrap();
        let mut lines = vec![Line::new(name("1"), (1..5).into(), ())];
        let mut transfers = Transfers::default();
        for (heir, parent, places) in heirs {
            lines.push(Line::new(name(heir), places.clone().into(), ()));
            transfers.parents.insert(name(heir), name(parent));
        }
        for &(line, place) in refunds {
            let ending = Ending::of(&lines[0], &(place..place + 1).into());
            transfers.freed.entry(name(line)).or_default().add(&ending);
        }
        let mut without_origin = lines[1..].to_vec();
        transfers.settle(&mut lines);
        transfers.settle(&mut without_origin);
        assert_eq!(without_origin, lines[1..], "a reader that lacks the sale settles its heirs otherwise");
        lines.iter().map(|line| line.valid_places().iter().collect()).collect()
    }

    #[test]
    fn a_place_has_one_valid_line_and_a_loser_never_gets_it_back() {
        let rivals = [("b", "1", 1..3), ("c", "1", 2..4)];
        assert_eq!(valid(&rivals, &[]), [vec![4], vec![1, 2], vec![3]]);
        let onward = [rivals[0].clone(), rivals[1].clone(), ("z", "b", 2..3), ("a", "c", 2..3)];
        assert_eq!(valid(&onward, &[]), [vec![4], vec![1], vec![3], vec![2], vec![]]);
    }

    #[test]
    fn a_refund_of_any_line_of_the_family_ends_the_place_in_all() {
        for line in ["1", "b", "c"] {
            assert_eq!(
                valid(&[("b", "1", 1..3), ("c", "1", 2..4)], &[(line, 2)]),
                [vec![4], vec![1], vec![3]]
            );
        }
    }

    #[test]
    fn a_forged_cycle_changes_nothing() {
        assert_eq!(valid(&[("b", "c", 1..2), ("c", "b", 1..2), ("d", "d", 2..3)], &[])[0], [1, 2, 3, 4]);
    }
}
