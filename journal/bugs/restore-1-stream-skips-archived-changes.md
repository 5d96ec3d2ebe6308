# restore-1: the stream skipped archived changes in silence

**Found by** the test pass on restores.

**How it showed.** A follower resumed after an archive, and its copy added up to 9,000 of 18,000.

**Cause.** The feed deleted an archived row with the number of its last change.

**Fix.** It keeps the latest such number for each marker, and a follower that is further back gets that day in `missed`. So does every follower if the ledger's totals gain more payments than the feed had, since the gateway was then away itself.
Keeping the rows instead would have kept every archived day, and its customers, in the gateway's file.

**What is left.** If the gateway is away from before a scan or a note until its day is archived, and misses no payment, nothing tells it of that.

**Tests.** The two cases `restore-1`.
