# sdk-3: in Kotlin, a cancelled sale sold the next basket

**Found by** a model's test of the SDKs.

**How it showed.** A list that was refilled after a cancellation was sold under the first name.

**Cause.** Arguments were read on a background thread, after their caller had gone on.

**Fix.** Every call that changes something copies its lists, maps and arrays first. Holding the cancellation until they had crossed would not cover `cancel` without `join`, and would wait on the device's lock.

**Test.** The cases `sdk-3` and `sdks-agree`.
