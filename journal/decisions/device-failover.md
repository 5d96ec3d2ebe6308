# When a device leaves its server

**Problem.** A paused server must be left in about a second. A slow, lossy link is often silent for longer than that, and must not be left for ever.

**Options**, only reasoned about. A timeout from measured round trips says nothing about loss, which is what makes a link silent, and needs pings.
A standby connection doubles every server's sessions. **Choice:** start at 1 s, and let repeated timeouts double it, up to 32 s. The first timeout is free, since it is probably
the server's fault, and each quiet half minute undoes one. The progress of a large frame counts as a sign of life, and a device whose own timer fired late waits one more heartbeat.
Attempts to connect are hedged after 300 ms, so a host that swallows packets costs that much and no more.

**Measured** once each, on three real servers, from the signal until a new group's receipt: 981 ms and 755 ms with the device's server paused, 25 ms with it killed.

**Which host next.** It was the one with the fewest failures. The simulator then paused four of six hosts, just after a live one had refused a few times. In 4 runs of 200, a device waited for the paused ones
in turn, twice as long each time, and had no server after 90 s. So a timeout now outweighs any number of refusals.

**Offline** means that every host has failed since the last welcome, or that 2 s have gone by. Until then a customer waits for the failover instead of being refused.

**Not done.** A device stays where it failed over to, so a server that comes back gets its share again only as devices restart or move. And a device whose patience has grown is slow to leave a server that really has paused.
