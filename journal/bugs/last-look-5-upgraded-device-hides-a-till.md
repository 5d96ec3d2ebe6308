# last-look-5: an upgraded device hides a lost till of the same second

**Found by** the test pass over the last fixes.

**How it showed.** A device of 0.2.0 enrolled in the same second as a lost till, and was upgraded before it returned. The doubt ended, and a seat sold twice.

**Cause.** `is_mute` goes by the link's format, and not by whether the device reports a count.

**Fix.** None tried. It was found when no time was left to test a change.

**Test.** The case `last-look-5` is expected to fail.

**Since closed:** [only an operator ends a doubt](../decisions/ending-lost-history.md).
