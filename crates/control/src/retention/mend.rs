//! Making a scope's hosts agree again, when they have merged the same dots into different rows.
//!
//! A dishonest device can bring that about, by uploading two different groups under one dot to two servers at once.
//! Each host then keeps whichever it met first. Neither is more right, so the host that is outvoted gives up its copy:
//!
//! 1. It copies the scope from a host that won, as a spare, and goes on serving its own rows.
//! 2. When it needs no other host to bring the spare up to date, it writes [`MENDED_KEY`]. Every host then sends
//!    devices the scope's shapes afresh, since any of them may have been shown the rows that are about to go.
//! 3. Once that is in its cut, it installs the spare.
//!
//! Nothing that an honest device wrote is lost, because equal marks mean that the winners have all of that too. And
//! the other hosts may fail at any step, since this one always has one whole copy.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use seamline_cluster::{Checkpoint, Current};
use seamline_core::{Bytes, Edit, Op, Scope, ServerId, fail_point};
use seamline_log::LogLink;
use seamline_store::disk::Result;
use seamline_store::{Applied, Digest, MENDED_KEY, State};

use super::doubt::Doubts;
use super::pause::Pause;

/// The [pause](Pause) after the first mending.
const PAUSE_MIN: Duration = Duration::from_secs(2);
/// How many hosts must take part, if a scope has so many. Fewer could not outvote each other.
const HOSTS_MIN: usize = 3;

/// What is known of the other hosts' digests, and of their checkpoints.
type Reports<'a> = (&'a Doubts, &'a BTreeMap<ServerId, Checkpoint>);

#[derive(Default)]
pub(super) struct Mender {
    mending: Option<Mending>,
    pause: Pause,
}

#[derive(Clone, Copy)]
struct Mending {
    scope: Scope,
    source: ServerId,
    step: Step,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Step {
    Copying,
    Announcing,
    Installing,
}

impl Mender {
    /// Begins a mending if it is this server's turn to yield. Returns the edit that announces one, when that is due.
    pub fn tick(&mut self, log: &LogLink, reports: Reports<'_>, current: &Current) -> Result<Option<Edit>> {
        let (state, now) = (current.state, current.now);
        let Some(Mending { scope, step, .. }) = &mut self.mending else {
            reports.0.forged_at.inspect(|&forged_at| self.pause.note_forgery(forged_at));
            if self.pause.is_over(now) {
                self.begin(log, reports, current);
            }
            return Ok(None);
        };
        let is_ready = state.whole_spare(*scope).is_some_and(|spare| state.frontier().covers(spare));
        if *step != Step::Copying || !is_ready {
            return Ok(None);
        }
        *step = Step::Announcing;
        let op = Op::Write { replaces: state.row(*scope, MENDED_KEY)?.dots(), value: Bytes::new() };
        Ok(Some(Edit { scope: *scope, key: MENDED_KEY.to_owned(), op }))
    }

    fn begin(&mut self, log: &LogLink, reports: Reports<'_>, current: &Current) {
        let outvoted = |scope| {
            let digests = poll(scope, log, reports, current)?;
            let winner = if !current.topology.is_host(current.me, scope)
                && current.cluster_map.keepers(scope).is_far(current.me)
            {
                agreed_against(current.state.digest(scope)?, &digests)
            } else {
                winner_over(current.me, &digests)
            };
            Some((scope, winner?))
        };
        let Some((scope, source)) = current.state.scopes().find_map(outvoted) else { return };
        tracing::error!(%scope, %source, "alarm: this host's rows are outvoted; copying the scope afresh");
        self.pause.begin(PAUSE_MIN, current.now);
        self.mending = Some(Mending { scope, source, step: Step::Copying });
    }

    pub fn on_cut(&mut self, applied: &Applied) {
        if let Some(Mending { scope, step: step @ Step::Announcing, .. }) = &mut self.mending
            && applied.mended.contains(scope)
        {
            *step = Step::Installing;
        }
    }

