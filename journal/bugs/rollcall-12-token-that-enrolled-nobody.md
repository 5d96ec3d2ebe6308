# rollcall-12: a recovery waits for a token that enrolled nobody (open)

**Found by** the review of known issues.

**How it showed.** A spare token, or one that only gave a device new addresses, is `absent` until the flag.

**Cause.** Such a token can still enrol. Suppose that it did after the backup, and that its till had receipts while every other device was offline. The backup, the directory and the returning devices are then just what they are if it was never used.

**Fix.** None built. Excusing it would end that other recovery as whole, with received sales missing and unnamed. Using up a token that gives addresses would break the documented use of one. Tokens that had expired before the backup could be excused, but neither `ids` nor a backup has a date, and an enrolment that `--go-back` undid would pass for none. Revoking the token before the backup avoids the wait.

**Test.** The case `rollcall-12`, which is expected to fail.
