# retake-3: an `accept` was never repeated if its site was down at the flag

**Found by** the test pass that tried to break [the fix of rollcall-14](rollcall-14-accepted-after-the-backup.md).

**How it showed.** A refund showed without its sale, which the backup had in quarantine.

**Cause.** The command passed over the homes that no host served, and ended the recovery.

**Fix.** The directory notes the home of each `accept`, and the flag fails while one that it must repeat has no host.

**Cost.** That recovery cannot end until one host of that site runs.

**Test.** The case `retake-3`.
