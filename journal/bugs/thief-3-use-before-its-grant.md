# thief-3: a use that outran its right made hosts differ

**How it showed.** In the store, with the groups that a server makes. A till that has had a right retired may use one that no server has. It can guess the grant that its claim is about to get, and upload a use of it to another host. One host then merged the use first, and kept only
the alarm. Another had the right first, and kept a sale. They differed under equal marks, so one would copy the whole scope afresh, and every device reload its shapes. The race was not run on processes.

**Cause.** A right that comes after its uses took over only the late ones, and those on trust that had no second use.

**Fix.** A server that takes any use without its right notes it beside that right, in a group of its own. The right takes over just what those notes say. That replaces both of the earlier ways, and the merge of a late group no longer looks at uses.

**Cost.** One more lookup for each use that is uploaded, and one more small group and row for each that has no right. The dots of the notes change.

**Tests.** `uses_that_outrun_their_right_leave_every_host_the_same`, in the store. `a_cut_that_was_given_up_and_comes_after_all_merges_once_and_alike` now has a server take its late groups, since that is what makes the notes, and
`a_right_that_comes_after_all_takes_over_what_a_salvaged_device_has_sold` counts the new one.
