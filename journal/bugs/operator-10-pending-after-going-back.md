# operator-10: a sale stayed pending for good after going back

**Found by** the test pass on the operator's commands.

**How it showed.** A sale was pending in the backup, and confirmed later. After `--go-back` it was pending again, and its till knew nothing of that.

**Cause.** The device gave up the group that had settled the sale, and had long since deleted its record of it.

**Fix.** Before it gives groups up, the device declines each sale that one of them settled and that an earlier group made pending. That is the write by which any device may abandon a sale. It does not settle through the app again, which has been told once.

**What is left.** If the device has dropped the group that made the sale pending, and declined it in a later run, it cannot tell that from abandoning another's. The operator must then abandon it.

**Tests.** The case `operator-10`.
