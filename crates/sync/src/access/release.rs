//! Putting the units of a lost device back on sale, on an operator's word that it did not sell them.
//!
//! A host of the device's home makes the hand-backs that the device would have made, under a dot of its own. So nothing
//! else needs a rule for this. If a sale of a released unit turns up after all, it is the second use of that unit: both
//! are kept, and the right raises the alarm.
//!
//! The host frees nothing until its cut has every receipt that the device can have been given.
//!
//! A command that loses its host asks another, and the first may still deliver. The two need not have seen the same rights
//! and sales. So a hand-back goes by way of a [row of its own](Right::released_key), which passes each unit on only once.
//!
//! It is the lender that makes that hand-back, of the units that it has freed, since the device may have handed
//! them back itself. The host only raises the count of the right's row, so that the device sells no more of it.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use seamline_cluster::{Current, Progress, Ruling};
use seamline_core::rights::{Grant, Return, Right};
use seamline_core::{DeviceId, Edit, HolderId, Identity, Op, Scope, Units, codec};
use seamline_store::disk::Result;
use seamline_store::{State, may_be_lost};
use serde::{Deserialize, Serialize};

use super::{Clerk, DeviceAnswer, DeviceRefusal, Hearing, quarantine};

/// About how much is handed back in one group.
const GROUP_BYTES: usize = 128 << 10;
/// About how much of a device's rights is read in one turn. A tampered one can make up any number.
const PAGE_BYTES: usize = 1 << 20;

/// What a device holds of one item, as far as servers have heard.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unsold {
    /// The scope that owns the item.
    pub scope: Scope,
    /// The item.
    pub item: String,
    /// How many units.
    pub count: u64,
}

/// What a host knows of one device's holders. It has a new one after a restore, and in a browser at each run.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holders {
    /// What each has on one page of the device's rights.
    pub unsold: Vec<(HolderId, Unsold)>,
    /// Where that page ends, if another may follow.
    pub next: Option<String>,
    /// Those with a session at this host, each with whether the host has all that it carries of earlier runs.
    pub connected: Vec<(HolderId, bool)>,
}

/// The sessions add [`Holders::connected`].
pub(super) fn holders(
    home: Scope,
    device: DeviceId,
    after: Option<&str>,
    current: &Current,
) -> Result<DeviceAnswer> {
    let Page { rights, next } = unsold_rights(home, (device, None), after, current)?;
    let unsold = rights.into_iter().map(|(Grant { holder, scope, item, .. }, units)| {
        (holder, Unsold { scope, item, count: units.len() })
    });
    Ok(DeviceAnswer::Holders(Holders { unsold: unsold.collect(), next, connected: Vec::new() }))
}

pub(super) fn unsold(
    home: Scope,
    device: DeviceId,
    after: Option<&str>,
    current: &Current,
) -> Result<DeviceAnswer> {
    let (mut counts, Page { rights, next }) =
        (BTreeMap::<_, u64>::new(), unsold_rights(home, (device, None), after, current)?);
    for (Grant { scope, item, .. }, units) in rights {
        *counts.entry((scope, item)).or_default() += units.len();
    }
    let items = counts.into_iter().map(|((scope, item), count)| Unsold { scope, item, count });
    Ok(DeviceAnswer::Unsold(items.collect(), next))
}

/// Hands back one more group of a device's rights after a key, unless the last is still on its way.
pub(super) fn release(
    home: Scope,
    device: DeviceId,
    after: Option<String>,
    hearing: Hearing,
    clerk: &mut Clerk,
    current: &Current,
) -> Result<DeviceAnswer> {
    match current.cluster_map.ruling_on(device) {
        None | Some(Ruling::Reinstated(_)) => {
            return Ok(DeviceAnswer::Refused(DeviceRefusal::NotRevoked(device)));
        }
        Some(Ruling::Revoked) => {
            let listed = clerk.listed.take().filter(|listed| listed.device == device);
            let (runs, next) = quarantine::runs_of(current.state, home, device, listed.map(|it| it.writer))?;
            if !runs.is_empty() {
                return Ok(DeviceAnswer::Refused(DeviceRefusal::HasQuarantine(device)));
            } else if next.is_some() {
                clerk.listed = next;
                return Ok(DeviceAnswer::Release(Progress::Submitted, after));
            }
        }
        Some(Ruling::Discarded) => {}
    }
    hand_back(home, (device, None), after, hearing, clerk, current)
}

