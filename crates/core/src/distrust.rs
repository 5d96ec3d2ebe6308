//! Whose word on devices no longer counts.
//!
//! Each server signs devices' certificates and badges with a key of its own. Once it is shut out, whoever has that key can
//! still sign, and date it as they like. So what it has signed counts only for a key that is known to have enrolled.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::id::fingerprint;
use crate::{DeviceId, EditionId, Incarnation, Role, Scope, ServerId, codec};

/// Every device is sent the roll, so it must stay small. This is more than a whole fleet.
const ROLL_MAX: usize = 24_000;
const DAY_S: u64 = 24 * 60 * 60;

/// Names the key with which one server signs for devices. A restore gives every server a new one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Issuer {
    /// The server.
    pub server: ServerId,
    /// The incarnation of the cluster that the key was made for.
    pub incarnation: Incarnation,
}

/// Stands for a device with its home, its role, the [terms](crate::rights::Enrolment::terms) that it enrolled under, and its key.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KeyPrint(pub [u8; 10]);

/// A date, as days since 1970.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RollDay(pub u64);

/// The issuers that are shut out, and what still counts of their work. It only grows.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Distrust {
    /// For each server, the incarnation up to which its keys do not count.
    pub servers: BTreeMap<ServerId, Incarnation>,
    /// The devices that got their badges from those servers by enrolling, and when each was last known to be certified.
    #[serde(with = "as_pairs")]
    pub roll: BTreeMap<KeyPrint, RollDay>,
}

/// Operators' programs are shown the roll as JSON, in which only text can be the key of a map.
mod as_pairs {
    use serde::{Deserialize, Deserializer, Serializer};

    use super::{BTreeMap, KeyPrint, RollDay};

    pub fn serialize<S: Serializer>(roll: &BTreeMap<KeyPrint, RollDay>, out: S) -> Result<S::Ok, S::Error> {
        out.collect_seq(roll)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<BTreeMap<KeyPrint, RollDay>, D::Error> {
        Ok(Vec::deserialize(from)?.into_iter().collect())
    }
}

impl RollDay {
    /// The day of a date in seconds since 1970.
    pub fn of(unix_s: u64) -> Self {
        Self(unix_s / DAY_S)
    }

    /// When it began, in seconds since 1970.
    pub fn unix_s(self) -> u64 {
        self.0.saturating_mul(DAY_S)
    }
}

impl KeyPrint {
    /// `key_hash` is that of an [enrolment](crate::rights::Enrolment).
    pub fn new(holder: (DeviceId, Scope, Role, (EditionId, EditionId)), key_hash: &[u8; 32]) -> Self {
        Self(fingerprint(&[b"key", &codec::encode(&(holder, key_hash))]))
    }
}

impl Distrust {
    /// Whether an issuer is shut out.
    pub fn covers(&self, issuer: Issuer) -> bool {
        self.servers.get(&issuer.server).is_some_and(|&last| issuer.incarnation <= last)
    }

    /// Whether an issuer's word for a device's key counts.
    pub fn believes(&self, issuer: Issuer, key: KeyPrint) -> bool {
        !self.covers(issuer) || self.roll.contains_key(&key)
    }

    /// Shuts an issuer out, with its server's earlier ones.
    pub fn add(&mut self, Issuer { server, incarnation }: Issuer) {
        let last = self.servers.entry(server).or_default();
        *last = incarnation.max(*last);
    }

    /// Adds all of another, as far as the roll has room.
    pub fn take_in(&mut self, other: &Self) {
        other.servers.iter().for_each(|(&server, &incarnation)| self.add(Issuer { server, incarnation }));
        for (&key, &day) in &other.roll {
            if self.roll.get(&key).map_or(self.roll.len() < ROLL_MAX, |&known| known < day) {
                self.roll.insert(key, day);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_roll_can_be_shown_as_json() {
        let mut distrust = Distrust::default();
        distrust.add(Issuer { server: ServerId(3), incarnation: Incarnation::default() });
        distrust.roll.insert(KeyPrint([7; 10]), RollDay(20_000));
        let text = serde_json::to_string(&distrust).unwrap();
        assert_eq!(serde_json::from_str::<Distrust>(&text).unwrap(), distrust);
    }
}
