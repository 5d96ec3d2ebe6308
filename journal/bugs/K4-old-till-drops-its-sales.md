# K4: a till of 0.1.0 threw its sales away at a restore, and the alarm could be lost

**Found by** the reading of the known issues. The test pass on clients' records reproduced it.

**How it showed.** Five received sales were gone although their till had synced. Replacing one server's disk ended the alarm.

**Cause.** That library drops its kept groups at any topology of a later incarnation. And only the server that a device had called knew of its loss.

**Fix.** The same library puts those groups back at `StartOver`. So a server first sends that, in the device's own incarnation, and tells of the restore at the next call. A server that is no host of the device's home now waits for the greeting too, before it sends a topology.
From format 35 each such alarm is also a row under `$bereft/` in the root, which the console reads.

**What is left.** The old library keeps only 4 MiB once three disks have it, and does not say what it has dropped. So every plain restore still names such a till.

**Tests.** The case `K4`, `a_device_of_format_33_must_first_put_its_groups_back_and_is_named_unless_the_cluster_went_back`, and `a_gap_is_still_named_once_the_server_that_heard_of_it_has_lost_its_disk`.
