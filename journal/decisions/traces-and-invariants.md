# Scripts that print their messages, and assertions that nobody outside can trip

## The problem
The sharing of stock and the server's threads were both about to be redesigned. What guarded replication and claims was the simulator, whose
seeds mean something else after any change of timing, and show a reader nothing. And the store had eight assertions, so a broken rule was
seen only where the oracle met its harm, or not at all in production.

## Traces
We took toydb's form, with its library, `goldenscript`: [31 scripts](../../testing/sim/traces/README.md) that run in under a second.

| choice | instead of | why |
| --- | --- | --- |
| A small driver of their own, with fixed delays | the simulator's `World` | That draws every delay, and its app and oracle write rows of their own into each group. The price is a second driver to keep up. |
| A script lists the kinds of message that it shows | showing all but heartbeats | A change to gossip or to acknowledgements then touches only the scripts that are about those. |
| `await`, `expect` and `never` lines, and a script must have one of the first two | the trace as the test | After a redesign every trace is regenerated, and nobody reads 31 differences with equal care. |
| Only a seam's first voter may campaign at the founding | naming servers by their roles | `s1` is easier to read than `north.leader`. |

To see whether the expectations bite, we ran the scripts under each of the 71 fail points, ignoring the traces. They caught 11. Two misses were
rules that a script claimed to show or should have. One refunded a single seat twice, but that loan was gone after the first refund, so the rule was never reached.
With that rewritten and one script added, they catch 13. So they are documentation that is checked, and no substitute for the seeds.

## Invariants
`invariant!` is on in release builds, in 24 places. The danger is that all servers run the same code on the same input: an assertion that a
device can trip is a way to stop the whole cluster. So each is about something that the code itself has just made, and holds whatever the input.

The one that matters most, that [a decision conserves an item's units](../../crates/escrow/src/balance.rs), is not of that kind. It rests on rows.

| option | |
| --- | --- |
| Add up all of the item's loans in each decision | A best-seller has thousands. Not built. |
| Compare the change in the item's row with what the decision lent | Cheap. But rows can be wrong already, after two voters lose their disks at once, and then every leader would stop in turn. |
| The same, and on a mismatch read the full books as they were before | Chosen. If they were whole, the decision is at fault and the leader stops. If not, it logs an alarm and goes on as before. |

Decisions that rebuild books after a restore or a forcing are not checked, since units really can be in two places there.

An invariant is silent while a fail point is on. Otherwise it would stop the run first, and nothing would show any more that the oracle can see
the harm. With that silence taken out, we tried the nine fail points that break an asserted rule, and an invariant stopped each within 13 seeds.

Six simulated seeds took 5,383 million instructions before and 5,388 million after (`cachegrind`; the device's code was rearranged in between too).
Their items are small. The check sorts an item's ranges once for each decision that changes it, and we have not measured that on a hot item in the lab.
No invariant was tripped by 2,000 seeds across all themes, by the tests of hostile devices, or by 90 seconds each of the fuzz targets `books`, `state`,
`logs`, `peers`, `to_server` and `to_device`.

Writing them found one weakness. The device's only assertion, that it spends what it has left, came after the group was written, and passed over a right
that it did not hold at all. It is now checked before the write.
