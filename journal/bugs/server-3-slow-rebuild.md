# server-3: a rebuild onto a slow disk never ends

**How it showed.** 160 MB onto a disk of 6 MB/s began again ten times in 100 s.

**Cause.** The store waited over 5 s for its own disk, took that for the source's silence, and threw the copy away.

**Fix.** The source's silence is counted in the store's own ticks, and a store that is held up has none.

**Cost.** None.

**Test.** The scene `a_copy_outlasts_a_stall_of_the_server_that_takes_it`, with the fail point `own-stall-blamed-on-source`.
