//! What one edition of a role allows. Devices and servers ask the same functions, so they agree.

use serde::{Deserialize, Serialize};

use crate::erasure::{PUT_AWAY_KEY, RECORD_PREFIX};
use crate::key::shortened;
use crate::limits::{CLAIMS_PER_S_DEFAULT, HOLD_MAX_DEFAULT};
use crate::protocol::Read;
use crate::rights::{REFUND_PREFIX, Return, Right};
use crate::roll::MOVED_PREFIX;
use crate::{Area, DeviceId, Edit, Identity, Op, Role, Scope, codec, key};

const VOID_PREFIX: &str = "$void/";
const ERASE_PREFIX: &str = "$erase/";

/// What a role allows. Whatever is not listed is forbidden.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Permissions {
    /// The keys that a device may watch and fetch. It can always read its own rights.
    pub read: Vec<Area>,
    /// The keys that it may edit.
    pub write: Vec<Area>,
    /// The keys that it may write once, and then neither change nor remove.
    pub create: Vec<Area>,
    /// The items that it may claim, by name. It can always sell or hand back a right that it has.
    ///
    /// Ticketing also looks here for `$any-price/ITEM` and `$pay-out/ITEM`, which let a till depart from the catalog.
    /// `$erase/PREFIX` lets a device [erase](crate::erasure) from keys that it may not write.
    pub sell: Vec<Area>,
    /// Whether it may put sold units back on sale. Without it, `$void/ITEM` under `sell` allows that for the units which
    /// the device has itself sold, from format 34 on.
    pub refund: bool,
    /// Whether it may create items and change their stock.
    pub change_stock: bool,
    /// How many unsold units it may hold, of all items together. None is no limit.
    pub units_max: Option<u64>,
    /// How many of those it may hold firmly, so that no other till can have them. With 0 it may not `hold` at all.
    pub hold_max: u64,
    /// How many claims a second one server takes from it. None is [`CLAIMS_PER_S_DEFAULT`].
    pub claims_per_s: Option<u32>,
    /// Whether all its sales are ticketing's, whatever else it may write. The audit then wants an order for each.
    pub sells_by_order: bool,
}

/// One device's permissions.
#[derive(Debug, Clone, Copy)]
pub struct Permit<'a> {
    /// The device.
    pub identity: &'a Identity,
    /// The cluster's root.
    pub root: Scope,
    /// An edition of the device's role.
    pub permissions: &'a Permissions,
}

/// Something that a device's role does not allow.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "each message is its variant's documentation")]
pub enum Forbidden {
    #[error("the role {0} may not read {2:?} in {1}: ask an operator to widen it")]
    Read(Role, Scope, String),
    #[error("the role {0} may not write {2:?} in {1}: ask an operator to widen it")]
    Write(Role, Scope, String),
    #[error("the role {0} may not refund: use a device whose role may")]
    Refund(Role),
    #[error("the role {0} may only create {2:?} in {1}, not change it: write to a new key")]
    Change(Role, Scope, String),
    #[error("the role {0} may not erase from {2:?}: ask an operator to add \"{1}:$erase/\" to its `sell`")]
    Erase(Role, Scope, String),
}

impl Permissions {
    pub(crate) fn member() -> Self {
        let read = vec![Area::anywhere(""), Area::anywhere("$")];
        let write = vec![Area::anywhere("")];
        Self { sell: read.clone(), read, write, refund: true, hold_max: HOLD_MAX_DEFAULT, ..Self::default() }
    }

    pub(crate) fn operator() -> Self {
        Self { change_stock: true, claims_per_s: Some(u32::MAX), ..Self::member() }
    }

    /// Whether it may refund some of its own sales, and no others.
    pub fn only_voids(&self) -> bool {
        !self.refund && self.sell.iter().any(|area| area.prefix().starts_with(VOID_PREFIX))
    }

