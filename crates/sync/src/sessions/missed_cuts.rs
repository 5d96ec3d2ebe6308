//! Stopping grants for a [cut that is missed](MissedCut) while a member is away, and letting them go on.
//!
//! Servers that are merely cut off never cause this: the server that wrote the cut must be in reach, and must lack it.

use seamline_cluster::{Current, Doubt, MissedCut};
use seamline_core::roll::Enrolments;
use seamline_core::{Dot, Format, Op, Position, codec};
use seamline_log::Census;
use seamline_store::disk::Result;

use super::lost_cuts::{REMEMBERED_TIME, TIMEOUTS};
use super::recovery::root_group;
use super::{Phase, Session, Sessions};

impl Sessions {
    /// Has the root record a waiting device's cut that has been missed for as long as it takes to count one as lost.
    pub(super) fn note_missed_cuts(&mut self, census: Option<&Census>, current: &Current) -> Result<()> {
        let Some(census) = census.filter(|it| !it.absent.is_empty() && current.format() >= Format::V35)
        else {
            self.lost_cuts.missed.clear();
            return Ok(());
        };
        let is_missed = |cut: Position| {
            !census.held.includes(cut)
                && !census.stale.contains(&cut.lane)
                && !census.absent.contains(&cut.lane.server)
                && Doubt::follows_loss_of(cut, current)
        };
        let missed = &mut self.lost_cuts.missed;
        missed.retain(|_, &mut (cut, since)| is_missed(cut) && current.now - since < REMEMBERED_TIME);
        let (doubt, mut found) = (Doubt::load(current)?, None);
        for id in &self.waiting {
            let Session { identity, phase: Phase::Waiting(hello), .. } = &self.sessions[id] else { continue };
            if let Some(shown) = &hello.shown
                && is_missed(shown.position)
                && doubt.believes(shown, current)
            {
                let (cut, since) = *missed.entry(identity.device).or_insert((shown.position, current.now));
                if census.is_complete && current.now - since >= TIMEOUTS * census.timeout {
                    found = Some(MissedCut { shown_to: identity.clone(), cut, doubts: doubt.count });
                }
            }
        }
        // One is enough. If that turns up, the next is noted.
        let Some(missed) = found.filter(|_| !self.hearing.stops_grants()) else { return Ok(()) };
        let op = Op::Write { replaces: Vec::new(), value: codec::encode(&missed).into() };
        self.submit_once(root_group(missed.key(doubt.incarnation), op, current), current)
    }

    /// Once every member is here, has a recorded cut begin a doubt if it is lost, and be forgotten if all have merged it.
    ///
    /// All must have, since any may lead a seam, and one that lags would grant the units of that history again.
    pub(super) fn settle_missed_cuts(&mut self, census: Option<&Census>, current: &Current) -> Result<()> {
        let Some(census) = census.filter(|it| it.is_complete && self.hearing.misses_a_cut) else {
            self.lost_cuts.reunion = None;
            return Ok(());
        };
        let (since, held) = self.lost_cuts.reunion.get_or_insert_with(|| (current.now, census.held.clone()));
        let (doubt, root, merged) = (Doubt::load(current)?, current.topology.root, current.state.frontier());
        let (has_waited, has_caught_up) =
            (current.now - *since >= TIMEOUTS * census.timeout, merged.covers(held));
        for (version, missed) in MissedCut::load_all(current)?.into_iter().filter(|(_, it)| it.stands(doubt))
        {
            let cut = missed.cut;
            if has_waited && !census.held.includes(cut) && !census.stale.contains(&cut.lane) {
                self.await_enrolments(missed.shown_to.device, Enrolments::default(), current)?;
                self.submit_once(doubt.next_step(root), current)?;
            } else if has_caught_up && merged.includes(cut) {
                let op = Op::Write { replaces: Vec::new(), value: Default::default() };
                self.submit_once(
                    root_group(MissedCut::key_of_finder(version, current.me), op, current),
                    current,
                )?;
                let mut have_all = true;
                for &server in current.topology.servers.keys() {
                    have_all &=
                        current.state.row(root, &MissedCut::key_of_finder(version, server))?.is_written();
                }
                if have_all {
                    self.forget_missed_cut(version, &missed, current)?;
                }
            }
        }
        Ok(())
    }

    fn forget_missed_cut(&mut self, version: Dot, missed: &MissedCut, current: &Current) -> Result<()> {
        let op = Op::Remove { replaces: vec![version] };
        self.submit_once(root_group(missed.key(current.topology.incarnation), op, current), current)
    }

    /// Returns whether any stands, and has the root forget the others.
    pub(super) fn review_missed_cuts(&mut self, doubt: Doubt, current: &Current) -> Result<bool> {
        let mut does_any_stand = false;
        for (version, missed) in MissedCut::load_all(current)? {
            if missed.stands(doubt) {
                does_any_stand = true;
            } else {
                self.forget_missed_cut(version, &missed, current)?;
            }
        }
        Ok(does_any_stand)
    }
}
