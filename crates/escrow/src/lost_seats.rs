//! Late sales of seats, whose map may be lost with their grant.
//!
//! An operator can add lost seats again in any order, so the numbers in such a sale say nothing. But it also has a
//! [print](SeatPrint) of each label. So each seat is booked [wherever it is now](Loan::moved), and from there on is like
//! any other unit of a late sale: off sale, or out twice with an alarm.
//!
//! The sale of a seat that the map lacks, or that is withdrawn, waits in a row of its own. The decision that adds that seat freezes it, and hands
//! the sale to the item's keeper again. The root does the same for an item that is lost whole.
//!
//! A till of format 33 can make some thousands of sales up. So one more row counts the seats that each device has waiting, and it can use up only its own share.
//! And one decision takes all that waits for an item, so that is bounded in bytes too.
//! A sale beyond either bound is not dropped, since it may be honest. It stays a return, and is [postponed](super::scatter). The
//! decision that adds its seat freezes that too, and has the leader take the return up again.

use std::collections::{BTreeMap, BTreeSet};

use seamline_core::limits::SEATS_MAX;
use seamline_core::rights::{Grant, LOST_SEATS_PREFIX, Loan, Return, SALE_PREFIX, SeatPrint};
use seamline_core::{HolderId, Op, Scope, Units, codec};

use super::Draft;
use super::debts::debtor;
use super::scatter::Obstacle;
use super::seating::Seating;

/// A device may have sold all of the largest map twice over. Once it has so many seats of one item waiting, its further sales are postponed.
const WAITING_SEATS_MAX: u64 = 2 * SEATS_MAX as u64;
/// Enough for the largest map, sold seat by seat under the longest name. A decision that takes it all is far less than a frame.
const WAITING_BYTES_MAX: usize = 4 << 20;
/// A leader remembers how much waits for so many items. Then it forgets them all, and reads their rows again.
const SIZED_ITEMS_MAX: usize = 1 << 15;
/// Looking a seat up is about as much work as reading so many bytes.
const SEAT_BYTES: usize = 16;
/// No map has numbered a seat so high.
const SEAT_NUMBER_MAX: u64 = u32::MAX as u64;

/// The seats that were sold on each grant, by their numbers in it.
type Sales = BTreeMap<Grant, BTreeMap<u64, SeatPrint>>;

