# A backup failed just after a server had died

**Found by** the case `operator-10`, on a loaded machine.

**How it showed.** `backup` said that server 3 had failed it, although the other two had all the data.

**Cause.** Its plan went by an overview that still had that server as present. Only a partial backup planned again.

**Fix.** Every backup does, for as long as it waits for silent servers.

**Tests.** None shows it every time. The case `operator-10` showed it once.
