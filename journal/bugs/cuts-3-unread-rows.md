# cuts-3: a group that touched many spilled rows threw away every watcher's progress

**How it showed.** Six devices wrote the same 1,000 keys. A till that watched them stood still, and its sale was refused as `unavailable`.

**Cause.** A step leaves such rows unread, and that dropped all the shape's recent changes. Every watcher needed a pass, and the next such step came before it ended.

**Fix.** An unread row keeps its place among the changes, with only its key. Those are read a page at a time, once for all watchers, before anything more is sent.

**Cost.** None.

**Test.** `a_gate_keeps_up_with_groups_that_touch_many_spilled_rows` in `testing/sim/src/scenes/standstills.rs`, with the fail point `unread-row-forgets-changes`.
