# turns-3: a force that had lost a drain too left a shut-out server a member

**How it showed.** By attacking [again-3](again-3-force-keeps-a-peer.md). `force-seam` failed with "drain it first", and the server was still taken for a peer.

**Cause.** The command repeated the removal and the shut-out, but not the drain that must come before them.

**Fix.** It repeats the drain, and waits for it. Shut-outs that need none come first.

**Cost.** The command lasts until that server's scopes have moved, and the server is a peer until then. If there is no room for them it fails, and says so. `seamline cluster replace` finishes the work.

**Test.** `removed_servers::a_forced_root_that_has_lost_even_the_drain_gets_all_three_again`.