    /// [`Self::claims_per_s`], or the default.
    pub fn claim_rate(&self) -> u32 {
        self.claims_per_s.unwrap_or(CLAIMS_PER_S_DEFAULT)
    }
}

impl Permit<'_> {
    /// Checks that it may read a key, or every key with that prefix.
    pub fn check_watch(&self, scope: Scope, key: &str) -> Result<(), Forbidden> {
        let Identity { device, home, role, .. } = *self.identity;
        let is_whole_id = |id: &str| id.parse::<DeviceId>().is_ok_and(|device| device.to_string() == id);
        let is_allowed = self.is_within(&self.permissions.read, scope, key)
            || (scope == home && key.starts_with(&Right::prefix_of_device(device)))
            || (scope == self.root
                && key.strip_prefix(RECORD_PREFIX).is_some_and(|writer| writer.contains('/')))
            || (scope == self.root && key.strip_prefix(MOVED_PREFIX).is_some_and(is_whole_id));
        if is_allowed { Ok(()) } else { Err(Forbidden::Read(role, scope, shortened(key))) }
    }

    /// Checks that it may read all that a detached read names.
    pub fn check_read(&self, read: &Read) -> Result<(), Forbidden> {
        read.keys.iter().chain(&read.prefixes).try_for_each(|key| self.check_watch(read.scope, key))
    }

    /// Checks that it may commit a group that has passed [`crate::check_edits`], which vets the system keys.
    ///
    /// Returns the edits that it may make only as creations. The caller must check that their keys are new.
    pub fn check_group<'e>(&self, edits: &'e [Edit]) -> Result<Vec<&'e Edit>, Forbidden> {
        let role = self.identity.role;
        let mut creations = Vec::new();
        for edit @ Edit { scope, key, op } in edits {
            if key.starts_with(REFUND_PREFIX) && !self.permissions.refund && !self.may_void(op) {
                return Err(Forbidden::Refund(role));
            }
            if key == PUT_AWAY_KEY && role != Role::Operator {
                return Err(Forbidden::Write(role, *scope, key.clone()));
            }
            if key::is_system(key) || self.is_within(&self.permissions.write, *scope, key) {
                continue;
            }
            let may_erase = || self.may_sell(*scope, &format!("{ERASE_PREFIX}{key}"));
            if matches!(op, Op::Erase(..)) {
                if may_erase() {
                    continue;
                }
                return Err(Forbidden::Erase(role, *scope, key.clone()));
            }
            let is_marker =
                matches!(op, Op::Write { value, .. } if crate::lasting_erasure::is_marker(key, value));
            if !(self.is_within(&self.permissions.create, *scope, key) || (is_marker && may_erase())) {
                return Err(Forbidden::Write(role, *scope, key.clone()));
            }
            if !matches!(op, Op::Write { replaces, .. } if replaces.is_empty()) {
                return Err(Forbidden::Change(role, *scope, key.clone()));
            }
            creations.push(edit);
        }
        Ok(creations)
    }

    /// Whether it may write a key that is new.
    pub fn may_write(&self, scope: Scope, key: &str) -> bool {
        [&self.permissions.write, &self.permissions.create]
            .iter()
            .any(|areas| self.is_within(areas, scope, key))
    }

    /// Whether it may claim an item.
    pub fn may_sell(&self, scope: Scope, item: &str) -> bool {
        self.is_within(&self.permissions.sell, scope, item)
    }

    fn may_void(&self, refund: &Op) -> bool {
        let Op::Write { value, .. } = refund else { return false };
        self.permissions.only_voids()
            && codec::decode(value).is_ok_and(|Return { grant, .. }| {
                Right::prefix(grant.holder).starts_with(&Right::prefix_of_device(self.identity.device))
                    && self.may_sell(grant.scope, &format!("{VOID_PREFIX}{}", grant.item))
            })
    }

    fn is_within(&self, areas: &[Area], scope: Scope, key: &str) -> bool {
        areas.iter().any(|area| area.has(scope, key, self.identity, self.root))
    }
}
