# security-5: a till made hosts differ for good (partly fixed)

**How it showed.** A till gave one dot to two groups whose rows had the same XXH3 hash. The alarm named it, but the hosts' digests agreed, so they never mended.

**Cause.** A digest summed a quick hash with a public secret, in which a collision needs no search.

**Fix.** A digest has a third sum, 128 bits wide, of the groups' [fingerprints](security-4-forgotten-forgery.md). Hosts that merged different groups differ in it, whatever their rows sum to. One pair of groups that collide takes about 2^64 tries.

The digest was not keyed at first, and [now is](last-1-digests-made-equal.md). This was the reasoning then. Servers share no secret that also outlasts a restore, and a backup must add up without one. A forger who splits thousands of chosen pairs between hosts just as it likes can search for a sum of zero more cheaply: [last-1](last-1-digests-made-equal.md) does. It is named all the same.

Would a key buy more? Since [lostcut-1](lostcut-1-unchecked-versions.md), hosts that have merged the same groups have the same rows, whatever a device names. So the only difference that a device can cause is in *which* groups were merged, and that is in
the sum of SHA-256, not only in the quick sums. The alarm and the naming come from the fingerprints as each namesake is skipped, and not from any digest. So such a search could keep hosts from mending, but never from saying so.

**Cost.** The format changes: each digest in gossip is about 20 bytes longer.

**Tests.** `hosts_that_merged_different_groups_have_different_digests_even_if_their_rows_sum_alike`, in the store.
