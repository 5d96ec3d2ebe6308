# booth-5: `watch_audit` never told of a correction

**Found by.** A model's test of the box office, gateways and the warehouse.

**How it showed.** After `correct`, the event had no sale, so the watcher kept the old tender.

**Cause.** It found the changed sales by `News::of`, which has nothing to say of a payment or a removal.

**Fix.** It takes the sale of every changed row, as the gateway's stream does.

**Test.** `booth-5`.
