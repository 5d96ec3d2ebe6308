# A device syncs only for a reason

**The problem.** [The baseline](../runs/baseline-on-own-disks.md) took 10.8 syncs for each action, 5.7 of them at gates. Since [shown-4](../bugs/shown-4-view-goes-back.md), each cut was written, synced, and written again before anything could use it. So a grant cost a sync, and so did an echo.

**The choice.** A cut is appended once, and the view has a latest and a synced state. [The device's page](../../crates/device/README.md#when-it-syncs) has the design.

| for the second state | verdict |
| --- | --- |
| the old value of each record, above the storage | not built: a database lookup for each row of a cut |
| snapshots in the store | not built: the simulator would not run that code |
| a persistent map for the overlay | not built: `imbl` is under the MPL |
| the storage publishes a batch once it is synced, and a small map holds the rest | chosen |

That deleted `arrivals.rs`, `as_saved.rs`, the overlay of unsaved groups and the wallet's list of unsaved uses. What replaces them is somewhat longer.

**Pacing.** A rest in proportion to a sync's length would delay a gate with its own 10 ms disk, and hardly spare a shared disk whose syncs take 3 ms. So the rest goes by how much longer than its best a sync takes. Its ratio of 16 and its limit of 80 ms are estimates, and have not been tuned on a real disk.

**A cut that nobody looks at still gets a sync,** after a second, because a plain read cannot wait, and would otherwise be stale without limit. An echo gets one after 30 s, to keep the resume token fresh.

**By itself,** on the files of format 33: one site, 450 devices, 750 actions a second, own disks, eight cores of a busy machine, one run each.

| | before | after |
| --- | ---: | ---: |
| held sale at the till, p50, ms | 32.7 | 33.6 |
| claiming sale at the till, p50, ms | 98.3 | 92.7 |
| tap to gate, p50 and p99, ms | 101, 190 | 105, 206 |
| scan to gate, p99, ms | 133 | 193 |
| syncs for each action | 10.5 | 9.6 |
| a gate's bytes for each row | 198 | 99 |
| a gate's CPU for each row, µs | 39.9 | 39.7 |

Every device of the lab has a live query, so few of its cuts go unwatched. The longer tails may be the rests; that was not established.

**What was guessed wrong.**
- A claiming sale should have gained 20 ms. The likely cause is that a grant's cut also brings the stall's orders, whose sync then began just before the sale. Such a sync now yields for 2 ms once a basket is decided. The table is from before that.
- A restored till dropped a pending sale's record with no sync, and so went on showing it. A record that apps read must now be saved, and not just written.
- A simulated app that read its view only after syncs let the fail point `shown-before-saved` survive.

**A gate's CPU** has no one hot spot. The kernel has 21%, allocation 13%, comparing keys 7%, and the rest is spread over B-trees, JSON and copying.
