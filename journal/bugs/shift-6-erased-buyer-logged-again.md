# shift-6 and shift-8: an erased buyer was stored again

**Found by** the test pass on the operator's tools.

**How it showed.** After a restore, a till that had missed an erasure offered its sale again. The name then stayed in every server's log. And a partial backup from after an erasure had the name.

**Cause.** Both store a device's group as it was written. Only a merge blanked it, and no later erasure came to have the log pruned.

**Fix.** A server blanks a late group before it logs it, and a logged group before it gives it to a partial backup. It adds the voucher that the device would have got, so the group keeps its fingerprint. Raising the tally instead would have logged the name first, and had every device purge its files.

**Cost.** A session reads the records of each late run, once for each tally. A partial backup reads all records in one turn of the store. Neither was measured.

No record names the bytes of a pending row that was replaced. So a server finds its intent as the till would, and puts that erasure in its lane first (`unseen-27`, `unseen-28`).

**What is left.** A group is not blanked if it reaches a server just before the erasure does, or is copied from the log in quarantine's wrapping.

**Tests.** The cases `shift-6` and `shift-8`.
