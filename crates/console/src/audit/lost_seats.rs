//! Finding two valid tickets for one seat, where a restore has lost the seat of the first.
//!
//! Escrow knows a seat by its place in the map. If lost seats are added again in another order, one label has had two
//! places, and no seam can tell that both are sold. Only the orders have the labels.
//!
//! A ticket from before a restore whose seat is out on its loan needs no search: a second would raise `DoubleSpend` at the
//! seam. So only the seats of the others are remembered, and the orders are walked again only if there are any. A seat
//! that is refunded and sold again during that walk looks sold twice, so both its sales are then read once more. A line
//! that has ended stays ended, so two that are still valid then were valid together.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, RandomState};

use seamline_core::rights::Spend;
use seamline_core::{Scope, Shape};
use seamline_tickets::{SaleName, Sold};
use tokio::time::sleep;

use super::{Auditor, Book, Folio, REREAD_PAUSE, Sources, Walk};
use crate::Error;
use crate::lines::lock;

/// Several of the largest seat maps. Whoever makes up more has raised an alarm with each.
const SEATS_MAX: usize = 1 << 18;

/// An item's scope and name, and a label.
type Seat = (Scope, String, String);

/// A seat with two valid tickets.
pub(crate) struct SoldTwice {
    pub label: String,
    pub sales: [SaleName; 2],
}

/// The seats that a valid line from before a restore names, and that the stock does not have out on its loan.
#[derive(Default)]
pub(super) struct LostSeats {
    hasher: RandomState,
    /// By the seat's hash, since a forger's labels are of any length: the folios of its first two valid tickets.
    tickets: BTreeMap<u64, Vec<Shape>>,
}

impl LostSeats {
    pub fn add(&mut self, spend: &Spend) {
        for seat in seats_of(spend).take(SEATS_MAX.saturating_sub(self.tickets.len())) {
            self.tickets.entry(self.hasher.hash_one(seat)).or_default();
        }
    }

    fn note_tickets(&mut self, folio: &Folio) {
        for (seat, _) in valid_tickets(folio) {
            if let Some(folios) = self.tickets.get_mut(&self.hasher.hash_one(seat)).filter(|it| it.len() < 2)
            {
                folios.push(folio.shape.clone());
            }
        }
    }

    fn has(&self, seat: &Seat) -> bool {
        self.tickets.contains_key(&self.hasher.hash_one(seat))
    }
}

impl Auditor<'_> {
    /// Call it after the walks.
    pub(super) async fn check_lost_seats(&self) {
        if lock(&self.lost_seats).tickets.is_empty() {
            return;
        }
        self.in_each_scope(|scope| self.find_tickets_for_lost_seats(scope)).await;
        let suspects = BTreeSet::from_iter(
            lock(&self.lost_seats).tickets.values().filter(|folios| folios.len() > 1).flatten().cloned(),
        );
        let Some(scope) = suspects.first().map(|shape| shape.scope) else { return };
        if let Err(error) = self.confirm_sold_twice(scope, Vec::from_iter(suspects)).await {
            self.note_unserved(scope, &error);
        }
    }

    async fn find_tickets_for_lost_seats(&self, scope: Scope) -> Result<(), Error> {
        let mut walk = Walk::new(scope, Book::Orders);
        while let Some(folios) = walk.next(self).await? {
            folios.iter().for_each(|folio| lock(&self.lost_seats).note_tickets(folio));
        }
        Ok(())
    }

    async fn confirm_sold_twice(&self, scope: Scope, suspects: Vec<Shape>) -> Result<(), Error> {
        sleep(REREAD_PAUSE).await;
        let sources = Sources::any(self.console).in_step(scope).await?;
        self.can_read(&sources, suspects.iter().map(|shape| shape.scope));
        let mut sales = BTreeMap::<Seat, Vec<SaleName>>::new();
        self.read_folios(&sources, suspects, |folio| {
            for (seat, sale) in valid_tickets(&folio) {
                if lock(&self.lost_seats).has(&seat) {
                    let sales = sales.entry(seat).or_default();
                    sales.extend((sales.len() < 2).then_some(sale));
                }
            }
        })
        .await?;
        for ((scope, item, label), sales) in sales {
            if let Ok(sales) = sales.try_into() {
                lock(self.found).sold_twice.entry((scope, item)).or_default().add(SoldTwice { label, sales });
            }
        }
        Ok(())
    }
}

fn seats_of(Spend { grant, seats, .. }: &Spend) -> impl Iterator<Item = Seat> {
    seats.iter().map(|label| (grant.scope, grant.item.clone(), label.clone()))
}

/// An oversized folio has its own alarm, and may lack the rows that end its lines.
fn valid_tickets(folio: &Folio) -> impl Iterator<Item = (Seat, SaleName)> {
    let lines = if folio.is_oversized() { Vec::new() } else { Sold::read_all(&folio.entries) };
    lines.into_iter().flat_map(|Sold { sale, line, .. }| {
        let spends = line.part(&line.valid_places()).detail.spends;
        Vec::from_iter(spends.iter().flat_map(seats_of)).into_iter().map(move |seat| (seat, sale.clone()))
    })
}
