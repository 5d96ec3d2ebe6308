# retake-4-early: a seat sells twice if a missed cut turns up just after it was noted

**Found by** `scripts/test`, in which the set-up of the case `retake-4` failed once.

**How it showed.** That case took a missed cut in `cluster recovery` to mean that every host had stopped granting. In 13 of 192 repeats the till's host had not yet heard, and where that was timed it took 0.1 s more. Those runs were let go on, with a claim of an unknown item or seat until it was refused as `none_now`. In 11 of them 14C was then sold twice, with an alarm. It never was in the other 179.

**Cause.** Not traced. The logs show two decisions of the seam with one number, so its leader decided something from its old books. The first guess was that the early claim had left the item stale in the leader's memory. But with such a claim made well before, 8 runs of 8 passed.

**Fix.** None tried, for lack of time. It takes three of four disks going back at once.

**Test.** The case `retake-4-early` is expected to fail, and shows it in about one run of twenty. The cases `retake-1`, `retake-4` and `minutes-4` now let every host hear before they go on. Their last checks are the same. A second reading found them looser by that wait: no case now requires that nothing is granted from the moment when `cluster recovery` lists the cut, which does not hold.

**Since closed:** [fork-1](fork-1-two-decisions-with-one-number.md) has the cause and the fix.
