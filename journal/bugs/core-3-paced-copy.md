# core-3: with a low `copy_bytes_per_s`, a server was never rebuilt

**Found by** the test pass over the replication core.

**How it showed.** Below eight pages a minute, the copy was thrown away after 16 pages, again and again.

**Cause.** The taker said nothing until it had paid for a window of pages, and the source dropped its snapshot after a minute's silence. `Ask::Keep` was sent only while bulk was arriving.

**Fix.** It is also sent whenever a copy has asked for nothing for five seconds.

**Cost.** None. Backups go by the same setting, and were not tried.

**Tests.** The case `core-3`, and the scene `a_slowly_paced_copy_ends_although_its_source_is_away_for_a_while`.
