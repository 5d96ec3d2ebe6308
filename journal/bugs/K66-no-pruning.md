# K66: no log is pruned while two hosts are away, and a full server cannot prune (open)

**Found by** [limits-7](limits-7-overlong-log.md), which has the cause and the one attempt that was built. These were only reasoned about.

| option | why it was not built |
| --- | --- |
| Let the floor pass with one host of a scope above it | Received edits would then be on one disk. |
| Keep only the batches that touch the absent hosts' scopes | It is the real fix, and a second kind of log: chains, pulls and the states' copies all need whole lanes. There was no time. |
| Keep a reserve file, and delete it when the disk is full | While the floor is stuck, the server fills that room too. It would have to wait until the floor has risen, which cannot happen if most servers are full. |
| Turn devices away before the disk is full, and go on replicating | Peers' batches still fill it, and so does the returning site's backlog. |

**Test.** `logs_keep_to_their_limit_although_a_site_has_no_uplink` is expected to fail. The full server has none of its own.
