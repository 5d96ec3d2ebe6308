# booth-3: `/readyz` was 200 while a gateway was shown nothing

**Found by.** A model's test of the box office, gateways and the warehouse.

**How it showed.** During a recovery the warehouse lacked every later sale, and its gateway said that it was ready.

**Cause.** Readiness looked only at the first catch-up.

**Fix.** A gateway that only reads is ready only while it waits for nothing. One that sells is not ready while it waits for a recovery.

**Test.** `booth-3`.
