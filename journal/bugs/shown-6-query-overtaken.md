# shown-6: a later request overtook a query that waited for the disk

**How it showed.** `sell`, `takings` and `forget_day` were sent as JSON lines without waiting for answers. The takings were 0, and by then the day was forgotten. Likewise `holdings` could show a later `hand_back`, and `ticket` a later `scan`.

**Cause.** Since [promises-9](promises-9-shown-before-saved.md), these queries wait until the requests before them are saved. The requests after them started meanwhile.

**Fix.** Requests take turns to start, and such a query keeps its turn while it waits.

**Cost.** Writes on either side of such a query no longer share a sync. On a disk that hangs without failing, all requests behind the query wait with it.

**Test.** `takings_that_are_piped_between_a_sale_and_the_end_of_its_day_have_that_sale` in `testing/system/takings.rs`.
