# doors-10: a restore brought back an erased buyer whose sale had been pending

**Found by** the test pass over the fixes of gates and erasing.

**How it showed.** The backup had the pending row, which no erasure named.

**Cause.** A lasting erasure spared a row that was still pending.

**Fix.** It binds that too.

**Tests.** The case `doors-10`.
