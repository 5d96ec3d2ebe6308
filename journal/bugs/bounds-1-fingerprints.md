# bounds-1: fingerprints were never forgotten (partly fixed)

**How it showed.** The soak's rows grew from 883 to 8,730 KiB under a fixed set of keys. They used to go from 55 to 67.

**Cause.** The fix of [security-4](security-4-forgotten-forgery.md) kept about 40 bytes for each group, for good. No rule judged the soak.

**Fix.** A scope puts fingerprints into two drawers by turns. Once the newer has as many as the scope keeps tombstones, the host waits until every member's checkpoint has its cut, then until all have what they had by then, and then until it has what they
had after that. No member's lane can then bring a namesake of anything in the older drawer, which it deletes a page at a time. Unlike the floor, this never leaves a member behind: see [bounds-3](bounds-3-absent-member.md).
A removed server counts as a member until it is shut out.

Hosts need not forget at one cut. What is deleted is added to one entry, so the sum that they compare stays that of every group, and [security-5](security-5-equal-digests.md) stays fixed. Copies, backups and scrubs check a fuller digest.
A late group's fingerprint stays with its marks, since a copy of its device needs it to raise its mark.

**Cost.** The format changes. A skipped group takes up to four lookups, and each fingerprint one deletion. Throughput was not measured. A host that always restarts within some four checkpoints never ends its wait.

A namesake can still reach a lane so late through an old disk that is put back, in a member or in a removed server. Hosts cannot tell that from a repeat, so they have devices reload.
A removed server may have shown it to a gate, so that raises `GroupUnchecked`, which accuses nobody. An old disk brings honest repeats, as the simulator showed, and a batch that only it has was shown to nobody. So that only logs a warning.
A first version gave up each wait after a fixed time, and never forgot anything if another member's checkpoints were much rarer.

**What is left.** A forger that waits until the first group is forgotten is not named. Its upload gets a receipt, and changes nothing. An honest device that was restored from an old backup uploads such a group too, and to tell them apart takes
some bits for each group. So no bounded state can name it. The same goes for a forgery on an old disk, which devices see only if two such disks serve them together, cut off from the rest. `a_forger_is_named_however_long_it_waits` and `a_forgery_that_an_old_disk_brings_raises_an_alarm` are expected to fail.

**An attempt that failed.** We had hosts raise `GroupUnchecked` for an old disk too, and undid it. They have the same bytes for a forgery as for an honest repeat, so an old disk alone then raised an alarm, which the console files under forged groups.
That breaks the promise that no fault raises one, and `a_repeat_that_an_old_disk_brings_counts_once_and_raises_no_alarm` failed. The silence takes a tampered device as well, and its forgery changes nothing on any host.
Keeping the fingerprints of the time at which a disk is lost would grow the state for good with each lost disk, and a forger need only upload its second group later.

**Tests.** The scenes in `bounds::`, with the fail points `fingerprints-stay` and `forgets-without-a-member`; `state::tests::bounds` in the store; `forget::tests` in `control`; and the soak's rule `state_is_bounded`.
