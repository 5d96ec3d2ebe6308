# device-11: naming a version that had not arrived made hosts differ

**How it showed.** A tampered till wrote a key through one server and removed that version through another, at once. Digests differed, every watcher was sent all its rows again, and nobody was named.

**Cause.** A removal commutes only with what came before it, and nothing checked that. Notes in every cluster would have made it commute, and opened [together-1](together-1-planted-notes.md) everywhere.

**Fix.** At first, the server that took a group listed the versions that had not arrived, and no host let the edit replace those. It could not do that for a scope which it did not host.
Now every edit leaves notes, and [a salt in each version's name](lostcut-1-unchecked-versions.md) keeps a thief from leaving one against another's future write.

**Cost.** That of lostcut-1.

**Tests.** `a_removal_that_races_with_its_version_makes_no_host_differ`, on real processes, and `a_removal_that_is_early_at_one_server_and_not_at_another_counts_everywhere` in the store.
`copies_of_groups_merge_alike_in_any_order_that_lanes_allow` tries thousands of histories.
