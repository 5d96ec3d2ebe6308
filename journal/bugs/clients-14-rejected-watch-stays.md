# A rejected watch left a shape watched

**Found by** the test pass on clients.

**How it showed.** After a rejected `watch_audit`, the device kept the orders.

**Cause.** Its shapes were watched one by one, and none was undone.

**Fix.** The new shapes go first, and are unwatched if any is refused.

**Test.** `a_rejected_watch_leaves_nothing_watched` in `testing/system/shared_shapes.rs`.
