# F1: the example till charged twice after Back

**Found by** the test pass on the screens.

**How it showed.** After the browser's Back, or in a second tab, the till asked again for a charge that was approved.

**Cause.** A page read the saved step only when it was made.

**Fix.** A page follows the saved step at `storage` and `pageshow`. Every change also checks it first, so a tap on a stale screen does nothing.

**Test.** `examples/festival/test/stale-screens.test.ts`, with the browser's back-forward cache on.
