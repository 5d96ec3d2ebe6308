//! Whose word on devices no longer counts.
//!
//! Each server signs devices' certificates and badges with a key of its own. Once it is shut out, whoever has that key can
//! still sign, and date it as they like. So what it has signed counts only for a key that is known to have enrolled.
//!
//! But a restore loses enrolments, and those devices' tickets are true. A badge that its device's token has endorsed
//! is believed in that case, if no other key is known to have used the token.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::id::fingerprint;
use crate::{DeviceId, EditionId, Generation, Incarnation, Role, Scope, ServerId, codec};

/// Every device is sent the roll and the bindings, so each must stay small. This is more than a whole fleet.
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
/// Or for one of a server's sealing keys.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KeyPrint(pub [u8; 10]);

/// Stands for a device and the key that used its token. The first bytes stand for the device alone.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Binding(pub [u8; 12]);

/// A date, as days since 1970.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RollDay(pub u64);

/// The issuers that are shut out, and what still counts of their work. It only grows.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Distrust {
    /// Each shut-out: the server, and the incarnation up to which it ended that one's keys.
    pub servers: BTreeSet<Issuer>,
    /// The devices that got their badges from those servers by enrolling, and when each was last known to be certified.
    /// Also the keys with which those servers [sealed rights](crate::rights::SealedRight) as members,
    /// and the [generation](crate::Generation) of each server whose keys were renewed.
    #[serde(with = "as_pairs")]
    pub roll: BTreeMap<KeyPrint, RollDay>,
    /// The devices that had enrolled at any server, when one was shut out after a restore.
    pub bindings: BTreeSet<Binding>,
    /// The last incarnation in which every home gave those.
    pub bound_in: Option<Incarnation>,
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

    /// Of the key that signs the [seals](crate::rights::Seal) with this commission.
    pub fn of_sealing_key(commission: &[u8]) -> Self {
        Self(fingerprint(&[b"sealing key", commission]))
    }
}

impl Binding {
    /// Ids are drawn by the authority, so two in a fleet share this much only by a chance of one in millions for each.
    const DEVICE_BYTES: usize = 5;

    /// `key_hash` is that of an [enrolment](crate::rights::Enrolment).
    pub fn new(device: DeviceId, key_hash: &[u8; 32]) -> Self {
        let (id, mut bytes) = (device.0.to_le_bytes(), [0; 12]);
        let (of_device, of_key) = bytes.split_at_mut(Self::DEVICE_BYTES);
        of_device.copy_from_slice(&id[..Self::DEVICE_BYTES]);
        of_key.copy_from_slice(&fingerprint(&[b"binding", &id, key_hash])[..of_key.len()]);
        Self(bytes)
    }

    /// All those of the same device.
    fn of_any_key(self) -> RangeInclusive<Self> {
        let (mut first, mut last) = (self, self);
        first.0[Self::DEVICE_BYTES..].fill(0);
        last.0[Self::DEVICE_BYTES..].fill(u8::MAX);
        first..=last
    }
}

impl Distrust {
    /// Whether an issuer is shut out.
    pub fn covers(&self, issuer: Issuer) -> bool {
        self.first_shut_out_in(issuer).is_some()
    }

    fn first_shut_out_in(&self, issuer: Issuer) -> Option<Incarnation> {
        self.servers.range(issuer..).next().filter(|it| it.server == issuer.server).map(|it| it.incarnation)
    }

    /// Whether an issuer's word for a device's key counts.
    pub fn believes(&self, issuer: Issuer, key: KeyPrint) -> bool {
        !self.covers(issuer) || self.roll.contains_key(&key)
    }

    /// Whether this key may have enrolled at an issuer, and be missing from the roll because a restore came before its
    /// first shut-out. It may not if another key has used the token, or if that cannot be ruled out.
    pub fn may_have_lost(&self, issuer: Issuer, binding: Binding) -> bool {
        let is_later = |incarnation: &Incarnation| issuer.incarnation < *incarnation;
        self.first_shut_out_in(issuer).as_ref().is_some_and(is_later)
            && self.bound_in.as_ref().is_some_and(is_later)
            && (self.bindings.contains(&binding)
                || self.has_room_for_bindings() && self.bindings.range(binding.of_any_key()).next().is_none())
    }

    /// Whether it is sure that no binding was left out.
    pub fn has_room_for_bindings(&self) -> bool {
        self.bindings.len() < ROLL_MAX
    }

    /// Shuts an issuer out, with its server's earlier ones.
    pub fn add(&mut self, issuer: Issuer) {
        self.servers.insert(issuer);
    }

    /// Adds all of another, as far as there is room.
    pub fn take_in(&mut self, other: &Self) {
        self.servers.extend(&other.servers);
        for (&key, &day) in &other.roll {
            let has_room = self.roll.len() < ROLL_MAX || day.0 >= Generation::RENEWED_MIN.0;
            if self.roll.get(&key).map_or(has_room, |&known| known < day) {
                self.roll.insert(key, day);
            }
        }
        for &binding in &other.bindings {
            if self.has_room_for_bindings() {
                self.bindings.insert(binding);
            }
        }
        self.bound_in = self.bound_in.max(other.bound_in);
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
        distrust.bindings.insert(Binding([8; 12]));
        let text = serde_json::to_string(&distrust).unwrap();
        assert_eq!(serde_json::from_str::<Distrust>(&text).unwrap(), distrust);
    }

    #[test]
    fn an_enrolment_passes_for_lost_only_if_a_restore_came_first_and_no_other_key_can_have_used_its_token() {
        let (old, new) = (Incarnation::FIRST, Incarnation(Incarnation::FIRST.0 + 1));
        let issuer = |server, incarnation| Issuer { server: ServerId(server), incarnation };
        let binding = |device, key| Binding::new(DeviceId(device), &[key; 32]);
        let (known, rival, unknown) = (binding(1, 1), binding(1, 2), binding(2, 2));
        let mut distrust = Distrust::default();
        distrust.add(issuer(2, old));
        distrust.add(issuer(3, new));
        distrust.bindings.insert(known);
        let passes = |it: &Distrust, issuer| [known, rival, unknown].map(|key| it.may_have_lost(issuer, key));
        assert_eq!(passes(&distrust, issuer(3, old)), [false; 3], "a home has not answered");

        distrust.bound_in = Some(new);
        assert_eq!(passes(&distrust, issuer(3, old)), [true, false, true]);
        assert_eq!(passes(&distrust, issuer(3, new)), [false; 3]);
        assert_eq!(passes(&distrust, issuer(2, old)), [false; 3]);
        distrust.add(issuer(2, new));
        assert_eq!(passes(&distrust, issuer(2, old)), [false; 3], "it was shut out before the restore too");

        let bindings = (3..3 + ROLL_MAX as u64).map(|device| binding(device, 1)).collect();
        distrust.take_in(&Distrust { bindings, ..Distrust::default() });
        assert_eq!(passes(&distrust, issuer(3, old)), [true, false, false]);
    }
}
