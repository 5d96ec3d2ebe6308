# unread-1: a seam log grew without bound while some of its batches waited for an absent member

**How it showed.** By reading, and then in the simulator. It takes three faults: a crash, a batch that is then bad in a server's lane log and seam log and that no peer in reach has, and a member that stays away.
The seam log then kept all that its server merged afterwards, until that member was back or removed. No alarm counts the seam log.

**Cause.** Since [escrow-4](escrow-4-seam-waits-for-a-force.md), a file stays until a checkpoint has its batches, or no member has their causes. The batches after the bad one can be in no checkpoint, and the absent member may have their cause.
So their file stayed, and files are only removed oldest first.

**Fix.** Each rewrite but a start's first carries along the steps that the start found, and that the lane log does not hold. Once that rewrite is durable, they no longer keep their old files.
To drop them instead would lose them at the next restart, and the seam would then need a force although the member brought their cause.

**Cost.** A start keeps the steps that it found in memory until the lane log says that it holds them, which is usually a tick. Those that wait are written again with each rewrite. They are a checkpoint's worth at most
(since [reread-1](reread-1-waiting-steps-multiply.md)), and rewrites come less often as they grow. No encoding changes.

**Test.** `seam_logs_are_pruned_while_some_of_their_batches_wait_for_an_absent_member`, which guards the fail points `unheld-steps-pin-the-seam-log` and `unheld-steps-go-with-their-files`.
