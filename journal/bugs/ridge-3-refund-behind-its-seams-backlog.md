# ridge-3: a refunded unit was sold out while its seam was behind a backlog

**Who found it.** A model's test of the census, on real processes. Release 0.4.0 fails too.

**How it showed.** A site had no uplink while another site refunded a unit of its slice. The uplink returned thin. For as long as the backlog lasted, the other site's customers heard `sold_out`, and a pending sale was declined for good. That breaks promise 46.

**Cause.** The census asked only whether the router's own cut had every receipt. It did, but a router that does not host a scope cannot read a refund there. It relies on that seam's voters to tell it, and none of them had the refund.

**Fix.** A round of the standing census counts for the routers only once a voter of every seam has the scope, and says in its gossip that it holds all that the round found. Nothing new is sent.

**Cost.** Nothing is sold out anywhere while all the hosts of one scope are seconds behind. In trade, a decline as sold out waits for one more gossip.

**Left.** Gossip tells what a voter holds, and not what it has merged. By reading, a refund is still missed while all three voters hold it and are seconds behind in merging.

**Test.** The case `ridge-3`, and the scene `nothing_is_sold_out_while_another_seam_is_behind_a_backlog`, with the fail point `census-ignores-lagging-seams`.
