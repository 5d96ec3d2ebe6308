//! What one edition of a role allows. Devices and servers ask the same functions, so they agree.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::limits::{CLAIMS_PER_S_DEFAULT, KEY_BYTES_MAX};
use crate::protocol::Read;
use crate::rights::{REFUND_PREFIX, Right};
use crate::{Edit, Identity, Role, Scope, key};

/// What a role allows. Whatever is not listed is forbidden.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Permissions {
    /// The keys that a device may watch and fetch. It can always read its own rights.
    pub read: Vec<Area>,
    /// The keys that it may edit.
    pub write: Vec<Area>,
    /// The items that it may claim, by name. It can always sell or hand back a right that it has.
    pub sell: Vec<Area>,
    /// Whether it may put sold units back on sale.
    pub refund: bool,
    /// Whether it may create items and change their stock.
    pub change_stock: bool,
    /// How many unsold units it may hold, of all items together. None is no limit.
    pub units_max: Option<u64>,
    /// How many claims a second one server takes from it. None is [`CLAIMS_PER_S_DEFAULT`].
    pub claims_per_s: Option<u32>,
}

/// The keys or items with one prefix, in some scopes. It is written `SCOPE:PREFIX`, where the scope may also be
/// `@home`, `@root` or `*`. As in a shape, an empty prefix leaves out the system keys.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Area {
    scopes: Scopes,
    prefix: String,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Scopes {
    All,
    Home,
    Root,
    Named(Scope),
}

/// Text that is not an [`Area`].
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{0:?} is not SCOPE:PREFIX, with a scope's name, @home, @root or * before the colon")]
pub struct InvalidArea(String);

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
}

impl Permissions {
    pub(crate) fn member() -> Self {
        let anywhere = |prefix: &str| Area { scopes: Scopes::All, prefix: prefix.to_owned() };
        let (read, write) = (vec![anywhere(""), anywhere("$")], vec![anywhere("")]);
        Self { sell: read.clone(), read, write, refund: true, ..Self::default() }
    }

    pub(crate) fn operator() -> Self {
        Self { change_stock: true, claims_per_s: Some(u32::MAX), ..Self::member() }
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
        let is_allowed = self.is_within(&self.permissions.read, scope, key)
            || (scope == home && key.starts_with(&Right::prefix_of_device(device)));
        if is_allowed { Ok(()) } else { Err(Forbidden::Read(role, scope, shortened(key))) }
    }

    /// Checks that it may read all that a detached read names.
    pub fn check_read(&self, read: &Read) -> Result<(), Forbidden> {
        read.keys.iter().chain(&read.prefixes).try_for_each(|key| self.check_watch(read.scope, key))
    }

    /// Checks that it may commit a group that has passed [`crate::check_edits`], which vets the system keys.
    pub fn check_group(&self, edits: &[Edit]) -> Result<(), Forbidden> {
        let role = self.identity.role;
        for Edit { scope, key, .. } in edits {
            if key.starts_with(REFUND_PREFIX) && !self.permissions.refund {
                return Err(Forbidden::Refund(role));
            }
            if !key::is_system(key) && !self.is_within(&self.permissions.write, *scope, key) {
                return Err(Forbidden::Write(role, *scope, key.clone()));
            }
        }
        Ok(())
    }

    /// Whether it may claim an item.
    pub fn may_sell(&self, scope: Scope, item: &str) -> bool {
        self.is_within(&self.permissions.sell, scope, item)
    }

    fn is_within(&self, areas: &[Area], scope: Scope, key: &str) -> bool {
        let has_scope = |area: &Area| match area.scopes {
            Scopes::All => true,
            Scopes::Home => scope == self.identity.home,
            Scopes::Root => scope == self.root,
            Scopes::Named(named) => scope == named,
        };
        areas.iter().any(|area| has_scope(area) && key::has_prefix(key, &area.prefix))
    }
}

/// A device can name a key as long as a frame, and the refusal goes into a log.
fn shortened(key: &str) -> String {
    key.chars().take(KEY_BYTES_MAX).collect()
}

impl FromStr for Area {
    type Err = InvalidArea;

    fn from_str(text: &str) -> Result<Self, InvalidArea> {
        let invalid = || InvalidArea(shortened(text));
        let (scopes, prefix) = text.split_once(':').ok_or_else(invalid)?;
        let scopes = match scopes {
            "*" => Scopes::All,
            "@home" => Scopes::Home,
            "@root" => Scopes::Root,
            name => Scopes::Named(name.parse().map_err(|_| invalid())?),
        };
        Ok(Self { scopes, prefix: prefix.to_owned() })
    }
}

impl fmt::Display for Area {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let scopes = match &self.scopes {
            Scopes::All => "*",
            Scopes::Home => "@home",
            Scopes::Root => "@root",
            Scopes::Named(scope) => scope.as_str(),
        };
        write!(f, "{scopes}:{}", self.prefix)
    }
}

impl TryFrom<String> for Area {
    type Error = InvalidArea;

    fn try_from(text: String) -> Result<Self, InvalidArea> {
        text.parse()
    }
}

impl From<Area> for String {
    fn from(area: Area) -> Self {
        area.to_string()
    }
}
