# trust-7: a forced root took a server that had been shut out for a peer again

**How it showed.** The two voters that had agreed a shut-out died before any other server heard. `force-seam` said that it had repeated "the shut-out of servers' keys", and that server was still taken for a peer.

**Cause.** The command put back only the distrust of its certificates.

**Fix.** It repeats the whole order. If the force has lost the server's removal too, that is refused, and the command fails and names the server.

**Cost.** None.

**Test.** `removed_servers::a_forced_root_that_has_lost_a_shut_out_gets_it_again`.
