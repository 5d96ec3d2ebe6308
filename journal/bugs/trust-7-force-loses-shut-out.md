# trust-7: a forced root took a server that had been shut out for a peer again

**How it showed.** The two voters that had agreed a shut-out died before any other server heard. `force-seam` said that it had repeated "the shut-out of servers' keys", and that server was still taken for a peer.

**Cause.** The command put back only the distrust of its certificates.

**Fix.** It repeats the whole order. [again-3](again-3-force-keeps-a-peer.md) has the cases that this left out.

**Cost.** None.

**Test.** `removed_servers::a_forced_root_that_has_lost_a_shut_out_gets_it_again`.
