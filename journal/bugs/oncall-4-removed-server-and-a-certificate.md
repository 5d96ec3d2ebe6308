# oncall-4: a certificate could not finish replacing a running server

**Found by.** A model's test of the operator's tools.

**How it showed.** `replace` ended with the old key still taken for a peer's.

**Cause.** A removed server does not serve, so it answered a certificate only about its health, and not which batches it holds.

**Fix.** It also answers the three questions that show no row: what it holds, its cut and its provenance.

**Test.** `scripts/test-cases oncall-4`.
