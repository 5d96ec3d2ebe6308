//! Making devices agree after a forgery, whatever becomes of the host that showed them the odd rows.
//!
//! That host may lose its disk, be left behind or be removed before it is [outvoted](super::mend). The rest then agree
//! with no mending, and have no reason to send rows that never changed there. So:
//!
//! 1. A host that sees any sign of a forgery writes [`DOUBTED_KEY`], which outlasts it.
//! 2. Once *all* the scope's hosts have the same rows, the first removes it, and devices are sent their shapes afresh.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use seamline_cluster::Current;
use seamline_core::{Bytes, Edit, Moment, Op, Scope};
use seamline_log::LogLink;
use seamline_store::DOUBTED_KEY;
use seamline_store::disk::Result;

/// The pause after lifting a scope's doubt doubles each time, so that a device cannot keep the others reloading.
const PAUSE_MIN: Duration = Duration::from_millis(250);
/// Rare enough to cost nothing, and still within a working day.
const PAUSE_MAX: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub(super) struct Doubts {
    /// The scopes in which this host has met a forged group, and has yet to say so.
    pub unwritten: BTreeSet<Scope>,
    /// For each scope, the latest pause and its end.
    pauses: BTreeMap<Scope, (Duration, Moment)>,
}

impl Doubts {
    /// The edit that raises or lifts a doubt, if one is due.
    pub fn tick(&mut self, log: &LogLink, current: &Current) -> Result<Option<Edit>> {
        for scope in current.state.scopes() {
            let (hosts, own) = (current.topology.hosts(scope), current.state.digest(scope));
            let others = hosts.iter().filter(|&&host| host != current.me);
            let mut digests = others.map(|&host| log.digest_at(host, scope));
            let differs = digests
                .clone()
                .filter_map(|it| it.zip(own))
                .any(|(it, own)| it.marks == own.marks && it != own);
            let may_lift = hosts.first() == Some(&current.me) && digests.all(|digest| digest == own);

            let replaces = current.state.row(scope, DOUBTED_KEY)?.dots();
            let op = if self.unwritten.remove(&scope) || (differs && replaces.is_empty()) {
                Op::Write { replaces, value: Bytes::new() }
            } else if may_lift && !replaces.is_empty() && self.take_turn(scope, current.now) {
                Op::Remove { replaces }
            } else {
                continue;
            };
            return Ok(Some(Edit { scope, key: DOUBTED_KEY.to_owned(), op }));
        }
        Ok(None)
    }

    /// Whether a scope's pause is over. If so, the next begins.
    fn take_turn(&mut self, scope: Scope, now: Moment) -> bool {
        let (pause, ends_at) = self.pauses.entry(scope).or_default();
        let is_over = *ends_at <= now;
        if is_over {
            *pause = (2 * *pause).clamp(PAUSE_MIN, PAUSE_MAX);
            *ends_at = now + *pause;
        }
        is_over
    }
}
