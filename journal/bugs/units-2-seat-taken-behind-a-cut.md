# units-2: "seat taken" while a refund had its receipt behind a cut

**Found by** a model's check of every unit.

**How it showed.** One host of a site was cut off together with a server that is no host of it. A seat that was refunded there stayed `seat_taken` elsewhere, and a pending sale of it was declined.

**Cause.** That of [shop-1](shop-1-sold-out-beside-a-silent-pair.md). The routers' rule also left out the root, which can be a home.

**Fix.** The same: [one rule](../decisions/one-rule-says-all.md).

**Test.** The case `units-2`.
