//! The rows that count what a device has used of rights for which it has no proof. From format 34.
//!
//! The count is in the root, so every host and every lender reads the same one. It is a share of the device's allowance,
//! and no number of units, so that a lender need not know the device's role.

use super::{Grant, Right};
use crate::Incarnation;

/// How much one device may use of rights that no server has and no seal proves.
pub struct Allowance;

impl Allowance {
    /// What the count comes to when all of an allowance is used.
    pub const WHOLE: i64 = 1 << 48;

    /// The share that so many units are of an allowance, unless they are more than all of it.
    pub fn share(units: u64, allowed_units: u64) -> Option<i64> {
        let share = (i128::from(units) * i128::from(Self::WHOLE)).checked_div(allowed_units.into())?;
        (units <= allowed_units).then_some(share as i64)
    }

    /// The key, in the root, of the count for a grant's device. Each restore loses rights afresh, and so begins a new count.
    pub fn used_key(grant: &Grant, incarnation: Incarnation) -> String {
        format!("$allowance/{incarnation}/{}", &Right::prefix(grant.holder)[..Right::DEVICE_PREFIX_BYTES])
    }

    /// The key, at its lender, of a count that is above zero if a grant from before a restore has an unproven sale.
    /// The word of that sale cannot say so: it is part of the device's group, which every host must make alike.
    pub fn unproven_key(grant: &Grant) -> String {
        format!("$unproven/{}", grant.right_key())
    }
}
