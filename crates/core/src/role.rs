//! Roles: the name in a device's certificate, and what each name has meant.
//!
//! An operator may change a role while its devices are offline and committing under the old terms. So a role keeps
//! all its *editions*. Reads, claims and stock go by the latest. An edit goes by any that its device can have known.
//!
//! An edition is named by when it was made, and not by its place among the others, since a restore or a forced root
//! can lose some. Whatever is made after that is later than all that were lost.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;
use std::sync::LazyLock;

use serde::{Deserialize, Serialize};

use crate::erasure::PUT_AWAY_KEY;
use crate::{Area, Bytes, DeviceId, Edit, Forbidden, Identity, Incarnation, Op, Permissions, Scope};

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
pub struct Roles(BTreeMap<Role, Editions>);

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Editions {
    /// One for each of the permissions. They never fall.
    ids: Vec<EditionId>,
    permissions: Vec<Permissions>,
    /// Likewise, the authority's signatures. A founding edition has an empty one, since no backup lacks it.
    seals: Vec<Bytes>,
}

/// An edition with the authority's signature, which is how a device proves one that the servers have lost.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedEdition {
    /// The role.
    pub role: Role,
    /// The edition's name.
    pub id: EditionId,
    /// What it allows.
    pub permissions: Permissions,
    /// The signature of those three.
    pub seal: Bytes,
}

