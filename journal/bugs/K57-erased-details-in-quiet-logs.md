# K57: erased details stayed in a quiet cluster's files

**Found by.** [A check of the last fixes](../runs/a-check-of-the-last-fixes.md).

**How it showed.** Two minutes after an erasure, the name was still in the servers' files. It would have stayed until 72 MiB more were logged.

**Cause.** Only traffic ended a log file or raised the floor, and 64 MiB of log were kept regardless.

**Fix.** From format 35 a server stores the cut of the last erasure. Its log ends the file there, and prunes up to it whatever `log_bytes_min` says. Until that is done, the server writes one empty edit a second, so that the floor rises in the usual way. It stops while a member is away, or a backup holds the log. The cost is that a server which is below the floor after an erasure must copy its scopes.

The first attempt stopped those edits once the log was pruned. The name then stayed in the state's copy of its batch, which shares a file with later batches. So they go on until the floor has passed that whole file.

`erase --matching` now also has tills blank their declined sales, since no search can tell whom those were for.

**What is left.** A revoked or expired device is told of no erasure, and a device of 0.1.0 has no code to purge. Neither was changed. The log is still kept back to the last whole backup, which a partial one needs.

**Test.** `scripts/test-cases K57`. A revoked device [was dealt with later](K57-revoked-till-keeps-erased-buyer.md).
