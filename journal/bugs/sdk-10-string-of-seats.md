# sdk-10: in Python, `seats="12"` sold the seats 1 and 2

**Found by** a model's test of the SDKs.

**How it showed.** Two other seats were confirmed, at twice the price.

**Cause.** The generated records take any sequence for a list.

**Fix.** The converters that every list passes on its way to Rust refuse a string.

**Test.** The cases `sdk-10` and `sdks-agree`.
