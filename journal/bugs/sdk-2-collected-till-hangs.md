# sdk-2: in Python, a collected `Till` hung the device

**Found by** a model's test of the SDKs.

**How it showed.** An app that made a till for each search hung within ten sales.

**Cause.** A till owns live queries, whose drop takes the device's lock. The collector freed one inside a closure.

**Fix.** Tills and gates are `Collectable`, and so are dropped on the runtime. A forked child leaks them instead. A finalizer that would wait on the SDK's own thread gets `Misuse`.

**Test.** The cases `sdk-2`.
