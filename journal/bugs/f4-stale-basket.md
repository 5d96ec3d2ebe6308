# F4: a reload brought back a cleared basket

**Found by** the test pass on the screens.

**How it showed.** The example till showed an earlier customer's basket after a reload.

**Cause.** A step was saved with its basket, and edits of the basket were not.

**Fix.** Each edit is saved as a step.

**Test.** `examples/festival/test/stale-screens.test.ts`.
