# rollcall-1: a gate that was updated during a recovery forgot its voids

**Found by** the test pass over the recovery. It is also doors-14.

**How it showed.** After the flag it admitted tickets that it had shown as refunded or used.

**Cause.** Its earlier library had started over, and noted nothing of that.

**Fix.** A cut that finds held rows of no cut remembers them, whichever library gave the cut up.

**Tests.** The cases `rollcall-1` and `doors-14`.
