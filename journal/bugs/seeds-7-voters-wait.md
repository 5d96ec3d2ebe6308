# seeds-7: a voter that had missed a handover counted as a lost disk

**How it showed.** At `8e4fc93`, the seeds 1047110573, 3047110161 and 6047110379 ended with every server up, and a moved seam whose voters all waited. That was one seed in 3,000.

**Cause.** In all three, a voter was down as the seam was handed to it, and the other two went on without it, as [recovery-1](recovery-1-death-in-a-handover.md) lets them. Before it had joined, one of those lost its disk:
it was emptied in the first two, and put back to before the handover in the third. Two voters then had no memory of the epoch, which the restart rule took for two lost disks. So the fix of recovery-1 brought this, and had listed it as a cost.

**Fix.** A voter with no memory is a *latecomer*, and no lost disk, if both of these hold:

- No other voter has met it. Each memory lists the voters that it has never known to have one, and a running voter asks those until they do.
- Its disk was not emptied: the seam log is seasoned, or has seen the start that the charter names.

| option | why not |
| --- | --- |
| Go by the latecomer's disk alone | An old disk beside an empty one would no longer be noticed. |
| Go by the others' memories alone | Two empty disks would not be noticed by a voter that was dead when the latecomer joined. |

**Cost.** The formats of the seam log and of a voter's answer. And one double loss is no longer noticed: a disk that is put back to before the epoch beside another lost one, if the third voter never met the first.

**Test.** The model in `crates/seam/src/raft/enlisting.rs`, and the scenes in `testing/sim/src/scenes/latecomers.rs`, with the fail points `latecomer-counts-as-a-lost-disk`, `named-start-is-forgotten`,
`old-disk-taken-for-a-latecomer` and `emptied-disk-taken-for-a-latecomer`.