    /// Starts to install the spare, if it is time. Returns the scope that is then no longer hosted.
    pub fn install(&mut self, log: &LogLink, state: &mut State) -> Result<Option<Scope>> {
        // A scope that was dropped meanwhile needs no mending.
        self.mending.take_if(|mending| !state.hosts(mending.scope));
        let Some(Mending { scope, .. }) = self.mending.take_if(|it| it.step == Step::Installing) else {
            return Ok(None);
        };
        if state.whole_spare(scope).zip(log.base()).is_some_and(|(spare, base)| spare.covers(base)) {
            state.start_installing(scope).map(|()| Some(scope))
        } else {
            state.drop_copy(scope).map(|()| None)
        }
    }

    /// The scope that is being mended, if any.
    pub fn scope(&self) -> Option<Scope> {
        self.mending.map(|mending| mending.scope)
    }

    /// Whom to copy a scope from, if it is being mended.
    pub fn source_of(&self, scope: Scope) -> Option<ServerId> {
        self.mending.filter(|mending| mending.scope == scope).map(|mending| mending.source)
    }
}

/// The digests of a scope's hosts that are present, if they are enough, and each has it on disk, and can be compared with this one.
fn poll(
    scope: Scope,
    log: &LogLink,
    (doubts, checkpoints): Reports<'_>,
    current: &Current,
) -> Option<BTreeMap<ServerId, Digest>> {
    let (hosts, own) = (current.topology.hosts(scope), current.state.digest(scope)?);
    let digest_of = |&host: &ServerId| {
        let digest =
            if host == current.me { own } else { doubts.digest_at(host, scope, log, current.state)? };
        checkpoints.get(&host)?.scopes.contains(&scope).then_some((host, digest))
    };
    let present = hosts.iter().filter(|&&host| host == current.me || log.is_present(host, current.now));
    let digests: BTreeMap<_, _> = present.map(digest_of).collect::<Option<_>>()?;
    (digests.len() >= hosts.len().min(HOSTS_MIN)).then_some(digests)
}

/// The host to copy from, if it is `me` that should yield next.
///
/// The commonest rows win, and of those that tie, the first host's. The last host with any others yields first.
fn winner_over(me: ServerId, digests: &BTreeMap<ServerId, Digest>) -> Option<ServerId> {
    let votes = |digest: &Digest| digests.values().filter(|&other| other == digest).count();
    let (&winner, rows) = digests.iter().min_by_key(|(_, digest)| Reverse(votes(digest)))?;
    let (&loser, _) = digests.iter().rfind(|(_, digest)| *digest != rows)?;
    (loser == me && !fail_point!("outvoted-host-never-yields")).then_some(winner)
}

/// The host that a far host should copy from. It has no vote, so it yields once all the hosts agree on other rows.
fn agreed_against(own: Digest, digests: &BTreeMap<ServerId, Digest>) -> Option<ServerId> {
    let (&first, rows) = digests.first_key_value()?;
    (*rows != own && digests.values().all(|other| other == rows)).then_some(first)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For each host that yields when the hosts have these rows, whom it copies from.
    fn yielding(rows: &[u8]) -> Vec<(u16, u16)> {
        let digest = |&value: &u8| {
            let mut digest = Digest::default();
            digest.rows.add(b"key", &[value]);
            digest
        };
        let digests: BTreeMap<_, _> = (1..).map(ServerId).zip(rows.iter().map(digest)).collect();
        digests.keys().filter_map(|&me| Some((me.0, winner_over(me, &digests)?.0))).collect()
    }

    #[test]
    fn one_host_yields_at_a_time_and_never_one_of_the_majority() {
        assert_eq!(yielding(&[7, 7, 7]), []);
        assert_eq!(yielding(&[7, 8, 8]), [(1, 2)]);
        assert_eq!(yielding(&[7, 8, 9]), [(3, 1)]);
        assert_eq!(yielding(&[8, 7, 7, 9, 7]), [(4, 2)]);
    }
}
