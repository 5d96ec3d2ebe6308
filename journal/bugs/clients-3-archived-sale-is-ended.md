# clients-3 and operator-13: an archived sale is `ended`

**Found by** the test passes on clients and on the operator's commands.

**How it showed.** After `archive` and `forget_day`, `confirm` said `ended` of a sale that is in the takings, and `cancel` answered as for one that had expired.

**Cause.** No rows in the books was read as never sold.

**Fix.** [`Till::standing`](../decisions/standing-of-a-sale.md) looks for the day's marker, and is then in doubt.

**Test.** `standings::forgotten_and_archived`.
