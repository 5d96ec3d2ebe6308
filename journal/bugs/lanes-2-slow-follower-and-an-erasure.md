# lanes-2: a slow follower and an erasure hold other streams up (open)

**Found by** the test pass over the fixes of servers and readers.

**How it showed.** With one follower 100,000 sales behind, another waited up to 3.4 s.

**Cause.** A purge waits for that follower's snapshot, and new snapshots wait for the purge.

**What is left.** There was no time to try a fix.

**Test.** The case `lanes-2`, which is expected to fail.
