# roll-7: the ledger omitted a payment after an upgrade was given up

**Found by** the check of clients' records over the default restore.

**How it showed.** A recovery gave up an upgrade whose refund survived. The ledger and its export then lacked the sale's own payment, which the takings had.

**Cause.** It was not traced.

**Fix.** Its case passes since the second fixes of gates, which changed when the ledger takes an account for whole. See doors-1.

**Tests.** The case `roll-7`.
