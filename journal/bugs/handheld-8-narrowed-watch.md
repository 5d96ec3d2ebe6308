# Narrowing a watch offline lost its rows

**Found by** the test pass on the device.

**How it showed.** A gate held `gate/`, watched Saturday's list, and unwatched `gate/`. Every scan was `not_held`.

**Cause.** The narrow shape was read from the wide one, and `unwatch` dropped the only rows.

**Fix.** The wide shape stays until the narrow one has arrived. Copying the rows was rejected: it needs disk room, and a server that is still sending the shape would leave the copy behind the cut.

**Test.** `a_shape_that_was_held_through_a_wider_one_outlasts_that_ones_unwatch` in `testing/system/shared_shapes.rs`.
