# kiosk-13: TypeScript's `read` and `forgetMemos` passed an earlier transaction

**Found by** the test pass over clients and connectors.

**How it showed.** While a refund asked its server, a read lacked the write before it, and a forgotten memo stayed.

**Cause.** The transaction waited for its turn, and those two took none.

**Fix.** `forgetMemos` takes its turn. A read, which returns no promise, blocks until earlier transactions have had theirs.

**Cost.** Such a read can block for 1.25 s.

**Test.** The case `kiosk-13`.
