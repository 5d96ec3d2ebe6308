//! Hints, and the signed pages that they travel in.
//!
//! An author appends each hint to a page, and signs the whole page so far. Only the last signature is kept. So a device that
//! follows a page checks one signature for each piece, and one that catches up checks one for some sixty hints. No relay
//! can leave out a hint and pass on the next.
//!
//! A passport has six signatures to check. So it signs only a *pen*: a key that its device makes for one run.

use std::borrow::Cow;
use std::sync::Arc;
use std::time::Duration;

use ring::digest::{SHA256, digest};
use ring::signature::{ED25519, UnparsedPublicKey};
use seamline_core::limits::KEY_BYTES_MAX;
use seamline_core::{Bytes, Edit, Identity, Op, Revocation, Topology, codec, fail_point, key};
use seamline_link::{Neighbour, Passport};
use serde::{Deserialize, Serialize};

use crate::wire::{Heading, PageName, Piece};

/// The most that one hint's keys and values may take.
pub const HINT_BYTES_MAX: usize = 56 << 10;
/// A page with this much takes no further hint.
pub(crate) const PAGE_BYTES_FULL: usize = 8 << 10;
pub(crate) const PAGE_BYTES_MAX: usize = PAGE_BYTES_FULL + HINT_BYTES_MAX;
const PEN_PURPOSE: &str = "$nearby pen";

/// Some rows that one group wrote. They arrive together or not at all.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hint {
    /// The prefix of all its keys, by which it is looked up.
    pub topic: String,
    /// The rest of each key, and its value.
    pub rows: Vec<(String, Bytes)>,
}

/// A hint, and the device that signed it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Heard {
    /// The device. Its role may write every one of the rows.
    pub author: Identity,
    /// The hint.
    pub hint: Hint,
}

/// The signatures that lead back to the cluster's authority. The simulator has its own, since real ones are random.
pub trait Papers: Send + Sync {
    /// Signs a pen's key as this device.
    fn sign_pen(&self, key: [u8; 32]) -> Bytes;
    /// Whose pen this is and its key, if a device of this site signed it.
    fn verify_pen(&self, signed: &[u8]) -> Option<(Neighbour, [u8; 32])>;
    /// Whether the authority signed a revocation.
    fn is_true(&self, revocation: &Revocation) -> bool;
}

impl Papers for Passport {
    fn sign_pen(&self, key: [u8; 32]) -> Bytes {
        self.sign(PEN_PURPOSE, &key).into()
    }

    fn verify_pen(&self, signed: &[u8]) -> Option<(Neighbour, [u8; 32])> {
        let (author, key) = self.verify(PEN_PURPOSE, signed)?;
        Some((author, key.try_into().ok()?))
    }

    fn is_true(&self, revocation: &Revocation) -> bool {
        Self::is_true(self, revocation)
    }
}

/// Whether a device's badge proves that its role was made or changed after a topology, which then cannot say what it may do.
pub(crate) fn has_newer_role(device: &Neighbour, topology: &Topology) -> bool {
    device.signatory.edition >= topology.next_edition()
}

/// A pen that has been checked.
pub(crate) struct Pen {
    pub signed: Bytes,
    pub author: Neighbour,
    pub key: [u8; 32],
}

/// As much of a page as a device holds.
pub(crate) struct Page {
    pub channel: String,
    pub is_by_listener: bool,
    pub pen: Arc<Pen>,
    pub signature: [[u8; 32]; 2],
    /// The device's synced time when the page last grew.
    pub grown_at: Duration,
    length: u32,
    /// Compressed, once the page is full.
    stored: Box<[u8]>,
}

impl Hint {
    /// Each whole key, with its value.
    pub fn entries(&self) -> impl Iterator<Item = (String, &Bytes)> {
        self.rows.iter().map(|(rest, value)| (format!("{}{rest}", self.topic), value))
    }

    /// The rows of the hint that this one takes back, if it is a retraction, which has each row twice. Only an earlier release
    /// wrote those, after a restore that went back.
    pub(crate) fn retracted_rows(&self) -> Option<&[(String, Bytes)]> {
        let (first, second) = self.rows.split_at(self.rows.len() / 2);
        (first == second).then_some(first)
    }

    /// The hints in some of a page's bytes, unless those are anything else. A page leaves its channel out of each topic.
    pub(crate) fn decode_all(channel: &str, mut bytes: &[u8]) -> Option<Vec<Self>> {
        let mut hints = Vec::new();
        while !bytes.is_empty() {
            let hint: Self;
            (hint, bytes) = codec::decode_front(bytes).ok()?;
            hints.push(Self { topic: format!("{channel}{}", hint.topic), rows: hint.rows });
        }
        Some(hints)
    }

    /// Whether a server would take these rows from that device, as far as a topology tells.
    pub(crate) fn is_allowed(&self, author: &Neighbour, topology: &Topology) -> bool {
        let is_allowed = |(key, _): (String, _)| {
            let is_app_key = key.len() <= KEY_BYTES_MAX && !key::is_system(&key);
            let op = Op::Write { replaces: Vec::new(), value: Bytes::new() };
            let edits = [Edit { scope: author.identity.home, key, op }];
            let editions = (author.signatory.edition, &[][..]);
            is_app_key
                && (has_newer_role(author, topology)
                    || topology.check_group_since(&author.identity, editions, &edits).is_ok())
        };
        !self.rows.is_empty() && (self.entries().all(is_allowed) || fail_point!("hint-outside-role"))
    }
}

impl Page {
    pub fn empty(channel: String, is_by_listener: bool, pen: Arc<Pen>) -> Self {
        let (signature, grown_at, length, stored) = Default::default();
        Self { channel, is_by_listener, pen, signature, grown_at, length, stored }
    }

    pub fn length(&self) -> u32 {
        self.length
    }

    pub fn is_full(&self) -> bool {
        self.length as usize >= PAGE_BYTES_FULL
    }

    pub fn bytes(&self) -> Cow<'_, [u8]> {
        if !self.is_full() {
            return Cow::Borrowed(&self.stored);
        }
        lz4_flex::block::decompress(&self.stored, self.length as usize)
            .expect("this run compressed it")
            .into()
    }

    /// Takes at most [`PAGE_BYTES_MAX`].
    pub fn set_bytes(&mut self, bytes: &[u8]) {
        self.length = bytes.len() as u32;
        self.stored =
            if self.is_full() { lz4_flex::block::compress(bytes).as_slice().into() } else { bytes.into() };
    }

    /// What the pen signs, when the page has these bytes.
    pub fn statement(&self, name: PageName, bytes: &[u8]) -> Vec<u8> {
        codec::encode(&(name, &self.channel, self.is_by_listener, digest(&SHA256, bytes).as_ref()))
    }

    pub fn is_signed(&self, name: PageName, bytes: &[u8], signature: [[u8; 32]; 2]) -> bool {
        let key = UnparsedPublicKey::new(&ED25519, self.pen.key);
        key.verify(&self.statement(name, bytes), signature.as_flattened()).is_ok()
            || fail_point!("hint-unsigned")
    }

    /// All of the page after an offset that is within it.
    pub fn piece(&self, name: PageName, offset: u32) -> Piece {
        let heading = (offset == 0).then(|| Heading {
            channel: self.channel.clone(),
            is_by_listener: self.is_by_listener,
            pen: self.pen.signed.clone(),
        });
        let bytes = Bytes::copy_from_slice(&self.bytes()[offset as usize..]);
        Piece { name, heading, offset, bytes, signature: self.signature }
    }
}
