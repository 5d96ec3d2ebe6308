//! One device: what it holds, and what it has in quarantine. Its sales are in `trade`.

use std::collections::BTreeMap;
use std::sync::Arc;

use seamline_core::protocol::Read;
use seamline_core::rights::Right;
use seamline_core::{DeviceId, Dot, Group, Scope};
use seamline_server::shell::{OperatorAnswer, OperatorCall};
use seamline_server::{DeviceAnswer, DeviceCall, QuarantinedRun, late_marker};
use seamline_stock_report::RowSource;
use serde::Serialize;

use crate::{Console, Deed, DeviceRow, Error};

const HOLDINGS_MAX: usize = 50;
const DEEDS_MAX: usize = 200;
/// A host sends up to half a megabyte of groups at a time, and a thief can make each of them large.
const QUARANTINE_PAGES_MAX: usize = 8;

/// One device, in full.
#[derive(Debug, Clone, Serialize)]
pub struct DeviceDetail {
    /// Its row in the list.
    #[serde(flatten)]
    pub row: DeviceRow,
    /// Of how many items it holds units.
    pub holding_count: usize,
    /// Those of which it holds most.
    pub holdings: Vec<HeldItem>,
    /// How many of its groups are in quarantine.
    pub quarantined_count: u64,
    /// The oldest of those, in the order in which they can be accepted.
    pub quarantined: Vec<Deed>,
}

/// Units that a device has been granted, and is not known to have sold or handed back.
#[derive(Debug, Clone, Serialize)]
pub struct HeldItem {
    /// The scope that owns the item.
    pub scope: Scope,
    /// The item.
    pub item: String,
    /// How many.
    pub units: u64,
}

impl Console {
    /// Shows the device with this id.
    pub async fn device(self: &Arc<Self>, id: &str) -> Result<DeviceDetail, Error> {
        let fleet = self.fleet().await?;
        let (device, row) = fleet.find(id)?;
        let mut holdings = self.holdings(row.home, device).await?;
        let holding_count = holdings.len();
        holdings.sort_by_key(|held| std::cmp::Reverse(held.units));
        holdings.truncate(HOLDINGS_MAX);
        let (quarantined_count, quarantined) = self.quarantined(row.home, device).await?;
        Ok(DeviceDetail { row: row.clone(), holding_count, holdings, quarantined_count, quarantined })
    }

    async fn holdings(&self, home: Scope, device: DeviceId) -> Result<Vec<HeldItem>, Error> {
        let prefixes = vec![Right::prefix_of_device(device)];
        let rights = self.read_all(Read { scope: home, keys: Vec::new(), prefixes, after: None }).await?;
        let mut items = BTreeMap::<_, u64>::new();
        for (right, left) in rights.iter().filter_map(|entry| Right::from_row(&entry.row)) {
            if right.device == device && !left.is_empty() {
                *items.entry((right.grant.scope, right.grant.item)).or_default() += left.len();
            }
        }
        Ok(items.into_iter().map(|((scope, item), units)| HeldItem { scope, item, units }).collect())
    }

    async fn quarantined(&self, home: Scope, device: DeviceId) -> Result<(u64, Vec<Deed>), Error> {
        let mut runs = self.quarantine(home, &*self.roll_call().await?).await;
        runs.retain(|run| run.identity.device == device);
        let (mut deeds, mut pages) = (Vec::new(), 0);
        for run in &runs {
            let mut after = Dot { writer: run.writer, sequence: run.first - 1 };
            while after.sequence < run.last && deeds.len() < DEEDS_MAX && pages < QUARANTINE_PAGES_MAX {
                let groups = self.groups_after(home, after).await?;
                after = groups.last().map_or(after, |group| group.dot);
                deeds.extend(groups.iter().take(DEEDS_MAX - deeds.len()).map(Deed::of));
                pages += 1;
            }
        }
        Ok((runs.iter().map(|run| run.last + 1 - run.first).sum(), deeds))
    }

    /// Whether a run is known to have only the empty groups that a salvage puts in place of lost ones. Those need no ruling.
    pub(crate) async fn has_only_stand_ins(&self, run: &QuarantinedRun) -> bool {
        let (home, mut after) = (run.identity.home, Dot { writer: run.writer, sequence: run.first - 1 });
        let is_stand_in = |group: &Group| group.edits.iter().all(|edit| *edit == late_marker(home));
        for _ in 0..QUARANTINE_PAGES_MAX {
            let mut groups = self.groups_after(home, after).await.unwrap_or_default();
            groups.retain(|group| group.dot.sequence <= run.last);
            match groups.last().filter(|_| groups.iter().all(is_stand_in)) {
                Some(last) if last.dot.sequence == run.last => return true,
                Some(last) => after = last.dot,
                None => break,
            }
        }
        false
    }

    async fn groups_after(&self, home: Scope, after: Dot) -> Result<Vec<Group>, Error> {
        for host in self.roll_call().await?.hosts(home)? {
            let answer = self.lines.call(host, OperatorCall::Devices(home, DeviceCall::Groups(after))).await;
            if let Ok(OperatorAnswer::Devices(DeviceAnswer::Groups(groups))) = answer {
                return Ok(groups);
            }
        }
        Err(Error::Unserved(home))
    }
}
