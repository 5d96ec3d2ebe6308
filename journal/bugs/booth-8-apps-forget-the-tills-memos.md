# booth-8: an app's `forget_memos` wiped its till's

**Found by.** A model's test of the box office.

**How it showed.** After `forgetMemos("")` the till's takings were 0, a repeated `confirm` said `ended`, and a retried `sell` sold again.

**Cause.** Apps and the library keep their memos in one table, and forgetting went by prefix alone. `forget_day` likewise took an app's memos under `order/DAY/`.

**Fix.** `MemoOwner` tells whose a name is, and a sweep drops only one owner's. The library's names are as narrow as they can be, so that an app's `order/17` is still its own. A table of its own would have hidden an app's new memos from the last release, after a rollback.

**Test.** `scripts/test-cases booth-8`.
