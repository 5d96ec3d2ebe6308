//! What sales and their parts are called. Names become keys, so none may contain a `/`.
//!
//! An app chooses the id of a sale, a line, a scan or a note, and two devices may choose the same. So the device adds a
//! *stamp*, as in `17~k3Xb9Q2fTm04a`: its run, a count within that run, and the device itself. A restored or cloned
//! device starts a new run, so no stamp is made twice, whatever apps choose and whatever a disk remembers.

use std::fmt;
use std::ops::RangeInclusive;
use std::str::FromStr;
use std::sync::atomic::{AtomicU64, Ordering};

use derive_more::Display;
use rand::distr::{Alphanumeric, SampleString};
use seamline_core::{DeviceId, Scope, WriterId};
use serde::{Deserialize, Serialize};

const NAME_BYTES_MAX: usize = 64;
/// Seventy bits, so that devices can name things without asking each other.
const RANDOM_NAME_BYTES: usize = 12;
pub(crate) const STAMP_SIGN: char = '~';
/// How long a device's tag is. A stamp ends with one.
pub const TAG_BYTES: usize = 6;
/// Two tags, around a count in hexadecimal.
const STAMP_BYTES: RangeInclusive<usize> = 13..=28;

/// A run never outlasts its process, so a count for the process is unique in each run.
static STAMPS_MADE: AtomicU64 = AtomicU64::new(0);

/// The name of a day or a stall, or the id of a sale, line, scan or note, with or without a stamp.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Display, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Name(String);

/// Enough to find a sale's order from any site.
///
/// Without its stamp it is the name that the seller's app asked for. That finds the sale too, if only one has it.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct SaleName {
    /// The seller's home.
    pub site: Scope,
    /// The trading day on which it was sold.
    pub day: Name,
    /// The tills that share their orders.
    pub stall: Name,
    /// Chosen by the seller's app, and stamped by its device.
    pub id: Name,
}

/// Text that cannot be used as a name.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message is its variant's documentation")]
pub enum InvalidName {
    #[error("{0:?} is not a name: use 1 to {NAME_BYTES_MAX} letters, digits, '-', '_' or '.'")]
    Part(String),
    #[error("{0:?} does not name a sale: write SITE/DAY/STALL/ID")]
    Sale(String),
}

impl Name {
    /// A name that no other device will choose.
    pub fn random() -> Self {
        Self(Alphanumeric.sample_string(&mut rand::rng(), RANDOM_NAME_BYTES))
    }

    /// The id of the line at `index` of a basket.
    pub(crate) fn of_line(index: usize) -> Self {
        Self((index + 1).to_string())
    }

    /// Whether it is the id of a basket's line, rather than an upgrade's.
    pub(crate) fn is_of_basket(&self) -> bool {
        self.0.len() < *STAMP_BYTES.start()
    }

    /// A name that has never been made before. It ends with the device's tag, so that servers can tell whose it is.
    pub(crate) fn stamp(device: DeviceId, run: WriterId) -> Self {
        Self::nth_stamp(device, run, STAMPS_MADE.fetch_add(1, Ordering::Relaxed))
    }

    /// The same, for a caller that counts all of a run's stamps itself.
    pub(crate) fn nth_stamp(device: DeviceId, run: WriterId, count: u64) -> Self {
        Self(format!("{}{count:x}{}", run.tag(), device.tag()))
    }

    /// With this stamp, in place of any that it had.
    pub(crate) fn stamped(&self, stamp: &Self) -> Self {
        Self(format!("{}{STAMP_SIGN}{stamp}", self.unstamped()))
    }

    /// What the app chose.
    pub fn unstamped(&self) -> Self {
        Self(self.0.split(STAMP_SIGN).next().unwrap_or_default().to_owned())
    }

    pub(crate) fn was_stamped_by(&self, run: WriterId) -> bool {
        self.0.split_once(STAMP_SIGN).is_some_and(|(_, stamp)| stamp.starts_with(&run.tag()))
    }

    /// The end of a stamp, which is the tag of the device that made it.
    pub fn device_tag(&self) -> &str {
        &self.0[self.0.len().saturating_sub(TAG_BYTES)..]
    }

    pub(crate) fn is_stamped(&self) -> bool {
        self.0.contains(STAMP_SIGN)
    }

    /// The name as text.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl TryFrom<String> for Name {
    type Error = InvalidName;

    fn try_from(text: String) -> Result<Self, InvalidName> {
        let allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
        let fits = |part: &str, bytes: RangeInclusive<usize>| {
            bytes.contains(&part.len()) && part.bytes().all(allowed)
        };
        let is_name = match text.split_once(STAMP_SIGN) {
            Some((chosen, stamp)) => fits(chosen, 1..=NAME_BYTES_MAX) && fits(stamp, STAMP_BYTES),
            None => fits(&text, 1..=NAME_BYTES_MAX),
        };
        if is_name { Ok(Self(text)) } else { Err(InvalidName::Part(excerpt(&text))) }
    }
}

impl FromStr for Name {
    type Err = InvalidName;

    fn from_str(text: &str) -> Result<Self, InvalidName> {
        text.to_owned().try_into()
    }
}

impl SaleName {
    fn joined(&self) -> String {
        [self.site.as_str(), self.day.as_str(), self.stall.as_str(), self.id.as_str()].join("/")
    }

    /// The name that the seller's app asked for.
    pub fn unstamped(&self) -> Self {
        Self { id: self.id.unstamped(), ..self.clone() }
    }

    pub(crate) fn stamped(&self, stamp: &Name) -> Self {
        Self { id: self.id.stamped(stamp), ..self.clone() }
    }
}

impl FromStr for SaleName {
    type Err = InvalidName;

    fn from_str(text: &str) -> Result<Self, InvalidName> {
        let invalid = || InvalidName::Sale(excerpt(text));
        let [site, day, stall, id] = text.split('/').collect::<Vec<_>>()[..] else { return Err(invalid()) };
        let site = site.parse().map_err(|_| invalid())?;
        Ok(Self { site, day: day.parse()?, stall: stall.parse()?, id: id.parse()? })
    }
}

impl TryFrom<String> for SaleName {
    type Error = InvalidName;

    fn try_from(text: String) -> Result<Self, InvalidName> {
        text.parse()
    }
}

impl From<SaleName> for String {
    fn from(name: SaleName) -> Self {
        name.joined()
    }
}

impl fmt::Display for SaleName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.joined())
    }
}

fn excerpt(text: &str) -> String {
    text.chars().take(2 * NAME_BYTES_MAX).collect()
}
