# design-14: a second outage raised no alarm

**Found by** the test passes on screens and on the design.

**How it showed.** A dead server was acknowledged, started and killed again. No alarm was counted.

**Cause.** An alarm's id is a hash of its words, which were the same.

**Fix.** An acknowledgement counts only if peers have not heard that server since.

**What is left.** Other troubles that come back in the same words, such as a full disk, stay acknowledged for twelve hours. Nothing records when they began.

**Tests.** The case `design-14`.
