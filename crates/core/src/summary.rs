//! Summaries: what many rows come to, worked out where the rows are.
//!
//! A host cuts the rows under a prefix into *stretches*, [condenses](Summary::condense) each to a *part*, and keeps that
//! part until one of its rows changes. So a question costs what has changed since the last, and sends only its answer.
//!
//! A summary is two pure functions. A host that lacks them sends plain rows, and the device applies the same two to those.

use serde::{Deserialize, Serialize};

use crate::protocol::{KeyedRow, Page};
use crate::{Bytes, Dot, Entry, Row, Version, WriterId};

/// The most that a question may say, in its summary's name and its detail together.
pub const QUESTION_BYTES_MAX: usize = 1024;
/// An answer takes no more parts once it is about this large.
pub const ANSWER_BYTES: usize = 256 << 10;

/// One way to summarize rows. Its answers must mean the same wherever the rows are cut into stretches.
#[derive(Debug, Clone, Copy)]
pub struct Summary {
    /// A summary whose answers change their form needs a new name.
    pub name: &'static str,
    /// What some consecutive rows come to.
    pub condense: fn(&[Entry]) -> Vec<u8>,
    /// Answers a question's detail from consecutive parts. It takes at least one. Any that it leaves are for the next page.
    pub answer: fn(&[u8], Parts<'_>) -> Vec<u8>,
}

/// What [`Summary::condense`] made of each stretch in turn.
pub type Parts<'a> = &'a mut dyn Iterator<Item = Bytes>;

/// What a device asks about the rows under a prefix.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Question {
    /// A [`Summary::name`].
    pub summary: String,
    /// For [`Summary::answer`].
    pub detail: Bytes,
}

impl Summary {
    /// The answer about rows that are at hand.
    pub fn answer_from(&self, detail: &[u8], entries: &[Entry]) -> Bytes {
        (self.answer)(detail, &mut std::iter::once((self.condense)(entries).into())).into()
    }
}

impl Page {
    /// The one row in which a page carries an answer. No row under a prefix has the empty key.
    pub fn answer_row(answer: Bytes) -> KeyedRow {
        let version = Version { dot: Dot { writer: WriterId([0; 10]), sequence: 1 }, value: answer };
        (String::new(), Row { versions: vec![version], ..Row::default() }).into()
    }

    /// None if the host has sent plain rows.
    pub fn answer(&self) -> Option<&Bytes> {
        self.rows.first().filter(|keyed| keyed.0.is_empty())?.1.value()
    }
}
