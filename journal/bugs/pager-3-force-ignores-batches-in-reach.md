# pager-3: a force by a server that was behind gave an item two keepers

**Found by** a model's test of the operator's tools. It is the open question about an item's detour.

**How it showed.** Two of the root's voters died. The third heard the other members over a slow link, and was forced. A creation was repeated, and a seat sold twice, although most members had always had its first sale.

**Cause.** A force waited for batches only if a present voter's log showed that it was behind.

**Fix.** Every force that an operator orders waits, once it has its promises, until its cut has the batches that the present members hold. It stops waiting for those of a member that falls silent.

**A wrong guess.** It first waited before it took the promises. A scene in `legacies.rs` failed, and rightly: the old epoch could go on deciding meanwhile.

**Cost.** A force takes as long as its server's backlog.

**Tests.** The case `pager-3`, and `a_force_keeps_the_decisions_that_other_members_have` with its fail point.
