//! What is in an item's stock, after two epochs of its seam have each added and withdrawn units.
//!
//! The stock is all that either has numbered, less all that either has withdrawn. Counted units get
//! [different numbers](super::rival_additions) in each. A loan outweighs a withdrawal, since its holder may have sold the unit.
//!
//! A seat can be put back, so a withdrawn one may only be one that its epoch has not touched. The seam therefore keeps each
//! overruled epoch's withdrawn seats as it last saw them, and takes in what that epoch has changed since.
//!
//! A seat's number is its place in the map, so the epochs may have given one number to different seats. The seats of
//! one must then move to the map's end. The forced epoch's move if it has lent none of them. Otherwise the old voters' do,
//! and are frozen, since they may have been sold under their old numbers in decisions that are yet to come.
//!
//! Rights, tickets and returns keep those old numbers. So each overruled epoch's map is kept, and a loan of that epoch
//! is given the [places](Loan::moved) that its seats have now.
//!
//! After two forces, the map may already have seats of one overruled epoch when another's turn up. Those cannot move
//! either, since their loans may be yet to come.

use std::collections::{BTreeMap, BTreeSet};

use seamline_core::rights::{Item, Loan, SeatMap};
use seamline_core::{Units, WriterId};

use super::{Booked, Draft};

/// For each overruled epoch whose map is known, the seats that have another number in the merged map.
#[derive(Default)]
pub(super) struct Numberings(BTreeMap<WriterId, BTreeMap<u64, u64>>);

impl Numberings {
    /// One epoch's version of a loan, with its seats' places in the merged map.
    pub fn renumber(&self, writer: WriterId, mut loan: Loan) -> Loan {
        if let Some(moves) = self.0.get(&writer).filter(|moves| !moves.is_empty()) {
            let moved_now =
                moves.iter().filter(|(unit, _)| loan.granted.contains(**unit)).map(|(a, b)| (*a, *b));
            let moved_before =
                loan.moved.iter().map(|(&unit, place)| (unit, *moves.get(place).unwrap_or(place)));
            loan.moved = BTreeMap::from_iter(moved_now).into_iter().chain(moved_before).collect();
        }
        loan
    }
}

/// Takes in what overruled voters have added or frozen.
pub(super) fn take_rival_stock(item: &mut Item, others: &[Item]) {
    for other in others.iter().filter(|_| item.slice.is_none()) {
        item.frozen = &item.frozen | &(&(&other.frozen - &item.free) - &item.withheld);
        if !item.seated && !other.seated {
            item.next_unit = item.next_unit.max(other.next_unit);
            item.added = item.added.max(other.added);
        }
    }
}

