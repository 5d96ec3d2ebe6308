//! Making devices agree after a forgery, whatever becomes of the host that showed them the odd rows.
//!
//! That host may lose its disk, be left behind or be removed before it is [outvoted](super::mend). The rest then agree
//! with no mending, and have no reason to send rows that never changed there. So:
//!
//! 1. A host that sees any sign of a forgery writes [`DOUBTED_KEY`], which outlasts it.
//! 2. Once *all* the scope's hosts have the same rows, the first removes it, and devices are sent their shapes afresh.
//!
//! Under steady writes, two hosts may never be at one cut. So while a doubt stands, a host says which cut its digest is of,
//! and notes what each batch adds to its own. It can then work out what a peer's would be at its own cut.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use seamline_cluster::Current;
use seamline_core::{Bytes, Dot, Edit, LaneId, Moment, Op, Position, Scope, ServerId, fail_point};
use seamline_log::LogLink;
use seamline_store::disk::Result;
use seamline_store::{DOUBTED_KEY, Digest, State, Step};

use super::pause::Pause;

/// The [pause](Pause) after a scope's doubt is first lifted.
const PAUSE_MIN: Duration = Duration::from_millis(250);
/// Several seconds of a busy lane, which is more than a peer's report is behind.
const BATCHES_MAX: usize = 4096;

#[derive(Default)]
pub(super) struct Doubts {
    /// The scopes in which this host has met a forged group, and has yet to say so.
    pub unwritten: BTreeSet<Scope>,
    /// When any host last raised or renewed a doubt of a scope here.
    pub forged_at: Option<Moment>,
    pauses: BTreeMap<Scope, Pause>,
    pasts: BTreeMap<Scope, Past>,
}

/// What the batches since a doubt have added to a scope's digest. A cut from before it would say nothing of the forgery.
struct Past {
    doubt: Vec<Dot>,
    lanes: BTreeMap<LaneId, VecDeque<(u64, Digest)>>,
}

impl Doubts {
    pub fn has_any(&self) -> bool {
        !self.pasts.is_empty()
    }

    /// Takes a step that is about to be merged, with its batches and where each one's groups end.
    pub fn before_step(&mut self, step: &Step, batches: &[(Position, usize)], state: &State) -> Result<()> {
        for (&scope, past) in self.pasts.iter_mut().filter(|(scope, _)| state.hosts(**scope)) {
            let gains = state.gains(scope, &step.groups, batches.iter().map(|&(_, end)| end))?;
            for (&(Position { lane, number }, _), gain) in batches.iter().zip(gains) {
                let recent = past.lanes.entry(lane).or_default();
                recent.extend((gain != Digest::default()).then_some((number, gain)));
                recent.drain(..recent.len().saturating_sub(BATCHES_MAX));
            }
        }
        Ok(())
    }

    /// A copy that takes the scope's place may have other rows.
    pub fn on_unhosted(&mut self, scope: Scope) {
        self.pasts.remove(&scope);
    }

    /// What a peer's digest would be at this host's cut. The marks show whether that has been worked out right.
    pub fn digest_at(&self, peer: ServerId, scope: Scope, log: &LogLink, state: &State) -> Option<Digest> {
        let (mut theirs, own) = (log.digest_at(peer, scope)?, state.digest(scope)?);
        if theirs.marks != own.marks && !fail_point!("hosts-compare-only-in-a-lull") {
            let lanes = &self.pasts.get(&scope)?.lanes;
            for Position { lane, number: last } in log.cut_at(peer)?.positions() {
                let recent = lanes.get(&lane).into_iter().flatten().rev();
                recent.take_while(|(number, _)| *number > last).for_each(|(_, gain)| theirs.gain(gain));
            }
            // What a batch does to the rows depends on the order. But the same groups make the same rows.
            theirs.rows = own.rows;
        }
        // Hosts that have merged the same other groups must count as one, however each was compared.
        if !theirs.has_same_groups(&own) {
            theirs.rows = own.rows;
        }
        (theirs.marks == own.marks).then_some(theirs)
    }

    /// The edit that raises or lifts a doubt, if one is due.
    pub fn tick(&mut self, log: &LogLink, current: &Current) -> Result<Option<Edit>> {
        for scope in current.state.scopes() {
            let replaces = current.state.row(scope, DOUBTED_KEY)?.dots();
            if replaces.is_empty() {
                self.pasts.remove(&scope);
            } else if self.pasts.get(&scope).is_none_or(|past| past.doubt != replaces) {
                self.pasts.insert(scope, Past { doubt: replaces.clone(), lanes: BTreeMap::new() });
                self.pauses.entry(scope).or_default().note_forgery(current.now);
                self.forged_at = Some(current.now);
            }
            let (hosts, own) = (current.topology.hosts(scope), current.state.digest(scope));
            let others = hosts.iter().filter(|&&host| host != current.me);
            let mut digests = others.map(|&host| self.digest_at(host, scope, log, current.state));
            let differs = digests.clone().any(|digest| digest.is_some() && digest != own);
            let may_lift = hosts.first() == Some(&current.me) && digests.all(|digest| digest == own);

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
        let pause = self.pauses.entry(scope).or_default();
        let is_over = pause.is_over(now);
        if is_over {
            pause.begin(PAUSE_MIN, now);
        }
        is_over
    }
}
