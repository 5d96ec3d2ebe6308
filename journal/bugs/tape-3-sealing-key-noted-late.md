# tape-3: an honest till was quarantined, since its server had served nobody before the backup

**Found by** the check of clients' records, at seed 940003.

**How it showed.** After a restore that server was shut out, its seals proved nothing, and the recovery waited for an `accept`.

**Cause.** A server recorded its sealing key at its first session, so the backup lacked it.

**Fix.** From format 35 it does so as soon as it has the root.

**Cost.** One row at each start of a server that serves no device.

**Test.** The case `tape-3`.
