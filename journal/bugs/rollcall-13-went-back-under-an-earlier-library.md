# rollcall-13: a till that went back under format 34 is whole for a later backup (open)

**Found by** reading the fix of [rollcall-2](rollcall-2-going-back-and-a-later-backup.md).

**How it showed.** The app is updated between a `--go-back` and a plain restore of a backup from before that. A refund then shows without its sale.

**Cause.** That library noted starting over, but not going back. Its note also hides that a till was put back under 0.1.0 before.

**Fix.** None built. Naming every device that started over under format 34 would do, but then updating an app during a recovery would never spare the flag.

**Test.** The case `rollcall-13`, which is expected to fail.
