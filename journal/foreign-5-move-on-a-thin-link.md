# foreign-5: a move gives up on a large group that is on its way (open)

**How it showed.** A till with a group of 512 kB in its outbox, and an uplink of 64 kbit/s, was told to move. That failed with `Offline` after 60 s.

**Cause.** A move has 60 s to empty the outbox. Small groups that got through stay through, so asking again helps. But one group that takes longer starts afresh each time.

**Why it is open.** A move cannot see how much of a group has arrived, and a longer limit would keep every move with no network waiting too. No fix was tried.

**What to do.** Open the device, let it sync, and then move it. Nothing is lost.

**Test.** `long_reads::a_move_waits_for_a_group_that_is_on_its_way` is expected to fail.
