# booth-2: `warehouse --once` succeeded with 3 of 60 sales

**Found by.** A model's test of the box office, gateways and the warehouse.

**How it showed.** Over a thin link, it ended in silence seconds after 60 sales had their receipts.

**Cause.** It went by `waiting_for`, which is null while a connected device merely lags.

**Fix.** `--once` first asks `/v1/status?catch_up=true`, which hears all receipts, as `export` does. So it now fails while two servers are silent. A warehouse that keeps running does not ask.

**Test.** `booth-2`.
