# debts-1: moving a late sale put its unit's number on sale again

**Found by** the simulator.

**How it showed.** After lost history or a restore, two confirmed sales named one counted unit, with no refund between them.

**Cause.** A late sale whose unit was out already was moved to a free one. The count was then right, but the other holder could hand the first unit back, and it sold.

**Fix.** Only the sale of a released unit is moved. Any other stays on both loans and raises the alarm, as in format 34. That left the item's count [one too high](debts-2-shared-number-oversells.md).

**Test.** Four scripts in `lost_disks.rs`, and seed 112, unchanged.
