# rollcall-13: a till that went back under format 34 was whole for a later backup

**Found by** reading the fix of [rollcall-2](rollcall-2-going-back-and-a-later-backup.md).

**How it showed.** The app is updated between a `--go-back` and a plain restore of a backup from before that. A refund then showed without its sale.

**Cause.** That library noted starting over, but not going back. Its note also hides that a till was put back under 0.1.0 before.

**Fix.** At its first run this library notes the incarnations that the earlier one last started over from and in. A recovery lists the device as `unrecorded` if either lies between the backup's and its own. So updating an app during the first recovery from a backup still spares the flag.

**What is left.** The note still hides a till that was put back under 0.1.0.

**Cost.** A needless flag if that restore in between was a plain one.

**Test.** The case `rollcall-13`.
