# sheets-15: a second outage stayed acknowledged after all servers had restarted

**Found by** the test pass over the fixes of imports, the stream and the console.

**How it showed.** An outage was acknowledged and ended. Then all servers were killed, and that one stayed down. No alarm was raised.

**Cause.** An outage was dated by when peers had last heard the server. Restarted peers never had, so it had no date.

**Fix.** Such an outage counts from when the first of them began to listen.

**Cost.** If all peers restart during one outage, it must be acknowledged again.

**Tests.** The case `sheets-15`. A new case of `design-14` shows that a disk which fills twice is raised twice. That held before this fix, since such a server is silent.
