# dialer-1: a device never dialled the one host that it could reach

**How it showed.** In the simulator's seeds 14074456491 and 14074456508, and then on real processes: see [the check](../runs/first-check-after-0.1.0.md). 0.1.0 has it too.

**Cause.** The dialer took the ready host with the fewest timeouts. A device whose home is the root has every server as a host. With many of them unreachable one was always ready, so a host that had timed out once never came first.

**Fix.** A host goes first once the others have had two turns each. With three hosts the pauses between attempts already gave each a turn, so their order is as it was.

**Test.** `a_host_that_has_timed_out_gets_another_turn_however_many_others_are_unreachable`. Its first form passed without the fix, since only the root has more than three hosts.
