# rollcall-3: a token of release 0.1.0 was on no roll

**Found by** a tester of the new recovery.

**How it showed.** A till enrolled after the backup, under 0.1.0. The recovery ended without it, and a refund showed without its sale.

**Cause.** The roll came from `DIR/ids`, which 0.1.0 did not keep.

**Fix.** Each line of `DIR/names` that neither `ids` nor the backup accounts for is `unlisted`. No id ties it to a caller, so only the flag ends that.

**Test.** The case `rollcall-3`.
