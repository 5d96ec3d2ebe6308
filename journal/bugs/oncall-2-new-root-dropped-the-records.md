# oncall-2 and oncall-6: a new root key undid erasures and revocations, and widened roles

**Found by.** A model's test of the operator's tools.

**How it showed.** After the documented restore under a fresh key, an erased buyer was exported, a revoked till's tickets admitted, and a supervisor who could only read refunded.

**Cause.** `--cluster` named both the key and the records, so the old directory's were dropped. And the roles that `init` ships passed for the operator's edits.

**Fix.** The restore refuses until `--old-cluster` names the old directory, or a flag gives its records up. It reads every list from there, and keeps each role that the old cluster had.

**Test.** `scripts/test-cases oncall-2 oncall-6`.
