//! Whether this server has the groups that have left a device's outbox.
//!
//! A server has just named the device's last cut as one that its own includes. But a cut's name proves nothing if a false
//! server made it up, and after a restore the device names none. So the device also names the last group before its
//! outbox. Each honest server has checked the one before, so that group stands for all earlier ones.
//!
//! | this server lacks the group, and the device | so |
//! | --- | --- |
//! | keeps it | the device starts over, as after a [lost cut](super::lost_history), and offers it again |
//! | has dropped it | there is a gap that nobody can fill, which raises the same alarm |

use seamline_cluster::{Action, Current, SessionId};
use seamline_core::protocol::{Hello, OwnGroup, Past, ToDevice};
use seamline_core::{Dot, Identity, WriterId};
use seamline_store::disk::Result;

use super::{Session, Sessions};

#[derive(Clone, Copy)]
pub(super) enum Verdict {
    Whole,
    /// Groups are missing that the device no longer has.
    Gap,
    /// Groups are missing that the device still keeps.
    Lacking,
    /// The device is about to offer what an operator has chosen to give up: all after this group.
    GivenUp(Option<OwnGroup>),
}

/// The latest cut must include all that the device has seen.
pub(super) fn judge(session: &Session, hello: &Hello, current: &Current) -> Result<Verdict> {
    let (Session { past, identity, .. }, went_back) = (session, current.went_back()?);
    if let Some(from) = past.requeued_from
        && current.has_given_up(from)?
    {
        let backed_up = last_merged(past, hello, identity, current)?;
        let has_all = backed_up.is_some() && backed_up == last_of_runs(hello).last();
        // The next greeting will name the run in which the backup ends. Until then, the device offers only what is merged.
        let is_beyond = session.has_more_runs && has_all;
        return Ok(if is_beyond { Verdict::Whole } else { Verdict::GivenUp(backed_up) });
    }
    let is_missing = |group: Option<OwnGroup>| -> Result<bool> {
        let Some(group) = group else { return Ok(false) };
        Ok(!current.state.is_merged(identity.home, group.dot(identity.device))?)
    };
    let first_late = hello.runs.first().zip(hello.late_runs.first()).filter(|_| went_back.is_none());
    let before_late = first_late.map(|(&run, late)| OwnGroup { run, sequence: late.start.saturating_sub(1) });
    Ok(if is_missing(past.last_kept)? {
        Verdict::Lacking
    } else if is_missing(past.last_dropped)? || is_missing(before_late)? {
        Verdict::Gap
    } else {
        Verdict::Whole
    })
}

/// The last group of each late run that a greeting names.
pub(super) fn last_of_runs(hello: &Hello) -> impl Iterator<Item = OwnGroup> {
    let runs = hello.runs.iter().zip(&hello.late_runs);
    runs.map(|(&run, late)| OwnGroup { run, sequence: late.end.saturating_sub(1) })
}

/// The last of a device's groups that its home has, as far as the device has named their runs.
fn last_merged(
    past: &Past,
    hello: &Hello,
    identity: &Identity,
    current: &Current,
) -> Result<Option<OwnGroup>> {
    let (mut last, mut has_hole) = (None, false);
    let dropped = past.last_dropped.map(|it| (it.run, it.sequence..it.sequence.saturating_add(1)));
    let late = hello.runs.iter().copied().zip(hello.late_runs.iter().cloned());
    for (run, sequences) in dropped.into_iter().chain(late) {
        let (writer, end) = (WriterId::of_run(identity.device, run), sequences.end.saturating_sub(1));
        let mut sequence = current.state.mark(identity.home, writer)?.min(end);
        // Late groups leave no mark. Those beyond a hole are another copy's outbox, which came after the restore.
        for next in sequences.start.max(sequence + 1)..sequences.end {
            has_hole = has_hole || !current.state.is_merged(identity.home, Dot { writer, sequence: next })?;
            if has_hole {
                break;
            }
            sequence = next;
        }
        if sequence > 0 {
            last = Some(OwnGroup { run, sequence });
        }
    }
    Ok(last)
}

impl Sessions {
    /// Acts on a verdict, and returns whether the device may be welcomed.
    pub(super) fn act_on_past(&mut self, id: SessionId, verdict: Verdict, current: &Current) -> bool {
        match verdict {
            Verdict::Whole => {}
            Verdict::Gap => self.raise_lost_history(id, current),
            Verdict::Lacking => self.start_over(id, current),
            Verdict::GivenUp(after) => {
                self.close_with(id, after.map_or(ToDevice::GoBack, ToDevice::GoBackTo))
            }
        }
        matches!(verdict, Verdict::Whole | Verdict::Gap)
    }

    pub(super) fn raise_lost_history(&mut self, id: SessionId, current: &Current) {
        let is_news = self.lost_history.cuts.list(&self.sessions[&id].identity, current.now);
        self.outbox.counts.lost_cuts += u64::from(is_news);
    }

    /// Raises the alarm, and has a waiting device start over if that alarm is on the disk. Call it until the session ends.
    pub(super) fn start_over(&mut self, id: SessionId, current: &Current) {
        self.raise_lost_history(id, current);
        if self.lost_history.cuts.is_on_disk(self.sessions[&id].identity.device) {
            self.close_with(id, ToDevice::StartOver(current.topology.clone()));
        }
    }

    fn close_with(&mut self, id: SessionId, message: ToDevice) {
        self.outbox.tell_device(id, message);
        self.forget(id);
        self.outbox.actions.push(Action::Close(id));
    }
}
