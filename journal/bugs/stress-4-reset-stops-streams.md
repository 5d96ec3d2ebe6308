# stress-4: one client's reset stopped every other stream

**Found by** the test pass on bad input.

**How it showed.** With 40,000 sales, twelve newcomers held a follower up for over 20 s.

**Cause.** Each event was read and rendered under the feed's lock, which the recorder needs too.

**Fix.** Each stream reads a snapshot on a connection of its own. First events that are far behind still take turns, so memory is as before. An open snapshot would keep erased details in the log, so a purge waits for a moment with none, and lets no new one begin.

**Cost.** The gateway keeps 32 more connections to its own file.

**Tests.** The case `stress-4`.
