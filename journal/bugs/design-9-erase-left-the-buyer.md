# design-9: `erase SALE` succeeded, and the buyer stayed

**Found by.** The test pass on the design.

**How it showed.** The till of an abandoned and erased sale confirmed it with its buyer. And erasing an archived sale that had one later note passed for done.

**Cause.** An erasure named only the versions that its device saw. And a late note was enough for the order to count as found.

**Fix.** A [lasting erasure](../decisions/erasures-that-bind.md) binds the rows that come later. The command fails if an archive that may have the sale was left out, or if the quarantine has its details. `Till::erase` fails for an archived sale, after it has erased the late rows.

**Test.** `scripts/test-cases design-9`. Its cases also have an offline note and transfer across a restore, a discarded note, and an app's erasure.
