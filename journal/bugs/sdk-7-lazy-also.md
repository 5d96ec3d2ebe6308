# sdk-7: in Kotlin, an `also` that had yet to edit sold without its rows

**Found by** a model's test of the SDKs.

**How it showed.** An `also` that ended with a sequence or a `launch` was confirmed.

**Cause.** It returned `Unit`, so the check never saw its result.

**Fix.** It returns `Any?`, as does the lambda of `Till.settle`.

**Test.** The cases `sdk-7` and `sdks-agree`.
