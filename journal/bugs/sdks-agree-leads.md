# sdks-agree: the SDKs disagreed on three slips

**Found by** a model's test of the SDKs, as leads.

**How it showed.** Half a surrogate pair was saved as `?` by Kotlin, and by TypeScript as JSON that Python cannot read. `UpgradeUnseen` read as final in Python and Kotlin. A Python index key of `None` made Rust panic.

**Cause.** Each SDK had its own answer.

**Fix.** Such text is refused everywhere. `UpgradeUnseen` is `Unavailable`, as in JSON lines. A key that is no text fails the lookups.

**Test.** The cases `sdks-agree`, which run one table of calls in Python, Kotlin, Node and a page, and `an_upgrade_that_has_yet_to_arrive_is_not_final`.
