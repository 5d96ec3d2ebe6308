# stress-5: streams that nobody read kept their places

**Found by** the test pass on bad input.

**How it showed.** After 32 such streams, every follower got 429 for good.

**Cause.** HTTP connections had no time limit on writing.

**Fix.** On both HTTP ports, a connection whose write makes no progress for two minutes is closed. On Linux a socket queues little that is unsent, so a slow reader does show progress.

**Cost.** A follower that pauses for longer, while an event waits, must resume with its token.

**Tests.** The case `stress-5`.
