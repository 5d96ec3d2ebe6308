# handover-5: `archive` overlooked a gate of 0.1.0 whose enrolment a restore had lost

**Found by** the test pass over the operator's tools.

**How it showed.** The gate enrolled after the backup, and was off. After the recovery's flag, `archive` went ahead. The gate came back, took the thinned list, and admitted a refunded ticket.

**Cause.** The command listed only enrolled devices. Servers withhold a closed list only from a device that does not hold it yet.

**Fix.** `archive` and `set-roles` also refuse for each device that a recovery gave up as absent, and that is neither enrolled nor discarded. Its role, site and release are unknown, so it may be any.

**Cost.** After such a restore an unused token must be revoked and discarded before an archive.

**What is left.** `--go-back` calls no roll, so nothing names such a gate.

**Test.** The cases `handover-5`.
