# rollcall-2, rollcall-10: the roll guessed what a till had given up

**Found by** the test pass over the recovery.

**How it showed.** After `--go-back` and then a plain restore of a later backup, the recovery ended as whole and a refund showed without its sale. And going back into an open recovery accused a till that had never made an edit.

**Cause.** A till kept no record of the groups that it gave up. Its host took the order to go back for a loss, and only in that same incarnation.

**Fix.** The till notes the last group that it gives up, and reports that. A recovery about that incarnation which lacks the group names the till as `gap`.

**Cost.** A report has the last 16 times.

**Test.** The cases `rollcall-2` and `rollcall-10`.
