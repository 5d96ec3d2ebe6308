# far-2: an uplink that returns for a moment stops a site

**Who found it.** A model's test of regions, on real processes.

**How it showed.** A site sold with no uplink until the logs were pruned past it. The link returned for some seconds, and failed again. None of its three hosts served after that.

**Cause.** Each host skipped to the floor at its first pull, and set its scopes aside before any had a copy.

**Fix.** The hosts [skip in turn](../decisions/keepers.md#skipping-in-turn). One copies over the uplink while two sell, and those follow one by one from it.

**Cost.** The site has two hosts until the last has copied, and the copies are made one after another. If one host is dead, a single one serves meanwhile.

**Test.** The case `far-2`, and the scenes in `returning_sites.rs`, with the fail points `site-skips-all-at-once` and `site-waits-for-the-host-ahead`.
