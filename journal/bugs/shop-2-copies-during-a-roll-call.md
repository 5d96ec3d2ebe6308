# shop-2: a "whole" backup had a parked refund without its sale

**Found by** a model's check of a web shop's record.

**How it showed.** A backup and an export that were taken during a roll call lacked sales that a living till then brought back.

**Cause.** That of [far-9](far-9-whole-backup-during-a-roll-call.md).

**Fix.** The same.

**Test.** The case `shop-2`.
