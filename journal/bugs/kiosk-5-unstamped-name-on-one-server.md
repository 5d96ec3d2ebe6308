# kiosk-5: a replacement till said to reverse the charge of a received sale

**Found by** the test pass over clients and connectors.

**How it showed.** `confirm` of a name with no stamp said `ended`, during a partition.

**Cause.** With neither a stamp nor a memo, the till looked only at its own server.

**Fix.** That takes the same path as another device's stamped name, which hears every receipt. It is in doubt if a namesake is revoked or was enrolled later.

**Cost.** `confirm` or `cancel` of a name that the till never reserved is `unavailable` while a host of its site is down.

**Test.** The case `kiosk-5`.
