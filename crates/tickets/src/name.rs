//! What sales and their parts are called. Names become keys, so none may contain a `/`.

use std::fmt;
use std::str::FromStr;

use rand::distr::{Alphanumeric, SampleString};
use seamline_core::Scope;
use serde::{Deserialize, Serialize};

const NAME_BYTES_MAX: usize = 64;
/// Seventy bits, so that devices can name things without asking each other.
const RANDOM_NAME_BYTES: usize = 12;

/// The name of a day or a stall, or the id of a sale, line, scan or note.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Name(String);

/// What a sale's barcode holds: enough to find its order from any site.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct SaleName {
    /// The seller's home.
    pub site: Scope,
    /// The trading day on which it was sold.
    pub day: Name,
    /// The tills that share their orders.
    pub stall: Name,
    /// Chosen by the seller, and unique in that stall on that day.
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

    /// The name as text.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl TryFrom<String> for Name {
    type Error = InvalidName;

    fn try_from(text: String) -> Result<Self, InvalidName> {
        let allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
        if (1..=NAME_BYTES_MAX).contains(&text.len()) && text.bytes().all(allowed) {
            Ok(Self(text))
        } else {
            Err(InvalidName::Part(excerpt(&text)))
        }
    }
}

impl FromStr for Name {
    type Err = InvalidName;

    fn from_str(text: &str) -> Result<Self, InvalidName> {
        text.to_owned().try_into()
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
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
        name.to_string()
    }
}

impl fmt::Display for SaleName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}/{}/{}", self.site, self.day, self.stall, self.id)
    }
}

fn excerpt(text: &str) -> String {
    text.chars().take(2 * NAME_BYTES_MAX).collect()
}
