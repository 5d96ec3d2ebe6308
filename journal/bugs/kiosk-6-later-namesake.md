# kiosk-6: a till took a later namesake for one that it had replaced

**Found by** the test pass over clients and connectors.

**How it showed.** It said `lost` of a sale that the later till had confirmed offline.

**Cause.** Any device with its name counted as replaced.

**Fix.** Only one that was certified no later does.

**What is left.** Those dates are in seconds, and a renewal moves them. The later of two living namesakes still takes the earlier for replaced, so give each till its own name.

**Test.** The case `kiosk-6`.
