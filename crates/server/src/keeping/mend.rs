//! Making a scope's hosts agree again, when they have merged the same dots into different rows.
//!
//! A dishonest device can bring that about, by uploading two different groups under one dot to two servers at once.
//! Each host then keeps whichever it met first. Neither is more right, so the host that is outvoted gives up its copy:
//!
//! 1. It writes [`MENDED_KEY`]. Every host then sends devices the scope's shapes afresh, since any of them may have
//!    been shown the rows that are about to go.
//! 2. Once that is in its cut, it drops the scope and copies it from a host that won.
//!
//! Nothing that an honest device wrote is lost, because equal marks mean that the winners have all of that too. And
//! a host yields only while every other that it hears has the scope on disk, so one copy is missing at a time.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use seamline_core::{Bytes, Edit, Moment, Op, Scope, ServerId};

use super::Checkpoint;
use crate::disk::Result;
use crate::event::Context;
use crate::lanes::Lanes;
use crate::state::{Applied, Digest, MENDED_KEY};

/// The pause after one mending doubles with each, so that a device cannot keep a server copying.
const PAUSE_MIN: Duration = Duration::from_secs(2);
const PAUSE_MAX: Duration = Duration::from_secs(3600);
/// How many hosts must take part, if a scope has so many. Two are then left while one copies.
const HOSTS_MIN: usize = 3;

#[derive(Default)]
pub(super) struct Mender {
    mending: Option<Mending>,
    pause: Duration,
    resume_at: Moment,
}

#[derive(Clone, Copy)]
struct Mending {
    scope: Scope,
    source: ServerId,
    step: Step,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Step {
    Announcing,
    Dropping,
    Copying,
}

impl Mender {
    /// The edit that announces a mending, if it is this server's turn to yield.
    pub fn tick(
        &mut self,
        lanes: &Lanes,
        checkpoints: &BTreeMap<ServerId, Checkpoint>,
        context: &Context,
    ) -> Result<Option<Edit>> {
        self.mending.take_if(|it| it.step == Step::Copying && context.state.hosts(it.scope));
        if context.now < self.resume_at || self.mending.is_some_and(|it| it.step != Step::Announcing) {
            return Ok(None);
        }
        let outvoted =
            |scope| Some((scope, winner_over(context.me, &poll(scope, lanes, checkpoints, context)?)?));
        let Some((scope, source)) = context.state.scopes().find_map(outvoted) else { return Ok(None) };
        tracing::error!(%scope, %source, "alarm: this host's rows are outvoted; copying the scope afresh");
        self.pause = (2 * self.pause).clamp(PAUSE_MIN, PAUSE_MAX);
        self.resume_at = context.now + self.pause;
        self.mending = Some(Mending { scope, source, step: Step::Announcing });
        let op = Op::Write { replaces: context.state.row(scope, MENDED_KEY)?.dots(), value: Bytes::new() };
        Ok(Some(Edit { scope, key: MENDED_KEY.to_owned(), op }))
    }

    /// The announcement may have been long on its way, so the source is looked for again.
    pub fn on_cut(&mut self, applied: &Applied, lanes: &Lanes, now: Moment) {
        if let Some(mending) =
            self.mending.take_if(|it| it.step == Step::Announcing && applied.mended.contains(&it.scope))
            && lanes.hosts_of(mending.scope, now).contains(&mending.source)
        {
            self.mending = Some(Mending { step: Step::Dropping, ..mending });
        }
    }

    /// The scope to drop now, if any. A scope that is no longer `wanted` here needs no mending.
    pub fn take_outvoted(&mut self, wanted: &[Scope]) -> Option<Scope> {
        self.mending.take_if(|mending| !wanted.contains(&mending.scope));
        let mending = self.mending.as_mut().filter(|mending| mending.step == Step::Dropping)?;
        mending.step = Step::Copying;
        Some(mending.scope)
    }

    /// Whom to copy a scope from, if it was dropped for being outvoted.
    pub fn source_of(&self, scope: Scope) -> Option<ServerId> {
        self.mending.filter(|it| it.scope == scope && it.step == Step::Copying).map(|it| it.source)
    }
}

/// The digests of a scope's hosts that are present, if they are enough, and each has it on disk with the same marks.
fn poll(
    scope: Scope,
    lanes: &Lanes,
    checkpoints: &BTreeMap<ServerId, Checkpoint>,
    context: &Context,
) -> Option<BTreeMap<ServerId, Digest>> {
    let (hosts, own) = (context.topology.hosts(scope), context.state.digest(scope)?);
    let digest_of = |&host: &ServerId| {
        let digest = if host == context.me { own } else { lanes.digest_at(host, scope)? };
        (digest.marks == own.marks && checkpoints.get(&host)?.scopes.contains(&scope))
            .then_some((host, digest))
    };
    let present = hosts.iter().filter(|&&host| host == context.me || lanes.is_present(host, context.now));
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
    (loser == me).then_some(winner)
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
