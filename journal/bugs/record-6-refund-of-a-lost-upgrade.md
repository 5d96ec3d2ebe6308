# A ticket was paid back again after a restore

**Found by** the test pass on clients' records.

**How it showed.** The refund of an upgrade came back without the upgrade. The order passed for valid, and was refunded again. A desk also paid again for a lost refund that it had shown.

**Cause.** An ending of a line that the order lacks was ignored, and a desk knew only what the books had.

**Fix.** Such an order is `broken`, so nobody can change it and **lost sale** names it. The audit no longer takes the transfer of a lost upgrade for a sale of its own, though no test covers that. A desk [remembers](../decisions/what-a-gate-remembers.md) the endings that it has shown.
These matter once an operator has accepted the loss. Until then [the recovery](../decisions/recovering-from-a-restore.md) shows nothing. The ledger cannot be marked, since a desk of 0.1.0 credits a transfer's line, which no payment added. The cost is that the other lines of that order cannot be refunded either. A gate that never had the upgrade admits the first code.

**Test.** `scripts/test-cases record-6`.