/// Names an edition of a role by the topology that it was added to. The default is that of a cluster's founding.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EditionId {
    /// That topology's incarnation.
    pub incarnation: Incarnation,
    /// Its version.
    pub version: u64,
}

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
            Role::Defined(_) => self.0.get(&role).map_or(&[], |editions| &editions.permissions),
        }
    }

    /// What a role allows now. An unknown one allows nothing.
    pub fn current(&self, role: Role) -> &Permissions {
        self.editions(role).last().unwrap_or(&NOTHING)
    }

    /// The name of a role's current edition.
    pub fn edition(&self, role: Role) -> EditionId {
        self.0.get(&role).and_then(|editions| editions.ids.last()).copied().unwrap_or_default()
    }

    /// The editions that a device can have known since it knew `first`. If that one was lost, or is not known here yet,
    /// they begin with the last before it.
    pub fn editions_since(&self, role: Role, first: EditionId) -> &[Permissions] {
        let ids = self.0.get(&role).map_or(&[][..], |editions| &editions.ids);
        let place = ids.partition_point(|&id| id <= first).saturating_sub(1);
        self.editions(role).get(place..).unwrap_or_default()
    }

    /// Every edition of the defined roles, and each role's oldest first.
    pub fn history(&self) -> impl Iterator<Item = (Role, EditionId, &Permissions)> {
        self.0.iter().flat_map(|(&role, Editions { ids, permissions, .. })| {
            ids.iter().zip(permissions).map(move |(&id, permissions)| (role, id, permissions))
        })
    }

    /// The editions of a role that have a seal, oldest first.
    pub fn sealed(&self, role: Role) -> impl Iterator<Item = SealedEdition> {
        let editions = self.0.get(&role).into_iter();
        let all = editions.flat_map(|it| it.ids.iter().zip(&it.permissions).zip(&it.seals));
        all.filter(|(_, seal)| !seal.is_empty()).map(move |((&id, permissions), seal)| SealedEdition {
            role,
            id,
            permissions: permissions.clone(),
            seal: seal.clone(),
        })
    }

    /// Whether this very edition is known here.
    pub fn has(&self, edition: &SealedEdition) -> bool {
        self.history().any(|known| known == (edition.role, edition.id, &edition.permissions))
    }

    /// Keeps an edition's seal, if that edition is known here.
    pub fn add_seal(&mut self, edition: SealedEdition) {
        if let Some(Editions { ids, permissions, seals }) = self.0.get_mut(&edition.role)
            && let Some(place) =
                ids.iter().zip(&*permissions).position(|known| known == (&edition.id, &edition.permissions))
        {
            seals[place] = edition.seal;
        }
    }

    /// Keeps another history's seals for the editions that have none here.
    fn add_seals_of(&mut self, other: &Self) {
        for edition in other.0.keys().flat_map(|&role| other.sealed(role)) {
            if self.sealed(edition.role).all(|known| known.id != edition.id) {
                self.add_seal(edition);
            }
        }
    }

    /// Whether an edition is later than all that are known here of its role.
    pub fn lacks(&self, role: Role, id: EditionId) -> bool {
        id > self.edition(role)
    }

    /// The defined roles, as they are now.
    pub fn defined(&self) -> impl Iterator<Item = (Role, &Permissions)> {
        self.0.keys().map(|&role| (role, self.current(role)))
    }

    /// Whether a defined role gives a key to one device, to write once. The books of ticketing have such keys.
    pub fn is_written_once(&self, key: &str) -> bool {
        self.gives_to(None, key)
    }

    fn gives_to(&self, device: Option<DeviceId>, key: &str) -> bool {
        self.defined().flat_map(|(_, it)| &it.create).any(|area| area.gives_to(device, key))
    }

    /// Checks that a group of a built-in role destroys no row of the ticket books that another device has
    /// [written once](Self::is_written_once).
    /// Only archiving may remove that.
    pub fn check_others_rows(&self, identity: &Identity, edits: &[Edit]) -> Result<(), Forbidden> {
        if matches!(identity.role, Role::Defined(_)) {
            return Ok(());
        }
        let is_archiving = edits.iter().any(|edit| edit.key == PUT_AWAY_KEY);
        let destroys = |Edit { key, op, .. }: &&Edit| {
            let replaces_any = match op {
                Op::Write { replaces, .. } => !replaces.is_empty(),
                Op::Remove { replaces } => !replaces.is_empty() && !is_archiving,
                _ => false,
            };
            let is_of_books = key.contains('~')
                && matches!(key.split_once('/'), Some(("order" | "stock" | "ledger" | "gate", _)));
            replaces_any
                && is_of_books
                && self.is_written_once(key)
                && !self.gives_to(Some(identity.device), key)
        };
        edits
            .iter()
            .find(destroys)
            .map_or(Ok(()), |edit| Err(Forbidden::Change(identity.role, edit.scope, edit.key.clone())))
    }

    /// The roles of a cluster that is restored as `incarnation`: these, then the editions that `later` has had since, and
    /// then its current ones where they still differ.
    pub fn followed_by(&self, later: &Self, incarnation: Incarnation) -> Self {
        let mut roles = self.clone();
        for (role, id, permissions) in later.history().filter(|&(role, id, _)| self.lacks(role, id)) {
            roles.push(role, permissions.clone(), id);
        }
        for (role, permissions) in later.defined() {
            roles.push(role, permissions.clone(), EditionId { incarnation, version: 0 });
        }
        roles.add_seals_of(later);
        roles
    }

    /// These roles as a configuration would found them: as they are now, and with no past.
    pub fn as_founded(&self) -> Self {
        let mut roles = Self::default();
        self.defined().for_each(|(role, it)| roles.push(role, it.clone(), EditionId::default()));
        roles
    }

    /// Adds the editions that another history has and this one lacks, each in its place. So where a forced root and its old
    /// voters have both changed a role, the forced root's edition stays current.
    pub fn take_in(&mut self, other: &Self) {
        for (role, id, edition) in other.history() {
            let Editions { ids, permissions, seals } = self.0.entry(role).or_default();
            if !ids.iter().zip(&*permissions).any(|known| known == (&id, edition)) {
                let place = ids.partition_point(|&known| known < id);
                ids.insert(place, id);
                permissions.insert(place, edition.clone());
                seals.insert(place, Bytes::new());
            }
        }
        self.add_seals_of(other);
    }

    /// Defines a role for a cluster's founding.
    pub fn define(&mut self, role: Role, permissions: Permissions) -> Result<(), InvalidRole> {
        self.define_as(role, permissions, EditionId::default())
    }

    /// Defines a role, or gives it a new edition unless that would change nothing.
    pub fn define_as(
        &mut self,
        role: Role,
        permissions: Permissions,
        id: EditionId,
    ) -> Result<(), InvalidRole> {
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
            self.push(role, permissions, id);
        }
        Ok(())
    }

    /// Adds an edition, unless that would change nothing.
    fn push(&mut self, role: Role, permissions: Permissions, id: EditionId) {
        if self.editions(role).last() == Some(&permissions) {
            return;
        }
        let id = id.max(self.edition(role));
        let editions = self.0.entry(role).or_default();
        editions.ids.push(id);
        editions.permissions.push(permissions);
        editions.seals.push(Bytes::new());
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

#[cfg(test)]
mod tests {
    use super::*;

    /// One role, with an edition for each of these versions.
    fn history(versions: &[u64]) -> Roles {
        let mut roles = Roles::default();
        for &version in versions {
            let permissions = Permissions { units_max: Some(version), ..Permissions::default() };
            roles.push("clerk".parse().unwrap(), permissions, EditionId { version, ..EditionId::default() });
        }
        roles
    }

    #[test]
    fn another_history_is_taken_in_once_and_the_latest_edition_stays_current() {
        let cases: [[&[u64]; 3]; 4] = [
            [&[1], &[1, 2], &[1, 2]],
            [&[1, 2], &[1], &[1, 2]],
            [&[1, 9], &[1, 2], &[1, 2, 9]],
            [&[], &[1], &[1]],
        ];
        for [ours, theirs, due] in cases {
            let mut roles = history(ours);
            for _ in 0..2 {
                roles.take_in(&history(theirs));
                assert_eq!(roles, history(due));
            }
        }
    }
}
