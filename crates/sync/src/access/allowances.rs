//! How many connections, claims and rights each device has at this server.
//!
//! All of it is counted by device, and outlasts a connection, so calling again or under a new life gains nothing.
//! Holdings are counted only for roles that limit them, and only when such a device claims: a sale pays nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::time::Duration;

use seamline_cluster::SessionId;
use seamline_core::limits::{CLAIMS_MAX, CONNECTIONS_MAX};
use seamline_core::protocol::ToDevice;
use seamline_core::rights::{Claim, ClaimId, RIGHT_PREFIX, Refusal, Right};
use seamline_core::{DeviceId, HolderId, Identity, Moment, Row};
use seamline_store::Applied;
use seamline_store::disk::Result;

use crate::cuts::Context;

/// How long an unanswered claim counts as held, and a departed device is remembered. A router gives up sooner.
const LINGER: Duration = Duration::from_secs(10);
/// A device may use up this much of its rate of claims at once.
const BURST: Duration = Duration::from_secs(1);
/// What a cancellation takes of that time, whatever the role. Each is a write to a seam, and a shift ends with about two.
const CANCELLATION_COST: Duration = Duration::from_millis(50);
/// Stocking up leaves this fraction of a limit for waiting customers.
const RESERVE_DIVISOR: u64 = 10;

#[derive(Default)]
pub(crate) struct Allowances {
    devices: BTreeMap<DeviceId, Allowance>,
    /// By the prefix of each device's rights.
    holdings: BTreeMap<String, Holdings>,
    swept_at: Moment,
}

#[derive(Default)]
struct Allowance {
    /// Oldest first.
    sessions: Vec<SessionId>,
    /// When its claims so far would be done, at its rate.
    paid_until: Moment,
    used_at: Moment,
}

/// A device's unsold units as of the latest cut, and those that it is about to get.
#[derive(Default)]
struct Holdings {
    /// By the right's key: the claim that it answers, and how many units are left.
    rights: BTreeMap<String, ((HolderId, ClaimId), u64)>,
    asked: BTreeMap<(HolderId, ClaimId), (Claim, Moment)>,
}

impl Allowances {
    /// Counts a connection. Returns one that must make room for it.
    pub fn open(&mut self, device: DeviceId, session: SessionId, now: Moment) -> Option<SessionId> {
        let allowance = self.devices.entry(device).or_default();
        allowance.sessions.push(session);
        allowance.used_at = now;
        (allowance.sessions.len() > CONNECTIONS_MAX).then(|| allowance.sessions[0])
    }

    pub fn close(&mut self, device: DeviceId, session: SessionId) {
        self.devices.entry(device).or_default().sessions.retain(|&other| other != session);
    }

    /// Returns the claims that may go on to a seam, perhaps for less. The device is told of the others.
    pub fn screen(
        &mut self,
        (session, identity, holder): (SessionId, &Identity, HolderId),
        mut claims: Vec<Claim>,
        context: &mut Context,
    ) -> Result<Vec<Claim>> {
        let (now, permit) = (context.now, context.topology.permit(identity));
        let mut holdings = match permit.permissions.units_max {
            Some(units_max) => Some((Holdings::of(identity, &mut self.holdings, context)?, units_max)),
            None => None,
        };
        let allowance = self.devices.entry(identity.device).or_default();
        let cost = BURST.checked_div(permit.permissions.claim_rate()).unwrap_or(Duration::MAX);
        let mut refused = Vec::new();
        let mut refused_baskets = BTreeSet::new();
        claims.retain_mut(|claim| {
            let verdict = match &mut holdings {
                _ if !permit.may_sell(claim.scope, &claim.item) => Err(Refusal::NotAllowed),
                _ if !allowance.pay(cost, now) => Err(Refusal::Unavailable),
                Some((holdings, units_max)) => holdings.ask(holder, claim, *units_max, now),
                None => Ok(true),
            };
            if let Err(refusal) = verdict {
                refused.push((claim.id, refusal));
                refused_baskets.insert(claim.basket);
            }
            verdict == Ok(true)
        });
        if !refused.is_empty() {
            // A basket is judged whole. The device withdraws its other claims when it hears the refusal.
            claims.retain(|claim| !refused_baskets.contains(&claim.basket));
            context.output.counters.screened_claims += refused.len() as u64;
            context.tell_device(session, ToDevice::Refused(refused));
        }
        Ok(claims)
    }

    /// Whether a cancellation may go on to a seam now. If not, the device will send it again.
    pub fn admit_cancellation(&mut self, device: DeviceId, now: Moment) -> bool {
        self.devices.entry(device).or_default().pay(CANCELLATION_COST, now)
    }

