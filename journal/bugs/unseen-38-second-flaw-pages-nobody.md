# unseen-38: a flaw did not page within 15 minutes of another's settlement

**Found by** the search for known issues with no test, as what was left of [outside-14](outside-14-second-alarm-never-pages.md).

**How it showed.** A ticket without stock was settled, and another came five minutes later. It stood for three hours, and nobody was paged.

**Cause.** `BooksAreWrong` compared the count with its peak in the last quarter of an hour.

**Fix.** It compares the count with that of a minute before. The rule already passes over a gap in the audit's own series, so missed scrapes page nobody.

**Cost.** A flaw that an audit misses for a minute and then finds again pages again.

Counts could still not show a flaw that took another's place. So each alarm is now exported with its id, and the rule pages for an id that is new.

**Tests.** The cases `unseen-38` and `unseen-38-gap`.
