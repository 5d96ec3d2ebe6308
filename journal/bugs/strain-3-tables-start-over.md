# SQL tables were built again for ever

**Found by.** A model's test at size.

**How it showed.** With 600,000 rows and 8,000 changes a second, no query was answered for 180 s after a new declaration.

**Cause.** As in [strain-2](strain-2-a-stream-starts-over.md): 50,000 keys changed during each build.

**Fix.** The same slack. The suggested fix, to take the stale keys at each step of the scan, would have missed those that come while the indexes are made, which is one long step. All tables share the slack, since one waits while another is built, and two could otherwise restart each other.

**Test.** `no_table_starts_over_for_the_changes_that_come_while_one_is_built`. The case `strain-3` shows it on real processes.
