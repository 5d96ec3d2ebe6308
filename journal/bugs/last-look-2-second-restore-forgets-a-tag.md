# last-look-2: a second restore of one backup needs a needless flag

**Found by** the test pass over the last fixes.

**How it showed.** `--go-back` had undone an import of 0.2.0 before the backup. The first restore of that backup ended by itself, and the second waited for the flag. The wait came with the fix of third-3, which is kept since it names a real loss.

**Cause.** The directory keeps only the last line for each change, so the next restore's `BeganAfterTag` replaces the first.

**Fix.** None tried. It was found when no time was left to test a change.

**Test.** The case `last-look-2` is expected to fail.

**End.** It went with [`--go-back`](../decisions/no-going-back.md), and so did its cases.
