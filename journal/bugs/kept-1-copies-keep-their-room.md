# kept-1: the state did not free the room that its copies took during an outage

**How it showed.** Five real servers, with two hosts of one scope stopped while the others wrote 845 MiB of log. Half a minute after they were back, the log was down to 65 MiB.
The state, which had under 10 MiB of rows, still took 857 MiB, and 725 MiB when we stopped looking two minutes later. RocksDB had no more compactions to do.

**Cause.** The [copies](limits-4-damaged-logs.md) were deleted one key at a time. They are few and large, and RocksDB weighs a deletion as an average value, if at all. So nothing made it compact the files that held them.
To find those keys, the store's thread also read every copy, up to 4 MiB in each tick. Rot in a copy that nobody needed any more would then have had the whole state set aside.

**Fix.** A copy's key begins with its stamp, and the state knows the stamp of each of its own cuts. So the floor names one range of keys, and nothing is read.
The next sync deletes that range, after it has filed all earlier writes. RocksDB weighs a range by the bytes that it covers. In the same run the state went from 961 MiB to 6, within 20 seconds of the floor's rise.

**Cost.** One range deletion for each rise of the floor, and perhaps earlier compactions. We have not timed that. Up to a level's worth of deleted copies, 256 MiB or so, may stay until other writes push it down. No encoding changes.
The scrub does not read the copies, and the runbook no longer says that it does.

**Test.** `the_room_that_copies_took_while_the_floor_was_held_back_is_freed` kept all its 640 MiB without the fix. `a_copy_stays_until_the_floor_has_passed_all_of_its_step` and the fail point `copies-go-before-the-floor` guard the other side.

**Since format 34** the copies have [files of their own](../decisions/cost-of-a-sale.md), which are deleted whole.
