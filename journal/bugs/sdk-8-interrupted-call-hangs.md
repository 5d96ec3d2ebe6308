# sdk-8: in Python, an interrupted call could hang every later one

**Found by** a model's test of the SDKs.

**How it showed.** About one Ctrl-C in a hundred, early in a call, hung the retry.

**Cause.** The caller was interrupted with the lock of a `Future` in hand, which the SDK's one thread then waited for.

**Fix.** `Call` hands a result over by a lock that the loop only releases.

**Test.** The case `sdk-8`.
