# K46: a tampered till replaced its own sale (partly fixed)

**Found by** the review of known bugs and limits.

**How it showed.** A till that may only create a key uploaded two groups at once that both wrote it. Both had receipts, and the first value was gone.

**Cause.** A run always replaces its own earlier write. The server looked for that only in its latest cut.

**Fix.** A session also remembers the creations that it has on their way. A run's earlier groups are merged in its home or came on the same connection, so the server now sees every earlier write of a run that is not late, in each scope that it hosts. A sale's order, stock and payment are in its home.

**Cost.** Two copies of each created key in memory, until its receipt. It was not measured.

**What is left.** An entry in the gate list of a site that the server does not host, a late run, and groups that an operator accepts from quarantine. Each raises the alarm. Only the merge can defend them all, by skipping a marked creation that finds its run's value. That was not built: hosts of format 34 merge the same marks the other way, and a new mark would make one upload two different groups if it is repeated across `finalize`, which is a forgery.

**An attempt at the first.** We had the server note each creation in another scope as a row of the device's home, and refuse a second. On processes that refused the replacement in the test below. It was dropped for two reasons that follow from its design, and were not measured. Each ticket for another site leaves a row and a mark that no archive removes. And a till that sends its second group before the note is merged, on another connection, still passes.

**Tests.** `safe_roles::a_till_cannot_replace_its_sale_while_that_is_on_its_way_into_a_cut`. `dishonest_roles::a_device_replaces_no_row_of_its_own_in_a_scope_that_its_server_lacks` is expected to fail.
