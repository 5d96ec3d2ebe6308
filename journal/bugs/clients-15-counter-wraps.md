# clients-15: a counter wrapped with no error

**Found by** the test pass on clients.

**How it showed.** 2⁶³ − 1 plus 1 read as −2⁶³.

**Cause.** Nothing checked the sum.

**Fix.** An addition that the device can tell would overflow is an error.

**What is left.** Additions that overflow only together, unseen, still wrap. Saturating would make replicas depend on the order, and a wider sum changes a stored field and every SDK's type.

**Test.** The case `clients-15`.
