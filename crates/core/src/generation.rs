//! Which of one server's keys still count.
//!
//! Each renewal of a server's keys has a later generation, which the authority signs into both of its certificates. Once the
//! cluster has seen one in use, it records that, and the earlier ones are *ended*.
//!
//! The record is an entry of the [roll](Distrust::roll), with the generation in place of a day. Every merge of two rolls keeps
//! the later one, so an ended key stays ended through a restore or a force, just as a shut-out does.

use serde::{Deserialize, Serialize};

use crate::id::fingerprint;
use crate::{Distrust, Issuer, KeyPrint, RollDay, codec};

/// Orders the keys that one server has had in one incarnation.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Generation(pub u64);

impl Generation {
    /// That of keys which no renewal has made.
    pub const FIRST: Self = Self(0);
    /// The least that a renewal gives. It is above every day, which is how a full roll knows to take it all the same.
    pub const RENEWED_MIN: Self = Self(1 << 40);
}

impl Distrust {
    /// What ends an issuer's keys from before a generation. It is written from format 35 on.
    pub fn of_keys_before(issuer: Issuer, generation: Generation) -> Self {
        Self { roll: [(entry_of(issuer), RollDay(generation.0))].into(), ..Self::default() }
    }

    /// The earliest generation of an issuer's keys that is not ended.
    pub fn generation_of(&self, issuer: Issuer) -> Generation {
        self.roll.get(&entry_of(issuer)).map_or(Generation::FIRST, |entry| Generation(entry.0))
    }

    /// Whether a key is shut out, or ended.
    pub fn covers_key(&self, issuer: Issuer, generation: Generation) -> bool {
        self.covers(issuer) || generation < self.generation_of(issuer)
    }
}

fn entry_of(issuer: Issuer) -> KeyPrint {
    KeyPrint(fingerprint(&[b"generation", &codec::encode(&issuer)]))
}
