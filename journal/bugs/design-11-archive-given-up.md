# design-11: the stream reported archived sales as lost

**Found by** the test pass on the design.

**How it showed.** An archive was given up halfway, and 606 sales of the next one came with no order.

**Cause.** A marker's rank begins with the count of earlier archives, which giving one up lowered. So the next archive's first lots raised no marker.

**Fix.** `Archive::after` also counts by the day's marker, which nothing removes. The given-up archive gets a made-up id, so that it still counts as a rival if it runs again.

**Tests.** The case `design-11`.
