# restore-1: the stream skipped archived changes in silence

**Found by** the test pass on restores.

**How it showed.** A follower resumed after an archive, and its copy added up to 9,000 of 18,000.

**Cause.** The feed deleted an archived row with the number of its last change.

**Fix.** It keeps the latest such number for each marker, and a follower that is further back gets that day in `missed`. So does every follower if the feed had not heard of the archive before its first lot, since the gateway may then have missed some itself.
Keeping the rows instead would have kept every archived day, and its customers, in the gateway's file.

**Tests.** The two cases `restore-1`.
