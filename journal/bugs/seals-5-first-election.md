# seals-5: a new cluster moved a site's lead, and its tills, after two seconds

**How it showed.** The case `tickets-4` miscounted a till's shortages in three checks, and in 2 of 32 runs on a loaded machine. A till follows the lead, and a new connection ends its shortages.

**Cause.** A new cluster's servers begin to serve 100 to 200 ms apart, and the first voter in the succession had a head start of only 100 ms. Another won the first election, and handed over once the first had passed its probation. No server was unhealthy.

**Fix.** In a founded seam's first election, the others give way for up to two seconds while the first voter is present.

**Test.** The scene `a_new_sites_first_host_wins_its_first_election_although_it_is_the_last_to_serve`.
