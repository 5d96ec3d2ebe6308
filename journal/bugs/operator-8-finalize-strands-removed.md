# operator-8: `finalize` cut off removed servers that had the only copy of a sale

**Found by** the test pass on the operator's commands.

**How it showed.** Two servers of 0.1.0 were cut off, gave receipts and were replaced. After `finalize`, their sales never came.

**Cause.** `finalize` left out a removed server that no longer voted. Members then dialled it only in the new format.

**Fix.** It needs every removed server that is not shut out. For a silent one it names both ways on: `remove-server` once it is in reach, or `shut-out`.

**Cost.** A dead server must be shut out before `finalize`.

**Tests.** The cases `operator-8`.