/// The same with no regard to the device's standing, for all its holders or for one.
pub(super) fn hand_back(
    home: Scope,
    whose @ (device, _): (DeviceId, Option<HolderId>),
    after: Option<String>,
    hearing: Hearing,
    clerk: &mut Clerk,
    current: &Current,
) -> Result<DeviceAnswer> {
    if clerk.is_releasing(current.state)? {
        return Ok(DeviceAnswer::Release(Progress::Submitted, after));
    }
    let (mut edits, mut bytes) = (Vec::new(), 0);
    let Page { rights, next } = unsold_rights(home, whose, after.as_deref(), current)?;
    for (grant, units) in rights {
        let (key, returned) = (grant.right_key(), Return::new(grant, units, true));
        let pair = [returned.release_edit(), Edit { scope: home, key, op: Op::Add(1) }];
        bytes += codec::encoded_len(&pair);
        edits.extend(pair);
        if bytes >= GROUP_BYTES {
            break;
        }
    }
    if edits.is_empty() {
        let progress = if next.is_some() { Progress::Submitted } else { Progress::Agreed };
        return Ok(DeviceAnswer::Release(progress, next));
    }
    edits.push(Edit { scope: home, key: released_key(device), op: Op::Add(1) });
    match hearing {
        Some(Ok(())) => clerk.release = Some((home, edits)),
        Some(Err(shortfall)) => return Ok(DeviceAnswer::Refused(DeviceRefusal::Unheard(shortfall))),
        None => {}
    }
    Ok(DeviceAnswer::Release(Progress::Submitted, after))
}

/// Whether an operator has ever released any of a device's units.
pub(crate) fn was_released(identity: &Identity, state: &State) -> Result<bool> {
    Ok(state.row(identity.home, &released_key(identity.device))?.count > 0)
}

fn released_key(device: DeviceId) -> String {
    format!("$released/{device}")
}

/// Refunds units that a discarded device has spent, unless the last group is still on its way. These are ordinary
/// refunds, so a seam frees only what is still out on each grant, however often it is asked.
pub(super) fn refund(
    home: Scope,
    device: DeviceId,
    spent: Vec<(Grant, Units)>,
    hearing: Hearing,
    clerk: &mut Clerk,
    current: &Current,
) -> Result<DeviceAnswer> {
    if current.cluster_map.ruling_on(device) != Some(Ruling::Discarded) {
        return Ok(DeviceAnswer::Refused(DeviceRefusal::NotDiscarded(device)));
    } else if let Some(Err(shortfall)) = hearing {
        return Ok(DeviceAnswer::Refused(DeviceRefusal::Unheard(shortfall)));
    } else if hearing.is_none() || clerk.is_releasing(current.state)? {
        return Ok(DeviceAnswer::Refund(Progress::Submitted));
    }
    let (mut edits, mut bytes) = (Vec::new(), 0);
    for (grant, units) in spent {
        let key = grant.right_key();
        let row = current.state.row(home, &key)?;
        let (right, usage) = (Right::from_row(&row), row.usage.unwrap_or_default());
        let (is_its_own, spent) = match right {
            Some((right, _)) => (right.device == device && right.grant == grant, usage.spent),
            // It has said that the right was lost with a cut, or by a restore.
            None => (key.starts_with(&Right::prefix_of_device(device)), &usage.spent | &usage.twice),
        };
        let units = &units & &spent;
        if is_its_own && !units.is_empty() && bytes < GROUP_BYTES {
            let edit = Return::new(grant, units, false).refund_edit();
            bytes += codec::encoded_len(&edit);
            edits.push(edit);
        }
    }
    clerk.release = (!edits.is_empty()).then_some((home, edits));
    Ok(DeviceAnswer::Refund(Progress::Agreed))
}

/// Some of a device's rights that have units left.
#[derive(Default)]
struct Page {
    rights: Vec<(Grant, Units)>,
    /// The key at which it ends, if more may follow.
    next: Option<String>,
}

/// Of all of a device's lives or of one, but for the rights whose units a restore has frozen.
fn unsold_rights(
    home: Scope,
    (device, holder): (DeviceId, Option<HolderId>),
    after: Option<&str>,
    current: &Current,
) -> Result<Page> {
    let (mut page, read_bytes) = (Page::default(), current.state.meter.start());
    let prefix = holder.map_or_else(|| Right::prefix_of_device(device), Right::prefix);
    current.state.scan(home, &prefix, after, |stored| {
        if let Some((right, left)) = Right::from_row(&stored.decode()?)
            && right.device == device
            && !left.is_empty()
            && !may_be_lost(stored.key, current.topology.incarnation)
        {
            // A right that a lost cut brings after its release shows none of that, and would be released for ever.
            let released =
                current.state.row(home, &Right::released_key(stored.key))?.usage.unwrap_or_default();
            let left = &left - &released.handed_back;
            page.rights.extend((!left.is_empty()).then_some((right.grant, left)));
        }
        page.next = (read_bytes() >= PAGE_BYTES).then(|| stored.key.to_owned());
        Ok(if page.next.is_some() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
    })?;
    Ok(page)
}
