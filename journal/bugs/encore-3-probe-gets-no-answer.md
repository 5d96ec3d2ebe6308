# encore-3: with two servers dead nobody heard "sold out", and a till sold a stocked item as unlimited

**Found by** the test pass over the fixes of restores and stock, and by the system test `an_item_stays_with_its_stock_scope_…`.

**How it showed.** With a host and any second server dead, every customer of a sold-out item heard `none_now`, even after a force, and pending sales never ended. A role that may not read stock sold 20 of 5 hats.

**Cause.** [The fix of K29](K29-forced-out-voters.md) took any two silent servers that could force a seam for a rival. It also turned `unknown_seat` into `unavailable`. A till learns that an item has stock by claiming a seat that nobody has, so it got no answer.

**Fix.** A leader allows for a rival only while more than half of the members are silent. A waiting customer always hears `unknown_seat`.

| option | two servers dead | old voters on the smaller side | on the larger side |
| --- | --- | --- | --- |
| undo K29's fix | `sold_out` | falsely `sold_out` | falsely `sold_out` |
| keep it, and mend only the till's question | never `sold_out` | right | right |
| go by the majority (chosen) | `sold_out` | right | falsely `sold_out` |

No rule gets both the first column and the last, since the leader sees the same in each. The first takes two ordinary faults among thirty servers. The last takes `--accept-selling-twice`, given on the smaller side while the voters run. Requiring a majority for every force would close it, but would end the forces that the runbook allows.

**Cost.** The last column is open again, as it was before K29's fix: the case `K29-minority` passed before this change, and is now expected to fail. Old voters on either side say `unknown_seat` of a seat that the forced seam has added.
While most members are dead, a seam that has lost a host still says `none_now`, even after a force, as does the root's. The case `encore-3-majority` is expected to fail. That case has since gone: [any two silent servers end `sold_out`](../decisions/one-rule-says-all.md).

**Tests.** The cases `encore-3`, `encore-3-most` and `encore-3-sold-out`. The system test is as it was before K29's fix.
