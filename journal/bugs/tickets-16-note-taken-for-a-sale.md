# tickets-16: a forged note told a till that its sale was made

**How it showed.** A till with the shipped role wrote a note on a sale that never was, named `17` with another till's tag. When that till then sold `17`, it got `NameInUse`, which says that its own sale is confirmed. It had sold nothing.

**Cause.** The fix of [promises-3](promises-3-retry-told-of-no-sale.md) took any unreadable order in a watched stall for a confirmed sale. But a note's key is tied only to the note's writer, and not to the sale's.

**Fix.** Only an order that can be read counts. Its own row, or its pending one, can be written only by its till.

**Cost.** A name is free again if a restore has lost its sale and the till has no memo of it.

**Test.** `retries::a_note_under_a_tills_stamp_is_not_taken_for_its_sale`.
