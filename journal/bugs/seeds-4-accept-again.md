# seeds-4: `accept` put the same groups into the lane again and again

**How it showed.** With a slow disk, accepting 100 groups sealed 300. In one seed, that server's devices got no receipt for 23 s.

**Cause.** The operator repeats the call five times a second. Each call refilled the queue if it was empty, and it empties into parcels long before they are merged.

**Fix.** The queue is refilled only once the last parcel with accepted groups is merged.

**Cost.** None.

**Test.** `accepted_groups_go_into_the_lane_once_however_often_the_operator_asks`, in [the scenes](../../testing/sim/src/scenes/outboxes.rs), with the fail point `accept-queues-again`.
