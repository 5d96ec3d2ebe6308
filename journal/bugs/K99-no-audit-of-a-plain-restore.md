# No audit ran a restore with default flags

**Found by** the test pass on the record of clients' requests, which saw a plain `restore` break promises while every audit passed.

**How it showed.** A refund showed before its sale, a seat had two tickets, and views went back, with CI green.

**Cause.** The audit's rig always gave `--go-back`, and only `tickets` restored at all, once, with every till present and trade over.

**Fix.** The scenario [`restore`](../../testing/audit/README.md#restores) restores with no flag while tills trade. It is a scenario of its own because `tickets` excuses all that came after its backup, and this one must excuse nothing that the operator's flag did not name.

**Test.** `scripts/audit short` runs it. The build from before the recovery has no `cluster recovery`, so its run stops after the first restore. Judging that record gives 224 views of 630 that went back, 145 deeds shown before a cause, and 11 views with two tickets for a seat.
On the first build with the recovery it failed one rule, by [a false count of double spends](roll-2-resale-counted-as-a-double-spend.md). Each of its rules has a forgery.
