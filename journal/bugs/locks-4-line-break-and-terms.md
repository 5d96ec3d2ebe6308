# locks-4: an item of 0.1.0 whose seats have a line break cannot be given terms (open)

**Found by** the test pass over the second fixes of imports.

**How it showed.** Release 0.1.0 made one row of `1A 1B`, a line break and `1C 1D`. The same line with a price is refused.

**Cause.** The fix of [sheets-4](sheets-4-parted-row.md). There the stored map and the line are just the same, and the import must not succeed with one row. Nothing records which release created an item.

**No fix.** We reasoned about these, and built none:

| option | why not |
| --- | --- |
| Pass over an item that has no terms yet | An item of a later release that gets its first price and a line break together would then sell two rows as neighbours. That trades a refusal for a wrong answer. And the same file would be refused the second time. |
| Mark the items that this release creates | Those of 0.2.0 have no mark either. |
| Part the row at the seam | That is a new kind of change to stock, and offline tills would go on with the old rows. |

Writing the line break as a space gives the item its terms.

**Tests.** The case `locks-4` is expected to fail.
