# booth-10: a gateway that was moved sold nothing

**Found by.** A model's test of the box office, gateways and the warehouse.

**How it showed.** After `seamline move`, a lone gateway answered every new key with 503, and named its own old id. Under a new name it answered 421.

**Cause.** Only a revocation excused a gateway from heeding a bid, or freed its prefix.

**Fix.** An id whose move is announced counts as gone too. The cut then has all its answers, and any role may read that row.

**Test.** `booth-10` in `test_gateway_successors.py`.
