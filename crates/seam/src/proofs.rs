//! A leader's proofs that it still led after a pending sale was made, without which it may not decline that sale.
//!
//! A proof is a decision that is drafted after the sale's claim has come, and is then committed. Where commits are slow,
//! the till has stopped waiting by then, and so it would at every try. So a slow proof is kept for the till's next try.
//! Tries have nothing in common but their holder and their item, so each proof is used once, and only for a while.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use seamline_core::{HolderId, Moment};

/// The answer that waited for a proof longer than this may have come too late.
const SLOW_TIME: Duration = Duration::from_secs(1);
/// Longer than a till's longest pause between two tries, and its slowest link.
const KEPT_TIME: Duration = Duration::from_secs(30);
const KEPT_MAX: usize = 16_384;

type Name = (HolderId, String);

#[derive(Default)]
pub(super) struct Proofs {
    /// Those that the decision being drafted is to give.
    drafted: Vec<Name>,
    /// Each with its decision, and when that was drafted.
    under_way: VecDeque<(u64, Moment, Name)>,
    /// Each with the moment at which it was committed.
    kept: BTreeMap<Name, Moment>,
}

impl Proofs {
    /// Uses up an earlier try's proof. If there is none, the decision being drafted must be one.
    pub fn take(&mut self, now: Moment, holder: HolderId, item: &str) -> bool {
        let name = (holder, item.to_owned());
        let is_proved = self.kept.remove(&name).is_some_and(|at| now - at < KEPT_TIME);
        if !is_proved && self.under_way.len() + self.drafted.len() < KEPT_MAX {
            self.drafted.push(name);
        }
        is_proved
    }

    pub fn note_decision(&mut self, now: Moment, sequence: u64) {
        self.under_way.extend(self.drafted.drain(..).map(|name| (sequence, now, name)));
    }

    /// Says that the decisions up to `mark` are committed.
    pub fn settle(&mut self, now: Moment, mark: u64) {
        let count = self.under_way.partition_point(|(sequence, ..)| *sequence <= mark);
        if count > 0 && self.kept.len() >= KEPT_MAX {
            self.kept.clear();
        }
        let slow = self.under_way.drain(..count).filter(|(_, drafted_at, _)| now - *drafted_at > SLOW_TIME);
        self.kept.extend(slow.map(|(.., name)| (name, now)));
    }
}
