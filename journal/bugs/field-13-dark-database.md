# field-13: after a power cut of PostgreSQL, the warehouse hung for two hours

**Found by.** A model's test of the warehouse, uploads and renewals beside other programs.

**How it showed.** The database's machine lost power during a step. The warehouse logged nothing, and the tables stood still.

**Cause.** Only the server's end of the connection had keepalives.

**Fix.** The client's end probes after 10 s, and gives up after 60 s with no answer. Connecting has a limit too.

**Test.** `field-13`.
