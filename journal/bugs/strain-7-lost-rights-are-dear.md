# A recovery took back a web shop's seats at 180 a second

**Found by.** A model's test at size.

**How it showed.** After a restore that lost 30,000 named seats, the cluster sold nothing for 168 s on idle servers.

**Cause.** The first use of a right that the server lacks costs its device as much as reading 128 KiB, since a tampered till can make such rights up. Each named seat is a right.

**Fix.** A right whose seal shows that it was lost is not charged so: it was claimed, at its role's rate. One with no seal that counts still is. A give-up's pause was not timed again.

**Test.** `sales_on_lost_rights_that_have_seals_are_not_held_back_as_those_on_made_up_ones_are`. The case `strain-7`, with 18,000 seats, took 13 s in all with the fix.
