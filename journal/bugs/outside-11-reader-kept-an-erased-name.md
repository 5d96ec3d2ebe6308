# outside-11: a reader of `changes.db` kept an erased name

**Found by.** The test pass on outside programs.

**How it showed.** With a read transaction open during an erasure, the name stayed in SQLite's log, and the next sale took 4.6 s.

**Cause.** A blocked checkpoint waits out the busy timeout, and then says so in its row. That row was dropped.

**Fix.** The gateway remembers that a purge is due, and tries once a second without waiting, until the row says that it is done.

**Test.** `scripts/test-cases outside-11`.
