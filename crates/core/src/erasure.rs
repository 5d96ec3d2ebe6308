//! Erasing: blanking some bytes of one version, wherever that version is kept.
//!
//! An [`Op::Erase`] leaves a version its name and its length, so every release can still read the value around the blanks.
//! Blanking is idempotent and commutes with every other edit. A host that meets an erasure first keeps a note of it.
//!
//! Each erasure comes with a *record* in the root, and adds to a *tally* there. Servers tell devices the tally. The
//! version's writer then finds the record, and blanks the group that it keeps. A [`Voucher`] lets it offer that group again.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

pub use crate::erasable::{erasable, is_pending_key, pending_intent, written_at_ms};
use crate::id::fingerprint;
use crate::{Dot, Edit, Fingerprint, FingerprintKey, Group, Op, Row, Scope, Units, WriterId, codec, key};

/// What an erased byte becomes. It is ASCII's DEL, so erased text is still text.
pub const BLANK: u8 = 0x7f;
/// What the keys of all records begin with.
pub const RECORD_PREFIX: &str = "$erased/";
/// A counter in the root, which every erasure changes.
pub const TALLY_KEY: &str = "$erasures";
/// A counter of the rows that have left a scope for an archive, or left its quarantine. A group that adds to it may remove rows
/// that are written once.
pub const PUT_AWAY_KEY: &str = "$put-away";
/// The key of the edit that carries a [`Voucher`], after its group's own edits. That edit is never merged.
pub const VOUCHER_KEY: &str = "$voucher";
/// How many erasures a group may have. Each may rewrite the largest value.
pub const GROUP_ERASURES_MAX: usize = 16;

/// Some bytes of one version. With no bytes, it asks the version's writer to blank the write that this one replaced.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Erasure {
    /// The row's scope.
    pub scope: Scope,
    /// The row's key.
    pub key: String,
    /// The version's name.
    pub version: Dot,
    /// Offsets in the value as it is stored.
    pub bytes: Units,
}

/// A server's word that a group differs from the one that was committed only by some erasures.
///
/// Hosts give such a group the fingerprint of the original, so the two count as one group. No device may learn a
/// fingerprint, so the voucher has it encrypted, with its own tag as the nonce.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Voucher {
    /// A server puts these into its lane before the group, so a host that has the original comes to the same rows.
    pub erasures: Vec<Erasure>,
    tag: Fingerprint,
    masked_original: Fingerprint,
}

/// A value with some bytes blanked. Offsets past its end are ignored.
pub fn blanked(value: &[u8], bytes: &Units) -> Bytes {
    let mut value = value.to_vec();
    for run in (bytes & &Units::from(0..value.len() as u64)).ranges() {
        value[run.start as usize..run.end as usize].fill(BLANK);
    }
    value.into()
}

impl Erasure {
    /// The erasure that a record is of.
    pub fn of_record(row: &Row) -> Option<Self> {
        codec::decode(row.value()?).ok()
    }

    /// What the keys of the records of one writer's versions begin with.
    pub fn prefix_of(writer: WriterId) -> String {
        format!("{RECORD_PREFIX}{writer}/")
    }

    /// The key of its record.
    pub fn record_key(&self) -> String {
        format!("{}{}", Self::prefix_of(self.version.writer), self.name())
    }

    /// The edit of the row, the record, and the addition to the tally.
    pub fn edits(&self, root: Scope) -> [Edit; 3] {
        let record = Op::Write { replaces: Vec::new(), value: codec::encode(self).into() };
        // After a restore, a plain count could come back to the same number by other erasures.
        let share = i64::from_le_bytes(std::array::from_fn(|index| self.name().0[index]));
        [
            Edit {
                scope: self.scope,
                key: self.key.clone(),
                op: Op::Erase(self.version, self.bytes.clone()),
            },
            Edit { scope: root, key: self.record_key(), op: record },
            Edit { scope: root, key: TALLY_KEY.into(), op: Op::Add(share) },
        ]
    }

    /// The group by which a server or a restore repeats it. They all make the same group, so it is merged once.
    pub fn group(&self, root: Scope) -> Group {
        Group { dot: Dot { writer: self.name(), sequence: 1 }, home: root, edits: self.edits(root).into() }
    }

    /// Blanks the edits of the group that wrote its version. Returns whether that changed them.
    pub fn blank(&self, edits: &mut [Edit]) -> bool {
        let mut has_changed = false;
        for edit in edits.iter_mut().filter(|edit| edit.scope == self.scope && edit.key == self.key) {
            if let Op::Write { value, .. } = &mut edit.op {
                let erased = blanked(value, &erasable(&self.key, value, &self.bytes));
                has_changed |= erased != *value;
                *value = erased;
            }
        }
        has_changed
    }

    /// Whether some edits begin with just the three of an erasure of an app's row.
    pub(crate) fn begins(edits: &[Edit], root: Scope) -> bool {
        let [Edit { scope, key, op: Op::Erase(version, bytes) }, ..] = edits else { return false };
        let erasure = Self { scope: *scope, key: key.clone(), version: *version, bytes: bytes.clone() };
        !key::is_system(key) && edits.starts_with(&erasure.edits(root))
    }

    fn name(&self) -> WriterId {
        WriterId(fingerprint(&[b"erasure", &codec::encode(self)]))
    }
}

impl Voucher {
    /// Says that these erasures have turned the group with the fingerprint `original` into that with `erased`.
    pub fn new(
        key: FingerprintKey,
        erasures: Vec<Erasure>,
        original: Fingerprint,
        erased: Fingerprint,
    ) -> Self {
        let tag = keyed_hash(key, &("voucher", original, erased, &erasures));
        Self { erasures, tag, masked_original: masked(key, tag, original) }
    }

    /// The original's fingerprint, if this is a true voucher for the group with the fingerprint `erased`.
    pub fn original(&self, key: FingerprintKey, erased: Fingerprint) -> Option<Fingerprint> {
        let original = masked(key, self.tag, self.masked_original);
        (*self == Self::new(key, self.erasures.clone(), original, erased)).then_some(original)
    }

    /// The edit that carries it.
    pub fn edit(&self, home: Scope) -> Edit {
        Edit { scope: home, key: VOUCHER_KEY.into(), op: Op::Revise(codec::encode(self).into()) }
    }

    /// The voucher that an edit carries.
    pub fn of_edit(edit: &Edit) -> Option<Self> {
        match &edit.op {
            Op::Revise(value) if edit.key == VOUCHER_KEY => codec::decode(value).ok(),
            _ => None,
        }
    }

    /// Leaves a device's group with its own edits, and returns its voucher.
    pub fn take(edits: &mut Vec<Edit>) -> Option<Self> {
        Self::of_edit(edits.last()?).inspect(|_| drop(edits.pop()))
    }
}

fn masked(key: FingerprintKey, tag: Fingerprint, fingerprint: Fingerprint) -> Fingerprint {
    let mask = keyed_hash(key, &("mask", tag));
    std::array::from_fn(|index| fingerprint[index] ^ mask[index])
}

fn keyed_hash(key: FingerprintKey, subject: &impl Serialize) -> Fingerprint {
    let digest = Sha256::digest(codec::encode(&("erasure", key, subject)));
    std::array::from_fn(|index| digest[index])
}
