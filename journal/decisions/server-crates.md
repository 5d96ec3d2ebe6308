# A crate for each of the server's parts

**The problem.** Eleven of the server's modules could each reach all the others, so none could be changed, tested or put on a thread alone. The cause was `Context`, which lent every part
the state, the cluster map and one list of actions. That list named every part's messages, so every part imported every other.

**The constraint.** The split had to change no behaviour, and the test of that was the simulator's traces. The simulator draws a delay for each action in turn, so even the order of actions had to stay.

| option | why not, or why |
| --- | --- |
| Move all the peer messages down into one crate | It keeps the order, but takes each part's messages and their private fields away from it. Not built. |
| Give each part its own list of actions | It is where the parts should end up, but it reorders actions, so the traces could no longer show that nothing else had changed. Not built. |
| Make `Context` generic over the part's message, with one list behind a trait | About 25 lines, and the same order. **Chosen.** |

The plain data that several parts read went down into a crate of its own, `cluster`: the cluster map, the placement, charters, the floor, tuning and counters.

**The result.** `seamline-sim --seeds 1000` gave the same sum of trace hashes, `b707ec496a6e8016`, before and after. The device's split into four owners left it the same too.

**What was wrong.**

- The first version had sessions hand claims back to the server, so that `sync` need not import `seam`. But a device's budget is charged for what its claims read, by a meter around that very call,
  and the charge would have been lost without any trace changing. So `sync` still calls `seam`.
- The split broke the build without RocksDB, which nothing then checked. `scripts/fail-points` now builds it.

**Later, `Context` went.** The log [left it first](parts-and-threads.md). The other parts now read a `Current`, which has nothing mutable, and each owns an `Outbox` and its own counts.
We had thought that lists of their own must reorder the actions. They do not, if the server empties them between one part's work and another's, and if the seams
*return* what they answer a device at once. `--seeds 150` gave `23b77d4833c402e6` before and after.

**Still to do.** `Draft` has impl blocks in 17 files, and `State` and `Device` in 8 each.
