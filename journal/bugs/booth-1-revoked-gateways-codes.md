# booth-1: revoking a lost gateway turned away web customers

**Found by.** A model's test of the box office, gateways and the warehouse.

**How it showed.** One gateway signed the codes of another's sale, lost its disk, and was revoked. Gates refused those tickets as `revoked`.

**Cause.** A gate refuses a revoked device's reprints. A shop asks any gateway for codes, so a web ticket is often a reprint.

**Fix.** Before a gateway gives codes for another device's line, it writes the row that [moves once wrote](shift-4-a-moved-desks-reprints.md), and waits for its receipt. Gates of every release heed that row, and the shipped role may write it. A thief gains nothing, since that role can transfer any ticket. Asking `revoke` for a flag lost: it would still turn the customers away.

It costs one empty row for each such line and day, which archives leave, and a 503 for those codes while the gateway is cut off. Codes that 0.4.0 signed have no row, until they are asked for again at that gateway.

**Test.** `booth-1` in `test_gateway_successors.py`.
