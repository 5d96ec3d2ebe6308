# last-1: a forger can make hosts differ while their digests agree (open)

This was left of [security-5](security-5-equal-digests.md).

**How it showed.** By doing the search. Two writes under one dot have rows with one XXH3 hash. Another 1,024 pairs of groups change no row, and are chosen so that both sums of fingerprints come out equal.
Two stores each merge one side first. Both notice the forgery, but they end with different rows and equal digests, so nothing makes them mend. The search takes five million hashes: a few seconds.

The test hands the groups to the stores. A real forger must also get each side past a different server before either has merged the other's, and that was not tried.

**Cause.** A sum of hashes that is 128 bits wide falls to Wagner's generalised birthday attack, once the attacker chooses many of its terms.

**What could fix it.** Neither way was built. A sum that withstands the attack is thousands of bits wide, in every scope's digest in all gossip, and changes the format.
A keyed sum needs a secret that servers share, devices lack, and restores keep, and there is none.

**Test.** `hosts_notice_that_they_differ_however_many_groups_a_forger_splits`, in the store's `state/tests/collisions.rs`, is expected to fail.
