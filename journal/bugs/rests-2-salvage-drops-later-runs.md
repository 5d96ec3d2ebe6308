# rests-2: a salvage dropped the covered groups of a later run

**How it showed.** It was left of [fresh-4](fresh-4-salvage-drops-later-covered-groups.md), and shown by a scripted test. Damage took the write that had moved a group out of the outbox. The intact groups of the runs after it were dropped, and were gone if their cut was lost too.

**Cause.** Such a group could not be told from one that was deleted long ago, under an earlier numbering. A mark for that one would take unsent groups out of the outbox.

**Fix.** A device's files now have one numbering for good: when it drops its covered groups, it keeps the number that comes next. A salvage and a move make new files.
So the record of the covered groups' numbers is true even if it is an old one, and all before its end were once covered. If that record is left, and no group in the outbox contradicts it, a salvage puts later runs back too.

**Cost.** One small record stays after a device has started over. Its encoding is as before.

**Without that record.** Those runs were then still dropped. Now a group's record [never moves](copies-1-requeued-in-memory.md), so there is no write that takes it out of the outbox, and a salvage puts back every group that it finds, in the order of their numbers.
A salvage also goes on from far above the old numbers, so even a record from before an earlier salvage has its true place. That needs one record of a group, or of their numbers, to have outlasted that salvage.
The device's own files need not even that, since a salvage makes new ones, and `salvage_records` asks the same of a `Storage` of your own.

**Tests.** In the device's scripted tests, `a_salvage_puts_back_later_runs_although_the_record_of_their_numbers_is_lost_too`, which was the expected failure. `groups_that_were_dropped_never_follow_one_that_no_server_has` and
`but_none_of_another_run_after_a_group_that_no_server_has` show what must not come back, and `no_mix_of_old_records_has_a_salvage_drop_an_intact_group_that_no_server_has` tries that on random damage, with earlier salvages.
The tests that had moved a record from one table to the other now put an old record of the numbers back. The one that had made up a record of an earlier numbering now takes it from before a real salvage.
