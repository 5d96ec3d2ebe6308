# shown-4: a power cut took a view back by a few cuts

**How it showed.** A gate showed a refund, lost power, and came back offline with the ticket valid again. The guide allowed it, against the promise that a view never goes back.

**Cause.** A cut was shown as soon as it was written, and nothing synced it until the device's next group.

**Fix.** Cuts wait until a sync has made them durable. As a sync begins, those that have come are written as one record. When it ends they are applied, and an open applies the record again.
Answers, refusals and stages wait behind the cut that they follow. Heartbeats, receipts and topologies do not.

Applying a cut at once and hiding it would have needed a second copy of the rows, the shapes, the overlay and the holdings. Syncing under the lock would have stopped reads for every cut.

**Cost.** An online device syncs for every cut, or for several together, where it used to sync every 256 KiB. Each sync is of the journal and of its note. That costs battery and flash, and a cut's rows go into the journal twice.
News reaches a gate one sync later, and so does a grant, so a sale that claims its units takes two syncs. So does each page of a detached read. While the disk cannot sync, the view stands still. The device's files have one more record.

**Tests.** `crates/device/tests/scripted/arrivals.rs`. The simulator holds a device to all that it has shown, and catches the fail point `cut-shown-before-saved`.
The audit's `store` and `power` judges and the checker no longer excuse a view that goes back after a power cut or a full disk.

**Since then** a cut is applied at once and kept out of sight, which turned out to need no second copy: see [the device's design](../../crates/device/README.md#when-it-syncs).
