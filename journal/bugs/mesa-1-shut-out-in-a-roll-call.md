# mesa-1: the `shut-out` that a give-up advised showed a refund without its sale

**Found by** a model's test of late and parked groups.

**How it showed.** The operator shut the lost servers out while a till was waited for. The till called, the roll call ended, and its last sale was in quarantine. Every site was shown another desk's refund of it.

**Cause.** Only the lost server's seal proved that sale's right, and a shut-out server's seal proves nothing.

**Fix.** `shut-out` of a lost server is refused until the roll call is over, and the advice says so. Those servers are no peers meanwhile. An operator who cannot wait gives the flag first.

**Not done.** The pause does not wait for a group that goes into quarantine. It could never end, since nothing is accepted during a roll call.

**Test.** The case `mesa-1`.
