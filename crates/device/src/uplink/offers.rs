//! How much of the outbox a host may have been offered, other than for parking. If its region is lost, every site waits for that much.
//!
//! A new run must assume that the last one offered all that it left. So a device that parks stores how far it had come. That is
//! true only while it offers no more, so it uploads nothing later to a host until the record's removal is on the disk.

use seamline_core::RunId;

use crate::io::Io;
use crate::outbox::{HolderEpoch, Outbox};
use crate::storage::{self, Storage, Table, WriteBatch};
use crate::{Error, GroupNumber, SavePoint};

#[derive(Default)]
pub(crate) struct Offers {
    last: GroupNumber,
    record: Record,
}

#[derive(Default, Clone, Copy, PartialEq, Eq)]
enum Record {
    #[default]
    Absent,
    Stored,
    /// It is gone once this sync has ended.
    Removed(SavePoint),
}

impl Offers {
    /// Call it once the run is recorded. Each run signs the record anew, so one that knew nothing of it leaves it void.
    pub fn resume(
        io: &mut Io<impl Storage>,
        outbox: &Outbox,
        stored_epoch: Option<HolderEpoch>,
    ) -> Result<Self, Error> {
        let last_run = stored_epoch.filter(|it| !outbox.epoch().has_found_copy(*it)).map(|it| it.witness.run);
        let stored: Option<(RunId, u64)> = storage::load(io.storage(), &Table::Offered.key())?;
        let Some((_, last)) = stored.filter(|(run, _)| Some(*run) == last_run) else {
            return Ok(Self { last: outbox.committed(), record: Record::Absent });
        };
        let offers = Self { last: GroupNumber(last), record: Record::Stored };
        offers.store(io, outbox).map(|()| offers)
    }

    pub fn last(&self) -> GroupNumber {
        self.last
    }

    pub fn note(&mut self, offered: GroupNumber) {
        self.last = self.last.max(offered);
    }

    /// Call it while the device parks. Without the record, a pause is only longer.
    pub fn keep(&mut self, io: &mut Io<impl Storage>, outbox: &Outbox) {
        if self.record != Record::Stored && !io.is_read_only() && self.store(io, outbox).is_ok() {
            self.record = Record::Stored;
        }
    }

    /// Call it while a host takes uploads. Returns the last group that it may be offered yet, if there is such a limit.
    pub fn reopen(&mut self, io: &mut Io<impl Storage>) -> Option<GroupNumber> {
        if self.record == Record::Stored && !io.is_read_only() {
            let mut batch = WriteBatch::default();
            batch.delete(Table::Offered.key());
            if io.save(&batch).is_ok() {
                self.record = Record::Removed(io.last_save());
            }
        }
        if matches!(self.record, Record::Removed(point) if point <= io.last_synced()) {
            self.record = Record::Absent;
        }
        (self.record != Record::Absent).then_some(self.last)
    }

    fn store(&self, io: &mut Io<impl Storage>, outbox: &Outbox) -> Result<(), Error> {
        let mut batch = WriteBatch::default();
        batch.put(Table::Offered.key(), &(outbox.epoch().witness.run, self.last.0));
        io.take(batch)
    }
}
