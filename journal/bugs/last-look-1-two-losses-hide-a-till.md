# last-look-1: after two losses of history, a late device hides a lost till

**Found by** the test pass over the last fixes.

**How it showed.** History was lost twice. A device whose enrolment the first loss took came back only after the second. The doubt ended with a till still away, and a seat sold twice.

**Cause.** It is counted again with its certificate's old date, and `lacks_enrolments` leaves out only later dates. So it passes for a device that the second loss took.

**Fix.** None tried. It was found when no time was left to test a change.

**Test.** The case `last-look-1` is expected to fail.

**Since closed:** [only an operator ends a doubt](../decisions/ending-lost-history.md).
