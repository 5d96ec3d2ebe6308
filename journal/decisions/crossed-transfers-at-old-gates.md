# Crossed transfers at old gates

This design was removed when [old programs were no longer served](no-live-old-programs.md).

**Problem.** A gate of 0.1.0 voids a code only if some row ends the code's own line. A refund that crosses a transfer does not know the heir's id, so the old gate admitted the heir, whose seat was on sale again. An old till also offered to refund the heir.

Only the choice was built.

| option | why not, or why |
| --- | --- |
| Rows that need no repair, such as heirs with ids that a refund can foresee | Impossible. An old till's refund writes only an ending of the sold line, and the transfer has written that already. So an old gate can learn nothing from it. |
| The till that sees the crossing writes an ending | Neither need ever see it. The first may be switched off for good, and the second may be of 0.1.0. |
| The console's patrol writes it | A pass can take minutes, and the console only looks. |
| The merge derives a row | Every refund would pay for a scan on every host, for ever. One forged row would also make old and new hosts differ. |
| **The server corrects what it sends on a link of 33** | Nothing is stored or replicated, and a fleet with no old device pays nothing. The correction is in the cut that completes the crossing, so there is no window. |

Whenever a cut, a piece of a catch-up or a detached read has an ending, the server reads that sale's endings, applies the readers' own two rules, and sends each losing transfer's row with the heir among the `others` that it ends. Adding no key means that removals need no care. Servers still know nothing of tickets: the binary hands them the rule, as it hands them the console.

**Limits.** The work for one sale is bounded: 256 KiB of its endings, and about 1,400 transfers. A detached read is corrected a page at a time, so a long one misses a sale whose endings straddle two pages. Gates do not judge by such reads. An old device that reads raw rows sees the corrected value.

**Test.** The audit's `upgrade` scenario, rule `losers_are_void`, with real gates and tills of 0.1.0.
