# ridge-1: a site whose three hosts were dead could not be moved, even after a force

**Who found it.** A model's test of the fixes of keepers, on real processes. Release 0.4.0 passes.

**How it showed.** All of a site's hosts died, in a cluster of two regions or in a region that had other servers, so no give-up was possible. `force-seam` succeeded, as the manual says. Then `replace` of each dead host never ended, and the site's tills sold nothing new.

**Cause.** [The fix of platter-3](platter-3-replacement-ends-far-receipts.md) keeps a scope on its silent hosts, because a new host could not take over the seam. It did so also when the seam had been forced, and had a leader elsewhere.

**Fix.** The scope stays only while its seam has no quorum.

**Test.** The case `ridge-1`.
