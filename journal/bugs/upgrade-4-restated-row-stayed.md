# An upgraded device kept a row that nobody wrote

**Found by** the test pass on upgrades.

**How it showed.** Its digest differed from other gates' at rest.

**Cause.** Servers change a crossed transfer for a reader of format 33, under the same version, so they never send it again.

**Fix.** No till has a transfer end its own heir, so the change can be undone on the device. That is done once, in one pass over its rows. Fetching everything afresh would have given up the last cut, and with it the check for lost history.

**Test.** `scripts/test-cases upgrade-4`.
