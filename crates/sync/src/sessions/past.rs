//! Whether this server has the groups that have left a device's outbox.
//!
//! A server has just named the device's last cut as one that its own includes. But a cut's name proves nothing if a false
//! server made it up, and after a restore the device names none. So the device also names the last group before its
//! outbox. Each honest server has checked the one before, so that group stands for all earlier ones.
//!
//! | this server lacks the group, and the device | so |
//! | --- | --- |
//! | keeps it | the device starts over, as after a [lost cut](super::lost_cuts), and offers it again |
//! | has dropped it | there is a gap that nobody can fill, which raises the same alarm |
//!
//! A device of format 33 names nothing, and drops its covered groups when it hears of a restore. No server can tell whether the
//! backup had them all, so that raises the alarm too.

use seamline_cluster::{Action, Current, SessionId};
use seamline_core::protocol::{Hello, OwnGroup, Past, ToDevice};
use seamline_core::{Dot, Format, Identity, Position, WriterId};
use seamline_store::disk::Result;

use super::Sessions;

#[derive(Clone, Copy)]
pub(super) enum Verdict {
    Whole,
    /// Groups are missing that the device no longer has.
    Gap,
    /// Groups are missing that the device still keeps.
    Lacking,
    /// The device is about to offer what an operator has chosen to give up.
    GivenUp,
}

/// The latest cut must include all that the device has seen.
pub(super) fn judge(past: &Past, hello: &Hello, identity: &Identity, current: &Current) -> Result<Verdict> {
    let went_back = current.went_back()?;
    if past.requeued_from.is_some_and(|from| Some(from) < went_back) {
        return Ok(Verdict::GivenUp);
    }
    let is_missing = |group: Option<OwnGroup>| -> Result<bool> {
        let Some(OwnGroup { run, sequence }) = group else { return Ok(false) };
        let dot = Dot { writer: WriterId::of_run(identity.device, run), sequence };
        Ok(!current.state.is_merged(identity.home, dot)?)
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

/// Whether a device that greets under another incarnation is about to drop groups which no operator has given up.
pub(super) fn will_drop_groups(link: Format, hello: &Hello, current: &Current) -> Result<bool> {
    Ok(link < Format::V34
        && current.format() >= Format::V34
        && hello.shown.is_some()
        && hello.incarnation < current.topology.incarnation
        && current.went_back()? <= Some(hello.incarnation))
}

impl Sessions {
    /// Acts on a verdict, and returns whether the device may be welcomed.
    pub(super) fn act_on_past(&mut self, id: SessionId, verdict: Verdict, current: &Current) -> bool {
        match verdict {
            Verdict::Whole => {}
            Verdict::Gap => self.raise_lost_history(id, current),
            Verdict::Lacking => self.start_over(id, current),
            Verdict::GivenUp => self.close_with(id, ToDevice::GoBack),
        }
        matches!(verdict, Verdict::Whole | Verdict::Gap)
    }

    pub(super) fn raise_lost_history(&mut self, id: SessionId, current: &Current) {
        let is_news = self.lost_cuts.list(&self.sessions[&id].identity, current.now);
        self.outbox.counts.lost_cuts += u64::from(is_news);
    }

    /// Raises the alarm, and has a waiting device start over if that alarm is on the disk. Call it until the session ends.
    pub(super) fn start_over(&mut self, id: SessionId, current: &Current) {
        self.raise_lost_history(id, current);
        if self.lost_cuts.is_on_disk(self.sessions[&id].identity.device) {
            self.close_with(id, ToDevice::StartOver(current.topology.clone()));
        }
    }

    /// A device drops the groups that a backup has. It asks again, so a no is not worth a message.
    pub(super) fn answer_about_backup(
        &mut self,
        id: SessionId,
        cut: Position,
        current: &Current,
    ) -> Result<()> {
        self.answer(id, current.is_backed_up(cut)?.then_some(ToDevice::BackedUp(cut)));
        Ok(())
    }

    fn close_with(&mut self, id: SessionId, message: ToDevice) {
        self.outbox.tell_device(id, message);
        self.forget(id);
        self.outbox.actions.push(Action::Close(id));
    }
}
