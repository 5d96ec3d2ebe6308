# sheets-4: an import that parted a row changed nothing

**Found by** the test pass over the fixes of imports, the stream and the console.

**How it showed.** A line break was added to a cell of seats, and the import succeeded.

**Cause.** The fix of disks-11 took the item for one of 0.1.0.

**Fix.** It does so only for a line with no terms, as all of that release were.

Nothing records which release created an item, so [that allowance has since gone](field-8-import-read-another-number.md).

**Tests.** The case `sheets-4`.
