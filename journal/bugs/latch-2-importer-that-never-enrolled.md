# latch-2: an importer that had never enrolled stopped every import

**Found by** a model's test of the fixes to the operator's tools. It came with [oncall-1](oncall-1-kept-importer.md).

**How it showed.** A first import by 0.4.0 had reached no server. Every later import then said to revoke a device that did not exist. `release-frozen`, `operator issue` and `operator revoke` take the same step.

**Cause.** The step that ends a kept importer took its folder for an enrolled device's.

**Fix.** A folder with no certificate is only deleted.

**Test.** `scripts/test-cases latch-2`.
