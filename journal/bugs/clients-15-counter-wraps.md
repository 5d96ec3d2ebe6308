# clients-15: a counter wrapped with no error

**Found by** the test pass on clients.

**How it showed.** 2⁶³ − 1 plus 1 read as −2⁶³.

**Cause.** Nothing checked the sum.

**Fix.** An addition that the device can tell would overflow is an error.

**Additions that do not see each other** could still wrap it. Saturating would make replicas depend on the order, and a wider sum changes a stored field and every SDK's type. So one addition is limited to 2⁴⁰, and a known sum to 2⁶², and a wrap takes four million of them. The case `unseen-21` has that.

**Test.** The case `clients-15`.
