# native-8: ending a watch dropped the declared books

**Found by** a model's test of the native device.

**How it showed.** After `unwatch` of a `watch_orders`, `orders` was `not_held` and an offline refund failed.

**Cause.** Only other watches of the same run counted as needing a shape.

**Fix.** Ending a watch by its id spares the shapes that the books' tables are declared over, in any run. Ending it by prefix still drops them.

**Tests.** `test_shared_shapes.py`.