impl Draft<'_> {
    /// Gives a loan the places of a late sale's seats. Returns those of its units that can be booked so, and the part of
    /// the sale that is of seats which the map lacks. A sale of counted units names no seat, and one of seats no counted
    /// unit: its item was lost, and has been created again as the other kind.
    pub(super) fn place_seats(&mut self, name: &str, sale: &Return, loan: &mut Loan) -> (Units, Return) {
        let Some(seating) = self.seating(name) else {
            let counted = if sale.seats.is_empty() { sale.sold.clone() } else { Units::default() };
            return (counted, sale.part(&Units::default()));
        };
        let withdrawn = self.item(name).map(|item| item.withdrawn.clone()).unwrap_or_default();
        let in_stock = |print| seating.place(print).filter(|&place| !withdrawn.contains(place));
        let wanted = Vec::from_iter(sale.sold_seats().map(|(unit, print)| (unit, in_stock(print))));
        self.note_grant_read(wanted.len() * SEAT_BYTES + codec::encoded_len(&loan.moved));
        // A made-up sale must not put a seat on one loan twice, or each of two refunds would free it.
        // One that is back does not count, since a force may have given its place to another seat.
        let (out, mut claimed) = (loan.places_out(), BTreeSet::new());
        let (mut placed, mut lacking) = (Vec::new(), Vec::new());
        for (unit, place) in wanted.into_iter().filter(|(unit, _)| *unit <= SEAT_NUMBER_MAX) {
            match place {
                None => lacking.push(unit),
                Some(place) if !out.contains(place) && claimed.insert(place) => {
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

    /// Keeps a sale until its seats are added, if it names any. It is all or part of `word`.
    pub(super) fn await_seats(&mut self, name: &str, sale: &Return, word: &Return) {
        let (count_key, key) = (count_key(name, sale.grant.holder), sale_key(name, sale));
        if sale.seats.is_empty() || self.value(&key).is_some() {
            return;
        }
        let count = self.read::<u64>(&count_key).unwrap_or(0);
        if count < WAITING_SEATS_MAX && self.take_waiting_room(name, key.len() + codec::encoded_len(sale)) {
            if self.item(name).is_some() {
                // Another epoch that has added them then finds the item contested, and looks at this row.
                self.item_mut(name);
            }
            self.write(count_key, &(count + sale.sold.len()));
            self.write(key, sale);
        } else if self.has_return_in_hand && sale == word {
            self.obstacle = Some(Obstacle::Seats(name.to_owned()));
        } else {
            // The word must go, or what has been booked of it would be booked again after its refund.
            self.post(self.scope(), sale);
        }
    }

    /// Whether there is room for so many more bytes to wait for an item. If so, they are counted.
    fn take_waiting_room(&mut self, name: &str, bytes: usize) -> bool {
        let taken = self.book.waiting_sizes.get(name).copied().unwrap_or_else(|| self.waiting_bytes(name));
        let fits = taken + bytes <= WAITING_BYTES_MAX;
        if self.book.waiting_sizes.len() >= SIZED_ITEMS_MAX {
            self.book.waiting_sizes.clear();
        }
        self.book.waiting_sizes.insert(name.to_owned(), if fits { taken + bytes } else { taken });
        fits
    }

    /// Whether any sales wait for an item, its seats or its free units.
    pub(super) fn has_waiting_sales(&mut self, name: &str) -> bool {
        self.has_debts(name) || self.waiting_bytes(name) > 0
    }

    /// The size of all that waits for an item or its seats.
    pub(super) fn waiting_bytes(&self, name: &str) -> usize {
        let size = |key: &String| Some(key.len() + self.value(key)?.len());
        self.keys(&prefix(name)).iter().filter_map(size).sum()
    }

    /// Must follow the creation of an item, any change to its map, and whatever overruled voters have written of an item or
    /// of the sales that wait for it. Hands its keeper what need wait here no longer.
    pub fn resume_lost_sales(&mut self, name: &str) {
        self.note_overruled_debts(name);
        self.book.waiting_sizes.remove(name);
        let obstacle = Obstacle::Seats(name.to_owned());
        for key in self.take_inherited_sales(name) {
            self.book.postponed.entry(obstacle.clone()).or_default().insert(key);
        }
        if self.keys(&prefix(name)).is_empty() && !self.book.postponed.contains_key(&obstacle) {
            return;
        }
        let Some(mut item) = self.item_or_listing(name).cloned() else { return };
        let seating = Seating::new(self.seat_map(name).unwrap_or_default());
        let (keeper, mut places) = (item.keeper.unwrap_or(self.scope()), Vec::new());
        let is_in_stock = |print| seating.place(print).is_some_and(|place| !item.withdrawn.contains(place));
        let takes_any_unit = !item.seated;
        let is_due = |print| item.keeper.is_some() || takes_any_unit || is_in_stock(print);
        for (grant, mut seats) in self.take_waiting_sales(name, is_due) {
            self.keep_bookable(&grant, &mut seats);
            places.extend(seats.values().filter_map(|&print| seating.place(print)));
            if takes_any_unit {
                self.owe(name, &grant, &seats.into_keys().collect(), &Units::default());
            } else if !seats.is_empty() {
                let sale = Return::late_sale(grant, seats.keys().copied().collect());
                self.post(keeper, &sale.of_seats(&Vec::from_iter(seats.into_values())));
            }
        }
        for (grant, mut seats) in self.resume_postponed_sales(obstacle, is_due, &seating) {
            self.keep_bookable(&grant, &mut seats);
            places.extend(seats.values().filter_map(|&print| seating.place(print)));
        }
        let sold = &item.free & &places.into_iter().collect();
        // A listing stays as it was created, since its keeper may have opened its books from that.
        if !sold.is_empty() && (item.keeper.is_none() || self.changes_item(name)) {
            (item.free, item.frozen) = (&item.free - &sold, &item.frozen | &sold);
            self.put_item(name, item);
        }
    }

    /// The keys of an item's late sales of seats that this leader has found, and may have yet to take up. It reads them all once.
    fn take_inherited_sales(&mut self, name: &str) -> Vec<String> {
        if self.book.inherited_sales.is_none() {
            let mut by_item = BTreeMap::<_, Vec<_>>::new();
            for (key, row) in self.cut.scan(SALE_PREFIX) {
                let sale = row.value().and_then(|value| codec::decode::<Return>(value).ok());
                if let Some(sale) = sale.filter(|sale| !sale.seats.is_empty()) {
                    by_item.entry(self.name_of(&sale.grant)).or_default().push(key);
                }
            }
            self.book.inherited_sales = Some(by_item);
        }
        self.book.inherited_sales.as_mut().and_then(|by_item| by_item.remove(name)).unwrap_or_default()
    }

    /// Leaves those seats of a grant's sales that can yet be booked. Any other would stay frozen, with no sale to show why.
    fn keep_bookable(&mut self, grant: &Grant, seats: &mut BTreeMap<u64, SeatPrint>) {
        // Another epoch may have booked them, and then their refunds.
        let booked = self.loan(grant).map(|(loan, _)| loan.granted).unwrap_or_default();
        seats.retain(|&unit, _| unit <= SEAT_NUMBER_MAX && !booked.contains(unit));
    }

    /// Has the leader take up the postponed sales that name some seats. Returns what they have sold of a map.
    fn resume_postponed_sales(
        &mut self,
        obstacle: Obstacle,
        is_due: impl Fn(SeatPrint) -> bool,
        seating: &Seating,
    ) -> Sales {
        let mut sold = Sales::new();
        for key in self.book.postponed.remove(&obstacle).unwrap_or_default() {
            let versions = self.cut.row(&key).versions.into_iter();
            let words = Vec::from_iter(versions.filter_map(|it| codec::decode::<Return>(&it.value).ok()));
            if words.is_empty() {
                continue;
            } else if !words.iter().flat_map(|word| &word.seats).any(|&print| is_due(print)) {
                self.book.postponed.entry(obstacle.clone()).or_default().insert(key);
                continue;
            }
            self.book.resumed.push(key);
            for word in words {
                let in_map = word.sold_seats().filter(|(_, print)| seating.place(*print).is_some());
                sold.entry(word.grant.clone()).or_default().extend(in_map);
            }
        }
        sold.retain(|_, seats| !seats.is_empty());
        sold
    }

    /// Takes some seats out of the sales that wait for an item, and counts the others again.
    fn take_waiting_sales(&mut self, name: &str, is_due: impl Fn(SeatPrint) -> bool) -> Sales {
        let (mut due, mut counts) = (Sales::new(), BTreeMap::<String, u64>::new());
        for key in self.keys(&prefix(name)) {
            if !key[prefix(name).len()..].contains('/') {
                counts.entry(key).or_default();
            } else if let Some(sale) = self.read::<Return>(&key) {
                let (found, left): (Vec<_>, Vec<_>) =
                    sale.sold_seats().partition(|(_, print)| is_due(*print));
                *counts.entry(count_key(name, sale.grant.holder)).or_default() += left.len() as u64;
                if !found.is_empty() {
                    let rest = sale.part(&left.iter().map(|(unit, _)| *unit).collect());
                    self.put(self.scope(), key, (!left.is_empty()).then(|| codec::encode(&rest).into()));
                    due.entry(sale.grant).or_default().extend(found);
                }
            }
        }
        for (key, count) in counts {
            if self.read(&key).unwrap_or(0) != count {
                self.put(self.scope(), key, (count > 0).then(|| codec::encode(&count).into()));
            }
        }
        due
    }

    /// This very decision may have taken that word, and this edit then takes the place of its removal. A sale that was
    /// left there twice would be booked again after its refund.
    pub(super) fn post(&mut self, keeper: Scope, sale: &Return) {
        let key = sale.key();
        let replaces = if keeper == self.scope() { self.cut.row(&key).dots() } else { Vec::new() };
        self.edit(keeper, key, Op::Write { replaces, value: codec::encode(sale).into() });
    }
}

/// The item that a row waits for, if it is one of these or a debt.
pub fn awaited_item(key: &str) -> Option<&str> {
    debtor(key).or_else(|| Some(key.strip_prefix(LOST_SEATS_PREFIX)?.rsplit_once(' ')?.0))
}

/// An item's name has no spaces, so a space ends it.
fn prefix(name: &str) -> String {
    format!("{LOST_SEATS_PREFIX}{name} ")
}

fn count_key(name: &str, holder: HolderId) -> String {
    format!("{}{}", prefix(name), &holder.to_string()[..2 * HolderId::DEVICE_BYTES])
}

fn sale_key(name: &str, sale: &Return) -> String {
    let key = sale.key();
    format!("{}/{}", count_key(name, sale.grant.holder), key.rsplit('/').next().unwrap_or_default())
}
