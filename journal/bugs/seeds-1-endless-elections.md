# seeds-1: with slow links in a region, seams replaced their leaders for ever

**How it showed.** With a round trip of 300 to 450 ms between neighbours and no fault, a seam had a new leader every few seconds. Five seeds failed, mostly with "none now" for free stock. About one Chase seed in a hundred passed while doing the same.

**Cause.** A neighbour was late once its echo was half a timeout old, whatever the link's usual round trip. In that band each was late by turns, and each new leader was deserted like the last.

**Fix.** The round trip of a server's best near link counts as lag, so timeouts stretch when all its neighbours' links are slow. And the simulator no longer takes a cluster to be at rest until it has seen no election for a good while.

**Cost.** A slower failover in a region whose best round trip is over about 100 to 200 ms.

**Test.** The scene `seams_keep_their_leaders_when_all_neighbours_are_equally_slow`, with the fail point `slow-links-stretch-nothing`.
