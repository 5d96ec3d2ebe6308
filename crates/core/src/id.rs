//! The names of servers, devices, writers and the places in their histories.

use std::fmt;

use derive_more::Display;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::{Role, Scope};

/// A server's number in the cluster's configuration.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Display, Serialize, Deserialize)]
pub struct ServerId(pub u16);

/// An enrolled device. Drawn at random when its token is made, and named by its certificate.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Display, Serialize, Deserialize)]
#[display("{_0:016x}")]
pub struct DeviceId(#[serde(with = "postcard::fixint::le")] pub u64);

/// Drawn at random each time a device is opened, so that a restored disk never reuses a [`Dot`].
/// No other device may learn it: see [`Salt`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RunId(#[serde(with = "postcard::fixint::le")] pub u64);

/// Drawn at random when a device's database is created, and again if it turns out to be a restored copy.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LifeId(#[serde(with = "postcard::fixint::le")] pub u64);

/// Whoever numbers groups: one run of a device, or a scope's seam.
///
/// A server works it out from the device's certificate, so no device can write as another.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct WriterId(pub [u8; 10]);

/// Whoever holds rights: one life of a device. It outlasts a restart but not a restore.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct HolderId(pub [u8; 10]);

impl DeviceId {
    /// The length of a [`Self::tag`].
    pub const TAG_BYTES: usize = 6;

    /// A short form for keys. A device that ends its keys with this cannot write under another device's.
    pub fn tag(self) -> String {
        tag(self.0)
    }
}

impl WriterId {
    /// A short form for keys, which tells the runs of one device apart.
    pub fn tag(self) -> String {
        tag(self.0.iter().fold(0, |number, &byte| number << 8 | u64::from(byte)))
    }

    /// The writer for one run of a device.
    pub fn of_run(device: DeviceId, run: RunId) -> Self {
        Self(fingerprint(&[b"run", &device.0.to_le_bytes(), &run.0.to_le_bytes()]))
    }

    /// The writer of what a server puts into one of its lanes on its own account.
    pub fn of_lane(lane: LaneId) -> Self {
        Self(fingerprint(&[b"lane", &lane.server.0.to_le_bytes(), &lane.nonce.to_le_bytes()]))
    }

    /// The writer of a seam's decisions.
    pub fn of_seam(scope: Scope) -> Self {
        Self(fingerprint(&[b"seam", scope.as_str().as_bytes()]))
    }

    /// The writer of a seam's decisions from the one with which an operator forced it on.
    pub fn of_forced_seam(scope: Scope, sequence: u64) -> Self {
        Self(fingerprint(&[b"forced", &sequence.to_le_bytes(), scope.as_str().as_bytes()]))
    }

    /// A name that belongs to no writer, under which to keep a further mark about this one.
    pub fn derive(self, kind: &str, subject: &[u8]) -> Self {
        Self(fingerprint(&[b"derived", &self.0, kind.as_bytes(), b"/", subject]))
    }
}

impl HolderId {
    /// All the lives of one device begin alike, so that its rights lie together whichever life it claims to be.
    pub const DEVICE_BYTES: usize = 5;

    /// The holder for one life of a device.
    pub fn of_life(device: DeviceId, life: LifeId) -> Self {
        let mut bytes = fingerprint(&[b"life", &device.0.to_le_bytes(), &life.0.to_le_bytes()]);
        bytes[..Self::DEVICE_BYTES]
            .copy_from_slice(&fingerprint(&[b"device", &device.0.to_le_bytes()])[..Self::DEVICE_BYTES]);
        Self(bytes)
    }
}

/// Eighty bits: a hundred million writers collide with odds of four in a billion.
pub(crate) fn fingerprint(parts: &[&[u8]]) -> [u8; 10] {
    let digest = parts.iter().fold(Sha256::new(), Digest::chain_update).finalize();
    std::array::from_fn(|index| digest[index])
}

/// The name of a group: its writer, and its place among that writer's groups, counted from 1.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Display, Serialize, Deserialize)]
#[display("{writer}:{sequence}")]
pub struct Dot {
    /// Who committed the group.
    pub writer: WriterId,
    /// How many groups that writer had committed, this one included.
    pub sequence: u64,
}

/// What makes the name of a group's versions impossible to guess. See [`Dot::salted`].
///
/// It comes of the run's id, which only the device and the servers that it uploads to know.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Salt([u8; Self::BYTES]);

impl Salt {
    /// How many bytes it takes.
    pub const BYTES: usize = 4;
    const BITS: usize = 8 * Self::BYTES;

    /// The salt of one of a run's groups.
    pub fn of(run: RunId, sequence: u64) -> Self {
        let secret = fingerprint(&[b"salt", &run.0.to_le_bytes(), &sequence.to_le_bytes()]);
        Self(std::array::from_fn(|index| secret[index]))
    }
}

impl Dot {
    /// The name of the versions that this group of a device writes: the same writer, and a number that ends in the salt.
    ///
    /// An edit replaces a version by that name, so it can replace only what its device was shown.
    pub fn salted(self, Salt(salt): Salt) -> Self {
        let sequence = salt.iter().fold(self.sequence, |number, &byte| number << 8 | u64::from(byte));
        Self { sequence, ..self }
    }

    /// The group that wrote a device's version of this name, if its number fits 32 bits, as an honest run's do.
    pub fn unsalted(self) -> Self {
        Self { sequence: self.sequence >> Salt::BITS, ..self }
    }
}

/// The log that one server appends to between a start and a stop.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Display, Serialize, Deserialize)]
#[display("{server}-{nonce:016x}")]
pub struct LaneId {
    /// The server that opened it.
    pub server: ServerId,
    /// Drawn at random at every start, so that an old disk never reuses a [`Position`].
    #[serde(with = "postcard::fixint::le")]
    pub nonce: u64,
}

/// The name of a batch, and of the cut that consists of that batch and all its causes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Display, Serialize, Deserialize)]
#[display("{lane}:{number}")]
pub struct Position {
    /// The lane that the batch is in.
    pub lane: LaneId,
    /// Its place in that lane, counted from 1.
    pub number: u64,
}

/// Pairs an answer with its request.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RequestId(pub u64);

/// What a device's certificate says of it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    /// Which device it is.
    pub device: DeviceId,
    /// What people call it.
    pub name: String,
    /// The scope whose hosts it syncs through.
    pub home: Scope,
    /// What it may do.
    pub role: Role,
}

