# disks-8: a flipped bit made the stream skip a sale

**Found by** the test pass on disks.

**How it showed.** A follower resumed with no reset, and without the sale that it lacked.

**Cause.** The bit was in the index of numbers in `changes.db`, which nothing checked.

**Fix.** The gateway runs SQLite's own check as it starts, and replaces a damaged file, so followers get a reset. That reads the whole file once more at each start.

**Tests.** The case `disks-8`.