impl Draft<'_> {
    /// Takes in the seats that overruled voters have put back. Returns the units that they have withdrawn.
    pub(super) fn take_rival_withdrawals(
        &mut self,
        name: &str,
        item: &mut Item,
        others: &[(WriterId, Item)],
        out: &Units,
    ) -> Units {
        let author = self.value_and_writer(&Item::key(name)).map(|(writer, _)| writer);
        let mut withdrawn = Units::default();
        for (writer, other) in others {
            if !item.seated || !other.seated || self.book.is_restoring {
                withdrawn = &withdrawn | &other.withdrawn;
                continue;
            }
            let key = format!("$withdrawn/{writer}/{name}");
            let seen: Units = self.read(&key).unwrap_or_default();
            // A page that has not changed is missing from their version, so a seat's absence alone says nothing.
            let put_back = &(&seen - &other.withdrawn) & &(&other.free | out);
            // The item goes on from its author's version, and so has all of that already.
            if author != Some(*writer) {
                item.withdrawn = &item.withdrawn - &put_back;
                withdrawn = &withdrawn | &(&other.withdrawn - &seen);
            }
            let seen_now = &(&seen - &put_back) | &other.withdrawn;
            if seen_now != seen {
                self.write(key, &seen_now);
            }
        }
        withdrawn
    }

    /// Takes in the units that overruled voters have added, and puts their versions of the item in the merged map's numbers.
    pub(super) fn merge_seat_maps(
        &mut self,
        name: &str,
        item: &mut Item,
        others: &mut [(WriterId, Item)],
    ) -> Numberings {
        self.fill_gaps(name, item, others);
        let Some(map) = (item.seated && self.was_forced()).then(|| self.seat_map(name)).flatten() else {
            return Numberings::default();
        };
        let (key, prefix) = (SeatMap::key(name), SeatMap::overruled_prefix(name));
        let versions = self.standing_overruled_versions(&key).into_iter().filter(|_| !others.is_empty());
        let rivals =
            versions.filter_map(|it| Some((it.dot.writer, SeatMap::decode_in(self.cut, &key, &it.value)?)));
        let rivals = Vec::from_iter(rivals);
        for rival @ (writer, _) in &rivals {
            self.write(format!("{prefix}{writer}"), rival);
        }
        let map = self.take_rival_seats(name, item, map, rivals.into_iter().map(|(_, map)| map).collect());

        let places: BTreeMap<_, _> = labels(&map).zip(0..).collect();
        let mut numberings = Numberings::default();
        for key in self.keys(&prefix) {
            // Two forced epochs may each have kept one. A map only grows.
            let kept = self.overruled_values::<(WriterId, SeatMap)>(&key).into_iter().chain(self.read(&key));
            if let Some((writer, rival)) = kept.max_by_key(|(_, rival)| labels(rival).count()) {
                let moves =
                    labels(&rival).zip(0..).filter_map(|(label, old)| Some((old, *places.get(label)?)));
                numberings.0.insert(writer, moves.filter(|(old, new)| old != new).collect());
            }
        }
        let in_doubt: Units = numberings.0.values().flat_map(BTreeMap::keys).copied().collect();
        for (writer, other) in others {
            let Some(moves) = numberings.0.get(writer) else {
                // It has added no seats, and whose map it went by is not known.
                other.withdrawn = &other.withdrawn - &in_doubt;
                continue;
            };
            for set in [&mut other.free, &mut other.frozen, &mut other.withdrawn] {
                let new = moves.iter().filter(|(old, _)| set.contains(**old)).map(|(_, new)| *new).collect();
                *set = &(&*set - &moves.keys().copied().collect()) | &new;
            }
        }
        numberings
    }

    /// Returns the merged map.
    fn take_rival_seats(
        &mut self,
        name: &str,
        item: &mut Item,
        mut map: SeatMap,
        mut rivals: Vec<SeatMap>,
    ) -> SeatMap {
        if rivals.is_empty() && labels(&map).count() as u64 == item.next_unit {
            return map;
        }
        // A map that came from another epoch must be taken first, so that its seats are pinned.
        rivals.sort_by_key(|rival| *rival != map);
        let mut mistaken = Units::default();
        for rival in &rivals {
            let common = labels(&map).zip(labels(rival)).take_while(|(ours, theirs)| ours == theirs).count();
            let own_seats = Units::from(common as u64..labels(&map).count() as u64);
            let theirs_first = followed_by(rival, &map);
            let can_move = common as u64 >= item.pinned_seats && own_seats.is_subset(&item.free);
            // Readers tell a map's versions by their lengths.
            if can_move && labels(&theirs_first).count() > labels(&map).count() {
                (map, item.pinned_seats) = (theirs_first, labels(rival).count() as u64);
                continue;
            }
            item.pinned_seats = item.pinned_seats.max(common as u64);
            map = followed_by(&map, rival);
            let places: BTreeMap<_, _> = labels(&map).zip(0..).collect();
            let moves = labels(rival).zip(0..).map(|(label, old)| (old, places[label]));
            let (old, new): (Vec<u64>, Vec<u64>) = moves.filter(|(old, new)| old != new).unzip();
            mistaken = &mistaken | &old.into_iter().collect();
            item.frozen = &item.frozen | &new.into_iter().collect();
        }
        if !mistaken.is_empty() {
            tracing::error!(scope = %self.scope(), item = name, "alarm: seats that overruled voters added are frozen");
        }
        item.next_unit = labels(&map).count() as u64;
        item.added = item.next_unit;
        if !rivals.is_empty() {
            self.write(SeatMap::key(name), &map);
        }
        map
    }
}

/// Works out a whole item's stock and its free units from those that are out.
///
/// If a counted unit that this epoch withdrew is out, a free one goes in its place. Returns whether that was enough.
pub(super) fn settle_stock(item: &mut Item, out: &Units, withdrawn_too: &Units) -> bool {
    let (numbered, owed) = (Units::from(0..item.next_unit), (&item.withdrawn & out).len());
    item.withdrawn = &(&(&item.withdrawn | withdrawn_too) & &numbered) - out;
    let unlent = &(&numbered - &item.withdrawn) - out;
    item.frozen = &item.frozen & &unlent;
    let free = &unlent - &item.frozen;
    let instead = free.lowest(if item.seated { 0 } else { owed });
    item.withdrawn = &item.withdrawn | &instead;
    item.free = &free - &instead;
    item.withheld = Units::default();
    item.stock = item.next_unit - item.withdrawn.len();
    instead.len() == owed
}

fn labels(map: &SeatMap) -> impl Iterator<Item = &String> {
    map.0.iter().flatten()
}

/// One map, and then the seats that only another has. Those are side by side only if they were there.
fn followed_by(first: &SeatMap, second: &SeatMap) -> SeatMap {
    let known: BTreeSet<_> = labels(first).collect();
    let rows = second.0.iter().flat_map(|row| row.split(|label| known.contains(label)));
    SeatMap(first.0.iter().cloned().chain(rows.filter(|row| !row.is_empty()).map(<[_]>::to_vec)).collect())
}
