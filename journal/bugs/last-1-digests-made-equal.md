# last-1: a forger can make hosts differ while their digests agree

This was left of [security-5](security-5-equal-digests.md).

**How it showed.** By doing the search. Two writes under one dot have rows with one XXH3 hash. Another 1,024 pairs of groups change no row, and are chosen so that both sums of fingerprints come out equal.
Two stores each merge one side first. Both notice the forgery, but they end with different rows and equal digests, so nothing makes them mend. The search takes five million hashes: a few seconds.

The test hands the groups to the stores. A real forger must also get each side past a different server before either has merged the other's, and that was not tried.

**Cause.** A sum of hashes that is 128 bits wide falls to Wagner's generalised birthday attack, once the attacker chooses many of its terms.

**Fix.** Every fingerprint is made with a secret key, so a device cannot work out the terms. The key is a hash of the authority's own. Servers that are added, and clusters that are restored, therefore get the same.
It is the last block of each `server-N.pem`. The root signs it there, since a server that ran with a damaged key would take honest repeats for forgeries.
The sum is still of the fingerprints as they are stored, so a copy or a backup adds up without the key. A restore needs it to merge the backup's last groups, and has the authority.

**What is left.** The key cannot change, since old fingerprints are kept. Whoever has had a server's identity file knows it for good, and with a tampered device can do the search as before.

Two sums that need no secret were weighed, and neither was built. A lattice sum is about 2 KiB, in the record that each step writes for each scope. A hash of it would not do in gossip while a scope is in doubt,
since hosts then add to each other's sums. A sum of points on a curve is 32 bytes, and would close this. Measured by itself, with Ristretto, it costs 9.5 µs for each fingerprint, at best.
That would be paid on the store's thread, for each group in each of its scopes, in every merge, replay, copy, scrub and sweep. It also changes the format and adds a dependency.

**Cost.** The format changes, and so does `server-N.pem`: an older one is refused. Each fingerprint hashes 16 more bytes.

**Tests.** `hosts_notice_that_they_differ_however_many_groups_a_forger_splits`, in the store's `state/tests/collisions.rs`. `identity::fingerprints_are_made_with_a_secret_of_the_clusters_own_which_a_restore_keeps`, on processes.
`an_identity_whose_fingerprint_key_is_damaged_is_refused`, in `link`. `hosts_notice_that_they_differ_although_the_forger_has_a_servers_identity` is expected to fail.

**Ending.** Both hosts notice such a forgery, so each now hashes what it kept of every forged dot into a chain, whose end is one more term of the sum. The search needs terms that each depend on one choice, and this one depends on all.
The chain is stored as fingerprints are, so copies, backups and scrubs need no new code. Honest groups cost nothing more. A forged dot leaves about 40 bytes for good. It is kept from format 34 on, and the test is an ordinary one.

Copying the scope after every forgery, whatever the digests say, was weighed. Any tampered till could then have had every server copy the root.
