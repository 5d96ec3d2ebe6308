//! A till's shift: it sells on schedule from rights that it claims as it goes, and ends with nothing in flight.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Context, Result};
use seamline_core::limits::UPLOAD_WINDOW_GROUPS;
use seamline_device::BasketId;
use seamline_tickets::Sale;
use tokio::time::Instant;

use super::client::Client;
use super::shift::{Pace, Shift, Tally};
use crate::saturate::market::Counter;

/// Enough to fill the servers' batches, and too few to make a till give up on a busy host.
const FLOOD_SALES_IN_FLIGHT_MAX: usize = 16;
const CLAIM_WAIT: Duration = Duration::from_secs(20);
/// A till that is this far behind when the shift ends gives up the sales that it has not begun.
const OVERTIME: Duration = Duration::from_secs(1);

struct Till<'a> {
    client: &'a mut Client,
    shift: &'a Shift,
    /// When the next sale is due. None once there are no more.
    next_due: Option<Instant>,
    begun: u64,
    /// The sales that lack rights, with when each was due.
    waiting: BTreeMap<BasketId, (Sale, Instant)>,
    missed: Vec<Instant>,
}

/// Returns once every sale has a receipt and has come back in a cut.
pub async fn sell(client: &mut Client, counter: &Counter, seller: usize, shift: &Shift) -> Result<Tally> {
    let mut till = Till {
        client,
        shift,
        next_due: Some(shift.start),
        begun: 0,
        waiting: BTreeMap::new(),
        missed: Vec::new(),
    };
    till.schedule_next();
    loop {
        while let Some(due) = till.next_due.filter(|&due| due <= Instant::now() && till.has_room()) {
            till.begin(
                counter.sale(&shift.day, seller, till.begun, matches!(shift.pace, Pace::Preload(_))),
                due,
            )?;
            till.schedule_next();
        }
        while let Some(due) = till.next_due.filter(|_| Instant::now() > shift.end + OVERTIME) {
            till.missed.push(due);
            till.schedule_next();
        }
        while let decided @ [_, ..] = &till.client.act()?[..] {
            decided.iter().try_for_each(|&basket| till.settle(basket))?;
        }
        if till.next_due.is_none() && till.in_flight() == 0 {
            shift.tills_open.fetch_sub(1, Ordering::SeqCst);
            return Ok(Tally { missed: till.missed, ..Tally::default() });
        }
        let until = till.next_due.filter(|_| till.has_room());
        till.client.wait(until).await;
    }
}

impl Till<'_> {
    fn schedule_next(&mut self) {
        let next = self.next_due.and_then(|last| match self.shift.pace {
            Pace::PerSecond(rate) => {
                Some(last + Duration::from_secs_f64(-(1.0 - rand::random::<f64>()).ln() / rate))
            }
            Pace::Preload(quota) if self.begun >= quota => None,
            Pace::Flood | Pace::Preload(_) => Some(last.max(Instant::now())),
        });
        self.next_due = next.filter(|&next| next < *self.shift.closed_at.get().unwrap_or(&self.shift.end));
    }

    fn in_flight(&self) -> usize {
        let replica = &self.client.replica;
        self.waiting.len() + (replica.committed_through().0 - replica.covered_through().0) as usize
    }

    fn has_room(&self) -> bool {
        let is_paced = matches!(self.shift.pace, Pace::PerSecond(_));
        self.in_flight() < if is_paced { UPLOAD_WINDOW_GROUPS } else { FLOOD_SALES_IN_FLIGHT_MAX }
    }

    fn begin(&mut self, sale: Sale, due: Instant) -> Result<()> {
        let needs: Vec<_> = sale.lines.iter().map(|offer| offer.need.clone()).collect();
        let basket = self.client.replica.reserve(self.client.now(), &needs, CLAIM_WAIT)?;
        self.waiting.insert(basket, (sale, due));
        self.begun += 1;
        self.settle(basket)
    }

    /// Confirms or drops a waiting sale, if its basket has been decided.
    fn settle(&mut self, basket: BasketId) -> Result<()> {
        let (now, replica) = (self.client.now(), &mut self.client.replica);
        let Some(decision) = replica.decision(basket) else { return Ok(()) };
        let Some((sale, due)) = self.waiting.remove(&basket) else { return Ok(()) };
        if decision.is_err() {
            replica.release(basket);
            self.missed.push(due);
            return Ok(());
        }
        let till = replica.identity().clone();
        let group =
            replica.confirm(now, basket, |transaction, spends| sale.write(transaction, &till, spends))?;
        // It is uploaded only when the client next acts, so the gate cannot see it before this.
        self.shift.unseen.lock().insert(group.dot.context("a sale made no group")?, due);
        Ok(())
    }
}
