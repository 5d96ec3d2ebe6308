# kiosk-8: an upgrade that named days left its guest with no ticket

**Found by** the test pass over clients and connectors.

**How it showed.** The new item was listed as not admitting.

**Cause.** Naming any days counted as accepting whatever was lost.

**Fix.** That counts only if the new line admits.

**Test.** The case `kiosk-8`.
