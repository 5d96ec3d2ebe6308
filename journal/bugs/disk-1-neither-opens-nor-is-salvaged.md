# disk-1: a damaged till neither opened nor was salvaged

**How it showed.** By attacking the fix of [twice-2](twice-2-copy-from-the-middle-of-a-sale.md), in a test of the device's store. One bit is flipped where a page of the database says what room it has free.
Every open then said that the files are damaged, and every salvage that nothing is. The till's outbox was stuck for good.

**Cause.** No read looks at that, and only a write does. A salvage used to begin by opening the files in full, which files the journal. That fix stopped it, so that no sale is filed before the witness covers it.

**Fix.** A salvage makes the flush that an open would, and rolls it back.

**Cost.** A salvage of healthy files merges their journal once more.

**Test.** `damage_that_only_a_write_can_find_is_salvaged_too`, in the device's store.
