# keyed-2: accepting a few small groups from quarantine holds up every host

**How it showed.** On processes, after the attack of [keyed-1](keyed-1-unbounded-check.md). The operator did as the runbook says for `ScatteredRights`, and accepted the one small group. Each host took over 2 s of processor time
in one turn, and about 400 MiB more memory, for 40 rights. With keyed-1 fixed, many small groups would do the same.

**Cause.** A use of a few bytes rewrites all that its right has been used for. An upload is charged for that, and waits for credit. Accepted groups went into the lane 512 KiB at a time, whatever they would rewrite.

**Fix.** A page of accepted groups now ends with the group that takes its rights past 524,288 runs. The next page waits until that is merged, as it always has.

That left a device that fills its rights with groups which are themselves in quarantine, and follows them with one that uses them all. A group cannot be split, and to refuse it would leave the operator only `discard`.
Now its most scattered rights are [written off](last-2-scattered-by-twins.md) first, one for each call, until it is no dearer than an upload may be. So are those of a group that a stand-in brings out of quarantine.

**Cost.** Accepting reads each right of a page once more. An outbox of many sales from one right is accepted in more pages, each of about a thousand sales, or about 30 if the right is as scattered as a library allows.

**Tests.** `tampering::small_groups_that_use_large_rights_are_accepted_a_few_at_a_time`. And `no_accepted_group_rewrites_any_number_of_rights_that_were_filled_in_quarantine`, which as an expected failure asked for a refusal. It now checks that the group is merged, and only after the write-offs.
