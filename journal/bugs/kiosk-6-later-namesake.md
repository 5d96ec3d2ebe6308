# kiosk-6: a till took a later namesake for one that it had replaced

**Found by** the test pass over clients and connectors.

**How it showed.** It said `lost` of a sale that the later till had confirmed offline.

**Cause.** Any device with its name counted as replaced.

**Fix.** Only one that was certified no later does.

**Since replaced:** see [guessed identities](guessed-identities.md).

**Test.** The case `kiosk-6`.
