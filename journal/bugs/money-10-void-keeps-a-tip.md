# money-10: a restored till's void kept a tip

**Found by.** A model's test of payments.

**How it showed.** A card was charged 500 and a tip of 200. After a restore from between the two, the void paid back 500.

**Cause.** The till refused only if it remembered a tip. A forgotten correction can add one, or change the tender.

**Fix.** Once the cluster has corrections, a till voids a sale from before its restore only if the ledger has nothing but that sale's payment. A cashier may not read the ledger, and needs a supervisor's refund.

The first fix also refused a later sale's void once the *cluster* had been restored, which the model's cases found. A till's note of its later sales now outlasts that.

**Test.** `scripts/test-cases money-10`.
