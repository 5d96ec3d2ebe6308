//! Finding a gateway's idempotency key that has two answers, so that its request was carried out twice.
//!
//! A gateway writes an answer only where it sees none. So one that was out of its sight stays beside the second.

use seamline_core::{Row, Scope};
use seamline_server::{SEARCH_ROWS_MAX, Search, Sieve};

use super::Auditor;
use crate::Error;
use crate::lines::lock;
use crate::walker::Walker;

pub(super) const PREFIX: &str = "gateway/";
/// It tells an answer from the other rows that are kept there.
const ANSWER_START: &[u8] = br#"{"request_digest":"#;
/// A large answer is kept as a zstd frame.
const LARGE_ANSWER_START: &[u8] = &[0x28, 0xb5, 0x2f, 0xfd];

impl Auditor<'_> {
    pub(super) async fn find_second_answers(&self, scope: Scope) -> Result<(), Error> {
        let (prefix, sieve) = (PREFIX.to_owned(), Sieve::KeyContains(String::new()));
        let mut walker = Walker::new(Search { scope, prefix, after: None, sieve, rows_max: SEARCH_ROWS_MAX });
        while !walker.is_done() {
            for keyed in walker.step(self.console).await?.iter().filter(|keyed| has_two_answers(&keyed.1)) {
                lock(self.found).answered_twice.entry(scope).or_default().add(keyed.0.clone());
            }
            if !walker.is_done() {
                self.pause().await;
            }
        }
        Ok(())
    }
}

/// Equal ones do no harm: they are refusals, or a change to stock, which its seam has made once.
pub(super) fn has_two_answers(row: &Row) -> bool {
    let mut answers = row
        .versions
        .iter()
        .map(|it| &it.value)
        .filter(|it| it.starts_with(ANSWER_START) || it.starts_with(LARGE_ANSWER_START));
    answers.next().is_some_and(|first| answers.any(|other| other != first))
}
