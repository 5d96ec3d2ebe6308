# taken-port: a device did not open if another program had its `nearby` port

**Found by** a review of the known issues, which listed it with no test.

**How it showed.** The device exited, and so neither sold nor scanned.

**Cause.** A failure to bind failed the open. The fix of outside-10 kept that, for fear of a gate that is deaf unnoticed.

**Fix.** It takes any other port, as it does by default. Servers and mDNS tell its neighbours of that one, and it calls them too.

**Cost.** A firewall that opens only the fixed port lets no neighbour call it. `ready` and the log show the change.

**Tests.** The case `taken-port`. TypeScript's test of neighbours expected the error, and now expects another port.
