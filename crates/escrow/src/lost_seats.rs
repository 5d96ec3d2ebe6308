//! Late sales of seats, whose map may be lost with their grant.
//!
//! An operator can add lost seats again in any order, so the numbers in such a sale say nothing. But it also has a
//! [print](seamline_core::rights::SeatPrint) of each label. So each seat is booked [wherever it is now](Loan::moved), and from there on is like
//! any other unit of a late sale: off sale, or out twice with an alarm.
//!
//! The sale of a seat that the map lacks waits in a row. The decision that adds that seat freezes it, and hands the sale
//! to the item's keeper again. The root does the same for an item that is lost whole, and keeps its refunds too.
//!
//! Any till can make sales up. So each device has a row of its own, and can fill only that.

use std::collections::BTreeMap;

use seamline_core::rights::{LOST_SEATS_PREFIX, Loan, Return};
use seamline_core::{HolderId, Op, Scope, Units, codec};

use super::Draft;
use super::seating::Seating;

/// A row takes no more once it has this. That is enough for a sale of each seat of the largest map, each on its own grant.
const ROW_BYTES_MAX: usize = 1 << 20;
/// Looking a seat up is about as much work as reading so many bytes.
const SEAT_BYTES: usize = 16;
/// No map has numbered a seat so high.
const SEAT_NUMBER_MAX: u64 = u32::MAX as u64;

impl Draft<'_> {
    /// Gives a loan the places of a late sale's seats. Returns those of its units that can be booked so, and the part of
    /// the sale that is of seats which the map lacks. All counted units can be booked.
    pub(super) fn place_seats(&mut self, name: &str, sale: &Return, loan: &mut Loan) -> (Units, Return) {
        let Some(seating) = self.seating(name) else {
            return (sale.sold.clone(), sale.part(&Units::default()));
        };
        let mut wanted = Vec::from_iter(sale.sold_seats().map(|(unit, print)| (unit, seating.place(print))));
        if wanted.is_empty() {
            let numbered = &sale.sold & &Units::from(0..seating.size());
            wanted.extend(numbered.iter().map(|unit| (unit, Some(loan.place(unit)))));
        }
        // A made-up sale must not put a seat on one loan twice, or each of two refunds would free it.
        let booked = loan.granted.iter().take(seating.size() as usize);
        let mut units_by_place = BTreeMap::from_iter(booked.map(|unit| (loan.place(unit), unit)));
        self.note_grant_read((wanted.len() + units_by_place.len()) * SEAT_BYTES);
        let (mut placed, mut lacking) = (Vec::new(), Vec::new());
        for (unit, place) in wanted.into_iter().filter(|(unit, _)| *unit <= SEAT_NUMBER_MAX) {
            match place {
                _ if loan.granted.contains(unit) => {
                    placed.extend((place == Some(loan.place(unit))).then_some(unit))
                }
                None => lacking.push(unit),
                Some(place) if *units_by_place.entry(place).or_insert(unit) == unit => {
                    if place != loan.place(unit) {
                        loan.moved.insert(unit, place);
                    }
                    placed.push(unit);
                }
                Some(_) => {}
            }
        }
        (placed.into_iter().collect(), sale.part(&lacking.into_iter().collect()))
    }

    /// Keeps a sale until its seats are added, if it names any.
    pub(super) fn await_seats(&mut self, name: &str, sale: Return) {
        if !sale.seats.is_empty() {
            if self.item(name).is_some() {
                // Another epoch that has added them then finds the item contested, and looks at this row.
                self.item_mut(name);
            }
            self.add_to_row(key(name, sale.grant.holder, "sales"), sale);
        }
    }

    /// Keeps a refund until its item is created, since nobody knows which seam will keep that.
    pub(super) fn await_item(&mut self, refund: Return) {
        self.add_to_row(key(&refund.grant.item, refund.grant.holder, "refunds"), refund);
    }

    fn add_to_row(&mut self, key: String, returned: Return) {
        let mut waiting = self.waiting_in(&key);
        let bytes = codec::encoded_len(&waiting);
        self.note_grant_read(bytes);
        if bytes >= ROW_BYTES_MAX {
            tracing::error!(scope = %self.scope(), key, "alarm: too much waits for lost seats, so some is made up");
        } else if !waiting.contains(&returned) {
            waiting.push(returned);
            self.write(key, &waiting);
        }
    }

    /// What any epoch has put in a row.
    fn waiting_in(&self, key: &str) -> Vec<Return> {
        let mut waiting: Vec<Return> = self.read(key).unwrap_or_default();
        for overruled in self.overruled_values::<Vec<Return>>(key) {
            // Both began with what the row had at the forcing.
            let common = waiting.iter().zip(&overruled).take_while(|(ours, theirs)| ours == theirs).count();
            waiting.extend(overruled.into_iter().skip(common));
        }
        waiting
    }

    /// The size of all that waits for an item or its seats.
    pub(super) fn waiting_bytes(&self, name: &str) -> usize {
        self.keys(&prefix(name)).iter().filter_map(|key| self.value(key)).map(|value| value.len()).sum()
    }

    /// Must follow the creation of an item, and any change to its map. Hands its keeper what need wait here no longer.
    pub(super) fn resume_lost_sales(&mut self, name: &str) {
        let keys = self.keys(&prefix(name));
        let Some(mut item) = (!keys.is_empty()).then(|| self.item_or_listing(name).cloned()).flatten() else {
            return;
        };
        let seating = Seating::new(self.seat_map(name).unwrap_or_default());
        let (keeper, mut places) = (item.keeper.unwrap_or(self.scope()), Vec::new());
        for key in keys {
            let (waiting, mut left) = (self.waiting_in(&key), Vec::new());
            for returned in &waiting {
                let found =
                    returned.sold_seats().filter_map(|(unit, print)| Some((unit, seating.place(print)?)));
                let (units, at): (Vec<u64>, Vec<u64>) = found.unzip();
                places.extend(at);
                let units =
                    if keeper == self.scope() { units.into_iter().collect() } else { returned.sold.clone() };
                let [due, rest] = [&units, &(&returned.sold - &units)].map(|units| returned.part(units));
                if returned.sold.is_empty() {
                    self.post(keeper, returned.refund_key(), returned);
                } else if !due.sold.is_empty() {
                    self.post(keeper, due.key(), &due);
                }
                left.extend((!rest.sold.is_empty()).then_some(rest));
            }
            if left != waiting {
                self.put(self.scope(), key, (!left.is_empty()).then(|| codec::encode(&left).into()));
            }
        }
        let sold = &item.free & &places.into_iter().collect();
        (item.free, item.frozen) = (&item.free - &sold, &item.frozen | &sold);
        self.put_item(name, item);
    }

    /// This very decision may have taken that return, and this edit then takes the place of its removal. A sale that was
    /// left there twice would be booked again after its refund.
    fn post(&mut self, keeper: Scope, key: String, returned: &Return) {
        let replaces = if keeper == self.scope() { self.cut.row(&key).dots() } else { Vec::new() };
        self.edit(keeper, key, Op::Write { replaces, value: codec::encode(returned).into() });
    }
}

/// An item's name has no spaces, so a space ends it.
fn prefix(name: &str) -> String {
    format!("{LOST_SEATS_PREFIX}{name} ")
}

fn key(name: &str, holder: HolderId, kind: &str) -> String {
    format!("{}{}/{kind}", prefix(name), &holder.to_string()[..2 * HolderId::DEVICE_BYTES])
}
