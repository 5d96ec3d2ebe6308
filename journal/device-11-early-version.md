# device-11: naming a version that had not arrived made hosts differ

**How it showed.** A tampered till wrote a key through one server and removed that version through another, at once. Digests differed, every watcher was sent all its rows again, and nobody was named.

**Cause.** A removal commutes only with what came before it, and nothing checked that. Notes in every cluster would have made it commute, and opened [together-1](together-1-planted-notes.md) everywhere.

**Fix.** A host cannot tell that a removal is early, since the version may have reached that host first. The server that takes the group can. It adds *remarks* to the group, which list the versions that had not arrived, and no host lets the edit replace those.
It refuses nothing, since honest devices name such versions after history is lost. Another upload of the group may find that they have arrived, and then its removals count everywhere. Each list is a mark, so equal marks still mean equal rows.

**Cost.** The format changes. A group that replaces another run's version costs a lookup for each at its server, about 25 bytes in the lane, and a mark for good. Scopes that the server does not host are [still open](lostcut-1-unchecked-versions.md).

**Tests.** `a_removal_that_races_with_its_version_makes_no_host_differ`, on real processes, and `a_removal_that_is_early_at_one_server_and_not_at_another_counts_everywhere` in the store.
`copies_with_different_remarks_merge_alike_in_any_order_that_lanes_allow` tries thousands of histories. The fail point `own-upload-taken-for-early` shows that seeds notice a false remark.
