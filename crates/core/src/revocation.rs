//! A revocation that the authority has signed. It needs no agreement, and anybody who has the cluster's root can check it.
//!
//! A server keeps it as a row of the root, so it spreads as any edit does, and holds at each server that has merged it. The
//! root's seam later takes it into the cluster's rulings. Only a reinstatement that is agreed after that answers it.

use serde::{Deserialize, Serialize};

use crate::{Bytes, DeviceId, Row, codec};

/// The authority's word that a device is revoked.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocation {
    /// The device.
    pub device: DeviceId,
    /// Tells this revocation from earlier ones of the device. It is above all those that its signer knew of, but says
    /// nothing of those that were signed across a partition. So a revocation is answered by name, and never by a higher number.
    pub number: u32,
    /// The signature of those two.
    pub seal: Bytes,
}

impl Revocation {
    /// What the keys of their rows start with.
    pub const PREFIX: &str = "$revoked/";

    /// The least number. Those below it count the revocations that nobody signed.
    pub const NUMBER_MIN: u32 = 1 << 20;

    /// The key of the row that has a device's latest.
    pub fn key(device: DeviceId) -> String {
        format!("{}{device}", Self::PREFIX)
    }

    /// All those in such a row. Both sides of a partition may have written one.
    pub fn all_of_row(row: &Row) -> impl Iterator<Item = Self> {
        row.versions.iter().filter_map(|it| codec::decode(&it.value).ok())
    }
}
