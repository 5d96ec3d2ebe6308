//! The library's rarer calls.

use std::time::Duration;

use seamline_core::rights::{StockChange, Supply, Want};
use seamline_device::{Error, Expect, Forecast, PendingRow, PendingState};

use super::edits::carry_out;
use super::{App, Request};
use crate::oracle::{Bucket, PENDING_PREFIX};
use crate::violation::Verdict;

/// More units than any item ever has.
const TOO_MANY: u64 = 1 << 30;

impl App<'_> {
    /// Writes a row that the oracle does not follow, and so costs little.
    pub(super) fn fill(&mut self) -> Verdict {
        let key = format!("fill/{}", self.dice.within(0..8));
        let value = (0..self.dice.scale(1..=64)).flat_map(|_| self.dice.number().to_le_bytes()).collect();
        self.put_unrecorded(&key, value)
    }

    /// Writes a key that the role may only create. Servers must take it once, however often it is uploaded.
    pub(super) fn create(&mut self) -> Verdict {
        let key = format!("once/{}~{}", self.dice.number(), self.run.replica.identity().device.tag());
        self.put_unrecorded(&key, vec![1])
    }

    /// The oracle is not told, so it finds any effect.
    pub(super) fn rehearse(&mut self) -> Verdict {
        let intents = self.draw_intents();
        let outcome = self.run.replica.rehearse(|transaction| carry_out(&intents, transaction));
        self.tolerate(outcome).map(drop)
    }

    pub(super) fn forecast_by_rate(&mut self) -> Verdict {
        let Some(stock) = self.dice.pick(&self.oracle.sales.stock) else { return Ok(()) };
        let (units_per_hour, hours) = (self.dice.scale(1..=20) as f64, self.dice.one_of([0.5, 1.0, 4.0]));
        let expect = Expect::Rate { units_per_hour, hours };
        let outcome =
            self.run.replica.prepare(&[Forecast { scope: stock.scope, item: stock.item.clone(), expect }]);
        if self.tolerate(outcome)?.is_some() {
            self.run.forecasts.insert(stock.item);
        }
        Ok(())
    }

    /// Asks for two changes to stock at once. If the second cannot be made, or it is a dry run, neither may have an effect.
    pub(super) fn restock_twice(&mut self) -> Verdict {
        let index = self.dice.within(0..self.oracle.sales.stock.len());
        let (stock, units) = (&self.oracle.sales.stock[index], self.dice.scale(1..=8));
        let is_dry = self.dice.percent(30);
        let (first, second, units) = match (stock.is_seated, self.dice.percent(50)) {
            (true, _) => {
                (StockChange::Withdraw(Want::Count(1)), StockChange::Withdraw(Want::Count(TOO_MANY)), 0)
            }
            (_, true) => {
                (StockChange::Add(Supply::Count(units)), StockChange::Withdraw(Want::Count(TOO_MANY)), 0)
            }
            _ => {
                (StockChange::Add(Supply::Count(units)), StockChange::Add(Supply::Count(1)), units as i64 + 1)
            }
        };
        let changes = vec![(stock.item.clone(), first), (stock.item.clone(), second)];
        let outcome = self.run.replica.request_stock(self.now, stock.scope, changes, is_dry, None);
        let Some(id) = self.tolerate(outcome)? else { return Ok(()) };
        self.coverage.note(if is_dry { "stock: a dry run" } else { "stock: two changes at once" });
        let (may_be_refused, units) = (units == 0, if is_dry { 0 } else { units });
        self.oracle.sales.stock[index].on_change_asked(units);
        self.run.requests.insert(id, Request::Restock { index, units, keyed: None, may_be_refused });
        Ok(())
    }

    /// Declines a sale that the view shows as pending, as if its till were lost. That till may yet confirm it.
    pub(super) fn abandon(&mut self) -> Verdict {
        let (replica, home) = (&self.run.replica, self.run.replica.identity().home);
        let Ok(mut entries) = replica.latest_view().scan(home, PENDING_PREFIX) else {
            let outcome = self.run.replica.watch(seamline_core::Shape::new(home, ""), Duration::ZERO);
            return self.tolerate(outcome).map(drop);
        };
        entries.retain(|entry| {
            let row = entry.row.value().and_then(|value| PendingRow::decode(value));
            row.is_some_and(|row| row.state == PendingState::Pending)
        });
        let Some(entry) = self.dice.pick(&entries) else { return Ok(()) };
        let outcome = self.run.replica.abandon(self.now, &entry);
        if self.tolerate(outcome)?.is_some() {
            self.coverage.note("sale: pending, then abandoned");
            let next = self.leave_mark(Bucket::all_in(home)[0])?;
            self.oracle.sales.abandon(&entry.key, next);
        }
        Ok(())
    }

    fn put_unrecorded(&mut self, key: &str, value: Vec<u8>) -> Verdict {
        let home = self.run.replica.identity().home;
        let outcome = self.run.replica.commit::<_, Error>(self.now, |it| it.put_greatest(home, key, value));
        self.tolerate(outcome).map(drop)
    }
}
