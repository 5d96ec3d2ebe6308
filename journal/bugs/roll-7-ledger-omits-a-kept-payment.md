# roll-7: the ledger omits the payment of a sale whose upgrade was given up

**Found by** the check of clients' records across restores.

**How it showed.** The operator gave up an upgrade whose refund came back. The audit and the export then listed only that refund, while the takings also had the sale's payment.

**Cause.** Such an entry is `broken`, and lists only the later payments, as if the sale itself had been lost.

**Fix.** None yet.

**Test.** The case `roll-7`, which is expected to fail.
