# browser-2: a full disk panicked a page's worker

**Found by** a model's test of browsers.

**How it showed.** After a failed sync every call failed, even once there was room.

**Cause.** `recv_timeout` reads the standard library's clock, which a browser lacks.

**Fix.** The platform has that wait, and `scripts/check-platform` refuses the other.

**Test.** The case `browser-2`.
