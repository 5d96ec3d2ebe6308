# A watch with an earlier one's id ended its events

**Found by** the test pass on clients.

**How it showed.** The first watch missed changes, with no error.

**Cause.** Watches were kept by id alone.

**Fix.** Only a repeat of the same request replaces a watch. `unwatch` ends all that have the id.

**Test.** `a_watch_with_an_earlier_ones_id_leaves_that_ones_events` in `testing/system/shared_shapes.rs`.
