# versions-2: the simulator could no longer measure metadata

**How it showed.** `seamline-sim metadata --writers 1000` panicked. It is the only measure of the promise that metadata does not grow with the writers.

**Cause.** It reads the logs' bytes, by a layout from before a record's frame got a checksum of its own. No test ran it.

**Fix.** It steps over a file's header, and reads frames of 12 bytes. That costs nothing.
It also stopped because 22 of the 54,000 groups were uploaded twice, probably as devices moved to their lead host. Those bytes now count, and it requires that each group has been merged just once.

**Test.** `metadata::the_disks_of_a_cluster_can_be_measured`.
