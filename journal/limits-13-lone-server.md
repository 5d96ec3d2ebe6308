# limits-13: a cluster of one server gives receipts (open)

**How it shows.** A receipt promises that an edit outlasts any one server. With one server it means one disk, and neither `init` nor the device says so.

**Cause.** Test clusters have one server by default, and their apps wait for receipts.

**Why it is open.** No system can keep that promise on one disk, but it need not make it. With no receipts, nothing would leave an outbox or reach a gate, since a cut waits for the same disks.
The likely cure is that `init` refuses one server unless it is given a flag that accepts the loss. That breaks every script which founds such a cluster, and was not done.

**Test.** `a_lone_server_gives_no_receipt`, in the kit's tests, is expected to fail.