    /// Stops counting the claims that a message to their device says will get nothing.
    pub fn on_sent(&mut self, device: DeviceId, holder: HolderId, message: &ToDevice) {
        if self.holdings.is_empty() {
            return;
        }
        let ended = match message {
            // One that is refused for want of an answer may still be granted.
            ToDevice::Refused(refused) => refused
                .iter()
                .filter(|(_, refusal)| *refusal != Refusal::Unavailable)
                .map(|(id, _)| *id)
                .collect(),
            ToDevice::Skipped(skipped) => skipped.clone(),
            _ => return,
        };
        if let Some(holdings) = self.holdings.get_mut(&Right::prefix_of_device(device)) {
            for claim in ended {
                holdings.asked.remove(&(holder, claim));
            }
        }
    }

    pub fn on_cut(&mut self, applied: &Applied) {
        if self.holdings.is_empty() {
            return;
        }
        for (key, row) in applied.rows.iter().map(|(_, keyed)| &**keyed) {
            let prefix = key.get(..Right::DEVICE_PREFIX_BYTES).filter(|_| key.starts_with(RIGHT_PREFIX));
            if let Some(holdings) = prefix.and_then(|prefix| self.holdings.get_mut(prefix)) {
                holdings.note(key, row);
            }
        }
    }

    /// Has holdings counted afresh, since rows may change without a cut while a scope is not hosted.
    pub fn forget_holdings(&mut self) {
        self.holdings.clear();
    }

    pub fn tick(&mut self, now: Moment) {
        if now - self.swept_at < LINGER {
            return;
        }
        self.swept_at = now;
        self.devices.retain(|&device, allowance| {
            let is_gone = allowance.sessions.is_empty() && now - allowance.used_at > LINGER;
            if is_gone {
                self.holdings.remove(&Right::prefix_of_device(device));
            }
            !is_gone
        });
    }
}

impl Allowance {
    fn pay(&mut self, cost: Duration, now: Moment) -> bool {
        let paid_until = self.paid_until.max(now) + cost;
        let can_pay = paid_until <= now + BURST;
        if can_pay {
            (self.paid_until, self.used_at) = (paid_until, now);
        }
        can_pay
    }
}

impl Holdings {
    /// A device's holdings, read from the cut the first time.
    fn of<'a>(
        identity: &Identity,
        all: &'a mut BTreeMap<String, Self>,
        context: &Context,
    ) -> Result<&'a mut Self> {
        let prefix = Right::prefix_of_device(identity.device);
        if !all.contains_key(&prefix) {
            let holdings = all.entry(prefix.clone()).or_default();
            context.state.scan(identity.home, &prefix, None, |stored| {
                holdings.note(stored.key, &stored.decode()?);
                Ok(ControlFlow::Continue(()))
            })?;
        }
        let holdings = all.entry(prefix).or_default();
        holdings.asked.retain(|_, (_, asked_at)| context.now - *asked_at < LINGER);
        Ok(holdings)
    }

    fn note(&mut self, key: &str, row: &Row) {
        self.rights.remove(key);
        if let Some((Right { grant, .. }, left)) = Right::from_row(row) {
            self.asked.remove(&(grant.holder, grant.claim));
            if !left.is_empty() {
                self.rights.insert(key.to_owned(), ((grant.holder, grant.claim), left.len()));
            }
        }
    }

    /// Trims a claim to fit the limit, and counts it. Says whether a seam needs to see it.
    fn ask(
        &mut self,
        holder: HolderId,
        claim: &mut Claim,
        units_max: u64,
        now: Moment,
    ) -> std::result::Result<bool, Refusal> {
        let name = (holder, claim.id);
        if let Some((counted, asked_at)) = self.asked.get_mut(&name) {
            // A retry asks for what was counted, whatever it says now.
            *claim = Claim { time_left: claim.time_left, ..counted.clone() };
            *asked_at = now;
            return Ok(true);
        } else if self.rights.values().any(|(answered, _)| *answered == name) {
            return Ok(false);
        } else if self.asked.len() >= CLAIMS_MAX {
            return Err(Refusal::Unavailable);
        }
        let asked = self.asked.values().map(|(claim, _)| claim.want.count() + claim.extra);
        let held = self.rights.values().map(|(_, left)| *left).chain(asked).fold(0, u64::saturating_add);
        let room =
            units_max.saturating_sub(held).checked_sub(claim.want.count()).ok_or(Refusal::HoldsTooMany)?;
        claim.extra = claim.extra.min(room.saturating_sub(units_max / RESERVE_DIVISOR));
        if claim.want.count() + claim.extra == 0 {
            return Err(Refusal::HoldsTooMany);
        }
        self.asked.insert(name, (claim.clone(), now));
        Ok(true)
    }
}
