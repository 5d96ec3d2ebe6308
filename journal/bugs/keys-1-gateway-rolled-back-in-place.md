# keys-1: a gateway that was rolled back in place charged twice under one key

**How it showed.** A sale got a 200 while only two servers ran. They and the gateway were stopped, the gateway's files were overwritten with an earlier copy, and the other servers were started. The retry got a 200 for another sale.
The ledger had two payments, and there was no alarm. No server had lost a disk.

**Cause.** Since [limits-3](limits-3-gateway-sells-again.md), a gateway consults its hosts unless a memo says that its disk has done so. The old disk has that memo too, and by default the witness, so nothing showed the restore.

**Fix.** Every start consults. A 200 is on a host and on one more server, so the gateway serves once every host has answered, or every server but one. `Consult` may now name any member, which answers a read of the root.
As before, a server answers only from a cut with a group that this start has made, and so with all that it had logged. A disk that is known to be new or restored still waits for every host.

We did not skip this when `--witness` is given, since a snapshot of the whole machine takes that back too. Nor does every start wait for every host, since one dead server would then keep a gateway down.

**Cost.** A restart makes one more group, and a round trip to each host. It waits while a host and any other server are both silent, where it used to need one host. No encoding changed.

**What is left.** [keys-2](keys-2-answer-on-no-server-in-reach.md).

**Tests.** In `gateway_keys::`, `a_gateway_that_is_rolled_back_with_its_witness_waits_for_one_of_the_servers_with_its_answer`, and `a_gateway_starts_again_while_any_one_server_is_dead_or_its_site_has_no_uplink` for the cost.
The test of limits-3 restarted its gateway while a host and another server were cut off, which is just what is unsafe. It now makes that cut after the restart.
