//! Limited transactions of any kind, the rights that they spend, and the settling of those left pending.

use seamline_core::codec;
use seamline_device::{
    Basket, Error, Expect, Forecast, Need, Outcome, Pending, Refused, Scope, Spends, Transaction,
};
use seamline_tickets::{Name, SaleName, Settled};
use serde_json::{Value, json};

use super::{Commands, Reply};
use crate::failure::Failure;
use crate::request::{Edit, Hold, Rate, Spend, Units, milliseconds};
use crate::show;

impl Commands {
    pub async fn spend(&self, Spend { needs, edits, wait_ms, pending }: Spend) -> Reply {
        let basket = self.basket(needs, wait_ms)?;
        self.follow_reads(&edits).await;
        let write = |transaction: &mut Transaction<'_>, spends: Option<Spends>| match spends {
            Some(spends) => self.apply(transaction, &edits).map(|()| spends),
            None => Ok(Spends::new()),
        };
        let name = format!("pending/{}", Name::random());
        let outcome = if pending {
            // Bad edits must fail now, while there is still someone to tell.
            self.device.rehearse(|transaction| self.apply(transaction, &edits))?;
            self.device.spend_or_defer(basket, &name, codec::encode(&edits), write).await?
        } else {
            self.device.spend(basket, |transaction, spends| write(transaction, Some(spends))).await?
        };
        Ok(match outcome {
            Outcome::Confirmed(commit) => show::spent(commit.dot(), &commit.value),
            Outcome::Refused(refused) => show::refused(refused),
            Outcome::Pending(commit) => {
                json!({ "outcome": "pending", "group": show::group(commit.dot()), "pending": name })
            }
        })
    }

    pub fn basket(&self, needs: Vec<Units>, wait_ms: Option<u32>) -> Result<Basket, Failure> {
        let needs = needs.into_iter().map(|units| units.need(self.device.home()));
        Ok(basket(needs.collect::<Result<_, _>>()?, wait_ms))
    }

    pub fn shortages(&self) -> Reply {
        let shortages: Vec<_> = self.device.shortages()?.into_iter().map(show::shortage).collect();
        Ok(json!({ "shortages": shortages }))
    }

    pub fn holdings(&self) -> Reply {
        Ok(show::holdings(self.device.holder(), self.device.holdings()?))
    }

    pub async fn prepare(&self, rates: Vec<Rate>, hours: f64) -> Reply {
        let forecast = |Rate { scope, item, per_hour }| Forecast {
            scope: self.scope(scope),
            item,
            expect: Expect::Rate { units_per_hour: per_hour, hours },
        };
        let forecasts: Vec<_> = rates.into_iter().map(forecast).collect();
        let held = self.device.prepare(&forecasts).await?;
        let item =
            |(Forecast { scope, item, .. }, held)| json!({ "scope": scope, "item": item, "held": held });
        Ok(json!({ "items": show::list(forecasts.into_iter().zip(held), item) }))
    }

    pub async fn hold(&self, Hold { units, wait_ms }: Hold) -> Reply {
        let outcome =
            self.device.hold(units.need(self.device.home())?, basket(Vec::new(), wait_ms).wait).await?;
        Ok(outcome.map_or_else(show::refused, |()| json!({ "outcome": "held" })))
    }

    pub async fn hand_back(&self, scope: Option<Scope>, item: Option<String>) -> Reply {
        let commit = match item {
            Some(item) => self.device.hand_back(self.scope(scope), &item).await?,
            None if scope.is_some() => {
                return Err(Failure::bad_request(
                    "give an `item` with `scope`, or neither to hand back everything",
                ));
            }
            None => self.device.end_shift().await?,
        };
        Ok(json!({ "group": show::group(commit.dot()) }))
    }

    pub async fn abandon(
        &self,
        sale: Option<SaleName>,
        scope: Option<Scope>,
        pending: Option<String>,
    ) -> Reply {
        let group = match (sale, pending) {
            (Some(sale), None) => self.till.abandon(&sale).await?,
            (None, Some(key)) => self.device.abandon(self.scope(scope), &key).await?.dot(),
            _ => return Err(Failure::bad_request("give either `sale` or `pending`")),
        };
        Ok(json!({ "group": show::group(group) }))
    }

    /// Finishes a pending sale or a pending `spend`, and returns the fields of its event.
    pub fn settle(
        &self,
        transaction: &mut Transaction<'_>,
        pending: &Pending,
        answer: Result<Spends, Refused>,
    ) -> Reply {
        let declined =
            |reason, dot| json!({ "outcome": "declined", "reason": reason, "group": show::group(dot) });
        let (name, outcome): (Value, Value) = match (self.till.settle(transaction, pending, &answer)?, answer)
        {
            (Some(Settled::Confirmed(receipt)), _) => {
                (json!({ "sale": receipt.sale }), show::confirmed(&receipt))
            }
            (Some(Settled::Declined(sale, reason, dot)), _) => {
                (json!({ "sale": sale }), declined(reason, dot))
            }
            (None, Ok(spends)) => {
                self.apply(transaction, &codec::decode::<Vec<Edit>>(&pending.intent).map_err(Error::from)?)?;
                (json!({ "pending": pending.key }), show::spent(transaction.dot(), &spends))
            }
            (None, Err(refused)) => {
                (json!({ "pending": pending.key }), declined(refused.reason, transaction.dot()))
            }
        };
        Ok(show::merged(name, outcome))
    }
}

fn basket(needs: Vec<Need>, wait_ms: Option<u32>) -> Basket {
    let basket = Basket::new(needs);
    Basket { wait: wait_ms.map_or(basket.wait, milliseconds), ..basket }
}
