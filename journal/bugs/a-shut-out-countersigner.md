# A server that was shut out went on countersigning

A test that removes servers sometimes waited in vain for a new device's first sync: once in 190 runs on a quiet machine, and about once in 50 on a busy one. Every server said that it was serving, and a restart cured it.

**The cause.** A server has a peer countersign each device's connection, and asks the peer that was quickest last time. It keeps its link to a server that is shut out, so that this one can hear where the members are. If that was the quickest, it stayed so, being idle. A device that knew of the shut-out refused each of those signatures, at every host, until the removed server stopped.

**How it was found.** We first suspected a gap in the lanes, and a cut that would never come. The device's last error named only the dead host and the servers that it asked the way. A copy of its folder, run against the stuck cluster and asked for its status seven times a second, showed the real one.

**The fix.** The answers and pulses of a peer that is shut out are ignored.

**Its tests.** Without the fix the unit test fails, but the system test passed three runs of three. It only asked that a new device connects in the end, and one answer that takes over 25 ms has every peer asked again. It now also leaves the host no other peer, and requires that it has no countersignature to give. That fails three of three without the fix.

**The class.** A choice that is remembered for speed must be forgotten when the chosen one loses its standing. The simulator has no countersignatures, so only real processes could show this.
