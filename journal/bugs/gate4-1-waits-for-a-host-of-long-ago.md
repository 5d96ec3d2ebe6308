# gate4-1: a gateway waited for a host that had left long before

**How it showed.** By attacking [keys-2](keys-2-answer-on-no-server-in-reach.md). A gateway's home was moved while it ran, with every server well. Later its site lost the uplink, and the gateway was killed.
It did not start again until the uplink was back, although all its hosts answered and its disk was whole.

**Cause.** It noted its hosts only when it started, and the next start waits for those. So a former host was waited for, however long ago it had left.

**Fix.** Before it works on a new key, it notes the hosts again if they have changed. A snapshot from before that still names the former host. One from after it has every answer that the former host took.

**Cost.** Each new key reads a memo, and the first after a move makes one more group. A gateway that has had no new key since the move still waits for the former host, if some other server is silent too.

**Test.** `gateway_keys::a_gateway_that_has_sold_since_a_move_starts_again_without_its_former_host`.
