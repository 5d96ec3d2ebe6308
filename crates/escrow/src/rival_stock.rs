//! What is in an item's stock, after two epochs of its seam have each added and withdrawn units.
//!
//! Both number new units from the same place, so the stock is all that either has numbered, less all that either has
//! withdrawn. A loan outweighs a withdrawal, since its holder may have sold the unit.
//!
//! A seat's number is its place in the map, so the epochs may have given one number to different seats. The seats of
//! one must then move to the map's end, and its loans cannot follow. So the forced epoch's move if it has lent none of
//! them. Otherwise the old voters' do, and are frozen, since they may have been sold under their old numbers.
//!
//! After two forces, the map may already have seats of one overruled epoch when another's turn up. Those cannot move
//! either, since their loans may be yet to come.

use std::collections::{BTreeMap, BTreeSet};

use seamline_core::Units;
use seamline_core::rights::{Item, SeatMap};

use super::Draft;

impl Draft<'_> {
    /// Takes in what overruled voters have added or frozen. Returns what they have withdrawn.
    pub(super) fn take_rival_stock(&mut self, name: &str, item: &mut Item, others: &[Item]) -> Units {
        let mut withdrawn = Units::default();
        if item.slice.is_some() || others.is_empty() {
            return withdrawn;
        }
        for other in others {
            withdrawn = &withdrawn | &other.withdrawn;
            item.frozen = &item.frozen | &(&(&other.frozen - &item.free) - &item.withheld);
            if !item.seated && !other.seated {
                item.next_unit = item.next_unit.max(other.next_unit);
                item.added = item.added.max(other.added);
            }
        }
        if item.seated { &withdrawn - &self.merge_seat_maps(name, item) } else { withdrawn }
    }

    /// Returns the numbers by which the old voters meant other seats.
    fn merge_seat_maps(&mut self, name: &str, item: &mut Item) -> Units {
        let Some(mut map) = self.seat_map(name) else { return Units::default() };
        let mut rivals = self.overruled_values::<SeatMap>(&SeatMap::key(name));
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
        mistaken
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
