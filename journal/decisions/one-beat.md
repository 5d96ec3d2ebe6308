# One beat, and no waiting for far batches

**Problem.** A profile at a region's real rate showed a server paying for tempo and not for sales. Each batch was synced on three servers, although two are enough. A cut waited 11 ms on average for a timer of its own.
A till got a heartbeat and then a cut. And a batch named every far batch that its server had, so its acknowledger could not take it until those had arrived there too.

**The choices.**

- *One acknowledger.* The neighbour that answered first last time is asked. The other is asked after `ack_timeout_ms`, and takes over if it is then first.
- *Far causes.* An acknowledgement says what its sender holds, and a batch with sales names only that, in log order. A cause that is still lacking two beats later is sent to the acknowledger ahead of the batch that names it.
  The rule is the same for near lanes, since with a lead host no local sale needs those either. It costs about one beat for a sale from another site, and for a grant from a far seam.
  We thought of naming any subset that the acknowledger holds. A prefix of the log is whole by construction, and a subset would have had to be proved so after a skip.
- *Cuts leave with a step.* A cut that falls due before the next step goes with this one. A busy gate thus gets every second step. The clock remains only for the last cut before a lull.
- *A till's cut is its heartbeat,* if it is owed one.

**Measured.** Half of `peak.toml` for 25 s (1,500 devices, 2,500 actions a second, no past, disks in memory), one run each, with the lead host, credit and the log's own thread in the second.
Both runs were starved, 40% and 23% of the time, so only their CPU says anything: 1,087 µs a sale before, and 1,028 after. Cuts rose from 8,300 to 9,600 a second.

A second pair, with that day's work on stock in it too, was starved 13% and 9% of the time. Held rights went from 53 / 76 ms (p50 / p99) to 45 / 66, claimed ones from 98 / 191 to 86 / 189, and a sale from 1,253 µs to 973.
No change here was measured by itself.

[Later](waking.md), the rule for far causes was replaced, and Raft was made to keep the beat.

**Not built.** Raft still syncs a log of its own: it lives in another part than the lanes, and its log is rewritten while theirs is pruned. A leader still decides on its own clock.
An idle server still ticks, gossips and sends Raft's heartbeats.
