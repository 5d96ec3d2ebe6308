//! Sales of seats that were added in history which is lost.
//!
//! A sale names its seats by their places in the map, and the labels went with the map. So any seat that is added to that
//! item afterwards may be the one that was sold. Such seats are frozen, until an operator says that they are unsold.
//! Those in the very places that were sold most likely are not, so they are released only by name.
//! Those that are lent before the sale arrives cannot be frozen. They are listed, and the console's audit raises the alarm.
//! One that comes back is frozen then, and leaves the list.

use seamline_core::limits::SEATS_MAX;
use seamline_core::rights::{Grant, Item, Slice};
use seamline_core::{Units, codec};

use super::Draft;

/// The places that are taken to be as they were before a restore, or else before a lost cut.
fn old_seats(item: &Item, is_restored: bool) -> Units {
    (0..item.first_new_unit.max(if is_restored { 0 } else { item.created })).into()
}

impl Draft<'_> {
    /// Takes note of those of a sale's places that are beyond an item's map. It may have no map, if it was lost too.
    pub(super) fn note_lost_seats(&mut self, name: &str, places: &Units) {
        let mapped = match self.item(name) {
            Some(item) if !item.seated => return,
            item => item.map_or(0, |item| item.next_unit),
        };
        let lost = places & &Units::from(mapped..SEATS_MAX as u64);
        if !lost.is_subset(&self.lost_seats(name).unwrap_or_default()) {
            self.doubt_new_seats(name, &lost, self.cut.incarnation().is_restored());
        }
    }

    /// Must follow the booking of a sale whose right is lost. If it took seats that were added since the loss, they may
    /// have been added in another order. Nothing says when a cut was lost, so then that is any since the item's creation.
    /// A place whose seat has been withdrawn is not `booked`, and says as much.
    pub(super) fn note_seats_added_again(&mut self, grant: &Grant, sold: &Units, booked: &Units) {
        let (name, is_restored) = (&self.name_of(grant), self.is_from_before_a_restore(grant));
        let is_new = |item: &Item| {
            item.seated && !(booked | &(sold & &item.withdrawn)).is_subset(&old_seats(item, is_restored))
        };
        if self.item(name).is_some_and(is_new) {
            self.doubt_new_seats(name, &Units::default(), is_restored);
        }
    }

    /// Must follow the booking of a sale from before a restore. If the backup lacked any of its seats, this lists the new
    /// ones that are out, other than on such sales.
    pub(super) fn note_seats_lent_meanwhile(&mut self, name: &str, places: &Units) {
        let Some(item) = self.item(name).filter(|item| item.seated) else { return };
        let new = Units::from(item.first_new_unit..SEATS_MAX as u64);
        let lost = places & &new;
        if lost.is_empty() {
            return;
        }
        let Some(late) = self.add_to_list(Item::late_seats_key(name), &lost) else { return };
        let lent = &(&self.units_out(name) & &new) - &late;
        self.add_to_list(Item::doubted_seats_key(name), &lent);
    }

    /// The same for a sale on a grant that a cut lost, which has these `places` and is booked for its `own`. Nothing says
    /// which seats are new then, so this lists all that were added to the item.
    pub(super) fn note_added_seats_lent(&mut self, name: &str, places: &Units, own: &Units) {
        let Some(item) = self.item(name).filter(|item| item.seated && item.slice.is_none()) else { return };
        let old = Units::from(0..item.first_new_unit.max(item.created));
        if !places.is_subset(&old) {
            let lent = &(&self.units_out(name) - &old) - own;
            self.add_to_list(Item::doubted_seats_key(name), &lent);
        }
    }

    /// The new seats that were out when a lost seat's sale arrived, and have not come back.
    pub(super) fn doubted_seats(&mut self, name: &str) -> Units {
        if !self.item(name).is_some_and(|item| item.seated && item.slice.is_none()) {
            return Units::default();
        }
        self.units_of_all_epochs(&Item::doubted_seats_key(name))
    }

    /// Takes seats that are frozen now off that list. What becomes of them is the operator's word, as for the others.
    pub(super) fn strike_doubted_seats(&mut self, name: &str, frozen: &Units) {
        if frozen.is_empty() {
            return;
        }
        let doubted = self.doubted_seats(name);
        let left = &doubted - frozen;
        if left != doubted {
            let value = (!left.is_empty()).then(|| codec::encode(&left).into());
            self.put(self.scope(), Item::doubted_seats_key(name), value);
        }
    }

    /// Returns the whole list, unless it had those units already.
    fn add_to_list(&mut self, key: String, units: &Units) -> Option<Units> {
        let listed = self.units_of_all_epochs(&key);
        self.note_grant_read(codec::encoded_len(&listed));
        let all = Some(&listed | units).filter(|all| *all != listed)?;
        self.write(key, &all);
        Some(all)
    }

    fn doubt_new_seats(&mut self, name: &str, lost: &Units, is_restored: bool) {
        let all = &self.lost_seats(name).unwrap_or_default() | lost;
        self.write(Item::lost_seats_key(name), &all);
        if self.item(name).is_some() {
            let item = self.item_mut(name);
            let new = &item.free - &old_seats(item, is_restored);
            (item.free, item.frozen) = (&item.free - &new, &item.frozen | &new);
        }
    }

    /// The places of an item's lost seats, if any that were sold are lost. The root has noted those of an item that it did
    /// not list at the time.
    pub(super) fn lost_seats(&self, name: &str) -> Option<Units> {
        let key = Item::lost_seats_key(name);
        let own = self.value(&key).map(|_| self.units_of_all_epochs(&key));
        let roots = Slice::parse_name(name)
            .and_then(|(root, item)| self.read_in::<Units>(root, &Item::lost_seats_key(item)));
        own.into_iter().chain(roots).reduce(|own, roots| &own | &roots)
    }
}
