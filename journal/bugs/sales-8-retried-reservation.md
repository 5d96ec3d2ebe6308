# sales-8: a restored till sold a retried reservation again

**Found by** the check of the fixes.

**How it showed.** It did so online, if the confirmation had added a field to the customer.

**Cause.** The two customers had to be equal.

**Fix.** The order may have more fields than the retry.

**Test.** `scripts/test-cases sales-8`.
