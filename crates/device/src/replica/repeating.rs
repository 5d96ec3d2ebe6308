//! Uploading before being shown a cut.
//!
//! After a lost cut or a salvage, the outbox may begin with gigabytes of groups that cuts had covered once. The first cut
//! has those that it lacks laid on top, in memory. If that is too much, the device takes only the cut's marks, uploads
//! from there, and calls again. It keeps the view that it has meanwhile, as it would offline.

use seamline_core::protocol::ToDevice;
use seamline_core::{Dot, Moment};

use super::Replica;
use crate::Error;
use crate::storage::{Storage, StorageError};

/// So much of those groups may be laid on top of a cut.
const LAID_BYTES_MAX: usize = 16 << 20;
const READ_GROUPS: u64 = 32;

impl<S: Storage> Replica<S> {
    /// Whether a message is such a cut, or builds on one.
    pub(super) fn must_pass_over(&mut self, message: &ToDevice) -> Result<bool, StorageError> {
        if let ToDevice::Cut(cut) = message
            && !self.passes_over_cuts()
            && self.lacks_too_much(&cut.marks)?
        {
            self.passed_over = self.uplink.connection();
            self.uplink.skip_through(self.outbox.reached_by(&cut.marks));
        }
        let builds_on_cuts = matches!(
            message,
            ToDevice::Stage(_)
                | ToDevice::Cut(_)
                | ToDevice::Read(..)
                | ToDevice::Stock(..)
                | ToDevice::Refused(_)
                | ToDevice::Skipped(_)
                | ToDevice::OfferAgain(_)
                | ToDevice::Trims(_)
        );
        Ok(builds_on_cuts && self.passes_over_cuts())
    }

    fn passes_over_cuts(&self) -> bool {
        self.passed_over.is_some() && self.passed_over == self.uplink.connection()
    }

    /// Whether a cut with these marks lacks too many repeated groups to be shown.
    fn lacks_too_much(&self, marks: &[Dot]) -> Result<bool, StorageError> {
        let Some(last) = self.view.repeated() else { return Ok(false) };
        let (mut first, mut bytes) = (self.outbox.reached_by(marks).0 + 1, 0);
        while first <= last.0 && bytes <= LAID_BYTES_MAX {
            let end = (first + READ_GROUPS).min(last.0 + 1);
            let groups = self.outbox.read(self.io.storage(), first..end)?;
            bytes += groups.iter().map(|(_, group)| group.bytes()).sum::<usize>();
            first = self.outbox.next_with_edits(end);
        }
        Ok(bytes > LAID_BYTES_MAX)
    }

    /// Drops what builds on a cut that was not shown. But the search for [causes](super::causes) needs its answers, and a
    /// server sends each only after a cut, for which the device must make room.
    pub(super) fn pass_over(&mut self, now: Moment, message: ToDevice) -> Result<(), Error> {
        match message {
            ToDevice::Read(id, _) if self.causes.has_asked(id) => return self.route(now, message),
            ToDevice::Cut(_) | ToDevice::Stage(_) if self.causes.first_held().is_some() => {
                self.uplink.note_passed_over()
            }
            _ => {}
        }
        Ok(())
    }

    /// Ends a session whose cuts were passed over, once its server has the repeated groups.
    pub(super) fn leave_if_repeated(&mut self, now: Moment) {
        if self.passes_over_cuts() && self.view.repeated().is_none_or(|last| self.uplink.has_delivered(last))
        {
            self.leave(
                now,
                "the edits that servers had lost are uploaded again, so this device can be shown a cut",
            );
        }
    }
}
