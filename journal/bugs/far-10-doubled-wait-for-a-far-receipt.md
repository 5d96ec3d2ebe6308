# far-10: each silence of a region doubled the wait for a far receipt

**Found by** a model's test of regions.

**How it showed.** A region fell silent six times in two minutes. The first receipts took 3, 3, 4, 6, 10 and 18 s.

**Cause.** The far host is called once the session has timed out, and that timeout doubles on the guess that the link is slow.

**Fix.** A far host that takes the device shows that the hosts were down, so their timeouts are forgotten. Its own are not, or a thin link to it would be left for ever. Gaps in the till's own coverage just before an outage still lengthen the first wait.

**Tests.** The case `far-10`, and `only_the_far_hosts_own_silences_make_a_parked_device_wait_longer`.

**Still open.** The waits no longer grow. But on a busy machine one run of the case had 3, 3, 3, 13, 3 and 3 s, and that 13 is untraced. The case keeps its limit, and is marked as an open bug that may pass.
