//! Roles: the name in a device's certificate, and what each name has meant.
//!
//! An operator may change a role while its devices are offline and committing under the old terms. So a role keeps
//! all its *editions*. Reads, claims and stock go by the latest. A group goes by any that its device can have known.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;
use std::sync::LazyLock;

use serde::{Deserialize, Serialize};

use crate::{Area, Permissions, Scope};

/// Every device is sent the roles, so they must stay small.
const ROLES_BYTES_MAX: usize = 64 << 10;

static MEMBER: LazyLock<[Permissions; 1]> = LazyLock::new(|| [Permissions::member()]);
static OPERATOR: LazyLock<[Permissions; 1]> = LazyLock::new(|| [Permissions::operator()]);
static NOTHING: LazyLock<Permissions> = LazyLock::new(Permissions::default);

/// The name of what a device is allowed to do.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum Role {
    /// Reads, writes, sells and refunds, anywhere.
    Member,
    /// May also create items and change their stock.
    Operator,
    /// One that an operator has defined.
    Defined(RoleName),
}

/// Spelt as a scope's name is.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RoleName(Scope);

/// The roles that an operator has defined, each with its editions, oldest first.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roles(BTreeMap<Role, Vec<Permissions>>);

/// Why a role cannot be named or defined that way.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message is its variant's documentation")]
pub enum InvalidRole {
    #[error("a role's name has 1 to 24 lowercase letters, digits, '-' or '_'")]
    Name,
    #[error("the role {0} is built in and cannot be changed: define one with another name")]
    BuiltIn(Role),
    #[error(
        "the roles and their earlier editions would take over {ROLES_BYTES_MAX} bytes: use fewer prefixes"
    )]
    TooLarge,
    #[error("the role {0} has a form of key under `read`, but devices read by prefix: give it a prefix")]
    FormToRead(Role),
}

impl Roles {
    /// All that a role has been, oldest first. Empty if there is no such role.
    pub fn editions(&self, role: Role) -> &[Permissions] {
        match role {
            Role::Member => &*MEMBER,
            Role::Operator => &*OPERATOR,
            Role::Defined(_) => self.0.get(&role).map_or(&[], Vec::as_slice),
        }
    }

    /// What a role allows now. An unknown one allows nothing.
    pub fn current(&self, role: Role) -> &Permissions {
        self.editions(role).last().unwrap_or(&NOTHING)
    }

    /// The place of the current edition among [`Self::editions`].
    pub fn edition(&self, role: Role) -> usize {
        self.editions(role).len().saturating_sub(1)
    }

    /// The defined roles, as they are now.
    pub fn defined(&self) -> impl Iterator<Item = (Role, &Permissions)> {
        self.0.keys().map(|&role| (role, self.current(role)))
    }

    /// These roles, and then the current editions of `later` where they differ.
    pub fn followed_by(&self, later: &Self) -> Self {
        let mut roles = self.clone();
        for (role, permissions) in
            later.defined().filter(|&(role, it)| self.editions(role).last() != Some(it))
        {
            roles.0.entry(role).or_default().push(permissions.clone());
        }
        roles
    }

    /// Defines a role, or gives it a new edition unless that would change nothing.
    pub fn define(&mut self, role: Role, permissions: Permissions) -> Result<(), InvalidRole> {
        if !matches!(role, Role::Defined(_)) {
            return Err(InvalidRole::BuiltIn(role));
        }
        if permissions.read.iter().any(Area::is_form) {
            return Err(InvalidRole::FormToRead(role));
        }
        if self.editions(role).last() != Some(&permissions) {
            if crate::codec::encoded_len(&(&*self, &permissions)) > ROLES_BYTES_MAX {
                return Err(InvalidRole::TooLarge);
            }
            self.0.entry(role).or_default().push(permissions);
        }
        Ok(())
    }
}

impl FromStr for Role {
    type Err = InvalidRole;

    fn from_str(name: &str) -> Result<Self, InvalidRole> {
        Ok(match name {
            "member" => Self::Member,
            "operator" => Self::Operator,
            _ => Self::Defined(RoleName(name.parse().map_err(|_| InvalidRole::Name)?)),
        })
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Member => "member",
            Self::Operator => "operator",
            Self::Defined(RoleName(name)) => name.as_str(),
        })
    }
}

impl TryFrom<String> for Role {
    type Error = InvalidRole;

    fn try_from(name: String) -> Result<Self, InvalidRole> {
        name.parse()
    }
}

impl From<Role> for String {
    fn from(role: Role) -> Self {
        role.to_string()
    }
}