/// What a device's certificate says of itself. Only servers look at it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Issuance {
    /// When it was signed, by the clock of the server that did.
    pub issued_unix_s: u64,
    /// The edition of its role that the device enrolled under. It can have known no earlier one.
    pub edition: crate::EditionId,
    /// The name that the next edition would have got when the device enrolled. One from between the two was lost by then.
    pub next_edition: crate::EditionId,
}

fn write_hex(bytes: &[u8; 10], f: &mut fmt::Formatter<'_>) -> fmt::Result {
    let number = bytes.iter().fold(0u128, |number, &byte| number << 8 | u128::from(byte));
    write!(f, "{number:020x}")
}

/// Six letters or digits, which keep 35 bits of a random number.
fn tag(number: u64) -> String {
    const DIGITS: &[u8; 62] = b"0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz";
    (0..DeviceId::TAG_BYTES as u32)
        .map(|place| char::from(DIGITS[(number / 62_u64.pow(place) % 62) as usize]))
        .collect()
}

impl fmt::Display for WriterId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write_hex(&self.0, f)
    }
}

impl fmt::Debug for WriterId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write_hex(&self.0, f)
    }
}

impl fmt::Display for HolderId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write_hex(&self.0, f)
    }
}

impl fmt::Debug for HolderId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write_hex(&self.0, f)
    }
}

impl std::str::FromStr for DeviceId {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        u64::from_str_radix(text, 16).map(Self)
    }
}
