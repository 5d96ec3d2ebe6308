# restore-11: a `sync` could time out after `--go-back`

**Found by** the bugs' cases, whose rig has to repeat `sync` after a restore.

**Attempt.** The case passed in each of a few runs on a busy machine. Reading the waits of `sync_through` showed no lost wake-up, so the cause is not known and nothing was changed.

**End.** The cause was never found. The case went with [the flag](../decisions/no-going-back.md).

There was no time for K36, K72, K73, `doors-11` or `locks-7`, which are also about backups and erasures.
