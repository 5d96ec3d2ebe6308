# writeoff-2: a right that was surely made up was written off, and then took any number of uses

**How it showed.** On processes. A till that had had one unit retired made up a right, and had a million scattered units of it received. Before [write-offs](last-2-scattered-by-twins.md), servers stopped at 147,456 runs. The row stayed small, and there was an alarm.

**Cause.** A write-off spares the outbox of honest copies, and a server could not tell their retired right from a made-up one. It knew only that the device had had some right retired.

**Fix.** That count is now at least the size of the largest such right. A row with more runs than that is of none of them, so it is refused for good where it would have been written off. No honest outbox is.
A device that says it was late or salvaged, or has had a large right retired, can still have a made-up one written off. That only keeps the row small.

**Cost.** A seam adds to the count whenever it retires a larger right of a device than it has before, where it did so once. The count's values change, but no encoding.

**Tests.** In `delivery`: `a_right_with_more_runs_than_any_retired_one_had_units_is_refused_and_not_written_off`, and for honest copies `a_retired_right_that_copies_have_scattered_is_written_off_and_blocks_no_outbox`.
