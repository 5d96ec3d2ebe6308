# A census blamed a home's hosts for a far host that had died

**Found by.** The simulator: seed 7712184 at release 0.5.0.

**How it showed.** In a cluster at rest, every unit was sold, and a customer heard `none_now`. Every census failed for good, saying that the home's hosts had "yet to merge" parked edits, and to try again.

**Cause.** A far host opened a parking notice, died, and was removed but not shut out. Only its own far host closes a notice, and the shortfall looked only at the home's present one.

**Fix.** The shortfall names the server whose notice is open, as silent or as removed, and so tells the operator to shut it out. A backup that allows an outage still allows this.

**What stays.** Until that shut-out, nothing is `sold_out`. A removed server may run on and park more, with a member that has not heard of its removal, so no host may take its notice for closed. The manual already counts such a server as silent. The simulator's operator shut servers out only when two were removed, and now does so for this one too. Its rule is unchanged.

**Test.** `a_census_names_the_far_host_that_died_while_it_parked`.
