# retake-2: a recovery's flag repeated an `accept` that had been undone

**Found by** the test pass that tried to break [the fix of rollcall-14](rollcall-14-accepted-after-the-backup.md), which caused this.

**How it showed.** After `accept`, `restore --go-back` and a plain restore of the same backup, the flag merged the revoked till's sale unasked.

**Cause.** The directory had no record of going back. By reading, it also noted an `accept` that was refused or called off.

**Fix.** `restore --go-back` notes itself, and no earlier `accept` is repeated. An `accept` is noted only once it has succeeded. In both cases the list still advises one.

**Test.** The case `retake-2`. No test calls an `accept` off.
