# third-8: two partial backups that both lack one server make every revoked till due (open)

**Found by** the test pass that tried to break [the fix of handover-1](handover-1-revoked-in-a-partial-backup.md), which caused this.

**How it showed.** The recovery needs its flag for a till that every server had known as revoked.

**Cause.** Neither backup can say whether that server had heard.

**Fix.** None built, and that fix stays: a needless flag is the lesser harm. Naming the latest whole backup too avoids it, if that has the revocation.

**Test.** The case `third-8`, which is expected to fail.
