//! Sales of seats that were added in history which is lost.
//!
//! A sale names its seats by their places in the map, and the labels went with the map. So any seat that is added to that
//! item afterwards may be the one that was sold. Such seats are frozen, until an operator says that they are unsold.
//! Those in the very places that were sold most likely are not, so they are released only by name.

use seamline_core::Units;
use seamline_core::limits::SEATS_MAX;
use seamline_core::rights::{Item, Slice};

use super::Draft;

impl Draft<'_> {
    /// Takes note of those of a sale's places that are beyond an item's map. It may have no map, if it was lost too.
    pub(super) fn note_lost_seats(&mut self, name: &str, places: &Units) {
        let mapped = match self.item(name) {
            Some(item) if !item.seated => return,
            item => item.map_or(0, |item| item.next_unit),
        };
        let lost = places & &Units::from(mapped..SEATS_MAX as u64);
        if !lost.is_subset(&self.lost_seats(name).unwrap_or_default()) {
            self.doubt_new_seats(name, &lost);
        }
    }

    /// Must follow the booking of a sale from before a restore. If it took seats that were added since, they may have
    /// been added in another order.
    pub(super) fn note_seats_added_again(&mut self, name: &str, places: &Units) {
        let is_new = |item: &Item| item.seated && !places.is_subset(&Units::from(0..item.first_new_unit));
        if self.item(name).is_some_and(is_new) {
            self.doubt_new_seats(name, &Units::default());
        }
    }

    fn doubt_new_seats(&mut self, name: &str, lost: &Units) {
        let all = &self.lost_seats(name).unwrap_or_default() | lost;
        self.write(Item::lost_seats_key(name), &all);
        if self.cut.incarnation().is_restored() && self.item(name).is_some() {
            let item = self.item_mut(name);
            let new = &item.free - &Units::from(0..item.first_new_unit);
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
