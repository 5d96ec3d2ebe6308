# pager-2: a recovery ended by itself, and `release-frozen` resold a revoked till's sale

**Found by.** A model's test of the operator's tools.

**How it showed.** A lost till was revoked and not released. After a restore nothing was missing, and its seat went on sale with the rest.

**Cause.** The roll excused every revoked device, and the freeze mixes a holder's units with the free ones.

**Fix.** A revoked device that has unsold units in the backup is due. So the recovery names it, and needs its flag, as for any till that may have sold. That costs a wait for the flag, unless such tills were released before the backup.

Units that were already frozen at the backup, or stranded under an earlier holder of a living device, are still released with the rest. The manual no longer says that every sale is known.

**Test.** `scripts/test-cases pager-2`.
