//! What a server makes of a use of a right that it does not have. The right may be retired, lost, or made up.
//!
//! | the use comes with | the server |
//! | --- | --- |
//! | a true [seal](SealedRight), from a cut that is lost | has the lender book the sale |
//! | a true seal, from a cut that the server has | takes it for a second use, within the device's [allowance](Allowances). See below. |
//! | no seal, and the device can have had no such right | rejects it, or [quarantines it](never_granted) if a stolen server key may have made the right up |
//! | no seal, within the allowance | merges it. If the right may be lost, the lender books a sale as [unproven](Absence::Unproven). |
//! | either of those, beyond the allowance | puts the group into quarantine, with all that follow it. No seam hears of it. |
//!
//! The allowance is for copies of a device, and for rights that format 33 stored without seals. It gives a thief no more stock than one claim would.
//! A device that has once sold on a link with seals is [noted](note_of_seals), and gets no stock for a lost right again.
//!
//! A second use may be an old copy's sale of units that the till has since handed back. Those are on sale, so the lender books that
//! sale too, if the device could claim them and its allowance has room for so many units.
//!
//! A device has one [`Allowance`] in the whole cluster. Each charge goes into the lane ahead of its use. Hosts that have not
//! heard from each other may together charge too much, and lenders then book no more of that device's unproven sales.

use std::collections::BTreeMap;

use seamline_cluster::Current;
use seamline_core::limits::SEATS_MAX;
use seamline_core::rights::{Allowance, Grant, Right, SealedRight, SeatPrint, ShownSeals};
use seamline_core::{DeviceId, Dot, Edit, Group, Identity, Op, Permit, Units, codec, fail_point};
use seamline_store::Absence;
use seamline_store::disk::Result as DiskResult;

use super::Trouble;
use crate::access::Entitlement;

/// The allowance of a role that may hold any number of units: the largest seat map.
const UNLIMITED_ROLES_UNITS: u64 = SEATS_MAX as u64;

/// The share of its [`Allowance`] that each device had used at this server's last charge, which the cut may not show yet.
/// An allowance is as much as the device's role lets it hold, which is about what its outbox can have sold.
#[derive(Default)]
pub(super) struct Allowances(BTreeMap<DeviceId, i64>);

/// The edits that record what one group has been charged.
#[derive(Default)]
pub(super) struct Charges(Vec<Edit>);

impl Charges {
    /// The group that must go before the one that was charged. It is merged once, however many hosts take that one.
    pub fn take_note(&mut self, &Group { dot, home, .. }: &Group) -> Option<Group> {
        let edits = Some(std::mem::take(&mut self.0)).filter(|edits| !edits.is_empty())?;
        let writer = dot.writer.derive("charges", &codec::encode(&(dot.sequence, &edits)));
        Some(Group { dot: Dot { writer, sequence: 1 }, home, edits })
    }
}

/// What one session has to show for its rights.
pub(super) struct Claimant<'a> {
    pub identity: &'a Identity,
    pub entitlement: &'a Entitlement,
    pub seals: &'a ShownSeals<SealedRight>,
    /// Whether the device may have seen a cut that is lost: its group is late, or it has been salvaged.
    pub may_have_lost_cut: bool,
    /// None if the group goes into quarantine anyway.
    pub allowances: Option<&'a mut Allowances>,
    pub charges: Charges,
}

/// The group that notes a device as one that has seals, unless its home knows that. It goes with a sale that is on time, so
/// whatever loses a later right of the device's and spares this note has spared all the earlier ones too.
pub(super) fn note_of_seals(identity: &Identity, current: &Current) -> DiskResult<Option<Group>> {
    Ok((!has_had_seals(identity, current)?).then(|| SealedRight::note_of_first_use(identity)))
}

fn has_had_seals(identity: &Identity, current: &Current) -> DiskResult<bool> {
    Ok(current.state.row(identity.home, &SealedRight::first_use_key(identity.device))?.count > 0)
}

/// Whether a sale names other seats than those of its own right. A lender books a late sale by those alone.
pub(super) fn has_other_prints(edit: &Edit, granted: impl FnOnce() -> Vec<SeatPrint>) -> bool {
    matches!(&edit.op, Op::Spend(_, prints) if !prints.is_empty() && *prints != granted())
}

/// Rejects a use that no server has granted, or leaves it to an operator if a server has been removed. Whoever has that
/// server's key can show an honest till a false right, and a rejection would strand the till's outbox for good.
pub(super) fn never_granted<T>(
    key: &str,
    identity: &Identity,
    current: &Current,
) -> Result<Option<T>, Trouble> {
    let is_own = key.starts_with(&Right::prefix_of_device(identity.device));
    if !is_own || current.cluster_map.placement.removed.is_empty() {
        return Err(format!("these units of {key} were never granted to this device").into());
    }
    Ok(None)
}

