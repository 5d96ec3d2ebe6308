//! When the audit reads what, and what it shows meanwhile.
//!
//! The first look starts a `follower` and a whole pass. From then on the follower keeps the answer fresh, and the next whole
//! pass waits until the follower has a doubt, or there are flaws to check again. Otherwise whole passes take a twentieth of
//! the time, for the few things that no change betrays, such as an order that is overwritten with another sound one.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use futures::FutureExt;
use seamline_core::Scope;
use tokio::time::sleep;

use super::{Audit, Follower, STEP_PAUSE};
use crate::lines::lock;
use crate::survey::{Survey, outcome_of};
use crate::{Console, Coverage};

/// While a whole pass runs, the last answer counts as the whole answer only until it is this old.
const AUDIT_LIFE: Duration = Duration::from_secs(30);
const ROUND_PAUSE: Duration = Duration::from_secs(1);
const CLEAN_REST_PER_WORK: u32 = 19;

#[derive(Default)]
pub(crate) struct Schedule {
    whole: Survey<Audit>,
    /// When the follower started, if there is one.
    following_since: Option<Instant>,
    /// When its last round began.
    followed_through: Option<Instant>,
    /// When it last had a doubt.
    doubted_at: Option<Instant>,
    /// Until when the follower may stand in for whole passes. None if the last was not clean.
    clean_until: Option<Instant>,
}

impl Schedule {
    /// As of when the last whole pass is known to hold still, if the follower vouches for it.
    fn vouched_through(&self) -> Option<Instant> {
        let (_, began_at) = self.whole.latest()?;
        let is_unbroken = self.following_since? <= began_at && self.doubted_at < Some(began_at);
        self.followed_through.max(Some(began_at)).filter(|_| is_unbroken && self.clean_until.is_some())
    }
}

impl Console {
    /// What the last whole pass found, and what that takes from the coverage. Starts the next if it is due.
    pub(crate) fn last_audit(self: &Arc<Self>, scopes: &[Scope], coverage: &mut Coverage) -> Arc<Audit> {
        let mut schedule = lock(&self.surveys.audit);
        let vouched_through = schedule.vouched_through();
        let may_rest = vouched_through.is_some() && Some(Instant::now()) < schedule.clean_until;
        if !may_rest && schedule.whole.start_if_due() {
            tokio::spawn(self.clone().run_audit());
        }
        let latest =
            schedule.whole.latest().map(|(audit, began_at)| (audit, vouched_through.unwrap_or(began_at)));
        let is_at_work = schedule.whole.is_running() || vouched_through.is_some();
        if schedule.whole.has_failed()
            || latest.is_none_or(|(_, as_of)| is_at_work && as_of.elapsed() > AUDIT_LIFE)
        {
            coverage.searching =
                scopes.iter().copied().filter(|it| !coverage.unserved.contains(it)).collect();
        }
        let Some((audit, as_of)) = latest else { return Arc::default() };
        coverage.audit_age_ms = Some(as_of.elapsed().as_millis() as u64);
        coverage.age_ms = coverage.age_ms.max(as_of.elapsed().as_millis() as u64);
        coverage.unserved = Vec::from_iter(&audit.unserved | &coverage.unserved.iter().copied().collect());
        audit.clone()
    }

    async fn run_audit(self: Arc<Self>) {
        if lock(&self.surveys.audit).following_since.is_none()
            && let Some(follower) = outcome_of(Follower::start(&self)).await
        {
            lock(&self.surveys.audit).following_since = Some(Instant::now());
            tokio::spawn(self.clone().follow(follower));
        }
        let began_at = Instant::now();
        let ended = outcome_of(self.audit(&self.surveys.audit_so_far).map(Ok)).await;
        let mut schedule = lock(&self.surveys.audit);
        let audit = std::mem::take(&mut *lock(&self.surveys.audit_so_far));
        if ended.is_some() {
            // The pass has judged all that the follower had found by its start.
            lock(&self.surveys.followed).retain(|(found_at, _)| *found_at > began_at);
        }
        let rest = self.surveys.rest(STEP_PAUSE * audit.steps);
        let is_clean = ended.is_some() && audit.is_clean();
        schedule.clean_until = is_clean.then(|| Instant::now() + CLEAN_REST_PER_WORK * began_at.elapsed());
        schedule.whole.finish(ended.map(|()| audit), began_at, rest);
    }

    /// It goes on while nobody looks, since starting afresh would cost more, but only until a whole pass is due anyway.
    async fn follow(self: Arc<Self>, mut follower: Follower) {
        while self.surveys.is_looked_at() || Some(Instant::now()) < lock(&self.surveys.audit).clean_until {
            let (began_at, found) = (Instant::now(), Mutex::<Audit>::default());
            let Some((next, doubts)) = outcome_of(follower.round_into(&found)).await else { break };
            follower = next;
            self.note_round(began_at, std::mem::take(&mut *lock(&found)), !doubts.is_empty());
            if !doubts.is_empty() {
                tracing::debug!(?doubts, "the books need a whole audit");
            }
            sleep(ROUND_PAUSE).await;
        }
        lock(&self.surveys.audit).following_since = None;
    }

    fn note_round(&self, began_at: Instant, found: Audit, has_doubts: bool) {
        let (mut schedule, mut followed) = (lock(&self.surveys.audit), lock(&self.surveys.followed));
        schedule.followed_through = Some(began_at);
        if has_doubts || !found.is_clean() {
            schedule.doubted_at = Some(Instant::now());
        }
        let is_news = |charge| followed.iter().all(|(_, earlier)| !earlier.charges.contains_key(charge));
        let known: usize = followed.iter().map(|(_, earlier)| earlier.charges.len()).sum();
        if known < super::CULPRITS_MAX && found.charges.keys().any(is_news) {
            followed.push((Instant::now(), found));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::survey::tests::doomed_console;

    #[test]
    fn an_audit_outlives_its_panic() {
        let (console, _) = doomed_console();
        console.surveys.note_look();
        console.clone().run_audit().now_or_never().unwrap();
        assert!(lock(&console.surveys.audit).whole.has_failed());
    }
}
