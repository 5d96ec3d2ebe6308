# sdk-1: in Kotlin, a cancelled call overwrote a later one

**Found by** a model's test of the SDKs.

**How it showed.** With `collectLatest`, a fifth of the rows kept an earlier value than the one that was answered as saved.

**Cause.** Each call went to any thread, and nothing ordered a cancelled one before its caller's next.

**Fix.** A device's `CallOrder` has each call wait for those that were cancelled. One about another subject, which may be waiting for a seam, is passed after 1.25 s, and its lambda then never runs. Waiting for all to the end would let a cancelled sale with a long `wait` stop the till. Node's order in Rust is bound to one thread, so it could not be shared.

**Test.** The cases `sdk-1`.
