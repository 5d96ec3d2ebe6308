# lostcut-3: a device that enrolled under a lost topology started over at every open

**How it showed.** The device gave the topology up, as its server told it to. At its next open it named that topology again. So it waited fifteen timeouts, and stranded its rights once more.

**Cause.** An open took the later of the stored topology and the one that came with the enrolment.

**Fix.** Once a device has started over, the stored one stands.

**Cost.** None.

**Test.** `restore::a_device_that_enrolled_under_a_lost_topology_gives_it_up_for_good`, a scripted test of the device.
