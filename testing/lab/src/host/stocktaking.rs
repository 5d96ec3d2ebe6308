//! The final reads that say where each unit is. Rights move meanwhile, and a unit that is in none of them counts as leaked.
//!
//! A whole scope's report can take a minute, in which a till may be granted units and hand them back. So after two rounds of
//! whole scopes, the items that have moved are read again, a few at a time, and the tills are asked after each few.

use std::collections::BTreeSet;

use anyhow::Result;
use itertools::Itertools;
use serde::Deserialize;
use serde_json::json;
use serde_json::value::RawValue;

use super::Host;
use super::closing::{READ_TIMEOUT, scopes_of};
use crate::device::DeviceHandle;
use crate::world::DeviceIndex;

/// Of each scope. At full size one item of the root takes a second, and a till that is short asks twice a minute.
const ITEMS_PER_ROUND: usize = 6;

#[derive(Deserialize)]
struct Holdings {
    rights: Vec<Held>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Deserialize)]
struct Held {
    scope: String,
    item: String,
    units: Vec<(u64, u64)>,
}

impl Host {
    /// What a till has just handed back is in no `holdings`, and no `stock` shows that until it has arrived. So the fleet
    /// comes to rest between the rounds.
    pub(super) async fn take_stock(
        &self,
        readers: &[&DeviceHandle],
        tills: &[&DeviceHandle],
        come_to_rest: impl AsyncFn(u8) -> Result<()>,
    ) -> Result<()> {
        let timeout_ms = READ_TIMEOUT.as_millis();
        let scopes = || {
            let world = &self.venue.world;
            readers.iter().flat_map(|&office| scopes_of(world, office).map(move |scope| (office, scope)))
        };
        let whole_round = async |round| {
            self.board.meet(&format!("stock-{round}")).await?;
            let request =
                |scope| json!({"op": "stock", "scope": scope, "touched": true, "timeout_ms": timeout_ms});
            self.take(scopes().map(|(office, scope)| (office, request(scope)))).await;
            self.take_holdings(round, tills).await
        };
        let first = whole_round(0).await?;
        come_to_rest(1).await?;
        let second = whole_round(1).await?;

        let moved_here: BTreeSet<_> = first
            .symmetric_difference(&second)
            .map(|(_, held)| (held.scope.clone(), held.item.clone()))
            .collect();
        let moved: BTreeSet<_> =
            self.board.exchange("moved", &moved_here).await?.into_iter().flatten().collect();
        if moved.is_empty() {
            return Ok(());
        }
        come_to_rest(2).await?;
        let by_scope = moved.into_iter().into_group_map();
        let rounds = by_scope.values().map(|items| items.len().div_ceil(ITEMS_PER_ROUND)).max().unwrap_or(0);
        for round in 0..rounds {
            let reads = scopes().flat_map(|(office, scope)| {
                let items = by_scope.get(scope).into_iter().flatten();
                items.skip(round * ITEMS_PER_ROUND).take(ITEMS_PER_ROUND).map(move |item| {
                    (office, json!({"op": "stock", "scope": scope, "item": item, "timeout_ms": timeout_ms}))
                })
            });
            self.take(reads).await;
            self.take_holdings(2 + round, tills).await?;
        }
        Ok(())
    }

    async fn take_holdings(
        &self,
        round: usize,
        tills: &[&DeviceHandle],
    ) -> Result<BTreeSet<(DeviceIndex, Held)>> {
        self.board.meet(&format!("holdings-{round}")).await?;
        let parse = |till: &DeviceHandle, answer: &RawValue| {
            Ok((till.index, serde_json::from_str::<Holdings>(answer.get())?.rights))
        };
        let reads = tills.iter().map(|&till| (till, json!({"op": "holdings"})));
        let answers = self.take_and_keep(reads, parse).await.into_iter();
        Ok(answers.flat_map(|(till, rights)| rights.into_iter().map(move |held| (till, held))).collect())
    }
}
