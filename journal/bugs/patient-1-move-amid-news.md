# patient-1: a move that could not end waited for ever while others traded

**How it showed.** By attacking [foreign-5](foreign-5-move-on-a-thin-link.md), on real processes. With one voter dead and another restarted, no seam could end a till's shift. Another device wrote 20 kB a second to a shape of that till. Its move had not returned after three minutes, though it should fail after one.

**Cause.** Any part of any message, and any piece of a cut, gave the move its whole minute again. On a good link, every cut of a few packets comes in parts.

**Fix.** A message gives the move only the time that it took. A piece counts as progress only until the connection's first cut.

**Cost.** None. A move still waits while [a flood](limits-16-one-device-delays-others.md) keeps its link full, since what it waits for may be behind that.

**Test.** `long_reads::a_move_that_cannot_end_fails_although_news_keeps_coming`.
