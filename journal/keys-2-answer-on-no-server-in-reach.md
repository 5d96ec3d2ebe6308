# keys-2: a gateway misses a key that no server in reach has (open)

This is left of [keys-1](keys-1-gateway-rolled-back-in-place.md) and [limits-3](limits-3-gateway-sells-again.md).

**How it shows.** The gateway's disk is lost or rolled back. One of the two servers with an answer is silent. The other is silent too and has been replaced as a host, as happens by itself after ten minutes, or has come back with an old or empty disk.
The gateway starts, and a retry sells again. Once the silent server is back, the books have both sales, and there is no alarm.

**Cause.** The gateway hears from enough of today's hosts or members, and takes each for having all that it ever had.

**Why it is open.** It could wait for every server, or for each silent one that some other has not heard from since it started, as a seam does. But a server cannot tell its disk from an old copy.
So after a power cut at a site with no uplink, or with one dead server, no gateway would start, though nothing was lost. We judged that worse.
For the replaced host, the placement would have to remember a scope's former hosts until they are heard from or shut out. That was not tried.

**Tests.** In `gateway_keys::`, `a_rolled_back_gateway_keeps_a_key_although_the_servers_with_its_answer_are_replaced_while_silent` and
`a_rolled_back_gateway_keeps_a_key_although_one_server_with_its_answer_is_silent_and_the_other_forgot` are expected to fail.
