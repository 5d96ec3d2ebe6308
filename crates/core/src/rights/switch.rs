//! The entries of an item's catalog that seams obey.
//!
//! A catalog is ordinary registers in its items' scope, one for each field, so a role decides who may change it and tills can
//! watch it. A switch frees no unit. What a device holds stays that device's until it hands it back, since it may have been sold offline.

use crate::{Row, register, spelling};

/// What the key of every field of a catalog starts with.
pub const CATALOG_PREFIX: &str = "catalog/";

/// In the root, this and a code is a row for each currency that the cluster has. Since format 36.
pub const CURRENCIES_PREFIX: &str = "catalog/$currencies/";

/// Whether a key is that of such a row. The key of an item's field has a space, whatever the item is called.
pub fn is_currency_key(key: &str) -> bool {
    key.strip_prefix(CURRENCIES_PREFIX).is_some_and(|code| !code.contains(' '))
}

/// A field that limits what a seam does with an item while it is `true`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Switch {
    /// Nothing is lent.
    Closed,
    /// Units are lent only for a sale, and not for a forecast or a hold.
    OnDemand,
    /// The item is given no stock.
    Unlimited,
}

impl Switch {
    /// The key of this switch for an item.
    pub fn key(self, item: &str) -> String {
        catalog_prefix_of(item) + self.field()
    }

    /// The item whose switch this is, if a key is of this switch.
    pub fn item_of(self, key: &str) -> Option<&str> {
        key.strip_prefix(CATALOG_PREFIX)?.strip_suffix(self.field())?.strip_suffix(' ')
    }

    fn field(self) -> &'static str {
        match self {
            Self::Closed => "closed",
            Self::OnDemand => "on_demand",
            Self::Unlimited => "unlimited",
        }
    }

    /// Whether the row of a switch says that it is on.
    pub fn is_on(row: &Row) -> bool {
        row.value().is_some_and(|stored| register::value_of(stored) == b"true")
    }
}

/// What the keys of one item's fields start with. An item's name has no spaces, so a space ends it.
pub fn catalog_prefix_of(item: &str) -> String {
    format!("{CATALOG_PREFIX}{} ", spelling::composed(item))
}
