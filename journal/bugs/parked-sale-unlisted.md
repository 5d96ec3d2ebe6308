# parked-sale-unlisted: a sale that was parked during a roll call's pause was lost with its till

**Found by** [the last check of 0.4.0](../runs/the-last-check-of-0.4.0.md), which has the cause and the fix. Until now only the simulator had shown either.

**On real processes.** Twenty tills sell twice during the pause, at the host that merges, with 50 ms on each link between servers. Each is killed at its second receipt. A build with the courier's guard taken out lost one of those sales in its first run. The product loses none.

That this bug caused that check's seed 81014 is still only inferred.

**Test.** The case `parked-sale-unlisted`.
