# rests-2: a salvage dropped the covered groups of a later run (partly fixed)

**How it showed.** It was left of [fresh-4](fresh-4-salvage-drops-later-covered-groups.md), and shown by a scripted test. Damage took the write that had moved a group out of the outbox. The intact groups of the runs after it were dropped, and were gone if their cut was lost too.

**Cause.** Such a group could not be told from one that was deleted long ago, under an earlier numbering. A mark for that one would take unsent groups out of the outbox.

**Fix.** A device's files now have one numbering for good: when it drops its covered groups, it keeps the number that comes next. A salvage and a move make new files.
So the record of the covered groups' numbers is true even if it is an old one, and all before its end were once covered. If that record is left, and no group in the outbox contradicts it, a salvage puts later runs back too.

**Cost.** One small record stays after a device has started over. Its encoding is as before.

**What is left.** If that record is lost as well, those runs are dropped as before. A `Storage` of your own may yield records from before an earlier salvage, and losing unsent sales is worse than losing a third copy.
`a_salvage_puts_back_later_runs_although_the_record_of_their_numbers_is_lost_too` is expected to fail.

**Tests.** In the device's scripted tests, `so_it_does_those_of_later_runs_that_have_no_group_in_the_outbox`. `groups_that_were_dropped_never_follow_one_that_no_server_has` shows what must not come back,
and `no_mix_of_old_records_has_a_salvage_drop_an_intact_group_that_no_server_has` tries that on random damage.