impl Claimant<'_> {
    /// Judges a use of a right that is not here. Returns none if only an operator can.
    pub fn judge(
        &mut self,
        edit: &Edit,
        units: &Units,
        current: &Current,
    ) -> Result<Option<Absence>, Trouble> {
        let Some(grant) = self.own_grant(&edit.key, current) else {
            return never_granted(&edit.key, self.identity, current);
        };
        let is_from_before = grant.is_from_before(current.topology.incarnation);
        let mut may_be_lost = is_from_before || self.may_have_lost_cut;
        if let Some(right) = self.seals.get(&edit.key).filter(|right| units.is_subset(&right.units)) {
            if has_other_prints(edit, || right.prints(units)) {
                return never_granted(&edit.key, self.identity, current);
            }
            // The key of a server that is shut out may be a thief's, and no honest server has granted such a right.
            if !right.is_believed(&current.topology.distrust) && !self.could_ever_sell(&grant, current) {
                return Ok(None);
            }
            let has_had = current.state.includes(right.cut) || self.was_backed_up(&grant, current)?;
            if !(has_had && self.may_have_retired(&right.units, current)?) && may_be_lost {
                return Ok(Some(Absence::Lost));
            }
            // The lender is told of every sale on a right from before a restore, so such a one counts as unsealed.
            may_be_lost = is_from_before;
        }
        let is_possible = if may_be_lost {
            self.could_ever_sell(&grant, current)
        } else {
            self.may_have_retired(units, current)?
        };
        if !is_possible {
            return never_granted(&edit.key, self.identity, current);
        }
        let takes_stock = may_be_lost && matches!(edit.op, Op::Spend(..));
        if takes_stock && (!self.could_claim(&grant, current) || has_had_seals(self.identity, current)?) {
            return Ok(None);
        }
        let permit = current.topology.permit(self.identity);
        let allowance = permit.permissions.units_max;
        let may_take_returned =
            !may_be_lost && matches!(edit.op, Op::Spend(..)) && self.could_claim(&grant, current);
        if may_take_returned && self.pay(&grant, units.len(), allowance, current)? {
            return Ok(Some(Absence::Returned));
        }
        let is_allowed = if takes_stock {
            self.pay(&grant, units.len(), allowance, current)?
        } else {
            // Such a use only takes room in its right's rows, as a role with no limit can with true rights.
            (allowance.is_none() && permit.may_sell(grant.scope, &grant.item))
                || self.pay(&grant, units.ranges().len() as u64, allowance, current)?
        };
        if is_allowed && takes_stock && is_from_before {
            let key = Allowance::unproven_key(&grant);
            self.charges.0.push(Edit { scope: grant.lender, key, op: Op::Add(1) });
        }
        Ok(is_allowed.then_some(if may_be_lost { Absence::Unproven } else { Absence::Retired }))
    }

    fn own_grant(&self, key: &str, current: &Current) -> Option<Grant> {
        let is_known = |grant: &Grant| {
            [grant.lender, grant.scope].iter().all(|scope| current.topology.scopes.contains_key(scope))
        };
        let is_own = key.starts_with(&Right::prefix_of_device(self.identity.device));
        Grant::of_right_key(key).filter(|grant| is_own && is_known(grant))
    }

    /// Whether a grant had reached the device's home in the backup that the cluster was restored from.
    fn was_backed_up(&self, grant: &Grant, current: &Current) -> DiskResult<bool> {
        let last =
            current.state.row(self.identity.home, &Right::backed_up_key(grant.incarnation, grant.lender))?;
        Ok((1..=last.count.cast_unsigned()).contains(&(grant.number >> Grant::PLACE_BITS)))
    }

    /// Whether any right of the device's that has been retired had so many units.
    fn may_have_retired(&self, units: &Units, current: &Current) -> DiskResult<bool> {
        let largest = current.state.row(self.identity.home, &Right::retired_key(self.identity.device))?.count;
        let least = u32::try_from(units.len()).unwrap_or(u32::MAX);
        Ok(largest >= least.into() && !fail_point!("use-of-retired-right-rejected"))
    }

    fn could_ever_sell(&self, grant: &Grant, current: &Current) -> bool {
        let (topology, lost) = (current.topology, self.entitlement.lost_editions());
        let permit = |permissions| Permit { permissions, ..topology.permit(self.identity) };
        let mut editions =
            topology.roles.editions(self.identity.role).iter().chain(lost.iter().map(|it| &it.permissions));
        editions.any(|permissions| permit(permissions).may_sell(grant.scope, &grant.item))
    }

    /// Whether the device may claim the grant's item now, and was enrolled when the grant was made.
    fn could_claim(&self, grant: &Grant, current: &Current) -> bool {
        self.entitlement.bar.is_none()
            && self.entitlement.enrolled_in() <= grant.incarnation
            && current.topology.permit(self.identity).may_sell(grant.scope, &grant.item)
    }

    /// Charges the device's allowance, if it has so much left.
    fn pay(
        &mut self,
        grant: &Grant,
        cost: u64,
        allowance: Option<u64>,
        current: &Current,
    ) -> DiskResult<bool> {
        let share = Allowance::share(cost, allowance.unwrap_or(UNLIMITED_ROLES_UNITS));
        let (Some(Allowances(charged)), Some(share)) = (&mut self.allowances, share) else {
            return Ok(false);
        };
        let (root, key) = (current.topology.root, Allowance::used_key(grant, current.topology.incarnation));
        let charged = charged.entry(self.identity.device).or_default();
        let used = current.state.row(root, &key)?.count.max(*charged).saturating_add(share);
        if used > Allowance::WHOLE {
            return Ok(false);
        }
        *charged = used;
        self.charges.0.push(Edit { scope: root, key, op: Op::Add(share) });
        Ok(true)
    }
}
